#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/checkpoint_server_host.hpp"
#include "agent/children/exit_record.hpp"
#include "agent/context.hpp"
#include "agent/job/crash_score.hpp"
#include "protocol/recovery/exclusions.hpp"

namespace tocsin::agent {

// Decides whether this host should be given no more ranks, and says so if it should. It lasts
// across generations.
//
// Whatever the reason, the result is one protocol::Exclusion. It goes into this host's vote on the
// next Plan, and makes the host refuse to start replacements. A fault that follows a rank from host
// to host is the program's own, and excludes no further host.
class HostHealth {
 public:
  HostHealth(const AgentContext& context, const CheckpointServerHost& checkpoint_server)
      : context_(context),
        checkpoint_server_(checkpoint_server),
        exclusions_(context.settings.nodes.size()) {}

  // The first is called as soon as a local process has died, the second once the cause is known.
  // `ranks_here` is how many this host was running.
  void on_death_here(std::optional<std::uint32_t> rank, std::size_t ranks_here);
  void on_exit_record(const ExitRecord& exit_record) { last_cause_ = exit_record.cause(); }
  // Called for a death on any node.
  void on_death_notice(ProcessId process);
  void on_rank_death(std::uint32_t rank) { current_victims().ranks.insert(rank); }
  void on_announced(const protocol::Announcement& announcement);
  // A death after MPI_Finalize causes no notice, so its host announces it.
  void announce_late_death(Generation generation, std::uint32_t rank);
  void on_late_death(const protocol::Announcement& announcement);
  void on_admission() { exclusions_.on_admission(); }
  void on_eviction(NodeId host) { exclusions_.on_eviction(host); }
  // This host is about to leave, and its login may have closed, so it takes no new process.
  void on_notice() { has_notice_ = true; }
  [[nodiscard]] bool has_notice() const { return has_notice_; }

  // This host cannot run `ranks`, which are sorted. True if it is now excluded, so that they will
  // move. False if moving them has been tried enough, or no other host is left to try.
  [[nodiscard]] bool exclude_for(const std::string& cause, const std::vector<std::uint32_t>& ranks);
  // The same for ranks that cannot even start. A second chance would be in vain, so it gives none.
  [[nodiscard]] bool exclude_for_failed_start(const std::string& cause,
                                              const std::vector<std::uint32_t>& ranks);
  // For ranks whose deaths would otherwise end the job, once half of the hosts are excluded. True
  // if this one now is too, for which the hosts in use may be halved. That takes a host on which
  // nothing has died. Each halving gives it more of the ranks, so a bug of theirs soon shows there
  // too.
  [[nodiscard]] bool exclude_beyond_limit(const std::string& cause,
                                          const std::vector<std::uint32_t>& ranks);

  // Call one of these two when a process is about to be placed. They weigh the deaths since the
  // last such call. The second tells whether there have been so many here that the ranks should
  // move.
  [[nodiscard]] bool refuses_spawn(std::optional<ContextId> repairs);
  [[nodiscard]] bool weigh_deaths();
  void exclude_for_deaths();
  [[nodiscard]] std::optional<protocol::Exclusion> statement() const;

  [[nodiscard]] const protocol::Exclusions& exclusions() const { return exclusions_; }
  // How many hosts are excluded for what may have been this rank's own fault.
  [[nodiscard]] std::size_t count_involving(std::uint32_t rank) const;

 private:
  // Who has died since a checkpoint, and where.
  struct Victims {
    std::int64_t checkpoint = 0;
    std::set<std::uint32_t> ranks;
    std::set<NodeId> hosts;
    int rounds_here = 0;  // Of deaths on this host.
  };

  [[nodiscard]] bool is_excluded(NodeId host) const {
    return exclusions_.in_force_for(host) != nullptr;
  }
  [[nodiscard]] std::int64_t checkpoint() const { return checkpoint_server_.newest_label(); }
  [[nodiscard]] double other_hosts() const;
  [[nodiscard]] bool is_full() const {
    return exclusions_.in_force().size() == exclusions_.count_max();
  }
  [[nodiscard]] bool may_most_hosts_be_sick();
  [[nodiscard]] Victims& current_victims();
  void end_round();
  void exclude_self(const std::string& cause, const std::vector<std::uint32_t>& ranks,
                    std::uint8_t halvings);

  const AgentContext& context_;
  const CheckpointServerHost& checkpoint_server_;
  protocol::Exclusions exclusions_;
  bool has_failed_to_start_ = false;
  bool has_notice_ = false;
  bool has_printed_ = false;
  Victims victims_;
  // What to ask for beyond the limit. It is fixed when processes are placed, so that hosts whose
  // ranks die together ask for the same.
  std::uint8_t next_halvings_ = 0;

  // The deaths not yet added to `score_`, which takes them in batches ("rounds").
  std::vector<std::optional<std::uint32_t>> deaths_here_;
  std::size_t ranks_here_ = 0;
  std::size_t deaths_elsewhere_ = 0;
  std::optional<ContextId>
      last_repair_;  // One repair is one round, however many spawns it asks for.
  std::map<NodeId, ProcessId> latest_notices_;  // A death may be reported twice.

  CrashScore score_;
  Instant last_round_ = context_.started;
  std::int64_t checkpoint_at_last_round_ = 0;
  // The deaths on this host since `score_` was last zero or less, to explain an exclusion.
  std::size_t death_count_ = 0;
  std::set<std::uint32_t> dead_ranks_;
  std::string last_cause_;
};

}  // namespace tocsin::agent
