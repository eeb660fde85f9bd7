// Tells a disk that is full for a moment, as while a flush reaches a quota, from one that is full
// for good. Only the first is worth a rollback, which needs some room itself.
#pragma once

#include <sys/user.h>

#include <set>

#include "snapshot/files/recording/recorder.hpp"

namespace tocsin::snapshot::files {

// Whether a call that has returned so has failed, or fallen short, for lack of room.
[[nodiscard]] bool has_found_no_room(const Recorder::Call& call, const user_regs_struct& registers);

// Whether that write is to an ignored file on the disk that flushes go to.
[[nodiscard]] bool is_beside_flushes(const change::Write& write, const Journals& journals);

// For a disk that stays full. Throws Error if undo records take up some of it, since the program
// might have fitted without them, and need not notice that it does not.
void check_not_filled_by(const Journal& journal);

class RoomWaits {
 public:
  explicit RoomWaits(bool may_flush) : may_flush_(may_flush) {}

  // Returns whether that journal's disk has room again. If the job may flush it blocks, but once
  // for each time that the disk fills up.
  [[nodiscard]] bool await_room(Journal& journal);

 private:
  bool may_flush_;
  std::set<const Journal*> given_up_;
};

}  // namespace tocsin::snapshot::files
