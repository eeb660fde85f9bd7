#include "mpi/requests/detached_requests.hpp"

#include <algorithm>

#include "mpi/communicators/handles.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/processes/rendezvous.hpp"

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

RequestObject* DetachedRequests::first_pending(const Choice& is_chosen) {
  const auto found = std::ranges::find_if(requests_, [&](const auto& request) {
    if (request->operation()->done() || !is_chosen(request->comm())) return false;
    cancel_if_stalled(*request);
    return !request->operation()->done();
  });
  return found != requests_.end() ? found->get() : nullptr;
}

void DetachedRequests::complete(const Choice& is_chosen) {
  messaging::LastMessages& last_messages = rendezvous->last_messages;
  std::vector<ContextId> chosen;
  for (const auto& [id, context] : engine().contexts()) {
    auto* comm = dynamic_cast<messaging::Communicator*>(context);
    if (comm == nullptr || !comm->binding_state || !is_chosen(*comm)) continue;
    last_messages.finish(*comm);
    chosen.push_back(id);
  }
  // Any wait may destroy the request, once it is done, and its communicator with it.
  while (const RequestObject* request = first_pending(is_chosen)) {
    const auto is_over = [&] { return first_pending(is_chosen) != request; };
    const ContextId id = request->comm().context_id();
    const std::vector<ProcessId> partners = request->operation()->partners();
    for (const ProcessId partner : partners) {
      if (is_over()) break;
      last_messages.await(id, partner, is_over);
    }
    if (!partners.empty() && !is_over()) request->operation()->give_up();
    engine().wait_until(is_over);
  }
  for (const ContextId id : chosen) last_messages.forget(id);
  sweep();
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
