#include "protocol/detector/verdict.hpp"

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

namespace tocsin::protocol {
namespace {

using Present = std::map<NodeId, Testimony>;

struct Case {
  std::vector<NodeId> witnesses;
  std::map<NodeId, Accusation> accusations;  // By witness.
};
using Cases = std::map<NodeId, Case>;

Cases gather(const Present& present, const WitnessesOf& witnesses_of) {
  Cases cases;
  for (const auto& [witness, testimony] : present) {
    for (const Accusation& accusation : testimony.accusations) {
      cases[accusation.node].accusations[witness] = accusation;
    }
  }
  for (auto& [node, each] : cases) each.witnesses = witnesses_of(node);
  return cases;
}

bool is_credible(NodeId witness, const Present& present, const Cases& cases,
                 bool absences_are_final) {
  const auto own_case = cases.find(witness);
  if (!present.contains(witness)) return own_case == cases.end() && !absences_are_final;
  return own_case == cases.end() ||
         2 * own_case->second.accusations.size() <= own_case->second.witnesses.size();
}

std::optional<EvictionCause> convict(const Case& against, const std::vector<NodeId>& jury,
                                     bool is_present) {
  std::size_t accusing = 0;
  std::size_t ripe = 0;
  std::size_t newcomers = 0;
  std::map<EvictionCause, std::size_t> causes;
  for (const NodeId juror : jury) {
    const auto found = against.accusations.find(juror);
    if (found == against.accusations.end()) continue;
    ++accusing;
    if (found->second.is_ripe()) ++ripe;
    if (found->second.weight == Weight::newcomer) {
      ++newcomers;
    } else {
      ++causes[found->second.cause];
    }
  }
  const std::size_t ripe_needed = std::clamp<std::size_t>(jury.size() - newcomers, 1, 2);
  if (2 * accusing <= jury.size() || ripe < ripe_needed) return {};
  if (!is_present) {
    return std::ranges::max_element(causes, {}, [](const auto& each) { return each.second; })
        ->first;
  }
  const std::size_t lossy = causes[EvictionCause::unreachable];
  if (lossy >= 2 && 2 * lossy > jury.size()) return EvictionCause::unreachable;
  return {};
}

// An end that is absent or unsteady has a fault of its own, which may explain the link's.
void cut_broken_links(const Present& present, std::vector<Eviction>& evictions) {
  std::map<NodeId, std::set<NodeId>> troubled_with;
  std::vector<std::pair<NodeId, NodeId>> broken;
  for (const auto& [node, testimony] : present) {
    for (const Complaint& complaint : testimony.complaints) {
      const auto peer = present.find(complaint.peer);
      if (peer == present.end()) continue;
      troubled_with[node].insert(complaint.peer);
      troubled_with[complaint.peer].insert(node);
      if (complaint.ripe && testimony.steady && peer->second.steady) {
        broken.emplace_back(node, complaint.peer);
      }
    }
  }
  const auto trouble = [&](NodeId node) {
    return std::tuple(troubled_with[node].size() + present.at(node).poor_links, node);
  };
  const auto goes = [&](NodeId node) {
    return std::ranges::find(evictions, node, &Eviction::node) != evictions.end();
  };
  for (const auto& [one, other] : broken) {
    if (goes(one) || goes(other)) continue;
    evictions.push_back({trouble(one) > trouble(other) ? one : other, EvictionCause::unreachable});
  }
}

}  // namespace

Verdict weigh(const Present& present, const WitnessesOf& witnesses_of, bool absences_are_final) {
  const Cases cases = gather(present, witnesses_of);
  Verdict verdict;
  for (const auto& [node, against] : cases) {
    std::vector<NodeId> jury = against.witnesses;
    std::erase_if(jury, [&](NodeId witness) {
      return !is_credible(witness, present, cases, absences_are_final);
    });
    const bool is_present = present.contains(node);
    const std::optional<EvictionCause> cause = convict(against, jury, is_present);
    if (cause) verdict.evictions.push_back({node, *cause});
    if (is_present) continue;
    verdict.absent_accused.push_back(node);
    if (!cause) verdict.settled = false;
  }
  // Which end of a link is worse off is clear only once everybody has had time to speak.
  if (absences_are_final) cut_broken_links(present, verdict.evictions);
  return verdict;
}

}  // namespace tocsin::protocol
