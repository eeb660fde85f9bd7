#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/agreement_types.hpp"
#include "base/death.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "protocol/agreement/agreements.hpp"
#include "protocol/announcement.hpp"
#include "protocol/context_ids/allocator.hpp"
#include "protocol/context_ids/tracker.hpp"
#include "protocol/counters.hpp"
#include "protocol/effects.hpp"
#include "protocol/flood.hpp"
#include "protocol/links/control_links.hpp"
#include "protocol/membership/applicant.hpp"
#include "protocol/membership/membership.hpp"
#include "protocol/message.hpp"
#include "protocol/overlay.hpp"
#include "protocol/path_keepalive.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// All of one node's protocols, as one state machine:
//
//   membership/    Paxos on views, evictions, admissions and the lease
//   detector/      heartbeats and suspicion
//   paths/         tests for gray failures, and whom to blame for them
//   flood.hpp      reliable broadcast of revokes and deaths, over overlay.hpp
//   agreement/     agree and shrink
//   context_ids/   allocation and reuse of context ids
//   links/         authenticated, reliable messages over UDP
//
// It has no socket, clock or thread, so an agent and the simulator drive the same code, in the same
// loop:
//
//   wait for input, or until next_deadline()
//   pass in everything that has arrived
//   flush(now, effects); store the saved state; send the datagrams; act on the events
//
// Inputs only change state. All their effects come out of the next flush, batched. Acting on an
// event may give further input, after which `next_deadline` is already due.
class Node final : private Flood::NoticeSender,
                   private agreement::AgreementHost,
                   private Membership::Host {
 public:
  // `secret` is the content of the job's key file. A node that has joined passes the views up to
  // the one that admitted it (see Applicant), and reports only later ones.
  Node(const Settings& settings, ByteView secret, Instant now,
       std::span<const ViewChange> history = {});
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  // Runs the timers that are due, and appends all pending effects to `out`.
  void flush(Instant now, Effects& out);
  // When `flush` must next be called if nothing arrives. It may be in the past.
  [[nodiscard]] Instant next_deadline() const;

  // From the network. Any bytes are safe; the sender is named inside, under the MAC.
  void on_datagram(Instant now, ByteView bytes);
  void on_port_unreachable(Instant now, NodeId node) { membership_.request_probe(now, node); }
  void on_probe_result(Instant now, NodeId node, ProbeResult result);
  void on_tcp_test_ended(Instant now, NodeId node, bool is_intact) {
    membership_.paths().on_tcp_test_ended(now, node, is_intact);
  }
  // Once for each TCP test that got as far as sending its block, whether or not it then ended.
  void on_segments_counted(Instant now, NodeId node, SegmentCount segments) {
    membership_.paths().on_segments_counted(now, node, segments);
  }
  // Data from `node` failed its checksum, so the path to it is to be tested.
  void on_corrupt_record(Instant now, NodeId node) {
    membership_.paths().on_corrupt_record(now, node);
  }

  // These are flooded to the whole job. Repeating a call sends nothing more.
  void revoke(ContextId group) { learn(group); }
  // For a local process, once its channel is drained. Implies `on_process_gone`.
  void report_death(const Death& death);
  // `process` may be on any node. Does nothing unless it is known to be dead.
  void invalidate_completed_collectives(ProcessId process);
  void announce(const Announcement& announcement) { learn(announcement); }

  // Delivers `payload` exactly once, unless either node is evicted first. Payloads to one node
  // arrive in order. `to` may be this node.
  void send(NodeId to, Bytes payload) { post(to, AgentPayload{std::move(payload)}); }

  // Context ids. A process reports the beginning and the end of each communicator creation, under a
  // request id that it chooses. From the end on, it holds the id of the group that it joined, if
  // any.
  void on_creation_began(ProcessId process, std::uint64_t request_id);
  void on_creation_ended(ProcessId process, std::uint64_t request_id,
                         std::optional<ContextId> joined);
  // Every member must already have begun the creation. Empty if all this node's ids are in use.
  [[nodiscard]] std::optional<ContextId> allocate_context_id(
      std::span<const ProcessId> members) override;
  [[nodiscard]] bool can_lend_context_id() const { return allocator_.can_lend(); }
  void release_context_id(ProcessId process, ContextId group) { tracker_.release(process, group); }
  // A local process has ended, for any reason. Releases its context ids.
  void on_process_gone(ProcessId process) { tracker_.on_process_gone(process); }
  void on_channels_drained();

  // Casts a local process's vote. `members` is the whole group, the same at every member.
  void agree(ProcessId process, const AgreementKey& key, const std::vector<ProcessId>& members,
             const Vote& vote);

  // Answers a machine that asks to be let in. The caller has authenticated the request.
  // `predecessor` is the last node that had the machine's address.
  [[nodiscard]] JoinReply on_join_request(Instant now, const JoinRequest& request,
                                          std::optional<NodeId> predecessor = {});
  // Asks to be evicted at once. Keep driving the node until `MustExit`, or for a short while.
  void leave();
  // Call about once a second for as long as a connection attempt or a data link to `node` makes no
  // progress. The path is then tested, and a node is evicted if it is to blame (see
  // paths/blame.hpp).
  void report_stalled_link(Instant now, NodeId node, Instant since);
  // Call it a few times a second. The paths that ranks wait on are tested too.
  void set_workload(Instant now, const Workload& workload);
  // What the node's port has received and sent in the last second, for anybody. Call it as often.
  void set_port_rate(Instant now, PortRate rate) { membership_.paths().set_port_rate(now, rate); }
  // Keep this up to date, so that the last copy of a checkpoint is not evicted.
  void set_inventory(checkpoints::Inventory inventory) {
    membership_.consensus().set_inventory(std::move(inventory));
  }
  // This node evicts nobody for a bad path until its store has stopped further commits. Ask a few
  // times a second, between flushes, and pass in the store's answer, or nothing after a thaw.
  [[nodiscard]] bool wants_commits_frozen() const { return membership_.wants_commits_frozen(); }
  void set_frozen_commits(std::optional<checkpoints::PossibleCommits> commits) {
    membership_.consensus().set_frozen_commits(std::move(commits));
  }

  [[nodiscard]] const Settings& settings() const { return settings_; }
  [[nodiscard]] std::uint32_t view() const { return membership_.view(); }
  // Also true of a seat that is still vacant in this view.
  [[nodiscard]] bool is_evicted(NodeId node) const { return !overlay_.contains(node); }
  [[nodiscard]] bool is_dead(ProcessId process) const override;
  [[nodiscard]] bool is_revoked(ContextId group) const { return flood_.facts().is_revoked(group); }
  [[nodiscard]] std::vector<Fact> facts() const { return flood_.facts().all(); }
  // Whether a local process may be using the group, going by the creations and releases reported.
  [[nodiscard]] bool may_be_in_use(ContextId group) const {
    return group.id < first_dynamic_context_id || tracker_.may_be_in_use(group);
  }
  [[nodiscard]] std::span<const NodeId> neighbors() const { return overlay_.neighbors(); }
  [[nodiscard]] std::vector<NodeId> suspects() const { return membership_.suspects(); }
  [[nodiscard]] std::optional<NetworkWait> network_wait(Instant now) const {
    return membership_.network_wait(now);
  }
  // How long a round trip to `peer` waits in queues. Zero unless the way there is congested.
  [[nodiscard]] Duration congestion(NodeId peer) const override { return links_.congestion(peer); }
  // Whether everything that this node has sent has been acknowledged.
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] const Counters& counters() const { return counters_; }
  // The number of records held on groups and processes, for checking that memory stays bounded.
  [[nodiscard]] std::size_t records_held() const;

 private:
  // A message that was sent in a view which this node has yet to learn of.
  struct FutureViewMessage {
    NodeId from{};
    std::uint32_t view = 0;
    ControlMessage message;
  };

  void receive(Instant now, NodeId from, Traffic traffic, std::optional<NodeId> relay);
  void dispatch(NodeId from, ControlMessage message);
  [[nodiscard]] bool is_well_formed(const Fact& fact) const;
  void learn(const Fact& fact) { learn(settings_.self, {fact, settings_.self}); }
  void learn(NodeId from, const Notice& notice);
  void enter_view(const ViewChanged& change) override;
  void record_seats(const ViewChange& change);
  void release_future_view_messages();
  void report(Event event) override;
  void stop(MustExit exit) override;

  // Reliably and in order, to any node.
  void post(NodeId to, ControlMessage message);
  void send_unreliably(NodeId to, const MembershipMessage& message) override;
  void expect_answer(Instant now, NodeId from) override;
  void send_probe(NodeId to, const LossProbe& probe) override { links_.send_probe(to, probe); }
  [[nodiscard]] Duration round_trip(NodeId peer) const override { return links_.round_trip(peer); }
  [[nodiscard]] Duration least_delay(NodeId peer) const override {
    return links_.least_delay(peer);
  }
  void run_local_exchanges();
  void send_keepalives(Instant now);
  [[nodiscard]] std::vector<NodeId> recovery_peers();
  void send_notice(std::span<const NodeId> to, const Fact& fact, NodeId origin) override;
  [[nodiscard]] std::size_t notice_backlog(NodeId to) const override;
  void send(NodeId to, const agreement::AgreementMessage& message) override { post(to, message); }
  void deliver(ProcessId voter, const AgreementKey& key, const Decision& decision) override;
  void notify_agreements_of_failures();

  Settings settings_;
  Counters counters_;
  ControlLinks links_;
  Overlay overlay_;
  Membership membership_;
  Flood flood_;
  ContextIdAllocator allocator_;
  ContextIdTracker tracker_;
  agreement::Agreements agreements_;

  std::vector<EvictionCause> eviction_causes_;  // By node.
  PathKeepalive keepalive_;
  bool is_leaving_ = false;
  bool has_stopped_ = false;
  bool has_new_failures_ = false;
  std::vector<FutureViewMessage> future_view_messages_;
  std::vector<ControlMessage> to_self_;
  std::vector<Event> events_;
};

}  // namespace tocsin::protocol
