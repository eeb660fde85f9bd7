#pragma once

#include <cstdint>

#include "agent/children/input_spool.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent {

// Feeds a spooled stream to one rank 0, through a pipe. It starts at the beginning, for the sake of
// a wrapper script that runs again, and seek() takes it to where a restored process had got to.
class InputFeed {
 public:
  InputFeed(EventLoop& loop, const InputSpool& spool);

  [[nodiscard]] int reading_end() const { return reading_.get(); }
  // Whether the input has ended, and all of it has gone into the pipe.
  [[nodiscard]] bool has_ended() const { return !writing_; }

  // How much has been read from the pipe. Nobody may be reading during these two calls.
  [[nodiscard]] std::uint64_t position() const;
  void seek(std::uint64_t position);

 private:
  void feed();

  EventLoop& loop_;
  const InputSpool& spool_;
  Descriptor reading_;
  IoWatcher writing_;  // Closed at the end of the input.
  IoWatcher source_;   // Watched only when all that was spooled has been fed.
  std::uint64_t fed_ = 0;
};

}  // namespace tocsin::agent
