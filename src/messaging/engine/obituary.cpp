#include "messaging/engine/obituary.hpp"

#include <algorithm>

namespace tocsin::messaging {

void Obituary::add(const board::Loss& loss) {
  const ProcessId process = loss.death.process;
  bereaved_at_.resize(std::max(bereaved_at_.size(), index_of(process.node) + 1));
  if (loss.whole_node) {
    nodes_.try_emplace(process.node, count_++);
  } else {
    const std::optional<std::size_t> known = place_of(process);
    processes_[process] = known ? Entry{*known, {}} : Entry{count_++, loss.death.last_words};
  }
  bereaved_at_[index_of(process.node)] = count_;
}

bool Obituary::is_bereaved(NodeId node, std::size_t since) const {
  return index_of(node) < bereaved_at_.size() && bereaved_at_[index_of(node)] > since;
}

std::optional<std::size_t> Obituary::place_of(ProcessId process) const {
  if (!is_bereaved(process.node, 0)) return std::nullopt;
  if (const auto entry = processes_.find(process); entry != processes_.end()) {
    return entry->second.place;
  }
  if (const auto node = nodes_.find(process.node); node != nodes_.end()) return node->second;
  return std::nullopt;
}

LastWords Obituary::last_words(ProcessId process) const {
  const auto entry = processes_.find(process);
  return entry == processes_.end() ? LastWords{} : entry->second.last_words;
}

std::vector<ProcessId> Obituary::dead_among(std::span<const ProcessId> members,
                                            std::size_t since) const {
  std::vector<ProcessId> dead;
  if (count_ == since) return dead;
  for (const ProcessId member : members) {
    if (is_bereaved(member.node, since) && place_of(member) >= since) dead.push_back(member);
  }
  std::ranges::stable_sort(dead, {}, [this](ProcessId process) { return *place_of(process); });
  return dead;
}

}  // namespace tocsin::messaging
