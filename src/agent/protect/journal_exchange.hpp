#pragma once

#include <functional>
#include <map>
#include <set>

#include "agent/context.hpp"
#include "agent/messages.hpp"

namespace tocsin::agent {

// Tells the other hosts of this one's journals, where they do not all share a home journal. A
// journal that only its writer knew of would not be undone once that host, or its disk, was lost.
//
// Entries are flooded, and each host adds them to its own list. A flood is not acknowledged from
// end to end, so a host also offers its entries to each of its neighbors, which answers once they
// are in its list. To lose them then takes the loss of that host and all of its neighbors at once.
class JournalExchange {
 public:
  using Entries = std::vector<snapshot::files::ListEntry>;
  // Adds entries to this host's list, and then calls the handler.
  using Learner = std::function<void(Entries, std::function<void()> done)>;

  JournalExchange(const AgentContext& context, Learner learn)
      : context_(context), learn_(std::move(learn)) {}

  // Calls `done` once every neighbor has the entries.
  void spread(Entries entries, std::function<void()> done);

  void on_offer(NodeId from, const JournalOffer& offer);
  void on_receipt(NodeId from, const JournalReceipt& receipt);
  void on_announced(const protocol::Announcement& announcement);
  // Also for when the neighbors have changed.
  void advance();

 private:
  struct Spreading {
    Entries entries;
    std::function<void()> done;
    WaitRegistry::Registration wait;
    std::map<NodeId, bool> has_answered;  // Of the hosts that have had the offer.
  };

  void announce(const Entries& entries) const;
  void learn_in_batches();

  const AgentContext& context_;
  Learner learn_;
  std::map<std::uint64_t, Spreading> spreading_;
  std::uint64_t offer_count_ = 0;
  Entries unlearned_;
  bool is_learning_ = false;
};

}  // namespace tocsin::agent
