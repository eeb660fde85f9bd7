#include "snapshot/image/other_holders.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

bool holds(int pid, const HolderQuery& query, std::string_view path) {
  const Inode inode = query.inode;
  bool is_found = false;
  if (query.counts_mappings)
    for_each_shared_mapping(pid, [&](Inode mapped) { is_found |= mapped == inode; });
  for_each_open_file(pid, [&](int descriptor, std::string_view target) {
    // The name comes first, since another file may be on a server that does not answer.
    is_found |= target == path && inode_behind(pid, descriptor) == inode;
  });
  return is_found;
}

bool is_stopped_tracer(std::uint64_t pid) {
  LineReader status(ShortText("/proc/{}/stat", pid).c_str());
  return status.next().value_or("").find(" (tocsin-tracer) T ") != std::string_view::npos;
}

// Every node of the job runs during a checkpoint, so this is what is left of an evicted one.
bool is_of_frozen_node(int pid) {
  return is_stopped_tracer(pid) ||
         is_stopped_tracer(
             read_field(ShortText("/proc/{}/status", pid).c_str(), "TracerPid:").value_or(0));
}

std::optional<pid_t> find_holder(Inode inode, std::string_view path, bool counts_mappings) {
  HolderQuery query{inode, HolderQuery::hash_of(path), counts_mappings};
  system_call(SYS_write, HolderQuery::address, &query, sizeof query);
  if (!query.needs_search) return std::nullopt;

  const auto tracer = static_cast<int>(read_field("/proc/self/status", "TracerPid:").value_or(0));
  NumberReader pids("/proc");
  while (const auto pid = pids.next()) {
    if (*pid == start.pid || *pid == tracer || std::ranges::count(start.relatives, *pid) > 0)
      continue;
    if (holds(*pid, query, path) && !is_of_frozen_node(*pid)) return pid;
  }
  return std::nullopt;
}

}  // namespace

Inode inode_behind(pid_t pid, int descriptor) {
  struct stat status {};
  raw::stat(ShortText("/proc/{}/fd/{}", pid, descriptor).c_str(), &status);
  return {status.st_dev, status.st_ino};
}

std::optional<pid_t> find_stranger_with(Inode inode, std::string_view path) {
  return find_holder(inode, path, false);
}

MaybeObstacle check_for_other_holders(int descriptor, Inode inode, std::string_view path) {
  if (const std::optional<pid_t> pid = find_holder(inode, path, true)) {
    struct statx status {};
    raw::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BTIME, &status);
    Obstacle obstacle = passing(
        "shares {} with another process (pid {}), and a file without a name cannot be shared again "
        "after a rollback; have the program remove it only when it is done",
        path, *pid);
    // Inode numbers are reused.
    obstacle.subject = inode.number ^ (std::uint64_t{status.stx_btime.tv_nsec} << 32);
    return obstacle;
  }
  return std::nullopt;
}

MaybeObstacle check_for_strangers_sharing(Inode inode, std::string_view path) {
  if (const std::optional<pid_t> pid = find_holder(inode, path, true)) {
    Obstacle obstacle = passing(
        "shares the memory of {} with a process outside its rank (pid {}), which cannot be saved; "
        "have the program keep the file's name, or use MPI_Win_allocate_shared",
        path, *pid);
    obstacle.subject = inode.number;
    return obstacle;
  }
  return std::nullopt;
}

}  // namespace tocsin::image
