#include "snapshot/tracer/families/mapping_locks.hpp"

#include <linux/kcmp.h>
#include <sys/mman.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "snapshot/files/file_system.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/tracer/families/host_locks.hpp"

namespace tocsin::snapshot::family {
namespace {

using image::Inode;
using image::LockLine;
using image::ShortText;
using Locks = std::vector<LockLine>;

// Only if the lock belongs to an open file.
void add_lock(Locks& locks, std::string_view line) {
  const std::optional<LockLine> held = image::parse_lock(line);
  if (held && (held->lock.command == image::flock_command || held->lock.command == F_OFD_SETLK))
    locks.push_back(*held);
}

Locks locks_of(pid_t process, int descriptor) {
  Locks locks;
  image::LineReader lines(ShortText("/proc/{}/fdinfo/{}", process, descriptor).c_str());
  while (auto line = lines.next()) {
    if (image::take_prefix(*line, "lock:")) add_lock(locks, *line);
  }
  return locks;
}

Locks locks_of_host() {
  Locks locks;
  for (const std::string& line : read_host_locks()) add_lock(locks, line);
  return locks;
}

void for_each_mapping(pid_t process, const auto& visit) {
  image::LineReader lines(ShortText("/proc/{}/maps", process).c_str());
  while (const auto line = lines.next()) visit(image::parse_maps_line(*line));
}

struct Holder {
  pid_t process = 0;
  int descriptor = 0;
  Locks locks;
};

using Holders = std::map<Inode, std::vector<Holder>>;

// One descriptor of each open file through which `processes` hold locks.
Holders find_holders(const std::vector<pid_t>& processes) {
  Holders holders;
  for (const pid_t process : processes) {
    image::NumberReader numbers(ShortText("/proc/{}/fd", process).c_str());
    while (const auto number = numbers.next()) {
      const auto is_same = [&](const Holder& other) {
        return image::system_call(SYS_kcmp, process, other.process, KCMP_FILE, *number,
                                  other.descriptor) == 0;
      };
      Locks locks = locks_of(process, *number);
      if (locks.empty()) continue;
      std::vector<Holder>& others = holders[locks[0].file];
      if (std::ranges::none_of(others, is_same))
        others.push_back({process, *number, std::move(locks)});
    }
  }
  return holders;
}

void subtract(Locks& locks, const std::vector<Holder>& holders) {
  for (const Holder& holder : holders) {
    for (const LockLine& held : holder.locks) {
      if (const auto found = std::ranges::find(locks, held); found != locks.end())
        locks.erase(found);
    }
  }
}

std::vector<pid_t> all_processes() {
  std::vector<pid_t> processes;
  image::NumberReader numbers("/proc");
  while (const auto number = numbers.next()) processes.push_back(*number);
  return processes;
}

// A lock of F_OFD_SETLK names no taker, so another process's may look like one that the family had.
struct Strangers {
  Holders holders = find_holders(all_processes());
  Locks lasting = locks_of_host();  // One may have closed its file during that search.

  void remove_theirs(Inode file, Locks& locks) {
    subtract(locks, holders[file]);
    std::erase_if(locks, [&](const auto& lock) { return std::ranges::count(lasting, lock) == 0; });
  }
};

// One member's mappings of one file.
struct View {
  std::string path;
  std::set<std::uint64_t> addresses;  // See Region::file_address.
  bool is_all_shared = true;
};
using Views = std::map<pid_t, View>;

}  // namespace

void MappingLocks::Note::update_views(pid_t process, std::uint64_t inode) {
  auto old = std::exchange(views, {});
  for_each_mapping(process, [&](const image::MapsLine& each) {
    if (each.inode.number != inode) return;
    const std::uint64_t address = each.region.file_address();
    const bool is_shared = (each.region.flags & image::Region::shared) != 0;
    views.try_emplace(address, old.contains(address) ? old[address] : is_shared ? newest : Locks());
  });
  newest.clear();
}

bool MappingLocks::concerns(const user_regs_struct& call) {
  const auto command = static_cast<int>(call.rsi);
  return call.orig_rax == SYS_flock || call.orig_rax == SYS_mmap ||
         (call.orig_rax == SYS_fcntl && (command == F_OFD_SETLK || command == F_OFD_SETLKW));
}

void MappingLocks::on_call(pid_t process, pid_t thread, const user_regs_struct& call) {
  const bool maps = call.orig_rax == SYS_mmap;
  if (maps && may_be_locked_.none()) return;
  const auto descriptor = static_cast<int>(maps ? call.r8 : call.rdi);
  const auto status = files::cached_status_of(fmt::format("/proc/{}/fd/{}", thread, descriptor));
  if (!status) return;
  const std::uint64_t inode = status->id.inode;
  if (!maps) {
    may_be_locked_.set(inode % may_be_locked_.size());
    takers_.insert(process);
  }
  if (!maps && !notes_.contains(inode)) return;

  const Locks locks = locks_of(thread, descriptor);
  if (maps && !locks.empty()) {
    Note& note = notes_[inode][process];
    note.update_views(process, inode);
    note.is_sure = note.views.empty() || (note.is_sure && note.locks == locks);
    note.locks = note.newest = locks;
  } else if (const auto notes = notes_.find(inode); notes != notes_.end()) {
    for (auto& [mapper, note] : notes->second) {
      note.is_sure &= maps ? mapper != process : locks.empty();
      if (maps && mapper == process) note.update_views(process, inode);
    }
  }
}

std::vector<LockedMapping> MappingLocks::survey(const std::vector<Member>& members,
                                                Briefing& briefing) {
  if (may_be_locked_.none()) return {};
  std::vector<pid_t> pids;
  std::map<Inode, Views> files;
  for (const Member& member : members) {
    pids.push_back(member.pid);
    if (member.wait_status) continue;
    for_each_mapping(member.pid, [&](const image::MapsLine& each) {
      if (each.inode.number == 0 || !may_be_locked_[each.inode.number % may_be_locked_.size()])
        return;
      View& view = files[each.inode][member.pid];
      view.path = each.name;
      view.addresses.insert(each.region.file_address());
      view.is_all_shared &= (each.region.flags & image::Region::shared) != 0;
    });
  }
  // Whoever started the job keeps these open, and so locked.
  for (const Endowment::Given& given : briefing.endowment.descriptors.all())
    std::erase_if(files, [&](const auto& file) { return file.first.number == given.inode.number; });
  const auto index_of = [&](pid_t pid) -> std::uint32_t {
    return std::ranges::find(pids, pid) - pids.begin();
  };

  std::vector<LockedMapping> found;
  auto old_notes = std::exchange(notes_, {});
  const Locks of_host = files.empty() ? Locks() : locks_of_host();
  Holders of_family = files.empty() ? Holders() : find_holders(pids);
  std::optional<Strangers> strangers;
  for (const auto& [file, views] : files) {
    for (const Holder& holder : of_family[file])
      briefing.lock_holders.add({holder.process, holder.descriptor});
    notes_.insert(old_notes.extract(file.number));
    std::map<pid_t, Note>& notes = notes_[file.number];
    for (auto& [mapper, note] : notes) note.update_views(mapper, file.number);
    // Zero for a stranger's lock.
    const auto owner_of = [&](const LockLine& lock) {
      for (const auto& [mapper, note] : notes) {
        if (std::ranges::count(note.locks, lock) > 0) return mapper;
      }
      return takers_.contains(lock.taker) ? lock.taker : 0;
    };
    // A lock of F_OFD_SETLK names no taker.
    Locks closed;
    for (const LockLine& lock : of_host) {
      if (lock.file == file && (owner_of(lock) != 0 || lock.taker == -1)) closed.push_back(lock);
    }
    if (closed.empty()) continue;
    const std::vector<Holder> holders = of_family[file];
    subtract(closed, holders);
    if (std::ranges::count(closed, -1, &LockLine::taker) > 0) {
      if (!strangers) strangers.emplace();
      strangers->remove_theirs(file, closed);
    }

    LockedMapping mapping{.path = views.begin()->second.path};
    std::set<std::uint64_t> held;
    for (const LockLine& lock : closed) {
      const pid_t owner = owner_of(lock);
      if (owner == 0) {
        throw Error(fmt::format(
            "maps {}, which has a lock of F_OFD_SETLK that no descriptor shows; have the program "
            "keep its descriptor open",
            mapping.path));
      }
      mapping.locks.push_back(lock.lock);
      std::set<std::uint64_t> own;
      for (const auto& [address, locks] : notes[owner].views) {
        if (std::ranges::count(locks, lock) > 0) own.insert(address);
      }
      // A relative that has the file at another address than the owner has not inherited it.
      for (const auto& [pid, view] : own.empty() ? views : Views()) {
        if (pid == owner || !views.contains(owner))
          own.insert(view.addresses.begin(), view.addresses.end());
      }
      held.merge(own);
    }
    for (const auto& [pid, view] : views) {
      const bool is_open = closed.empty() && view.is_all_shared && notes.contains(pid) &&
                           notes.at(pid).is_sure && holders.size() == 1 &&
                           holders[0].locks == notes.at(pid).locks;
      if (is_open) mapping.open = {index_of(holders[0].process), holders[0].descriptor};
      for (const std::uint64_t address : view.addresses) {
        if (is_open || held.contains(address)) mapping.views.push_back({index_of(pid), address});
      }
    }
    if (!mapping.views.empty()) found.push_back(std::move(mapping));
  }
  return found;
}

}  // namespace tocsin::snapshot::family
