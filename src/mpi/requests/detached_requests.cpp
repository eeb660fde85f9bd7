#include "mpi/requests/detached_requests.hpp"

#include <algorithm>

#include "messaging/spawn/disconnection.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/environment/process.hpp"

namespace tocsin::mpi {
namespace {

// If a fault has ended the request, its communicator remembers that.
bool retire_if_over(const std::unique_ptr<RequestObject>& request) {
  if (request->operation() == nullptr) return true;
  if (!request->operation()->done()) return false;
  messaging::Status& dropped = metadata(request->comm()).dropped;
  if (dropped.ok() && request->operation()->status().is_fault())
    dropped = request->operation()->status();
  return true;
}

// A receive from any source may be waiting for a process that has died.
void cancel_if_stalled(RequestObject& request) {
  const ProcessId* dead = request.operation()->stalled_by();
  if (dead == nullptr) return;
  metadata(request.comm()).dropped = messaging::Status::death_of(*dead);
  request.operation()->cancel();
}

}  // namespace

void DetachedRequests::adopt(std::unique_ptr<RequestObject> request) {
  if (retire_if_over(request)) return;
  if (requests_.size() > 2 * left_by_sweep_) sweep();
  requests_.push_back(std::move(request));
  if (!is_linked()) engine().add(*this);
}

void DetachedRequests::sweep() {
  std::erase_if(requests_, retire_if_over);
  left_by_sweep_ = requests_.size();
}

void DetachedRequests::complete(
    const std::function<bool(const messaging::Communicator&)>& is_chosen) {
  engine().wait_until([&] {
    return std::ranges::all_of(requests_, [&](const auto& request) {
      if (request->operation()->done() || !is_chosen(request->comm())) return true;
      cancel_if_stalled(*request);
      return request->operation()->done();
    });
  });
  sweep();
}

void DetachedRequests::cancel_unmatched(messaging::Communicator& comm) {
  const auto is_pending = [&](const auto& request) {
    return !request->operation()->done() && &request->comm() == &comm;
  };
  if (!await_last_messages(comm, std::ranges::any_of(requests_, is_pending))) return;
  for (const auto& request : requests_) {
    if (is_pending(request)) request->operation()->cancel();
  }
}

void DetachedRequests::advance() {
  while (!requests_.empty() && retire_if_over(requests_.front())) requests_.pop_front();
  left_by_sweep_ = std::min(left_by_sweep_, requests_.size());
  if (requests_.empty()) unlink();
}

DetachedRequests& detached_requests() {
  static auto& all = *new DetachedRequests;  // Never destroyed, like the engine.
  return all;
}

void complete_detached_requests(messaging::SessionId session) {
  detached_requests().complete([&](const auto& comm) { return metadata(comm).session == session; });
}

}  // namespace tocsin::mpi
