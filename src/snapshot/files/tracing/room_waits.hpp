// Tells a disk that is full for a moment, as while a flush reaches a quota, from one that is full
// for good. Only the first is worth a rollback, which needs some room itself.
#pragma once

#include <sys/user.h>

#include <set>

#include "snapshot/files/recording/recorder.hpp"

namespace tocsin::snapshot::files {

// Whether a call that has returned so has failed, or fallen short, for lack of room.
[[nodiscard]] bool has_found_no_room(const Recorder::Call& call, const user_regs_struct& registers);

class RoomWaits {
 public:
  // Returns whether that journal's disk has room again. It blocks, but once for each time that the
  // disk fills up.
  [[nodiscard]] bool await_room(Journal& journal);

 private:
  std::set<const Journal*> given_up_;
};

}  // namespace tocsin::snapshot::files
