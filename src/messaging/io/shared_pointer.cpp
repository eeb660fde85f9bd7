#include "messaging/io/shared_pointer.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/shared_pointer_file.hpp"
#include "messaging/io/client_cache.hpp"

namespace tocsin::io {
namespace {

namespace fs = std::filesystem;

std::optional<ino_t> inode_of(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? std::optional(status.st_ino) : std::nullopt;
}

}  // namespace

SharedPointer::SharedPointer(board::AgentClient& agent, Locks& locks, int data, std::string home,
                             std::uint64_t nonce)
    : agent_(&agent),
      locks_(&locks),
      data_(data),
      home_(std::move(home)),
      folder_(inode_of(fs::path(home_).parent_path())),
      nonce_(nonce) {}

std::string SharedPointer::path() const {
  return fs::path(home_).replace_filename(fmt::format("{}{:016x}", shared_pointer_prefix, nonce_));
}

bool SharedPointer::follow_folder() {
  if (inode_of(fs::path(home_).parent_path()) == folder_) return true;
  std::error_code unknown;
  const fs::path now = fs::read_symlink(fmt::format("/proc/self/fd/{}", data_), unknown);
  if (unknown || inode_of(now.parent_path()) != folder_) return false;
  home_ = now;
  return true;
}

void SharedPointer::tell_agent() {
  if (told_agent_ == path()) return;
  told_agent_ = path();
  agent_->send(board::TemporaryFile{told_agent_});
}

int SharedPointer::create_file() {
  tell_agent();
  const Descriptor created(::open(path().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  return created ? 0 : errno;
}

Outcome SharedPointer::fetch_add(std::int64_t amount) {
  if (const int error = creation_error_.value_or(0); error != 0)
    return {.size = initial_.value, .error = amount != 0 ? error : 0};
  if (!file_) {
    // A second hidden file would begin anew, and the ranks would overwrite each other.
    if (!follow_folder()) return {.error = ESTALE};
    tell_agent();
    const std::string hidden = path();
    is_cached_ = may_cache_old_bytes(hidden);
    const int flags = O_RDWR | O_CLOEXEC | (is_cached_ ? O_DSYNC : 0);
    const bool may_create = !creation_error_;
    // A node may also have cached that the name was missing, which only a creation looks past.
    const bool creates = may_create && (amount != 0 || is_cached_);
    file_.reset(::open(hidden.c_str(), flags | (creates ? O_CREAT : 0), 0600));
    if (!file_ && amount == 0) file_.reset(::open(hidden.c_str(), flags));
    if (!file_ && !may_create && errno == ENOENT) return {.error = ESTALE};
    if (!file_ && amount == 0 && errno == ENOENT) return {.size = initial_.value};
    if (!file_) return {.error = errno};
  }
  const RangeLock lock(*locks_, file_.get(), {0, sizeof(Record)}, RangeLock::Use::shared_pointer);
  if (!lock.outcome().ok()) return lock.outcome();

  if (is_cached_) drop_client_cache(file_.get());
  Record record;
  const auto bytes = std::as_writable_bytes(std::span(&record, 1));
  if (const Outcome outcome = read(file_.get(), 0, bytes); !outcome.ok()) return outcome;
  if (record.epoch != initial_.epoch) record = initial_;
  const std::int64_t before = std::exchange(record.value, record.value + amount);
  return {.size = before, .error = amount != 0 ? write({file_.get(), *agent_}, 0, bytes).error : 0};
}

void SharedPointer::on_restored() {
  // On another host, the folder may have another number.
  if (struct stat data{}; data_ >= 0 && !follow_folder() && ::fstat(data_, &data) == 0 &&
                          inode_of(home_) == data.st_ino)
    folder_ = inode_of(fs::path(home_).parent_path());
  if (file_) is_cached_ |= write_through_if_cached(file_.get());
}

void SharedPointer::close(bool removes_file) {
  file_.reset();
  if (removes_file) ::unlink(path().c_str());
  if (!told_agent_.empty()) agent_->send(board::TemporaryFile{told_agent_, false});
}

void SharedPointer::abandon() {
  file_.reset();
  tell_agent();
}

}  // namespace tocsin::io
