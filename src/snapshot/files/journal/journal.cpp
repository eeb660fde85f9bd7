#include "snapshot/files/journal/journal.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdio>

namespace tocsin::snapshot::files {
namespace {

constexpr std::array one_byte{std::byte{1}};
constexpr std::string_view oldest_prefix = "oldest.";

std::optional<std::uint64_t> number_after(std::string_view prefix, std::string_view name) {
  std::uint64_t number = 0;
  const char* end = name.data() + name.size();
  if (!name.starts_with(prefix) ||
      std::from_chars(name.data() + prefix.size(), end, number).ptr != end) {
    return std::nullopt;
  }
  return number;
}

void make_folder(const std::string& folder, bool synchronous) {
  if (::mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    throw_system_error("make the folder " + folder);
  }
  if (synchronous) sync_path(parent_of(folder));
}

std::string fence_path(const std::string& folder, const std::string& writer) {
  return join(folder, "writer." + writer);
}

}  // namespace

std::string job_name(JobId job) { return fmt::format("{:016x}", static_cast<std::uint64_t>(job)); }

std::string writer_name(JobId job, NodeId host) {
  return fmt::format("{}-{}", job_name(job), index_of(host));
}

Journal::Journal(std::string folder, std::string writer, bool durable)
    : folder_(std::move(folder)), writer_(std::move(writer)), durable_(durable) {
  make_folder(folder_, durable_);
  networked_ = files::is_networked(folder_);
  // Whoever can write records can have us overwrite any file. A file server may map our user id,
  // so the folder's owner is compared with that of a file that we have made.
  const Descriptor own = open_file(fence_path(folder_, writer_), O_RDONLY | O_CREAT | O_NOFOLLOW);
  const std::optional<Status> made = status_of(own.get());
  const std::optional<Status> found = status_of(folder_);
  const std::uint32_t user = networked_ && made ? made->attributes.owner : ::geteuid();
  if (!found || !found->is_folder() || found->attributes.owner != user) {
    throw Error(fmt::format("{} is not a folder of this user", folder_));
  }
}

void Journal::start_log(std::uint64_t version) {
  if (log_) log_->commit();
  log_.reset();
  version_ = version;
}

void Journal::append(Entry entry, std::uint64_t call) {
  if (!log_) {
    check_fence();
    const std::string name = fmt::format("log.{}.{}", writer_, log_count_++);
    log_.emplace(join(make_version_folder(version_), name), is_synchronous());
  }
  // These two need no place among the records of other nodes.
  if (!std::holds_alternative<CallStart>(entry) && !std::holds_alternative<CallEnd>(entry)) {
    time_ = tick();
    // After a loss of power, the next job's records must come later than these.
    if (durable_ && !networked_) unsynced_.insert(join(folder_, "clock"));
  }
  log_->append(time_, call, std::move(entry));
}

void Journal::on_folder_changed(std::string folder) {
  if (durable_ && !networked_) unsynced_.insert(std::move(folder));
}

void Journal::commit() {
  std::ranges::for_each(std::exchange(unsynced_, {}), sync_path);
  log_ ? commit(*log_) : check_fence();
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
std::uint64_t Journal::tick() const {
  const std::string path = join(folder_, "clock");
  const Descriptor clock(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const std::optional<Status> status = clock ? status_of(clock.get()) : std::nullopt;
  if (!status) {
    const int error = errno;
    check_fence();
    errno = error;
    throw_system_error("read " + path);
  }
  write_at(clock.get(), status->stamp.size, one_byte, path);
  if (networked_) sync_file(clock.get(), path);
  return status->stamp.size + 1;
}

std::string Journal::make_version_folder(std::uint64_t version) const {
  std::string path = join(folder_, std::to_string(version));
  make_folder(path, is_synchronous());
  return path;
}

std::optional<std::string> Journal::keep(int handle, std::uint64_t inode) {
  check_fence();
  const std::string path = kept_path(make_version_folder(version_), inode);
  const std::string source = path_through(handle);
  // The link holds the inode, so one that is already there is to the same file.
  if (::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) != 0 &&
      !status_of(path)) {
    return std::nullopt;
  }
  if (durable_) sync_path(parent_of(path));
  return path;
}

void Journal::check_fence() const {
  if (!is_fenced(writer_)) return;
  throw Error(fmt::format("this node has been fenced, or somebody has removed {}", folder_));
}

bool Journal::is_fenced(const std::string& writer) const {
  const std::string path = fence_path(folder_, writer);
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const std::optional<Status> status = file ? status_of(file.get()) : std::nullopt;
  if (!status && errno != ENOENT && errno != ESTALE) throw_system_error("read " + path);
  return !status || status->stamp.size > 0;
}

void Journal::fence(const std::string& writer) const {
  const std::string path = fence_path(folder_, writer);
  const Descriptor file = open_file(path, O_WRONLY | O_CREAT);
  write_at(file.get(), 0, one_byte, path);
  if (networked_) sync_file(file.get(), path);
}

std::vector<std::string> Journal::writers() const {
  std::vector<std::string> names = files_in(folder_, "writer.");
  for (std::string& name : names) name.erase(0, name.rfind('.') + 1);
  return names;
}

std::vector<std::string> Journal::versions(std::uint64_t first) const {
  std::vector<std::string> folders;
  for (const std::string& name : list_folder(folder_)) {
    if (number_after("", name) >= first) folders.push_back(join(folder_, name));
  }
  return folders;
}

std::vector<std::string> Journal::forget_before(std::uint64_t version) const {
  check_fence();
  const std::vector<std::string> names = list_folder(folder_);
  std::vector<std::string> folders;
  for (const std::string& name : names) {
    if (number_after("", name).value_or(version) >= version) continue;
    // Of the nodes that share the journal, one succeeds.
    std::string renamed = join(folder_, "removed." + name);
    if (::rename(join(folder_, name).c_str(), renamed.c_str()) == 0) folders.push_back(renamed);
  }
  if (folders.empty()) return folders;
  open_file(join(folder_, fmt::format("{}{}", oldest_prefix, version)), O_WRONLY | O_CREAT).reset();
  // Only the clock's length matters, so its blocks can be freed, where the file system allows.
  const Descriptor clock(::open(join(folder_, "clock").c_str(), O_WRONLY | O_CLOEXEC));
  ::fallocate(clock.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, time_);
  for (const std::string& name : names) {
    if (number_after(oldest_prefix, name).value_or(version) >= version) continue;
    ::unlink(join(folder_, name).c_str());
  }
  return folders;
}

bool Journal::has_forgotten(std::uint64_t version) const {
  return std::ranges::any_of(list_folder(folder_), [&](const std::string& name) {
    return number_after(oldest_prefix, name) > version;
  });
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

std::string Journal::writer_of(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  const std::size_t first = name.find('.') + 1;
  return std::string(name.substr(first, name.rfind('.') - first));
}

bool Journal::has_writer(const std::string& folder, const std::string& writer) {
  return status_of(fence_path(folder, writer)).has_value();
}

void remove_folder(const std::string& folder) {
  for (const std::string& name : list_folder(folder)) {
    const std::string path = join(folder, name);
    if (::unlink(path.c_str()) != 0 && errno == EISDIR) remove_folder(path);
  }
  ::rmdir(folder.c_str());
}

}  // namespace tocsin::snapshot::files
