// Records on the board what a long wait is blocked on, for `tocsin status` and the path tests.
#include <algorithm>
#include <map>
#include <utility>

#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {

namespace {

using Kind = board::BlockedCall::Kind;

}  // namespace

// `visit` gets no peer for a wildcard receive, nor for a collective as a whole.
void Engine::for_each_operation(const std::function<void(Kind, std::optional<ProcessId>)>& visit) {
  for (const auto& [context_id, context] : matcher_.contexts()) {
    for (Context::Queues& queues : context->queues_) {
      for (const Receive& receive : queues.posted) {
        const MatchKey& from = receive.source();
        visit(from.match_class == MatchClass::point_to_point ? Kind::receive : Kind::collective,
              from.rank == any_source ? std::nullopt : std::optional(context->process_at(from)));
      }
    }
  }
  const bool in_collective =
      std::any_of(observers_.begin(), observers_.end(), std::mem_fn(&Observer::is_collective));
  if (in_collective) visit(Kind::collective, std::nullopt);
  for (const auto& [process, peer] : peers_) {
    if (peer.is_receiving()) visit(in_collective ? Kind::collective : Kind::receive, process);
    if (peer.is_sending()) visit(in_collective ? Kind::collective : Kind::send, process);
  }
}

void Engine::note_sleep(Instant now, Instant idle_since) {
  agent_client_->slot().blocked_since.store(idle_since, std::memory_order_relaxed);
  if (now - idle_since > long_wait) note_wait(coarse_now(), now - idle_since);
}

void Engine::note_wait_ended() {
  agent_client_->slot().blocked_since.store(Instant(), std::memory_order_relaxed);
  agent_client_->slot().wait.erase();
}

// The engine knows only the condition that it waits for, not the MPI call. So it reports the kind
// of outstanding operation that is the likeliest cause: programs often post receives far in
// advance, but seldom start collectives early.
void Engine::note_wait(Instant now, Duration so_far) {
  std::map<Kind, std::vector<ProcessId>> peers_by_kind;
  for_each_operation([&](Kind kind, std::optional<ProcessId> peer) {
    std::vector<ProcessId>& peers = peers_by_kind[kind];
    if (!peer || peers.size() == board::BlockedCallRecord::peers_max) return;
    if (std::ranges::count(peers, *peer) == 0) peers.push_back(*peer);
  });

  board::BlockedCall wait;
  for (const Kind kind : {Kind::send, Kind::receive, Kind::collective}) {  // The last one wins.
    if (peers_by_kind.contains(kind)) wait = {.kind = kind, .peers = peers_by_kind[kind]};
  }
  wait.milliseconds = so_far / 1ms;
  agent_client_->slot().wait.write(wait, now);
}

void Engine::note_call(Instant now, Duration so_far) {
  if (so_far < long_wait || now < next_call_note_) return;
  next_call_note_ = now + long_wait;

  std::map<NodeId, ProcessId> remote;
  bool has_operations = false;
  bool has_wildcard = false;
  for_each_operation([&](Kind kind, std::optional<ProcessId> peer) {
    has_operations = true;
    has_wildcard |= !peer && kind == Kind::receive;
    if (peer && peer->node != self_.node) remote.emplace(peer->node, *peer);
  });
  // A probe posts no operation, and nor does it wait for the agent.
  const bool is_probe = !has_operations && observers_.empty() && !is_finalizing_;
  board::BlockedCall call{.milliseconds = static_cast<std::uint64_t>(so_far / 1ms)};
  if (!has_wildcard && !is_probe && remote.size() <= board::BlockedCallRecord::peers_max) {
    if (remote.empty()) return agent_client_->slot().network_call.erase();
    for (const auto& [node, peer] : remote) call.peers.push_back(peer);
  }
  agent_client_->slot().network_call.write(call, now);
}

void Engine::note_failed_test() {
  const Instant now = coarse_now();
  if (now - std::exchange(last_failed_test_, now) > board::BlockedCallRecord::lifetime) {
    first_failed_test_ = now;
  }
  note_call(now, now - first_failed_test_);
}

}  // namespace tocsin::messaging
