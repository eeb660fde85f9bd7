// The files by which a job holds a checkpoint folder, and what another job may conclude from them.
//
// Each node keeps one, `.tocsin-lock.JOB.NODE`. It holds flock on it, and renews its modification
// time like a lease. Neither would do alone: flock may be missing, or local to each machine, and a
// node that froze and was evicted holds it for ever.
//
//   Another job's files                                         The folder is
//   none is locked, and all were made through this very mount   vacant at once
//   one is still being renewed                                  held
//   none is, but most of its nodes hold flock: it is suspended  held
//   none is, for four intervals                                 vacant
//
// Only the host that took an flock can vouch that its holder is alive, since a file server keeps
// the locks of a client that has lost power: NFS 3 does until that client boots again. So each node
// of the new job counts the locks of its own host, and the nodes pool what they find. Any other
// host vouches by accepting a connection at the holder's port, as it does for a stopped process
// too. No clocks are compared. The job that takes the folder removes the old files, and that fences
// their nodes. These functions block, and throw Error.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace tocsin::store {

inline constexpr Duration lock_renewal_interval = 2s;

[[nodiscard]] std::string lock_name(JobId job, NodeId node);
// The names of the lock files of all jobs but `job`.
[[nodiscard]] std::vector<std::string> foreign_locks(int folder, std::optional<JobId> job);
[[nodiscard]] bool has_lock_of(int folder, JobId job);

// The result holds flock, where the file system has it.
[[nodiscard]] Descriptor make_lock(int folder, const std::string& name, std::size_t node_count,
                                   const std::string& endpoint);
[[nodiscard]] Descriptor open_lock(int folder, const std::string& name);
// A majority is one of the nodes that are left.
void update_lock(int folder, const std::string& name, std::size_t node_count);

// Whether this host sees an flock on that file. It may be that of a host that is down.
[[nodiscard]] bool is_locked(int folder, const std::string& name);

// Whether a lock is there that was made in this very folder, and has not come with a copy. A node
// leaves its lock behind if it is killed, or if the folder has been renamed under it.
[[nodiscard]] bool was_left_locked(int folder);

// See FolderUser::pool_held_locks.
using LockPool = std::function<std::set<std::string>(const std::set<std::string>& held)>;
// See FolderUser::is_listening.
using ListenerProbe = std::function<bool(const std::string& endpoint)>;

// Waits until no job but `job` holds the folder, and returns the files that are left of those that
// did. Returns nothing if one goes on holding it. `on_wait` is called now and then.
[[nodiscard]] std::optional<std::vector<std::string>> await_vacancy(
    int folder, std::optional<JobId> job, const std::function<void()>& on_wait = [] {},
    const LockPool& pool = {}, const ListenerProbe& probe = {});

}  // namespace tocsin::store
