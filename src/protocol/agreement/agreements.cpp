#include "protocol/agreement/agreements.hpp"

#include <algorithm>

namespace tocsin::protocol::agreement {

void Agreements::on_vote(ProcessId voter, const AgreementKey& key,
                         const std::vector<ProcessId>& members, const Vote& vote) {
  // Only a dead voter can be too late: nothing is decided without the live ones.
  const Series* series = find_series(key);
  if (series == nullptr || series->outcomes.contains(key.sequence)) return;

  Round& round = open_round(key);
  if (!round.has_tree()) round.set_tree(Tree(host_, self_, members, fan_out_));
  round.on_vote(voter, vote, series->first_undecided());
  advance(key);
}

void Agreements::on_message(NodeId from, const Message& message) {
  const Series* series = find_series(message.key);
  if (series == nullptr) return;

  const auto decided = series->outcomes.find(message.key.sequence);
  if (decided == series->outcomes.end()) {
    open_round(message.key).on_message(from, message.body);
    advance(message.key);
  } else if (std::holds_alternative<Tally>(message.body) ||
             std::holds_alternative<Proposal>(message.body)) {
    host_.send(from, {message.key, decided->second});
  }
}

void Agreements::on_losses() {
  std::vector<AgreementKey> keys;
  keys.reserve(rounds_.size());
  for (const auto& [key, round] : rounds_) keys.push_back(key);
  for (const AgreementKey& key : keys) advance(key);
}

std::size_t Agreements::records_held() const {
  std::size_t count = rounds_.size();
  for (const auto& [name, series] : series_) count += series.outcomes.size();
  return count;
}

std::vector<NodeId> Agreements::usual_partners(std::span<const NodeId> nodes) const {
  const std::size_t place = std::ranges::lower_bound(nodes, self_) - nodes.begin();
  const auto later = nodes.subspan(std::min(place * fan_out_ + 1, nodes.size()));
  const auto children = later.first(std::min<std::size_t>(fan_out_, later.size()));
  std::vector<NodeId> partners(children.begin(), children.end());
  if (place > 0) partners.push_back(nodes[(place - 1) / fan_out_]);
  return partners;
}

std::uint64_t Agreements::Series::first_undecided() const {
  std::uint64_t sequence = forgotten_below;
  while (outcomes.contains(sequence)) ++sequence;
  return sequence;
}

Agreements::Series* Agreements::find_series(const AgreementKey& key) {
  Series& series = series_[{key.group.id, key.series}];
  if (key.group.epoch > series.epoch) {
    // The id has been lent again, so every member has let go of its earlier groups.
    rounds_.erase(rounds_.lower_bound({.group = {key.group.id, 0}}),
                  rounds_.lower_bound({.group = key.group}));
    series = {.epoch = key.group.epoch};
  }
  const bool current = key.group.epoch == series.epoch && key.sequence >= series.forgotten_below;
  return current ? &series : nullptr;
}

Round& Agreements::open_round(const AgreementKey& key) {
  return rounds_.try_emplace(key, host_, key).first->second;
}

void Agreements::advance(const AgreementKey& key) {
  std::optional<Outcome> outcome = rounds_.at(key).advance();
  if (!outcome) return;
  rounds_.erase(key);

  Series& series = series_.at({key.group.id, key.series});
  series.forgotten_below = std::max(series.forgotten_below, outcome->settled_below);
  series.outcomes.emplace(key.sequence, std::move(*outcome));
  series.outcomes.erase(series.outcomes.begin(),
                        series.outcomes.lower_bound(series.forgotten_below));
}

}  // namespace tocsin::protocol::agreement
