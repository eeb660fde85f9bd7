#include "snapshot/files/recording/staged_entries.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <filesystem>
#include <ranges>

#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/recording/input_reading.hpp"

namespace tocsin::snapshot::files {
namespace {

using Kind = StagedEntry::Kind;

// For each place from which the survey starts. Every checkpoint holds the list.
constexpr std::size_t names_max = 4096;
// An entry that is not the user's is seldom an input, so it counts as this many.
constexpr std::size_t weight_of_others = 8;
// Of a folder with more than are left. If a guest misses one of these, it misses others too.
constexpr std::size_t samples_max = 16;
constexpr std::size_t list_size_max = 16 << 20;
// The ranks wait while the survey reads files. A small one counts as larger, for the disk's seek.
constexpr std::uint64_t read_size_max = 64 << 20;
constexpr std::uint64_t counted_size_min = 256 << 10;

// Empty if the folder cannot be read. It stops after `count_max` entries.
std::optional<std::vector<std::string>> paths_in(const std::string& folder, std::size_t count_max) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator each(folder, error), end; each != end;
       each.increment(error)) {
    if (paths.size() == count_max) break;
    paths.push_back(each->path());
  }
  std::ranges::sort(paths);  // So that hosts with equal disks stop at the same place.
  return error ? std::nullopt : std::optional(paths);
}

// Leaves in `paths` those entries of a folder that are to be noted, and takes them from
// `names_left`. Returns the folder's kind.
Kind choose_names(std::vector<std::string>& paths, std::size_t& names_left,
                  const std::function<bool(const std::string&)>& is_users) {
  std::size_t others = std::ranges::stable_partition(paths, is_users).size();
  std::size_t own = paths.size() - others;
  Kind kind = Kind::listed_folder;
  if (paths.size() > names_left && own > others) {
    // Spread out up to the last, since a job may work through its inputs and remove each.
    const std::size_t count = std::min(samples_max, own);
    for (std::size_t index = 0; index < count; ++index)
      paths[index].swap(paths[(index + 1) * own / count - 1]);
    kind = Kind::sampled_folder;
    own = count;
    others = 0;
  } else if (own + others * weight_of_others > names_left) {
    kind = Kind::folder;
    others = std::min({others, samples_max, names_left / weight_of_others});
  }
  paths.resize(own + others);
  names_left -= std::min(names_left, own + others * weight_of_others);
  return kind;
}

const StagedEntry* find_in(const std::map<std::string, StagedEntry>& entries,
                           const std::string& path) {
  const auto found = entries.find(path);
  return found != entries.end() ? &found->second : nullptr;
}

bool has_same_stamp(const StagedEntry& one, const StagedEntry& other) {
  return one.size == other.size && one.modified_ns == other.modified_ns;
}

// Whether the user's file is still on this disk as it was noted, and could be removed.
bool is_still_there(const StagedEntry& entry) {
  const std::optional<StagedEntry> now = describe_staged(entry.path);
  return now && now->kind == Kind::file && has_same_stamp(*now, entry) &&
         now->attributes.owner == ::geteuid() && ::access(parent_of(entry.path).c_str(), W_OK) == 0;
}

auto entries_under(const std::map<std::string, StagedEntry>& entries, const std::string& folder) {
  constexpr char after_slash = '/' + 1;
  return std::ranges::subrange(entries.lower_bound(folder + '/'),
                               entries.lower_bound(folder + after_slash));
}

}  // namespace

std::optional<StagedEntry> describe_staged(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status) return std::nullopt;
  StagedEntry entry{
      .path = path, .attributes = status->attributes, .modified_ns = status->stamp.modified_ns};
  if (status->is_regular()) {
    entry.size = status->stamp.size;
  } else if (status->is_folder()) {
    entry.kind = Kind::folder;
  } else if (std::optional<std::string> target = read_link(path)) {
    entry.kind = Kind::link;
    entry.target = std::move(*target);
  } else {
    return std::nullopt;
  }
  return entry;
}

std::string StagedEntries::list_of(NodeId host) const {
  return home_.path("staged." + writer_name(job_, host));
}

// A full disk must not stop the job here, so the list may be missing.
void StagedEntries::survey(bool is_alone) {
  if (std::exchange(has_surveyed_, true)) return;
  std::set<std::string> tops{"/tmp", "/var/tmp", "/local", "/scratch"};
  for (std::string& point : residents_.disks().local_points()) tops.insert(std::move(point));
  tops.erase("/");  // That has the system's files.
  const char* const temporary = std::getenv("TMPDIR");
  if (temporary != nullptr && residents_.disks().is_local(temporary))
    tops.insert(resolve_path(temporary));
  for (const std::string& top : tops) {
    if (!is_kernel_interface(top + '/') && !read_link(top) &&
        (is_alone ? residents_.disks().is_local(top) : residents_.is_disk_per_host(top)))
      survey_from(top);
  }
  if (here_.empty()) return;
  read_newest_files();
  const auto entries = here_ | std::views::values;
  const Bytes list = wire::encode(std::vector(entries.begin(), entries.end()));
  const Descriptor out(
      ::open(home_.path("staged." + home_.writer()).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = ::write(out.get(), list.data(), list.size());
}

// What has been staged for this job, as by `sbcast`, is newer than what earlier ones have left.
void StagedEntries::read_newest_files() {
  std::multimap<std::int64_t, StagedEntry*, std::greater<>> files;
  for (auto& [path, entry] : here_) {
    if (entry.kind == Kind::file && entry.attributes.owner == ::geteuid())
      files.emplace(status_of(path).value_or(Status{}).changed_ns, &entry);
  }
  std::uint64_t budget = read_size_max;
  for (StagedEntry* entry : files | std::views::values) {
    const std::uint64_t cost = std::max(entry->size, counted_size_min);
    if (cost > budget) continue;
    budget -= cost;
    if (const Descriptor file = open_to_read(entry->path))
      entry->checksum = image::FileChecksum::of(file.get(), entry->size);
  }
}

void StagedEntries::adopt_survey(const std::function<bool(const std::string&)>& is_jobs) {
  for (const NodeId node : residents_.first_disks() | std::views::keys) {
    Entries& entries = of_first_hosts_[node];
    if (!entries.empty()) continue;
    for (const auto& [path, entry] : here_) {
      if (!residents_.is_guest(node, path) && (entry.is_folder() || !is_jobs(path)) &&
          status_of(path))
        entries[path] = entry;
    }
  }
}

// A scheduler's folders may lie between the top and the user's, as in /local/slurm/1234.
void StagedEntries::survey_from(const std::string& top) {
  std::size_t names_left = names_max;
  for (std::deque<std::string> folders{top}; !folders.empty(); folders.pop_front()) {
    const bool may_descend = names_left > 0;
    std::optional<std::vector<std::string>> paths = paths_in(folders.front(), names_left + 1);
    if (!paths) continue;
    const Kind kind = choose_names(*paths, names_left, [this](const std::string& path) {
      return residents_.disks().is_local(path) &&
             status_of(path).value_or(Status{}).attributes.owner == ::geteuid();
    });
    StagedEntry& folder = here_[folders.front()] =
        describe_staged(folders.front()).value_or(StagedEntry{folders.front()});
    folder.kind = kind;
    folder.surveyed_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
    for (const std::string& path : *paths) {
      if (!residents_.disks().is_local(path) || exemptions_.covers(path)) continue;
      const std::optional<StagedEntry> entry = describe_staged(path);
      if (!entry || (entry->kind == Kind::file && ::access(path.c_str(), R_OK) != 0)) continue;
      here_.try_emplace(path, *entry);
      const uid_t owner = entry->attributes.owner;
      if (may_descend && entry->is_folder() && (owner == ::geteuid() || owner == 0))
        folders.push_back(path);
    }
  }
}

std::vector<StagedEntry> StagedEntries::surveyed_by(NodeId host) const {
  const std::string path = list_of(host);
  const Descriptor list(open_undelegated(path, O_RDONLY));
  if (!list) return {};
  const std::uint64_t size = status_of(list.get()).value_or(Status{}).stamp.size;
  return wire::decode<std::vector<StagedEntry>>(
             read_at(list.get(), 0, std::min(size, list_size_max), path))
      .value_or(std::vector<StagedEntry>());
}

const StagedEntry* StagedEntries::find(NodeId node, const std::string& path) const {
  const auto entries = of_first_hosts_.find(node);
  return entries != of_first_hosts_.end() ? find_in(entries->second, path) : nullptr;
}

bool StagedEntries::was_absent(NodeId node, const std::string& path) const {
  for (std::string place = path; place != "/"; place = parent_of(place)) {
    if (const StagedEntry* entry = find(node, place))
      return place != path &&
             (entry->kind == Kind::listed_folder || entry->kind == Kind::removed_folder);
  }
  return false;
}

bool StagedEntries::has_file_under(NodeId node, const std::string& folder) const {
  const Entries& entries = of_first_hosts_.at(node);
  return std::ranges::any_of(entries_under(entries, folder) | std::views::values,
                             [](const StagedEntry& entry) { return entry.size > 0; });
}

std::vector<StagedEntry> StagedEntries::entries_in(NodeId node, const std::string& folder) const {
  std::vector<StagedEntry> found;
  if (find(node, folder) == nullptr) return found;
  for (const auto& [path, entry] : entries_under(of_first_hosts_.at(node), folder)) {
    if (parent_of(path) == folder) found.push_back(entry);
  }
  return found;
}

std::int64_t StagedEntries::surveyed_ns(NodeId node) const {
  for (const StagedEntry& entry : of_first_hosts_.at(node) | std::views::values) {
    if (entry.surveyed_ns != 0) return entry.surveyed_ns;
  }
  return 0;
}

const StagedEntry* StagedEntries::find_here(const std::string& path) const {
  return find_in(here_, path);
}

bool StagedEntries::differ_for(const NodeRecord& record) const {
  const auto counts = std::views::filter([&](const StagedEntry& entry) {
    if (entry.kind == Kind::removed_folder || entry.is_partial()) return true;
    return (!entry.is_folder() || entry.kind == Kind::sampled_folder) &&
           record.first_disks.differ_at(entry.path, residents_.disks());
  });
  return !std::ranges::equal(record.staged | counts, here_ | std::views::values | counts) ||
         std::ranges::any_of(record.removed_as_guest,
                             [&](const StagedEntry& entry) { return is_back_for(record, entry); });
}

bool StagedEntries::is_copy(NodeId node, const std::string& path) const {
  const StagedEntry* there = find(node, path);
  if (there == nullptr || there->checksum == 0 || describe_staged(path) != *there) return false;
  const Descriptor file = open_to_read(path);
  return file && image::FileChecksum::of(file.get(), there->size) == there->checksum;
}

bool StagedEntries::is_back_for(const NodeRecord& record, const StagedEntry& entry) const {
  return !record.first_disks.differ_at(entry.path, residents_.disks()) && is_still_there(entry);
}

const std::set<std::string>& StagedEntries::back_for(NodeId node) const {
  static const std::set<std::string> none;
  const auto found = back_.find(node);
  return found != back_.end() ? found->second : none;
}

void StagedEntries::on_removed_again(const std::string& path) {
  for (std::set<std::string>& paths : back_ | std::views::values) paths.erase(path);
}

void StagedEntries::forget(NodeId node, const std::string& path) {
  for (auto& [other, entries] : of_first_hosts_) {
    if (!entries.contains(path) || residents_.are_apart(node, other, path)) continue;
    // Not the files of a folder: an `rmdir` that works here would have failed there.
    if (const StagedEntry& entry = entries.at(path);
        !entry.is_folder() && residents_.is_guest(node, path))
      forgotten_as_guest_[other].try_emplace(path, entry);
    const auto contents = entries_under(entries, path);
    entries.erase(contents.begin(), contents.end());
    entries.erase(path);
  }
}

void StagedEntries::on_removal(NodeId node, const std::string& path) {
  for (auto& [other, entries] : forgotten_as_guest_) {
    if (entries.contains(path) && !residents_.are_apart(node, other, path))
      removed_as_guest_[other].insert(entries.extract(path));
  }
}

void StagedEntries::move(NodeId node, const std::string& from, const std::string& to) {
  const StagedEntry* top = find(node, from);
  if (top == nullptr) return;
  std::vector<StagedEntry> moved{*top};
  std::ranges::copy(entries_under(of_first_hosts_.at(node), from) | std::views::values,
                    std::back_inserter(moved));
  forget(node, from);
  for (StagedEntry& entry : moved) {
    // What a node renames on its first host is carried from then on.
    if (entry.kind == Kind::removed_folder ||
        (!entry.is_partial() && !residents_.is_guest(node, entry.path)))
      continue;
    entry.path.replace(0, from.size(), to);
    note(node, entry);
  }
}

void StagedEntries::note(NodeId node, const StagedEntry& entry) {
  for (const NodeId other : residents_.first_disks() | std::views::keys) {
    if (!residents_.are_apart(node, other, entry.path)) of_first_hosts_[other][entry.path] = entry;
  }
}

// While a node is on its first host, the list follows what others do there.
void StagedEntries::save(NodeRecord& record) {
  for (const auto& [path, entry] : of_first_hosts_[record.node]) {
    if (entry.kind == Kind::removed_folder && !status_of(path)) continue;
    const bool is_kept = entry.kind >= Kind::partial_file || residents_.is_guest(record.node, path);
    std::optional<StagedEntry> now = is_kept ? entry : describe_staged(path);
    if (now && has_same_stamp(*now, entry)) now->checksum = entry.checksum;
    if (now) record.staged.push_back(*now);
  }
  for (const auto& [path, entry] : removed_as_guest_[record.node]) {
    // A guest may have made it again with its old size and time, as `cp -p` does.
    if (residents_.is_guest(record.node, path) ? !status_of(path)
                                               : back_for(record.node).contains(path))
      record.removed_as_guest.push_back(entry);
  }
}

// If nobody has touched a file since the survey, only the node can have made its note differ.
void StagedEntries::catch_up_on_attributes() const {
  for (const auto& [node, entries] : of_first_hosts_) {
    const std::int64_t surveyed = surveyed_ns(node);
    for (const auto& [path, entry] : entries) {
      if (entry.kind != Kind::file || residents_.is_guest(node, path)) continue;
      const std::optional<Status> found = status_of(path);
      const Attributes& wanted = entry.attributes;
      if (!found || !found->is_regular() || found->attributes == wanted ||
          found->changed_ns >= surveyed || found->stamp != Stamp{entry.modified_ns, entry.size} ||
          (found->attributes.owner != ::geteuid() && ::geteuid() != 0))
        continue;
      checked(::lchown(path.c_str(), wanted.owner, wanted.group), "set the owner of " + path);
      checked(::chmod(path.c_str(), wanted.mode & ALLPERMS), "set the mode of " + path);
    }
  }
}

void StagedEntries::restore(std::span<const NodeRecord> records) {
  of_first_hosts_.clear();
  removed_as_guest_.clear();
  forgotten_as_guest_.clear();
  back_.clear();
  for (const NodeRecord& record : records) {
    for (const StagedEntry& entry : record.removed_as_guest) {
      removed_as_guest_[record.node][entry.path] = entry;
      if (is_back_for(record, entry)) back_[record.node].insert(entry.path);
    }
    for (const StagedEntry& entry : record.staged) of_first_hosts_[record.node][entry.path] = entry;
  }
}

}  // namespace tocsin::snapshot::files
