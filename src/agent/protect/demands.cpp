#include "agent/protect/demands.hpp"

#include <algorithm>
#include <ranges>

#include "agent/protect/host_vote.hpp"
#include "agent/topics.hpp"

namespace tocsin::agent {
namespace {

using State = Demand::State;

// The subject of a departure is the host's index, which is below these.
constexpr std::uint64_t checkpoint_subject = 1 << 16;
constexpr std::uint64_t stop_subject = checkpoint_subject + 1;
constexpr std::uint64_t termination_subject = checkpoint_subject + 2;
constexpr std::uint64_t ended_halt_subject = checkpoint_subject + 3;
constexpr std::uint64_t first_unsent_subject = 2 << 16;  // Plus the host's index.

// Signals that were sent together arrive within this time, and so their hosts share a turn.
constexpr Duration gathering_time = 200ms;
// The hosts of a rack that comes back join within this time of one another, and get ranks together.
constexpr Duration joining_time = 1s;
// A host that could not leave, and is still there after so long, is not about to be killed.
constexpr Duration notice_lifetime = 10min;

// The least payload wins, so numbers that grow are inverted.
BigEndian inverted(std::uint64_t number) { return big_endian(~number); }
std::uint64_t from_inverted(BigEndian bytes) {
  return ~be64toh(std::bit_cast<std::uint64_t>(bytes));
}

struct AnnouncedDemand {
  BigEndian attempt{};
  State state = State::refused;
  std::string text;

  static auto fields(auto& self) { return std::tie(self.attempt, self.state, self.text); }
};

Bytes encode(const Demand& demand) {
  return wire::encode(AnnouncedDemand{inverted(demand.attempt), demand.state, demand.text});
}

void update(Demand& demand, const Bytes& payload) {
  const auto announced = wire::decode<AnnouncedDemand>(payload);
  if (announced) demand = {from_inverted(announced->attempt), announced->state, announced->text};
}

bool shares_turn(State state) { return state == State::signalled || state == State::crowded; }

}  // namespace

void Demands::ask_for_checkpoint(std::uint64_t stamp) {
  announce(checkpoint_subject, wire::encode(inverted(stamp)));
}

void Demands::tell_of_ended_halt(std::uint64_t stamp) {
  announce(ended_halt_subject, wire::encode(inverted(stamp)));
}

void Demands::tell_of_unsent_output() {
  announce(first_unsent_subject + index_of(context_.settings.self), {});
}

std::uint64_t Demands::ask_to_leave(NodeId host, State state, const std::string& cause) {
  const Demand known = departure_of(host);
  return known.is_signalled() ? known.attempt : ask(index_of(host), known, state, cause);
}

std::uint64_t Demands::ask_to_stop(const std::string& cause, State state) {
  return ask(stop_subject, stop_, state, cause);
}

void Demands::ask_to_terminate(const std::string& cause) {
  announce(termination_subject, wire::encode(cause));
}

void Demands::refuse_to_leave(const std::string& reason) {
  const NodeId self = context_.settings.self;
  announce(index_of(self), encode({turns_.at(self).attempt, State::refused, reason}));
}

void Demands::ask_again(State state) {
  const NodeId self = context_.settings.self;
  announce(index_of(self), encode({turns_.at(self).attempt + 1, state, departure_of(self).text}));
}

void Demands::withdraw(NodeId host) {
  announce(index_of(host), encode({departure_of(host).attempt, State::refused,
                                   "its ranks were being moved, so ask again"}));
}

void Demands::tell_if_relieved(bool is_relieved) {
  const NodeId self = context_.settings.self;
  announce(index_of(self),
           encode({turns_.at(self).attempt, is_relieved ? State::relieved : State::unrelieved}));
}

void Demands::refuse_to_stop(std::uint64_t attempt, const std::string& reason) {
  announce(stop_subject, encode({attempt, State::refused, reason}));
}

std::uint64_t Demands::ask(std::uint64_t subject, const Demand& known, State state,
                           const std::string& cause) {
  const std::uint64_t attempt = known.refusal_count() + 1;
  announce(subject, encode({attempt, state, cause}));
  return attempt;
}

void Demands::announce(std::uint64_t subject, Bytes payload) {
  context_.node.announce({{static_cast<std::uint8_t>(Topic::demand), subject}, std::move(payload)});
}

void Demands::on_announced(const protocol::Announcement& announcement) {
  const std::uint64_t subject = announcement.key.subject;
  if (subject == checkpoint_subject || subject == ended_halt_subject) {
    const auto stamp = wire::decode<BigEndian>(announcement.payload);
    if (stamp)
      (subject == checkpoint_subject ? wanted_stamp_ : ended_halt_) = from_inverted(*stamp);
  } else if (subject >= first_unsent_subject) {
    with_unsent_output_.insert(node_at(subject - first_unsent_subject));
  } else if (subject == termination_subject) {
    termination_ = wire::decode<std::string>(announcement.payload).value_or("");
  } else if (subject == stop_subject) {
    update(stop_, announcement.payload);
  } else if (subject < context_.settings.nodes.size()) {
    Demand& demand = departures_[node_at(subject)];
    update(demand, announcement.payload);
    if (shares_turn(demand.state) && !gathering_.running()) gathering_.start(gathering_time);
    if (demand.is_signalled()) on_notice(node_at(subject));
    terminate_if_all_have_notice();
    pass_turn();
  }
  on_change_();
}

void Demands::on_decided(const Decision& decision) {
  ++round_;
  has_voted_ = false;
  std::vector<Turn> candidates;
  for (const Bytes& note : decision.notes) {
    if (const std::optional<Turn> turn = wire::decode<Turn>(note)) candidates.push_back(*turn);
  }
  turns_ = choose(candidates);
  pass_turn();
  on_change_();
}

Demands::Turns Demands::choose(const std::vector<Turn>& candidates) {
  if (candidates.empty()) return {};
  const Turn first = std::ranges::min(candidates);
  Turns chosen{{first.host, first}};
  for (const Turn& turn : candidates) {
    if (shares_turn(turn.state) && turn.state == first.state && turn.is_new == first.is_new)
      chosen[turn.host] = turn;
  }
  return chosen;
}

void Demands::on_view() {
  if (newcomer_count_ != context_.settings.newcomer_count) {
    newcomer_count_ = context_.settings.newcomer_count;
    round_ = 0;
    has_voted_ = false;
    joining_.start(joining_time);
    // Some hosts may never learn the last decision of the old series, so it is made again.
    for (Turn& turn : turns_ | std::views::values) turn.is_new = false;
    if (!turns_.empty()) vote_for(std::exchange(turns_, {}));
  }
  terminate_if_all_have_notice();
  pass_turn();
  on_change_();
}

void Demands::on_notice(NodeId host) {
  const Instant now = Clock::now();
  const auto [notice, is_first] = notices_.try_emplace(host, now);
  if (now - std::exchange(notice->second, now) <= notice_lifetime && !is_first) return;
  const auto is_waiting = [&](NodeId other) {
    return other != host && departure_of(other).is_signalled();
  };
  if (std::ranges::none_of(given_notice(), is_waiting)) first_notice_ = now;
  last_notice_ = now;
  // One signal that has missed the gathering suggests that more will follow.
  const Instant until = std::min(now + notice_gap_max, first_notice_ + notice_spread_max);
  if (now - first_notice_ > gathering_time && until > now + gathering_time) gathering_.start(until);
}

// A scheduler signals every host. Without a folder the job would be lost, so it then goes on for as
// long as any host stays.
void Demands::terminate_if_all_have_notice() {
  std::vector<NodeId> hosts = given_notice();
  if (!has_checkpoint_folder(context_.settings))
    std::erase_if(hosts, [this](NodeId host) { return !departure_of(host).is_signalled(); });
  if (!hosts.empty() && hosts.size() == context_.live_count() && !termination_)
    ask_to_terminate(termination_.emplace(sigterm_cause));
}

bool Demands::is_run_to_go_on() const {
  return outlasts_notices(*context_.settings.protect) && termination_ && !stop_.stands() &&
         !given_notice().empty();
}

bool Demands::may_withhold_checkpoint() const {
  return departure_of(context_.settings.self).is_signalled() &&
         (!is_stopping() || is_run_to_go_on());
}

bool Demands::is_checkpoint_withheld() const {
  return (!is_stopping() || is_run_to_go_on()) &&
         std::ranges::any_of(with_unsent_output_, [this](NodeId host) {
           return !context_.node.is_evicted(host) && departure_of(host).is_signalled();
         });
}

std::vector<NodeId> Demands::given_notice() const {
  std::vector<NodeId> hosts;
  for (const auto& [host, heard] : notices_) {
    if (!context_.node.is_evicted(host) &&
        (departure_of(host).is_signalled() || Clock::now() - heard <= notice_lifetime))
      hosts.push_back(host);
  }
  return hosts;
}

void Demands::pass_turn() {
  std::erase_if(turns_, [this](const auto& each) {
    const auto& [host, turn] = each;
    return context_.node.is_evicted(host) || departure_of(host).refusal_count() >= turn.attempt;
  });
  if (!turns_.empty() || !may_vote_ || has_voted_ || gathering_.running()) return;
  std::vector<Turn> candidates;
  for (const auto& [host, demand] : departures_) {
    if (demand.is_to_be_relieved() && joining_.running()) continue;
    if (demand.stands() && !context_.node.is_evicted(host))
      candidates.push_back({true, demand.state, host, demand.attempt});
  }
  if (!candidates.empty()) vote_for(choose(candidates));
}

void Demands::begin_voting() {
  may_vote_ = true;
  pass_turn();
}

void Demands::vote_for(const Turns& turns) {
  Vote vote;
  for (const Turn& turn : turns | std::views::values) vote.notes.push_back(wire::encode(turn));
  std::ranges::sort(vote.notes);
  has_voted_ = true;
  vote_as_host(context_, first_seats(context_.settings.founder_count() + newcomer_count_),
               {.group = group(), .sequence = round_}, vote);
}

std::vector<NodeId> Demands::hosts_in_turn() const {
  const auto hosts = turns_ | std::views::keys;
  return {hosts.begin(), hosts.end()};
}

Demand Demands::departure_of(NodeId host) const {
  const auto found = departures_.find(host);
  return found != departures_.end() ? found->second : Demand{};
}

bool Demands::has_latecomer() const {
  return std::ranges::any_of(departures_, [this](const auto& each) {
    const auto& [host, demand] = each;
    return demand.state == State::signalled && !has_turn(host) && !context_.node.is_evicted(host);
  });
}

bool Demands::is_any_leaving() const {
  return std::ranges::any_of(departures_, [this](const auto& each) {
    return each.second.is_to_leave() && !context_.node.is_evicted(each.first);
  });
}

bool Demands::halts(const protocol::Placement& placement) const {
  return is_stopping() || std::ranges::any_of(turns_, [&](const auto& each) {
           return placement.has_ranks(each.first);
         });
}

std::uint64_t Demands::refusal_count() const {
  std::uint64_t count = stop_.refusal_count();
  for (const Demand& demand : departures_ | std::views::values) count += demand.refusal_count();
  return count;
}

bool Demands::stays_any_but(NodeId host) const {
  for (std::size_t index = 0; index < context_.settings.nodes.size(); ++index) {
    const NodeId other = node_at(index);
    if (other != host && !context_.node.is_evicted(other) && !departure_of(other).is_to_leave())
      return true;
  }
  return false;
}

}  // namespace tocsin::agent
