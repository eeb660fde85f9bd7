#include "launch/remote/host_table.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tocsin::launch {
namespace {

constexpr Duration retry_delay_min = 1s;
constexpr Duration delay_under_notice = 4s;
// A host that does not answer costs the job nothing, so it is tried often.
constexpr Duration login_delay_max = 8s;
// One that joins and is soon lost again costs two rollbacks each time.
constexpr Duration short_stay = 30s;
constexpr Duration readmission_delay_max = 1h;

}  // namespace

using enum HostTable::State;

HostTable::HostTable(const Settings& settings, const Names& listed) : settings_(settings) {
  for (const std::string& name : listed) hosts_[name].is_known = true;
}

void HostTable::begin_job(Instant now, const Names& founders) {
  for (Host& host : hosts_ | std::views::values) {
    host = {.state = host.state == dismissed ? dismissed : away,
            .due = now,
            .notice = host.notice,
            .is_known = host.is_known};
  }
  for (const std::string& name : founders) {
    hosts_[name] = {
        .state = running, .since = now, .is_known = true, .has_seat = true, .may_run_job = true};
  }
}

void HostTable::on_request(Instant now, const std::string& name) {
  Host& host = hosts_[name];
  host = {.due = now, .is_known = host.is_known, .is_requested = true, .has_seat = host.has_seat};
}

void HostTable::on_login(Instant now, const std::string& name) {
  Host& host = hosts_.at(name);
  host.state = logging_in;
  host.since = now;
  host.exit.reset();
  host.is_requested = false;
}

void HostTable::on_ready(Instant now, const std::string& name) {
  Host& host = hosts_.at(name);
  host.state = running;
  host.notice.reset();
  host.is_known = host.is_late = host.may_run_job = true;
  // The rest of its rack may be back too, and hosts that join together share one rollback.
  for (Host& other : hosts_ | std::views::values) {
    if (other.delay <= login_delay_max) other.due = now;
  }
}

void HostTable::on_exit(const std::string& name, Cause cause) {
  Host& host = hosts_.at(name);
  host.exit = cause;
  host.may_run_job = false;
}

void HostTable::on_login_ended(Instant now, const std::string& name) {
  Host& host = hosts_.at(name);
  const bool was_ready = host.state == running;
  host.has_found_no_job = host.exit == Cause::no_majority;
  if (host.notice && was_ready) host.notice->until = now + settings_.notice_length_max;
  const bool is_sent_away =
      host.notice ? settings_.notice_length_max == Duration() : host.exit == Cause::drained;
  if (host.state == dismissed || (is_sent_away && settings_.readmits) || !host.is_known) {
    host.state = dismissed;
    return;
  }
  if (was_ready && now - host.since > short_stay) host.delay = {};
  const Duration delay_max = was_ready && !host.has_found_no_job
                                 ? readmission_delay_max
                                 : std::max(host.delay, login_delay_max);
  host.delay =
      host.notice ? delay_under_notice : std::clamp(2 * host.delay, retry_delay_min, delay_max);
  host.state = away;
  host.due = now + host.delay;
}

void HostTable::on_seats(const std::set<std::string>& seated) {
  for (auto& [name, host] : hosts_) {
    const bool had_seat = std::exchange(host.has_seat, seated.contains(name));
    // A seat that goes while the host joins may be that of its old node.
    if (had_seat && !host.has_seat && !(host.state == running && host.is_late))
      host.may_run_job = false;
  }
}

void HostTable::on_notice(Instant now, const std::string& name, const std::string& boot) {
  Host& host = hosts_.at(name);
  if (!host.notice || host.notice->boot != boot) {
    host.notice = {boot, now + settings_.notice_length_max};
  } else if (host.state != running && now > host.notice->until) {
    host.state = dismissed;
  }
}

HostTable::Names HostTable::select(const std::function<bool(const Host&)>& selects) const {
  Names names;
  for (const auto& [name, host] : hosts_) {
    if (selects(host)) names.push_back(name);
  }
  return names;
}

HostTable::Names HostTable::hosts_that_are(State state) const {
  return select([state](const Host& host) { return host.state == state; });
}

bool HostTable::is_due(Instant now, const std::string& name) const {
  const Host& host = hosts_.at(name);
  return host.state == away && (settings_.readmits || host.is_requested) && now >= host.due;
}

bool HostTable::is_joining(Instant now, const std::string& name) const {
  const auto host = hosts_.find(name);
  return host != hosts_.end() && host->second.state == running && host->second.is_late &&
         now - host->second.since < short_stay;
}

bool HostTable::is_requested(const std::string& name) const { return hosts_.at(name).is_requested; }

HostTable::Names HostTable::boots_with_notice() const {
  Names boots;
  for (const Host& host : hosts_ | std::views::values) {
    if (host.notice) boots.push_back(host.notice->boot);
  }
  return boots;
}

bool HostTable::has_job_gone(Instant now, Duration patience,
                             const std::function<Instant(const std::string&)>& last_heard) const {
  std::size_t outside = 0;
  std::size_t outside_with_seat = 0;
  bool is_any_silent = false;
  for (const auto& [name, host] : hosts_) {
    const bool is_running = host.state == running;
    if (host.has_found_no_job && (!is_running || now - host.since < patience)) {
      ++outside;
      outside_with_seat += host.has_seat ? 1 : 0;
    } else if (is_running) {
      if (now - last_heard(name) < patience) return false;
      is_any_silent = true;
    }
  }
  return !is_any_silent || 2 * outside > wanted_hosts().size() ||
         2 * outside_with_seat > select(&Host::has_seat).size();
}

void HostTable::end_job(bool is_final, bool needs_more_hosts) {
  const std::size_t had = select(&Host::has_seat).size();
  count_min_ = needs_more_hosts ? had + 1 : std::min(had, wanted_hosts().size()) / 2 + 1;
  for (Host& host : hosts_ | std::views::values) {
    host.may_run_job &= !is_final;
    if (host.state != dismissed) host.state = away;
  }
}

HostTable::Names HostTable::wanted_hosts() const {
  return select([](const Host& host) { return host.is_known && host.state != dismissed; });
}

HostTable::Roll HostTable::call_roll(const std::map<std::string, Answer>& answers) {
  // A lock is named after its node, so only a shared folder shows the same one to two hosts.
  Names locks;
  for (const Answer& answer : answers | std::views::values) {
    if (answer.has_run) locks.push_back(answer.first_lock);
  }
  shares_folder_ |= locks.size() > 1 && !locks[0].empty() &&
                    std::ranges::count(locks, locks[0]) == std::ssize(locks);
  if (Roll roll = count(answers); roll.missing_count == 0 && roll.needed.empty()) return roll;
  for (Host& host : hosts_ | std::views::values) host.is_unfit = false;
  // If only stale folders are left, there is no host to wait for.
  const Names wanted = wanted_hosts();
  if (answers.size() == wanted.size() && !are_all_current(answers) &&
      std::ranges::none_of(wanted, [this](auto& name) { return hosts_.at(name).has_seat; }))
    count_min_ = wanted.size() + 1;
  return count(answers);
}

bool HostTable::are_all_current(const std::map<std::string, Answer>& answers) const {
  return shares_folder_ || std::ranges::any_of(answers, [this](const auto& each) {
           const Host& host = hosts_.at(each.first);
           return each.second.has_seen_end && !host.has_seat && !host.is_unfit;
         });
}

HostTable::Roll HostTable::count(const std::map<std::string, Answer>& answers) const {
  Roll roll;
  bool has_run = false;
  const bool counts_all = are_all_current(answers);
  std::size_t current_count = 0;
  std::size_t current_present = 0;
  const Names wanted = wanted_hosts();
  for (const std::string& name : wanted) {
    const Host& host = hosts_.at(name);
    const auto answer = answers.find(name);
    const bool is_current = host.has_seat || counts_all;
    current_count += is_current ? 1 : 0;
    // A host that lacks the run in a folder that the others share has not mounted it.
    if (answer != answers.end() && !host.is_unfit && (answer->second.has_run || !shares_folder_)) {
      roll.present.push_back(name);
      current_present += is_current ? 1 : 0;
      has_run |= is_current && answer->second.has_run;
    } else {
      roll.absent.push_back(name);
      if (host.may_run_job && !shares_folder_) roll.needed.push_back(name);
    }
  }
  roll.has_lost_run = current_count > 0 && answers.size() == wanted.size() && !has_run;
  // Hosts without the run would begin it again, over its own results.
  const std::size_t count_min = std::max(count_min_, has_run ? 0 : roll.present.size() + 1);
  roll.missing_count = count_min - std::min(count_min, roll.present.size());
  if (const std::size_t most = current_count / 2 + 1; !counts_all && current_present < most)
    roll.missing_count = std::max(roll.missing_count, most - current_present);
  return roll;
}

void HostTable::on_unfit(const Names& names) {
  for (const std::string& name : names) hosts_.at(name).is_unfit = true;
}

bool HostTable::has_unfit() const { return !select(&Host::is_unfit).empty(); }

}  // namespace tocsin::launch
