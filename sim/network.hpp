#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "protocol/effects.hpp"
#include "protocol/paths/segment_count.hpp"
#include "sim/random.hpp"
#include "sim/scheduler.hpp"
#include "sim/tunnels.hpp"

namespace tocsin::sim {

// Applies to every link, in each direction. The defaults give a round trip of 1 to 2 ms.
struct Conditions {
  Duration delay = 500us;
  Duration jitter = 500us;  // Up to this much more, so packets overtake one another.
  double loss = 0;
  double duplication = 0;
  double straggling = 0;  // The share of packets that are up to `straggle_max` later still.
  Duration straggle_max = 1s;
};

using Nodes = std::vector<NodeId>;

// Which of the packets between two nodes a fault applies to.
struct PacketFilter {
  enum class Kind : std::uint8_t { all, udp, tcp, large, large_udp };
  Kind kind = Kind::all;
  // Below 1, a hash of the two addresses picks the paths, as equal-cost multipath routing does.
  double path_share = 1;
  bool hashes_ports = true;  // If so, each ephemeral port has a path of its own.
  std::uint64_t hash_seed = 0;
};

class SimulatedNetwork {
 public:
  // A machine's network interface.
  class Port {
   public:
    // How its kernel responds to a connection to the agent's port, and to a datagram.
    [[nodiscard]] virtual protocol::ProbeResult kernel_answer() const = 0;
    [[nodiscard]] virtual bool takes_datagrams() const = 0;
    [[nodiscard]] virtual bool is_running() const = 0;
    // Whether the machine was still alive at the scheduled time of a send.
    [[nodiscard]] virtual bool was_alive_at(Instant when) const = 0;
    virtual void on_datagram(Bytes bytes) = 0;
    virtual void on_port_unreachable(NodeId node) = 0;

   protected:
    ~Port() = default;
  };

  enum class CutId : std::uint64_t {};
  // Sees each datagram as it is sent. It returns true to keep it off the network.
  using Interceptor = std::function<bool(NodeId from, const protocol::Datagram&)>;
  using CountHandler = std::function<void(protocol::SegmentCount)>;

  SimulatedNetwork(Scheduler& scheduler, Random& random, const Conditions& conditions,
                   const Tunnels::Shape& tunnels)
      : scheduler_(scheduler), random_(random), conditions_(conditions), tunnels_(tunnels) {}

  // In the order of the nodes' indices.
  void attach(Port& port) { ports_.push_back(&port); }
  void send(NodeId from, Instant departure, protocol::Datagram datagram);
  // A TCP handshake. It ends as `silent` if no answer comes back in time.
  void probe(NodeId from, NodeId to, std::function<void(protocol::ProbeResult)> done);
  // A new TCP connection between two agents that carries full-sized segments both ways. Lost
  // packets are sent again. `on_end` is not called if it takes over `timeout`.
  void exchange(NodeId from, NodeId to, Duration timeout,
                std::function<void(bool is_intact)> on_end, CountHandler on_count = {});
  // Whether a record of 1 MiB, which is as long as 100 exchanges, would arrive corrupt.
  [[nodiscard]] bool corrupts_record(NodeId from, NodeId to);
  // Delivers arbitrary bytes at once, bypassing all cuts, as an attacker on the node's link could.
  void inject(NodeId to, Bytes bytes);

  void set_conditions(const Conditions& conditions) { conditions_ = conditions; }
  [[nodiscard]] const Conditions& conditions() const { return conditions_; }
  void intercept(Interceptor interceptor) { interceptors_.push_back(std::move(interceptor)); }

  // Loses that share of what `from` sends to `to`. The way back is not affected.
  CutId cut_one_way(const Nodes& from, const Nodes& to, double loss = 1, PacketFilter filter = {});
  // Loses that share of what passes between `side` and all other nodes, both ways.
  CutId cut_off(const Nodes& side, double loss = 1, PacketFilter filter = {});
  // Corrupts that share of the large TCP packets between `side` and all other nodes.
  CutId corrupt(const Nodes& side, double share);
  CutId corrupt_one_way(const Nodes& from, const Nodes& to, double share);
  // Delays every packet between `side` and the other nodes.
  CutId slow_down(const Nodes& side, Duration delay);
  // From now on the switch passes each node that many packets a second, from a drop-tail queue.
  void limit_ports(int packets_per_second, int queue_length, std::optional<NodeId> only = {});
  // How long a packet for the node would wait in that queue.
  [[nodiscard]] Duration queue_delay(NodeId node) const;
  void heal(CutId cut) { cuts_.erase(cut); }
  void heal_all() { cuts_.clear(); }
  [[nodiscard]] std::string describe_cut(CutId id) const;

 private:
  struct Cut {
    std::vector<bool> from;
    std::vector<bool> to;
    bool both_ways = false;
    double loss = 1;
    Duration delay{};
    PacketFilter filter;
    double corruption = 0;
  };
  struct PacketInfo {
    bool is_tcp = false;
    std::uint64_t port = 0;  // The ephemeral one, if there is one.
    bool is_large = false;
  };
  struct Exchange {
    NodeId from{};
    NodeId to{};
    Instant deadline;
    std::function<void(bool)> on_end;
    CountHandler on_count;
    std::uint64_t port = 0;
    int packets_delivered = 0;
    int retries = 0;  // Of the next packet.
    bool is_intact = true;
  };

  // How long one packet takes, or nothing if it is lost.
  [[nodiscard]] std::optional<Duration> transit(NodeId from, NodeId to, PacketInfo packet);
  [[nodiscard]] std::optional<Duration> enqueue(NodeId to, PacketInfo packet);
  [[nodiscard]] static bool applies(const Cut& cut, NodeId from, NodeId to, PacketInfo packet);
  [[nodiscard]] bool draw_corruption(NodeId from, NodeId to, PacketInfo packet);
  [[nodiscard]] bool draw_loss(NodeId from, NodeId to, PacketInfo packet);
  void count_segments(const Exchange& exchange, const CountHandler& on_count);
  void continue_exchange(Exchange exchange);
  [[nodiscard]] std::uint64_t next_port() { return ++ports_used_; }
  void carry(NodeId from, Instant departure, protocol::Datagram datagram);
  void carry_through_tunnels(NodeId from, Instant departure, Duration delay,
                             protocol::Datagram datagram);
  void deliver(NodeId from, protocol::Datagram datagram);
  [[nodiscard]] std::vector<bool> as_set(const Nodes& nodes) const;
  CutId add(Cut cut);

  Scheduler& scheduler_;
  Random& random_;
  Conditions conditions_;
  Tunnels tunnels_;
  std::vector<Port*> ports_;
  std::vector<Interceptor> interceptors_;
  std::map<CutId, Cut> cuts_;
  Duration time_per_packet_{};  // Zero unless the ports are limited.
  int queue_length_ = 0;
  std::optional<NodeId> only_limited_;
  std::map<NodeId, Instant> queues_empty_at_;
  std::uint64_t cuts_made_ = 0;
  std::uint64_t ports_used_ = 0;
};

}  // namespace tocsin::sim
