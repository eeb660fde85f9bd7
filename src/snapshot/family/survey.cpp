#include "snapshot/family/survey.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <map>
#include <set>

#include "base/error.hpp"
#include "snapshot/family/proc_text.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::family {
namespace {

using image::Inode;
using image::ShortText;

std::string link_of(pid_t process, std::string_view name) {
  std::array<char, PATH_MAX> buffer;
  return std::string(image::read_link(ShortText("/proc/{}/{}", process, name).c_str(), buffer));
}

struct OpenDescriptor {
  int number = 0;
  Inode inode;
  mode_t type = 0;            // Zero for an eventfd and its like, all of which have one inode.
  std::string kernel_object;  // Which of those it is, such as "anon_inode:[eventfd]".
  bool is_named = false;
};

std::vector<OpenDescriptor> descriptors_of(pid_t process) {
  std::vector<OpenDescriptor> descriptors;
  image::NumberReader numbers(ShortText("/proc/{}/fd", process).c_str());
  while (const auto number = numbers.next()) {
    const std::string name = fmt::format("fd/{}", *number);
    struct stat status {};
    if (::stat(ShortText("/proc/{}/{}", process, name).c_str(), &status) < 0) continue;
    const std::string target = link_of(process, name);
    if (target == "anon_inode:[pidfd]") continue;  // It has no state to share.
    const bool is_kernel_object = target.starts_with("anon_inode:");
    descriptors.push_back({*number,
                           {status.st_dev, status.st_ino},
                           is_kernel_object ? 0 : status.st_mode & S_IFMT,
                           is_kernel_object ? target : "",
                           target.starts_with('/')});
  }
  return descriptors;
}

std::vector<pid_t> children_of(pid_t process) {
  std::vector<pid_t> children;
  image::NumberReader threads(ShortText("/proc/{}/task", process).c_str());
  while (const auto thread = threads.next()) {
    std::ifstream list(ShortText("/proc/{}/task/{}/children", process, *thread).c_str());
    children.insert(children.end(), std::istream_iterator<pid_t>(list), {});
  }
  return children;
}

Member describe(pid_t process, std::optional<std::uint32_t> parent, bool has_ended) {
  const ProcessStatus status = ProcessStatus::of(process);
  rlimit stack{};
  ::prlimit(process, RLIMIT_STACK, nullptr, &stack);
  return {.parent = parent,
          .pid = process,
          .group = status[ProcessStatus::group],
          .session = status[ProcessStatus::session],
          .wait_status = has_ended ? std::optional(status[ProcessStatus::exit_code]) : std::nullopt,
          .name = name_of(process),
          .executable = executable_of(process),
          .stack_limit = stack.rlim_cur,
          .identity = status.identity()};
}

bool is_gone(pid_t process) { return ::getpgid(process) < 0 && errno == ESRCH; }

// The first member's group and session are the agent's to make.
void add_former_leaders(std::vector<Member>& members) {
  const auto is_listed = [&](int pid) {
    return std::ranges::count(members, pid, &Member::pid) > 0;
  };
  for (std::size_t index = 1; index < members.size(); ++index) {
    const int session = members[index].session;
    if (members[index].wait_status || is_listed(session) || !is_gone(session)) continue;
    if (can_remake_session(members, session))
      members.push_back({.pid = session,
                         .group = session,
                         .session = session,
                         .wait_status = 0,
                         .identity = {session}});
  }
  for (std::size_t index = 1; index < members.size(); ++index) {
    const int group = members[index].group;
    if (members[index].wait_status || group == members[0].group || is_listed(group)) continue;
    members.push_back({.pid = group, .group = group, .wait_status = 0, .identity = {group}});
  }
}

// Devices have no offset, and the sockets that the agent has given are the agent's to give again.
bool may_be_shared(const OpenDescriptor& descriptor, const Endowment& endowment) {
  if (descriptor.type != S_IFSOCK) return descriptor.type != S_IFCHR && descriptor.type != S_IFBLK;
  return std::ranges::count(endowment.descriptors.all(), descriptor.inode,
                            &Endowment::Given::inode) == 0;
}

std::uint32_t index_of_member(const Manifest& manifest, pid_t pid) {
  return std::ranges::find(manifest.members, pid, &Member::pid) - manifest.members.begin();
}

using Holders = std::vector<std::pair<pid_t, OpenDescriptor>>;

// Such a connection is the restorer's to make even if one process has both ends, since it has to be
// made before its listener, which may be a relative's.
bool are_connected_by_listener(const Holders& holders, const image::SocketPairs& socket_pairs) {
  const Inode first = holders.front().second.inode;
  return !socket_pairs.is_of_pair(first) &&
         std::ranges::any_of(holders, [&](const auto& each) { return each.second.inode != first; });
}

// Adds the descriptors of a pipe or a pair of sockets. False if the family has only one end of it,
// so that a stranger may have the other. A named pipe's holders are searched for separately.
bool add_stream(Manifest& manifest, std::uint32_t file, const Holders& holders) {
  struct Description {
    pid_t pid = 0;
    int number = 0;
    std::uint32_t id = 0;
  };
  // Other ranks may be using this stream, so its flags are left alone. Where kcmp is forbidden, all
  // descriptors of an end that have the same flags count as one description.
  std::map<std::pair<Inode, int>, std::vector<Description>> by_flags;
  std::set<std::pair<Inode, int>> ends;
  for (const auto& [pid, descriptor] : holders) {
    const int flags = flags_of(pid, descriptor.number) & (O_ACCMODE | O_NONBLOCK);
    ends.emplace(descriptor.inode, flags & O_ACCMODE);
    const Description own{pid, descriptor.number,
                          static_cast<std::uint32_t>(manifest.shared.size())};
    std::vector<Description>& alike = by_flags[{descriptor.inode, flags}];
    auto same = std::ranges::find_if(alike, [&](const Description& other) {
      return image::system_call(SYS_kcmp, own.pid, other.pid, KCMP_FILE, own.number,
                                other.number) <= 0;
    });
    if (same == alike.end()) same = alike.insert(same, own);
    manifest.shared.push_back({index_of_member(manifest, pid), descriptor.number, file, same->id});
  }
  return ends.size() > 1 || holders.front().second.is_named;
}

}  // namespace

Endowment survey_endowment(pid_t first) {
  Endowment endowment;
  ::sched_getaffinity(first, sizeof endowment.cores, &endowment.cores);
  for (const OpenDescriptor& descriptor : descriptors_of(first)) {
    endowment.descriptors.add({descriptor.number, descriptor.inode});
    // Under --protect the agent passes on no other socket.
    if (descriptor.type == S_IFSOCK && descriptor.number > STDERR_FILENO) {
      endowment.channel = descriptor.number;
    }
  }
  return endowment;
}

std::string name_of(pid_t process) {
  image::LineReader name(ShortText("/proc/{}/comm", process).c_str());
  return std::string(name.next().value_or("name unknown"));
}

std::string executable_of(pid_t process) { return link_of(process, "exe"); }

pid_t parent_of(pid_t process) { return ProcessStatus::of(process)[ProcessStatus::parent]; }

int flags_of(pid_t process, int number) {
  const ShortText path("/proc/{}/fdinfo/{}", process, number);
  return static_cast<int>(image::read_field(path.c_str(), "flags:", 8).value_or(0));
}

bool is_in_container(pid_t process) {
  return std::ranges::any_of(std::array{"ns/mnt", "ns/pid", "ns/net", "root"},
                             [&](const char* name) {
                               const std::string theirs = link_of(process, name);
                               return !theirs.empty() && theirs != link_of(::getpid(), name);
                             });
}

bool has_changed_user(pid_t process) {
  const auto identity_of = [](pid_t each) {
    std::string identity;
    std::ifstream lines(ShortText("/proc/{}/status", each).c_str());
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with("Uid:") || line.starts_with("Gid:") || line.starts_with("Groups:"))
        identity += line;
    }
    return std::array{identity, link_of(each, "ns/user")};
  };
  // What cannot be read, as of a process that is ending, is no difference.
  const auto is_same = [](const std::string& theirs, const std::string& own) {
    return theirs.empty() || theirs == own;
  };
  return !std::ranges::equal(identity_of(process), identity_of(::getpid()), is_same);
}

Manifest survey_members(std::vector<pid_t> processes, pid_t first, pid_t rank) {
  const auto is_alive = [&](pid_t process) { return std::ranges::count(processes, process) > 0; };
  if (!is_alive(first)) {
    // The agent has adopted what that wrapper has left, and a restore begins with it.
    first = rank;
    while (is_alive(parent_of(first))) first = parent_of(first);
  }
  Manifest manifest{.members = {describe(first, {}, false)}};
  std::vector<Member>& members = manifest.members;
  for (const pid_t process : processes) {
    if (process == first || is_alive(parent_of(process))) continue;
    members.push_back(describe(process, {}, false));
  }
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    if (members[index].pid == rank) manifest.rank = index;
    if (members[index].wait_status) continue;
    for (const pid_t child : children_of(members[index].pid)) {
      members.push_back(describe(child, index, !is_alive(child)));
    }
  }
  add_former_leaders(members);
  if (members.size() > image::relatives_max) {
    throw Error(fmt::format("has more than {} processes; let some end", image::relatives_max));
  }
  const auto is_listed = [&](pid_t pid) {
    return std::ranges::count(members, pid, &Member::pid) == 1;
  };
  if (!std::ranges::all_of(processes, is_listed))
    throw Error("has processes that cannot be listed");
  return manifest;
}

std::vector<Holding> survey_holdings(Manifest& manifest, const Endowment& endowment,
                                     image::SocketPairs& socket_pairs) {
  socket_pairs.forget_closed([&] {
    std::set<Inode> open;
    for (const Member& member : manifest.members) {
      for (const OpenDescriptor& descriptor : descriptors_of(member.pid))
        open.insert(descriptor.inode);
    }
    return open;
  });
  if (manifest.members.size() == 1) return {};
  std::map<std::pair<Inode, std::string>, Holders> holders;
  for (const Member& member : manifest.members) {
    for (const OpenDescriptor& descriptor : descriptors_of(member.pid)) {
      if (!may_be_shared(descriptor, endowment)) continue;
      const Inode peer =
          descriptor.type == S_IFSOCK ? socket_pairs.peer_of(descriptor.inode) : Inode{};
      const Inode inode = peer != Inode{} ? std::min(descriptor.inode, peer) : descriptor.inode;
      holders[{inode, descriptor.kernel_object}].emplace_back(member.pid, descriptor);
    }
  }
  std::vector<Holding> holdings;
  for (const auto& [key, list] : holders) {
    if (list.front().first == list.back().first && !are_connected_by_listener(list, socket_pairs))
      continue;
    const auto file = static_cast<std::uint32_t>(holdings.size());
    const bool is_stream =
        list.front().second.type == S_IFIFO || list.front().second.type == S_IFSOCK;
    const Inode inode = !is_stream || add_stream(manifest, file, list) ? key.first : Inode{};
    for (const auto& [pid, descriptor] : list)
      holdings.push_back(
          {inode, pid, descriptor.number, file, is_stream ? Holding::of_stream : Holding::unknown});
  }
  return holdings;
}

void add_holdings(Manifest& manifest, std::span<const Holding> holdings) {
  const auto first = static_cast<std::uint32_t>(manifest.shared.size());
  for (std::uint32_t index = 0; index < holdings.size(); ++index) {
    const Holding& holding = holdings[index];
    if (holding.description == Holding::of_stream) continue;
    manifest.shared.push_back(
        {index_of_member(manifest, holding.pid), holding.number, holding.file,
         first + (holding.description == Holding::unknown ? index : holding.description)});
  }
}

}  // namespace tocsin::snapshot::family
