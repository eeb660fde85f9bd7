#pragma once

#include <functional>

#include "agent/children/input_spool.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent {

// Feeds a spooled stream to one rank 0, through a pipe. It starts at the beginning, and seek()
// takes it to where a restored process had got to.
//
// If the rest of the job's input is not to be had here, closing the pipe would pass for its end.
// But most programs never read that far, and must go on. So the pipe stays open, and once it is
// empty it gets one newline as bait. A rank that takes the bait has needed what is missing.
class InputFeed {
 public:
  struct Handlers {
    // Asked at the end of an empty input that may not be the job's: is the job's empty too?
    std::function<bool()> is_job_input_empty;
    std::function<void()> on_empty;    // This is the job's input, and it is empty.
    std::function<void()> on_missing;  // The job has to stop.
  };

  // The spool is a stream, or else is empty.
  InputFeed(EventLoop& loop, const InputSpool& spool, Handlers handlers = {});

  [[nodiscard]] int reading_end() const { return reading_.get(); }
  // Whether all input is in the pipe, and nobody has that open to write. An image then holds it.
  [[nodiscard]] bool has_ended() const;
  // Calls `on_missing` now if that is due. Nothing that the rank has done may count before this.
  void check_bait();

  // How much has been read from the pipe. Nobody may be reading during these two calls.
  [[nodiscard]] std::uint64_t position() const;
  void seek(std::uint64_t position);

 private:
  void feed();
  void offer();
  void await_source();
  void on_end();

  EventLoop& loop_;
  const InputSpool& spool_;
  Handlers handlers_;
  Descriptor reading_;
  IoWatcher writing_;  // Closed at the end of the input.
  IoWatcher source_;   // Watched only when all that was spooled has been fed.
  std::uint64_t fed_ = 0;
  bool lacks_start_;
  bool has_bait_ = false;
  Duration offer_interval_ = 1ms;
  Timer offer_timer_;  // Runs until the rank has read some of the first bytes.
  Timer bait_timer_;   // Runs while the rest is missing.
};

}  // namespace tocsin::agent
