// What the launcher knows of each host, through all the jobs of a run. It decides which hosts to
// log in to, whether the job has gone, and on which hosts the next may start. It does no I/O.
//
//   A host that is   becomes      when
//   away             logging_in   its wait is over, under --readmit, or `tocsin join` names it
//   logging_in       running      it is ready, and so may ask the job for seats
//   either of those  away         its login ends
//                    dismissed    the same, if it was drained, or has outlived its notice
//   dismissed        away         `tocsin join` names it
//
// A notice belongs to one boot of a host (boot.hpp). Each login is told those boots, and ends at
// once if it finds itself in one. So only a restart ends a notice, and a failed login proves
// nothing.
//
// There is only ever one job. A node of the last one that still runs holds a lock in its folder,
// and a host that sees such a lock refuses to start. So either the hosts must share their folder,
// or each on which the last job may be running must take part.
//
// A host that the job had lost earlier has a stale folder, unless that is shared. It takes part in
// the next job, but that also needs more than half of the hosts that had a seat at the end.
//
// See journal/table-of-hosts.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/agent.hpp"

namespace tocsin::launch {

class HostTable {
 public:
  using Names = std::vector<std::string>;
  using Cause = agent::NodeExit::Cause;
  enum class State { away, logging_in, running, dismissed };

  struct Settings {
    bool readmits = false;
    // A host that is still in the same boot so long after it has left was not preempted.
    Duration notice_length_max{};
  };
  // From a host that could start a job.
  struct Answer {
    bool has_run = false;       // A job has held its checkpoint folder.
    std::string first_lock;     // In that folder. Empty if it has none.
    bool has_seen_end = false;  // The last job has noted its end there.
  };
  struct Roll {
    Names present;  // The next job is to start on these, unless it has to wait.
    Names absent;
    std::size_t missing_count = 0;  // It waits for so many of the absent ones,
    Names needed;                   // and for each of these.
    bool has_lost_run = false;      // Every host has answered, and no current one has the run.
  };

  HostTable(const Settings& settings, const Names& listed);

  // While a job runs.
  void begin_job(Instant now, const Names& founders);
  void on_request(Instant now, const std::string& name);
  void on_login(Instant now, const std::string& name);
  void on_ready(Instant now, const std::string& name);
  // The host's nodes have ended, and it has said why.
  void on_exit(const std::string& name, Cause cause);
  void on_login_ended(Instant now, const std::string& name);
  // The hosts that have a node in the job, as its members report.
  void on_seats(const std::set<std::string>& seated);
  // The host has been heard in a boot that has had notice. This one may come between jobs too.
  void on_notice(Instant now, const std::string& name, const std::string& boot);

  [[nodiscard]] Names hosts_that_are(State state) const;
  [[nodiscard]] bool is_due(Instant now, const std::string& name) const;
  // Whether its login is so new that its nodes may have yet to show in the job.
  [[nodiscard]] bool is_joining(Instant now, const std::string& name) const;
  // Whether `tocsin join` has asked for its next login, which then heeds no notice.
  [[nodiscard]] bool is_requested(const std::string& name) const;
  [[nodiscard]] Names boots_with_notice() const;
  // No host that answers is in the job, and so many have looked for it that it may be taken to have
  // ended. A host that has joined stays for longer than `patience`, and one that is up is heard
  // sooner. The folder's locks still decide.
  [[nodiscard]] bool has_job_gone(
      Instant now, Duration patience,
      const std::function<Instant(const std::string&)>& last_heard) const;

  // Between jobs. After an end that is final, no host runs the job.
  void end_job(bool is_final, bool needs_more_hosts);
  [[nodiscard]] Names wanted_hosts() const;
  // False if the run could not go on even with all of those.
  [[nodiscard]] bool may_go_on() const { return wanted_hosts().size() >= count_min_; }
  [[nodiscard]] Roll call_roll(const std::map<std::string, Answer>& answers);
  // These hosts have failed a start. They count as absent for as long as the others will do.
  void on_unfit(const Names& names);
  [[nodiscard]] bool has_unfit() const;

 private:
  struct Notice {
    std::string boot;
    Instant until;
  };
  struct Host {
    State state = State::away;
    Instant since;     // When its last login began.
    Instant due;       // When the next may.
    Duration delay{};  // Between the last two.
    std::optional<Notice> notice;
    std::optional<Cause> exit;  // Of its latest login.
    bool is_known = false;      // It is listed, or has been ready once.
    bool is_requested = false;
    bool is_late = false;
    bool has_seat = false;
    bool may_run_job = false;  // It has been let in, and neither it nor the job has said otherwise.
    bool has_found_no_job = false;
    bool is_unfit = false;
  };

  [[nodiscard]] Names select(const std::function<bool(const Host&)>& selects) const;
  // Whether the hosts that had no seat at the last job's end are known to see its folder.
  [[nodiscard]] bool are_all_current(const std::map<std::string, Answer>& answers) const;
  [[nodiscard]] Roll count(const std::map<std::string, Answer>& answers) const;

  Settings settings_;
  std::map<std::string, Host> hosts_;
  std::size_t count_min_ = 0;  // For the next job.
  bool shares_folder_ = false;
};

}  // namespace tocsin::launch
