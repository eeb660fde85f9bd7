#include "agent/job/host_health.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agent/job/crash_loop_detector.hpp"
#include "agent/topics.hpp"

namespace tocsin::agent {
namespace {

using protocol::Exclusion;

// Two hosts may both be faulty, but a rank that also fails on a third has a bug of its own.
constexpr std::size_t exclusions_per_rank_max = 2;
// Ranks that share a host may take turns to die, so that none meets CrashLoopDetector's limit on
// kills in a row. This many rounds of deaths on one host, with no new checkpoint, count as much.
constexpr int rounds_here_max = 2 * CrashLoopDetector::kills_in_a_row_max;
// Deaths this far apart are unrelated, provided that a checkpoint was taken in between.
constexpr Duration memory = 1h;

// The least payload wins, so the sequence number is complemented to make a host's latest the least.
struct Payload {
  BigEndian sequence_complement{};
  Exclusion exclusion;

  static auto fields(auto& self) { return std::tie(self.sequence_complement, self.exclusion); }
};

struct LateDeath {
  BigEndian generation_complement{};
  std::uint32_t rank = 0;

  static auto fields(auto& self) { return std::tie(self.generation_complement, self.rank); }
};

}  // namespace

void HostHealth::on_death_here(std::optional<std::uint32_t> rank, std::size_t ranks_here) {
  if (rank && count_involving(*rank) >= exclusions_per_rank_max) return;
  ranks_here_ = std::max(deaths_here_.empty() ? 0 : ranks_here_, ranks_here);
  deaths_here_.push_back(rank);
}

void HostHealth::on_death_notice(ProcessId process) {
  current_victims().hosts.insert(process.node);
  if (process.node == context_.settings.self || is_excluded(process.node)) return;
  const auto [latest, is_first] = latest_notices_.emplace(process.node, process);
  if (is_first || std::exchange(latest->second, process) != process) ++deaths_elsewhere_;
}

void HostHealth::on_announced(const protocol::Announcement& announcement) {
  std::optional<Payload> payload = wire::decode<Payload>(announcement.payload);
  if (!payload || index_of(payload->exclusion.host) >= context_.settings.nodes.size()) return;
  if (!context_.node.is_evicted(payload->exclusion.host))
    exclusions_.add(std::move(payload->exclusion));
}

void HostHealth::announce_late_death(Generation generation, std::uint32_t rank) {
  on_rank_death(rank);
  context_.node.announce(
      {{static_cast<std::uint8_t>(Topic::late_death), index_of(context_.settings.self)},
       wire::encode(LateDeath{big_endian(~std::uint64_t{generation}), rank})});
}

void HostHealth::on_late_death(const protocol::Announcement& announcement) {
  const std::optional<LateDeath> death = wire::decode<LateDeath>(announcement.payload);
  if (!death) return;
  current_victims().hosts.insert(node_at(announcement.key.subject));
  on_rank_death(death->rank);
}

bool HostHealth::exclude_for(const std::string& cause, const std::vector<std::uint32_t>& ranks) {
  if (is_excluded(context_.settings.self)) return true;
  if (exclusions_.count_max() == 0) return false;
  // When no more hosts may be excluded, one move must do: readmitting the last host would not help.
  const auto has_moved_enough = [&](std::uint32_t rank) {
    return count_involving(rank) >= (is_full() ? 1 : exclusions_per_rank_max);
  };
  if (!ranks.empty() && std::ranges::all_of(ranks, has_moved_enough)) return false;
  exclude_self(cause, ranks, exclusions_.halvings());
  return true;
}

bool HostHealth::exclude_for_failed_start(const std::string& cause,
                                          const std::vector<std::uint32_t>& ranks) {
  if (has_failed_to_start_) return false;
  has_failed_to_start_ = exclude_for(cause, ranks);
  return has_failed_to_start_;
}

bool HostHealth::exclude_beyond_limit(const std::string& cause,
                                      const std::vector<std::uint32_t>& ranks) {
  const bool has_met_limit = is_full() || exclusions_.halvings() > 0;
  if (!has_met_limit || !may_most_hosts_be_sick()) return false;
  // Then this rank was started before the exclusion, and will move now.
  if (is_excluded(context_.settings.self)) return true;
  exclude_self(cause, ranks, std::max(next_halvings_, exclusions_.halvings()));
  return true;
}

// Each sick host would have killed a rank of its own, and a sound one none.
bool HostHealth::may_most_hosts_be_sick() {
  const Victims& victims = current_victims();
  if (victims.ranks.size() <= exclusions_.live_hosts() / 2) return false;
  for (std::size_t index = 0; index < context_.settings.nodes.size(); ++index) {
    const NodeId host = node_at(index);
    if (host == context_.settings.self || victims.hosts.contains(host)) continue;
    if (!context_.node.is_evicted(host) && !is_excluded(host)) return true;
  }
  return false;
}

HostHealth::Victims& HostHealth::current_victims() {
  if (const std::int64_t newest = checkpoint(); victims_.checkpoint != newest) victims_ = {newest};
  return victims_;
}

bool HostHealth::refuses_spawn(std::optional<ContextId> repairs) {
  if (has_notice_) return true;
  const bool is_new_round = !repairs || std::exchange(last_repair_, repairs) != repairs;
  if (is_new_round && weigh_deaths()) exclude_for_deaths();
  return is_excluded(context_.settings.self);
}

std::optional<Exclusion> HostHealth::statement() const {
  const Exclusion* own = exclusions_.stated_by(context_.settings.self);
  return own != nullptr ? std::optional(*own) : std::nullopt;
}

std::size_t HostHealth::count_involving(std::uint32_t rank) const {
  return std::ranges::count_if(exclusions_.in_force(), [&](const Exclusion* exclusion) {
    // The host was at fault if several ranks died there, and the job made progress after they
    // moved.
    const bool was_the_host = exclusion->ranks.size() > 1 && exclusion->checkpoint != checkpoint();
    return !was_the_host && std::ranges::binary_search(exclusion->ranks, rank);
  });
}

// How many times as many deaths as here are to be expected elsewhere, if all hosts are healthy.
// They may fall evenly on hosts or on ranks, and this takes whichever is kinder to this host.
// Nothing dies on an idle spare.
double HostHealth::other_hosts() const {
  const AgentSettings& settings = context_.settings;
  const std::size_t working = std::min(exclusions_.live_hosts() - exclusions_.in_force().size(),
                                       settings.founder_count() - settings.spare_nodes);
  const double by_hosts = std::max(1.0, static_cast<double>(working) - 1);
  if (ranks_here_ == 0 || ranks_here_ >= settings.rank_count) return by_hosts;
  return std::min(by_hosts, settings.rank_count / static_cast<double>(ranks_here_) - 1);
}

bool HostHealth::weigh_deaths() {
  next_halvings_ = exclusions_.halvings() + (is_full() ? 1 : 0);
  if (is_excluded(context_.settings.self)) {
    deaths_here_.clear();
    return false;
  }
  if (!deaths_here_.empty()) end_round();
  return score_.is_over_threshold();
}

void HostHealth::exclude_for_deaths() {
  const std::string cause =
      fmt::format("{} processes have died there, far more than on other nodes{}", death_count_,
                  last_cause_.empty() ? "" : "; one " + last_cause_);
  const std::vector ranks(dead_ranks_.begin(), dead_ranks_.end());
  if (!exclude_for(cause, ranks) && current_victims().rounds_here >= rounds_here_max)
    std::ignore = exclude_beyond_limit(cause, ranks);
}

void HostHealth::end_round() {
  const Instant now = Clock::now();
  const std::int64_t newest = checkpoint();
  const bool has_progressed = std::exchange(checkpoint_at_last_round_, newest) != newest;
  if (now - std::exchange(last_round_, now) > memory && has_progressed) score_ = {};
  if (!score_.is_above_average()) {
    death_count_ = 0;
    dead_ranks_.clear();
  }
  ++current_victims().rounds_here;
  score_.add_round(deaths_here_.size(), std::exchange(deaths_elsewhere_, 0), other_hosts());
  for (const std::optional<std::uint32_t> rank : std::exchange(deaths_here_, {})) {
    ++death_count_;
    if (rank) dead_ranks_.insert(*rank);
  }
}

void HostHealth::exclude_self(const std::string& cause, const std::vector<std::uint32_t>& ranks,
                              std::uint8_t halvings) {
  const NodeId self = context_.settings.self;
  Exclusion exclusion{
      self, exclusions_.next_sequence(), wall_clock_ns(), cause, ranks, checkpoint(), halvings};
  LogEvent event{
      "exclusion", "", {{"ranks", std::vector<std::int64_t>(ranks.begin(), ranks.end())}}};
  if (is_full() && halvings == exclusions_.halvings()) {
    const std::size_t readmitted = index_of(exclusions_.in_force().back()->host);
    exclusion.cause += fmt::format("; node {} is readmitted in its place", readmitted);
    event.details.push_back({"readmits", static_cast<std::int64_t>(readmitted)});
  }
  event.cause = exclusion.cause;
  exclusions_.add(exclusion);
  score_ = {};
  context_.node.announce({{static_cast<std::uint8_t>(Topic::exclusion), index_of(self)},
                          wire::encode(Payload{big_endian(~exclusion.sequence), exclusion})});
  context_.log.record(std::move(event));
  if (std::exchange(has_printed_, true)) return;
  context_.print(fmt::format(
      "{} is given no more ranks: {}\n"
      "They go to a spare or to other nodes. Look at its memory, its mounts and its kernel's log.",
      context_.describe(self), exclusion.cause));
}

}  // namespace tocsin::agent
