#include "agent/rendezvous/gathering.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tocsin::agent {
namespace {

// News is repeated quickly at first, and then often enough to show that its sender is still there.
constexpr Duration interval_min = 10ms;
constexpr Duration interval_max = 200ms;
constexpr Duration silence_max = 3s;
constexpr Duration question_interval = 500ms;
// A script may run jobs back to back, so a node of the last one can linger on a neighbour's port.
// Bad news that is not about this very job has to last this long before we believe it.
constexpr Duration doubt = 3s;

std::size_t descendants_of(std::size_t node, std::size_t node_count) {
  std::size_t count = 0;
  for (std::size_t first = node, last = node;;) {
    first = first * Gathering::fan_out + 1;
    last = (last + 1) * Gathering::fan_out;
    if (first >= node_count) return count;
    count += std::min(last + 1, node_count) - first;
  }
}

void add(Absentees& sum, const Absentees& part) {
  sum.named.insert(sum.named.end(), part.named.begin(), part.named.end());
  std::ranges::sort(sum.named);
  sum.named.resize(std::min(sum.named.size(), Absentees::named_max));
  sum.count += part.count;
  sum.hidden += part.hidden;
}

std::string explain_difference(const std::string& one, const std::vector<Term>& ones,
                               const std::string& other, const std::vector<Term>& others) {
  const auto [first, second] = std::ranges::mismatch(ones, others);
  const bool comparable = first != ones.end() && second != others.end();
  return fmt::format(
      "the nodes disagree: {}\n  Run the same command, from the same build, on every machine.",
      comparable ? fmt::format("{} is {} on {}, but {} on {}", first->name, first->value, one,
                               second->value, other)
                 : fmt::format("{} and {} run different versions", one, other));
}

}  // namespace

bool Gathering::Relative::present(Instant now) const { return heard && now - *heard < silence_max; }

void Gathering::Relative::greet_soon(Instant now) {
  next_greeting = now;
  interval = interval_min;
}

Gathering::Gathering(Settings settings, Instant now)
    : settings_(std::move(settings)),
      life_(Life{settings_.random()}),
      next_question_(now + question_interval),
      last_question_(now - question_interval) {
  const std::size_t self = index_of(settings_.self);
  const auto relative = [now](std::size_t index) {
    return Relative{.node = node_at(index), .next_greeting = now, .interval = interval_min};
  };
  if (self > 0) parent_ = relative((self - 1) / fan_out);
  const std::size_t end = std::min((self + 1) * fan_out + 1, settings_.names.size());
  for (std::size_t child = self * fan_out + 1; child < end; ++child) {
    children_.push_back(relative(child));
  }
}

std::optional<Greeting> Gathering::receive(Instant now, const Greeting& greeting) {
  const auto standing = wire::decode<Standing>(greeting.standing);
  const bool same_terms = greeting.terms == settings_.terms;
  const Started* start = standing && same_terms ? std::get_if<Started>(&*standing) : nullptr;
  if (!waiting()) {
    const bool asks = !standing || std::holds_alternative<Waiting>(*standing);
    return asks ? std::optional(greeting_for(greeting.life, standing_)) : std::nullopt;
  }
  if (start != nullptr && held_.contains(start->job)) {
    conclude(now, *start);
    return std::nullopt;
  }
  // This may be a replay, so it gets a challenge and changes nothing.
  if (greeting.echo != life_) return greeting_for(greeting.life, Waiting{});

  if (standing && std::holds_alternative<Started>(*standing)) {
    on_started(now, greeting.sender, std::get<Started>(*standing).job);
    return std::nullopt;
  }
  Relative* relative = find_relative(greeting.sender);
  if (relative != nullptr && !listen_to(now, *relative, greeting)) return std::nullopt;
  if (standing && std::holds_alternative<Failed>(*standing)) {
    conclude(now, *standing);
  } else if (!same_terms) {
    conclude(now, Failed{explain_difference(describe(settings_.self), settings_.terms,
                                            describe(greeting.sender), greeting.terms)});
  } else if (standing && relative != nullptr) {
    on_waiting(*relative, std::get<Waiting>(*standing));
  }
  return std::nullopt;
}

// False if the greeting was overtaken by a later one.
bool Gathering::listen_to(Instant now, Relative& relative, const Greeting& greeting) {
  if (greeting.life != relative.life) {
    relative.life = greeting.life;
    relative.greet_soon(now);
  } else if (greeting.sequence <= relative.sequence) {
    return false;
  }
  relative.sequence = greeting.sequence;
  relative.heard = now;
  return true;
}

void Gathering::on_waiting(Relative& relative, Waiting said) {
  relative.said = std::move(said);
  if (!parent_ || &relative != &*parent_) return;
  parent_has_wrong_key_since_.reset();
  const std::optional<JobId> offered = relative.said.job;
  if (!offered) return;
  if (offered != offer_) hold(*offered);
  if (relative.said.command_digest != settings_.command_digest) {
    warn_once(fmt::format("{} was given another program or other arguments than {}",
                          describe(settings_.self), describe(relative.node)));
  }
}

void Gathering::on_started(Instant now, NodeId sender, JobId job) {
  if (!first_refusal_ || first_refusal_->first != job) first_refusal_ = {job, now};
  if (now - first_refusal_->second < doubt) return;
  parent_.reset();  // This concerns nobody else.
  children_.clear();
  conclude(now, Failed{fmt::format(
                    "{} cannot join: {} says that the job is already running\n  A node that was "
                    "restarted never resumes its old identity, and the job goes on without it.\n"
                    "  To start another job beside that one, give it its own --port.",
                    describe(settings_.self), describe(sender))});
}

void Gathering::on_wrong_key(Instant now, NodeId sender) {
  const Relative* relative = find_relative(sender);
  if (!waiting() || relative == nullptr || relative->present(now)) return;
  const std::string text = fmt::format(
      "{} has a different key than {}\n  Give every machine a copy of the same --key-file.",
      describe(sender), describe(settings_.self));
  // Only the child gives up, so that an outsider cannot end what the others have gathered.
  if (!parent_ || relative != &*parent_) return warn_once(text);
  if (!parent_has_wrong_key_since_) parent_has_wrong_key_since_ = now;
  if (now - *parent_has_wrong_key_since_ >= doubt) conclude(now, Failed{text});
}

void Gathering::on_traffic_of_a_job(Instant now, NodeId sender) {
  stranger_to_ask_ = sender;
  next_question_ = std::min(next_question_, std::max(now, last_question_ + interval_min));
}

void Gathering::hold(JobId job) {
  offer_ = job;
  offered_again_ = !held_.insert(job).second;
  for (Relative& child : children_) child.offered_to.reset();
}

void Gathering::conclude(Instant now, Standing standing) {
  standing_ = std::move(standing);
  if (parent_) parent_->greet_soon(now);
  for (Relative& child : children_) child.greet_soon(now);
}

void Gathering::warn_once(std::string text) {
  if (warned_.insert(text).second) warnings_.push_back(std::move(text));
}

void Gathering::flush(Instant now, std::vector<Envelope>& out) {
  if (waiting() && !parent_) {
    if (!offer_ || offer_is_spoiled()) hold(JobId{settings_.random() | 1});
    if (subtree_holds_offer(now)) conclude(now, Started{*offer_});
  }
  if (parent_) {
    const bool spoiled = offer_is_spoiled();
    greet(now, *parent_,
          {.job = !spoiled && subtree_holds_offer(now) ? offer_ : std::nullopt,
           .spoiled = spoiled ? offer_ : std::nullopt,
           .absent = absent_below(now)},
          out);
  }
  const Absentees absent = absentees(now);
  for (Relative& child : children_) {
    if (offer_ && !offered_again_ && child.heard && !child.offered_to)
      child.offered_to = child.life;
    greet(now, child,
          {.job = child.offered_to == child.life ? offer_ : std::nullopt,
           .absent = absent,
           .command_digest = settings_.command_digest},
          out);
  }
  if (waiting() && now >= next_question_) ask_around(now, out);
}

// Who is absent changes with every arrival, so that waits for the next greeting that is due anyway.
void Gathering::greet(Instant now, Relative& relative, const Waiting& news,
                      std::vector<Envelope>& out) {
  if (news.job != relative.told.job || news.spoiled != relative.told.spoiled) {
    relative.greet_soon(now);
  }
  if (now < relative.next_greeting) return;
  relative.told = news;
  relative.next_greeting = now + relative.interval;
  relative.interval = std::min(relative.interval * 3 / 2, interval_max);
  out.push_back({relative.node, greeting_for(relative.life, waiting() ? news : standing_)});
}

// A silent relative may have died while passing on the start, or since; others can tell us of it.
void Gathering::ask_around(Instant now, std::vector<Envelope>& out) {
  const auto quiet = [now](const Relative& relative) {
    return !relative.heard || now - *relative.heard > question_interval;
  };
  std::optional<NodeId> stranger = std::exchange(stranger_to_ask_, std::nullopt);
  if (!stranger && (parent_ ? quiet(*parent_) : std::ranges::all_of(children_, quiet))) {
    stranger = node_at(settings_.random() % settings_.names.size());
  }
  if (stranger && *stranger != settings_.self && find_relative(*stranger) == nullptr) {
    out.push_back({*stranger, greeting_for(Life{}, Waiting{})});
  } else if (Relative* relative = stranger ? find_relative(*stranger) : nullptr) {
    relative->next_greeting = now;
  }
  last_question_ = now;
  next_question_ = now + question_interval;
}

Greeting Gathering::greeting_for(Life echo, const Standing& standing) {
  return {settings_.self, life_, echo, ++sequence_, settings_.terms, wire::encode(standing)};
}

Instant Gathering::next_deadline() const {
  Instant deadline = waiting() ? next_question_ : Instant::max();
  if (parent_) deadline = std::min(deadline, parent_->next_greeting);
  for (const Relative& child : children_) deadline = std::min(deadline, child.next_greeting);
  return deadline;
}

bool Gathering::subtree_holds_offer(Instant now) const {
  return offer_ && std::ranges::all_of(children_, [&](const Relative& child) {
           return child.present(now) && child.said.job == offer_;
         });
}

bool Gathering::offer_is_spoiled() const {
  if (offered_again_) return true;
  return offer_ && std::ranges::any_of(children_, [&](const Relative& child) {
           return child.offered_to.value_or(child.life) != child.life ||
                  child.said.spoiled == offer_;
         });
}

Absentees Gathering::absent_below(Instant now) const {
  Absentees sum;
  for (const Relative& child : children_) {
    if (child.present(now)) {
      add(sum, child.said.absent);
    } else {
      const std::size_t hidden = descendants_of(index_of(child.node), settings_.names.size());
      add(sum, {{child.node}, 1, static_cast<std::uint32_t>(hidden)});
    }
  }
  return sum;
}

Absentees Gathering::absentees(Instant now) const {
  if (!parent_) return absent_below(now);
  if (parent_->present(now)) return parent_->said.absent;
  const std::size_t node_count = settings_.names.size();
  const std::size_t beyond = node_count - descendants_of(index_of(settings_.self), node_count) - 2;
  Absentees sum = absent_below(now);
  add(sum, {{parent_->node}, 1, static_cast<std::uint32_t>(beyond)});
  return sum;
}

Gathering::Relative* Gathering::find_relative(NodeId node) {
  if (parent_ && parent_->node == node) return &*parent_;
  const auto child = std::ranges::find(children_, node, &Relative::node);
  return child == children_.end() ? nullptr : &*child;
}

std::string Gathering::describe(NodeId node) const {
  const std::size_t index = index_of(node);
  if (index >= settings_.names.size()) return fmt::format("node {}", index);
  return fmt::format("node {} ({})", index, settings_.names[index]);
}

}  // namespace tocsin::agent
