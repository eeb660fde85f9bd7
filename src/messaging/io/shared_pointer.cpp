#include "messaging/io/shared_pointer.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/shared_pointer_file.hpp"
#include "messaging/engine/engine.hpp"
#include "messaging/groups/plain_collectives.hpp"
#include "messaging/io/client_cache.hpp"

namespace tocsin::io {
namespace {

namespace fs = std::filesystem;

std::optional<ino_t> inode_of(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? std::optional(status.st_ino) : std::nullopt;
}

fs::path link_to(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

int flags_for(bool is_cached) {
  return O_RDWR | O_NOFOLLOW | O_CLOEXEC | (is_cached ? O_DSYNC : 0);
}

}  // namespace

SharedPointer::SharedPointer(board::AgentClient& agent, Locks& locks, int data, std::string home,
                             std::uint64_t nonce)
    : agent_(&agent),
      locks_(&locks),
      data_(data),
      home_(std::move(home)),
      folder_(inode_of(fs::path(home_).parent_path())),
      nonce_(nonce) {
  // A protected job could not be saved once it had removed a folder that it held.
  if (!agent.startup_info().is_protected)
    held_folder_ = HeldFolder::hold(fs::path(home_).parent_path());
}

std::string SharedPointer::path() const {
  return fs::path(home_).replace_filename(fmt::format("{}{:016x}", shared_pointer_prefix, nonce_));
}

bool SharedPointer::follow_folder() {
  const auto is_home = [this](const fs::path& name) {
    const bool is_it = inode_of(name.parent_path()) == folder_;
    if (is_it) home_ = name;
    return is_it;
  };
  std::error_code unknown;
  if (is_home(home_) || is_home(fs::read_symlink(link_to(data_), unknown))) return true;
  struct stat held {};
  if (!held_folder_ || ::fstat(held_folder_->descriptor(), &held) != 0 || held.st_nlink == 0)
    return false;
  // The kernel does not know a name that another host has given to the folder.
  const fs::path link = link_to(held_folder_->descriptor());
  const fs::path name = fs::path(home_).filename();
  return is_home(fs::read_symlink(link, unknown) / name) || is_home(link / name);
}

void SharedPointer::tell_agent() {
  if (told_agent_ == path()) return;
  told_agent_ = path();
  agent_->send(board::TemporaryFile{told_agent_});
}

int SharedPointer::create_file() {
  tell_agent();
  const Descriptor created(
      ::open(path().c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  return created ? 0 : errno;
}

messaging::Status SharedPointer::check_sharing(messaging::Communicator& comm) {
  std::int64_t is_missed = inode_of(path()) ? 0 : 1;
  const messaging::Status status = allreduce_maximum(comm, is_missed);
  if (!status.ok() || is_missed == 0) return status;
  locks_->go_by_messages();
  if (comm.rank() == 0) served_ = std::make_unique<Record>();
  at_rank_0_ = served_.get();
  return broadcast_bytes(comm, 0, std::as_writable_bytes(std::span(&at_rank_0_, 1)));
}

std::int64_t SharedPointer::add_to(Record& record, std::int64_t amount) const {
  if (record.epoch != initial_.epoch) record = initial_;
  return std::exchange(record.value, record.value + amount);
}

Outcome SharedPointer::fetch_add_in_memory(std::int64_t amount) {
  const RangeLock lock(*locks_, data_, {0, sizeof(Record)}, RangeLock::Use::shared_pointer);
  if (!lock.outcome().ok()) return lock.outcome();
  const auto buffer_at = [](Record* record) {
    return messaging::writable_buffer_of(std::as_writable_bytes(std::span(record, 1)));
  };
  Record record;
  const messaging::Status status =
      locks_->access_server({.target = buffer_at(at_rank_0_), .result = buffer_at(&record)});
  if (!status.ok()) return {.status = status};
  const std::int64_t before = add_to(record, amount);
  return {.size = before,
          .status = locks_->access_server({.target = buffer_at(at_rank_0_),
                                           .update = {messaging::one_sided::Update::Kind::replace},
                                           .data = buffer_at(&record)})};
}

Outcome SharedPointer::fetch_add(std::int64_t amount) {
  if (at_rank_0_ != nullptr) return fetch_add_in_memory(amount);
  if (const int error = creation_error_.value_or(0); error != 0)
    return {.size = initial_.value, .error = amount != 0 ? error : 0};
  if (!file_) {
    // A second hidden file would begin anew, and the ranks would overwrite each other.
    if (!follow_folder()) return {.error = ESTALE};
    tell_agent();
    const std::string hidden = path();
    is_cached_ = may_cache_old_bytes(hidden);
    const int flags = flags_for(is_cached_);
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
  const std::int64_t before = add_to(record, amount);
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

// Each rank has one byte. No lock is taken, since a dead rank may hold it. A file server's client
// may write a whole page, so the bytes lie far from the record. To lose one only keeps the file.
bool SharedPointer::sign_off(const messaging::Communicator& comm) const {
  constexpr std::int64_t first = 1 << 16;
  constexpr std::byte done{1};
  const bool is_cached = may_cache_old_bytes(path());
  const Descriptor file(::open(path().c_str(), flags_for(is_cached)));
  if (!file || !write({file.get(), *agent_}, first + comm.rank(), std::span(&done, 1)).ok())
    return false;
  if (is_cached) drop_client_cache(file.get());
  Bytes marks(comm.size());
  if (!read(file.get(), first, marks).ok()) return false;
  for (int rank = 0; rank < comm.size(); ++rank) {
    if (marks[rank] != done && !comm.engine().is_dead(comm.peers()[rank])) return false;
  }
  return true;
}

void SharedPointer::abandon(const messaging::Communicator& comm) {
  file_.reset();
  if (at_rank_0_ != nullptr || sign_off(comm)) return close(true);
  tell_agent();
}

}  // namespace tocsin::io
