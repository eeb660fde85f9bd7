#include "sim/network.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/paths/thresholds.hpp"

namespace tocsin::sim {
namespace {

using protocol::ProbeResult;

constexpr Duration probe_timeout = 1s;

// Datagrams of up to this size pass a port that drops large packets.
constexpr std::size_t small_size_max = 1000;

// The TCP handshake, a connect request and its reply, and then a full-sized segment each way.
constexpr int packets_in_handshake = 2;
constexpr int small_packets_in_exchange = 4;
constexpr int packets_in_exchange = 6;
constexpr Duration retransmit_timeout_min = 200ms;

// Spreads its input evenly from 0 to 1.
double uniform_hash(std::initializer_list<std::uint64_t> words) {
  std::uint64_t hash = 0;
  for (const std::uint64_t word : words) {
    for (int round = 0; round < 2; ++round) {
      hash = (hash + word + 1) * 0x9e3779b97f4a7c15;
      hash ^= hash >> 29;
    }
  }
  return static_cast<double>(hash >> 11) * 0x1p-53;
}

}  // namespace

void SimulatedNetwork::send(NodeId from, Instant departure, protocol::Datagram datagram) {
  for (const Interceptor& interceptor : interceptors_) {
    if (interceptor(from, datagram)) return;
  }
  if (random_.chance(conditions_.duplication)) carry(from, departure, datagram);
  carry(from, departure, std::move(datagram));
}

void SimulatedNetwork::carry(NodeId from, Instant departure, protocol::Datagram datagram) {
  const std::optional<Duration> delay =
      transit(from, datagram.to,
              {.port = datagram.from_new_port ? next_port() : 0,
               .is_large = datagram.bytes.size() > small_size_max});
  if (!delay) return;
  if (tunnels_.exist()) return carry_through_tunnels(from, departure, *delay, std::move(datagram));
  scheduler_.at(departure + *delay,
                [this, from, departure, carried = std::move(datagram)]() mutable {
                  if (ports_[index_of(from)]->was_alive_at(departure)) {
                    deliver(from, std::move(carried));
                  }
                });
}

void SimulatedNetwork::carry_through_tunnels(NodeId from, Instant departure, Duration delay,
                                             protocol::Datagram datagram) {
  const Instant ready = tunnels_.use_path(departure, from, datagram.to);
  const auto arrive = [this, from, carried = std::move(datagram)] {
    if (const std::optional<Instant> out = tunnels_.enter(scheduler_.now(), carried.to)) {
      scheduler_.at(*out, [this, from, carried] { deliver(from, carried); });
    }
  };
  scheduler_.at(ready, [this, from, departure, delay, arrive] {
    if (!ports_[index_of(from)]->was_alive_at(departure)) return;
    if (const std::optional<Instant> out = tunnels_.enter(scheduler_.now(), from)) {
      scheduler_.at(*out + delay, arrive);
    }
  });
}

void SimulatedNetwork::deliver(NodeId from, protocol::Datagram datagram) {
  const NodeId to = datagram.to;
  Port& port = *ports_[index_of(to)];
  if (port.takes_datagrams()) return port.on_datagram(std::move(datagram.bytes));
  if (port.kernel_answer() != ProbeResult::refused) return;
  if (const std::optional<Duration> delay = transit(to, from, {})) {
    scheduler_.after(*delay, [this, from, to] { ports_[index_of(from)]->on_port_unreachable(to); });
  }
}

void SimulatedNetwork::probe(NodeId from, NodeId to, std::function<void(ProbeResult)> done) {
  const Instant give_up = scheduler_.now() + probe_timeout;
  const PacketInfo packet{.is_tcp = true, .port = next_port()};
  const Duration there = transit(from, to, packet).value_or(probe_timeout);
  const Duration back = transit(to, from, packet).value_or(probe_timeout);
  if (there + back >= probe_timeout) {
    scheduler_.at(give_up, [done = std::move(done)] { done(ProbeResult::silent); });
    return;
  }
  scheduler_.after(there, [this, to, back, give_up, done = std::move(done)] {
    const ProbeResult answer = ports_[index_of(to)]->kernel_answer();
    scheduler_.at(answer == ProbeResult::silent ? give_up : scheduler_.now() + back,
                  [done, answer] { done(answer); });
  });
}

void SimulatedNetwork::exchange(NodeId from, NodeId to, Duration timeout,
                                std::function<void(bool)> on_end, CountHandler on_count) {
  continue_exchange(
      {from, to, scheduler_.now() + timeout, std::move(on_end), std::move(on_count), next_port()});
}

// The caller's one large packet stands for seven segments, which have time for three tries.
void SimulatedNetwork::count_segments(const Exchange& exchange, const CountHandler& on_count) {
  protocol::SegmentCount count;
  for (int segment = 0; segment < 7; ++segment) {
    ++count.sent;
    for (int tries = 1;
         tries < 3 && draw_loss(exchange.from, exchange.to, {true, exchange.port, true}); ++tries) {
      ++count.sent;
      ++count.lost;
    }
  }
  if (count.lost > 0) count.age = protocol::thresholds::segment_count_delay;
  scheduler_.after(count.age, [on_count, count] { on_count(count); });
}

bool SimulatedNetwork::draw_loss(NodeId from, NodeId to, PacketInfo packet) {
  const auto drops = [&](const auto& entry) {
    return applies(entry.second, from, to, packet) && random_.chance(entry.second.loss);
  };
  return std::ranges::any_of(cuts_, drops) || random_.chance(conditions_.loss);
}

bool SimulatedNetwork::corrupts_record(NodeId from, NodeId to) {
  for (int part = 0; part < 100; ++part) {
    if (draw_corruption(from, to, {.is_tcp = true, .is_large = true})) return true;
  }
  return false;
}

void SimulatedNetwork::continue_exchange(Exchange exchange) {
  if (scheduler_.now() > exchange.deadline) return;
  if (exchange.packets_delivered == packets_in_exchange) return exchange.on_end(exchange.is_intact);

  const bool is_outbound = exchange.packets_delivered % 2 == 0;
  const NodeId sender = is_outbound ? exchange.from : exchange.to;
  const NodeId receiver = is_outbound ? exchange.to : exchange.from;
  const PacketInfo packet{true, exchange.port,
                          exchange.packets_delivered >= small_packets_in_exchange};
  if (packet.is_large && exchange.on_count)
    count_segments(exchange, std::exchange(exchange.on_count, {}));
  std::optional<Duration> delay;
  if (ports_[index_of(sender)]->is_running()) delay = transit(sender, receiver, packet);
  if (delay) {
    ++exchange.packets_delivered;
    exchange.retries = 0;
    if (draw_corruption(sender, receiver, packet)) exchange.is_intact = false;
  } else if (exchange.packets_delivered < packets_in_handshake) {
    // An agent does not wait for a lost SYN to be retransmitted, but retries from another port.
    delay = retransmit_timeout_min;
    exchange.port = next_port();
    exchange.packets_delivered = 0;
  } else {
    const Duration round_trip = 2 * (conditions_.delay + conditions_.jitter);
    delay = (retransmit_timeout_min + round_trip) * (1 << exchange.retries++);
  }
  scheduler_.after(*delay, [this, next = std::move(exchange)] { continue_exchange(next); });
}

bool SimulatedNetwork::draw_corruption(NodeId from, NodeId to, PacketInfo packet) {
  return std::ranges::any_of(cuts_, [&](const auto& entry) {
    const Cut& cut = entry.second;
    return cut.corruption > 0 && applies(cut, from, to, packet) && random_.chance(cut.corruption);
  });
}

SimulatedNetwork::CutId SimulatedNetwork::corrupt(const Nodes& side, double share) {
  const CutId cut = cut_off(side, 0, {PacketFilter::Kind::large});
  cuts_.at(cut).corruption = share;
  return cut;
}

SimulatedNetwork::CutId SimulatedNetwork::corrupt_one_way(const Nodes& from, const Nodes& to,
                                                          double share) {
  const CutId cut = cut_one_way(from, to, 0, {PacketFilter::Kind::large});
  cuts_.at(cut).corruption = share;
  return cut;
}

void SimulatedNetwork::inject(NodeId to, Bytes bytes) {
  Port& port = *ports_[index_of(to)];
  if (port.takes_datagrams()) port.on_datagram(std::move(bytes));
}

bool SimulatedNetwork::applies(const Cut& cut, NodeId from, NodeId to, PacketInfo packet) {
  // The last element stands for all the nodes that have joined since the cut was made.
  const auto has = [](const std::vector<bool>& set, NodeId node) -> bool {
    return set[std::min(index_of(node), set.size() - 1)];
  };
  const bool crosses = (has(cut.from, from) && has(cut.to, to)) ||
                       (cut.both_ways && has(cut.from, to) && has(cut.to, from));
  if (!crosses) return false;
  using enum PacketFilter::Kind;
  const PacketFilter& filter = cut.filter;
  const bool matches =
      filter.kind == all || filter.kind == (packet.is_tcp ? tcp : udp) ||
      (packet.is_large && (filter.kind == large || (filter.kind == large_udp && !packet.is_tcp)));
  if (!matches || filter.path_share >= 1) return matches;
  return uniform_hash({filter.hash_seed, index_of(from), index_of(to),
                       filter.hashes_ports ? packet.port : 0}) < filter.path_share;
}

std::optional<Duration> SimulatedNetwork::transit(NodeId from, NodeId to, PacketInfo packet) {
  Duration delay = conditions_.delay;
  for (const auto& [id, cut] : cuts_) {
    if (!applies(cut, from, to, packet)) continue;
    if (random_.chance(cut.loss)) return std::nullopt;
    delay += cut.delay;
  }
  if (random_.chance(conditions_.loss)) return std::nullopt;
  delay += random_.up_to(conditions_.jitter);
  if (random_.chance(conditions_.straggling)) delay += random_.up_to(conditions_.straggle_max);
  const std::optional<Duration> queued = enqueue(to, packet);
  return queued ? std::optional(delay + *queued) : std::nullopt;
}

void SimulatedNetwork::limit_ports(int packets_per_second, int queue_length,
                                   std::optional<NodeId> only) {
  only_limited_ = only;
  time_per_packet_ = Duration(1s) / packets_per_second;
  queue_length_ = queue_length;
}

Duration SimulatedNetwork::queue_delay(NodeId node) const {
  const auto found = queues_empty_at_.find(node);
  if (found == queues_empty_at_.end()) return 0s;
  return std::max<Duration>(found->second - scheduler_.now(), 0s);
}

std::optional<Duration> SimulatedNetwork::enqueue(NodeId to, PacketInfo packet) {
  if (time_per_packet_ == 0s || to != only_limited_.value_or(to)) return 0s;
  const Duration ahead = queue_delay(to);
  if (ahead >= queue_length_ * time_per_packet_) return std::nullopt;
  // A step of a TCP exchange stands for several packets: full segments and their acknowledgements,
  // or the SYNs that an agent sends while it waits, from 20 ms on and at doubling intervals.
  const auto syns = static_cast<int>(std::bit_width(static_cast<unsigned>(ahead / 20ms + 1)));
  const int count = !packet.is_tcp ? 1 : packet.is_large ? 10 : 1 + syns;
  const Duration delay = ahead + count * time_per_packet_;
  queues_empty_at_[to] = scheduler_.now() + delay;
  return delay;
}

SimulatedNetwork::CutId SimulatedNetwork::cut_one_way(const Nodes& from, const Nodes& to,
                                                      double loss, PacketFilter filter) {
  return add({.from = as_set(from), .to = as_set(to), .loss = loss, .filter = filter});
}

SimulatedNetwork::CutId SimulatedNetwork::cut_off(const Nodes& side, double loss,
                                                  PacketFilter filter) {
  Cut cut{
      .from = as_set(side), .to = as_set(side), .both_ways = true, .loss = loss, .filter = filter};
  cut.to.flip();
  return add(std::move(cut));
}

SimulatedNetwork::CutId SimulatedNetwork::slow_down(const Nodes& side, Duration delay) {
  const CutId id = cut_off(side, 0);
  cuts_.at(id).delay = delay;
  return id;
}

std::string SimulatedNetwork::describe_cut(CutId id) const {
  const auto list = [](const std::vector<bool>& set) {
    std::string text;
    for (std::size_t index = 0; index < set.size(); ++index) {
      if (set[index]) text += fmt::format(" {}", index);
    }
    return text;
  };
  const Cut& cut = cuts_.at(id);
  return fmt::format("loss {} from{} to{}{}", cut.loss, list(cut.from), list(cut.to),
                     cut.both_ways ? " and back" : "");
}

std::vector<bool> SimulatedNetwork::as_set(const Nodes& nodes) const {
  std::vector<bool> set(ports_.size() + 1);
  for (const NodeId node : nodes) set[index_of(node)] = true;
  return set;
}

SimulatedNetwork::CutId SimulatedNetwork::add(Cut cut) {
  const CutId id{cuts_made_++};
  cuts_.emplace(id, std::move(cut));
  return id;
}

}  // namespace tocsin::sim
