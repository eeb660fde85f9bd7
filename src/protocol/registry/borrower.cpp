#include "protocol/registry/borrower.hpp"

namespace tocsin::protocol {

void Borrower::on_creation_began(ProcessId process, std::uint64_t ticket) {
  open_creations_.try_emplace({process, ticket}, Creation{creations_begun_++});
}

void Borrower::on_creation_ended(ProcessId process, std::uint64_t ticket,
                                 std::optional<GroupKey> joined) {
  if (joined) holdings_.emplace(*joined, process);
  const auto creation = open_creations_.find({process, ticket});
  if (creation != open_creations_.end()) end(creation);
}

void Borrower::release(ProcessId process, GroupKey key) {
  holdings_.erase({key, process});
  return_if_unheld(key);
}

void Borrower::on_process_gone(ProcessId process) {
  std::vector<GroupKey> held;
  for (const auto& [key, holder] : holdings_) {
    if (holder == process) held.push_back(key);
  }
  for (const GroupKey key : held) release(process, key);
  auto creation = open_creations_.lower_bound({process, 0});
  while (creation != open_creations_.end() && creation->first.first == process) end(creation++);
}

bool Borrower::on_recalled(NodeId lender, std::span<const Recall> recalls) {
  const bool is_draining = !awaiting_drain_.empty();
  for (const Recall& recall : recalls) {
    (is_draining ? awaiting_next_drain_ : awaiting_drain_).push_back({lender, recall});
  }
  return !is_draining && !recalls.empty();
}

bool Borrower::on_channels_drained() {
  for (Debt& debt : std::exchange(awaiting_drain_, std::exchange(awaiting_next_drain_, {}))) {
    debt.creations_begun = creations_begun_;
    review(std::move(debt));
  }
  return !awaiting_drain_.empty();
}

void Borrower::end(Creations::iterator creation) {
  const auto ended = open_creations_.extract(creation);
  for (Debt& debt : ended.mapped().held_up) review(std::move(debt));
}

void Borrower::review(Debt debt) {
  for (const ProcessId member : debt.recall.members) {
    for (auto open = open_creations_.lower_bound({member, 0});
         open != open_creations_.end() && open->first.first == member; ++open) {
      Creation& creation = open->second;
      if (creation.number < debt.creations_begun)
        return creation.held_up.push_back(std::move(debt));
    }
  }
  awaiting_release_.emplace(debt.recall.key, debt.lender);
  return_if_unheld(debt.recall.key);
}

bool Borrower::is_held(GroupKey key) const {
  const auto holding = holdings_.lower_bound({key, ProcessId{}});
  return holding != holdings_.end() && holding->first == key;
}

void Borrower::return_if_unheld(GroupKey key) {
  if (is_held(key)) return;
  if (const auto recall = awaiting_release_.extract(key)) returns_[recall.mapped()].push_back(key);
}

std::size_t Borrower::size() const {
  std::size_t count = holdings_.size() + awaiting_next_drain_.size() + awaiting_drain_.size() +
                      awaiting_release_.size();
  for (const auto& [name, creation] : open_creations_) count += 1 + creation.held_up.size();
  return count;
}

}  // namespace tocsin::protocol
