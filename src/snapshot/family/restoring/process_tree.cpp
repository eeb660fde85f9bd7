#include "snapshot/family/restoring/process_tree.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <span>

#include "base/pipe.hpp"
#include "base/unwatched.hpp"

namespace tocsin::snapshot::family {
namespace {

constexpr std::string_view action = "start a process";

[[noreturn]] void end_with(int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    ::prctl(PR_SET_DUMPABLE, 0);
    ::signal(WTERMSIG(wait_status), SIG_DFL);
    ::kill(::getpid(), WTERMSIG(wait_status));
  }
  ::_exit(WEXITSTATUS(wait_status));
}

void await_end(pid_t child, int options) {
  siginfo_t ignored{};
  TEMP_FAILURE_RETRY(::waitid(P_PID, child, &ignored, WEXITED | options));
}

// True in the new process.
bool fork_as(const Member& member, std::uint32_t forker) {
  const bool is_orphan = member.parent != forker && !member.wait_status;
  const pid_t child = checked(::fork(), action);
  if (child == 0) {
    // The agent or the adopter takes a process whose parent has ended.
    if (is_orphan && checked(::fork(), action) != 0) ::_exit(EXIT_SUCCESS);
    return true;
  }
  if (is_orphan) await_end(child, 0);
  if (member.wait_status) await_end(child, WNOWAIT);
  return false;
}

// Moves the caller into a new group whose leader has gone, and returns the group's id.
pid_t found_leaderless_group() {
  const pid_t leader = checked(::fork(), action);
  if (leader == 0) ::_exit(::setpgid(0, 0));
  await_end(leader, WNOWAIT);
  ::setpgid(0, leader);
  await_end(leader, 0);
  return leader;
}

std::size_t leader_of(const std::vector<Member>& members, const Member& member) {
  return std::ranges::find(members, member.group, &Member::pid) - members.begin();
}

// One that has ended does so too, and ends again once it has forked the session's orphans.
bool founds_session(const std::vector<Member>& members, const Member& member) {
  return member.session == member.pid &&
         (!member.wait_status || can_remake_session(members, member.pid));
}

// The first living member of a group makes it, if its leader has gone and makes no session.
bool founds_group(const std::vector<Member>& members, const Member& member) {
  const std::size_t leader = leader_of(members, member);
  const auto is_in_group = [&](const Member& other) {
    return other.group == member.group && !other.wait_status;
  };
  return leader < members.size() && members[leader].is_former_leader() &&
         !founds_session(members, members[leader]) &&
         &*std::ranges::find_if(members, is_in_group) == &member;
}

// A mapping of the pid of each member. It lasts until the process becomes its image.
std::span<int> map_pids(int table, std::size_t count) {
  void* memory = ::mmap(nullptr, count * sizeof(int), PROT_READ | PROT_WRITE,
                        MAP_SHARED | unwatched_mapping_flags, table, 0);
  if (memory == MAP_FAILED) throw_system_error(action);
  return {static_cast<int*>(memory), count};
}

}  // namespace

// A process can be in a session only if a member of it has forked it.
std::uint32_t forker_of(const std::vector<Member>& members, const Member& member) {
  if (member.parent && !(is_outside_parents_session(members, member) && find_adopter(members)))
    return *member.parent;
  const auto is_adopted_follower = [&](const Member& other) {
    return other.session == member.pid && is_outside_parents_session(members, other);
  };
  if (member.is_former_leader() && std::ranges::any_of(members, is_adopted_follower))
    return find_adopter(members).value_or(0);
  const auto leader = std::ranges::find(members, member.session, &Member::pid);
  const bool has_leader =
      leader != members.end() && founds_session(members, *leader) && &*leader != &member;
  return has_leader ? leader - members.begin() : member.parent.value_or(0);
}

ProcessTree ProcessTree::plant(const std::vector<Member>& members) {
  const int table = checked(::memfd_create("tocsin-pids", MFD_CLOEXEC), action);
  checked(::ftruncate(table, static_cast<off_t>(members.size() * sizeof(int))), action);
  Pipe barrier = make_pipe();
  return {table, barrier.reading.release(), barrier.writing.release()};
}

std::optional<std::uint32_t> ProcessTree::fork_children(
    const std::vector<Member>& members, std::uint32_t own,
    const std::function<void(std::uint32_t child)>& before_fork) const {
  const std::span<int> pids = map_pids(pid_table, members.size());
  pids[own] = ::getpid();
  if (own == find_adopter(members)) ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  for (std::uint32_t index = 1; index < members.size(); ++index) {
    const Member& member = members[index];
    if (member.is_former_leader() && !founds_session(members, member)) continue;
    if (forker_of(members, member) != own) continue;
    before_fork(index);
    if (!fork_as(member, own)) continue;
    pids[index] = ::getpid();
    if (founds_session(members, member)) ::setsid();
    if (member.group == member.pid) ::setpgid(0, 0);
    // A former leader keeps its group in being only until the barrier.
    const std::size_t leader = leader_of(members, member);
    if (leader < members.size() && members[leader].is_former_leader() && pids[leader] != 0)
      ::setpgid(0, pids[leader]);
    if (founds_group(members, member)) pids[leader_of(members, member)] = found_leaderless_group();
    return index;
  }
  return std::nullopt;
}

std::vector<int> ProcessTree::finish(const std::vector<Member>& members, std::uint32_t own) const {
  if (const std::optional<int> status = members[own].wait_status) end_with(*status);
  const std::span<int> pids = map_pids(Descriptor(pid_table).get(), members.size());
  ::close(barrier_writing);
  const Descriptor barrier(barrier_reading);
  char byte = 0;
  TEMP_FAILURE_RETRY(::read(barrier.get(), &byte, 1));
  if (std::ranges::count(pids, 0) > 0) ::raise(SIGKILL);  // Its parent was killed, or has failed.

  for (std::size_t index = 0; index < members.size(); ++index) {
    if (members[index].is_former_leader() && founds_session(members, members[index]) &&
        forker_of(members, members[index]) == own)
      await_end(pids[index], 0);
  }
  const std::size_t leader = leader_of(members, members[own]);
  if (leader < members.size()) ::setpgid(0, pids[leader]);
  return {pids.begin(), pids.end()};
}

}  // namespace tocsin::snapshot::family
