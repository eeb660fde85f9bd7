#include "snapshot/files/journal/journals.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <ranges>

#include "base/image_folder.hpp"
#include "base/shared_pointer_file.hpp"
#include "snapshot/files/journal/moved_folders.hpp"
#include "snapshot/files/journal/releases.hpp"
#include "snapshot/files/journal/store_entries.hpp"
#include "snapshot/files/known_folders.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view home_prefix = "home.";
constexpr std::uint32_t naming_attempts_max = 16;

// LLVM's and Intel's OpenMP make this as they start, to notice a second copy of themselves in the
// process. They do not miss it later.
bool is_openmp_marker(const std::string& path) {
  return std::string_view(path).substr(path.rfind('/')).starts_with("/__KMP_REGISTERED_LIB_");
}

// It is part of MPI's state, so it goes back even in an ignored folder, unless that has gone.
bool is_shared_pointer(const std::string& path) {
  return std::string_view(path).substr(path.rfind('/') + 1).starts_with(shared_pointer_prefix) &&
         status_of(parent_of(path));
}

// The rest of a path that starts with /proc/TID/root.
std::optional<std::string> path_behind_root(const std::string& path) {
  constexpr std::string_view proc = "/proc/";
  constexpr std::string_view root = "/root/";
  const std::size_t slash = path.starts_with(proc) ? path.find('/', proc.size()) : path.npos;
  if (slash == path.npos || path.compare(slash, root.size(), root) != 0) return std::nullopt;
  return path.substr(slash + root.size() - 1);
}

std::uint64_t mount_of(const std::string& folder) {
  const Descriptor handle(::open(folder.c_str(), O_PATH | O_CLOEXEC));
  std::ifstream fields(fmt::format("/proc/self/fdinfo/{}", handle.get()));
  std::uint64_t mount = 0;
  for (std::string word; fields >> word && word != "mnt_id:";) continue;
  fields >> mount;
  return mount;
}

// A checkpoint disk that has failed costs only its checkpoints.
std::optional<JournalFolder> open_list_copy(const std::string& checkpoint_folder,
                                            decltype(JournalFolder::open)& open) {
  try {
    return checkpoint_folder.empty() ? std::nullopt : open(join(checkpoint_folder, list_copy_name));
  } catch (const Error&) {
    return std::nullopt;
  }
}

// The names of the jobs that have had the journal at `folder` as a home.
std::set<std::string> jobs_at_home_in(const std::string& folder) {
  std::set<std::string> jobs;
  for (const std::string& mark : Journal::files_in(folder, home_prefix)) {
    const std::string writer = mark.substr(mark.rfind('.') + 1);
    jobs.insert(writer.substr(0, writer.find('-')));
  }
  return jobs;
}

}  // namespace

// A journal has its label before any node's mark, so one that is being made is not refused.
void check_not_exposed(const std::string& journal) {
  const std::optional<Status> found = status_of(journal);
  if (!found || !found->is_folder() || found->attributes.owner != ::geteuid() ||
      Journal::files_in(journal, home_prefix).empty() || JournalFolder::open(journal)) {
    return;
  }
  if (const std::optional<JournalFolder> folder = JournalFolder::open_private(journal)) {
    throw Error(
        fmt::format("{0} has the job's undo records, but has lost a file, as by a purge\n"
                    "  If it has lost no other, run `touch {0}/{1}`.",
                    journal, folder->label()));
  }
  throw Error(
      fmt::format("{0} has the job's undo records, and other users can reach it\n"
                  "  If none of them can have changed it, run `chmod -R go= {0}`.",
                  journal));
}

bool is_kernel_interface(const std::string& path) {
  return is_at_or_under(path, "/proc") || is_at_or_under(path, "/sys") ||
         (is_at_or_under(path, "/dev") && !is_at_or_under(path, "/dev/shm"));
}

Journals::Journals(const Settings& settings, std::function<void(const NewJournal&)> on_new)
    : on_new_(std::move(on_new)),
      founder_count_(settings.founder_count),
      job_(settings.job),
      naming_key_(settings.naming_key),
      writer_(writer_name(settings.job, settings.host)),
      durable_(settings.durable),
      working_folder_(resolve_path(".")),
      checkpoint_folder_(settings.checkpoint_folder),
      list_copy_(open_list_copy(checkpoint_folder_, JournalFolder::open)),
      home_(&open_home(settings)) {
  hide_store_entries_of(checkpoint_folder_);
  std::ranges::transform(settings.ignored, std::back_inserter(ignored_), resolve_path);
  // A host that was evicted before it came this far must not change the others' verdict.
  if (!home_->is_fenced(writer_))
    open_file(home_->path(std::string(home_prefix) + writer_), O_RDONLY | O_CREAT).reset();
  if (durable_) sync_path(home_->path());
}

bool Journals::is_home_shared() const {
  if (shares_home_) return *shares_home_;
  const std::vector<std::string> listed = list_folder(home_->path());
  const std::set<std::string> names(listed.begin(), listed.end());
  for (std::size_t host = 0; host < founder_count_; ++host) {
    if (!names.contains(std::string(home_prefix) + writer_name(job_, node_at(host)))) return false;
  }
  return true;
}

void Journals::on_other_hosts() {
  if (std::exchange(has_other_hosts_, true)) return;
  for (Journal& journal : by_folder_ | std::views::values) {
    journal.set_alone(false);
    journal.sync_folders();
  }
}

bool Journals::settle_sharing() { return shares_home_.emplace(is_home_shared()); }

bool Journals::adopt_sharing(bool shares_home) {
  if (shares_home && !is_home_shared()) return false;
  shares_home_ = shares_home;
  return true;
}

// It is made now and never again, so a node that wakes after the job's end finds itself fenced.
Journal& Journals::open_home(const Settings& settings) {
  const std::string parent = parent_of(settings.journal);
  if (!durable_ && ::access(parent.c_str(), W_OK) != 0) {
    std::error_code unusable;
    const std::string temporary = std::filesystem::temp_directory_path(unusable);
    return make_in(unusable ? "/tmp" : temporary);
  }
  if (Journal* journal = make(settings.journal)) return *journal;
  if (!durable_) return make_in(parent);
  check_not_exposed(settings.journal);
  throw Error(
      fmt::format("{} is in the way of the job's undo records\n"
                  "  Move it, and run the same command again.",
                  settings.journal));
}

Journal& Journals::adopt(JournalFolder folder) {
  const std::string name = folder.name();
  const auto [entry, is_new] = by_folder_.try_emplace(name, std::move(folder), writer_, durable_);
  if (is_new) entry->second.start_log(version_);
  entry->second.set_alone(is_only_host());
  return entry->second;
}

Journal* Journals::open(const std::string& folder) {
  if (const auto found = by_folder_.find(folder); found != by_folder_.end()) return &found->second;
  std::string place = folder;
  moved_folders().follow_file(place);
  if (const auto found = by_folder_.find(place); found != by_folder_.end()) return &found->second;
  std::optional<JournalFolder> opened = JournalFolder::open(place);
  return opened ? &adopt(std::move(*opened)) : nullptr;
}

Journal* Journals::make(const std::string& folder) {
  if (Journal* journal = open(folder)) return journal;
  std::optional<JournalFolder> made = JournalFolder::make(folder);
  return made ? &adopt(std::move(*made)) : nullptr;
}

// Somebody who has seen a name on one host's disk can take it on another's.
Journal& Journals::make_in(const std::string& parent) {
  for (std::uint32_t attempt = 0; attempt < naming_attempts_max; ++attempt) {
    if (Journal* journal = make(journal_in(parent, job_, naming_key_, attempt))) return *journal;
  }
  throw Error(fmt::format("no folder that only this user can enter can be made in {}", parent));
}

bool Journals::is_ignored(const std::string& path) const {
  return !path.starts_with('/') || is_kernel_interface(path) || is_openmp_marker(path) ||
         is_in_image_folder(path) || is_ignored_by_flag(path);
}

bool Journals::is_ignored_by_flag(const std::string& path) const {
  const auto covers = [&](const std::string& folder) { return is_at_or_under(path, folder); };
  return std::ranges::any_of(ignored_, covers) && !is_shared_pointer(path);
}

Journal* Journals::journal_for(const std::string& path) {
  Journal* journal = choose_journal(path);
  if (journal != nullptr && unknown_.contains(journal->folder()))
    throw JournalUnknown(fmt::format("other nodes have yet to learn of {}", journal->folder()));
  return journal;
}

Journal* Journals::choose_journal(const std::string& path) {
  if (const auto inner = path_behind_root(path); inner && !is_ignored(*inner)) {
    throw Error(fmt::format(
        "it is changing {}, which is not there for mpiexec, as if in a container", *inner));
  }
  if (is_ignored(path)) return nullptr;
  for (auto& [folder, journal] : by_folder_) {
    if (!is_at_or_under(path, folder)) continue;
    // A process has opened that file just before it was removed.
    if (path.starts_with(join(folder, Journal::passage_prefix))) return &journal;
    throw Error(fmt::format("it is changing {}, which holds the job's undo records", folder));
  }
  settle_sharing();
  // The folder decides, because on an overlay a file's own device may be another.
  std::string folder = parent_of(path);
  std::optional<Disk> disk;
  while (!(disk = disk_of(folder)) && folder != "/") folder = parent_of(folder);
  if (!disk) throw_system_error("examine " + folder);
  Journal*& journal = by_disk_[*disk];
  if (journal == nullptr) journal = &choose_for(path, folder, *disk);
  return journal;
}

const Journal* Journals::find_for(const std::string& path) const {
  const std::optional<Disk> disk = disk_of(parent_of(path));
  if (!disk) return nullptr;
  const auto used = by_disk_.find(*disk);
  if (used != by_disk_.end() && used->second != nullptr) return used->second;
  const Journal* found = nullptr;
  for (const Journal& journal : by_folder_ | std::views::values) {
    if (disk_of(journal.path()) == disk && (found == nullptr || found == home_)) found = &journal;
  }
  return found;
}

void Journals::check_fence_at(const std::string& path) const {
  const std::optional<Disk> disk =
      is_kernel_interface(path) ? std::nullopt : disk_of(parent_of(path));
  if (!disk) return home_->check_fence();  // The path of a descriptor tells nothing.
  const auto used = by_disk_.find(*disk);
  if (used != by_disk_.end() && used->second != nullptr) used->second->check_fence();
}

std::optional<Journals::Disk> Journals::disk_of(const std::string& folder) const {
  const std::optional<std::uint64_t> device = KnownFolders::device_of(folder);
  if (!device) return std::nullopt;
  return Disk{*device, shares_home_ == true ? 0 : mount_of(folder)};
}

// The highest folder that can be written is the least likely to be moved or removed by the job.
Journal& Journals::choose_for(const std::string& path, const std::string& folder,
                              const Disk& disk) {
  home_->check_fence();
  std::string root = folder;
  std::string highest;
  for (;; root = parent_of(root)) {
    if (::access(root.c_str(), W_OK) == 0 && (root != "/" || highest.empty())) highest = root;
    if (root == "/" || disk_of(parent_of(root)) != disk) break;
  }
  Journal& journal = find_or_make(root, highest, disk);
  if (shares_home_ == true && &journal == home_) return journal;
  const std::vector<ListEntry> entries = listing().note_use(journal.folder(), job_, version_, path);
  if (shares_home_ == false) {
    unknown_.insert(journal.folder());
    on_new_({journal.folder(), entries});
  }
  return journal;
}

Journal& Journals::find_or_make(const std::string& root, const std::string& highest,
                                const Disk& disk) {
  const bool home_serves = shares_home_ == true && disk_of(home_->path()) == disk;
  if (!home_serves && highest.empty()) return *home_;
  const std::string agreed =
      listing().agree(root, home_serves ? home_->folder() : journal_in(highest, job_, naming_key_));
  // Hosts whose lists are from different jobs must still choose alike, and by now they have told
  // each other of every journal.
  if (shares_home_ == false && agreed != home_->folder()) {
    for (const std::string& folder : listing().journals()) {
      Journal* journal = status_of(folder) && disk_of(folder) == disk ? open(folder) : nullptr;
      if (journal != nullptr) return *journal;
    }
    check_none_missed_in(highest);
    return make_in(highest);
  }
  // Another host may have a disk of its own at the same place, with other folders on it.
  const std::optional<Disk> holder = disk_of(parent_of(agreed));
  if (holder && holder->device == disk.device) {
    if (Journal* journal = open_unless_removed(agreed, job_, UINT64_MAX)) return *journal;
    const bool can_write = ::access(parent_of(agreed).c_str(), W_OK) == 0;
    if (Journal* journal = can_write ? make(agreed) : nullptr) return *journal;
  }
  return home_serves ? *home_ : make_in(highest);
}

// Hosts that share neither a working folder nor a checkpoint folder may all have been lost before
// the others made a journal there. The resume has then not undone it.
void Journals::check_none_missed_in(const std::string& parent) {
  if (!resumed_ || ::access(parent.c_str(), R_OK) != 0) return;
  for (const std::string& folder : Journal::files_in(parent, journal_prefix)) {
    const std::optional<JournalFolder> missed = JournalFolder::open(folder);
    if (!missed || Journal::files_in(missed->path(), "writer." + job_name(*resumed_)).empty() ||
        !jobs_at_home_in(missed->path()).empty() || by_folder_.contains(folder)) {
      continue;
    }
    listing().add_journal(folder);
    throw Error(
        fmt::format("{} has changes of an earlier job that this one knew nothing of\n"
                    "  Run the same command again, which takes them back first.",
                    folder));
  }
}

// The look at its status is for a cache that remembers that there was no such folder.
Journal* Journals::open_afresh(const std::string& folder) {
  return by_folder_.contains(folder) || status_of(folder) ? open(folder) : nullptr;
}

Journal* Journals::open_unless_removed(const std::string& folder, JobId saver,
                                       std::uint64_t version) {
  if (Journal* journal = open_afresh(folder)) return journal;
  const std::optional<std::string> loss = listing().find_loss(folder, saver, version);
  if (!loss || is_ignored(folder)) return nullptr;
  if (Journal* journal = open_afresh(folder)) return journal;  // Another node has made it just now.
  throw Error(*loss);
}

void Journals::open_listed() {
  for (const std::string& folder : listing().journals()) open_afresh(folder);
}

Journal* Journals::find_on(std::uint64_t device) {
  open_listed();
  Journal* found = nullptr;
  for (Journal& journal : by_folder_ | std::views::values) {
    const std::optional<Status> status = cached_status_of(journal.path());
    // A home journal that hosts do not share has no records, if there is another on its disk.
    if (status && status->id.device == device && (found == nullptr || found == home_))
      found = &journal;
  }
  return found;
}

void Journals::open_for_undo(JobId saver, std::uint64_t version) {
  if (version != 0 && saver != job_) resumed_ = saver;
  for (const std::string& folder : listing().journals())
    open_unless_removed(folder, saver, version);
}

void Journals::start_logs(std::uint64_t version) {
  version_ = version;
  for (Journal& journal : by_folder_ | std::views::values) journal.start_log(version);
}

std::vector<std::string> Journals::folders_of_run() const {
  std::vector<std::string> folders{checkpoint_folder_};
  for (const Journal& journal : by_folder_ | std::views::values) folders.push_back(journal.path());
  for (const std::string& path : ignored_) folders.insert(folders.end(), {path, parent_of(path)});
  return folders;
}

void Journals::leave() {
  start_logs(version_);
  home_->fence(writer_);
  const std::vector<std::string> writers = home_->writers();
  const auto is_fenced = [this](const std::string& writer) { return home_->is_fenced(writer); };
  if (durable_ || !std::ranges::all_of(writers, is_fenced)) return;
  if (is_home_shared()) {
    note_end(".", false);
    return remove_all();
  }
  // The job may go on elsewhere, and need the records.
  if (!listing().journals().contains(home_->folder())) home_->remove();
}

void Journals::remove_all() {
  start_logs(version_);  // NFS cannot remove a file that is open.
  // A lost host cannot remove its own.
  if (durable_) std::ranges::for_each(neighboring_homes(), &JournalFolder::remove);
  for (const std::string& folder : listing().journals()) {
    if (by_folder_.contains(folder) || !status_of(folder)) continue;
    if (const std::optional<JournalFolder> other = JournalFolder::open(folder)) other->remove();
  }
  for (const Journal& journal : by_folder_ | std::views::values) journal.remove();
  if (list_copy_) list_copy_->remove();
}

std::vector<JournalFolder> Journals::neighboring_homes() const {
  std::vector<JournalFolder> homes;
  const std::string parent = parent_of(home_->folder());
  if (is_home_shared() || ::access(parent.c_str(), R_OK) != 0) return homes;
  const std::set<std::string> jobs = jobs_at_home_in(home_->path());
  for (const std::string& name : Journal::files_in(parent, journal_prefix)) {
    std::optional<JournalFolder> other =
        name == home_->folder() ? std::nullopt : JournalFolder::open(name);
    const auto is_ours = [&](const std::string& job) { return jobs.contains(job); };
    if (other && std::ranges::any_of(jobs_at_home_in(other->path()), is_ours))
      homes.push_back(std::move(*other));
  }
  return homes;
}

std::vector<ListEntry> Journals::gather_entries() {
  if (list_copy_) listing().add(entries_in(list_copy_->path()));
  if (is_home_shared()) return {};
  // A host that an earlier job had lost has heard of no journal that was made after that.
  for (const JournalFolder& other : neighboring_homes()) listing().add(entries_in(other.path()));
  // If earlier jobs shared this home, it has records. All hosts must then go on using it for its
  // file system, since the records of two journals could not be put in order.
  if (!home_->versions(0).empty()) listing().add_journal(home_->folder());
  return listing().entries();
}

void Journals::accept_losses() {
  for (const std::string& folder : listing().journals()) {
    if (open_afresh(folder) == nullptr) listing().forget_uses(folder);
  }
}

void Journals::accept_emptied_disks() {
  for (const std::string& folder : listing().journals()) {
    if (open_afresh(folder) == nullptr && !is_networked(parent_of(folder)))
      listing().forget_uses(folder);
  }
}

void Journals::copy_list() {
  if (!list_copy_) list_copy_ = open_list_copy(checkpoint_folder_, JournalFolder::make);
  if (!list_copy_) return;
  list_copy_place_ = read_link(list_copy_->path());
  listing().add(listing().entries());
  // If this disk has failed, the first flush says so.
  std::ignore = ::fsync(Descriptor(::open(checkpoint_folder_.c_str(), O_RDONLY | O_CLOEXEC)).get());
}

void Journals::make_way(const std::string& folder, bool is_moved) const {
  if (!is_at_or_under(working_folder_, folder)) return;
  const std::string name = home_->folder().substr(home_->folder().rfind('/') + 1);
  const auto is_hidden = [](const std::string& entry) { return entry.starts_with(journal_prefix); };
  if (!is_moved && !std::ranges::all_of(list_folder(folder), is_hidden)) return;
  for (const std::string& place : places_of_home(working_folder_, checkpoint_folder_, name)) {
    if (!is_at_or_under(place, folder) || !home_->is_at(place)) continue;
    // If this fails, so will the job's own call, which needs the same rights.
    if (::rename(place.c_str(), join(parent_of(folder), name).c_str()) == 0)
      sync_path(parent_of(folder));
  }
}

// It asks only this host's kernel, since a stalled checkpoint disk must hold up nothing.
bool Journals::is_checkpoint_folder_renamed() const {
  const std::optional<std::string> now = list_copy_ ? read_link(list_copy_->path()) : std::nullopt;
  return now && now != list_copy_place_ && !now->ends_with(" (deleted)");
}

}  // namespace tocsin::snapshot::files
