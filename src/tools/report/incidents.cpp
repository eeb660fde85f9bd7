#include "tools/report/incidents.hpp"

#include <algorithm>
#include <set>

#include "agent/job/wording.hpp"
#include "protocol/detector/timing.hpp"

namespace tocsin::tools::report {
namespace {

using Kind = LogLine::Kind;

// The log does not say what caused what. Things this close together are taken to be related.
constexpr Time quiet_gap = Duration(1s).count();
constexpr Time suspect_after = protocol::timing::suspect_after.count();

class IncidentBuilder {
 public:
  void take(const LogLine& line);
  [[nodiscard]] JobTimeline finish() { return std::move(timeline_); }

 private:
  struct Suspicion {
    Time first = 0;
    std::map<std::uint32_t, Time> witnesses;  // Since when each has suspected.
  };

  Fault& fault_for(const std::string& name, const LogLine& line, Time began);
  void on_death(const LogLine& line);
  void on_eviction(const LogLine& line);
  void on_revoke(const LogLine& line);
  void on_shrink(const LogLine& line);
  void on_recovery(const LogLine& line);
  void on_checkpoint(const LogLine& line);
  void on_suspicion(const LogLine& line);
  // The latest incident, if it is still going on or has yet to get the step in question.
  [[nodiscard]] Incident* current(Time now, bool (*lacks_step)(const Incident&));

  JobTimeline timeline_;
  // For each fault, by name: the index of its incident, and its index within that incident.
  std::map<std::string, std::pair<std::size_t, std::size_t>> faults_;
  // For the first revoke of an incident: its index.
  std::map<std::string, std::optional<std::size_t>> revokes_;
  std::map<std::uint32_t, Suspicion> suspicions_;
  std::set<std::uint32_t> evicted_;
  std::string shrink_;  // The name of the latest incident's shrink.
  std::map<std::int64_t, Time> last_at_version_;
  std::optional<Time> attempt_began_;
  std::int64_t attempt_ = 0;
  Time last_time_ = 0;
  std::size_t earlier_count_ = 0;  // Of the incidents of earlier jobs.
};

bool is_unanswered(const Incident& incident) {
  return !incident.faults.empty() && !incident.running_again();
}

Incident* IncidentBuilder::current(Time now, bool (*lacks_step)(const Incident&)) {
  if (timeline_.incidents.size() == earlier_count_) return nullptr;
  Incident& latest = timeline_.incidents.back();
  if (now - latest.last_activity > quiet_gap && !lacks_step(latest)) return nullptr;
  latest.last_activity = now;
  return &latest;
}

Fault& IncidentBuilder::fault_for(const std::string& name, const LogLine& line, Time began) {
  std::vector<Incident>& incidents = timeline_.incidents;
  if (!faults_.contains(name)) {
    // A node that fell silent before the last recovery ended delayed that recovery.
    const bool joins = incidents.size() > earlier_count_ &&
                       began < incidents.back().running_again().value_or(
                                   incidents.back().last_activity + quiet_gap);
    if (!joins) incidents.push_back({.began = began});
    Incident& incident = incidents.back();
    incident.began = std::min(incident.began, began);
    incident.last_activity = line.time;
    faults_[name] = {incidents.size() - 1, incident.faults.size()};
    incident.faults.push_back({.ranks = line.ranks, .began = began, .declared = line.time});
  }
  const auto [incident, fault] = faults_[name];
  return incidents[incident].faults[fault];
}

void IncidentBuilder::on_death(const LogLine& line) {
  Fault& fault = fault_for(line.name, line, line.time);
  fault.node = static_cast<std::uint16_t>(std::atoi(line.name.c_str()));
  if (line.kind == Kind::death_notice) {
    fault.notified.try_emplace(line.node, line.time);
    return;
  }
  timeline_.clocks_disagree |= std::ranges::any_of(
      fault.notified, [&](const auto& arrival) { return arrival.first != line.node; });
  fault.cause = line.cause;
  fault.ranks = line.ranks;
}

void IncidentBuilder::on_eviction(const LogLine& line) {
  const auto subject = static_cast<std::uint32_t>(line.number);
  Time began = line.time;
  if (evicted_.insert(subject).second) {
    // A node whose port refuses is suspected at once, and any other only after a silence.
    const bool refused = line.cause == agent::in_words(protocol::EvictionCause::refused);
    const Time silence = refused ? 0 : suspect_after;
    for (const auto& [witness, since] : suspicions_[subject].witnesses) {
      // A partitioned node suspects all the others, and never retracts those suspicions.
      if (!evicted_.contains(witness)) began = std::min(began, since - silence);
    }
  }
  Fault& fault = fault_for("node " + std::to_string(subject), line, began);
  fault.whole_node = true;
  fault.node = subject;
  fault.cause = line.cause;
  if (line.node != subject) fault.notified.try_emplace(line.node, line.time);
}

void IncidentBuilder::on_revoke(const LogLine& line) {
  const auto [known, is_new] = revokes_.try_emplace(line.name);
  if (is_new) {
    Incident* incident = current(line.time, is_unanswered);
    if (incident == nullptr) {
      incident = &timeline_.incidents.emplace_back(Incident{line.time, line.time});
    }
    if (++incident->revokes == 1) known->second = timeline_.incidents.size() - 1;
  }
  if (!known->second) return;
  timeline_.incidents[*known->second].first_revoke.try_emplace(line.node, line.time);
}

// Unlike the other steps, a shrink may be routine. So only the first after a fault counts.
void IncidentBuilder::on_shrink(const LogLine& line) {
  if (timeline_.incidents.empty()) return;
  Incident& latest = timeline_.incidents.back();
  if (!latest.shrunk || is_unanswered(latest)) {
    if (current(line.time, is_unanswered) == nullptr) return;
    latest.shrunk = line.time;
    shrink_ = line.name;
  } else if (line.name == shrink_ && !latest.faults.empty()) {
    // This node voted in that shrink, so it must have learned of the fault before the result.
    const auto heard_late = [&](const Arrivals& arrivals) {
      return arrivals.contains(line.node) && arrivals.at(line.node) > latest.shrunk;
    };
    timeline_.clocks_disagree |=
        heard_late(latest.faults.front().notified) && heard_late(latest.first_revoke);
  }
}

void IncidentBuilder::on_recovery(const LogLine& line) {
  if (line.kind == Kind::repair) {
    Incident* incident = current(line.time, [](const Incident& each) { return !each.repair; });
    if (incident != nullptr) incident->repair = line;
  } else if (line.kind == Kind::restart && line.number > attempt_) {
    attempt_ = line.number;
    if (Incident* incident = current(line.time, [](const Incident&) { return true; })) {
      incident->restarted = line.time;
      incident->saved = attempt_began_;
    }
    attempt_began_ = line.time;
  } else if (line.kind == Kind::launch) {
    if (!attempt_began_) attempt_began_ = line.time;
    if (timeline_.incidents.size() == earlier_count_ || !timeline_.incidents.back().restarted)
      return;
    timeline_.incidents.back().restarted = timeline_.incidents.back().last_activity = line.time;
  }
}

void IncidentBuilder::on_checkpoint(const LogLine& line) {
  if (line.name == "restored") {
    if (!timeline_.gaps.empty() && !timeline_.gaps.back().saved &&
        last_at_version_.contains(line.number))
      timeline_.gaps.back().saved = last_at_version_[line.number];
    Incident* incident = current(line.time, [](const Incident& each) { return !each.restore; });
    if (incident != nullptr) {
      if (!incident->restore) {
        const auto saved = last_at_version_.find(line.number);
        incident->saved =
            saved == last_at_version_.end() ? std::nullopt : std::optional(saved->second);
      }
      incident->restore = line;
    }
  }
  if (line.name == "restored" || line.name == "in_memory") {
    last_at_version_[line.number] = line.time;
  }
}

void IncidentBuilder::on_suspicion(const LogLine& line) {
  const auto subject = static_cast<std::uint32_t>(line.number);
  if (evicted_.contains(subject) || evicted_.contains(line.node)) return;
  Suspicion& suspicion = suspicions_[subject];
  std::erase_if(suspicion.witnesses,
                [this](const auto& witness) { return evicted_.contains(witness.first); });
  if (line.kind == Kind::suspicion) {
    if (suspicion.witnesses.empty()) suspicion.first = line.time;
    suspicion.witnesses.try_emplace(line.node, line.time);
  } else if (suspicion.witnesses.erase(line.node) > 0 && suspicion.witnesses.empty()) {
    timeline_.pauses.push_back({subject, suspicion.first - suspect_after, line.time});
  }
}

void IncidentBuilder::take(const LogLine& line) {
  if (line.resumes) {  // The new job uses the names of processes, nodes and attempts again.
    IncidentBuilder next;
    next.timeline_ = std::move(timeline_);
    next.timeline_.gaps.push_back({last_time_, line.time});
    next.earlier_count_ = next.timeline_.incidents.size();
    next.last_at_version_ = std::move(last_at_version_);
    *this = std::move(next);
  }
  last_time_ = line.time;
  switch (line.kind) {
    case Kind::death:
    case Kind::death_notice:
      return on_death(line);
    case Kind::eviction:
      return on_eviction(line);
    case Kind::revoke:
      return on_revoke(line);
    case Kind::shrink:
      return on_shrink(line);
    case Kind::checkpoint:
      return on_checkpoint(line);
    case Kind::suspicion:
    case Kind::suspicion_cleared:
      return on_suspicion(line);
    default:
      return on_recovery(line);
  }
}

}  // namespace

std::optional<Time> Incident::running_again() const {
  const auto time_of = [](const std::optional<LogLine>& line) {
    return line ? std::optional(line->time) : std::nullopt;
  };
  const std::optional<Time> last = std::max({shrunk, restarted, time_of(repair), time_of(restore)});
  const bool overtaken = !faults.empty() && last < faults.back().declared;
  return overtaken ? std::nullopt : last;
}

JobTimeline find_incidents(const std::vector<LogLine>& lines) {
  IncidentBuilder builder;
  for (const LogLine& line : lines) builder.take(line);
  return builder.finish();
}

}  // namespace tocsin::tools::report
