#include "messaging/io/range_lock.hpp"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <thread>

#include "messaging/engine/engine.hpp"

namespace tocsin::io {
namespace {

using messaging::one_sided::LockMode;

constexpr int server = 0;

// The kernel does not say who holds a lock. After a death, a live holder has this long to finish.
constexpr Duration patience_after_death = 2s;

constexpr Duration pause_min = 20us;
constexpr Duration pause_max = 20ms;

// A lock may lie beyond the end of the file. Each attempt, and each death within it, moves the
// locks on by a petabyte.
Extent shifted_for(Generation attempt, std::uint64_t deaths, Extent range) {
  constexpr std::int64_t spacing = std::int64_t{1} << 50;
  constexpr int attempts_apart = 32;
  constexpr int deaths_apart = 127;  // A prime, since a node's ranks all die at once.
  const auto place =
      static_cast<std::int64_t>(attempt % attempts_apart * deaths_apart + deaths % deaths_apart);
  return {range.offset + place * spacing, range.size};
}

}  // namespace

Locks::Locks(messaging::Communicator& comm, bool by_messages, std::uint64_t deaths)
    : comm_(comm), deaths_(deaths) {
  if (by_messages) go_by_messages();
}

void Locks::go_by_messages() {
  goes_by_fcntl_ = false;
  guard_data_against_deaths();
}

void Locks::guard_data_against_deaths() {
  if (!window_) window_.emplace(comm_, /*is_target=*/comm_.rank() == server);
}

messaging::Status Locks::access_server(const messaging::one_sided::Access& access) {
  const auto request = window_->start(access);
  return window_->flush(server);
}

messaging::Status Locks::lock_at_server() {
  comm_.engine().wait_until([this] { return !is_busy_; });
  is_busy_ = true;
  const messaging::Status status = window_->lock(server, LockMode::exclusive);
  is_busy_ = status.ok();
  return status;
}

// The access is over, so a fault that the flush meets is for the next call to report.
void Locks::unlock_at_server() {
  window_->unlock(server, LockMode::exclusive);
  static_cast<void>(window_->flush(server));
  is_busy_ = false;
}

RangeLock::RangeLock(Locks& locks, int file, Extent range, Use use)
    : locks_(locks),
      file_(file),
      range_(shifted_for(locks.comm_.engine().self().attempt, locks.deaths_, range)) {
  if (range_.size == 0) return;
  if (locks.window_ && (use != Use::shared_pointer || !locks.goes_by_fcntl_)) {
    outcome_ = {.status = locks.lock_at_server()};
    is_held_at_server_ = outcome_.ok();
  }
  if (outcome_.ok() && locks.goes_by_fcntl_) {
    outcome_ = take(use == Use::read ? F_RDLCK : F_WRLCK);
    is_held_by_fcntl_ = outcome_.ok();
  }
}

// In this order, since the server may itself be waiting for an fcntl lock.
RangeLock::~RangeLock() {
  if (is_held_by_fcntl_) static_cast<void>(set(F_UNLCK));
  if (is_held_at_server_) locks_.unlock_at_server();
}

// Only a signal could end a wait in the kernel, and the signals are the program's. So this polls.
Outcome RangeLock::take(short type) const {
  messaging::Communicator& comm = locks_.comm_;
  std::optional<Instant> deadline;
  for (Duration pause = pause_min;; pause = std::min(pause + pause / 4, pause_max)) {
    const int error = set(type);
    if (error != EAGAIN && error != EACCES && error != EINTR) return {.error = error};
    std::this_thread::sleep_for(pause);
    comm.engine().check_for_faults();
    if (comm.revoked()) return {.status = messaging::Status::revocation()};
    if (comm.failed().empty()) continue;
    if (!deadline) deadline = Clock::now() + patience_after_death;
    if (Clock::now() > *deadline)
      return {.status = messaging::Status::death_of(comm.failed().back())};
  }
}

// The lock belongs to this opening of the file, so closing another descriptor does not release it.
int RangeLock::set(short type) const {
  struct flock lock {
    .l_type = type, .l_whence = SEEK_SET, .l_start = range_.offset, .l_len = range_.size
  };
  return ::fcntl(file_, F_OFD_SETLK, &lock) < 0 ? errno : 0;
}

}  // namespace tocsin::io
