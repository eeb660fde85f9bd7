// How the engine handles what the agent posts on the board: revokes, failures and the lease.
#include <algorithm>
#include <vector>

#include "base/scoped_value.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {

// Nothing signals a dlopen, so newly loaded libraries are looked for once per tick of the coarse
// clock.
void Engine::on_tick(Instant now) {
  last_tick_ = now;
  agent_client_->report_loaded_code();
  agent_client_->await_lease();
}

void Engine::read_board_events() {
  const ScopedValue scope(in_callback_, true);
  generation_seen_ = agent_client_->board().event_generation();
  const std::span<const board::FailureRecord> failures =
      agent_client_->board().failures().subspan(failures_seen_);
  failures_seen_ += failures.size();
  if (!failures.empty()) read_failures(failures);

  // Collected by id, because one context's callback may destroy another context.
  std::vector<ContextId> revoked;
  for (const auto& [context_id, context] : matcher_.contexts()) {
    if (!context->revoked_ && is_revoked_on_board(context_id)) revoked.push_back(context_id);
  }
  for (const ContextId context_id : revoked) {
    if (Context* context = matcher_.context(context_id)) revoke_locally(*context);
  }
}

void Engine::read_failures(std::span<const board::FailureRecord> failures) {
  // The dead process may have sent a last message on a link whose LinkOpened is still unread.
  if (agent_client_->has_replies()) read_replies();
  const std::size_t known_before = failed_set_.count();
  for (const board::FailureRecord& failure : failures) {
    failure.has_departed ? on_departure(failure.death.process) : failed_set_.add(failure);
  }
  if (std::ranges::all_of(failures, &board::FailureRecord::has_departed)) return;
  wait_policy_.on_death(Clock::now());
  std::vector<Peer*> dead_peers;
  for (auto& [process, peer] : peers_) {
    if (is_dead(process)) dead_peers.push_back(&peer);
  }
  for (Peer* dead : dead_peers) close_peer(*dead);

  // Update every context before calling any callback, so that none sees a failure half applied.
  std::vector<std::pair<ContextId, ProcessId>> member_failures;
  for (const auto& [context_id, context] : matcher_.contexts()) {
    const std::vector<ProcessId> failed = failed_set_.dead_among(context->members(), known_before);
    if (failed.empty()) continue;
    for (const ProcessId process : failed) {
      context->failed_.push_back(process);
      member_failures.emplace_back(context_id, process);
    }
    Matcher::on_members_failed(*context);
  }
  for (const auto& [context_id, process] : member_failures) {
    if (Context* context = matcher_.context(context_id)) context->on_member_failed(process);
  }
  notify_observers([](Observer& observer) { observer.on_deaths(); });
}

// Only a collective that the process had finished can still involve it.
void Engine::on_departure(ProcessId process) {
  departed_.insert(process);
  connections_.forget({&process, 1});
  std::vector<ContextId> shared;
  for (const auto& [context_id, context] : matcher_.contexts()) {
    const bool is_member = std::ranges::count(context->members(), process) > 0;
    if (is_member && !context->revoked_ && !is_revoked_on_board(context_id) &&
        !is_private(context_id))
      shared.push_back(context_id);
  }
  for (const ContextId context_id : shared) {
    if (Context* context = matcher_.context(context_id)) fail_transfers(*context);
  }
  if (Peer* gone = find_peer(process)) close_peer(*gone);
}

// Delivers what had arrived from a dead process, fails its other transfers, and closes the link.
void Engine::close_peer(Peer& dead) {
  dead.link().receive();
  dead.complete_transmitted();
  dead.fail(Status::death_of(dead.process()));
  peers_.erase(dead.process());
  recent_peers_ = {};
}

void Engine::drop_messages_from(ProcessId process) {
  if (!is_dead(process)) return;
  matcher_.drop_messages_from(process);
  told_of_.insert(process);
}

bool Engine::is_revoked_on_board(ContextId context_id) const {
  return !is_private(context_id) && agent_client_->board().is_revoked(context_id);
}

void Engine::revoke(Context& context) {
  if (context.revoked_) return;
  if (!is_private(context.context_id())) agent_client_->revoke(context.context_id());
  revoke_locally(context);
}

void Engine::revoke_locally(Context& context) {
  const ScopedValue scope(in_callback_, true);
  if (context.revoked_) return;
  fail_transfers(context);
  context.on_revoked();
}

void Engine::fail_transfers(Context& context) {
  context.revoked_ = true;
  matcher_.on_revoked(context);
  for (auto& [process, peer] : peers_) peer.fail(Status::revocation(), context.context_id());
}

}  // namespace tocsin::messaging
