#include "sim/checkpoints/rounds.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "protocol/checkpoints/round.hpp"
#include "sim/cluster.hpp"

namespace tocsin::sim {
namespace {

using checkpoints::Round;
using checkpoints::Stamp;
using Step = Round::Step;
using Task = Round::Task;

constexpr Stamp first_stamp = 100;
constexpr Duration hang_limit = 1h;

// What has been announced. Each number only grows.
struct Heard {
  std::uint64_t wanted = 0;
  std::uint64_t ended_halt = 0;
  std::uint64_t stop = 0;  // These two are odd while a demand stands. Its refusal adds one.
  std::uint64_t turn = 0;
  std::uint64_t withdrawals = 0;  // Of demands whose turn had not come.
  std::uint64_t terminations = 0;
  std::uint64_t lost_ranks = 0;
};

struct Host {
  std::size_t index = 0;
  Round round;
  bool has_ranks = true;
  bool is_dead = false;
  Heard heard;
  std::uint64_t timer = 0;  // Each start or stop of a timer counts it up.
  std::uint64_t hold_timer = 0;
  Stamp used_halt = 0;

  // The state of its processes.
  bool is_parked = false;
  bool is_writing = false;
  bool is_lent = false;
  Stamp unchanged_since = 0;

  [[nodiscard]] Round::Demanded demanded() const {
    const bool is_stopping = heard.stop % 2 == 1 || heard.terminations > 0;
    return {.stamp = heard.wanted,
            .halts = is_stopping || heard.turn % 2 == 1,
            .is_stopping = is_stopping,
            .is_terminating = heard.terminations > 0,
            .refusals = heard.stop / 2 + heard.turn / 2 + heard.withdrawals,
            .stop_refusals = heard.stop / 2,
            .ended_halt = heard.ended_halt,
            .has_lost_ranks = heard.lost_ranks > 0};
  }
};

struct Agreement {
  Step step{};  // Of the first voter.
  std::set<std::size_t> voters;
  Round::Agreed agreed{.flags = UINT64_MAX};
  bool is_decided = false;
  bool is_vetoed = false;                                   // Some host has no room for its images.
  std::optional<std::tuple<Step, Task, Stamp, bool>> turn;  // That the first host took afterwards.
};

// What has become of one stamp.
struct Try {
  // A version that has lost a shard may be committed all the same.
  enum class Fate : std::uint8_t { stored, refused, lost, lost_but_stored };

  std::set<std::size_t> saved;
  std::set<std::size_t> published;
  std::set<std::size_t> answered;
  std::set<std::size_t> unaware_of_stop;
  std::set<std::size_t> unprepared;  // Their cuts would not let them leave.
  std::optional<Fate> fate;
};

class Job {
 public:
  Job(std::uint64_t seed, bool trace) : random_(seed), trace_(trace) {
    const Round::Settings settings{.has_folder = random_.chance(0.5), .outage_timeout = 10min};
    const Stamp restored = random_.chance(0.5) ? first_stamp / 2 : 0;
    for (std::size_t count = random_.between(1, 6), index = 0; index < count; ++index) {
      hosts_.push_back(
          {index, Round(settings, first_stamp, restored), index == 0 || random_.chance(0.8)});
      carry_out(hosts_.back(), {.task = Task::rest});
    }
  }

  void run() {
    const Instant calm = Instant(random_.up_to(30s));
    for (auto count = random_.below(40); count > 0; --count)
      scheduler_.at(Instant(random_.up_to(calm - Instant())), [this] { disturb(); });
    while (!has_ended_ && scheduler_.step(calm)) continue;

    fault_chance_ = 0;
    const Stamp last = newest_stamp() + 1;
    announce(&Heard::wanted, last);
    const auto is_done = [last](const Host& host) {
      return host.is_dead || (host.round.confirmed() >= last && !host.is_parked);
    };
    while (!has_ended_ && !std::ranges::all_of(hosts_, is_done)) {
      if (scheduler_.step(calm + hang_limit)) continue;
      const Host& stuck = *std::ranges::find_if_not(hosts_, is_done);
      check(stuck, false, stuck.is_parked ? "stays parked for good" : "takes no more checkpoints");
    }
  }

 private:
  void check(const Host& host, bool holds, std::string_view otherwise) const {
    if (holds) return;
    throw Violation(fmt::format("at {} us: host {} {}, in step {} of stamp {}",
                                scheduler_.now().time_since_epoch() / 1us, host.index, otherwise,
                                static_cast<int>(host.round.step()), host.round.stamp()));
  }

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!trace_) return;
    fmt::print("{:>10} us: {}\n", scheduler_.now().time_since_epoch() / 1us,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  [[nodiscard]] bool fails() { return random_.chance(fault_chance_); }
  [[nodiscard]] Duration any_delay() { return random_.up_to(random_.pick({1ms, 20ms, 500ms})); }
  [[nodiscard]] Stamp newest_stamp() const {
    return tries_.empty() ? first_stamp : tries_.rbegin()->first;
  }
  [[nodiscard]] bool has_all_ranks(const std::set<std::size_t>& some) const {
    return std::ranges::all_of(
        hosts_, [&](const Host& host) { return !host.has_ranks || some.contains(host.index); });
  }

  // `action` returns the Round's effects.
  template <typename Action>
  void after(Duration delay, Host& host, Action action) {
    scheduler_.after(delay, [this, &host, action] {
      if (!host.is_dead) carry_out(host, action());
    });
  }

  void announce(std::uint64_t Heard::*subject, std::uint64_t value) {
    if (value <= std::exchange(announced_.*subject, std::max(announced_.*subject, value))) return;
    for (Host& host : hosts_) {
      after(any_delay(), host, [=, this, &host] {
        Heard& heard = host.heard;
        heard.*subject = std::max(heard.*subject, value);
        trace("host {} has heard of stop {}, turn {}, {} withdrawals and the end of halt {}",
              host.index, heard.stop, heard.turn, heard.withdrawals, heard.ended_halt);
        return host.round.on_demand(host.demanded());
      });
    }
  }

  void disturb() {
    const auto is_up_to_date = [this](const Host& host) {
      return host.is_dead || host.heard.turn == announced_.turn;
    };
    Host& victim = hosts_[random_.below(hosts_.size())];
    const std::uint64_t kind = random_.below(100);
    if (kind < 20) {
      announce(&Heard::wanted, newest_stamp() + 1);
    } else if (kind < 35) {
      announce(&Heard::stop, announced_.stop + 1);
    } else if (kind < 70) {
      // A turn is given by an agreement, so every host has heard how the last one ended.
      if (announced_.turn % 2 == 1 || std::ranges::all_of(hosts_, is_up_to_date))
        announce(&Heard::turn, announced_.turn + 1);
    } else if (kind < 96) {
      announce(&Heard::withdrawals, announced_.withdrawals + 1);
    } else if (kind < 97) {
      announce(&Heard::terminations, 1);
    } else if (!victim.has_ranks || kind < 98) {
      kill(victim);
    }
  }

  void kill(Host& host) {
    trace("host {} dies", host.index);
    host.is_dead = true;
    scheduler_.after(any_delay(), [this, &host] {
      evicted_.insert(host.index);
      for (auto& [sequence, agreement] : agreements_) try_to_decide(agreement);
      if (!host.has_ranks) return;
      announce(&Heard::lost_ranks, 1);
      end_soon();
    });
  }

  // A rollback or the job's end takes a while to reach the hosts.
  void end_soon() {
    scheduler_.after(random_.up_to(2s), [this] { has_ended_ = true; });
  }

  void carry_out(Host& host, const Round::Effects& effects) {
    Round& round = host.round;
    if (effects.resumes || effects.task != Task::none) {
      trace("host {} {}does task {}, in step {} of stamp {}", host.index,
            effects.resumes ? "resumes and " : "", static_cast<int>(effects.task),
            static_cast<int>(round.step()), round.stamp());
    }
    if (effects.resumes) resume(host);
    if (effects.ends_halt) announce(&Heard::ended_halt, round.stamp());
    if (effects.task == Task::rest) start_timer(host, random_.up_to(interval_));
    if (effects.task == Task::retry) start_timer(host, effects.delay);
    if (effects.task == Task::vote) vote(host, effects.flags);
    if (effects.task == Task::park) park(host);
    if (effects.task == Task::save) save(host);
    if (effects.task == Task::publish) publish(host, effects.delay);
    if (effects.task == Task::confirm) confirm(host);
    if (effects.task == Task::roll_back || effects.task == Task::give_up) end_soon();

    if (round.step() <= Step::agreeing_ready)
      check(host, !host.is_parked, "is parked between two checkpoints");
    if (round.parked_since())
      check(host, round.parked_since() == host.unchanged_since, "has run, and denies it");
    if (round.step() == Step::halted) use_halt(host);
  }

  void start_timer(Host& host, Duration delay) {
    after(delay, host, [this, &host, timer = ++host.timer] {
      if (timer != host.timer) return Round::Effects{};
      host.round.begin();
      after(any_delay(), host, [this, &host] {
        const bool has_room = !fails();
        agreements_[host.round.sequence()].is_vetoed |= !has_room;
        return host.round.on_reserved({has_room, fails(), fails()});
      });
      return Round::Effects{};
    });
  }

  void vote(Host& host, std::uint64_t flags) {
    Agreement& agreement = agreements_[host.round.sequence()];
    if (agreement.voters.empty()) agreement.step = host.round.step();
    check(host, agreement.step == host.round.step(), "votes on another question than the others");
    check(host, agreement.voters.insert(host.index).second, "votes twice");
    agreement.agreed.flags &= flags;
    try_to_decide(agreement);
  }

  void try_to_decide(Agreement& agreement) {
    const auto is_awaited = [&](const Host& host) {
      return !agreement.voters.contains(host.index) && !evicted_.contains(host.index);
    };
    if (std::ranges::any_of(hosts_, is_awaited) || std::exchange(agreement.is_decided, true))
      return;
    agreement.agreed.lacks_ranks =
        std::ranges::any_of(evicted_, [this](std::size_t host) { return hosts_[host].has_ranks; });
    if (random_.chance(0.3)) agreement.agreed.hold = any_delay();
    for (Host& host : hosts_) {
      after(any_delay(), host, [this, &host, &agreement] {
        const Round::Effects effects = host.round.on_decided(agreement.agreed, host.demanded());
        const std::tuple turn(host.round.step(), effects.task, host.round.stamp(), effects.resumes);
        check(host, std::exchange(agreement.turn, turn).value_or(turn) == turn,
              "takes another turn than the others");
        check(host, effects.task != Task::park || !agreement.is_vetoed, "parks in vain");
        return effects;
      });
    }
  }

  void park(Host& host) {
    tries_.try_emplace(host.round.stamp());
    after(any_delay(), host, [this, &host] {
      host.is_parked = !fails();
      return host.round.on_parked(host.is_parked);
    });
  }

  void save(Host& host) {
    for (const Host& other : hosts_)
      check(host, other.is_parked || !other.has_ranks, "saves while some rank runs");
    host.is_writing = true;
    Try& current = tries_[host.round.stamp()];
    after(any_delay(), host, [this, &host, &current, was_told = host.round.precedes_departure()] {
      host.is_writing = false;
      host.is_lent = host.has_ranks && random_.chance(loan_chance_);
      host.unchanged_since = host.round.stamp();
      const bool is_saved = !fails();
      if (is_saved) current.saved.insert(host.index);
      if (!host.demanded().is_stopping) current.unaware_of_stop.insert(host.index);
      if (!host.demanded().is_stopping && !was_told) current.unprepared.insert(host.index);
      return host.round.on_saved(is_saved, host.is_lent, host.demanded());
    });
  }

  void resume(Host& host) {
    const bool is_published =
        host.round.step() >= Step::storing || !tries_[host.round.stamp()].published.empty();
    for (const Host& other : hosts_) {
      if (other.is_dead || other.round.stamp() != host.round.stamp()) continue;
      check(host, !other.is_writing, "runs while an image is being written");
      check(host, !other.is_lent || !is_published, "runs while an image is lent");
    }
    host.is_parked = host.is_lent = false;
    host.unchanged_since = 0;
    ++host.hold_timer;
  }

  void publish(Host& host, Duration hold) {
    Try& current = tries_[host.round.stamp()];
    check(host, has_all_ranks(current.saved), "publishes a version that not all have saved");
    if (!current.fate) current.fate = Try::Fate(fails() ? random_.between(1, 3) : 0);
    if (hold > Duration::zero()) {
      after(hold, host, [this, &host, timer = ++host.hold_timer] {
        if (timer != host.hold_timer) return Round::Effects{};
        const Round::Effects effects = host.round.on_hold_over();
        check(host, effects.resumes, "stays parked after its hold");
        return effects;
      });
    }
    current.published.insert(host.index);
    if (current.fate == Try::Fate::stored && !has_all_ranks(current.published)) return;
    for (const std::size_t index : current.published) answer(hosts_[index], current);
  }

  void answer(Host& host, Try& current) {
    const bool is_lost = current.fate == Try::Fate::lost ||
                         (current.fate == Try::Fate::lost_but_stored &&
                          (!has_all_ranks(current.published) || random_.chance(0.3)));
    if (!current.answered.insert(host.index).second) return;
    after(any_delay(), host, [this, &host, &current, is_lost] {
      std::optional<Duration> shortage;
      if (fails()) shortage = random_.up_to(11min);
      if (is_lost) return host.round.on_lost_shard(shortage);
      if (current.fate == Try::Fate::refused)
        return host.round.on_refused(shortage, host.demanded());
      host.is_lent = false;
      return host.round.on_stored(/*is_whole=*/!fails());
    });
  }

  void confirm(Host& host) {
    if (host.round.step() == Step::resting) start_timer(host, random_.up_to(interval_));
    carry_out(host, host.round.on_demand(host.demanded()));
  }

  // Any host may stop the job. Only the one whose turn it is may leave, and not during a stop.
  // Neither has a time limit here, so a demand that waits for a halt in vain shows as a hang.
  void use_halt(Host& host) {
    const Stamp stamp = host.round.stamp();
    const Round::Demanded demanded = host.demanded();
    const bool may_stop = host.round.may_stop(demanded);
    check(host, host.unchanged_since == stamp, "has halted, but its ranks have run");
    check(host, tries_[stamp].unprepared.empty(), "halts for a departure that a cut has missed");
    check(host, !may_stop || demanded.has_lost_ranks || tries_[stamp].unaware_of_stop.empty(),
          "would stop the job at a halt that another host may end");
    const bool has_turn =
        !demanded.is_stopping && host.heard.turn % 2 == 1 && &host == &leaver_in(host.heard.turn);
    if ((!may_stop && !has_turn) || std::exchange(host.used_halt, stamp) == stamp) return;
    after(any_delay(), host, [=, this, heard = host.heard] {
      if (demanded.is_terminating || random_.chance(0.05)) {
        end_soon();
      } else if (may_stop) {
        announce(&Heard::stop, heard.stop + heard.stop % 2);
      } else {
        announce(&Heard::turn, heard.turn + 1);
      }
      return Round::Effects{};
    });
  }

  [[nodiscard]] const Host& leaver_in(std::uint64_t turn) const {
    const Host& host = hosts_[turn / 2 % hosts_.size()];
    return host.has_ranks ? host : hosts_[0];
  }

  Random random_;
  bool trace_;
  double fault_chance_ = random_.pick({0.0, 0.01, 0.05, 0.2});
  double loan_chance_ = random_.pick({0.0, 0.0, 0.2, 1.0});
  Duration interval_ = random_.pick<Duration>({100ms, 2s, 100 * hang_limit});  // At most.
  Scheduler scheduler_;
  std::deque<Host> hosts_;
  std::set<std::size_t> evicted_;
  Heard announced_;
  std::map<std::uint64_t, Agreement> agreements_;
  std::map<Stamp, Try> tries_;
  bool has_ended_ = false;
};

}  // namespace

void run_rounds(std::uint64_t seed, bool trace) { Job(seed, trace).run(); }

}  // namespace tocsin::sim
