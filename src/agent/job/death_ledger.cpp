#include "agent/job/death_ledger.hpp"

namespace tocsin::agent {
namespace {

// The last vote carries what each live node knows, so a telling is announced only in order to
// outlive this node. It can wait until the recovery is over.
constexpr Duration told_delay = 200ms;

struct Residents {
  BigEndian versions_left{};  // Comes first, so that the newest list wins.
  NodeId node{};
  Generation attempt = 0;
  std::vector<ProcessId> processes;

  static auto fields(auto& self) {
    return std::tie(self.versions_left, self.node, self.attempt, self.processes);
  }
};

}  // namespace

DeathLedger::DeathLedger(const AgentContext& context, const protocol::Placement& placement,
                         Generation attempt)
    : context_(context),
      placement_(placement),
      attempt_(attempt),
      residents_timer_(context.loop, [this] { announce_residents(); }),
      told_timer_(context.loop, [this] { announce_told(); }) {}

void DeathLedger::on_joined(ProcessId spawned) {
  if (residents_[context_.settings.self].insert(spawned).second) {
    residents_timer_.start(Duration::zero());
  }
}

void DeathLedger::on_exit_record(const ExitRecord& record) {
  const bool counts = placement_.rank_of(record.process) ||
                      residents_[context_.settings.self].contains(record.process);
  if (counts && record.kind() == ExitRecord::Kind::died) deaths_.dead.insert(record.process);
}

void DeathLedger::on_finished(ProcessId spawned) {
  if (residents_[context_.settings.self].erase(spawned) > 0)
    residents_timer_.start(Duration::zero());
}

void DeathLedger::on_told(std::span<const ProcessId> dead) {
  for (const ProcessId process : dead) {
    if (deaths_.told.insert(process).second) unannounced_.insert(process);
  }
  if (!unannounced_.empty() && !told_timer_.running()) told_timer_.start(told_delay);
}

void DeathLedger::on_announced(const protocol::Announcement& announcement) {
  if (topic_of(announcement) == Topic::told_of_death) {
    const auto process = wire::decode<ProcessId>(announcement.payload);
    if (!process || process->attempt != attempt_) return;
    deaths_.told.insert(*process);
    unannounced_.erase(*process);
  } else if (topic_of(announcement) == Topic::residents) {
    const auto list = wire::decode<Residents>(announcement.payload);
    if (!list || list->attempt != attempt_ || list->node == context_.settings.self) return;
    residents_[list->node] = {list->processes.begin(), list->processes.end()};
  }
}

std::optional<ProcessId> DeathLedger::any_process_on(NodeId node) const {
  if (placement_.has_ranks(node)) return ProcessId{node, attempt_, 0};
  const auto found = residents_.find(node);
  if (found == residents_.end() || found->second.empty()) return std::nullopt;
  return *found->second.begin();
}

protocol::KnownDeaths DeathLedger::known_deaths() const {
  protocol::KnownDeaths known = deaths_;
  for (const NodeId node : evicted_) {
    for (const std::uint32_t rank : placement_.ranks_on(node)) {
      known.dead.insert(placement_.first_process(rank, attempt_));
    }
    if (const auto found = residents_.find(node); found != residents_.end()) {
      known.dead.insert(found->second.begin(), found->second.end());
    }
  }
  return known;
}

void DeathLedger::announce_residents() {
  const NodeId self = context_.settings.self;
  std::set<ProcessId>& own = residents_[self];
  std::erase_if(own, [&](ProcessId process) { return deaths_.told.contains(process); });
  const Residents list{big_endian(~++residents_version_), self, attempt_, {own.begin(), own.end()}};
  context_.node.announce({key_for(Topic::residents, {self, attempt_, 0}), wire::encode(list)});
}

void DeathLedger::announce_told() {
  for (const ProcessId process : std::exchange(unannounced_, {})) {
    context_.node.announce({key_for(Topic::told_of_death, process), wire::encode(process)});
  }
}

}  // namespace tocsin::agent
