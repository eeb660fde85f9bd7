#include "sim/cluster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "base/error.hpp"
#include "sim/describe.hpp"
#include "sim/progress.hpp"

namespace tocsin::sim {

Cluster::Cluster(const Options& options)
    : options_(options),
      random_(options.seed),
      network_(scheduler_, random_, options.network, options.tunnels),
      checker_(*this) {
  protocol::Settings settings = options.protocol;
  settings.job = JobId{random_.bits()};
  settings.node_count = options.nodes;
  settings_ = settings;
  for (std::size_t index = 0; index < options.nodes; ++index) {
    settings.self = node_at(index);
    network_.attach(machines_.emplace_back(*this, settings));
    for (std::uint32_t serial = 0; serial < options.ranks_per_node; ++serial) {
      ranks_.emplace_back(*this, ProcessId{.node = settings.self, .serial = serial});
    }
  }
}

void Cluster::run_for(Duration duration) {
  const Instant end = now() + duration;
  while (scheduler_.step(end)) continue;
}

bool Cluster::run_until(const Condition& condition, Duration limit) {
  const Instant end = now() + limit;
  has_events_ = true;
  do {
    if (std::exchange(has_events_, false) && condition(*this)) return true;
  } while (scheduler_.step(end));
  return condition(*this);
}

void Cluster::settle(Duration limit, const Condition& also_done) {
  network_.heal_all();
  network_.set_conditions({});
  for (Machine& machine : machines_) machine.resume();

  constexpr Duration check_interval = 50ms;
  const Instant end = now() + limit;
  for (;;) {
    run_for(check_interval);
    const std::optional<UnfinishedWork> work = find_unfinished_work(*this);
    if (!work && (!also_done || also_done(*this))) return;
    if (now() < end) continue;
    if (work) fail(work->node, "long after the last fault, " + work->what);
    fail(NodeId{}, "long after the last fault, the workload has not finished");
  }
}

ContextId Cluster::create_group(const Members& members) {
  std::vector<Rank::RequestId> request_ids;
  for (const ProcessId member : members) request_ids.push_back(rank(member).begin_creation());

  std::optional<ContextId> group;
  rank(members.front()).request_context_id(members, [&](ContextId allocated) {
    group = allocated;
  });
  const Instant end = now() + 60s;
  while (!group && scheduler_.step(end)) continue;
  TOCSIN_ASSERT(group);

  for (std::size_t index = 0; index < members.size(); ++index) {
    rank(members[index]).end_creation(request_ids[index], group);
  }
  return *group;
}

void Cluster::free_group(ContextId group) {
  for (Rank& member : ranks_) {
    if (member.holds(group)) member.free(group);
  }
}

std::shared_ptr<const std::optional<NodeId>> Cluster::join(Duration lifetime,
                                                           std::optional<NodeId> predecessor) {
  const protocol::SeatClaim claim{random_.bits(), "newcomer.example", Bytes(16)};
  const auto joiner =
      std::make_shared<Joiner>(Joiner{{options_.nodes, claim}, now() + lifetime, predecessor});
  ask_to_join(joiners_[claim.nonce] = joiner);
  return {joiner, &joiner->seat};
}

void Cluster::ask_to_join(const std::shared_ptr<Joiner>& joiner) {
  const protocol::SeatClaim& claim = joiner->applicant.request().claim;
  if (!joiner->seat && now() < joiner->gives_up) {
    if (const Nodes live = live_nodes(); !live.empty())
      send_join_request(joiner, random_.pick(live));
    return scheduler_.after(protocol::Applicant::request_interval,
                            [=, this] { ask_to_join(joiner); });
  }
  joiners_.erase(claim.nonce);
  if (joiner->seat) return;
  for (const protocol::ViewChange& change : views_) {
    for (const protocol::Admission& admission : change.admissions) {
      if (admission.claim == claim) machine(admission.node).power_off();
    }
  }
}

void Cluster::send_join_request(const std::shared_ptr<Joiner>& joiner, NodeId member) {
  const auto on_reply = [=, this](const protocol::JoinReply& reply) {
    if (now() >= joiner->gives_up || !joiner->applicant.on_reply(reply)) return;
    joiner->applicant.seat() ? take_seat(*joiner) : send_join_request(joiner, member);
  };
  transmit([=, this, request = joiner->applicant.request()] {
    machine(member).submit([=, this](protocol::Node& node, Instant local_time) {
      transmit(std::bind_front(on_reply,
                               node.on_join_request(local_time, request, joiner->predecessor)));
    });
  });
}

void Cluster::transmit(std::function<void()> arrive) {
  const Conditions& conditions = network_.conditions();
  if (!random_.chance(conditions.loss))
    scheduler_.after(conditions.delay + random_.up_to(conditions.jitter), std::move(arrive));
}

void Cluster::take_seat(Joiner& joiner) {
  const std::vector<protocol::ViewChange> copied = joiner.applicant.log().changes();
  if (std::ranges::mismatch(copied, views_).in1 != copied.end())
    fail(NodeId{}, "a machine has taken a seat from a log that no member has");
  joiner.seat = joiner.applicant.seat();
  machine(*joiner.seat).resume();
  has_events_ = true;
}

void Cluster::add_newcomers(const protocol::ViewChanged& change) {
  if (change.view <= views_.size()) return;
  views_.push_back({change.evictions, change.admissions});
  protocol::Settings settings = settings_;
  for (const auto& [node, claim] : change.admissions) {
    settings.self = node;
    checker_.on_admitted(change.view);
    Machine& newcomer = machines_.emplace_back(*this, settings, views_);
    network_.attach(newcomer);
    joiners_.contains(claim.nonce) ? newcomer.pause() : newcomer.power_off();
    for (const auto& observer : newcomer_observers_) observer(node);
  }
}

Nodes Cluster::all_nodes() const {
  Nodes nodes;
  for (const Machine& machine : machines_) nodes.push_back(machine.id());
  return nodes;
}

Nodes Cluster::live_nodes() const {
  Nodes nodes = all_nodes();
  std::erase_if(nodes, [this](NodeId node) { return !machine(node).is_alive(); });
  return nodes;
}

std::span<Rank> Cluster::ranks_on(NodeId node) {
  if (index_of(node) >= options_.nodes) return {};
  return ranks().subspan(index_of(node) * options_.ranks_per_node, options_.ranks_per_node);
}

Members Cluster::all_ranks() const {
  Members members;
  for (const Rank& member : ranks_) members.push_back(member.id());
  return members;
}

std::uint64_t Cluster::total(std::uint64_t protocol::Counters::*counter) const {
  std::uint64_t sum = 0;
  for (const Machine& machine : machines_) sum += machine.node().counters().*counter;
  return sum;
}

void Cluster::publish(NodeId node, const protocol::Event& event) {
  checker_.on_event(node, event);
  const auto* decided = std::get_if<protocol::Decided>(&event);
  if (decided != nullptr && decided->key.group != agents_group) {
    rank(decided->process).on_decided(decided->key, decided->decision);
  }
  for (const Observer& observer : observers_) observer(node, event);
  has_events_ |= !std::holds_alternative<protocol::LeaseChanged>(event) &&
                 !std::holds_alternative<protocol::ProbeWanted>(event) &&
                 !std::holds_alternative<protocol::TcpTestWanted>(event);
}

void Cluster::trace(NodeId node, std::string_view text) const {
  if (options_.trace) fmt::print("{:>13}  {:<9} {}\n", describe(now()), describe(node), text);
}

void Cluster::fail(NodeId node, std::string_view what) const {
  std::string text = fmt::format("with seed {}, at {}, on {}: {}", options_.seed, describe(now()),
                                 describe(node), what);
  constexpr std::size_t events_shown = 12;
  const std::span history(machine(node).history());
  for (const auto& [when, event] : history.last(std::min(history.size(), events_shown))) {
    text += fmt::format("\n{:>15}  {}", describe(when), describe(event));
  }
  throw Violation(text);
}

Cluster::Condition everywhere(std::function<bool(const Machine&)> holds) {
  // Resuming at the machine that last failed keeps a wait on 10,000 nodes linear.
  return [holds = std::move(holds), next = std::size_t{0}](const Cluster& cluster) mutable {
    for (; next < cluster.machines().size(); ++next) {
      const Machine& machine = cluster.machines()[next];
      if (machine.is_alive() && !holds(machine)) return false;
    }
    return true;
  };
}

Cluster::Condition revoked_everywhere(ContextId group) {
  return everywhere([group](const Machine& machine) { return machine.is_revoked(group); });
}

}  // namespace tocsin::sim
