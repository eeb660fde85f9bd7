#include "snapshot/tracer/writer_copies.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "snapshot/files/recording/lost_writes.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::files {

bool WriterCopies::has(pid_t process, int descriptor) const {
  const auto [first, last] = copies_.equal_range(process);
  return std::any_of(first, last, [&](const auto& each) {
    return each.second.descriptor == descriptor && each.second.opened;
  });
}

void WriterCopies::add(pid_t process, int descriptor, const std::string& file, Descriptor copy) {
  auto copies = of(process);
  const auto known = std::ranges::find(copies, descriptor, &Copy::descriptor);
  if (known == copies.end()) {
    last_path_ = last_name_of(file);
    copies_.emplace(process, Copy{std::move(copy), cached_status_of(file).value_or(Status()).id,
                                  last_path_, descriptor});
  } else if (!(*known).opened) {
    (*known).opened = std::move(copy);
  }
}

void WriterCopies::before_mapping(pid_t process, int descriptor) {
  for (Copy& copy : of(process)) {
    if (copy.descriptor != descriptor) continue;
    copy.is_mapped = true;
    copy.mappings.clear();
  }
}

void WriterCopies::before_closing(pid_t thread, std::optional<int> descriptor) {
  const pid_t process = process_of(thread);
  bool has_closed = false;
  for (Copy& copy : of(process)) {
    if (copy.descriptor < 0 || copy.descriptor != descriptor.value_or(copy.descriptor)) continue;
    // The next open file with that number has to stop at its first write.
    std::ignore = grants_.revoke_descriptor(process, std::exchange(copy.descriptor, -1));
    has_closed = true;
  }
  if (has_closed) review_mappings(thread);
}

// /proc does not say through which open file a mapping was made. So a copy that knows of no mapping
// takes all those of its file that no other copy has.
void WriterCopies::review_mappings(pid_t thread, image::Range unmapped) {
  const pid_t process = process_of(thread);
  if (std::ranges::any_of(of(process), &Copy::is_mapped)) {
    std::map<std::uint64_t, std::uint64_t> inodes;  // By address.
    image::LineReader lines(fmt::format("/proc/{}/maps", thread).c_str());
    while (const auto line = lines.next()) {
      const auto [region, inode, name] = image::parse_maps_line(*line);
      if ((region.flags & image::Region::shared) != 0 && !unmapped.contains(region.range))
        inodes[region.range.start] = inode.number;
    }
    std::map<std::uint64_t, std::set<std::uint64_t>> unclaimed;  // By inode.
    for (const auto& [address, inode] : inodes) unclaimed[inode].insert(address);
    for (Copy& copy : of(process)) {
      std::erase_if(copy.mappings, [&](std::uint64_t address) {
        return !inodes.contains(address) || inodes.at(address) != copy.id.inode;
      });
      for (const std::uint64_t address : copy.mappings) unclaimed[copy.id.inode].erase(address);
    }
    for (Copy& copy : of(process)) {
      if (copy.is_mapped && copy.mappings.empty()) copy.mappings = unclaimed[copy.id.inode];
    }
  }
  close_if(process, [](const Copy& copy) { return copy.descriptor < 0 && copy.mappings.empty(); });
}

// The child has the mappings too, and may outlive its parent.
void WriterCopies::on_forked(pid_t thread, pid_t child) {
  std::vector<const Copy*> mapped;
  for (const Copy& copy : of(process_of(thread))) {
    if (copy.is_mapped) mapped.push_back(&copy);
  }
  if (mapped.empty() || process_of(child) != child) return;
  for (const Copy* copy : mapped) {
    copies_.emplace(child, Copy{Descriptor(::fcntl(copy->opened.get(), F_DUPFD_CLOEXEC, 0)),
                                copy->id, copy->path, -1, true, copy->mappings});
  }
  review_mappings(child);
}

// It may also use up the error of another process's writes, through a descriptor that they share.
void WriterCopies::before_death(pid_t thread) {
  const pid_t process = process_of(thread);
  std::set<FileId> held;
  for (const std::string& file : descriptors_of(thread))
    held.insert(cached_status_of(file).value_or(Status()).id);
  for (const auto& [owner, copy] : copies_) {
    if (owner != process && !held.contains(copy.id)) continue;
    if (!copy.opened) recover_lost_writes(copy.path);  // Nobody can tell.
    if (owner != process) sync(copy);
  }
  close_all(process);
}

void WriterCopies::after_unseen_death() const {
  if (!last_path_.empty()) recover_lost_writes(last_path_);
}

void WriterCopies::sync(const Copy& copy) {
  if (!copy.opened) return;
  const std::string way = path_through(copy.opened.get());
  if (const auto outage = find_loss(way, [&] { sync_written(copy.opened.get(), way); }))
    recover_lost_writes(last_name_of(way), *outage);
}

void WriterCopies::sync(std::optional<pid_t> process) const {
  for (const auto& [owner, copy] : copies_) {
    if (owner == process.value_or(owner)) sync(copy);
  }
}

void WriterCopies::close_all(pid_t process) {
  close_if(process, [](const Copy&) { return true; });
}

void WriterCopies::close_if(pid_t process, const std::function<bool(const Copy&)>& is_due) {
  for (auto next = copies_.lower_bound(process); next != copies_.end() && next->first == process;) {
    const auto each = next++;
    if (!is_due(each->second)) continue;
    Copy copy = std::move(copies_.extract(each).mapped());
    sync(copy);
    // This flushes too, and another process may have written since.
    if (copy.opened && ::close(copy.opened.release()) != 0 && (errno == ENOSPC || errno == EDQUOT))
      recover_lost_writes(copy.path);
  }
}

}  // namespace tocsin::snapshot::files
