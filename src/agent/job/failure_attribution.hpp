#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "agent/children/exit_record.hpp"
#include "agent/children/input_digest.hpp"
#include "agent/context.hpp"
#include "agent/job/death_ledger.hpp"
#include "agent/topics.hpp"
#include "board/messages.hpp"
#include "protocol/recovery/placement.hpp"
#include "protocol/recovery/status_flags.hpp"

namespace tocsin::agent {

using protocol::StatusFlag;
using protocol::StatusFlags;

// Collects reports of what went wrong in an attempt, so that the job prints one explanation.
//
// Reports travel as announcements, and the earliest on each topic wins. So when thousands of ranks
// abort together, the job sees one abort. Only a process's own node knows how it died. That node
// announces the cause if the death is the attempt's first, or the one that an abort blames.
class FailureAttribution {
 public:
  struct Explanation {
    std::uint8_t status = 0;
    std::string text;
    bool is_beyond_hosts = false;  // For a stop: no further host would cure its cause.
  };

  FailureAttribution(const AgentContext& context, const protocol::Placement& placement,
                     std::uint16_t attempt)
      : context_(context),
        placement_(placement),
        attempt_(attempt),
        ledger_(context, placement, attempt) {}

  // Local events.
  void on_exit_record(const ExitRecord& exit_record);
  void on_handles_errors();
  // Ranks here have been given time to save themselves.
  void on_sigterm_grace() { publish(key_of(Topic::sigterm_grace), {}); }
  [[nodiscard]] bool has_sigterm_grace() const { return known(Topic::sigterm_grace) != nullptr; }
  [[nodiscard]] bool is_stopped_by_sigterm() const;
  // Lost output fails the job, whichever attempt printed it.
  void on_flushed(const FlushReply& reply);
  // See InputFeed.
  void on_input(const InputDigest& given);
  [[nodiscard]] InputDigest job_input() const { return job_input_; }
  void on_missing_input();
  void on_leftover_killed(const std::string& name);
  void abort(const board::Abort& request);
  // The same, but a protected job is not rolled back even if a fault has struck too.
  void abort_for_good(const board::Abort& request);
  // Ends the attempt, so that the next can begin. The first leaves the reason to an exit record.
  void interrupt();
  void interrupt(const Explanation& why);
  // Ends the job, even if restarts remain. A stop outlasts the attempt in which it was announced.
  void stop(const Explanation& why);
  // For a protected job that is about to end because each rollback fails alike. Returns true if the
  // next rollback is to try an older checkpoint, as the function given to `offer_fallback` decides.
  [[nodiscard]] bool falls_back(const Explanation& why) const {
    return choose_fallback_ && choose_fallback_(why);
  }
  void offer_fallback(std::function<bool(const Explanation&)> choose) {
    choose_fallback_ = std::move(choose);
  }

  // Events from any node.
  void on_announced(const protocol::Announcement& announcement);
  void on_eviction(const protocol::Eviction& eviction);
  void on_handed_over() { seen_here_.set(StatusFlag::handed_over); }

  // The agents have agreed that this death fails the job, since nobody was told of it.
  void blame_untold_death(ProcessId victim);

  [[nodiscard]] DeathLedger& ledger() { return ledger_; }
  [[nodiscard]] StatusFlags status_flags() const;
  // True if MPI_Abort ends the attempt, and no fatal error or stop takes precedence.
  [[nodiscard]] bool has_abort_with_grace() const;
  [[nodiscard]] bool may_hosts_cure_stop() const;
  // The origin of the winning abort or stop, as far as this node knows.
  [[nodiscard]] std::optional<NodeId> abort_origin() const;
  // Explains the agreed `flags`. Empty if a report that is needed has not arrived yet.
  [[nodiscard]] std::optional<Explanation> explanation(StatusFlags flags) const;
  // One line on the crash that ended the attempt.
  [[nodiscard]] std::string crash() const;

 private:
  struct FailureReport {
    BigEndian time{};  // Comes first, so that the earliest report wins.
    NodeId origin{};
    std::uint8_t status = 0;
    std::string text;
    std::optional<ProcessId> victim;
    bool has_grace = false;  // See board::Abort.
    bool is_beyond_hosts = false;

    static auto fields(auto& self) {
      return std::tie(self.time, self.origin, self.status, self.text, self.victim, self.has_grace,
                      self.is_beyond_hosts);
    }
  };

  [[nodiscard]] protocol::AnnouncementKey key_of(Topic topic, ProcessId subject = {}) const;
  // The job's status, if the program has failed with this one.
  [[nodiscard]] std::uint8_t of_program(int status) const;
  [[nodiscard]] FailureReport make_report(std::int64_t time_ns, std::uint8_t status,
                                          std::string text) const;
  void publish(protocol::AnnouncementKey key, const FailureReport& report);
  void report_blamed_death();

  [[nodiscard]] const FailureReport* known(Topic topic, ProcessId subject = {}) const;
  [[nodiscard]] const FailureReport* death_of(ProcessId victim) const;
  [[nodiscard]] const FailureReport* first_death() const;
  // Of a node that had processes.
  [[nodiscard]] const FailureReport* first_eviction() const;

  const AgentContext& context_;
  const protocol::Placement& placement_;
  std::uint16_t attempt_;
  std::map<protocol::AnnouncementKey, FailureReport> announced_;
  std::map<ProcessId, FailureReport> local_ends_;
  std::map<NodeId, FailureReport> evictions_;
  std::optional<BigEndian> heard_of_death_at_;  // From another host, by this one's clock.
  InputDigest job_input_;
  StatusFlags seen_here_;
  DeathLedger ledger_;
  std::function<bool(const Explanation&)> choose_fallback_;
  std::optional<ProcessId> untold_death_;
};

}  // namespace tocsin::agent
