// The outputs of protocol::Node, which its driver (an agent or the simulator) carries out.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/agreement_types.hpp"
#include "base/death.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "protocol/announcement.hpp"

namespace tocsin::protocol {

// May be lost, repeated or reordered on the way.
struct Datagram {
  NodeId to{};
  Bytes bytes;
  bool from_new_port = false;  // Send it from an ephemeral port, so that it may take another route.
};

// Reported once per context id, at the origin too. The group may not have been created here yet.
struct Revoked {
  ContextId group;
};

// Reported at the process's own node too, and a second time if its counts of completed collectives
// are invalidated.
struct Died {
  Death death;
};

// Reported at the origin too, and again whenever a lexicographically smaller payload replaces it.
struct Announced {
  Announcement announcement;
};

// What another agent passed to `Node::send`.
struct Received {
  NodeId from{};
  Bytes payload;
};

enum class EvictionCause : std::uint8_t {
  left,          // The node sent a leave notice.
  refused,       // The agent is dead: its port refuses connections, or its supervisor reports it.
  silent,        // Nothing answers.
  frozen,        // Its kernel answers, but the agent has not for the stall timeout.
  unreachable,   // A data link to it could not be restored.
  port_blocked,  // It answers datagrams, but TCP or full-sized packets do not pass its port.
  port_lossy,    // Its port loses a large share of all packets.
  port_corrupting,  // Its port keeps changing bytes, in packets whose TCP checksums still fit.
};

// The node has killed its processes, or they have died with its agent.
[[nodiscard]] inline bool proves_processes_gone(EvictionCause cause) {
  return cause == EvictionCause::left || cause == EvictionCause::refused;
}
[[nodiscard]] inline bool is_silence(EvictionCause cause) {
  return cause == EvictionCause::silent || cause == EvictionCause::frozen;
}

struct Eviction {
  NodeId node{};
  EvictionCause cause = EvictionCause::silent;

  friend bool operator==(const Eviction&, const Eviction&) = default;
  static auto fields(auto& self) { return std::tie(self.node, self.cause); }
};

// A machine's request for a seat. The protocols pass on its name and address without reading them.
struct SeatClaim {
  static constexpr std::size_t name_size_max = 80;
  static constexpr std::size_t address_size_max = 28;  // Of a sockaddr_in6.

  // Drawn at random and kept only in memory, so that a restarted agent can never take a seat in
  // which it may have voted before.
  std::uint64_t nonce = 0;
  std::string name;
  Bytes address;

  [[nodiscard]] bool is_well_formed() const {
    return name.size() <= name_size_max && address.size() <= address_size_max;
  }
  friend bool operator==(const SeatClaim&, const SeatClaim&) = default;
  static auto fields(auto& self) { return std::tie(self.nonce, self.name, self.address); }
};

struct Admission {
  NodeId node{};
  SeatClaim claim;

  friend bool operator==(const Admission&, const Admission&) = default;
  static auto fields(auto& self) { return std::tie(self.node, self.claim); }
};

// Every node reports the same views in the same order. All processes on an evicted node count as
// dead.
struct ViewChanged {
  std::uint32_t view = 0;  // A job starts in view 0, which is not reported.
  std::vector<Eviction> evictions;
  std::vector<Admission> admissions;
};

// For the event log only: suspicion has no effect on the program.
struct SuspicionChanged {
  NodeId node{};
  bool suspected = false;
};

// Local ranks may run until then. A time in the past gives up the lease, which must take effect
// before the datagrams of the same flush are sent.
struct LeaseChanged {
  Instant until;
};

// Try a TCP connection to that node's port, and answer with `Node::on_probe_result`.
struct ProbeWanted {
  NodeId node{};
};

enum class ProbeResult : std::uint8_t { accepted, refused, silent };

// Connect to that node's agent, and exchange full-sized TCP segments with it. If they arrive within
// `thresholds::tcp_test_timeout`, call `Node::on_tcp_test_ended`.
struct TcpTestWanted {
  NodeId node{};
};

// Until then, the node's ranks and its checkpoint server must give the network no more data (see
// paths/traffic_hold.hpp). A time in the past ends a hold early.
struct TrafficHeld {
  Instant until;
};

// A data link to a live node has been stalled for the outage timeout, and no node could be evicted
// for it. End the job.
struct OutageTimedOut {
  NodeId peer{};
};

// Pass in all requests that local processes have already sent, then call
// `Node::on_channels_drained`.
struct DrainWanted {};

// The answer to one call of `Node::agree`.
struct Decided {
  ProcessId process;
  AgreementKey key;
  Decision decision;
};

enum class ExitReason : std::uint8_t { evicted, no_majority };

// Kill the local processes and exit. The node does nothing further.
struct MustExit {
  ExitReason reason = ExitReason::evicted;
  EvictionCause cause = EvictionCause::silent;  // Why it was evicted, if it was.
  bool have_others_restarted = false;           // So it has not waited for the outage timeout.
};

using Event = std::variant<Revoked, Died, Announced, Received, ViewChanged, SuspicionChanged,
                           LeaseChanged, ProbeWanted, TcpTestWanted, TrafficHeld, OutageTimedOut,
                           DrainWanted, Decided, MustExit>;

// The network condition that this node is waiting on, for reporting long waits.
struct NetworkWait {
  enum class Kind : std::uint8_t {
    majority,
    silent_node,  // A neighbor does not answer, and has not been evicted yet.
    data_link,
    network,  // The same, and most paths from this node are bad.
    holders,  // Nodes that do not answer are not evicted, since the checkpoint would go with them.
  };
  Kind kind = Kind::majority;
  NodeId peer{};  // The silent node, or the far end of the data link.
  Instant since;
  std::vector<NodeId> holders;

  // Until it ends, the job can neither save a checkpoint nor agree on anything.
  [[nodiscard]] bool stops_the_job() const {
    return kind == Kind::majority || kind == Kind::holders;
  }
};

struct Effects {
  // The Paxos acceptor's state, if it has changed. Store it where it will outlive the agent before
  // sending the datagrams, since they may carry the promises and votes that it records. If the
  // agent dies, give the latest to a LeaveProxy.
  Bytes saved_state;
  std::vector<Datagram> datagrams;  // Send these next: other nodes are waiting for them.
  std::vector<Event> events;        // Act on these in order.
};

}  // namespace tocsin::protocol
