// Promises 15 and 16: only nodes with a faulty port or path are evicted, and every long wait is
// reported.
#include "sim/scenarios/fault_mix.hpp"
#include "sim/scenarios/full_port.hpp"
#include "sim/scenarios/gray_failures.hpp"
#include "sim/scenarios/ring_workload.hpp"
#include "tests/protocol/membership/scenario.hpp"

namespace tocsin::protocol {
namespace {

using Kind = sim::PacketFilter::Kind;

class EveryGrayFailure : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Nodes, EveryGrayFailure, testing::Values(3, 4, 5, 8, 32),
                         testing::PrintToStringParamName());

TEST_P(EveryGrayFailure, EvictsTheFaultyAndNobodyElse) {
  for (const sim::GrayFailure& fault : sim::gray_failures()) {
    if (GetParam() < fault.nodes_min) continue;
    const sim::GrayFailureOutcome outcome =
        sim::run_gray_failure({.nodes = GetParam(), .seed = sim::test_seed()}, fault);
    EXPECT_EQ(outcome.healthy_evicted, 0U) << fault.name;
    EXPECT_EQ(outcome.faulty_remaining, 0U) << fault.name;
  }
}

sim::GrayFailureOutcome run_on_four_nodes(std::string_view name, std::uint64_t seed) {
  const auto fault = std::ranges::find(sim::gray_failures(), name, &sim::GrayFailure::name);
  return sim::run_gray_failure({.nodes = 4, .seed = seed}, *fault);
}

// With these seeds a cut hides the end of a hold.
TEST(AFullPortThatIsCutOffDuringAHold, CostsNobody) {
  for (const std::uint64_t seed : {125, 1439})
    EXPECT_EQ(run_on_four_nodes("full-port-and-cuts", seed).healthy_evicted, 0U) << seed;
}

// With these seeds a silence begins early in a hold.
TEST(ALossyPortThatAlsoFallsSilent, IsEvictedInTime) {
  for (const std::uint64_t seed : {101, 110, 186, 194})
    EXPECT_EQ(run_on_four_nodes("port-loss-40-and-silent", seed).faulty_remaining, 0U) << seed;
}

TEST(SeveralLastingFaults, CostOnlyTheirOwnNodesAndTheJobGoesOn) {
  for (std::size_t run = 0; run < 12; ++run) {
    const sim::FaultMixOutcome outcome =
        sim::run_fault_mix({.nodes = 12, .seed = sim::test_seed() + run});
    EXPECT_EQ(outcome.healthy_evicted, 0U) << outcome.faults;
    EXPECT_TRUE(outcome.goes_on) << outcome.faults;
  }
}

// With these seeds, a healthy node's bad paths all lead into a rack of four or to a lossy port.
TEST(SeveralLastingFaults, DoNotCostANodeThatOnlyFaultyPeersCannotReach) {
  for (const std::uint64_t seed : {118U, 161U}) {
    const sim::FaultMixOutcome outcome = sim::run_fault_mix({.nodes = 12, .seed = seed});
    EXPECT_EQ(outcome.healthy_evicted, 0U) << outcome.faults;
    EXPECT_TRUE(outcome.goes_on) << outcome.faults;
  }
}

// Most of the full port's bad paths lead into a rack of four, and one other measures as bad.
TEST(SeveralLastingFaults, ABadUplinkDoesNotCountAgainstAFullPort) {
  const sim::FaultMixOutcome outcome = sim::run_fault_mix(
      {.nodes = 12, .seed = 7046, .protocol = {.degree_limit = 4}, .network = {.loss = 0.05}});
  EXPECT_EQ(outcome.healthy_evicted, 0U) << outcome.faults;
  EXPECT_TRUE(outcome.goes_on) << outcome.faults;
}

// Most nodes then have as many bad paths as good ones, and many have more.
TEST(ABadUplinkOfAlmostHalfOfTheJob, CostsJustTheSmallerSide) {
  for (std::size_t run = 0; run < 3; ++run) {
    sim::Cluster cluster(
        {.nodes = 40, .seed = sim::test_seed() + run, .protocol = {.outage_timeout = 45s}});
    const sim::RingWorkload workload(cluster);
    Nodes rack = cluster.all_nodes();
    rack.resize(19);
    cluster.network().cut_off(rack, 1, {Kind::tcp});
    EXPECT_TRUE(sim::run_until_evicted(cluster, rack, 45s)) << run;
    EXPECT_EQ(sim::evicted_nodes(cluster), rack) << run;
  }
}

TEST(ANodeThatReachesOnlyOnePeer, GoesAlone) {
  const NodeId faulty = node_at(2);
  for (const std::size_t size : {4, 6, 12, 32}) {
    for (std::size_t run = 0; run < 8; ++run) {
      sim::Cluster cluster({.nodes = size, .seed = sim::test_seed() + run});
      const sim::RingWorkload workload(cluster);
      const Nodes lost =
          sim::all_but(cluster, {faulty, node_at(std::array{0, 1, 3, 4}[run / 2] % size)});
      cluster.network().cut_one_way(lost, {faulty});
      if (run % 2 == 0) cluster.network().cut_one_way({faulty}, lost);
      EXPECT_TRUE(sim::run_until_evicted(cluster, {faulty}, 30s)) << size << " " << run;
      EXPECT_EQ(sim::evicted_nodes(cluster), Nodes{faulty}) << size << " " << run;
    }
  }
}

TEST(ALinkThatStaysStuckOnALossyPath, CostsOneEndBeforeTheOutageTimeout) {
  sim::Cluster cluster({.nodes = 5, .seed = sim::test_seed(), .protocol = {.outage_timeout = 90s}});
  cluster.network().set_conditions({.loss = 0.08});
  for (Duration stall = 1s; stall < 90s; stall += 1s) {
    if (stall == 60s) {
      EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
    }
    cluster.run_for(1s);
    cluster.machine(node_at(1)).submit([stall](Node& node, Instant now) {
      node.report_stalled_link(now, node_at(2), now - stall);
    });
  }
  EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(node_at(2)));
}

// With a round trip of 400 ms, such loss keeps a record on its way for longer than a window.
TEST(ALinkThatToleratedLossOfTcpAloneStalls, CostsNobody) {
  sim::Cluster cluster({.nodes = 5, .seed = sim::test_seed()});
  cluster.network().cut_off({node_at(2)}, 0.1, {Kind::tcp});
  for (Duration stall = 1s; stall < 60s; stall += 1s) {
    cluster.run_for(1s);
    cluster.machine(node_at(1)).submit([stall](Node& node, Instant now) {
      node.report_stalled_link(now, node_at(2), now - stall);
    });
  }
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
}

// TCP and the link have each backed off for as long as the fault lasted.
TEST(ALinkThatSitsOutItsBackoff, CostsNobodyAfterTheNetworkHasHealed) {
  for (const Duration outage_timeout : {90s, 300s}) {
    sim::Cluster cluster(
        {.nodes = 5, .seed = sim::test_seed(), .protocol = {.outage_timeout = outage_timeout}});
    cluster.network().cut_one_way(cluster.all_nodes(), cluster.all_nodes(), 1, {Kind::large});
    for (Duration stall = 1s; stall < 80s; stall += 1s) {
      if (stall == 45s) cluster.network().heal_all();
      cluster.run_for(1s);
      cluster.machine(node_at(1)).submit([stall](Node& node, Instant now) {
        node.report_stalled_link(now, node_at(2), now - stall);
      });
    }
    cluster.run_for(20s);
    EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
  }
}

// No test fits between two cuts. The network here would let one go on after a cut, so it drops TCP.
TEST(RepeatedCutsOfASlowNetwork, AddUpToNoBadPath) {
  sim::Cluster cluster({.nodes = 4, .seed = sim::test_seed(), .network = {.delay = 200ms}});
  const sim::RingWorkload workload(cluster);
  cluster.run_for(5s);
  cluster.network().cut_off({node_at(2)}, 1, {Kind::tcp});
  for (int cut = 0; cut < 30; ++cut) {
    sim::cut_off_for(cluster, {node_at(2)}, 1500ms);
    cluster.run_for(2s);
  }
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
}

// No hold empties its queue, since the tests alone overflow it.
TEST(ASlowPortThatAGatherFills, CostsNobody) {
  for (const auto& [nodes, packets_per_second] :
       {std::pair(4U, 300), {8U, 500}, {8U, 900}, {16U, 1000}, {16U, 2000}}) {
    for (const int queue_length : {16, 64}) {
      sim::Cluster cluster({.nodes = nodes, .seed = sim::test_seed()});
      const sim::RingWorkload workload(cluster);
      cluster.network().limit_ports(packets_per_second, queue_length, node_at(0));
      sim::fill_port(cluster, node_at(0), {.loss = 0.3, .drain_time = 1s, .length = 90s});
      cluster.run_for(100s);
      EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty())
          << nodes << " nodes, " << packets_per_second << " a second, queue of " << queue_length;
    }
  }
}

TEST(ASlowPortThatAGatherFills, DoesNotHideAnotherThatIsBad) {
  sim::Cluster cluster({.nodes = 8, .seed = sim::test_seed()});
  const sim::RingWorkload workload(cluster);
  cluster.network().limit_ports(500, 64, node_at(0));
  sim::fill_port(cluster, node_at(0), {.loss = 0.3, .drain_time = 1s, .length = 90s});
  cluster.network().cut_off({node_at(5)}, 0.3);
  EXPECT_TRUE(sim::run_until_evicted(cluster, {node_at(5)}, 30s));
  cluster.run_for(60s);
  EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(node_at(5)));
}

// No hold can tell it from a port that is only full, but by then the job would end either way.
TEST(ABadPortThatOtherTrafficKeepsLoaded, GoesBeforeTheOutageTimeout) {
  sim::Cluster cluster({.nodes = 5, .seed = sim::test_seed(), .protocol = {.outage_timeout = 90s}});
  const sim::RingWorkload workload(cluster);
  sim::fill_port(cluster, node_at(0), {.length = 90s, .obeys_holds = false});
  cluster.network().cut_off({node_at(0)}, 1, {Kind::tcp});
  cluster.run_for(60s);
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
  cluster.run_for(30s);
  EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(node_at(0)));
}

// Each node's four links would leave some healthy nodes with paths to faulty ones alone.
TEST(SeveralLastingFaults, AreToldApartOnASparseOverlay) {
  for (const std::uint64_t seed : {21U, 47U, 74U, 114U}) {
    const sim::FaultMixOutcome outcome =
        sim::run_fault_mix({.nodes = 12, .seed = seed, .protocol = {.degree_limit = 4}});
    EXPECT_EQ(outcome.healthy_evicted, 0U) << outcome.faults;
    EXPECT_TRUE(outcome.goes_on) << outcome.faults;
  }
}

TEST(TheSmallestMtuOfIPv6, CarriesLongMessagesBetweenAgents) {
  sim::Cluster cluster({.nodes = 4, .seed = sim::test_seed()});
  cluster.network().intercept(
      [](NodeId, const Datagram& datagram) { return datagram.bytes.size() + 48 > 1280; });
  cluster.machine(node_at(0)).submit([](Node& node, Instant) {
    node.send(node_at(1), Bytes(5000));
  });
  cluster.run_for(1s);
  EXPECT_EQ(cluster.machine(node_at(1)).events<Received>().size(), 1U);
}

TEST(TwoBadPairs, CostNobodyIfTheJobWouldNotSurviveThat) {
  sim::Cluster cluster({.nodes = 8, .seed = sim::test_seed()});
  const Nodes senders{node_at(1), node_at(4)};
  cluster.network().cut_one_way({senders[0]}, {node_at(2)}, 1, {Kind::tcp});
  cluster.network().cut_one_way({senders[1]}, {node_at(5)}, 1, {Kind::tcp});
  for (Duration stall = 1s; stall <= 120s; stall += 1s) {
    cluster.run_for(1s);
    for (const NodeId node : senders) {
      cluster.machine(node).submit([=](Node& self, Instant now) {
        self.report_stalled_link(now, node_at(index_of(node) + 1), now - stall);
      });
    }
  }
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
}

TEST(APathThatOnlyAReceiverWaitsOn, IsReportedAndCostsOneEnd) {
  sim::Cluster cluster({.nodes = 32, .seed = sim::test_seed()});
  const sim::RingWorkload workload(cluster, sim::RingWorkload::Senders::compute);
  cluster.network().cut_one_way({node_at(4)}, {node_at(5)}, 1, {Kind::large});
  cluster.run_for(11s);
  EXPECT_GE(cluster.machine(node_at(5)).network_wait_length(), 10s);
  cluster.run_for(19s);
  EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(node_at(5)));
}

class BadPort : public Scenario {
 protected:
  void block_tcp(NodeId node) { cluster.network().cut_off({node}, 1, {Kind::tcp}); }

  // Of a committed version with two shards, whose owner and whose copies were on nodes that are
  // gone.
  void hold(NodeId node, const checkpoints::ShardRanges& shards) {
    const std::size_t gone = std::ranges::size(cluster.machines());
    const checkpoints::Layout layout{
        .id = {.stamp = 1, .version = {.stamp = 7, .shard_count = 2}},
        .node_count = static_cast<std::uint16_t>(3 * gone + 3),
        .owners = checkpoints::Directory(checkpoints::ShardsByNode{{node_at(gone), {{0, 1}}}})};
    cluster.machine(node).submit([layout, shards](Node& self, Instant) {
      self.set_inventory({layout, shards});
    });
  }

  void block_a_call(NodeId node, NodeId awaited) {
    cluster.machine(node).submit([awaited](Node& self, Instant now) {
      self.set_workload(now, {.awaited = {{awaited, now}}});
    });
  }

  [[nodiscard]] std::size_t outages() const {
    std::size_t count = 0;
    for (const sim::Machine& each : cluster.machines())
      count += each.events<OutageTimedOut>().size();
    return count;
  }

  const NodeId first = node_at(0);
  const NodeId second = node_at(1);
  const NodeId last = node_at(size() - 1);
};
INSTANTIATE_TEST_SUITE_P(Nodes, BadPort, testing::Values(3, 4, 32),
                         testing::PrintToStringParamName());

TEST_P(BadPort, IsFoundThoughNoDataLinkUsesIt) {
  cluster.network().cut_off({first}, 1, {Kind::large});
  EXPECT_TRUE(survivors_evict({first}, 30s));
  EXPECT_THAT(causes(), ElementsAre(EvictionCause::port_blocked));
  expect_final_losses({first});
}

TEST_P(BadPort, IsOneThatCorruptsTwoPacketsInFive) {
  cluster.network().corrupt({first}, 0.4);
  cluster.machine(second).submit(
      [this](Node& node, Instant now) { node.on_corrupt_record(now, first); });
  EXPECT_TRUE(survivors_evict({first}, 30s));
  EXPECT_THAT(causes(), ElementsAre(EvictionCause::port_corrupting));
  expect_final_losses({first});
}

TEST_P(BadPort, IsNotOneThatCorruptsOccasionallyOrBriefly) {
  cluster.network().corrupt({first}, 0.02);
  for (int burst = 0; burst < 5; ++burst) {
    const auto fault = cluster.network().corrupt({last}, 1);
    for (const NodeId node : others({last})) {
      cluster.machine(node).submit([this](Node& self, Instant now) {
        self.on_corrupt_record(now, first);
        self.on_corrupt_record(now, last);
      });
    }
    cluster.run_for(3s);
    cluster.network().heal(fault);
    cluster.run_for(10s);
  }
  expect_final_losses({});
}

TEST_P(BadPort, ANetworkThatCorruptsEverywhereEvictsNobody) {
  for (const double share : {0.05, 0.15, 1.0}) {
    for (const NodeId node : cluster.all_nodes()) cluster.network().corrupt({node}, share);
    cluster.run_for(20s);
    cluster.network().heal_all();
    cluster.run_for(10s);
  }
  expect_final_losses({});
}

TEST_P(BadPort, StaysWhileItHasTheLastCopyOfACheckpoint) {
  hold(first, {{0, 0}});
  hold(last, {{0, 1}});
  const sim::RingWorkload workload(cluster);
  cluster.network().cut_off({last}, 0.4);
  cluster.run_for(25s);
  EXPECT_THAT(evicted(), IsEmpty());

  hold(second, {{1, 1}});
  EXPECT_TRUE(survivors_evict({last}, 5s));
  EXPECT_THAT(causes(), ElementsAre(EvictionCause::port_lossy));
}

TEST_P(BadPort, SoDoesADeafNodeThatIsStillHeard) {
  hold(first, {{0, 0}});
  hold(last, {{0, 1}});
  cluster.network().cut_one_way(others({last}), {last});
  cluster.run_for(40s);
  expect_final_losses({});
}

TEST_P(BadPort, OfAPairTheEndWithTheLastCopyStays) {
  hold(second, {{0, 1}});
  const sim::RingWorkload workload(cluster);
  cluster.network().cut_one_way({first}, {second}, 1, {Kind::tcp});
  EXPECT_TRUE(survivors_evict({first}, 30s));
  expect_final_losses({first});
}

TEST_P(BadPort, TheWaitForTheLastCopyEndsAtTheOutageTimeout) {
  hold(last, {{0, 1}});
  const sim::RingWorkload workload(cluster);
  block_tcp(last);
  cluster.run_for(59s);
  EXPECT_EQ(outages(), 0U);
  cluster.run_for(6s);
  EXPECT_GT(outages(), 0U);
  EXPECT_THAT(evicted(), IsEmpty());
}

TEST_P(BadPort, ANetworkThatNoDataLinkNeedsIsNoOutage) {
  for (const NodeId node : cluster.all_nodes()) block_tcp(node);
  cluster.run_for(100s);
  EXPECT_EQ(outages(), 0U);
  expect_final_losses({});
}

TEST_P(BadPort, ShortStallsOnALossyNetworkAddUpToOneWait) {
  cluster.network().set_conditions({.loss = 0.35});
  block_a_call(first, second);
  for (int stall = 0; stall < 4; ++stall) {
    cluster.machine(first).submit(
        [this](Node& node, Instant now) { node.report_stalled_link(now, second, now - 1s); });
    cluster.run_for(4s);
  }
  EXPECT_GE(cluster.machine(first).network_wait_length(), 10s);
}

TEST_P(BadPort, ALinkThatKeepsTricklingIsOneWaitAndCostsNoNode) {
  block_a_call(first, second);
  for (int report = 0; report < 10; ++report) {
    cluster.run_for(2s);
    cluster.machine(first).submit(
        [this](Node& node, Instant now) { node.report_stalled_link(now, second, now); });
  }
  cluster.run_for(1s);
  EXPECT_GE(cluster.machine(first).network_wait_length(), 18s);
  expect_final_losses({});
  EXPECT_EQ(cluster.machine(first).network_wait_length(), 0s);
}

TEST_P(BadPort, ALinkThatTricklesBehindABusyPortIsNoWait) {
  block_a_call(first, second);
  for (int report = 0; report < 20; ++report) {
    cluster.machine(second).submit(
        [](Node& node, Instant now) { node.set_workload(now, {.is_port_busy = true}); });
    cluster.machine(first).submit(
        [this](Node& node, Instant now) { node.report_stalled_link(now, second, now); });
    cluster.run_for(1s);
  }
  EXPECT_EQ(cluster.machine(first).network_wait_length(), 0s);
}

TEST(ShortTolerance, ALinkThatARedialRestoresEvictsNobody) {
  sim::Cluster cluster({.nodes = 5, .seed = sim::test_seed(), .protocol = {.pause_tolerance = 1s}});
  for (Duration stall = 1s; stall <= 8s; stall += 1s) {
    cluster.run_for(1s);
    cluster.machine(node_at(1)).submit([stall](Node& node, Instant now) {
      node.report_stalled_link(now, node_at(2), now - stall);
    });
  }
  cluster.run_for(20s);
  EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty());
}

TEST(ALittleLossEverywhere, DoesNotExcuseALinkThatStaysStuck) {
  for (std::size_t run = 0; run < 10; ++run) {
    sim::Cluster cluster({.nodes = 5, .seed = sim::test_seed() + run});
    cluster.network().set_conditions({.loss = 0.01});
    for (Duration stall = 1s; stall <= 60s && sim::evicted_nodes(cluster).empty(); stall += 1s) {
      cluster.run_for(1s);
      cluster.machine(node_at(1)).submit([stall](Node& node, Instant now) {
        node.report_stalled_link(now, node_at(2), now - stall);
      });
    }
    EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(node_at(2))) << run;
  }
}

TEST_P(BadPort, TheTestsEndWhenTheNetworkHeals) {
  const auto datagrams_in = [this](Duration length) {
    const std::uint64_t before = cluster.total(&Counters::datagrams_sent);
    cluster.run_for(length);
    return cluster.total(&Counters::datagrams_sent) - before;
  };
  const std::uint64_t idle = datagrams_in(15s);
  for (const NodeId node : cluster.all_nodes()) block_tcp(node);
  EXPECT_GT(datagrams_in(15s), idle * 3 / 2);
  cluster.network().heal_all();
  cluster.run_for(10s);
  EXPECT_LE(datagrams_in(15s), idle * 11 / 10);
}

// Ballots run back to back while there is a bad path for which no node is blamed.
TEST_P(BadPort, DoesNotDelayTheEvictionOfANodeThatCrashes) {
  for (std::size_t run = 0; run < 12; ++run) {
    sim::Cluster job({.nodes = size(), .seed = sim::test_seed() + run});
    const sim::RingWorkload workload(job);
    job.network().cut_one_way(job.all_nodes(), job.all_nodes(), 1, {Kind::large});
    job.run_for(15s + job.random().up_to(5s));
    const NodeId victim = node_at(run % 3);  // The first three take turns as proposer.
    job.machine(victim).crash();
    EXPECT_TRUE(sim::run_until_evicted(job, {victim}, 1s)) << run;
  }
}

// The path within one half may have been tested for a moment less than the paths between the two.
TEST(TcpBlockedBetweenTwoHalves, EvictsNobody) {
  for (std::size_t run = 0; run < 20; ++run) {
    sim::Cluster cluster({.nodes = 4 + run % 2, .seed = sim::test_seed() + run});
    const sim::RingWorkload workload(cluster);
    cluster.run_for(2s + cluster.random().up_to(5s));
    cluster.network().cut_off({node_at(0), node_at(1)}, 1, {Kind::tcp});
    cluster.run_for(45s);
    EXPECT_THAT(sim::evicted_nodes(cluster), IsEmpty()) << run;
  }
}

TEST(ANodeWhoseNeighborsAllHaveBadPorts, IsNotBlamedWithThem) {
  sim::Cluster cluster({.nodes = 32, .seed = sim::test_seed(), .protocol = {.degree_limit = 4}});
  const Nodes neighbors(cluster.machine(node_at(0)).node().neighbors().begin(),
                        cluster.machine(node_at(0)).node().neighbors().end());
  for (const NodeId node : neighbors) cluster.network().cut_off({node}, 1, {Kind::tcp});
  cluster.run_for(45s);
  EXPECT_EQ(sim::evicted_nodes(cluster), neighbors);
}

TEST(BadPortAmongHundreds, IsFound) {
  sim::Cluster cluster({.nodes = 256, .seed = sim::test_seed()});
  const Nodes victims = sim::draw_victims(cluster, 5);
  for (const NodeId node : victims) cluster.network().cut_off({node}, 1, {Kind::tcp});
  EXPECT_TRUE(sim::run_until_evicted(cluster, victims, 30s));
  EXPECT_EQ(sim::evicted_nodes(cluster), victims);
}

TEST(TwoNodes, AFaultFromWhenThereWereThreeIsNotHeldAgainstTheHigher) {
  for (const Duration after_healing : {-1500ms, 100ms, 1500ms}) {
    sim::Cluster cluster(
        {.nodes = 3, .seed = sim::test_seed(), .protocol = {.pause_tolerance = 1s}});
    const sim::RingWorkload workload(cluster);
    const Nodes all = cluster.all_nodes();
    const auto cut = cluster.network().cut_one_way(all, all, 1, {Kind::tcp});
    cluster.scheduler().after(20s, [&] { cluster.network().heal(cut); });
    cluster.run_for(20s + after_healing);
    cluster.machine(node_at(1)).kill_agent();
    cluster.run_for(20s);
    EXPECT_THAT(sim::evicted_nodes(cluster), ElementsAre(node_at(1))) << after_healing / 1ms;
  }
}

TEST(TwoNodes, TheLowerStaysWhicheverPortIsBad) {
  sim::Cluster cluster({.nodes = 2, .seed = sim::test_seed()});
  cluster.network().cut_off({node_at(0)}, 1, {Kind::large});
  EXPECT_TRUE(sim::run_until_evicted(cluster, {node_at(1)}, 30s));
}

}  // namespace
}  // namespace tocsin::protocol
