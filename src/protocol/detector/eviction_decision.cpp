#include "protocol/detector/eviction_decision.hpp"

#include <algorithm>
#include <optional>
#include <ranges>

namespace tocsin::protocol {
namespace {

using ReportsByNode = std::map<NodeId, SuspicionReport>;

struct Suspect {
  std::vector<NodeId> witnesses;
  std::map<NodeId, Suspicion> suspicions;  // By witness.
};
using Suspects = std::map<NodeId, Suspect>;

Suspects collect_suspects(const ReportsByNode& reports, const WitnessesOf& witnesses_of) {
  Suspects suspects;
  for (const auto& [witness, report] : reports) {
    for (const Suspicion& suspicion : report.suspicions) {
      suspects[suspicion.node].suspicions[witness] = suspicion;
    }
  }
  for (auto& [node, each] : suspects) each.witnesses = witnesses_of(node);
  return suspects;
}

bool is_credible(NodeId witness, const ReportsByNode& reports, const Suspects& suspects,
                 bool absences_are_final) {
  const auto as_suspect = suspects.find(witness);
  if (!reports.contains(witness)) return as_suspect == suspects.end() && !absences_are_final;
  return as_suspect == suspects.end() ||
         2 * as_suspect->second.suspicions.size() <= as_suspect->second.witnesses.size();
}

std::optional<EvictionCause> cause_of_failure(const Suspect& suspect,
                                              const std::vector<NodeId>& credible_witnesses) {
  std::size_t suspecting = 0;
  std::size_t timed_out = 0;
  std::size_t new_witnesses = 0;
  std::map<EvictionCause, std::size_t> causes;
  for (const NodeId witness : credible_witnesses) {
    const auto found = suspect.suspicions.find(witness);
    if (found == suspect.suspicions.end()) continue;
    ++suspecting;
    if (found->second.has_timed_out()) ++timed_out;
    if (found->second.level == SuspicionLevel::new_witness) {
      ++new_witnesses;
    } else {
      ++causes[found->second.cause];
    }
  }
  const std::size_t timeouts_needed =
      std::clamp<std::size_t>(credible_witnesses.size() - new_witnesses, 1, 2);
  if (2 * suspecting <= credible_witnesses.size() || timed_out < timeouts_needed) return {};
  return std::ranges::max_element(causes, {}, [](const auto& each) { return each.second; })->first;
}

bool is_still_heard(const Suspect& suspect) {
  const auto hearing =
      std::ranges::count_if(suspect.suspicions | std::views::values, &Suspicion::is_heard);
  return 2 * hearing > std::ssize(suspect.suspicions);
}

// The longest that two witnesses report, or that the only one does.
Absence absence_of(const Suspect& suspect) {
  std::vector<Absence> absences;
  for (const Suspicion& each : suspect.suspicions | std::views::values) {
    if (each.level != SuspicionLevel::new_witness) absences.push_back(each.absence);
  }
  std::ranges::sort(absences, std::greater());
  return absences.at(absences.size() > 1 ? 1 : 0);
}

}  // namespace

EvictionDecision decide_evictions(const ReportsByNode& reports, const WitnessesOf& witnesses_of,
                                  bool absences_are_final) {
  const Suspects suspects = collect_suspects(reports, witnesses_of);
  EvictionDecision decision;
  for (const auto& [node, suspect] : suspects) {
    if (reports.contains(node)) continue;
    std::vector<NodeId> credible_witnesses = suspect.witnesses;
    std::erase_if(credible_witnesses, [&](NodeId witness) {
      return !is_credible(witness, reports, suspects, absences_are_final);
    });
    const std::optional<EvictionCause> cause = cause_of_failure(suspect, credible_witnesses);
    decision.absent_suspects.push_back(node);
    decision.settled &= cause.has_value();
    if (!cause) continue;
    decision.evictions.push_back({node, *cause});
    decision.absences[node] = absence_of(suspect);
    if (is_still_heard(suspect)) decision.still_heard.push_back(node);
  }
  return decision;
}

}  // namespace tocsin::protocol
