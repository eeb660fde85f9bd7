#include "sim/scenarios/racks.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "sim/cluster.hpp"
#include "sim/faults.hpp"

namespace tocsin::sim {
namespace {

using namespace checkpoints;
using protocol::CheckpointNeed;
using protocol::Node;

constexpr Duration outage_timeout = 60s;
constexpr Duration eviction_time = 5s;  // Promise 7.

enum class Folder : std::uint8_t { none, shared, on_each_host };
enum class Fate : std::uint8_t { returns, restarts, stays_away };

Layout draw_layout(Random& random, std::size_t nodes, Stamp stamp) {
  const auto shard_count =
      static_cast<std::uint32_t>(nodes - random.below(2));  // Or one is a spare.
  ShardsByNode owners;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard)
    owners[node_at(shard)] = {{shard, shard}};
  return {.id = {.stamp = stamp, .version = {.stamp = stamp, .shard_count = shard_count}},
          .node_count = static_cast<std::uint16_t>(nodes),
          .is_coded = random.chance(0.7),
          .owners = Directory(owners)};
}

class RackOutage {
 public:
  RackOutage(Random& random, const Options& options)
      : random_(random),
        cluster_(options),
        committed_(draw_layout(random, options.nodes, 2)),
        flushed_(random.chance(0.5) ? committed_ : draw_layout(random, options.nodes, 1)),
        folder_(random.pick({Folder::none, Folder::shared, Folder::on_each_host})),
        need_(random.pick({CheckpointNeed::any, CheckpointNeed::newest})),
        fate_(random.pick({Fate::returns, Fate::restarts, Fate::stays_away})),
        stagger_(random.pick<Duration>({0s, 0s, 2s, 6s})),
        rack_(draw_victims(cluster_, random.between(1, options.nodes / 2))) {
    for (const NodeId node : cluster_.all_nodes()) report_holdings(node, node);
  }

  void run() {
    cluster_.run_for(2s + random_.up_to(1s));
    const Instant began = cluster_.now();
    const bool is_needed = !is_whole_on(all_but(cluster_, rack_));
    const Duration length = stagger_ + random_.pick<Duration>({7s, 15s, 40s});
    for (const NodeId node : rack_)
      cluster_.scheduler().after(random_.up_to(stagger_), [=, this] { silence(node); });

    cluster_.run_for(stagger_ + eviction_time);
    if (!is_needed && stagger_ == 0s && evicted_nodes(cluster_) != rack_)
      cluster_.fail(NodeId{}, "a loss that leaves a checkpoint is waited for");
    if (is_needed) check_wait(began + length);

    if (fate_ == Fate::stays_away) {
      if (is_needed) check_wait(began + outage_timeout - 2s);
      if (!run_until_evicted(cluster_, rack_, outage_timeout + 3 * eviction_time))
        cluster_.fail(NodeId{}, "the wait outlasts the outage timeout");
    } else if (fate_ == Fate::returns) {
      cluster_.network().heal_all();
      cluster_.run_for(2 * eviction_time);
      if (is_needed && stagger_ == 0s && !cluster_.views().empty())
        cluster_.fail(NodeId{}, "nodes are evicted as they return");
      check_whole();
    } else {
      restart_rack();
    }
    cluster_.settle();
  }

 private:
  // `node` runs on the host that had `seat` at first.
  void report_holdings(NodeId node, NodeId seat) {
    Inventory inventory{committed_, committed_.owners.shards_of(node)};
    const auto part = static_cast<std::uint32_t>(index_of(seat));
    if (folder_ != Folder::none) {
      inventory.stored = {
          {flushed_.version(), 1},
          node == seat ? flushed_ : Layout{},
          folder_ == Folder::shared ? all_shards(flushed_.node_count) : ShardRanges{{part, part}}};
    }
    cluster_.machine(node).submit([inventory, need = need_](Node& self, Instant now) {
      self.set_inventory(inventory);
      self.set_workload(now, {.checkpoint_need = need});
    });
  }

  void silence(NodeId node) {
    if (fate_ == Fate::restarts) return cluster_.machine(node).power_off();
    // The nodes of a rack still reach each other.
    cut_off_.push_back(node);
    cluster_.network().heal_all();
    cluster_.network().cut_off(cut_off_);
  }

  [[nodiscard]] bool would_disk_do() const {
    return folder_ != Folder::none && (need_ == CheckpointNeed::any || flushed_ == committed_);
  }
  [[nodiscard]] bool is_whole_on(const Nodes& nodes) const {
    const auto remains = [&](NodeId node) { return std::ranges::count(nodes, node) > 0; };
    return ParitySets(committed_).can_restore(remains) ||
           (would_disk_do() &&
            (folder_ == Folder::shared || ParitySets(flushed_).can_restore(remains)));
  }
  void check_whole() const {
    if (!is_whole_on(all_but(cluster_, evicted_nodes(cluster_))))
      cluster_.fail(NodeId{}, "evictions have cost the checkpoint");
  }

  void check_wait(Instant until) {
    cluster_.run_for(until - cluster_.now());
    check_whole();
    for (const NodeId node : all_but(cluster_, rack_)) {
      if (cluster_.machine(node).network_wait_length() < eviction_time)
        cluster_.fail(node, "it does not know that the job waits");
    }
  }

  // The job goes on once no silent member is left. By then the disks must have joined.
  void restart_rack() {
    for (const NodeId node : rack_)
      cluster_.scheduler().after(random_.up_to(stagger_),
                                 [=, this] { await_seat(cluster_.join(1h, node), node); });
    if (!run_until_evicted(cluster_, rack_, stagger_ + 2 * eviction_time))
      cluster_.fail(NodeId{}, "hosts that have restarted are still waited for");
    if (!would_disk_do() || folder_ != Folder::on_each_host) return;
    cluster_.run_for(eviction_time);
    const auto is_in_rack = [this](NodeId node) { return std::ranges::count(rack_, node) > 0; };
    std::size_t members_then = 0;
    for (std::size_t seats = cluster_.options().nodes; const auto& view : cluster_.views()) {
      seats += view.admissions.size();
      if (std::ranges::any_of(view.evictions, is_in_rack, &protocol::Eviction::node))
        members_then = seats;
    }
    const auto has_disk = [&](NodeId node) {
      return !is_in_rack(node) ||
             (successors_.contains(node) && index_of(successors_.at(node)) < members_then);
    };
    if (!is_whole_on(all_but(cluster_, rack_)) && !ParitySets(flushed_).can_restore(has_disk))
      cluster_.fail(NodeId{}, "the job goes on before the disks have joined");
  }

  void await_seat(const std::shared_ptr<const std::optional<NodeId>>& seat, NodeId predecessor) {
    if (!*seat)
      return cluster_.scheduler().after(random_.up_to(500ms),
                                        [=, this] { await_seat(seat, predecessor); });
    successors_[predecessor] = **seat;
    report_holdings(**seat, predecessor);
  }

  Random& random_;
  Cluster cluster_;
  Layout committed_;
  Layout flushed_;
  Folder folder_;
  CheckpointNeed need_;
  Fate fate_;
  Duration stagger_;  // The nodes fall silent within this time, and so do they restart.
  Nodes rack_;
  Nodes cut_off_;
  std::map<NodeId, NodeId> successors_;
};

// Most nodes lose power or are cut off, and some of those that lost power restart and ask to join.
void lose_majority(Random& random, const Options& options) {
  Cluster cluster(options);
  const bool is_resumed = random.chance(0.5);
  for (const NodeId node : cluster.all_nodes()) {
    cluster.machine(node).submit([is_resumed](Node& self, Instant now) {
      self.set_workload(now, {.is_resumed_if_it_ends = is_resumed});
    });
  }
  cluster.run_for(2s + random.up_to(1s));
  const std::size_t count = options.nodes;
  const Nodes lost = draw_victims(cluster, random.between(count / 2 + 1, count - 1));
  const Nodes survivors = all_but(cluster, lost);
  const Nodes restarted(lost.begin(),
                        lost.begin() + static_cast<long>(random.between(1, lost.size())));
  for (const NodeId node : lost) cluster.network().cut_off({node});
  for (const NodeId node : restarted) cluster.machine(node).power_off();
  cluster.run_for(random.up_to(10s));
  for (const NodeId node : restarted) cluster.join(1h, node);
  cluster.run_for(25s);

  // Node 0 is never a victim, and wins a tie.
  const bool is_hopeless = 2 * restarted.size() > count;
  const bool is_quicker = is_resumed && 2 * (survivors.size() + restarted.size()) > count;
  const auto has_exited = [&](NodeId node) { return !cluster.machine(node).is_alive(); };
  if (is_hopeless && !std::ranges::all_of(survivors, has_exited))
    cluster.fail(NodeId{}, "nodes wait for a majority that cannot form");
  if (!is_hopeless && !is_quicker && std::ranges::any_of(survivors, has_exited))
    cluster.fail(NodeId{}, "a node gives up while waiting could save the job");
  if (!cluster.views().empty()) cluster.fail(NodeId{}, "a minority has changed the view");
}

}  // namespace

void run_lost_majority(std::uint64_t seed, bool trace) {
  Random random(seed);
  Options options{
      .nodes = random.between(3, random.pick({8, 20, 48})), .seed = seed, .trace = trace};
  options.protocol.outage_timeout = outage_timeout;
  lose_majority(random, options);
}

void run_racks(std::uint64_t seed, bool trace) {
  Random random(seed);
  Options options{
      .nodes = random.between(6, random.pick({8, 20, 48})), .seed = seed, .trace = trace};
  options.protocol.outage_timeout = outage_timeout;
  RackOutage(random, options).run();
}

}  // namespace tocsin::sim
