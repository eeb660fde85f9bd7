#include "launch/remote/host_table.hpp"

#include <gmock/gmock.h>

#include <cstdlib>
#include <random>
#include <ranges>

#include "launch/remote/job_reports.hpp"

namespace tocsin::launch {
namespace {

using testing::ElementsAre;
using Cause = HostTable::Cause;
using Names = HostTable::Names;
using enum HostTable::State;

constexpr Duration notice_length = 10min;
constexpr Instant start{};

HostTable table_of(const Names& names) {
  HostTable table({.readmits = true, .notice_length_max = notice_length}, names);
  table.begin_job(start, names);
  return table;
}

TEST(HostTable, AHostThatOutlivesItsNoticeStaysOutUntilItIsAskedFor) {
  HostTable table = table_of({"a", "b"});
  table.on_notice(start, "a", "first boot");
  table.on_login_ended(start, "a");
  table.on_login(start + notice_length + 1s, "a");
  table.on_notice(start + notice_length + 1s, "a", "first boot");
  table.on_login_ended(start + notice_length + 1s, "a");
  EXPECT_THAT(table.wanted_hosts(), ElementsAre("b"));

  table.on_request(start + 1h, "a");
  EXPECT_TRUE(table.is_due(start + 1h, "a") && table.is_requested("a"));
}

TEST(HostTable, ADrainOutlastsTheJob) {
  HostTable table = table_of({"a", "b", "c"});
  table.on_exit("a", Cause::drained);
  table.on_login_ended(start, "a");
  table.end_job(false, false);
  table.begin_job(start, {"b"});
  EXPECT_FALSE(table.is_due(start + 1h, "a"));
  EXPECT_TRUE(table.is_due(start, "c"));
}

TEST(HostTable, UnfitHostsAreTriedAgainOnceTheOthersWillNotDo) {
  HostTable table = table_of({"a", "b", "c"});
  table.end_job(true, false);
  const std::map<std::string, HostTable::Answer> all{{"a", {true}}, {"b", {true}}, {"c", {true}}};
  table.on_unfit({"b"});
  EXPECT_THAT(table.call_roll(all).present, ElementsAre("a", "c"));
  table.on_unfit({"c"});
  EXPECT_THAT(table.call_roll(all).present, ElementsAre("a", "b", "c"));
}

TEST(HostTable, AFolderThatOnlySomeHostsShareExcusesNoAbsentHost) {
  HostTable table = table_of({"a", "b", "c", "d"});
  table.end_job(false, false);
  EXPECT_THAT(table.call_roll({{"a", {true, "0"}}, {"b", {true, "0"}}, {"c", {true, "2"}}}).needed,
              ElementsAre("d"));
}

// The job has lost "b", and has then been saved on "a".
HostTable table_with_stale_host() {
  HostTable table = table_of({"a", "b"});
  table.on_seats({"a"});
  table.end_job(true, false);
  return table;
}

TEST(HostTable, AStaleHostCountsOnlyIfTheFolderIsShared) {
  HostTable table = table_with_stale_host();
  EXPECT_EQ(table.call_roll({{"b", {true, "1"}}}).missing_count, 1);
  EXPECT_EQ(table.call_roll({{"b", {.has_run = true, .has_seen_end = true}}}).missing_count, 0);
  EXPECT_EQ(table.call_roll({{"a", {true, "0"}}}).missing_count, 0);
  const HostTable::Roll both = table.call_roll({{"a", {true, "0"}}, {"b", {true, "1"}}});
  EXPECT_EQ(both.missing_count, 0);
  EXPECT_THAT(both.present, ElementsAre("a", "b"));
  EXPECT_TRUE(table.call_roll({{"a", {false}}, {"b", {true, "1"}}}).has_lost_run);

  EXPECT_EQ(table.call_roll({{"a", {true, "0"}}, {"b", {true, "0"}}}).missing_count, 0);
  EXPECT_EQ(table.call_roll({{"b", {true, "0"}}}).missing_count, 0);
}

TEST(HostTable, ARunDoesNotGoOnIfOnlyStaleHostsAreLeft) {
  HostTable table = table_with_stale_host();
  table.on_notice(start, "a", "first boot");
  table.on_notice(start + notice_length + 1s, "a", "first boot");
  const HostTable::Roll roll = table.call_roll({{"b", {true, "1"}}});
  EXPECT_GT(roll.missing_count, 0);
  EXPECT_FALSE(roll.has_lost_run || table.may_go_on());
}

TEST(JobReports, AnEndThatIsNotFinalCountsOnlyUntilItsNodeIsEvicted) {
  const agent::NodeExit alone{.status = 3, .job_is_over = true, .node = node_at(2)};
  const agent::SeatChange eviction{.node = node_at(2), .is_evicted = true};
  JobReports early;
  early.on_exit(alone, 3);
  EXPECT_TRUE(early.outcome().value().job_is_over);
  early.on_seat(eviction);
  EXPECT_FALSE(early.outcome().value().job_is_over);

  JobReports late;
  late.on_seat(eviction);
  late.on_exit(alone, 3);
  EXPECT_FALSE(late.outcome().value().job_is_over);
  late.on_exit({.status = 4, .job_is_over = true, .node = node_at(1)}, 3);
  EXPECT_EQ(late.outcome().value().status, 4);
}

// A pool of hosts and a job on them, as they really are, and a launcher that sees only what its
// logins bring. One step is a second.
class Pool {
 public:
  explicit Pool(unsigned seed) : random_(seed), is_shared_(seed % 2 == 0) {
    for (int count = 3 + static_cast<int>(seed % 7); count > 0; --count)
      hosts_["h" + std::to_string(count)] = {};
    begin_job(names());
  }

  void step(bool has_faults) {
    now_ += 1s;
    for (auto& [name, host] : hosts_) has_faults ? strike(host) : mend(host);
    if (has_faults && one_in(300)) std::ranges::for_each(hosts_ | std::views::values, power_off);
    has_job_ ? follow_job() : call_roll();
  }
  [[nodiscard]] bool has_all_hosts() const {
    return has_job_ && std::ranges::all_of(hosts_ | std::views::values, &Host::runs_job);
  }
  [[nodiscard]] int job_count() const { return job_count_; }

 private:
  struct Host {
    int boot = 0;
    bool is_on = true;
    bool is_cut = false;  // From the launcher.
    bool is_fit = true;
    int notice_left = 0;  // The seconds until it goes off, if it has notice.
    bool has_record = false;
    bool runs_job = false;
    bool has_seat = false;
    bool has_login = false;
    std::optional<Cause> unsent_exit;
    Instant last_heard;
  };

  bool one_in(unsigned count) { return random_() % count == 0; }
  [[nodiscard]] Names names() const {
    const auto all = hosts_ | std::views::keys;
    return {all.begin(), all.end()};
  }
  [[nodiscard]] std::string boot_of(const std::string& name) const {
    return name + std::to_string(hosts_.at(name).boot);
  }
  static bool answers(const Host& host) { return host.is_on && !host.is_cut; }
  static void power_off(Host& host) {
    host = {.boot = host.boot + 1,
            .is_on = false,
            .has_seat = host.has_seat,
            .last_heard = host.last_heard};
  }

  void strike(Host& host) {
    if (!host.is_on && one_in(20)) host.is_on = true, host.is_fit = !one_in(5);
    if (one_in(host.is_cut ? 15 : 200)) host.is_cut = !host.is_cut;
    if (one_in(150)) host.has_login = false;
    if (one_in(400) || (host.notice_left > 0 && --host.notice_left == 0)) power_off(host);
    if (!host.runs_job || !one_in(100)) return;
    host.notice_left = 1 + static_cast<int>(random_() % 120);
    host.has_record = true;
    host.runs_job = false;
    host.unsent_exit = Cause::notice;
    host.has_login &= one_in(2);
  }

  static void mend(Host& host) {
    if (host.notice_left > 0) power_off(host);
    host.is_on = host.is_fit = true;
    host.is_cut = false;
  }

  // What a proxy does first. Returns whether it has found a notice.
  bool tells_of_notice(const std::string& name) {
    const bool is_known = std::ranges::count(table_.boots_with_notice(), boot_of(name)) > 0;
    if (!is_known && !hosts_.at(name).has_record) return false;
    hosts_.at(name).has_record = !is_known;
    table_.on_notice(now_, name, boot_of(name));
    return true;
  }

  void let_in(Host& host) {
    EXPECT_EQ(host.notice_left, 0) << "a host was brought in under notice";
    host.has_login = host.runs_job = host.has_seat = true;
    host.unsent_exit.reset();
    host.last_heard = now_;
  }

  void begin_job(const Names& founders) {
    for (auto& [name, host] : hosts_) {
      EXPECT_FALSE(host.runs_job) << "there are two jobs, and " << name << " is in the old one";
      host.has_seat = host.has_login = false;
    }
    for (const std::string& name : founders) let_in(hosts_.at(name));
    table_.begin_job(now_, founders);
    has_job_ = true;
    ++job_count_;
  }

  // Returns whether the job has its majority. If it has, it evicts the hosts that have gone.
  bool run_job() {
    const auto all = hosts_ | std::views::values;
    const bool lives = 2 * std::ranges::count_if(all, &Host::runs_job) >
                       std::ranges::count_if(all, &Host::has_seat);
    for (Host& host : all) {
      if (lives) host.has_seat = host.runs_job;
      if (!lives && host.runs_job && one_in(30))
        host.runs_job = false, host.unsent_exit = Cause::no_majority;
    }
    return lives;
  }

  void follow_job() {
    const bool lives = run_job();
    std::set<std::string> seated;
    for (const auto& [name, host] : hosts_) {
      if (host.has_seat) seated.insert(name);
    }
    for (const std::string& name : table_.hosts_that_are(running)) {
      Host& host = hosts_.at(name);
      if (!answers(host) && !one_in(400)) continue;  // ssh gives up in the end.
      if (answers(host) && host.has_login) {
        host.last_heard = now_;
        table_.on_seats(seated);
        if (!host.unsent_exit) continue;
        if (host.unsent_exit == Cause::notice) table_.on_notice(now_, name, boot_of(name));
        table_.on_exit(name, *host.unsent_exit);
        host.has_record = false;
      }
      host.has_login = false;
      table_.on_login_ended(now_, name);
    }
    for (const std::string& name : names()) {
      if (table_.is_due(now_, name)) log_in(name, lives);
    }
    has_job_ = !table_.has_job_gone(
        now_, 8s, [this](const std::string& name) { return hosts_.at(name).last_heard; });
    if (!has_job_) table_.end_job(false, false);
  }

  void log_in(const std::string& name, bool job_lives) {
    Host& host = hosts_.at(name);
    table_.on_login(now_, name);
    if (answers(host) && !tells_of_notice(name) && host.is_fit && !host.runs_job) {
      table_.on_ready(now_, name);
      if (job_lives) return let_in(host);
      table_.on_exit(name, Cause::no_majority);
    }
    table_.on_login_ended(now_, name);
  }

  void call_roll() {
    // A job that has lost its launcher ends some time, and only its locks tell of it until then.
    for (Host& host : hosts_ | std::views::values) host.runs_job &= !one_in(60);
    std::map<std::string, HostTable::Answer> heard;
    for (const std::string& name : table_.wanted_hosts()) {
      if (answers(hosts_.at(name)) && !tells_of_notice(name))
        heard[name] = {true, is_shared_ ? "lock" : name};
    }
    const HostTable::Roll roll = table_.call_roll(heard);
    if (roll.missing_count > 0 || !roll.needed.empty()) return;
    Names unfit;
    for (const auto& [name, host] : hosts_) {
      const bool is_present = std::ranges::count(roll.present, name) > 0;
      if (host.runs_job && (is_shared_ || is_present)) return;
      if (is_present && !host.is_fit) unfit.push_back(name);
    }
    unfit.empty() ? begin_job(roll.present) : table_.on_unfit(unfit);
  }

  std::mt19937 random_;
  bool is_shared_;
  Instant now_;
  std::map<std::string, Host> hosts_;
  HostTable table_{{.readmits = true, .notice_length_max = notice_length}, {}};
  bool has_job_ = false;
  int job_count_ = 0;
};

TEST(HostTable, NoHostIsBroughtInUnderNoticeNoSecondJobBeginsAndAllHostsReturn) {
  const char* const given = std::getenv("TOCSIN_SEED");
  const auto first = static_cast<unsigned>(given != nullptr ? std::strtoul(given, nullptr, 10) : 1);
  int job_count = 0;
  for (unsigned seed = first; seed < first + 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Pool pool(seed);
    for (int second = 0; second < 1800; ++second) pool.step(true);
    for (int second = 0; second < 2 * 3600 && (second == 0 || !pool.has_all_hosts()); ++second)
      pool.step(false);
    EXPECT_TRUE(pool.has_all_hosts());
    job_count += pool.job_count();
  }
  EXPECT_GT(job_count, 600) << "too few runs were resumed";
}

}  // namespace
}  // namespace tocsin::launch
