// Keeps a protected job's standard input, so that rank 0 can read it again after a rollback.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/descriptor.hpp"
#include "base/pipe.hpp"

namespace tocsin::agent {

// A machine's agents inherit one from their supervisor, since rank 0 may move between them.
class InputSpool {
 public:
  enum class Kind : std::uint8_t {
    file,    // It keeps itself.
    stream,  // A pipe or a socket.
    device,  // /dev/null needs no keeping, and a terminal's user can type again.
  };

  // For the calling process's standard input, of which it reads nothing yet. Throws Error.
  InputSpool();

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] int source() const { return source_.get(); }

  // Not for a stream. A file is opened anew, at the offset at which the job found it.
  [[nodiscard]] Descriptor reopen() const;

  // The rest is for a stream, and never blocks.

  // Keeps what has arrived. Returns false once the stream has ended.
  bool fill() const;
  [[nodiscard]] std::uint64_t size() const;
  // Returns how much the pipe took.
  [[nodiscard]] std::size_t copy(std::uint64_t offset, int pipe) const;

 private:
  void empty_relay() const;

  Descriptor source_;
  Kind kind_ = Kind::device;
  off_t first_offset_ = 0;
  // Bytes move by splice(2), which needs a pipe at one end. They are thus never in an agent's own
  // memory, and an agent that is killed loses none.
  Pipe relay_;
  Descriptor kept_;
};

}  // namespace tocsin::agent
