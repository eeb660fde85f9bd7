// Before Linux 5.2, NFS reports a refused write-back once, and only through the open file that has
// written. The tracer's own sync (files/recording/lost_writes.hpp) then finds nothing, and any
// `close` uses the error up. So on such a kernel the writer itself is made to sync, and the tracer
// reads the result:
//
//   Before this call                      The thread syncs
//   close, dup2, dup3                     That descriptor
//   munmap                                The mappings in that range
//   close_range, execve, exit_group       All its descriptors and mappings
//   A checkpoint's query for a name       That descriptor. For a folder, all its mappings
//
// Where a process cannot be made to, the tracer syncs in its place (writer_copies.hpp).
//
// Only writable files on NFS or FUSE count. NFS would flush and commit them at `close` anyway.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <string>

#include "snapshot/image/system_call.hpp"
#include "snapshot/tracer/added_filters.hpp"
#include "snapshot/tracer/handover.hpp"
#include "snapshot/tracer/writer_copies.hpp"

namespace tocsin::snapshot::files {

class WriterSyncs {
 public:
  static constexpr long close_range_number = 436;
  // What every process's filter has to trap besides, if `are_needed`.
  static constexpr auto trapped_calls =
      std::to_array<long>({SYS_close, close_range_number, SYS_exit_group});
  [[nodiscard]] static bool are_needed();

  WriterSyncs(AddedFilters& filters, Grants& grants) : filters_(filters), copies_(grants) {}

  // For any trap. True if the thread has been resumed, and will come to this trap again. Throws
  // Error.
  [[nodiscard]] bool on_call(pid_t thread, const user_regs_struct& call);
  [[nodiscard]] bool is_syncing(pid_t thread) const;
  // For such a thread. It is resumed, unless it has to stay stopped for a rollback. Throws Error.
  void on_returned(pid_t thread);
  // Whether the next write through that descriptor has to stop. These throw Error.
  [[nodiscard]] bool lacks_copy(pid_t thread, int descriptor) const;
  void on_forked(pid_t thread, pid_t child);
  void on_exiting(pid_t thread);
  // For one that has died of a signal which is no fault, so that nothing else causes a rollback.
  void on_killed_by_job(pid_t process);
  void on_gone(pid_t thread);

 private:
  struct Sync {
    image::SystemCall call;
    std::string file;  // As in changes.hpp.
  };
  struct Thread {
    user_regs_struct call;   // The program's, which is put off.
    std::vector<Sync> left;  // The last is the next.
    std::optional<Handover> handover;
    bool is_syncing = false;
  };

  [[nodiscard]] static std::vector<Sync> syncs_before(pid_t thread, const user_regs_struct& call);
  [[nodiscard]] bool traps_unmapping(pid_t thread, const user_regs_struct& mapping);
  void update_copies(pid_t thread, const user_regs_struct& call);
  // False if writes have been lost.
  [[nodiscard]] static bool has_synced(Thread& state, int error);

  AddedFilters& filters_;
  WriterCopies copies_;
  std::map<pid_t, Thread> threads_;
  std::set<pid_t> seen_dying_;  // Processes that a signal has brought to PTRACE_EVENT_EXIT.
};

}  // namespace tocsin::snapshot::files
