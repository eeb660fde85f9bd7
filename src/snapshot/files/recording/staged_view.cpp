#include "snapshot/files/recording/staged_view.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "base/build_id.hpp"
#include "base/checksum.hpp"
#include "base/overloaded.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/carried_entry.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/image/lookup_calls.hpp"

namespace tocsin::snapshot::files {
namespace {

using State = StagedEntry::State;
using Names = StagedEntry::Names;

[[noreturn]] void refuse_unknown(const std::string& path) {
  throw Error(fmt::format(
      "{} here may not be as it was on the rank's first host, and nothing that was noted there "
      "tells\n  If the hosts have the same files there, name it with --same-files.",
      path));
}

bool can_write_in(const std::string& folder) { return ::access(folder.c_str(), W_OK) == 0; }

// All hosts are taken to have root's programs alike, and the ways to them.
bool is_part_of_installation(const StagedEntry& here) {
  if (is_in_python(here.path)) return here.path.ends_with("/__pycache__");
  return is_roots(here.path) && (here.is_regular() ? is_elf_file(open_to_read(here.path).get())
                                                   : !can_write_in(parent_of(here.path)));
}

bool is_any_of(long call, std::initializer_list<long> calls) {
  return std::ranges::count(calls, call) > 0;
}

// A program may compare the inode that a listing shows with the one from `stat`.
std::uint64_t inode_of(const StagedEntry& missing) {
  return checksum(std::as_bytes(std::span(missing.path))) >> 2 | 1;
}

Status old_status_of(const StagedEntry& missing) {
  const FileId folder = status_of(parent_of(missing.path)).value_or(Status{}).id;
  return {.id = {folder.device, inode_of(missing)},
          .stamp = {missing.modified_ns, missing.size},
          .attributes = missing.attributes,
          .links = 1,
          .changed_ns = missing.modified_ns};
}

// Throws LookupError where chmod(2) or chown(2) would fail.
StagedEntry with_attributes(StagedEntry entry, const change::SetAttributes& set) {
  const Attributes old = entry.attributes;
  Attributes& now = entry.attributes;
  if (set.mode) now.mode = (old.mode & S_IFMT) | (*set.mode & ALLPERMS);
  if (set.owner != static_cast<uid_t>(-1)) now.owner = set.owner;
  if (set.group != static_cast<gid_t>(-1)) now.group = set.group;
  const bool may_set =
      old.owner == ::geteuid() && now.owner == old.owner &&
      (now.group == old.group || now.group == ::getegid() || ::group_member(now.group) != 0);
  if (!may_set && ::geteuid() != 0) throw LookupError(entry.path, EPERM);
  return entry;
}

// Throws LookupError where unlink(2) would fail.
void check_may_remove(const StagedEntry& entry) {
  const std::string folder = parent_of(entry.path);
  if (!can_write_in(folder)) throw LookupError(entry.path, EACCES);
  const Attributes above = status_of(folder).value_or(Status{}).attributes;
  const uid_t user = ::geteuid();
  if ((above.mode & S_ISVTX) != 0 && user != 0 && above.owner != user &&
      entry.attributes.owner != user)
    throw LookupError(entry.path, EPERM);
}

// With its old size, the file gives the right offsets and sizes by every call.
void make_hollow(const StagedEntry& missing, const StagedView::Perform& perform) {
  const char* const path = missing.path.c_str();
  perform(change::Open{missing.path, O_WRONLY | O_CREAT | O_EXCL, [&] { return missing.path; }},
          [&] { return ::mknod(path, (missing.attributes.mode & ACCESSPERMS) | S_IWUSR, 0); });
  perform(change::Truncate{missing.path, missing.size},
          [&] { return ::truncate(path, static_cast<off_t>(missing.size)); });
}

// The name of a `file` as changes.hpp has it. A link in /proc, such as /dev/fd/3 leads to, opens
// the file again.
std::string name_of(const std::string& file) {
  return file.starts_with("/proc/") ? read_link(file).value_or("") : file;
}

// The file that the call changes and keeps, or takes a name from. Otherwise empty.
std::string file_changed_by(const change::Change& change) {
  const Overloaded find{
      [](const change::Open& open) {
        return (open.flags & O_ACCMODE) != O_RDONLY && (open.flags & O_EXCL) == 0 ? open.file : "";
      },
      [](const change::Create& link) { return link.source; },
      [](const change::Remove& removal) { return removal.needs_folder ? "" : removal.path; },
      [](const change::Rename& rename) { return rename.path; },
      [](const change::Truncate& cut) { return cut.file; },
      [](const change::Map& map) { return map.is_writable ? map.file : ""; },
      [](const change::SetAttributes& set) { return set.file; },
      [](const change::SetTimes& set) { return set.file; },
      [](const change::SetExtendedAttribute& set) { return set.file; },
      [](const auto&) { return std::string(); }};
  return name_of(std::visit(find, change));
}

// Such as /local/env/lib/python3.11, for a path in there.
std::string python_top_of(std::string path) {
  while (is_in_python(parent_of(path))) path = parent_of(path);
  return path;
}

int rights_needed_by(const change::Open& open) {
  const int access = open.flags & O_ACCMODE;
  return (access != O_WRONLY ? R_OK : 0) | (access != O_RDONLY ? W_OK : 0);
}

// False too if the survey has too little to tell by.
bool is_known_to_differ(const StagedEntry& there, const StagedEntry& here) {
  if (!here.is_like(there)) return true;
  const Descriptor file = open_to_read(here.path);
  if (!file) return false;
  if (there.checksum != 0) return image::FileChecksum::of(file.get(), there.size) != there.checksum;
  return !there.build_id.empty() && build_id_of_file(file.get()) != there.build_id;
}

}  // namespace

void refuse_missing(const StagedEntry& entry) {
  if (entry.state == State::cleaned) {
    throw Error(
        fmt::format("{} has gone since the checkpoint, which stands on it\n"
                    "  Put it back as it was, or name it with --protect-ignore.",
                    entry.path));
  }
  throw Error(fmt::format(
      "{} here is not as it was on the rank's first host\n"
      "  Put the same on every host. If the job may go on without that, name it with --same-files.",
      entry.path));
}

bool is_allowed(const Attributes& entry, int wanted) {
  if (::geteuid() == 0 && (S_ISDIR(entry.mode) || (wanted & X_OK) == 0)) return true;
  const int shift = entry.owner == ::geteuid() || ::geteuid() == 0                   ? 6
                    : entry.group == ::getegid() || ::group_member(entry.group) != 0 ? 3
                                                                                     : 0;
  return (static_cast<unsigned>(wanted) & (R_OK | W_OK | X_OK) & ~(entry.mode >> shift)) == 0;
}

bool needs_only_status(const Lookup& lookup) {
  return is_any_of(lookup.call, {SYS_stat, SYS_lstat, SYS_newfstatat, SYS_statx, SYS_access,
                                 SYS_faccessat, image::faccessat2_number});
}

bool is_code_or_module(const std::string& path) {
  return is_in_python(path) || is_elf_file(open_to_read(path).get());
}

void StagedView::begin(std::span<const NodeRecord> records) {
  probes_.clear();
  reads_ = {};
  same_software_.clear();
  is_same_python_.clear();
  just_restored_.clear();
  for (const NodeRecord& record : records) just_restored_.insert(record.node);
}

// On its first host, a node sees the disk itself, but for what has happened in its absence.
bool StagedView::is_compared(const StagedEntry& entry, NodeId node) const {
  return (entry.is_away || residents_.is_guest(node, entry.path) ||
          owned_.belongs_to_stranger(entry.path, node)) &&
         !exemptions_.covers(entry.path);
}

bool StagedView::is_hidden(const std::string& path, NodeId node) const {
  const StagedEntry* entry = staged_.find(node, path);
  if (entry != nullptr ? !entry->is_removed() : !residents_.is_guest(node, path)) return false;
  const Finding there = look_up_in(staged_.of(node), path);
  if (there.kind != Finding::absent || owned_.has_any_at_or_under(path, node) ||
      exemptions_.covers(path) || (entry == nullptr && exemptions_.is_needed_by_run(path)))
    return false;
  const std::optional<StagedEntry> here = describe_staged(path);
  if (!here) return false;
  if (entry != nullptr && ((entry->is_folder() && here->is_folder()) || is_back(*entry, node)))
    return true;
  return owned_.belongs_to_stranger(path, node) ||
         (staged_.is_leftover(*here, there.as_of_ns) && !is_part_of_installation(*here));
}

const StagedEntry* StagedView::find_missing(const std::string& path, NodeId node) const {
  const StagedEntry* there = staged_.find(node, path);
  if (there == nullptr || !there->is_shown() || !is_compared(*there, node)) return nullptr;
  const bool is_strangers = owned_.belongs_to_stranger(path, node);
  const bool is_own = owned_.belongs_to(path, node);
  if (!status_of(path) || left_folders().is_hidden(path)) {
    // Somebody has taken a mark away under the node's eyes, as with a lock that it waits for.
    const bool has_gone = there->is_regular() && there->size == 0 && !is_strangers &&
                          there->state == State::as_found &&
                          (is_own || staged_.was_here_at_start(path));
    return has_gone ? nullptr : there;
  }
  const std::optional<StagedEntry> here = describe_staged(path);
  if (is_own || !here) return nullptr;
  const bool is_guest = residents_.is_guest(node, path);
  if (here->is_like(*there) && !here->is_regular()) return nullptr;
  if (is_strangers || (there->state == State::moved && !is_guest)) return there;
  if (here->is_like(*there) || !is_guest || (is_roots(path) && !is_code_or_module(path)))
    return nullptr;
  return staged_.is_leftover(*here, look_up_in(staged_.of(node), path).as_of_ns) ? there : nullptr;
}

// The first host's file, if this host has had a file of its own under that name.
const StagedEntry* StagedView::find_twinned(const std::string& path, NodeId node) const {
  const StagedEntry* there = staged_.find(node, path);
  if (there == nullptr || !there->is_shown() || !there->is_regular() ||
      !residents_.is_guest(node, path) || exemptions_.covers(path) || owned_.has_owner(path) ||
      is_installed(path))
    return nullptr;
  const std::optional<StagedEntry> here = describe_staged(path);
  return here && here->is_regular() &&
                 staged_.is_leftover(*here, look_up_in(staged_.of(node), path).as_of_ns)
             ? there
             : nullptr;
}

// For a call that would destroy what is here. An equal size does not make that the node's file.
const StagedEntry* StagedView::find_unproved(const std::string& path, NodeId node) const {
  if (const StagedEntry* missing = find_missing(path, node)) return missing;
  const StagedEntry* there = find_twinned(path, node);
  return there != nullptr && !staged_.is_copy(node, path) ? there : nullptr;
}

std::optional<Status> StagedView::status_of_twin(const std::string& path, NodeId node) const {
  const StagedEntry* there = find_twinned(path, node);
  std::optional<Status> status = there != nullptr ? status_of(path) : std::nullopt;
  if (!status || status->stamp.size != there->size ||
      (status->attributes.mode == there->attributes.mode &&
       status->stamp.modified_ns == there->modified_ns))
    return std::nullopt;
  status->attributes.mode = there->attributes.mode;
  status->stamp.modified_ns = there->modified_ns;
  return status;
}

std::optional<Status> StagedView::status_of_refilled(const std::string& path) const {
  const auto found = refilled_.find(path);
  const std::optional<Status> now = found != refilled_.end() ? status_of(path) : std::nullopt;
  if (!now) return std::nullopt;
  const auto& [before, after] = found->second;
  if (now->changed_ns != after.changed_ns || now->stamp != after.stamp ||
      now->attributes != after.attributes)
    return std::nullopt;
  Status status = before;
  status.links = now->links;
  return status;
}

// A file that is newer than the survey may have come to the first host too.
void StagedView::require_same_software(const std::string& path, NodeId node) {
  // Python does not open the source of bytecode that is up to date.
  if (const std::string source = source_of_bytecode(path); !source.empty())
    return require_same_software(source, node);
  const StagedEntry* there = staged_.find(node, path);
  if (there == nullptr || !there->is_shown() || !there->is_regular() ||
      !residents_.is_guest(node, path) || exemptions_.covers_software(path))
    return;
  // The nodes of a host share a cache, whichever of them has filled it.
  const bool is_in_cache = exemptions_.covers(path);
  if (is_in_cache ? owned_.has_owner(path) : owned_.belongs_to(path, node)) return;
  const std::optional<StagedEntry> here = describe_staged(path);
  std::int64_t& compared_ns = same_software_[{path, node}];
  if (!here || compared_ns == here->came_ns) return;
  const std::int64_t noted_ns =
      is_in_cache ? there->as_of_ns : look_up_in(staged_.of(node), path).as_of_ns;
  if ((is_in_cache || is_code_or_module(path)) && staged_.is_leftover(*here, noted_ns) &&
      is_known_to_differ(*there, *here))
    refuse_missing(*there);
  compared_ns = here->came_ns;
}

void StagedView::require_whole(const std::string& path, NodeId node) const {
  const StagedEntry* there = staged_.find(node, path);
  if (there != nullptr && there->state == State::partial && !exemptions_.covers(path))
    refuse_missing(*there);
}

// What the survey has noted of an installation, such as the versions of its packages, has to vouch
// for the rest. `path` lies in that.
bool StagedView::has_same_python(const std::string& path, NodeId node) const {
  const std::string top = python_top_of(path);
  const auto [known, is_new] = is_same_python_.try_emplace({top, node});
  if (is_new) {
    known->second = std::ranges::none_of(
        entries_under(staged_.of(node), top) | std::views::keys,
        [&](const std::string& each) { return find_missing(each, node) != nullptr; });
  }
  return known->second;
}

// The loader and PATH try many names in folders that no survey has room for.
bool StagedView::is_taken_on_trust(const std::string& path, NodeId node) const {
  const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  if (!residents_.is_guest(node, path) || exemptions_.covers_folder(path) ||
      exemptions_.covers(path))
    return true;
  if (is_in_python(path)) return has_same_python(path, node);
  if (name.ends_with(".so") || name.find(".so.") != name.npos ||
      is_elf_file(open_to_read(path).get()))
    return true;
  std::string place = path;
  while (!status_of(place) && place != "/") place = parent_of(place);
  return status_of(place).value_or(Status{}).attributes.owner != ::geteuid() &&
         !can_write_in(place);
}

void StagedView::require_known(const std::string& path, NodeId node) const {
  const Finding there = look_up_in(staged_.of(node), path);
  if (!there.is_unsure() || owned_.has_any_at_or_under(path, node)) return;
  if (status_of(path) && !owned_.belongs_to_stranger(path, node) &&
      (there.kind == Finding::named || handlers_.has_read_in(path, node) ||
       !entries_under(staged_.of(node), path).empty()))
    return;
  if (!exemptions_.is_needed_by_run(path) && !is_taken_on_trust(path, node)) refuse_unknown(path);
}

// A file server is not asked.
bool StagedView::lacks_locally(const std::string& path) const {
  return residents_.disks().is_local(path) && !status_of(path);
}

std::vector<AddedEntry> StagedView::missing_in(const std::string& folder, NodeId node) const {
  const Survey& survey = staged_.of(node);
  std::vector<AddedEntry> missing;
  std::set<std::uint64_t> known;
  for (const auto& [path, entry] : entries_under(survey, folder)) {
    if (path.find('/', folder.size() + 1) != path.npos) continue;
    known.insert(hash_of_name(path));
    if (find_missing(path, node) != nullptr)
      missing.push_back({path, inode_of(entry), entry.attributes.mode});
  }
  const StagedEntry* there = staged_.find(node, folder);
  bool is_known = !look_up_in(survey, folder).is_unsure();
  if (there != nullptr && there->is_folder() && !there->is_removed()) {
    for (const std::string& name :
         there->names == Names::hashed ? list_folder(folder) : std::vector<std::string>())
      known.insert(hash_of_name(name));
    is_known = there->names != Names::unread && std::ranges::includes(known, there->name_hashes);
  }
  if (!is_known && !is_taken_on_trust(folder, node)) refuse_unknown(folder);
  return missing;
}

bool StagedView::make_again(const StagedEntry& missing, NodeId node) try {
  const Attributes& old = missing.attributes;
  if ((missing.is_regular() && !missing.contents) ||
      (missing.is_folder() && !is_allowed(old, X_OK)))
    return false;
  left_folders().make_way(missing.path);
  if (status_of(missing.path)) return false;
  CarriedEntry made{.path = missing.path,
                    .attributes = {old.mode, ::geteuid(), old.group},
                    .modified_ns = missing.modified_ns};
  Descriptor bytes;
  if (missing.is_regular()) {
    bytes = Descriptor(checked(::memfd_create("staged", MFD_CLOEXEC), "make " + missing.path));
    write_at(bytes.get(), 0, std::as_bytes(std::span(*missing.contents)), missing.path);
    made.size = missing.size;
  } else {
    made.target = missing.contents.value_or("");
  }
  ledger_.before_unrecorded_creation(missing.path, node);
  owned_.on_change(missing.path, node);
  // Afterwards, nothing would show that this installation differs.
  if (is_in_python(missing.path)) is_same_python_[{python_top_of(missing.path), node}] = false;
  const std::string folder = parent_of(missing.path);
  std::optional<Status> before = status_of_refilled(folder);
  if (!before) before = status_of(folder);
  if (!make_entry(made, bytes.get())) return false;
  const std::optional<Status> after = status_of(folder);
  if (before && after && before->stamp.modified_ns == after->stamp.modified_ns)
    refilled_[folder] = {*before, *after};
  if (missing.is_folder()) restore_traits(made);
  return true;
} catch (const Error&) {
  return false;  // The node may need no more than its status.
}

LookupAnswer StagedView::answer(const Lookup& lookup, const StagedEntry& missing) {
  using enum Lookup::Kind;
  const long call = lookup.call;
  if (lookup.kind == passes || lookup.kind == discards) return {};
  if (needs_only_status(lookup)) return {.status = old_status_of(missing)};
  if (is_any_of(call, {SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr}))
    return {.result = -EOPNOTSUPP};  // `ls -l` asks that of each entry.
  if (is_any_of(call, {SYS_readlink, SYS_readlinkat}))
    return missing.is_link() ? LookupAnswer{.link_text = missing.contents}
                             : LookupAnswer{.result = -EINVAL};
  if (missing.is_folder()) {
    if (!is_allowed(missing.attributes, X_OK)) return {.result = -EACCES};
  } else if (lookup.needs_folder) {
    return {.result = -ENOTDIR};
  } else if (lookup.opens_file) {
    return {.watches_mappings = true};  // It may begin a probe.
  }
  refuse_missing(missing);
}

// The node has removed it as a guest, and now runs on its first host again.
bool StagedView::is_back(const StagedEntry& entry, NodeId node) const {
  if (!entry.is_removed() || residents_.is_guest(node, entry.path) || owned_.has_owner(entry.path))
    return false;
  const std::optional<StagedEntry> here = describe_staged(entry.path);
  if (!here || here->attributes.owner != ::geteuid()) return false;
  return (here->is_like(entry) && (here->is_folder() || here->has_stamp_of(entry))) ||
         (entry.state == State::parted && here->came_ns < entry.as_of_ns);
}

// A restore could not record these removals, since the disk may have no journal yet. So the entries
// are hidden until the node's first open or change, and removed just before that.
void StagedView::remove_again(NodeId node, const Perform& perform) {
  if (!just_restored_.contains(node)) return;
  std::vector<StagedEntry> back;
  for (const StagedEntry& entry : staged_.of(node) | std::views::values | std::views::reverse) {
    if (is_back(entry, node) && !exemptions_.covers(entry.path)) back.push_back(entry);
  }
  for (const StagedEntry& entry : back) {
    const std::string& path = entry.path;
    const auto counts_on_it = [&](NodeId other) {
      const StagedEntry* its = staged_.find(other, path);
      return its != nullptr && !its->is_removed();
    };
    if (!can_write_in(parent_of(path))) continue;
    if (!status_of(path).value_or(Status{}).is_folder()) {
      entry.state == State::parted
          ? keep_and_remove(path, perform)
          : perform(change::Remove{path}, [&] { return ::unlink(path.c_str()); });
    } else if (::access(path.c_str(), R_OK) == 0 && list_folder(path).empty() &&
               std::ranges::none_of(residents_.first_disks() | std::views::keys, counts_on_it)) {
      perform(change::Remove{.path = path, .needs_folder = true},
              [&] { return ::rmdir(path.c_str()); });
    }
  }
  just_restored_.erase(node);
}

// The removal is the node's, so a rollback takes it back.
void StagedView::keep_and_remove(const std::string& path, const Perform& perform) {
  const Status status = status_of(path).value_or(Status{});
  const Journal* journal = journals_.journal_for(path);
  if (journal != nullptr && status.stamp.size > 0) {
    const std::string tag = fmt::format("{} {}", path, status.stamp.modified_ns);
    const std::string place =
        journal->path(fmt::format("aside.{:016x}", checksum(std::as_bytes(std::span(tag)))));
    if (::link(path.c_str(), place.c_str()) == 0) {
      const std::string name = journal->name_of(place);
      handlers_.on_kept(
          {{{path, name, status.stamp.size,
             fmt::format("{} was in the way of a moved rank, and is kept as {}", path, name)}}});
    } else if (errno != EEXIST) {
      throw_system_error(fmt::format("keep {}, whose name a moved rank needs", path));
    }
  }
  perform(change::Remove{path}, [&] { return ::unlink(path.c_str()); });
}

// Before the node puts something at `path`. What a stranger owns is left to OwnedPaths.
void StagedView::make_way(const std::string& path, NodeId node, const Perform& perform) {
  if ((!is_hidden(path, node) && find_unproved(path, node) == nullptr) || !status_of(path) ||
      left_folders().is_hidden(path) || owned_.belongs_to_stranger(path, node))
    return;
  if (!can_write_in(parent_of(path))) throw LookupError(path, EACCES);
  if (status_of(path).value_or(Status{}).is_folder()) refuse_missing({path});
  keep_and_remove(path, perform);
}

// A file that the node changes becomes its own, and so needs the real mode and time. But Fortran
// opens every input for update, and other nodes here may read that too.
void StagedView::take_over_twin(const change::Change& change, NodeId node, const Perform& perform) {
  const auto* open = std::get_if<change::Open>(&change);
  const std::string path = open != nullptr ? name_of(open->file) : file_changed_by(change);
  const std::optional<Status> wanted = status_of_twin(path, node);
  if (!wanted) return;
  const Attributes now = status_of(path).value_or(*wanted).attributes;
  const bool has_mode = now.mode == wanted->attributes.mode;
  if (open != nullptr) {
    if (!has_mode && !is_allowed(wanted->attributes, rights_needed_by(*open)))
      throw LookupError(path, EACCES);
    const bool may_only_read = (open->flags & (O_ACCMODE | O_TRUNC | O_APPEND)) == O_RDWR;
    if (file_changed_by(change).empty() || (has_mode && may_only_read)) return;
  }
  if (now.owner != ::geteuid() && ::geteuid() != 0) {
    if (has_mode && (open != nullptr || std::holds_alternative<change::Remove>(change))) return;
    refuse_missing({path});
  }
  const std::chrono::nanoseconds time(wanted->stamp.modified_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const std::array<timespec, 2> times{
      {{0, UTIME_OMIT}, {seconds.count(), (time - seconds).count()}}};
  perform(change::SetTimes{path},
          [&] { return ::utimensat(AT_FDCWD, path.c_str(), times.data(), 0); });
  const mode_t mode = wanted->attributes.mode & ALLPERMS;
  if (!has_mode)
    perform(change::SetAttributes{path, mode}, [&] { return ::chmod(path.c_str(), mode); });
}

void StagedView::begin_probe(const StagedEntry& missing, pid_t thread) {
  if (!reads_) reads_ = Descriptor(::inotify_init1(IN_CLOEXEC));
  const int watch = ::inotify_add_watch(reads_.get(), missing.path.c_str(), IN_ACCESS | IN_ONESHOT);
  if (watch < 0) refuse_missing(missing);
  probes_[thread] = {missing, watch};
}

// The hole has done no harm if nobody has read or mapped it, and the thread now replaces the file.
void StagedView::end_probe(const change::Change& change, pid_t thread) {
  const auto probe = probes_.find(thread);
  if (probe == probes_.end() || std::holds_alternative<change::Lock>(change)) return;
  const auto* open = std::get_if<change::Open>(&change);
  const auto& [missing, watch] = probe->second;
  if (open == nullptr || open->file != missing.path) refuse_missing(missing);
  if ((open->flags & O_TRUNC) == 0) return;
  if (::inotify_rm_watch(reads_.get(), watch) != 0) refuse_missing(missing);
  probes_.erase(probe);
}

void StagedView::before_open(const change::Open& open, NodeId node, pid_t thread,
                             const Perform& perform) {
  const std::string& path = open.file;
  const int access = open.flags & O_ACCMODE;
  const bool creates = (open.flags & O_CREAT) != 0;
  const bool replaces = (open.flags & (O_TRUNC | O_EXCL)) != 0;
  const StagedEntry* found = replaces ? find_unproved(path, node) : find_missing(path, node);
  if (found == nullptr) {
    if (!replaces && access != O_WRONLY && !probes_.contains(thread))
      require_whole(name_of(path), node);
    if (!creates && is_hidden(path, node) && !owned_.belongs_to_stranger(path, node))
      throw LookupError(path, ENOENT);
    if (!replaces && lacks_locally(path)) require_known(path, node);
    if (creates && is_hidden(path, node)) make_way(path, node, perform);
    return;
  }
  StagedEntry missing = *found;
  if ((open.flags & O_EXCL) != 0) throw LookupError(path, EEXIST);
  if (!is_allowed(missing.attributes, rights_needed_by(open))) throw LookupError(path, EACCES);
  if (!missing.is_regular()) refuse_missing(missing);
  if (replaces) {
    make_way(path, node, perform);
    missing.size = 0;
    if (!status_of(path)) make_hollow(missing, perform);
    return;
  }
  // Inputs and OwnedPaths tell best what is wrong with the file that is here.
  if (status_of(path) && missing.state != State::moved) return;
  const bool may_be_probe = access == O_RDWR && !creates;
  const bool only_writes = access == O_WRONLY && missing.state != State::cleaned;
  if (status_of(path) || !can_write_in(parent_of(path)) || (!only_writes && !may_be_probe))
    refuse_missing(missing);
  make_hollow(missing, perform);
  if (!only_writes) begin_probe(missing, thread);
  missing.state = State::partial;
  staged_.note(node, missing);
}

bool StagedView::removes_missing(const change::Remove& removal, NodeId node) {
  const StagedEntry* missing = find_unproved(removal.path, node);
  if (missing == nullptr) {
    if (lacks_locally(removal.path)) require_known(removal.path, node);
    return false;
  }
  if (removal.needs_folder != missing->is_folder())
    throw LookupError(removal.path, removal.needs_folder ? ENOTDIR : EISDIR);
  check_may_remove(*missing);
  if (missing->is_folder()) refuse_missing(*missing);
  on_removed(removal.path, node, false);
  return true;
}

// A program may overlook that such a call has failed, and no later call could make up for it.
void StagedView::require_present(const std::string& path, NodeId node) const {
  if (const StagedEntry* missing = find_missing(path, node)) refuse_missing(*missing);
  if (lacks_locally(path)) require_known(path, node);
}

void StagedView::before_rename(const change::Rename& rename, NodeId node, const Perform& perform) {
  if (!residents_.disks().is_local(rename.path)) return;
  require_present(rename.path, node);
  const std::optional<Status> moved = status_of(rename.path);
  if (!moved || is_at_or_under(rename.to, rename.path)) return;
  if (rename.exchanges) {
    for (const std::string& path : {rename.path, rename.to}) {
      const StagedEntry* there = staged_.find(node, path);
      if (there != nullptr && there->state != State::rewritten && is_compared(*there, node))
        refuse_missing(*there);
    }
    return;
  }
  if (const StagedEntry* missing = find_unproved(rename.to, node)) {
    if (!rename.may_replace) throw LookupError(rename.to, EEXIST);
    if (missing->is_folder()) refuse_missing(*missing);
    if (moved->is_folder()) throw LookupError(rename.to, ENOTDIR);
  }
  if (!moved->is_folder() || !status_of(rename.to).value_or(Status{}).is_folder()) {
    make_way(rename.to, node, perform);
  } else if (rename.may_replace && !missing_in(rename.to, node).empty()) {
    throw LookupError(rename.to, ENOTEMPTY);
  }
}

bool StagedView::stands_in_for(const change::Change& change, NodeId node, pid_t thread,
                               const Perform& perform) {
  end_probe(change, thread);
  remove_again(node, perform);
  const Overloaded visitor{
      [&](const change::Open& open) {
        before_open(open, node, thread, perform);
        return false;
      },
      [&](const change::Create& create) {
        if (!residents_.disks().is_local(create.path)) return false;
        if (const StagedEntry* source = staged_.find(node, create.source);
            source != nullptr && source->state == State::partial)
          refuse_missing(*source);
        if (!create.source.empty()) require_present(create.source, node);
        if (find_unproved(create.path, node) != nullptr)
          throw LookupError(create.path, create.error_if_taken);
        if (!create.folder_mode || !status_of(create.path).value_or(Status{}).is_folder())
          make_way(create.path, node, perform);
        return false;
      },
      [&](const change::Remove& removal) { return removes_missing(removal, node); },
      [&](const change::Rename& rename) {
        before_rename(rename, node, perform);
        return false;
      },
      [&](const change::SetAttributes& set) {
        const StagedEntry* missing = find_missing(set.file, node);
        if (missing != nullptr) staged_.note(node, with_attributes(*missing, set));
        return missing != nullptr;
      },
      [&]<typename Other>(const Other& other) {
        if constexpr (!std::is_same_v<Other, change::Unprotect>) require_present(other.file, node);
        return false;
      }};
  if (std::visit(visitor, change)) return true;
  take_over_twin(change, node, perform);
  return false;
}

// A call that is bound to fail changes nothing. If another fails, the node owns what is still here.
void StagedView::before(const change::Change& change, NodeId node) {
  if (staged_.of(node).empty()) return;
  const auto may_be_staged = [&](const std::string& path) {
    const Finding there = look_up_in(staged_.of(node), path);
    return there.kind == Finding::noted || there.is_unsure() ||
           !entries_under(staged_.of(node), path).empty();
  };
  const auto is_full = [&](const std::string& folder) {
    return ::access(folder.c_str(), R_OK) == 0 &&
           std::ranges::any_of(list_folder(folder), [&](const std::string& name) {
             return !is_hidden_from_job(folder, name);
           });
  };
  if (const auto* open = std::get_if<change::Open>(&change)) {
    if ((open->flags & (O_TRUNC | O_EXCL)) == O_TRUNC) on_replaced(open->file, node);
  } else if (const auto* removal = std::get_if<change::Remove>(&change)) {
    const std::string& path = removal->path;
    const std::optional<Status> status = may_be_staged(path) ? status_of(path) : std::nullopt;
    if (status && status->is_folder() == removal->needs_folder && can_write_in(parent_of(path)) &&
        !(status->is_folder() && is_full(path)))
      on_removed(path, node, false);
  } else if (const auto* rename = std::get_if<change::Rename>(&change)) {
    if (rename->exchanges || (!may_be_staged(rename->path) && !may_be_staged(rename->to))) return;
    const std::optional<Status> moved = status_of(rename->path);
    const std::optional<Status> replaced = status_of(rename->to);
    if (moved && !is_at_or_under(rename->to, rename->path) &&
        can_write_in(parent_of(rename->path)) && can_write_in(parent_of(rename->to)) &&
        (!replaced || (rename->may_replace && replaced->is_folder() == moved->is_folder() &&
                       !(replaced->is_folder() && is_full(rename->to)))))
      on_moved(rename->path, rename->to, node);
  }
}

void StagedView::on_replaced(const std::string& path, NodeId node) {
  const StagedEntry* there = staged_.find(node, path);
  if (there == nullptr || there->state != State::partial) return;
  StagedEntry entry = *there;
  entry.state = State::rewritten;
  staged_.note(node, entry);
}

// The first host's file `may_be_needed` if the node has only renamed it, and may lack its bytes.
void StagedView::on_removed(const std::string& path, NodeId node, bool may_be_needed) {
  const StagedEntry* there = staged_.find(node, path);
  if (there == nullptr && !look_up_in(staged_.of(node), path).is_unsure()) return;
  StagedEntry entry = there != nullptr ? *there : StagedEntry{path};
  if (!is_compared(entry, node)) return staged_.erase(node, path);
  if (!entry.is_removed())
    entry.state = there == nullptr || may_be_needed ? State::parted : State::removed;
  entry.is_away = true;
  entry.as_of_ns = time_of_day_ns();
  entry.names = Names::listed;
  entry.name_hashes.clear();
  if (entry.is_regular()) entry.contents.reset();
  staged_.note(node, entry);
}

void StagedView::on_folder_left(const std::string& path, NodeId node) {
  std::optional<StagedEntry> entry = describe_staged(path);
  if (!entry) return;
  entry->state = State::removed;
  entry->is_away = true;
  entry->as_of_ns = time_of_day_ns();
  entry->names = Names::listed;
  staged_.note(node, *entry);
}

// What a node owns, or renames on its first host, is carried under the new name.
void StagedView::on_moved(const std::string& from, const std::string& to, NodeId node) {
  std::vector<StagedEntry> entries;
  if (const StagedEntry* top = staged_.find(node, from)) entries.push_back(*top);
  std::ranges::copy(entries_under(staged_.of(node), from) | std::views::values,
                    std::back_inserter(entries));
  on_replaced(to, node);
  if (entries.empty()) on_removed(from, node, true);
  for (StagedEntry& entry : entries) {
    if (entry.is_removed()) continue;
    const bool is_top = entry.path == from;
    const bool follows =
        is_compared(entry, node) && (entry.is_folder() || entry.state == State::partial ||
                                     (!is_top && !owned_.belongs_to(entry.path, node)));
    on_removed(entry.path, node, follows && !entry.is_folder());
    if (!follows) continue;
    entry.path.replace(0, from.size(), to);
    entry.is_away = true;
    if (entry.state == State::as_found) entry.state = State::moved;
    staged_.note(node, entry);
  }
}

void StagedView::check() const {
  if (!probes_.empty()) refuse_missing(probes_.begin()->second.missing);
}

}  // namespace tocsin::snapshot::files
