#include "snapshot/files/recording/staged_view.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "base/build_id.hpp"
#include "base/checksum.hpp"
#include "snapshot/files/recording/carried_entry.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/lookup_calls.hpp"

namespace tocsin::snapshot::files {
namespace {

using Kind = StagedEntry::Kind;

// Programs and libraries have checks of their own, and an empty file is mostly a lock.
bool holds_data(const StagedEntry& entry) {
  if (entry.is_folder() || is_installed(entry.path)) return false;
  return entry.kind == Kind::link ||
         (entry.size > 0 && !is_elf_file(open_to_read(entry.path).get()));
}

// Whether the survey has noted `entry` in place of more inputs than it had room for. Other users'
// files in a folder like /tmp are no inputs.
bool is_sample(const StagedEntry& entry, const StagedEntry& folder) {
  if (folder.kind == Kind::sampled_folder) return entry.is_folder() || holds_data(entry);
  return folder.kind == Kind::folder && (folder.attributes.mode & S_ISVTX) == 0 &&
         entry.attributes.owner != ::geteuid() && holds_data(entry);
}

bool needs_only_status(const Lookup& lookup) {
  constexpr auto calls = std::to_array<long>({SYS_stat, SYS_lstat, SYS_newfstatat, SYS_statx,
                                              SYS_access, SYS_faccessat, image::faccessat2_number});
  return std::ranges::count(calls, lookup.call) > 0;
}

// As `ls -l` does for each entry.
bool asks_for_attribute(const Lookup& lookup) {
  return lookup.call == SYS_getxattr || lookup.call == SYS_lgetxattr ||
         lookup.call == SYS_listxattr || lookup.call == SYS_llistxattr;
}

Status old_status_of(const StagedEntry& entry) {
  const FileId folder = status_of(parent_of(entry.path)).value_or(Status{}).id;
  return {.id = {folder.device, inode_of_missing(entry.path)},
          .stamp = {entry.modified_ns, entry.size},
          .attributes = entry.attributes,
          .links = 1,
          .changed_ns = entry.modified_ns};
}

// Throws LookupError where chmod(2) or chown(2) would fail.
StagedEntry with_attributes(StagedEntry entry, const change::SetAttributes& set) {
  const Attributes old = entry.attributes;
  Attributes& now = entry.attributes;
  if (set.mode) now.mode = (old.mode & S_IFMT) | (*set.mode & ALLPERMS);
  if (set.owner != static_cast<uid_t>(-1)) now.owner = set.owner;
  if (set.group != static_cast<gid_t>(-1)) now.group = set.group;
  const bool is_allowed =
      old.owner == ::geteuid() && now.owner == old.owner &&
      (now.group == old.group || now.group == ::getegid() || ::group_member(now.group) != 0);
  if (!is_allowed && ::geteuid() != 0) throw LookupError(entry.path, EPERM);
  return entry;
}

bool is_folder_with_entries(const std::string& path) {
  return status_of(path).value_or(Status{}).is_folder() && ::access(path.c_str(), R_OK) == 0 &&
         !list_folder(path).empty();
}

pid_t parent_process_of(pid_t process) {
  return std::atoi(proc_field(process, "status", "PPid").c_str());
}

[[noreturn]] void refuse(const std::string& path) {
  throw Error(fmt::format(
      "{} here is not as it was on the rank's first host before the job\n"
      "  Put the same on every host. If the job may go on without that, name it with --same-files.",
      path));
}

}  // namespace

std::uint64_t inode_of_missing(const std::string& path) {
  return checksum(std::as_bytes(std::span(path))) >> 2 | 1;
}

void StagedView::begin() {
  listers_.clear();
  misleading_.clear();
  made_again_.clear();
}

bool StagedView::is_compared(const std::string& path, NodeId node) const {
  return residents_.is_guest(node, path) && !owned_.belongs_to(path, node) &&
         !exemptions_.covers(path);
}

bool StagedView::misleads(const std::string& path, NodeId node) const {
  const StagedEntry* there = staged_.find(node, path);
  if (there == nullptr && (staged_.find_here(path) == nullptr || !staged_.was_absent(node, path)))
    return false;
  if (there != nullptr && there->is_partial()) return !exemptions_.covers(path);
  if (!is_compared(path, node)) return false;
  if (const std::optional<StagedEntry> here = describe_staged(path))
    return (there == nullptr || *here != *there) && holds_data(there != nullptr ? *there : *here);
  return there != nullptr && (holds_data(*there) || staged_.has_file_under(node, path));
}

const StagedEntry* StagedView::find_missing(const std::string& path, NodeId node) const {
  const StagedEntry* there = staged_.find(node, path);
  const bool is_missing = there != nullptr && !there->is_partial() &&
                          there->kind != Kind::removed_folder && is_compared(path, node) &&
                          !status_of(path);
  return is_missing ? there : nullptr;
}

std::vector<std::string> StagedView::on_listing(const std::string& folder, NodeId node,
                                                pid_t thread) {
  const std::vector<StagedEntry> entries = staged_.entries_in(node, folder);
  if (!entries.empty() || staged_.find_here(folder) != nullptr)
    listers_[folder].insert(process_of(thread));
  std::vector<std::string> files;
  for (const StagedEntry& entry : entries) {
    if (find_missing(entry.path, node) == nullptr) continue;
    // The listing then lacks names that nobody knows. Only a node that clears the folder, and so
    // removes the sample, has no use for them.
    if (is_sample(entry, *staged_.find(node, folder))) misleading_.insert(entry.path);
    if (entry.kind == Kind::file) {
      if (misleads(entry.path, node)) files.push_back(entry.path);
    } else if (!entry.is_folder() || entry.attributes.owner == ::geteuid() ||
               staged_.has_file_under(node, entry.path)) {
      make_again(entry, node);
    }
  }
  return files;
}

void StagedView::make_again(const StagedEntry& entry, NodeId node) try {
  const CarriedEntry made{
      .path = entry.path,
      .attributes = {entry.attributes.mode, ::geteuid(), entry.attributes.group},
      .modified_ns = entry.modified_ns,
      .target = entry.target};
  ledger_.before_unrecorded_creation(entry.path, node);
  if (!make_entry(made, -1)) return;
  owned_.share(entry.path, node);
  made_again_.insert(entry.path);
  if (entry.is_folder()) restore_traits(made);
} catch (const Error&) {
  if (misleads(entry.path, node)) misleading_.insert(entry.path);
}

bool StagedView::has_listed(pid_t thread, const std::string& folder) const {
  const auto listers = listers_.find(folder);
  if (listers == listers_.end()) return false;
  for (pid_t process = process_of(thread); process > 1 && process != ::getppid();
       process = parent_process_of(process)) {
    if (listers->second.contains(process)) return true;
  }
  return false;
}

void StagedView::on_passing(const std::string& path, NodeId node) {
  const StagedEntry* there = staged_.find(node, path);
  if ((there == nullptr || !there->is_folder()) && misleads(path, node)) misleading_.insert(path);
}

LookupAnswer StagedView::on_look(const Lookup& lookup, const std::string& path, NodeId node) {
  const StagedEntry* there = staged_.find(node, path);
  if (!misleads(path, node) || (there != nullptr && there->is_partial())) return {};
  const std::optional<Status> here = status_of(path);
  if (here && asks_for_attribute(lookup)) return {};
  if (has_listed(lookup.thread, parent_of(path))) {
    // A newer file may have been put on all hosts since the first one was surveyed.
    const bool is_known = !here || here->changed_ns < staged_.surveyed_ns(node);
    if (is_known && there != nullptr && there->kind == Kind::file) {
      if (needs_only_status(lookup)) return {.status = old_status_of(*there)};
      if (asks_for_attribute(lookup)) return {.result = -EOPNOTSUPP};
    }
    if (here) return {};  // Programs fail if they do not find what a listing has shown.
  }
  misleading_.insert(path);
  return {};
}

bool StagedView::removes_missing(const std::string& path, NodeId node) {
  const StagedEntry* missing = find_missing(path, node);
  const bool succeeds =
      missing != nullptr && !missing->is_folder() && listers_.contains(parent_of(path));
  if (!status_of(path)) {
    on_replaced(path, node);
    staged_.on_removal(node, path);
  }
  return succeeds;
}

std::optional<StagedEntry> StagedView::find_written(const change::Open& open, NodeId node) const {
  if ((open.flags & (O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC)) != (O_WRONLY | O_CREAT))
    return std::nullopt;
  const StagedEntry* missing = find_missing(open.file, node);
  if (missing == nullptr || missing->kind != Kind::file || !misleads(open.file, node) ||
      ::access(parent_of(open.file).c_str(), W_OK) != 0)
    return std::nullopt;
  return *missing;
}

// Inputs::check_guest has passed a staged file that is here.
void StagedView::check_open(const change::Open& open, NodeId node) {
  if ((open.flags & (O_EXCL | O_TRUNC)) != 0 || !misleads(open.file, node)) return;
  if (const StagedEntry* there = staged_.find(node, open.file);
      there != nullptr && there->is_partial()) {
    if ((open.flags & O_ACCMODE) != O_WRONLY) refuse(open.file);
    return;
  }
  std::optional<StagedEntry> entry = find_written(open, node);
  if (entry) {
    entry->kind = Kind::partial_file;
  } else {
    entry = describe_staged(open.file);
  }
  if (!entry) refuse(open.file);
  staged_.note(node, *entry);
  misleading_.erase(open.file);
}

// A program may overlook that such a call has failed, and no later call could make up for it.
void StagedView::require_present(const std::string& path, NodeId node) const {
  if (find_missing(path, node) != nullptr && misleads(path, node)) refuse(path);
}

bool StagedView::stands_in_for(const change::Change& change, NodeId node) {
  if (const auto* rename = std::get_if<change::Rename>(&change)) {
    require_present(rename->path, node);
    if (rename->exchanges) require_present(rename->to, node);
  } else if (const auto* link = std::get_if<change::Create>(&change)) {
    require_present(link->source, node);
  } else if (const auto* times = std::get_if<change::SetTimes>(&change)) {
    require_present(times->file, node);
  } else if (const auto* cut = std::get_if<change::Truncate>(&change)) {
    require_present(cut->file, node);
  } else if (const auto* set = std::get_if<change::SetAttributes>(&change)) {
    const StagedEntry* missing = find_missing(set->file, node);
    if (missing != nullptr && missing->kind == Kind::file && misleads(set->file, node)) {
      staged_.note(node, with_attributes(*missing, *set));
      return true;
    }
    require_present(set->file, node);
  }
  return false;
}

// A call that is bound to fail replaces nothing.
void StagedView::before(const change::Change& change, NodeId node) {
  if (const auto* open = std::get_if<change::Open>(&change)) {
    const bool is_exclusive = (open->flags & O_EXCL) != 0;
    if (is_exclusive && staged_.find(node, open->file) != nullptr && status_of(open->file)) return;
    if (is_exclusive || (open->flags & O_TRUNC) != 0) on_replaced(open->file, node);
  } else if (const auto* create = std::get_if<change::Create>(&change)) {
    const StagedEntry* source = staged_.find(node, create->source);
    if (source != nullptr && source->is_partial()) refuse(create->source);
    // The files of a staged folder are still missing once it has been made again.
    if (!create->folder_mode) staged_.forget(node, create->path);
    misleading_.erase(create->path);
  } else if (const auto* removal = std::get_if<change::Remove>(&change)) {
    if (!removal->needs_folder ||
        (staged_.find(node, removal->path) != nullptr &&
         staged_.find(node, removal->path)->is_folder() && !is_folder_with_entries(removal->path)))
      on_replaced(removal->path, node);
    if (!removal->needs_folder) staged_.on_removal(node, removal->path);
  } else if (const auto* rename = std::get_if<change::Rename>(&change)) {
    before_rename(*rename, node);
  }
}

// `mv file folder` first tries to rename the file to the folder's own name.
void StagedView::before_rename(const change::Rename& rename, NodeId node) {
  if (made_again_.contains(rename.path) && staged_.has_file_under(node, rename.path))
    refuse(rename.path);
  if (!status_of(rename.path) || is_at_or_under(rename.to, rename.path)) return;
  const bool is_staged =
      staged_.find(node, rename.path) != nullptr || staged_.find(node, rename.to) != nullptr;
  if (is_staged && !rename.exchanges &&
      (rename.may_replace ? is_folder_with_entries(rename.to) : status_of(rename.to).has_value()))
    return;
  const std::string aside = rename.exchanges ? temporary_beside(rename.to) : "";
  if (rename.exchanges) staged_.move(node, rename.to, aside);
  on_replaced(rename.to, node);
  staged_.move(node, rename.path, rename.to);
  on_replaced(rename.path, node);
  if (!rename.exchanges) staged_.on_removal(node, rename.path);
  if (rename.exchanges) staged_.move(node, aside, rename.path);
}

void StagedView::on_replaced(const std::string& path, NodeId node) {
  staged_.forget(node, path);
  misleading_.erase(path);
  made_again_.erase(path);
}

void StagedView::check() {
  for (std::set<pid_t>& listers : listers_ | std::views::values)
    std::erase_if(listers, [](pid_t process) { return ::kill(process, 0) != 0; });
  if (!misleading_.empty()) refuse(*misleading_.begin());
}

}  // namespace tocsin::snapshot::files
