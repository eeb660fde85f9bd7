#include "protocol/node.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/overloaded.hpp"

namespace tocsin::protocol {

Node::Node(const Settings& settings, ByteView secret, Instant now,
           std::span<const ViewChange> history)
    : settings_(settings),
      links_(settings, secret, counters_),
      overlay_(settings, history),
      membership_(*this, settings, overlay_, now, history),
      flood_(settings.self, overlay_),
      allocator_(settings.self, {settings.node_count, settings.ranks_per_node}),
      agreements_(*this, settings.self,
                  settings.degree_limit.value_or(agreement::Agreements::default_fan_out)),
      eviction_causes_(settings.node_count),
      keepalive_(now, static_cast<double>(index_of(settings.self)) /
                          static_cast<double>(overlay_.node_count())) {
  for (const ViewChange& change : history) record_seats(change);
}

void Node::flush(Instant now, Effects& out) {
  if (!has_stopped_) {
    for (const auto& [peer, since] : links_.stuck_since(now - thresholds::suspicious_delay)) {
      membership_.paths().on_link_stalled(now, peer, since);
    }
    membership_.advance(now);
    if (const auto state = membership_.consensus().take_new_saved_state()) {
      out.saved_state = wire::encode(*state);
    }
  }
  if (!has_stopped_) {
    using enum Flood::Pace;
    flood_.flush(now, is_leaving_ ? at_once : links_.is_lossy(now) ? no_tree : tree_first, *this);
    notify_agreements_of_failures();
    run_local_exchanges();
    send_keepalives(now);
    links_.set_flood_degree(overlay_.neighbors().size());
    links_.flush(now, view(), out.datagrams, overlay_.neighbors());
  }
  std::ranges::move(events_, std::back_inserter(out.events));
  events_.clear();
}

Instant Node::next_deadline() const {
  // Not Instant::min(), from which a caller could not subtract.
  constexpr Instant at_once{};
  if (!events_.empty()) return at_once;
  if (has_stopped_) return Instant::max();
  if (!to_self_.empty()) return at_once;
  if (allocator_.has_reclaim_requests() || tracker_.has_returns()) return at_once;
  const Instant earliest =
      std::min({flood_.next_deadline(*this), links_.next_deadline(), membership_.next_deadline()});
  return std::max(earliest, at_once);
}

void Node::on_datagram(Instant now, ByteView bytes) {
  if (has_stopped_) return;
  std::optional<ControlPacket> packet = links_.open(bytes);
  if (!packet) return;

  if (packet->to != settings_.self) {
    if (!is_evicted(packet->from) && !is_evicted(packet->to)) links_.forward(packet->to, bytes);
  } else if (const auto* fence = std::get_if<Fence>(&packet->body)) {
    stop({ExitReason::evicted, fence->cause});
  } else if (is_evicted(packet->from)) {
    ++counters_.datagrams_fenced;
    links_.fence({packet->from, eviction_causes_[index_of(packet->from)]});
  } else if (const auto* proxy_leave = std::get_if<paxos::ProxyLeave>(&packet->body)) {
    if (proxy_leave->leave_notice.node != packet->from) return;
    membership_.consensus().on_proxy_leave(now, *proxy_leave);
  } else if (const auto* probe = std::get_if<LossProbe>(&packet->body)) {
    membership_.paths().on_probe(now, packet->from, *probe);
  } else {
    receive(now, packet->from, std::get<Traffic>(std::move(packet->body)), packet->relay);
  }
}

void Node::receive(Instant now, NodeId from, Traffic traffic, std::optional<NodeId> relay) {
  const std::optional<ReceivedMessages> received =
      links_.receive(now, from, std::move(traffic), relay);
  if (!received) return;
  membership_.consensus().on_contact(now, from, received->view);

  for (const Bytes& encoding : received->messages) {
    // One message may bring the view that evicts the sender of the next, or this node.
    if (has_stopped_ || is_evicted(from)) return;
    std::optional<ControlMessage> message = wire::decode<ControlMessage>(encoding);
    if (!message) {
      ++counters_.datagrams_rejected;
      continue;
    }
    if (const auto* for_membership = std::get_if<MembershipMessage>(&*message)) {
      membership_.on_message(now, from, *for_membership);
    } else if (received->view > view()) {
      // Views are delivered causally: a message takes effect only once we have entered the view
      // that it was sent in. The safety of agreement depends on this.
      future_view_messages_.push_back({from, received->view, std::move(*message)});
    } else {
      dispatch(from, std::move(*message));
    }
  }
}

void Node::dispatch(NodeId from, ControlMessage message) {
  std::visit(Overloaded{
                 [&](const Notice& notice) { learn(from, notice); },
                 [&](const ReclaimContextIds& reclaim) {
                   if (tracker_.on_reclaim_requests(from, reclaim.requests)) report(DrainWanted{});
                 },
                 [&](const ContextIdsReturned& returned) {
                   allocator_.on_returned(from, returned.context_ids);
                 },
                 [&](AgentPayload& sent) {
                   report(Received{from, std::move(sent.payload)});
                 },
                 [](const Keepalive&) {},
                 [](const MembershipMessage&) {},  // Handled in `receive`.
                 [&](const agreement::AgreementMessage& sent) {
                   notify_agreements_of_failures();
                   agreements_.on_message(from, sent);
                 },
             },
             message);
}

bool Node::is_well_formed(const Fact& fact) const {
  return std::visit(
      Overloaded{
          [&](ContextId group) {
            return group.id < allocator_.ranges().end() && !is_private(group);
          },
          [&](const Death& death) { return index_of(death.process.node) < overlay_.node_count(); },
          [](const Announcement&) { return true; },
      },
      fact);
}

void Node::learn(NodeId from, const Notice& notice) {
  const Fact& fact = notice.fact;
  if (has_stopped_ || !is_well_formed(fact)) return;
  if (index_of(notice.origin) >= overlay_.node_count()) return;
  const auto* death = std::get_if<Death>(&fact);
  if (death != nullptr && is_evicted(death->process.node)) return;
  if (!flood_.learn(from, fact, notice.origin)) return;
  has_new_failures_ |= death != nullptr;
  if (std::holds_alternative<Announcement>(fact)) ++counters_.announcements;

  std::visit(Overloaded{
                 [&](ContextId group) { report(Revoked{group}); },
                 [&](const Death& update) { report(Died{update}); },
                 [&](const Announcement& update) { report(Announced{update}); },
             },
             fact);
}

void Node::record_seats(const ViewChange& change) {
  links_.set_seat_count(overlay_.node_count());
  eviction_causes_.resize(overlay_.node_count());
  for (const auto& [node, cause] : change.evictions) eviction_causes_[index_of(node)] = cause;
}

void Node::enter_view(const ViewChanged& change) {
  const ViewChange step{change.evictions, change.admissions};
  overlay_.apply(step);
  record_seats(step);
  flood_.on_overlay_changed(overlay_);
  keepalive_.restart_soon();
  for (const auto& [node, cause] : change.evictions) {
    links_.close({node, cause});
    allocator_.on_evicted(node);
    // Some nodes may never receive this process's counts of completed collectives, so all nodes
    // must stop relying on them.
    for (const Death& death : flood_.forget_deaths_on(node)) {
      if (death.completed_collectives != CompletedCollectives{}) report(Died{{death.process}});
    }
  }
  report(change);
  has_new_failures_ = true;
  release_future_view_messages();
}

void Node::release_future_view_messages() {
  for (FutureViewMessage& deferred : std::exchange(future_view_messages_, {})) {
    if (is_evicted(deferred.from)) continue;
    if (deferred.view > view()) {
      future_view_messages_.push_back(std::move(deferred));
    } else {
      dispatch(deferred.from, std::move(deferred.message));
    }
  }
}

void Node::report(Event event) {
  if (!has_stopped_) events_.push_back(std::move(event));
}

void Node::stop(MustExit exit) {
  report(exit);
  has_stopped_ = true;
}

void Node::post(NodeId to, ControlMessage message) {
  if (to == settings_.self) {
    to_self_.push_back(std::move(message));
  } else if (!is_evicted(to)) {
    links_.send(to, DeliveryMode::ordered, wire::encode(message));
  }
}

void Node::send_unreliably(NodeId to, const MembershipMessage& message) {
  if (is_evicted(to)) return;
  links_.send(to, DeliveryMode::unreliable, wire::encode(ControlMessage{message}));
}

void Node::expect_answer(Instant now, NodeId from) {
  if (!is_evicted(from)) links_.expect_answer(now, from);
}

void Node::run_local_exchanges() {
  for (auto& [node, requests] : allocator_.take_reclaim_requests()) {
    post(node, ReclaimContextIds{std::move(requests)});
  }
  for (auto& [node, ids] : tracker_.take_returns()) post(node, ContextIdsReturned{std::move(ids)});
  while (!to_self_.empty()) {
    for (ControlMessage& message : std::exchange(to_self_, {})) {
      dispatch(settings_.self, std::move(message));
    }
  }
}

void Node::send_keepalives(Instant now) {
  if (keepalive_.wants_round(now)) keepalive_.begin_round(now, recovery_peers());
  for (const NodeId node : keepalive_.take_due(now)) {
    if (is_evicted(node)) continue;
    links_.send(node, DeliveryMode::unreliable, wire::encode(ControlMessage{Keepalive{}}));
  }
}

// The nodes, other than neighbors, that a job-wide shrink or a Paxos ballot would make us contact.
std::vector<NodeId> Node::recovery_peers() {
  const std::vector<NodeId>& members = membership_.consensus().log().members();
  std::vector<NodeId> peers = agreements_.tree_neighbors(members);
  if (members.size() <= PathKeepalive::proposer_peers_max) {
    const std::vector<NodeId>& proposers = membership_.consensus().preferred_proposers();
    const bool is_proposer = std::ranges::count(proposers, settings_.self) != 0;
    std::ranges::copy(is_proposer ? members : proposers, std::back_inserter(peers));
  }
  std::erase_if(peers, [this](NodeId node) {
    return node == settings_.self || std::ranges::binary_search(neighbors(), node);
  });
  return peers;
}

void Node::send_notice(std::span<const NodeId> to, const Fact& fact, NodeId origin) {
  if (std::holds_alternative<ContextId>(fact)) counters_.revoke_notices_sent += to.size();
  if (std::holds_alternative<Death>(fact)) counters_.death_notices_sent += to.size();
  const Bytes encoding = wire::encode(ControlMessage{Notice{fact, origin}});
  for (const NodeId node : to) links_.send(node, DeliveryMode::unordered, encoding);
}

std::size_t Node::notice_backlog(NodeId to) const { return links_.unordered_backlog(to); }

void Node::report_death(const Death& death) {
  on_process_gone(death.process);
  learn(death);
}

void Node::invalidate_completed_collectives(ProcessId process) {
  if (flood_.facts().is_dead(process)) learn(Death{process});
}

void Node::on_creation_began(ProcessId process, std::uint64_t request_id) {
  tracker_.on_creation_began(process, request_id);
}

void Node::on_creation_ended(ProcessId process, std::uint64_t request_id,
                             std::optional<ContextId> joined) {
  tracker_.on_creation_ended(process, request_id, joined);
}

std::optional<ContextId> Node::allocate_context_id(std::span<const ProcessId> members) {
  std::vector<ProcessId> present(members.begin(), members.end());
  std::erase_if(present, [this](ProcessId member) { return is_evicted(member.node); });
  return allocator_.allocate(std::move(present));
}

void Node::on_channels_drained() {
  if (tracker_.on_channels_drained()) report(DrainWanted{});
}

void Node::agree(ProcessId process, const AgreementKey& key, const std::vector<ProcessId>& members,
                 const Vote& vote) {
  if (has_stopped_) return;
  notify_agreements_of_failures();
  agreements_.on_vote(process, key, members, vote);
}

void Node::notify_agreements_of_failures() {
  if (std::exchange(has_new_failures_, false)) agreements_.on_failures();
}

void Node::deliver(ProcessId voter, const AgreementKey& key, const Decision& decision) {
  report(Decided{voter, key, decision});
}

void Node::on_probe_result(Instant now, NodeId node, ProbeResult result) {
  membership_.on_probe_result(now, node, result);
}

JoinReply Node::on_join_request(Instant now, const JoinRequest& request,
                                std::optional<NodeId> predecessor) {
  // The id shows that this is no replay of a request to an earlier job with the same key.
  if (request.job == settings_.job && request.has_caught_up && !is_leaving_)
    membership_.consensus().on_claim(now, {request.claim, predecessor});
  return reply_to(request, settings_.job, membership_.log());
}

void Node::leave() {
  is_leaving_ = true;
  membership_.consensus().leave();
}

void Node::report_stalled_link(Instant now, NodeId node, Instant since) {
  membership_.paths().on_link_stalled(now, node, since);
}

void Node::set_workload(Instant now, const Workload& workload) {
  membership_.paths().set_workload(now, workload);
  membership_.consensus().set_workload(workload);
}

bool Node::is_dead(ProcessId process) const {
  return is_evicted(process.node) || flood_.facts().is_dead(process);
}

bool Node::is_settled() const {
  return links_.is_settled() && flood_.next_deadline(*this) == Instant::max();
}

std::size_t Node::records_held() const {
  return flood_.facts().size() + allocator_.ids_used() + tracker_.size() +
         agreements_.records_held() + future_view_messages_.size();
}

}  // namespace tocsin::protocol
