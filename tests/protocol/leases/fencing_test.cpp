// Promise 8: no node is evicted while it can hold a lease. The simulator checks that in every
// scenario, and these are the scenarios that try hardest to break it.
#include "../membership/scenario.hpp"

namespace tocsin::protocol {
namespace {

using sim::Cluster;

// A minority, either drawn at random or made of whole neighborhoods, whose inner nodes miss nobody.
Nodes draw_minority(Cluster& cluster) {
  sim::Random& random = cluster.random();
  const Nodes live = cluster.live_nodes();
  const std::size_t count = 1 + random.below(std::max<std::size_t>(live.size() / 2, 1));
  const bool is_scattered = random.chance(0.5);
  Nodes chosen{random.pick(live)};
  for (std::size_t next = 0; next < chosen.size(); ++next) {
    Nodes more = sim::with_witnesses(cluster, {chosen[next]});
    if (is_scattered) more = {random.pick(live), random.pick(live), random.pick(live)};
    for (const NodeId node : more) {
      if (chosen.size() < count && std::ranges::count(chosen, node) == 0) chosen.push_back(node);
    }
  }
  return chosen;
}

void inject_fault(Cluster& cluster) {
  sim::Random& random = cluster.random();
  sim::SimulatedNetwork& network = cluster.network();
  const Nodes minority = draw_minority(cluster);
  const Nodes rest = sim::all_but(cluster, minority);
  const NodeId one = random.pick(minority);
  const std::vector<std::function<void()>> faults{
      [&] { network.cut_off(minority); },
      [&] { network.cut_one_way(minority, rest); },
      [&] { network.cut_one_way(rest, minority); },
      [&] {
        network.cut_off(minority);
        sim::pause_for(cluster, minority, random.up_to(12s));
      },
      [&] {
        network.cut_one_way(cluster.all_nodes(), {one}, random.chance(0.5) ? 0.4 : 0.9);
        network.slow_down({one}, 200ms);
        cluster.run_for(random.up_to(25s));
      },
      [&] { cluster.machine(one).crash(); },
      [&] { cluster.machine(one).kill_agent(); },
      [&] { cluster.machine(one).submit([](Node& node, Instant) { node.leave(); }); },
      [&] { cluster.join(10s); },
      [&] { network.heal_all(); },
  };
  random.pick(faults)();
}

bool carries_proposal(const Datagram& datagram) {
  const ByteView bytes(datagram.bytes);
  const auto packet =
      wire::decode<ControlPacket>(bytes.first(bytes.size() - Authenticator::tag_size));
  const auto* traffic = std::get_if<Traffic>(&packet.value().body);
  if (traffic == nullptr) return false;
  std::vector<Bytes> encodings;
  MessageQueue(traffic->unreliable).pop_all(encodings);
  for (const Bytes& encoding : encodings) {
    const ControlMessage message = wire::decode<ControlMessage>(encoding).value();
    const auto* paxos = std::get_if<paxos::PaxosMessage>(std::get_if<MembershipMessage>(&message));
    if (paxos != nullptr && std::holds_alternative<paxos::Proposal>(paxos->body)) return true;
  }
  return false;
}

// The faults follow each other at once, or at about the time of the last one's eviction.
TEST(Fencing, HoldsForEverySizeSettingAndSeriesOfFaults) {
  const char* const wanted = std::getenv("TOCSIN_RUNS");
  const std::size_t runs = wanted != nullptr ? std::stoul(wanted) : 150;
  std::size_t evictions = 0;
  for (std::uint64_t seed = sim::test_seed(); seed < sim::test_seed() + runs; ++seed) {
    sim::Random random(seed);
    sim::Options options{.nodes = random.pick(std::vector<std::size_t>{2, 3, 5, 7, 12, 17, 40}),
                         .ranks_per_node = 1,
                         .seed = seed};
    const Duration tolerance = random.pick(std::vector<Duration>{200ms, 1s, 3s, 3s});
    options.protocol.pause_tolerance = tolerance;
    if (random.chance(0.3)) options.protocol.degree_limit = 2 + 2 * random.below(2);
    if (random.chance(0.3)) options.network = {.jitter = 200ms, .loss = 0.1};
    try {
      Cluster cluster(options);
      cluster.run_for(2s + random.up_to(1s));
      for (int fault = 0; fault < 4 && cluster.live_nodes().size() > 1; ++fault) {
        inject_fault(cluster);
        cluster.run_for((random.chance(0.5) ? tolerance + 700ms : 0s) + random.up_to(600ms));
      }
      cluster.run_for(15s);
      evictions += sim::evicted_nodes(cluster).size();
    } catch (const sim::Violation& violation) {
      ADD_FAILURE() << violation.what();
    }
  }
  EXPECT_GT(evictions, runs);
}

TEST(Fencing, AMinorityWhoseProposerDiesGetsNoNewLease) {
  Cluster cluster({.nodes = 17, .seed = sim::test_seed()});
  const Nodes minority = ViewLog(17).preferred_proposers(8);
  cluster.network().cut_off(minority);
  ASSERT_TRUE(sim::run_until_evicted(cluster, minority, 15s));
  for (const NodeId node : minority) {
    cluster.run_for(8s);
    cluster.machine(node).power_off();
  }
  for (const NodeId node : minority) EXPECT_LT(cluster.machine(node).lease_until(), Instant{5s});
}

// Node 0 is a majority of two, and the others are one of three. It is cut off after each possible
// number of datagrams.
TEST(Fencing, NodeZeroOfTwoMayBeCutOffAsAThirdIsAdmitted) {
  std::size_t evictions = 0;
  for (std::size_t sends = 1; sends < 16; ++sends) {
    Cluster cluster({.nodes = 2, .seed = sim::test_seed()});
    cluster.run_for(2s);
    cluster.machine(node_at(0)).after_sends(sends, [&] {
      cluster.network().cut_off({node_at(0)});
    });
    cluster.join();
    cluster.run_for(20s);
    evictions += cluster.checker().is_evicted(node_at(0)) ? 1 : 0;
  }
  EXPECT_GT(evictions, 0U);
}

// On a ring, the victim and its two neighbors are cut off from the rest. The neighbors have
// reported it by then, but have not accepted its eviction, and so may go on granting it a lease.
TEST(Fencing, AnEvictionEndsThoughNoNeighborIsLeftToAcceptIt) {
  Cluster cluster({.nodes = 9, .seed = sim::test_seed(), .protocol = {.degree_limit = 2}});
  cluster.run_for(2s);
  const NodeId proposer = ViewLog(9).preferred_proposers(1)[0];
  Nodes island;
  NodeId victim{};
  for (std::size_t index = 0; island.empty() || std::ranges::count(island, proposer) != 0; ++index)
    island = sim::with_witnesses(cluster, {victim = node_at(index)});
  const sim::SimulatedNetwork::CutId cut = cluster.network().cut_off({victim});

  bool is_proposed = false;
  cluster.network().intercept([&](NodeId from, const Datagram& sent) {
    if (!is_proposed && from == proposer && carries_proposal(sent)) {
      is_proposed = true;
      cluster.network().heal(cut);
      cluster.network().cut_off(island);
    }
    return false;
  });
  EXPECT_TRUE(sim::run_until_evicted(cluster, island, 90s));
  ASSERT_TRUE(is_proposed);
  EXPECT_THAT(cluster.checker().views().at(0).evictions, ElementsAre(Eviction{victim}));
}

TEST(Leases, TheOthersKeepTheirsWhileANodeIsFrozenAndOnlyOneSendsMuch) {
  for (const std::size_t size : {3, 12, 40, 256}) {
    for (const Duration tolerance : {Duration(1s), Duration(3s)}) {
      Cluster cluster({.nodes = size,
                       .ranks_per_node = 1,
                       .seed = sim::test_seed(),
                       .protocol = {.pause_tolerance = tolerance}});
      cluster.run_for(3s + cluster.random().up_to(1s));
      // The shorter lease may lapse for a moment if the first to be asked for a roll call is
      // frozen.
      const Nodes frozen{ViewLog(size).preferred_proposers(tolerance < 3s ? 1 : 4).back()};
      const Nodes others = sim::all_but(cluster, frozen);
      std::vector<std::size_t> sent(size);
      cluster.network().intercept([&](NodeId from, const Datagram&) {
        ++sent[index_of(from)];
        return false;
      });
      cluster.machine(frozen[0]).pause();
      for (int step = 0; step < 1000; ++step) {
        cluster.run_for(10ms);
        for (const NodeId node : others)
          ASSERT_GT(cluster.machine(node).lease_until(), cluster.now())
              << size << " nodes, " << tolerance / 1s << " s, step " << step;
      }
      // All but the one that calls the roll.
      std::ranges::sort(sent, std::greater{});
      EXPECT_LE(sent[1], 10U * 60) << size;
    }
  }
}

}  // namespace
}  // namespace tocsin::protocol
