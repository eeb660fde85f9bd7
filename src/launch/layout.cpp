#include "launch/layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <span>
#include <sstream>

#include "base/error.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::launch {
namespace {

using Counts = std::vector<std::uint32_t>;

constexpr std::string_view uneven_mark = " in blocks of ";

std::uint64_t sum_of(std::span<const std::uint32_t> counts) {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

Counts equal_parts(std::uint32_t total, std::size_t part_count) {
  return protocol::apportion(total, Counts(part_count, 1));
}

Counts fill_in_order(std::uint32_t ranks, Counts slots) {
  for (std::uint32_t& count : slots) {
    count = std::min(count, ranks);
    ranks -= count;
  }
  return slots;
}

// There must be a slot for each rank.
Counts spread_evenly(std::uint32_t ranks, const Counts& slots) {
  Counts counts(slots.size());
  for (std::size_t node = 0; ranks > 0; node = (node + 1) % slots.size()) {
    if (counts[node] == slots[node]) continue;
    ++counts[node];
    --ranks;
  }
  return counts;
}

// In proportion to the slots, but for the nodes that would get more than their `limits`. If all
// would, they do.
Counts apportion_within(std::uint32_t ranks, const Counts& slots, const Counts& limits) {
  if (ranks > sum_of(limits)) return protocol::apportion(ranks, slots);
  Counts counts = limits;
  std::vector<std::size_t> open(slots.size());
  std::iota(open.begin(), open.end(), 0);
  for (std::size_t filled = 1; filled > 0;) {
    Counts weights;
    for (const std::size_t node : open) weights.push_back(slots[node]);
    const Counts shares = protocol::apportion(ranks, weights);
    for (std::size_t index = 0; index < open.size(); ++index) counts[open[index]] = shares[index];
    filled = std::erase_if(open, [&](std::size_t node) {
      if (counts[node] <= limits[node]) return false;
      counts[node] = limits[node];
      ranks -= limits[node];
      return true;
    });
  }
  return counts;
}

// The nodes that one program may use.
struct Room {
  std::vector<std::size_t> nodes;
  Counts slots;
  Counts slots_max;
  bool spreads = false;
};

class Planner {
 public:
  Planner(const LayoutRequest& request, const std::optional<Allocation>& allocation)
      : request_(request), allocation_(allocation), local_nodes_(request.local_nodes.value_or(1)) {
    for (const RankRequest& program : request.programs) host_lists_.push_back(hosts_of(program));
    list_hosts();
    const std::size_t node_count = std::max<std::size_t>(layout_.hosts.size(), 1) * local_nodes_;
    if (node_count > node_count_max)
      throw Error(fmt::format("a job can have {} nodes at most", node_count_max));
    if (request.spare_nodes >= node_count) {
      throw Error(fmt::format(
          "--spare-nodes {} leaves no node to work, since the job has {} in all\n"
          "  Spare nodes count among those of --local-nodes or --hosts, so ask for more.",
          request.spare_nodes, node_count));
    }
    layout_.spare_nodes = request.spare_nodes;
    blocks_.resize(node_count - request.spare_nodes);
  }

  Layout plan() && {
    const auto has_own_nodes = [](const RankRequest& program) {
      return program.hosts || program.ranks_per_node;
    };
    if (std::ranges::any_of(std::span(request_.programs).subspan(1), has_own_nodes) ||
        follows_het_groups()) {
      place_one_by_one();
    } else {
      place_together();
    }
    check_slots_max();
    check_rank_order();
    const auto rank_count = checked_count(sum_of(blocks_));
    if (blocks_ != equal_parts(rank_count, blocks_.size())) {
      while (blocks_.back() == 0) blocks_.pop_back();
      layout_.block_sizes = blocks_;
    }
    // A batch script runs on its job's first host. If that is the only one, its name does not
    // matter.
    if (layout_.hosts.size() == 1 && !request_.programs.front().hosts && !layout_.through_slurm)
      layout_.hosts.clear();
    return std::move(layout_);
  }

 private:
  static std::uint32_t checked_count(std::uint64_t ranks) {
    if (ranks > rank_count_max) throw Error(fmt::format("more than {} ranks", rank_count_max));
    return static_cast<std::uint32_t>(ranks);
  }

  // Empty for a later program that names no hosts, and for a job on this machine alone.
  [[nodiscard]] std::vector<HostSlots> hosts_of(const RankRequest& program) const {
    // --node-index counts the entries of a list, so they cannot be merged.
    if (program.hosts)
      return program.hosts.read(request_.has_node_index ? Repeats::are_nodes : Repeats::are_slots);
    std::vector<HostSlots> hosts;
    if (host_lists_.empty() && uses_allocation() && !stays_on_this_host()) {
      if (allocation_->has_other_launchers) {
        throw Error(
            "srun has started several copies of mpiexec, and each would run the whole job\n"
            "  Leave out srun. For a separate job in each task, give --local-nodes 1.");
      }
      for (const std::string& name : allocation_->hosts) hosts.push_back({name});
    } else if (host_lists_.empty() && needs_step_on_this_host()) {
      hosts.push_back({.name = allocation_->batch_host, .slots = local_nodes_});
    }
    return hosts;
  }

  [[nodiscard]] bool uses_allocation() const { return allocation_ && !request_.has_node_index; }

  // --local-nodes divides each of an allocation's hosts, except that 1 asks for this host alone.
  [[nodiscard]] bool stays_on_this_host() const {
    return request_.local_nodes && (local_nodes_ == 1 || allocation_->hosts.size() == 1 ||
                                    allocation_->has_other_launchers);
  }

  // Slurm's default plug-in signals a batch script's shell and its steps, and no other process.
  [[nodiscard]] bool needs_step_on_this_host() const {
    return uses_allocation() && (local_nodes_ > 1 || request_.is_saved_at_sigterm) &&
           std::ranges::count(allocation_->hosts, allocation_->batch_host) > 0;
  }

  void list_hosts() {
    for (const std::vector<HostSlots>& list : host_lists_) {
      const bool is_first = &list == &host_lists_.front();
      if (!list.empty() && host_lists_.front().empty())
        throw Error("if a later program names its hosts, the first must too");
      for (const HostSlots& host : list) {
        if (positions_.try_emplace(in_lower_case(host.name), layout_.hosts.size()).second ||
            is_first) {
          layout_.hosts.push_back(host.name);
          layout_.listed_hosts.push_back({host.name, host.rack, host.user});
        }
      }
    }
    if (!uses_allocation()) return;
    const std::map<std::string, std::size_t> found = allocation_->find_hosts(layout_.hosts);
    for (ListedHost& host : layout_.listed_hosts) {
      if (found.contains(host.name)) host.node = allocation_->hosts[found.at(host.name)];
    }
    if (found.size() < layout_.hosts.size()) return;
    for (const auto& [name, index] : found) allocated_[in_lower_case(name)] = index;
    layout_.through_slurm = allocation_->is_slurm && !found.empty();
  }

  // `mpiexec a : b` in `salloc -n 2 : -n 6` gives each program the hosts of its own component.
  [[nodiscard]] bool follows_het_groups() const {
    return layout_.through_slurm && !request_.programs.front().hosts &&
           allocation_->het_group_count() == request_.programs.size();
  }

  [[nodiscard]] std::optional<std::uint32_t> ranks_per_node(std::size_t program) const {
    const std::optional<std::uint32_t> own = request_.programs[program].ranks_per_node;
    return own ? own : request_.programs.front().ranks_per_node;
  }

  // A last node that the scheduler has not filled gets more only if -n asks for more ranks.
  [[nodiscard]] const Counts& allocated_slots() const {
    std::uint64_t ranks = 0;
    for (const RankRequest& program : request_.programs) ranks += program.ranks.value_or(0);
    const bool needs_more = ranks > sum_of(allocation_->tasks) && !allocation_->capacity.empty();
    return needs_more ? allocation_->capacity : allocation_->tasks;
  }

  [[nodiscard]] Counts slots_of_nodes(const HostSlots& host, std::size_t program) const {
    std::optional<std::uint32_t> slots = host.slots;
    if (const auto found = allocated_.find(in_lower_case(host.name));
        !slots && found != allocated_.end())
      slots = allocated_slots()[found->second];
    if (slots && !ranks_per_node(program)) return equal_parts(*slots, local_nodes_);
    Counts same_for_all(local_nodes_, ranks_per_node(program).value_or(1));
    return same_for_all;
  }

  // A program that names no hosts has those of the first, less the nodes that are in use already.
  [[nodiscard]] Room room_for(std::size_t program) const {
    const bool has_own = program > 0 && !host_lists_[program].empty();
    std::vector<HostSlots> hosts = host_lists_[has_own ? program : 0];
    if (hosts.empty()) hosts.emplace_back();
    const bool has_slurms_slots =
        layout_.through_slurm && !hosts.front().slots && !ranks_per_node(program);
    Room room{.spreads = request_.spreads || has_slurms_slots};
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      if (!has_own && follows_het_groups() && allocation_->het_group_of_host[index] != program)
        continue;
      std::size_t node =
          (has_own ? positions_.at(in_lower_case(hosts[index].name)) : index) * local_nodes_;
      const std::optional<std::uint32_t> limit = hosts[index].slots_max;
      const Counts limits =
          limit ? equal_parts(*limit, local_nodes_) : Counts(local_nodes_, rank_count_max);
      for (const std::uint32_t slots : slots_of_nodes(hosts[index], program)) {
        if (node < blocks_.size() && slots > 0 && (has_own || node >= nodes_in_use_)) {
          room.nodes.push_back(node);
          room.slots.push_back(slots);
          room.slots_max.push_back(limits[node % local_nodes_]);
        }
        ++node;
      }
    }
    if (room.nodes.empty()) {
      throw Error(fmt::format(
          "no node is left for program {}\n  Add hosts, or give those before it fewer with -n.",
          program + 1));
    }
    return room;
  }

  [[nodiscard]] Counts deal(std::uint32_t ranks, const Room& room, std::size_t program) const {
    const std::uint64_t slot_count = sum_of(room.slots);
    if (ranks <= slot_count)
      return room.spreads ? spread_evenly(ranks, room.slots) : fill_in_order(ranks, room.slots);
    if (const std::optional<std::uint32_t> limit = ranks_per_node(program)) {
      throw Error(
          fmt::format("{} ranks do not fit: with -ppn {} there is room for {}\n"
                      "  Add nodes with --local-nodes or --hosts, or leave out -ppn.",
                      ranks, *limit, slot_count));
    }
    return apportion_within(ranks, room.slots, room.slots_max);
  }

  // Returns how many ranks it has placed, which is one for each slot if `ranks` is empty.
  std::uint32_t place(std::optional<std::uint64_t> ranks, std::size_t program) {
    const Room room = room_for(program);
    const std::uint32_t rank_count = checked_count(ranks.value_or(sum_of(room.slots)));
    const Counts counts = deal(rank_count, room, program);
    for (std::size_t index = 0; index < counts.size(); ++index) {
      if (counts[index] == 0) continue;
      const std::size_t node = room.nodes[index];
      if (node + 1 < nodes_in_use_) {
        throw Error(fmt::format(
            "program {} would go back to {}, but the ranks of a node must be consecutive\n"
            "  Put the programs that share a host next to each other.",
            program + 1, layout_.hosts[node / local_nodes_]));
      }
      blocks_[node] = checked_count(blocks_[node] + counts[index]);
      nodes_in_use_ = node + 1;
    }
    return rank_count;
  }

  void place_one_by_one() {
    for (std::size_t program = 0; program < request_.programs.size(); ++program)
      layout_.ranks_of_program.push_back(place(request_.programs[program].ranks, program));
  }

  void place_together() {
    if (request_.programs.size() == 1) return place_one_by_one();
    for (const RankRequest& program : request_.programs) {
      if (!program.ranks) {
        throw Error(
            fmt::format("program {} needs -n, as in `-n 2 ./coupler : -n 6 ./ocean`\n"
                        "  If the colon is meant as an argument, run the command through `sh -c`.",
                        layout_.ranks_of_program.size() + 1));
      }
      layout_.ranks_of_program.push_back(*program.ranks);
    }
    place(sum_of(layout_.ranks_of_program), 0);
  }

  void check_slots_max() const {
    Counts on_host(layout_.hosts.size() + 1);
    for (std::size_t node = 0; node < blocks_.size(); ++node)
      on_host[node / local_nodes_] += blocks_[node];
    for (const std::vector<HostSlots>& list : host_lists_) {
      for (const HostSlots& host : list) {
        const std::uint32_t ranks = on_host[positions_.at(in_lower_case(host.name))];
        if (!host.slots_max || ranks <= *host.slots_max) continue;
        throw Error(fmt::format("{} would get {} ranks, but its max_slots is {}", host.name, ranks,
                                *host.slots_max));
      }
    }
  }

  // Dealing ranks to the nodes in turn gives consecutive blocks only if it takes a single round.
  void check_rank_order() const {
    const std::uint32_t largest = std::ranges::max(blocks_);
    if (!request_.ranks_by_node.value_or(request_.spreads) || largest == 1 ||
        largest == sum_of(blocks_)) {
      return;
    }
    throw Error(
        "ranks cannot be dealt to the nodes in turn, since those of a node are always consecutive\n"
        "  `--map-by node --rank-by slot` puts equally many on each node.");
  }

  const LayoutRequest& request_;
  const std::optional<Allocation>& allocation_;
  std::uint32_t local_nodes_;
  std::vector<std::vector<HostSlots>> host_lists_;  // One for each program.
  // These two have the names in lower case.
  std::map<std::string, std::size_t> positions_;  // In `layout_.hosts`.
  std::map<std::string, std::size_t>
      allocated_;                 // Positions in the allocation, if it has them all.
  Counts blocks_;                 // For each node that is no spare.
  std::size_t nodes_in_use_ = 0;  // Up to the last one that has a rank.
  Layout layout_;
};

}  // namespace

Layout plan_layout(const LayoutRequest& request, const std::optional<Allocation>& allocation) {
  return Planner(request, allocation).plan();
}

std::string describe_layout(const agent::AgentSettings& job, std::size_t node_count) {
  const std::size_t used = job.block_sizes.empty()
                               ? std::min<std::size_t>(node_count - job.spare_nodes, job.rank_count)
                               : job.block_sizes.size();
  std::string text = fmt::format("{} ranks on {} nodes", job.rank_count, used);
  if (!job.block_sizes.empty() && job.block_sizes != equal_parts(job.rank_count, used))
    text += fmt::format("{}{}", uneven_mark, fmt::join(job.block_sizes, ","));
  for (const agent::AppContext& context : job.app_contexts)
    text += fmt::format("{}{}", &context == &job.app_contexts.front() ? " with -n " : ",",
                        context.rank_count);
  return text;
}

void take_blocks_from(const std::string& description, agent::AgentSettings& job) {
  const std::string layout = description.substr(0, description.find(':'));
  std::uint32_t ranks = 0;
  std::size_t nodes = 0;
  std::string word;
  std::istringstream(layout) >> ranks >> word >> word >> nodes;
  if (ranks != job.rank_count || nodes == 0 || nodes > std::min<std::size_t>(ranks, node_count_max))
    return;
  Counts blocks = equal_parts(ranks, nodes);
  if (const std::size_t mark = layout.find(uneven_mark); mark != layout.npos) {
    std::istringstream sizes(layout.substr(mark + uneven_mark.size()));
    for (std::uint32_t& size : blocks) (sizes >> size).ignore();
  }
  if (sum_of(blocks) == ranks) job.block_sizes = blocks;
}

}  // namespace tocsin::launch
