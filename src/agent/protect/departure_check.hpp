#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "agent/protect/arrival_checks.hpp"
#include "protocol/recovery/exclusions.hpp"

namespace tocsin::agent {

// Finds out whether other hosts could take over this host's ranks. Every move that is a matter of
// choice passes it: a drain, a hand-over to a newcomer, and an exclusion for many deaths.
//
//   1. Each host that stays says whether it could run them: it has their image, files and code.
//   2. The heirs are chosen as the next Plan would choose them, passing over those that could not.
//   3. Each host says whether it could bear that placement: it has the memory, the descriptors and
//      the room for checkpoints. An heir that could not is passed over too, and step 2 repeats.
//
// See journal/moving-ranks.md.
class DepartureCheck {
 public:
  struct Move {
    store::Version version;  // From which the ranks would be restored.
    // The hosts that give up all their ranks. If there are none, this one only hands some of its
    // logical nodes to idle hosts.
    std::vector<NodeId> leavers;
    // A trial may fill a disk for a moment, so it needs parked ranks. Without one, the store's
    // estimate counts.
    bool tries_room = false;
    std::vector<NodeId> relieved_first;  // Other hosts that hand logical nodes to idle ones.
  };

  // `on_done` is called whenever `refusal_of` has an answer.
  DepartureCheck(const AgentContext& context, const ImageStore& store, const RoomForRanks& room,
                 const protocol::Exclusions& exclusions, std::function<void()> on_done)
      : context_(context),
        store_(store),
        room_(room),
        exclusions_(exclusions),
        on_done_(std::move(on_done)) {}

  // Why the ranks must stay, or an empty text if they may move. Null until that is known. It begins
  // anew for another version, and if a host has joined.
  [[nodiscard]] std::optional<std::string> refusal_of(const Move& move);
  // The hosts that could not take the ranks, in that check.
  [[nodiscard]] std::vector<NodeId> passed_over() const;
  // The hosts that would take this one's ranks, whose images are the shards of the same numbers.
  [[nodiscard]] std::vector<checkpoints::Bequest> bequests() const;
  // Makes the next question begin anew.
  void forget();

  void on_verdict(NodeId from, const MoveVerdict& verdict);
  void on_eviction(NodeId host) { on_verdict(host, {last_number_}); }

 private:
  struct Inquiry {
    Move move;
    protocol::Placement before;
    std::set<NodeId> awaited;
    std::map<NodeId, std::string> objections;
    std::string last_objection;
    bool is_vetoed = false;
    std::optional<protocol::Placement> proposed;
    int proposal_count = 0;
    std::optional<std::string> refusal;
  };

  void begin(const Move& move);
  [[nodiscard]] std::vector<NodeId> staying_hosts() const;
  void ask_all(const std::function<AgentMessage(NodeId host, std::uint64_t number)>& query_for);
  void on_all_answered();
  void on_deadline();
  [[nodiscard]] protocol::Placement predict() const;
  void propose(const protocol::Placement& after, const std::vector<NodeId>& heirs);
  void conclude(const std::string& refusal);
  void end_trials();

  const AgentContext& context_;
  const ImageStore& store_;
  const RoomForRanks& room_;
  const protocol::Exclusions& exclusions_;
  std::function<void()> on_done_;

  std::uint64_t last_number_ = 0;
  std::optional<Inquiry> inquiry_;
  Timer next_step_{context_.loop, [this] { on_all_answered(); }};
  Timer deadline_{context_.loop, [this] { on_deadline(); }};  // For the awaited answers.
};

}  // namespace tocsin::agent
