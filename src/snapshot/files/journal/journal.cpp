#include "snapshot/files/journal/journal.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdio>

#include "base/mark_file.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/stale_handles.hpp"
#include "snapshot/image/file_edition.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::array one_byte{std::byte{1}};
constexpr std::string_view writer_prefix = "writer.";
constexpr std::string_view absent_prefix = "absent.";
constexpr std::string_view oldest_prefix = "oldest.";
constexpr std::size_t pending_old_bytes_max = 4 * old_bytes_max;
constexpr Duration size_note_interval = 5s;
// A later job, or a host that joins, must get later times than all so far, even after a loss of
// power. So a tracer skips so many of a clock that has run, which on the disk never lags by more.
constexpr std::uint64_t ticks_per_sync = 1024;

std::optional<std::uint64_t> number_after(std::string_view prefix, std::string_view name) {
  std::uint64_t number = 0;
  const char* end = name.data() + name.size();
  if (!name.starts_with(prefix) ||
      std::from_chars(name.data() + prefix.size(), end, number).ptr != end) {
    return std::nullopt;
  }
  return number;
}

bool only_makes_name(const Record& record) {
  const auto is_any = [&]<typename... Kinds>(const Kinds&...) {
    return (std::holds_alternative<Kinds>(record.entry) || ...);
  };
  return is_any(CallStart(), OldNames(), Created(), Transit(), Usage());
}

constexpr const char* awake_prefix = "awake.";

std::string host_suffix() {
  utsname host{};
  ::uname(&host);
  std::string name = host.nodename;
  std::ranges::replace(name, '.', '_');
  return '.' + name;
}

}  // namespace

Journal::Journal(JournalFolder folder, std::string writer, bool durable)
    : folder_(std::move(folder)),
      writer_(std::move(writer)),
      durable_(durable),
      caching_(caching_of(path())) {
  Descriptor fence = open_file(fence_path(writer_), O_RDONLY | O_CREAT);
  // A file server could not remove a file that is open, and may keep a dead host's locks.
  if (!is_networked() && ::flock(fence.get(), LOCK_SH | LOCK_NB) == 0) {
    ::fchmod(fence.get(), S_IRWXU);
    sign_of_life_ = std::move(fence);
  }
  if (is_networked()) {
    for (const std::string& mark :
         durable_ ? files_in(path(), awake_prefix) : std::vector<std::string>()) {
      if (mark.ends_with(host_suffix()) &&
          mark.find(writer_.substr(0, writer_.find('-'))) == mark.npos)
        ::unlink(mark.c_str());
    }
    open_file(path(awake_prefix + writer_ + host_suffix()), O_WRONLY | O_CREAT).reset();
  }
  if (!durable_) return;
  // A full disk must not stop an undo. This is missed only if the folder is then moved.
  const Descriptor note(
      ::open(path("place." + writer_).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (::write(note.get(), folder_.name().data(), folder_.name().size()) > 0) ::fsync(note.get());
  sync_path(path());
  sync_path(path(".."));
}

std::string Journal::fence_path(const std::string& writer) const {
  return path(fmt::format("{}{}", writer_prefix, writer));
}

void Journal::start_log(std::uint64_t version) {
  if (log_) log_->commit();
  pending_.clear();  // Their changes never went ahead.
  awaits_commit_ = has_unsynced_burst_ = false;
  log_.reset();
  writes_.reset();
  clock_.reset();
  size_note_.reset();
  size_noted_at_ = {};
  version_ = version;
}

void Journal::open_log() {
  if (log_) return;
  check_fence();
  const std::string name = fmt::format("log.{}.{}", writer_, log_versions_.size());
  log_versions_.push_back(version_);
  log_.emplace(join(make_version_folder(version_), name), is_synchronous());
  if (is_synchronous())
    size_note_ = open_file(sibling_of(log_->path(), "size"), O_WRONLY | O_CREAT);
  if (durable_) open_file(mark_of(log_->path()), O_WRONLY | O_CREAT).reset();
}

void Journal::append(Entry entry, std::uint64_t call) {
  open_log();
  awaits_commit_ = true;
  if (const auto* old = std::get_if<OldBytes>(&entry)) pending_old_bytes_ += old->bytes.size();
  pending_.push_back({.call = call, .entry = std::move(entry)});
  if (pending_old_bytes_ >= pending_old_bytes_max) write_pending();
}

void Journal::append_outcome(Entry entry, std::uint64_t call) {
  open_log();
  has_unsynced_burst_ = has_unsynced_burst_ || std::holds_alternative<BurstStart>(entry);
  if (pending_.empty()) return log_.value().append(time_, call, std::move(entry));
  pending_.push_back({.call = call, .entry = std::move(entry)});
}

// Each record's old state has been read before this tick, which makes its time a true one.
void Journal::write_pending() {
  if (pending_.empty()) return;
  if (is_alone_ && time_ + 1 < clock_lease_end_) {
    ++time_;
  } else if (!is_exclusive_ || !clock_ || !std::ranges::all_of(pending_, only_makes_name)) {
    with_room(path("clock"), [this] { time_ = tick(); });
  }
  if (time_ >= clock_lease_end_) {
    if (durable_ && !is_networked()) sync_file(clock_.get(), path("clock"));
    clock_lease_end_ = time_ + ticks_per_sync;
  }
  std::vector<Record> records = std::exchange(pending_, {});
  pending_old_bytes_ = 0;
  for (Record& record : std::span(records).first(records.size() - 1))
    log_.value().buffer(time_, record.call, std::move(record.entry));
  log_.value().append(time_, records.back().call, std::move(records.back().entry));
}

WriteLog& Journal::writes() {
  if (!writes_) writes_.emplace(log_.value().path(), is_synchronous());
  return *writes_;
}

void Journal::on_folder_changed(const std::string& folder, bool has_only_grown) {
  if (!durable_ || is_networked()) return;
  unsynced_[folder] = version_;
  must_sync_folders_ = must_sync_folders_ || !has_only_grown;
}

void Journal::sync_folders() {
  must_sync_folders_ = false;
  for (const auto& [folder, version] : std::exchange(unsynced_, {})) sync_path(folder);
}

void Journal::on_synced(std::uint64_t version) {
  std::erase_if(unsynced_, [&](const auto& folder) { return folder.second < version; });
}

void Journal::commit() {
  if (must_sync_folders_) sync_folders();
  if (!log_) return check_fence();
  const Instant start = Clock::now();
  write_pending();
  commit(*log_);
  if (awaits_commit_) commit_time_ = Clock::now() - start;
  awaits_commit_ = has_unsynced_burst_ = false;
  note_log_size();
}

// On a file server each note is one more call, so there it lags further.
void Journal::note_log_size() {
  if (!size_note_ || (is_networked() && Clock::now() < size_noted_at_ + size_note_interval)) return;
  write_log_size(size_note_.get(), log_.value().committed(), sibling_of(log_path(), "size"));
  size_noted_at_ = Clock::now();
}

// An undo fences this node and then reads its write log. So once the hashes are there and no fence
// is, either the undo knows of the write or the write never starts. On a local disk they are there
// at once, synced or not.
void Journal::commit_write() {
  const bool is_synced = writes().commit_if_due();
  if (awaits_commit_ || (has_unsynced_burst_ && (is_synced || is_networked()))) return commit();
  if (is_synced || !is_networked()) check_fence();
}

void Journal::sync_outcomes() {
  if (!is_networked() || !log_ || awaits_commit_) return;
  log_->commit();
  has_unsynced_burst_ = false;
}

// A node that undoes sets the fence and then reads the logs. This node writes its log and then
// reads the fence. So either its records are undone, or its changes never happen.
void Journal::commit(LogWriter& log) const {
  log.commit();
  if (!is_fenced(writer_)) return;
  log.retract();
  check_fence();
}

// Writing at a file's end never shortens it, so a tick that starts after another has ended gives a
// later time. Ticks that overlap may give the same one. Then both nodes read their old state before
// either changed anything, and the order of their records does not matter.
std::uint64_t Journal::tick() {
  const std::string path = folder_.path("clock");
  if (!clock_ || caching_ == Caching::close_to_open)
    clock_.reset(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const std::optional<Status> status = clock_ ? status_of(clock_.get()) : std::nullopt;
  if (!status) {
    const int error = errno;
    clock_.reset();  // A stale handle stays so, even once the export is back.
    check_fence();
    errno = error;
    throw_system_error("read " + name_of(path));
  }
  const std::uint64_t size = status->stamp.size;
  const std::uint64_t end = time_ == 0 && size > 0 ? size + ticks_per_sync : std::max(size, time_);
  write_at(clock_.get(), end, one_byte, path);
  if (is_networked()) sync_file(clock_.get(), path);
  return end + 1;
}

std::string Journal::make_version_folder(std::uint64_t version) const {
  std::string folder = path(std::to_string(version));
  make_private_folder(folder);
  if (is_synchronous()) sync_path(path());
  return folder;
}

std::optional<std::string> Journal::keep(int handle, std::uint64_t inode, bool may_be_open) {
  check_fence();
  const std::string path =
      kept_path(log_ ? parent_of(log_->path()) : make_version_folder(version_), inode);
  const std::string source = path_through(handle);
  // The link holds the inode, so one that is already there is to the same file.
  if (::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) != 0 &&
      !status_of(path)) {
    return std::nullopt;
  }
  if (durable_) sync_path(parent_of(path));
  if (may_be_open) linked_.insert(cached_status_of(handle).value_or(Status()).id);
  return name_of(path);
}

std::string Journal::path_in_version(std::string_view entry) {
  open_log();
  return join(parent_of(log_path()), entry);
}

std::string Journal::path_for_copy() {
  check_fence();
  return join(make_version_folder(version_), fmt::format("kept.{}.{}", writer_, copy_count_++));
}

void Journal::make_passage() {
  if (!has_passage_) make_private_folder(passage_of(writer_));
  has_passage_ = true;
}

// A purge of this node's first files would fence it, and one of the label void the journal. Any
// node may have touched the label since, and a probe the fence, so neither speaks for the others.
void Journal::keep_young() const {
  const auto was_old = [](const std::string& file) { return tocsin::keep_young(file) == Age::old; };
  const std::array signs{path(folder_.label()), fence_path(writer_), path("place." + writer_)};
  if (std::ranges::count_if(signs, was_old) == 0) return;
  for (const std::string& entry : list_folder(path())) {
    const std::string kind = entry.substr(0, entry.find('.'));
    const bool is_own = (entry + '.').find('.' + writer_ + '.') != entry.npos;
    // The times of an `origin` link tell it from a copy.
    if (is_own ? kind != "origin" : kind == "clock" || kind == "other" || kind == "used")
      tocsin::keep_young(path(entry));
  }
}

std::optional<std::int64_t> Journal::clock_lead_ns() const {
  const std::string path = fence_path(writer_);
  const std::int64_t before_ns = wall_clock_ns();
  const std::optional<Status> touched =
      ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0) == 0 ? status_of(path) : std::nullopt;
  if (!touched) return std::nullopt;
  const Duration tick = image::FileEdition{.changed_ns = touched->changed_ns}.tick();
  const std::int64_t least_ns = touched->changed_ns - wall_clock_ns();
  return std::max(least_ns,
                  std::min<std::int64_t>(0, touched->changed_ns - before_ns + tick / 1ns));
}

bool Journal::is_in_memory() const {
  struct statfs system {};
  return !is_networked() && ::statfs(path().c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC;
}

void Journal::probe() const {
  if (is_fenced(writer_)) return;
  const std::string path = fence_path(writer_);
  if (::utimensat(AT_FDCWD, path.c_str(), nullptr, 0) != 0 && (errno == EROFS || errno == EIO))
    throw_system_error("write " + name_of(path));
}

void Journal::check_fence() const {
  if (!is_fenced(writer_)) return;
  throw Error(fmt::format("this node has been fenced, or somebody has removed {}", folder()));
}

bool Journal::is_fenced(const std::string& writer) const {
  struct stat own {};
  if (writer == writer_ && sign_of_life_ && ::fstat(sign_of_life_.get(), &own) == 0 &&
      own.st_nlink > 0 && own.st_size == 0)
    return false;
  const std::string path = fence_path(writer);
  // To open it with O_PATH asks no server.
  const int access = caching_ == Caching::close_to_open ? O_RDONLY : O_PATH;
  std::optional<Status> status;
  with_room(path, [&] {
    const Descriptor file(::open(path.c_str(), access | O_CLOEXEC));
    status = file ? status_of(file.get()) : std::nullopt;
    if (!status && !has_failed_as_removed(path)) throw_system_error("read " + name_of(path));
  });
  return !status || status->stamp.size > 0;
}

void Journal::fence(const std::string& writer) const {
  const std::string path = fence_path(writer);
  // Each host's own disk has a journal of this name, and there a fence would pass for a signature.
  if (!is_networked() && !status_of(path) && errno == ENOENT)
    std::ignore = leave_mark(this->path(), std::string(absent_prefix) + writer);
  const Descriptor file = open_file(path, O_WRONLY | O_CREAT);
  checked(::ftruncate(file.get(), 1), "write " + name_of(path));  // A full disk still takes a hole.
  if (is_networked()) sync_file(file.get(), path);
}

bool Journal::is_known_to_live(const std::string& writer) const {
  if (is_networked()) return false;
  const Descriptor fence = open_file(fence_path(writer), O_RDONLY);
  return ::flock(fence.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

std::map<std::string, std::string> Journal::awake_marks() const {
  std::map<std::string, std::string> marks;
  for (const std::string& mark : files_in(path(), awake_prefix)) {
    if (!mark.ends_with(host_suffix())) marks[writer_of(mark)] = mark;
  }
  return marks;
}

void Journal::on_end() const {
  if (is_networked()) ::unlink(path(awake_prefix + writer_ + host_suffix()).c_str());
}

bool Journal::is_known_to_be_dead(const std::string& writer) const {
  const mode_t mode = status_of(fence_path(writer)).value_or(Status()).attributes.mode;
  return !is_networked() && (mode & S_IXUSR) != 0 && !is_known_to_live(writer);
}

std::string Journal::folder_as_named_by(const std::string& writer) const {
  const std::string place = path("place." + writer);
  const std::optional<Status> status = look_up(place);
  if (!status || !status->is_regular() || status->stamp.size == 0) return folder();
  const Bytes name = read_at(open_file(place, O_RDONLY).get(), 0, status->stamp.size, place);
  return {reinterpret_cast<const char*>(name.data()), name.size()};
}

std::vector<std::string> Journal::writers() const {
  std::vector<std::string> names = files_in(path(), writer_prefix);
  for (std::string& name : names) name.erase(0, name.rfind('.') + 1);
  return names;
}

std::vector<std::string> Journal::own_logs(std::uint64_t first) const {
  std::vector<std::string> logs;
  for (std::size_t number = 0; number < log_versions_.size(); ++number) {
    if (log_versions_[number] < first) continue;
    logs.push_back(path(fmt::format("{}/log.{}.{}", log_versions_[number], writer_, number)));
  }
  return logs;
}

std::vector<std::string> Journal::versions(std::uint64_t first) const {
  std::vector<std::string> folders;
  for (const std::string& name : list_folder(path())) {
    if (number_after("", name) >= first) folders.push_back(folder_.path(name));
  }
  return folders;
}

void Journal::forget_before(std::uint64_t version, std::uint64_t time) const {
  check_fence();
  const std::vector<std::string> names = list_folder(path());
  const auto is_older = [&](const std::string& name) {
    return number_after("", name).value_or(version) < version;
  };
  if (std::ranges::none_of(names, is_older)) return;
  // First the mark, or a crash could leave a version that seems to have nothing to undo.
  open_file(folder_.path(fmt::format("{}{}", oldest_prefix, version)), O_WRONLY | O_CREAT).reset();
  if (durable_) sync_path(path());
  std::vector<std::string> folders;
  for (const std::string& name : names) {
    if (!is_older(name)) continue;
    // Of the nodes that share the journal, one succeeds.
    std::string renamed = folder_.path("removed." + name);
    if (::rename(folder_.path(name).c_str(), renamed.c_str()) == 0) folders.push_back(renamed);
  }
  // Only the clock's length matters, so its blocks can be freed, where the file system allows.
  const Descriptor clock(::open(folder_.path("clock").c_str(), O_WRONLY | O_CLOEXEC));
  ::fallocate(clock.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, time);
  for (const std::string& name : names) {
    if (number_after(oldest_prefix, name).value_or(version) < version ||
        (!folders.empty() && name.starts_with("logged.") &&
         std::strtoull(&name[name.find('.') + 1], nullptr, 10) < version))
      ::unlink(folder_.path(name).c_str());
  }
  std::ranges::for_each(folders, remove_folder);
}

bool Journal::has_forgotten(std::uint64_t version) const {
  return std::ranges::any_of(list_folder(path()), [&](const std::string& name) {
    return number_after(oldest_prefix, name) > version;
  });
}

void Journal::begin_again_at(std::uint64_t version) const {
  open_file(folder_.path(fmt::format("{}{}", oldest_prefix, version)), O_WRONLY | O_CREAT).reset();
  for (const std::string& name : list_folder(path())) {
    if (number_after(oldest_prefix, name) > version)
      checked(::unlink(folder_.path(name).c_str()), "remove " + join(folder(), name));
  }
  sync_path(path());
}

bool Journal::has_run_unknown_to(const Journal& home) const {
  const auto job_of = [](const std::string& writer) { return writer.substr(0, writer.find('-')); };
  std::set<std::string> known;
  for (const std::string& writer : home.writers()) known.insert(job_of(writer));
  return std::ranges::any_of(
      writers(), [&](const std::string& writer) { return !known.contains(job_of(writer)); });
}

std::vector<std::string> Journal::files_in(const std::string& folder, std::string_view prefix) {
  std::vector<std::string> paths;
  for (const std::string& name : list_folder(folder)) {
    if (name.starts_with(prefix)) paths.push_back(join(folder, name));
  }
  return paths;
}

std::string Journal::kept_path(const std::string& version_folder, std::uint64_t inode) {
  return join(version_folder, fmt::format("kept.{}", inode));
}

std::string Journal::mark_of(const std::string& log) {
  const std::string folder = parent_of(log);
  return fmt::format("{}/logged.{}{}", parent_of(folder), folder.substr(folder.rfind('/') + 1),
                     log.substr(log.find('.', folder.size())));
}

std::string Journal::sibling_of(const std::string& path, std::string_view kind) {
  return join(parent_of(path), std::string(kind) + path.substr(path.find('.', path.rfind('/'))));
}

std::string Journal::writer_of(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  const std::size_t first = name.find('.') + 1;
  return std::string(name.substr(first, name.rfind('.') - first));
}

bool Journal::is_fenced_in(const std::string& folder, const std::string& writer) {
  const std::optional<Status> fence = status_of(join(folder, std::string(writer_prefix) + writer));
  return fence && fence->stamp.size > 0;
}

bool Journal::has_writer(const std::string& folder, const std::string& writer) {
  return status_of(join(folder, fmt::format("{}{}", writer_prefix, writer))).has_value();
}

// In this order, since another node may be setting the fence.
bool Journal::is_signed_by(const std::string& folder, const std::string& writer) {
  return has_writer(folder, writer) &&
         !status_of(join(folder, std::string(absent_prefix) + writer));
}

}  // namespace tocsin::snapshot::files
