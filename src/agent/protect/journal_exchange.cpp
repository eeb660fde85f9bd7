#include "agent/protect/journal_exchange.hpp"

#include "agent/topics.hpp"
#include "base/checksum.hpp"

namespace tocsin::agent {

void JournalExchange::spread(Entries entries, std::function<void()> done) {
  announce(entries);
  spreading_.emplace(
      ++offer_count_,
      Spreading{
          std::move(entries), std::move(done),
          context_.waits.add(WaitKind::disk, "other nodes to note where its undo records are")});
  advance();
}

void JournalExchange::advance() {
  std::vector<std::function<void()>> finished;
  for (auto next = spreading_.begin(); next != spreading_.end();) {
    auto& [number, spreading] = *next;
    bool is_done = true;
    for (const NodeId neighbor : context_.node.neighbors()) {
      const auto [answer, is_new] = spreading.has_answered.try_emplace(neighbor, false);
      if (is_new) {
        context_.node.send(neighbor,
                           wire::encode(AgentMessage(JournalOffer{number, spreading.entries})));
      }
      is_done &= answer->second;
    }
    if (is_done) finished.push_back(std::move(spreading.done));
    next = is_done ? spreading_.erase(next) : std::next(next);
  }
  for (const std::function<void()>& done : finished) done();
}

void JournalExchange::on_offer(NodeId from, const JournalOffer& offer) {
  announce(offer.entries);
  learn_(offer.entries, [this, from, number = offer.number] {
    context_.node.send(from, wire::encode(AgentMessage(JournalReceipt{number})));
  });
}

void JournalExchange::on_receipt(NodeId from, const JournalReceipt& receipt) {
  const auto found = spreading_.find(receipt.number);
  if (found == spreading_.end()) return;
  found->second.has_answered[from] = true;
  advance();
}

void JournalExchange::announce(const Entries& entries) const {
  for (const snapshot::files::ListEntry& entry : entries) {
    const std::uint64_t subject = checksum(std::as_bytes(std::span(entry.name)));
    context_.node.announce(
        {{static_cast<std::uint8_t>(Topic::journal), subject}, wire::encode(entry)});
  }
}

void JournalExchange::on_announced(const protocol::Announcement& announcement) {
  auto entry = wire::decode<snapshot::files::ListEntry>(announcement.payload);
  if (!entry) return;
  unlearned_.push_back(std::move(*entry));
  learn_in_batches();
}

// Every host may have a disk of its own to announce, and each batch costs a sync.
void JournalExchange::learn_in_batches() {
  if (is_learning_ || unlearned_.empty()) return;
  is_learning_ = true;
  learn_(std::exchange(unlearned_, {}), [this] {
    is_learning_ = false;
    learn_in_batches();
  });
}

}  // namespace tocsin::agent
