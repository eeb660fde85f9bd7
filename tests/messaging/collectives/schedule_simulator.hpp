// Executes every rank's schedule in one thread, with the most adverse timing that the engine
// allows: a send does not complete until its receive is posted, data moves at a random moment
// before the wait, and ranks run in a random order.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "messaging/collectives/algorithms.hpp"
#include "messaging/collectives/node_memory.hpp"

namespace tocsin::messaging::collectives {

class ScheduleSimulator {
 public:
  using Write = std::function<void(Schedule&, const Layout&)>;

  // Which nodes have shared memory.
  enum class Memory { none, on_even_nodes, everywhere, everywhere_but_oversubscribed };

  // Rank r is on node `nodes[r]`.
  explicit ScheduleSimulator(const std::vector<int>& nodes, int cores = 12,
                             Memory memory = Memory::none)
      : ranks_(nodes.size()) {
    std::vector<NodeId> ids;
    for (const int node : nodes) ids.push_back(node_at(node));
    for (int rank = 0; rank < size(); ++rank) {
      share_memory(ranks_[rank], layouts_.emplace_back(ids, 0, rank, cores), memory);
    }
  }

  [[nodiscard]] int size() const { return static_cast<int>(ranks_.size()); }
  // The largest number of peers of any rank, over all runs so far.
  [[nodiscard]] std::size_t most_peers() const {
    std::size_t most = 0;
    for (const Rank& rank : ranks_) most = std::max(most, rank.peers.size());
    return most;
  }

  [[nodiscard]] int wakeups_on(int node) const { return nodes_.at(node).wakeups; }

  // Otherwise each receive buffer must have exactly the size of its message.
  void allow_spare_room() { spare_room_ = true; }

  void run(const Write& write) {
    ++runs_;
    std::vector<int> running;
    for (int rank = 0; rank < size(); ++rank) {
      ranks_[rank].schedule.clear();
      ranks_[rank].schedule.assume(ranks_[rank].sharing);
      ranks_[rank].next = 0;
      write(ranks_[rank].schedule, layouts_[rank]);
      running.push_back(rank);
    }
    while (!running.empty()) {
      std::ranges::shuffle(running, random_);
      const std::size_t steps_before = steps_taken_;
      const bool any_ended = std::erase_if(running, [&](int rank) { return advance(rank); }) > 0;
      const bool any_moved = move_data();
      ASSERT_TRUE(any_ended || any_moved || steps_taken_ > steps_before) << "deadlock";
    }
  }

 private:
  struct Rank {
    Schedule schedule;
    std::size_t next = 0;
    int pending = 0;
    std::set<int> peers;
    PaddingBackoff padding_backoff;
    Sharing sharing;
    std::optional<NodeMemory> memory;
    bool is_asleep = false;
  };
  // A rank that has to wait in shared memory always sleeps, so a lost wake-up is a deadlock.
  struct Node final : NodeMemory::Doorbells {
    struct alignas(128) Line {
      std::byte bytes[128];
    };

    [[nodiscard]] bool is_own_armed() const override { return true; }
    void ring(int index) override { wakeups += std::exchange(ranks[index]->is_asleep, false); }

    std::vector<Line> memory;
    std::vector<Rank*> ranks;
    int wakeups = 0;
  };
  struct Link {
    std::deque<Step> sends;
    std::deque<Step> receives;
  };

  void share_memory(Rank& rank, const Layout& layout, Memory memory) {
    if (memory == Memory::none) return;
    rank.sharing = {.is_on_every_node = memory != Memory::on_even_nodes,
                    .has_core_per_rank = memory != Memory::everywhere_but_oversubscribed,
                    .padding_backoff = &rank.padding_backoff};
    const Team team = layout.node();
    if (team.size() == 1 || (memory == Memory::on_even_nodes && layout.own_node() % 2 == 1)) return;
    Node& node = nodes_[layout.own_node()];
    constexpr std::size_t area_size = 64 << 10;
    node.memory.resize(team.size() * NodeMemory::bytes_per_rank(area_size) / sizeof(Node::Line));
    node.ranks.push_back(&rank);
    rank.memory.emplace(node.memory[0].bytes, area_size, team.size(), team.self, node);
    rank.sharing.node_size = team.size();
  }

  // Returns whether the exchange is done.
  bool exchange_within_node(Rank& rank, const Step& step) {
    if (std::exchange(rank.is_asleep, true)) return false;
    ++steps_taken_;
    const NodeMemory::Progress progress = rank.memory->advance(
        rank.schedule.exchange_of(step), rank.schedule.reduction(), {runs_, step.signature});
    EXPECT_NE(progress, NodeMemory::Progress::truncated);
    if (progress == NodeMemory::Progress::waiting) return false;
    rank.is_asleep = false;
    return true;
  }

  // Returns whether the rank has finished.
  bool advance(int self) {
    Rank& rank = ranks_[self];
    for (; rank.next < rank.schedule.steps().size(); ++rank.next, ++steps_taken_) {
      const Step& step = rank.schedule.steps()[rank.next];
      if (step.kind == Step::Kind::wait && rank.pending > 0) return false;
      if (step.kind == Step::Kind::node_exchange && !exchange_within_node(rank, step)) return false;
      if (step.kind == Step::Kind::copy) copy(step.from, step.to);
      if (step.kind == Step::Kind::combine) {
        rank.schedule.reduction().combine(step.from.base, step.right, step.to);
      }
      if (step.kind == Step::Kind::send) links_[{self, step.peer}].sends.push_back(step);
      if (step.kind == Step::Kind::receive) links_[{step.peer, self}].receives.push_back(step);
      if (step.kind == Step::Kind::send || step.kind == Step::Kind::receive) {
        ++rank.pending;
        rank.peers.insert(step.peer);
        if (random_() % 2 == 0 && size() < 100) move_data();
      }
    }
    if (rank.pending > 0) return false;
    return !rank.schedule.extend() || advance(self);
  }

  bool move_data() {
    bool moved = false;
    for (auto& [ends, link] : links_) {
      for (; !link.sends.empty() && !link.receives.empty(); moved = true) {
        const std::size_t sent = link.sends.front().from.size();
        const std::size_t room = link.receives.front().to.size();
        EXPECT_TRUE(spare_room_ ? sent <= room : sent == room) << sent << " bytes into " << room;
        EXPECT_EQ(link.sends.front().signature, link.receives.front().signature);
        copy(link.sends.front().from, link.receives.front().to);
        link.sends.pop_front();
        link.receives.pop_front();
        --ranks_[ends.first].pending;
        --ranks_[ends.second].pending;
      }
    }
    std::erase_if(links_, [](const auto& entry) {
      return entry.second.sends.empty() && entry.second.receives.empty();
    });
    return moved;
  }

  std::vector<Layout> layouts_;
  std::vector<Rank> ranks_;
  std::map<std::pair<int, int>, Link> links_;
  std::map<int, Node> nodes_;
  std::uint32_t runs_ = 0;
  std::size_t steps_taken_ = 0;
  bool spare_room_ = false;
  std::mt19937 random_{1};
};

}  // namespace tocsin::messaging::collectives
