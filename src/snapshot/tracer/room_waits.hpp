// Keeps a full disk from the program, since few programs check their writes: gfortran drops a
// record that gets ENOSPC, and goes on.
//
//   What the call has done                          What happens
//   Failed, with no effect                          It is repeated until there is room
//   Written only a part                             The rest is written so, and the sum returned
//   Reported that earlier data is lost, as a        The job rolls back once there is room
//     sync may, or a write on a file server
//
// A store into a mapped file that finds no room raises SIGBUS. It is repeated likewise.
#pragma once

#include <sys/user.h>

#include <map>
#include <memory>
#include <optional>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {

// The bytes that logs and kept files take on the disk of `path`. Zero if that cannot be told.
[[nodiscard]] std::uint64_t room_held_by_records(Journals& journals, const std::string& path);

class RoomWaits {
 public:
  // Before a trapped call runs. True if it may need room, and so has to stop again as it returns.
  [[nodiscard]] bool on_call(pid_t thread, const change::Change& change);
  // For any call that has returned. False if the thread has to stay stopped. Throws Error.
  [[nodiscard]] bool on_returned(pid_t thread, const user_regs_struct& registers);
  // For a thread that is about to get SIGBUS. True if it is held, to try again without the signal.
  [[nodiscard]] bool on_bus_error(pid_t thread);
  // The thread has ended, or the tracer has failed its call.
  void forget(pid_t thread);

  // While this is true, call `retry` at intervals.
  [[nodiscard]] bool holds_threads() const { return !held_.empty() || !stores_.empty(); }
  // Lets the threads that have found no room make their calls again.
  void retry();

 private:
  // A call that is under way.
  struct Call {
    std::string file;  // As in changes.hpp.
    bool is_write = false;
    std::uint64_t size = 0;
  };

  // A write that has fallen short. Its thread writes the rest with all signals blocked, since a
  // handler or a checkpoint would find it in a call that is not the program's.
  struct ShortWrite {
    user_regs_struct registers;  // As the program is to find them, with the sum so far.
    std::uint64_t size = 0;
    std::uint64_t signal_mask = 0;
    std::uint64_t offset = 0;  // The descriptor's, after the last part.
  };

  struct Wait {
    std::uint64_t number = 0;  // Of the call. A signal handler may make others in between.
    std::string file;
    std::unique_ptr<RoomWait> report;
  };

  bool on_no_room(pid_t thread, const Call& call, const user_regs_struct& registers);
  bool on_short_write(pid_t thread, const Call& call, const user_regs_struct& registers);
  bool on_rest_written(pid_t thread, const Call& call, long result);

  std::map<pid_t, Call> calls_;
  std::map<pid_t, ShortWrite> short_writes_;
  std::map<pid_t, Wait> waits_;
  std::map<pid_t, Wait>
      stores_;  // Nothing tells when one has succeeded, so it waits until there is room.
  std::map<pid_t, void*>
      last_tries_;  // The address of a store that has failed though there was room.
  std::set<pid_t> held_;
};

}  // namespace tocsin::snapshot::files
