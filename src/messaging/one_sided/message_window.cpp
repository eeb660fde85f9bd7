#include "messaging/one_sided/message_window.hpp"

#include <algorithm>
#include <atomic>
#include <utility>
#include <vector>

namespace tocsin::messaging::one_sided {
namespace {

// An origin waits while it has this many transfers in progress to one target. That bounds memory,
// and the queues that matching searches.
constexpr std::size_t backlog_max = 256;

}  // namespace

MessageWindow::MessageWindow(Communicator& comm, bool is_target) : Window(comm) {
  comm.engine().add(*this);
  if (is_target && comm.size() > 1) progress_thread_.emplace(comm.engine());
}

std::shared_ptr<Request> MessageWindow::start(const Access& access) {
  if (access.rank == comm().rank()) {
    perform(access, access.target);
    return nullptr;
  }
  if (lazy_locks_ && !lock_before_access(access.rank).ok()) return nullptr;
  const CommandStream& stream = stream_to(access.rank);
  if (stream.backlog() >= backlog_max &&
      !wait_until([&] { return stream.backlog() < backlog_max / 2; }).ok()) {
    return nullptr;
  }
  return stream_to(access.rank).start(access);
}

Status MessageWindow::flush(int rank) { return complete(rank, true); }

Status MessageWindow::flush_local(int rank) { return complete(rank, false); }

// Waits only for the commands issued so far, since other threads may go on adding more.
Status MessageWindow::complete(int rank, bool at_target) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (const Status status = health(); !status.ok()) return status;
  std::vector<std::pair<const CommandStream*, CommandStream::Number>> awaited;
  const auto is_complete = [&](const CommandStream& stream, CommandStream::Number last) {
    return stream.has_released(last) && (!at_target || stream.confirmed() >= last);
  };
  const auto ask = [&](int target, const CommandStream& stream) {
    if (is_complete(stream, stream.issued())) return;
    awaited.emplace_back(&stream, stream.issued());
    if (at_target) stream_to(target).request_confirmation();
  };
  if (rank == every_rank) {
    for (const auto& [target, stream] : streams_) ask(target, stream);
  } else if (const auto found = streams_.find(rank); found != streams_.end()) {
    ask(rank, found->second);
  }
  if (awaited.empty()) poll_now_and_then();
  return wait_until([&] {
    while (!awaited.empty() && is_complete(*awaited.back().first, awaited.back().second))
      awaited.pop_back();
    return awaited.empty();
  });
}

Status MessageWindow::lock(int rank, LockMode mode) {
  if (const Status status = health(); !status.ok()) return status;
  if (rank == comm().rank()) {
    // Those who are waiting go first, or a loop that locks and looks would keep them out for good.
    comm().engine().progress();
    LockRequest request({&own_lock_, 1}, mode);
    bool is_taken = false;
    return wait_until([&] { return is_taken = is_taken || request.try_lock(); });
  }
  const CommandStream::Number request = request_lock(rank, mode);
  return wait_until([&, &stream = streams_.at(rank)] { return stream.confirmed() >= request; });
}

CommandStream::Number MessageWindow::request_lock(int rank, LockMode mode) {
  CommandStream& stream = stream_to(rank);
  stream.lock(mode);
  stream.request_confirmation();
  return stream.issued();
}

void MessageWindow::unlock(int rank, LockMode mode) {
  if (has_failed()) return;
  if (rank != comm().rank()) return stream_to(rank).unlock(mode);
  own_lock_.unlock(mode);
  if (!busy_servers_.empty()) comm().engine().progress();
}

Status MessageWindow::lock_all() {
  const Status status = lock(comm().rank(), LockMode::shared);
  if (status.ok()) lazy_locks_.emplace();
  return status;
}

Status MessageWindow::lock_before_access(int rank) {
  const auto [entry, is_new] = lazy_locks_->try_emplace(rank);
  if (is_new) entry->second = request_lock(rank, LockMode::shared);
  return wait_until([&stream = streams_.at(rank), request = entry->second] {
    return stream.confirmed() >= request;
  });
}

void MessageWindow::unlock_all() {
  const auto locked = std::exchange(lazy_locks_, std::nullopt).value();
  for (const auto& [rank, request] : locked) unlock(rank, LockMode::shared);
  unlock(comm().rank(), LockMode::shared);
}

CommandStream& MessageWindow::stream_to(int rank) {
  CommandStream& stream = streams_.try_emplace(rank, comm(), rank).first->second;
  if (!stream.is_linked()) busy_streams_.push_back(stream);
  return stream;
}

void MessageWindow::advance() {
  if (has_failed()) return static_cast<void>(health());
  // One origin's unlock may let another go on, and a send may bring in more messages.
  do {
    for (auto next = busy_streams_.begin(); next != busy_streams_.end();) {
      CommandStream& stream = *next++;
      stream.advance();
      if (stream.backlog() == 0) stream.unlink();
    }
  } while (serve());
}

bool MessageWindow::serve() {
  while (std::unique_ptr<UnexpectedMessage> batch = claim(comm(), {any_source, commands_tag})) {
    const int origin = batch->envelope.source;
    CommandServer& server = servers_.try_emplace(origin, comm(), origin, own_lock_).first->second;
    if (!server.is_linked()) busy_servers_.push_back(server);
    server.accept(std::move(batch));
  }
  bool any = false;
  for (auto next = busy_servers_.begin(); next != busy_servers_.end();) {
    CommandServer& server = *next++;
    any |= server.advance();
    if (server.is_idle()) server.unlink();
  }
  return any;
}

void MessageWindow::abandon(const Status& failure) {
  for (; !busy_streams_.empty(); busy_streams_.pop_front()) busy_streams_.front().abandon(failure);
  if (!servers_.empty()) servers_.clear();
}

}  // namespace tocsin::messaging::one_sided
