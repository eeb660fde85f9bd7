#pragma once

#include <functional>

#include "agent/children/input_spool.hpp"
#include "base/checksum.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent {

// Feeds a spooled stream to one rank 0, through a pipe. It starts at the beginning, and seek()
// takes it to where a restored process had got to.
//
// If the rest of the job's input is not to be had here, closing the pipe would pass for its end.
// But most programs never read that far, and must go on. So the pipe stays open, and once it is
// empty it gets one newline as bait. A rank that takes the bait has needed what is missing.
//
// Where each host has its own input, the feeding host announces a digest of what it has given. The
// next one gives nothing unless its own input begins in the same way.
class InputFeed {
 public:
  struct Handlers {
    // The most that any rank 0 is known to have been given. These two serve a compared spool.
    std::function<InputDigest()> job_input;
    std::function<void(InputDigest)> on_given;
    std::function<void()> on_missing;  // The job has to stop.
    // These two are set together, or not at all. The first is told of the stream's head as that
    // grows, and of what each checkpoint stands on. The second is told of the whole stream.
    std::function<void(InputDigest)> record;
    std::function<void(InputDigest)> on_closed;
  };

  // The spool is a stream, or else is not known to be the job's input.
  InputFeed(EventLoop& loop, const InputSpool& spool, Handlers handlers = {});

  [[nodiscard]] int reading_end() const { return reading_.get(); }
  // Whether all input is in the pipe, and nobody has that open to write. An image then holds it.
  [[nodiscard]] bool has_ended() const;
  // Whether the pipe is empty, with more to come.
  [[nodiscard]] bool is_starved() const;
  // Calls `on_missing` now if that is due. Nothing that the rank has done may count before this.
  void check_bait();
  // While the rest is overdue, the pipe gets bait as if that were missing. Call it each second.
  void set_overdue(bool is_overdue);

  // For a checkpoint, which stands on all that has been given so far.
  void record_given() const;

  // How much has been read from the pipe. Nobody may be reading during these two calls.
  [[nodiscard]] std::uint64_t position() const;
  void seek(std::uint64_t position);

 private:
  void feed();
  void compare();
  void on_compared(std::uint64_t checksum);
  void offer();
  std::size_t give(std::string_view text);
  void hash_next_block(std::uint64_t end);
  void announce();
  void record_head();
  void await_source();
  void withdraw_bait();
  void on_end();

  EventLoop& loop_;
  const InputSpool& spool_;
  Handlers handlers_;
  Descriptor reading_;
  IoWatcher writing_;  // Closed at the end of the input.
  IoWatcher source_;   // Watched only when all that was spooled has been fed.
  std::uint64_t fed_ = 0;
  InputDigest expected_;
  bool lacks_input_;  // This host has not kept the job's input, or was given another.
  bool is_comparing_;
  std::uint64_t hashed_ = 0;
  RunningChecksum hash_;
  std::uint64_t recorded_ = 0;
  bool has_given_end_ = false;  // And all that came before it has been hashed.
  bool has_bait_ = false;
  bool is_overdue_ = false;  // The bait is there only until the source has more.
  Duration offer_interval_ = 1ms;
  Timer offer_timer_;     // Runs until the rank has read some of the first bytes.
  Timer announce_timer_;  // Runs for a while after each announcement.
  Timer bait_timer_;      // Runs while the rest is missing, or the end is in doubt.
};

}  // namespace tocsin::agent
