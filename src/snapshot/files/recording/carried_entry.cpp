#include "snapshot/files/recording/carried_entry.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t block_size = 1 << 20;
constexpr std::string_view shard_name = "the checkpoint's copy of the files on a host's own disk";
constexpr mode_t rights_of_others = S_IRWXG | S_IRWXO;

// Reads `size` bytes of `from`, starting at `offset`, and returns their checksum. `on_block` gets
// each block, with its distance from `offset`. `name` is for the error.
std::uint64_t read_blocks(int from, std::uint64_t offset, std::uint64_t size, std::string_view name,
                          const std::function<void(std::uint64_t, ByteView)>& on_block = nullptr) {
  RunningChecksum sum;
  for (std::uint64_t done = 0; done < size; done += block_size) {
    const std::uint64_t wanted = std::min(block_size, size - done);
    const Bytes block = read_at(from, offset + done, wanted, name);
    if (block.size() < wanted) throw Error(fmt::format("{} has been cut short", name));
    sum.add(block);
    if (on_block) on_block(done, block);
  }
  return sum.finish();
}

// For a shard in the checkpoint folder, the agent has only an O_PATH descriptor.
Descriptor open_shard(int shard, int access) {
  const bool is_handle = (::fcntl(shard, F_GETFL) & O_PATH) != 0;
  return Descriptor(checked(is_handle ? ::open(path_through(shard).c_str(), access | O_CLOEXEC)
                                      : ::fcntl(shard, F_DUPFD_CLOEXEC, 0),
                            fmt::format("open {}", shard_name)));
}

void set_traits(const CarriedEntry& entry, const Place& place) {
  const Descriptor handle = place.handle();
  const Status found = status_through(handle.get(), entry.path);
  check_owner(entry, found);
  Attributes closed = entry.attributes;
  closed.mode = (closed.mode & S_IFMT) | S_IRWXU;
  reverse(OldAttributes{entry.path, closed}, handle.get());

  const bool has_group =
      status_through(handle.get(), entry.path).attributes.group == entry.attributes.group;
  bool has_rights = has_group;
  drop_inherited_lists(place);
  const std::string way = path_through(handle.get());
  for (const auto& [name, value] : entry.extended_attributes) {
    const bool is_list = name.starts_with("system.");
    if (is_list && !has_group) continue;
    if (::setxattr(way.c_str(), name.c_str(), value.data(), value.size(), 0) == 0) continue;
    if (!is_list) throw_system_error("restore an extended attribute of " + entry.path);
    has_rights = false;
  }
  Status wanted{.stamp = {entry.modified_ns}, .attributes = entry.attributes};
  if (!has_rights) wanted.attributes.mode &= ~(rights_of_others | S_ISGID);
  reverse(OldAttributes{entry.path, wanted.attributes}, handle.get());
  reverse(OldTime{place.name(), sighting_of(wanted)});
}

// The entry gets its name only once it is whole.
bool make_by_draft(const CarriedEntry& entry, int shard) {
  const Place draft(temporary_beside(entry.path));
  try {
    if (entry.is_regular()) {
      const Descriptor file = open_file(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL);
      read_blocks(shard, entry.offset, entry.size, shard_name,
                  [&](std::uint64_t at, ByteView block) {
                    with_room(entry.path, [&] { write_at(file.get(), at, block, entry.path); });
                  });
      sync_file(file.get(), entry.path);
    } else {
      with_room(entry.path, [&] {
        checked(entry.is_symbolic_link() ? ::symlink(entry.target.c_str(), draft.c_str())
                                         : ::mkfifo(draft.c_str(), S_IRUSR | S_IWUSR),
                "make " + entry.path);
      });
    }
    set_traits(entry, draft);
    const Place place(entry.path);
    const bool is_free = !place.status();
    checked(is_free ? ::rename(draft.c_str(), place.c_str()) : ::unlink(draft.c_str()),
            "restore " + entry.path);
    return is_free;
  } catch (const Error&) {
    ::unlink(draft.c_str());
    throw;
  }
}

}  // namespace

// A security label is the host's to give.
CarriedEntry describe_entry(const std::string& path, const Status& status) {
  CarriedEntry entry{.path = path,
                     .attributes = status.attributes,
                     .modified_ns = status.stamp.modified_ns,
                     .target = status.is_symbolic_link() ? read_link(path).value_or("") : "",
                     .size = status.is_regular() ? status.stamp.size : 0};
  if (status.is_symbolic_link()) return entry;
  for (const std::string& name : extended_attribute_names(path)) {
    if (name.starts_with("security.") || name == flags_attribute) continue;
    if (std::optional<std::string> value = extended_attribute(path, name))
      entry.extended_attributes.push_back({name, std::move(*value)});
  }
  return entry;
}

std::optional<std::uint64_t> size_of_shard(std::span<const CarriedEntry> entries) {
  for (const CarriedEntry& entry : entries | std::views::reverse) {
    if (entry.is_regular()) return entry.offset + entry.size;
  }
  return std::nullopt;
}

void fill_shard(std::span<CarriedEntry> entries, int shard) {
  const Descriptor opened = open_shard(shard, O_WRONLY);
  for (CarriedEntry& file : entries | std::views::filter(&CarriedEntry::is_regular)) {
    const auto copy = [&](std::uint64_t at, ByteView block) {
      write_at(opened.get(), file.offset + at, block, shard_name);
    };
    file.checksum = read_blocks(open_file(file.path, O_RDONLY | O_NOFOLLOW).get(), 0, file.size,
                                file.path, copy);
  }
  // A file server says only now that it has no room.
  if (is_networked(path_through(opened.get()))) sync_file(opened.get(), shard_name);
}

Descriptor check_shard(std::span<const CarriedEntry> entries, int shard) {
  Descriptor opened = open_shard(shard, O_RDONLY);
  for (const CarriedEntry& file : entries | std::views::filter(&CarriedEntry::is_regular)) {
    if (read_blocks(opened.get(), file.offset, file.size, shard_name) != file.checksum)
      throw Error(fmt::format("the checkpoint's copy of {} is damaged", file.path));
  }
  return opened;
}

// The scheduler may have made a folder here that the job had to make on its old host.
void check_owner(const CarriedEntry& entry, const Status& found) {
  const Attributes& now = found.attributes;
  const bool is_wider = (now.mode & ~entry.attributes.mode & rights_of_others) != 0;
  const bool may_be_roots = entry.role == CarriedEntry::Role::folder_above || !is_wider;
  if (now.owner == ::geteuid() || now.owner == entry.attributes.owner ||
      (now.owner == 0 && may_be_roots))
    return;
  throw Error(
      fmt::format("the job needs {}, and on this host that belongs to user {}\n"
                  "  Have it removed, or give the job another host.",
                  entry.path, now.owner));
}

std::uint64_t checksum_at(const std::string& path, const Status& status) {
  const Place place(path);
  if (status.is_regular() && ::access(place.c_str(), R_OK) == 0) {
    return read_blocks(open_file(place.c_str(), O_RDONLY | O_NOFOLLOW).get(), 0, status.stamp.size,
                       path);
  }
  const std::string text = read_link(place.c_str()).value_or("");
  return checksum(std::as_bytes(std::span(text)));
}

bool can_stand_for(const CarriedEntry& entry, const Status& found) {
  if (entry.is_folder() && found.is_symbolic_link()) {
    const std::optional<Status> behind = Place(join(entry.path, ".")).status();
    return behind && can_stand_for(entry, *behind);
  }
  check_owner(entry, found);
  if ((found.attributes.mode & S_IFMT) != (entry.attributes.mode & S_IFMT)) return false;
  const Place place(entry.path);
  if (entry.is_symbolic_link()) return read_link(place.c_str()) == entry.target;
  // Python checks its bytecode against the source.
  if (!entry.is_regular() || parent_of(entry.path).ends_with("/__pycache__")) return true;
  return found.stamp.size == entry.size && checksum_at(entry.path, found) == entry.checksum;
}

bool make_entry(const CarriedEntry& entry, int shard) {
  bool is_made = false;
  change_name_unseen(entry.path, [&] {
    if (!entry.is_folder()) {
      is_made = make_by_draft(entry, shard);
      return;
    }
    with_room(entry.path, [&] {
      const Place place(entry.path);
      is_made = ::mkdir(place.c_str(), S_IRWXU) == 0;
      if (!is_made && errno != EEXIST) throw_system_error("make " + entry.path);
    });
  });
  return is_made;
}

void restore_traits(const CarriedEntry& entry) { set_traits(entry, Place(entry.path)); }

void narrow_rights(const CarriedEntry& entry) {
  const Descriptor handle = Place(entry.path).handle();
  const Attributes now = status_through(handle.get(), entry.path).attributes;
  const mode_t of_anybody = entry.attributes.mode & S_IRWXO;
  const bool has_group = now.group == entry.attributes.group && entry.extended_attributes.empty();
  const mode_t allowed = has_group ? entry.attributes.mode : of_anybody | of_anybody << 3;
  Attributes narrow = now;
  narrow.mode &= allowed | ~rights_of_others;
  reverse(OldAttributes{entry.path, narrow}, handle.get());
}

void change_name_unseen(const std::string& path, const std::function<void()>& action) {
  const std::string folder = parent_of(path);
  const Descriptor handle = Place(folder).handle();
  const std::optional<Status> before = handle ? status_of(handle.get()) : std::nullopt;
  if (!before || !before->is_folder() || before->attributes.owner != ::geteuid()) return action();
  const auto put_back = [&] {
    reverse(OldAttributes{folder, before->attributes}, handle.get());
    reverse(OldTime{folder, sighting_of(*before)});
  };
  Attributes open = before->attributes;
  open.mode |= S_IRWXU;
  reverse(OldAttributes{folder, open}, handle.get());
  try {
    action();
  } catch (const Error&) {
    put_back();
    throw;
  }
  put_back();
}

}  // namespace tocsin::snapshot::files
