#pragma once

#include <unistd.h>

#include <mutex>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/descriptor.hpp"

namespace tocsin::agent {

// Copies what children print to this process's standard output and error, by whole lines.
//
// All writing happens on a thread of its own, so a reader that falls behind holds back the children
// that print, and never the caller. When the reader is gone, the children's pipes break in turn.
class OutputForwarder {
 public:
  // For a child's descriptors 1 and 2. Both close on exec; drop them once the child has its copies.
  struct Pipes {
    Descriptor output;
    Descriptor errors;
  };

  explicit OutputForwarder(int output = STDOUT_FILENO, int errors = STDERR_FILENO);
  // Waits until all that has been printed so far is written, but not for the pipes to close: a
  // child's own children may keep them open.
  ~OutputForwarder();

  // Costs this process two descriptors until the child has closed its ends.
  [[nodiscard]] Pipes open_pipes();
  // Forwards the reading ends of pipes that were made elsewhere.
  void adopt(Pipes reading_ends);

  // Prints `text` and a newline on standard error, after what the children have printed so far.
  void say(std::string_view text);

 private:
  struct Inbox {
    std::vector<Pipes> pipes;
    std::string text;
    bool closing = false;
  };

  void wake();
  void forward(int output, int errors);

  Descriptor wakeup_;
  std::mutex mutex_;
  Inbox inbox_;
  std::thread thread_;
};

}  // namespace tocsin::agent
