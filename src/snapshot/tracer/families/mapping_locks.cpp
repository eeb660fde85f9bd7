#include "snapshot/tracer/families/mapping_locks.hpp"

#include <linux/kcmp.h>
#include <sys/mman.h>

#include <algorithm>
#include <ranges>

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
  std::uint64_t address = 0;  // At which the lowest has, or would have, the file's first byte.
  bool is_one = true;         // All are parts of one mapping.
  bool is_all_shared = true;
};
using Views = std::map<pid_t, View>;

// A relative that has the file at another address than the lock's owner has not inherited it.
bool is_view_of(const View& view, const Views& views, pid_t owner) {
  return !views.contains(owner) || views.at(owner).address == view.address;
}

}  // namespace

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
  if (!maps) may_be_locked_.set(inode % may_be_locked_.size());
  if (!maps && !notes_.contains(inode)) return;

  const Locks locks = locks_of(thread, descriptor);
  if (maps && !locks.empty()) {
    bool is_first = true;
    for_each_mapping(thread, [&](const auto& each) { is_first &= each.inode.number != inode; });
    Note& note = notes_[inode][process];
    note = {locks, is_first || (note.is_sure && note.locks == locks)};
  } else if (const auto notes = notes_.find(inode); notes != notes_.end()) {
    for (auto& [mapper, note] : notes->second)
      note.is_sure &= maps ? mapper != process : locks.empty();
  }
}

std::vector<LockedMapping> MappingLocks::survey(const std::vector<Member>& members,
                                                const Endowment& endowment) {
  if (may_be_locked_.none()) return {};
  std::vector<pid_t> pids;
  std::map<Inode, Views> files;
  for (const Member& member : members) {
    pids.push_back(member.pid);
    if (member.wait_status) continue;
    for_each_mapping(member.pid, [&](const image::MapsLine& each) {
      if (each.inode.number == 0 || !may_be_locked_[each.inode.number % may_be_locked_.size()])
        return;
      const View own{std::string(each.name), each.region.range.start - each.region.file_offset};
      View& view = files[each.inode].try_emplace(member.pid, own).first->second;
      view.is_one &= view.address == own.address;
      view.is_all_shared &= (each.region.flags & image::Region::shared) != 0;
    });
  }
  // Whoever started the job keeps these open, and so locked.
  for (const Endowment::Given& given : endowment.descriptors.all())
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
    notes_.insert(old_notes.extract(file.number));
    const std::map<pid_t, Note>& notes = notes_[file.number];
    // Zero for a stranger's lock.
    const auto owner_of = [&](const LockLine& lock) {
      for (const auto& [mapper, note] : notes) {
        if (std::ranges::count(note.locks, lock) > 0) return mapper;
      }
      return index_of(lock.taker) < pids.size() ? lock.taker : 0;
    };
    Locks closed;
    for (const LockLine& lock : of_host) {
      if (lock.file == file && owner_of(lock) != 0) closed.push_back(lock);
    }
    if (closed.empty()) continue;
    const std::vector<Holder> holders = of_family[file];
    subtract(closed, holders);
    if (std::ranges::count(closed, -1, &LockLine::taker) > 0) {
      if (!strangers) strangers.emplace();
      strangers->remove_theirs(file, closed);
    }

    LockedMapping mapping{.path = views.begin()->second.path};
    for (const LockLine& lock : closed) mapping.locks.push_back(lock.lock);
    for (const auto& entry : views) {
      const pid_t pid = entry.first;
      const View& view = entry.second;
      const auto is_held = [&, &views = views](const LockLine& lock) {
        return is_view_of(view, views, owner_of(lock));
      };
      const bool is_open = closed.empty() && view.is_all_shared && notes.contains(pid) &&
                           notes.at(pid).is_sure && holders.size() == 1 &&
                           holders[0].locks == notes.at(pid).locks;
      if (is_open) mapping.open = {index_of(holders[0].process), holders[0].descriptor};
      if (is_open || std::ranges::any_of(closed, is_held)) mapping.members.push_back(index_of(pid));
    }
    // If the wrong one of two mappings got the lock, the program could wait for itself.
    const auto is_clear = [&, &views = views](std::uint32_t member) {
      const View& view = views.at(pids[member]);
      const auto note = notes.find(pids[member]);
      return view.is_one || (view.is_all_shared && note != notes.end() && note->second.is_sure);
    };
    if (!mapping.members.empty() && std::ranges::all_of(mapping.members, is_clear))
      found.push_back(std::move(mapping));
  }
  return found;
}

}  // namespace tocsin::snapshot::family
