#include "sim/network.hpp"

#include <fmt/format.h>

#include <utility>

namespace tocsin::sim {
namespace {

using protocol::ProbeResult;

constexpr Duration probe_timeout = 1s;

}  // namespace

void Network::send(NodeId from, Instant departure, protocol::Datagram datagram) {
  for (const Interceptor& interceptor : interceptors_) {
    if (interceptor(from, datagram)) return;
  }
  if (random_.chance(conditions_.duplication)) carry(from, departure, datagram);
  carry(from, departure, std::move(datagram));
}

void Network::carry(NodeId from, Instant departure, protocol::Datagram datagram) {
  const std::optional<Duration> delay = transit(from, datagram.to);
  if (!delay) return;
  if (tunnels_.exist()) return carry_through_tunnels(from, departure, *delay, std::move(datagram));
  scheduler_.at(departure + *delay,
                [this, from, departure, carried = std::move(datagram)]() mutable {
                  if (ports_[index_of(from)]->was_alive_at(departure)) {
                    deliver(from, std::move(carried));
                  }
                });
}

void Network::carry_through_tunnels(NodeId from, Instant departure, Duration delay,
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

void Network::deliver(NodeId from, protocol::Datagram datagram) {
  const NodeId to = datagram.to;
  Port& port = *ports_[index_of(to)];
  if (port.takes_datagrams()) return port.on_datagram(std::move(datagram.bytes));
  if (port.kernel_answer() != ProbeResult::refused) return;
  if (const std::optional<Duration> delay = transit(to, from)) {
    scheduler_.after(*delay, [this, from, to] { ports_[index_of(from)]->on_port_unreachable(to); });
  }
}

void Network::probe(NodeId from, NodeId to, std::function<void(ProbeResult)> done) {
  const Instant give_up = scheduler_.now() + probe_timeout;
  const Duration there = transit(from, to).value_or(probe_timeout);
  const Duration back = transit(to, from).value_or(probe_timeout);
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

void Network::inject(NodeId to, Bytes bytes) {
  Port& port = *ports_[index_of(to)];
  if (port.takes_datagrams()) port.on_datagram(std::move(bytes));
}

std::optional<Duration> Network::transit(NodeId from, NodeId to) {
  for (const auto& [id, cut] : cuts_) {
    const bool crosses = (cut.from[index_of(from)] && cut.to[index_of(to)]) ||
                         (cut.both_ways && cut.from[index_of(to)] && cut.to[index_of(from)]);
    if (crosses && random_.chance(cut.loss)) return std::nullopt;
  }
  if (random_.chance(conditions_.loss)) return std::nullopt;
  Duration delay = conditions_.delay + random_.up_to(conditions_.jitter);
  if (random_.chance(conditions_.straggling)) delay += random_.up_to(conditions_.straggle_max);
  return delay;
}

Network::CutId Network::cut_one_way(const Nodes& from, const Nodes& to, double loss) {
  return add({.from = as_set(from), .to = as_set(to), .loss = loss});
}

Network::CutId Network::cut_off(const Nodes& side, double loss) {
  Cut cut{.from = as_set(side), .to = as_set(side), .both_ways = true, .loss = loss};
  cut.to.flip();
  return add(std::move(cut));
}

std::string Network::describe_cut(CutId id) const {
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

std::vector<bool> Network::as_set(const Nodes& nodes) const {
  std::vector<bool> set(ports_.size());
  for (const NodeId node : nodes) set[index_of(node)] = true;
  return set;
}

Network::CutId Network::add(Cut cut) {
  const CutId id{cuts_made_++};
  cuts_.emplace(id, std::move(cut));
  return id;
}

}  // namespace tocsin::sim
