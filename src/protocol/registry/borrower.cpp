#include "protocol/registry/borrower.hpp"

#include <algorithm>

namespace tocsin::protocol {

void Borrower::on_creation_began(ProcessId process, std::uint64_t ticket) {
  open_creations_.try_emplace({process, ticket}, creations_begun_++);
}

void Borrower::on_creation_ended(ProcessId process, std::uint64_t ticket,
                                 std::optional<GroupKey> joined) {
  if (joined) holdings_.emplace(*joined, process);
  open_creations_.erase({process, ticket});
  review_recalls();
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
  std::erase_if(open_creations_, [&](const auto& open) { return open.first.first == process; });
  review_recalls();
}

bool Borrower::on_recalled(NodeId lender, std::span<const GroupKey> keys) {
  const bool is_draining = !awaiting_drain_.empty();
  for (const GroupKey key : keys) {
    (is_draining ? awaiting_next_drain_ : awaiting_drain_).push_back({lender, key});
  }
  return !is_draining && !keys.empty();
}

bool Borrower::on_channels_drained() {
  for (const Recall& recall : awaiting_drain_)
    awaiting_creations_.emplace(creations_begun_, recall);
  awaiting_drain_ = std::exchange(awaiting_next_drain_, {});
  review_recalls();
  return !awaiting_drain_.empty();
}

void Borrower::review_recalls() {
  if (awaiting_creations_.empty()) return;
  std::uint64_t oldest_open = creations_begun_;
  for (const auto& [creation, number] : open_creations_)
    oldest_open = std::min(oldest_open, number);

  while (!awaiting_creations_.empty() && awaiting_creations_.begin()->first <= oldest_open) {
    const Recall recall = awaiting_creations_.extract(awaiting_creations_.begin()).mapped();
    awaiting_release_.emplace(recall.key, recall.lender);
    return_if_unheld(recall.key);
  }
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
  return open_creations_.size() + holdings_.size() + awaiting_next_drain_.size() +
         awaiting_drain_.size() + awaiting_creations_.size() + awaiting_release_.size();
}

}  // namespace tocsin::protocol
