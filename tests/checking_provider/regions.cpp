// Memory registration, and what a card lets a peer read.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <string>

#include "base/unwatched.hpp"
#include "provider.hpp"

namespace checking {
namespace {

using State = KeyEntry::State;

constexpr std::uintptr_t page_size = 4096;
constexpr int populate_for_writing = 23;  // MADV_POPULATE_WRITE.

// Never destroyed, since a rank may exit with regions open.
auto& open_regions = *new std::set<void*>;

bool has_mode(int mode) { return (profile().mr_mode & mode) != 0; }

std::uintptr_t middle_of(const KeyEntry& entry) { return entry.start + entry.size / 2; }

// The physical page at an address. Only root is told; others always get 0.
std::uint64_t page_frame_at(std::int64_t pid, std::uintptr_t address) {
  const int map = open(("/proc/" + std::to_string(pid) + "/pagemap").c_str(), O_RDONLY | O_CLOEXEC);
  std::uint64_t word = 0;
  const auto offset = static_cast<off_t>(address / page_size * sizeof word);
  if (pread(map, &word, sizeof word, offset) < 0) word = 0;
  close(map);
  return word & ((std::uint64_t{1} << 55) - 1);
}

// A card goes on using the pages that were registered, whatever is mapped at their address later.
// A pipe that has been given a page by vmsplice holds on to it in the same way.
void pin_middle_page(Region& region) {
  const std::uintptr_t middle = middle_of(*region.entry);
  const iovec byte{reinterpret_cast<void*>(middle), 1};
  std::array<int, 2> ends{};
  if (madvise(reinterpret_cast<void*>(middle & -page_size), page_size, populate_for_writing) != 0 ||
      pipe2(ends.data(), O_CLOEXEC) != 0) {
    return;
  }
  if (vmsplice(ends[1], &byte, 1, 0) == 1)
    region.entry->page_frame = page_frame_at(own_pid(), middle);
  close(ends[1]);
  region.pinning_pipe = ends[0];
}

bool is_stale(std::int64_t pid, const KeyEntry& entry) {
  return entry.page_frame != 0 && page_frame_at(pid, middle_of(entry)) != entry.page_frame;
}

bool covers(const KeyEntry& entry, std::uintptr_t start, std::size_t size) {
  return start >= entry.start && start + size <= entry.start + entry.size;
}

int close_region(fid* handle) {
  Region& region = as<Region>(handle);
  require(region.operations == 0 || has_mode(FI_MR_ENDPOINT),
          "a region stays open until its operations have ended");
  if ((region.entry->access & FI_REMOTE_READ) != 0) --counts.readable;
  region.entry->state = State::closed;
  region.domain->pinned_bytes -= region.entry->size;
  region.domain->bound_regions -= region.is_bound ? 1 : 0;
  --region.domain->children;
  if (region.pinning_pipe >= 0) close(region.pinning_pipe);
  open_regions.erase(&region);
  delete &region;
  return 0;
}

int bind_region(fid* handle, fid* /*endpoint*/, std::uint64_t /*flags*/) {
  require(has_mode(FI_MR_ENDPOINT), "a region is bound only under FI_MR_ENDPOINT");
  as<Region>(handle).is_bound = true;
  ++as<Region>(handle).domain->bound_regions;
  return 0;
}

int enable_region(fid* handle, int /*command*/, void* /*argument*/) {
  Region& region = as<Region>(handle);
  require(region.is_bound || !has_mode(FI_MR_ENDPOINT), "a region is bound before it is enabled");
  region.is_enabled = true;
  region.key = region.entry->key;
  return 0;
}

// A key that the provider chooses is reused as soon as its region has been closed.
int register_region(fid* handle, const void* bytes, std::size_t size, std::uint64_t access,
                    std::uint64_t /*offset*/, std::uint64_t key, std::uint64_t /*flags*/,
                    fid_mr** made, void* /*context*/) {
  static fi_ops calls{.close = close_region, .bind = bind_region, .control = enable_region};
  static std::uint64_t serial = 0;
  Domain& domain = as<Domain>(handle);
  auto& entries = domain.keys.entries;
  require((access & FI_REMOTE_WRITE) == 0, "no peer may write to a rank's memory");
  auto* const entry =
      std::ranges::find_if(entries, [](const auto& each) { return each.state != State::open; });
  if (entry == entries.end() ||
      domain.pinned_bytes + size > static_cast<std::size_t>(setting("CHECKED_PINNED", -1)))
    return -FI_ENOMEM;
  if (has_mode(FI_MR_PROV_KEY)) key = entry - entries.begin();
  const auto has_that_key = [&](const auto& each) {
    return each.state == State::open && each.key == key;
  };
  if (std::ranges::any_of(entries, has_that_key)) return -FI_ENOKEY;

  *entry = {State::unused, ++serial, key, access, reinterpret_cast<std::uintptr_t>(bytes), size};
  auto* const region = new Region{{.fid = {.ops = &calls}, .key = FI_KEY_NOTAVAIL}, &domain, entry};
  region->mem_desc = region;
  if (has_mode(FI_MR_ALLOCATED) && (access & (FI_READ | FI_REMOTE_READ)) != 0)
    pin_middle_page(*region);
  entry->state = State::open;
  if (!has_mode(FI_MR_ENDPOINT)) enable_region(&region->fid, FI_ENABLE, nullptr);
  if ((access & FI_READ) != 0) ++counts.registrations;
  if ((access & FI_REMOTE_READ) != 0) ++counts.readable;
  domain.pinned_bytes += size;
  ++domain.children;
  open_regions.insert(region);
  *made = region;
  return 0;
}

bool copy_from(std::int64_t pid, const void* from, void* to, std::size_t size) {
  const iovec here{to, size};
  const iovec there{const_cast<void*>(from), size};
  return tocsin::unwatched_process_vm_readv(static_cast<pid_t>(pid), {&here, 1}, {&there, 1}) ==
         static_cast<ssize_t>(size);
}

}  // namespace

fi_ops_mr region_calls{.size = sizeof region_calls, .reg = register_region};

Region* check_descriptor(void* descriptor, const void* bytes, std::size_t size,
                         std::uint64_t access) {
  if (descriptor == nullptr && !has_mode(FI_MR_LOCAL)) return nullptr;
  require(open_regions.contains(descriptor), "a descriptor is that of an open region");
  auto* const region = static_cast<Region*>(descriptor);
  require(region->is_enabled, "a region is enabled before it is used");
  require(covers(*region->entry, reinterpret_cast<std::uintptr_t>(bytes), size),
          "a buffer lies within its region");
  require((region->entry->access & access) != 0, "a region allows the operation that uses it");
  require(!is_stale(own_pid(), *region->entry), "a local region's pages are still mapped");
  return region;
}

std::optional<KeyEntry> look_up(const RemoteRange& range) {
  const Name& owner = range.owner;
  require(has_mode(FI_MR_PROV_KEY), "nothing is read where a key cannot be withdrawn");
  require(range.key < owner.keys->entries.size(), "a key comes from an enabled region");
  KeyEntry entry;
  std::uint64_t endpoint = 0;
  if (!copy_from(owner.pid, &owner.keys->entries[range.key], &entry, sizeof entry) ||
      !copy_from(owner.pid, &owner.keys->endpoint, &endpoint, sizeof endpoint) ||
      endpoint != owner.endpoint) {
    return std::nullopt;
  }
  return entry;
}

std::optional<std::vector<char>> fetch(const RemoteRange& range,
                                       const std::optional<KeyEntry>& at_start) {
  const auto is_readable = [&](const std::optional<KeyEntry>& entry) {
    if (!entry || entry->state == State::unused || (entry->access & FI_REMOTE_READ) == 0)
      return false;
    const bool had_begun =
        at_start && at_start->state == State::open && at_start->serial == entry->serial;
    return entry->state == State::open || effect_of_closing() == Closing::stops_nothing ||
           (effect_of_closing() == Closing::stops_new_reads && had_begun);
  };
  const std::optional<KeyEntry> before = look_up(range);
  if (!is_readable(before)) return std::nullopt;
  const std::uintptr_t start = range.address + (has_mode(FI_MR_VIRT_ADDR) ? 0 : before->start);
  std::vector<char> bytes(range.size);
  if (!covers(*before, start, range.size) ||
      !copy_from(range.owner.pid, reinterpret_cast<void*>(start), bytes.data(), bytes.size())) {
    return std::nullopt;
  }
  const bool was_stale = is_stale(range.owner.pid, *before);
  // The owner runs meanwhile, so the copy counts only if the key was valid at both of its ends.
  const std::optional<KeyEntry> after = look_up(range);
  if (!is_readable(after) || after->serial != before->serial) return std::nullopt;
  require(!was_stale, "a remote region's pages are still mapped");
  return bytes;
}

}  // namespace checking
