#pragma once

#include <unistd.h>

#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agent/output/child_output.hpp"
#include "agent/output/sinks.hpp"
#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace tocsin::agent {

struct OutputStyle {
  std::string output_label;  // Put before each line of standard output.
  std::string error_label;
  bool merges_errors = false;  // Standard error goes to standard output.
};

// Copies what children print to this process's standard output and error, by whole lines.
//
// A separate thread does all writing, so a slow reader blocks the children that print, but never
// the caller. When the reader exits, the children's pipes are closed too.
class OutputForwarder {
 public:
  explicit OutputForwarder(int output = STDOUT_FILENO, int errors = STDERR_FILENO);
  // Waits until all that has been printed so far is written, but not for the pipes to close: a
  // child's own children may keep them open.
  ~OutputForwarder();

  // Begins what the destructor does, and waits at most `limit`. False if it has yet to finish.
  [[nodiscard]] bool close(Duration limit);

  // From now on, also writes everything to the files STEM.out and STEM.err, or prints why it
  // cannot. Call it before adopting any child.
  void keep_copies(std::string stem, bool appends);
  // The same, for a transcript (transcript.hpp).
  void keep_transcript(StepOutput step);
  void note_generation(std::uint64_t first_stamp, GenerationStart start);
  // Another process of ours reads the streams, so flushes go on to it. Call this first of all.
  void flush_through(FlushSocket next) { sinks_.flush_through(std::move(next)); }

  // Takes the reading ends of a child's pipes. Only a child with a `stamp` is in the transcript.
  ChildOutput adopt(Descriptor output, Descriptor errors, const OutputStyle& style = {},
                    std::optional<std::uint32_t> rank = {}, std::uint64_t stamp = 0);
  // Answers the flushes that come on this socket. If they come from a child that is a forwarder
  // itself, its unfinished lines are passed on too.
  void serve_flushes(FlushSocket socket, ChildOutput child = {});
  // The same, for a child whose flushes come on a socket that others share. Call it before each.
  void pass_on_unfinished(ChildOutput child);

  // Prints whole lines on standard error, after what the children have printed so far.
  void print(std::string_view lines);

  // What a flush would answer. Valid once `close` has returned true.
  [[nodiscard]] FlushReply final_flush() { return sinks_.flush({}); }

  // When the thread began its current writes. Empty if it is idle or writes to no regular file,
  // because a slow reader of a pipe is not a fault.
  [[nodiscard]] std::optional<Instant> busy_with_files_since() const;

 private:
  using Sources = std::vector<std::shared_ptr<LineSource>>;
  struct Client {
    FlushSocket socket;
    ChildOutput child;
  };
  struct Inbox {
    Sources sources;
    std::vector<Client> clients;
    std::vector<ChildOutput> flushing;
    std::optional<std::string> stem_of_copies;
    bool appends = false;
    std::optional<StepOutput> transcript;
    std::vector<std::pair<std::uint64_t, GenerationStart>> generations;
    std::string lines;
    bool closing = false;
  };

  void wake();
  void forward();
  // False once the forwarder is closing.
  bool take_inbox();
  void answer(Client& client);

  Descriptor wakeup_;
  std::mutex mutex_;
  Inbox inbox_;
  std::uint64_t last_writer_id_ = 0;
  std::atomic<Instant> busy_since_ = Instant::max();

  // These are the thread's.
  Sinks sinks_;
  Sources sources_;
  std::vector<Client> clients_;
  std::future<void> thread_;
};

}  // namespace tocsin::agent
