#include "messaging/io/shared_pointer.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "messaging/io/client_cache.hpp"

namespace tocsin::io {

Outcome SharedPointer::fetch_add(std::int64_t amount) {
  if (!file_) {
    if (!std::exchange(has_told_agent_, true)) agent_->send(board::TemporaryFile{path_});
    is_cached_ = may_cache_old_bytes(path_);
    const int flags = O_RDWR | O_CLOEXEC | (is_cached_ ? O_DSYNC : 0);
    // A node may also have cached that the name was missing, which only a creation looks past.
    file_.reset(::open(path_.c_str(), flags | (amount != 0 || is_cached_ ? O_CREAT : 0), 0600));
    if (!file_ && amount == 0) file_.reset(::open(path_.c_str(), flags));
    if (!file_ && amount == 0 && errno == ENOENT) return {.size = initial_.value};
    if (!file_) return {.error = errno};
  }
  const RangeLock lock(*locks_, file_.get(), {0, sizeof(Record)}, true);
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
  if (file_) is_cached_ |= write_through_if_cached(file_.get());
}

void SharedPointer::close(bool removes_file) {
  file_.reset();
  if (removes_file) ::unlink(path_.c_str());
  if (has_told_agent_) agent_->send(board::TemporaryFile{path_, false});
}

void SharedPointer::abandon() {
  file_.reset();
  agent_->send(board::TemporaryFile{path_});
}

}  // namespace tocsin::io
