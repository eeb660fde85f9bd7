// Tells a disk that is full for a moment, as while a flush reaches a quota, from one that is full
// for good. Only the first is worth a rollback, which needs some room itself.
#pragma once

#include <sys/user.h>

#include <set>

#include "snapshot/files/recording/recorder.hpp"

namespace tocsin::snapshot::files {

// Whether a call that has returned so has failed, or fallen short, for lack of room.
[[nodiscard]] bool has_found_no_room(const Recorder::Call& call, const user_regs_struct& registers);

// Whether that call is one that a disk with room refuses too, and that programs then do without.
[[nodiscard]] bool may_ask_too_much(const user_regs_struct& registers);

// For a disk that stays full. Throws Error if undo records take up some of it, since the program
// might have fitted without them, and need not notice that it does not.
void check_not_filled_by(const Journal& journal);

class RoomWaits {
 public:
  enum class Outcome : std::uint8_t { was_there, came_back, full };

  // Looks for room on that journal's disk. If a flush may have taken it, this blocks, but once
  // for each time that the disk fills up.
  [[nodiscard]] Outcome await_room(Journal& journal, bool may_be_flush);

 private:
  std::set<const Journal*> given_up_;
};

}  // namespace tocsin::snapshot::files
