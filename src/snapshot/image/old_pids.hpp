// Lets a restored process go on using the pids by which it knew itself and others: a shell has
// `$$`,
// `$!` and a table of the children that it waits for. Each process has one *known* pid, which all
// processes of the job see in place of the kernel's *real* one. The tracer keeps that table
// (tracer/families/known_ids.hpp). A process only remembers its own entry, and its parent's.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <optional>
#include <span>

namespace tocsin::image {

// Enough for a process pool with a worker for each core of a large node.
inline constexpr std::size_t relatives_max = 320;

inline constexpr long pidfd_open_number = 434;  // Older headers lack it.

// Stands for a process that is gone, whose old id may be a stranger's on this host.
inline constexpr pid_t unused_pid = 1 << 30;

// The kernel's id for a process, when it was saved and now.
struct NewPid {
  pid_t saved = 0;
  pid_t restored = 0;
};

// For a process that is being restored. `relatives` lacks only that process itself.
[[nodiscard]] pid_t new_pid_of(pid_t saved, std::span<const NewPid> relatives);

// A save calls the first, and a restore the second.
void save_known_pid();
void renew_pids(NewPid own, std::span<const NewPid> relatives);

// Empty unless `saved` was the real pid of this process or a relative, in the newest restored
// image.
[[nodiscard]] std::optional<pid_t> restored_pid_of(pid_t saved);

// Whether the caller is not the restored process, but has been forked from it.
[[nodiscard]] bool is_fork();

[[nodiscard]] pid_t own_known_pid();
[[nodiscard]] pid_t known_parent_pid();
[[nodiscard]] pid_t known_pid_of(pid_t real);
// As for kill(2), a number below -1 names a process group.
[[nodiscard]] pid_t real_pid_of(pid_t known);

}  // namespace tocsin::image
