#include "messaging/engine/obituary.hpp"

#include <algorithm>

namespace tocsin::messaging {

void Obituary::add(const board::Loss& loss) {
  const ProcessId process = loss.death.process;
  bereaved_.resize(std::max(bereaved_.size(), index_of(process.node) + 1));
  bereaved_[index_of(process.node)] = true;
  if (loss.whole_node) {
    nodes_.try_emplace(process.node, count_++);
    return;
  }
  const std::optional<std::size_t> known = place_of(process);
  processes_[process] = known ? Entry{*known, {}} : Entry{count_++, loss.death.last_words};
}

std::optional<std::size_t> Obituary::place_of(ProcessId process) const {
  const std::size_t index = index_of(process.node);
  if (index >= bereaved_.size() || !bereaved_[index]) return std::nullopt;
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

std::vector<ProcessId> Obituary::dead_among(std::span<const ProcessId> members) const {
  std::vector<ProcessId> dead;
  if (count_ == 0) return dead;
  for (const ProcessId member : members) {
    if (contains(member)) dead.push_back(member);
  }
  std::ranges::stable_sort(dead, {}, [this](ProcessId process) { return *place_of(process); });
  return dead;
}

}  // namespace tocsin::messaging
