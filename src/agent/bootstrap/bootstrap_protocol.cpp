#include "agent/bootstrap/bootstrap_protocol.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tocsin::agent {
namespace {

// A hello is resent quickly after a change, and then backs off to serve as a heartbeat.
constexpr Duration interval_min = 10ms;
constexpr Duration interval_max = 200ms;
constexpr Duration silence_max = 3s;
constexpr Duration query_interval = 500ms;
// A script may run jobs back to back, so a node of the previous job can linger on a neighbor's
// port. An error that may come from such a node must persist this long before it is believed.
constexpr Duration suspicion = 3s;

std::size_t descendants_of(std::size_t node, std::size_t node_count) {
  std::size_t count = 0;
  for (std::size_t first = node, last = node;;) {
    first = first * BootstrapProtocol::fan_out + 1;
    last = (last + 1) * BootstrapProtocol::fan_out;
    if (first >= node_count) return count;
    count += std::min(last + 1, node_count) - first;
  }
}

void add(MissingNodes& sum, const MissingNodes& part) {
  sum.named.insert(sum.named.end(), part.named.begin(), part.named.end());
  std::ranges::sort(sum.named);
  sum.named.resize(std::min(sum.named.size(), MissingNodes::named_max));
  sum.count += part.count;
  sum.unknown_descendants += part.unknown_descendants;
}

}  // namespace

std::string explain_difference(const std::string& one, const std::vector<JobParameter>& ones,
                               const std::string& other, const std::vector<JobParameter>& others) {
  const auto [first, second] = std::ranges::mismatch(ones, others);
  const bool comparable = first != ones.end() && second != others.end();
  return fmt::format(
      "the nodes disagree: {}\n  Run the same command, from the same build, on every machine.",
      comparable ? fmt::format("{} is {} on {}, but {} on {}", first->name, first->value, one,
                               second->value, other)
                 : fmt::format("{} and {} run different versions", one, other));
}

bool BootstrapProtocol::TreeNeighbor::present(Instant now) const {
  return heard && now - *heard < silence_max;
}

void BootstrapProtocol::TreeNeighbor::send_hello_soon(Instant now) {
  next_hello = now;
  interval = interval_min;
}

BootstrapProtocol::BootstrapProtocol(Settings settings, Instant now)
    : settings_(std::move(settings)),
      incarnation_(Incarnation{settings_.random()}),
      next_query_(now + query_interval),
      last_query_(now - query_interval) {
  const std::size_t self = index_of(settings_.self);
  const auto neighbor = [now](std::size_t index) {
    return TreeNeighbor{.node = node_at(index), .next_hello = now, .interval = interval_min};
  };
  if (self > 0) parent_ = neighbor((self - 1) / fan_out);
  const std::size_t end = std::min((self + 1) * fan_out + 1, settings_.names.size());
  for (std::size_t child = self * fan_out + 1; child < end; ++child) {
    children_.push_back(neighbor(child));
  }
}

std::optional<BootstrapHello> BootstrapProtocol::receive(Instant now, const BootstrapHello& hello) {
  const auto state = wire::decode<BootstrapState>(hello.state);
  const bool same_parameters = hello.parameters == settings_.parameters;
  const Started* start = state && same_parameters ? std::get_if<Started>(&*state) : nullptr;
  if (!waiting()) {
    const bool asks = !state || std::holds_alternative<Waiting>(*state);
    return asks ? std::optional(hello_for(hello.incarnation, state_)) : std::nullopt;
  }
  if (start != nullptr && held_.contains(start->job)) {
    conclude(now, *start);
    return std::nullopt;
  }
  // The hello may be a replay. Reply with this incarnation as a challenge, and change no state.
  if (hello.echo != incarnation_) return hello_for(hello.incarnation, Waiting{});

  if (state && std::holds_alternative<Started>(*state)) {
    on_started(now, hello.sender, std::get<Started>(*state).job);
    return std::nullopt;
  }
  TreeNeighbor* neighbor = find_neighbor(hello.sender);
  if (neighbor != nullptr && !listen_to(now, *neighbor, hello)) return std::nullopt;
  if (state && std::holds_alternative<Failed>(*state)) {
    conclude(now, *state);
  } else if (!same_parameters) {
    conclude(now, Failed{explain_difference(describe(settings_.self), settings_.parameters,
                                            describe(hello.sender), hello.parameters)});
  } else if (state && neighbor != nullptr) {
    on_waiting(*neighbor, std::get<Waiting>(*state));
  }
  return std::nullopt;
}

// False if the hello is older than one that was already received.
bool BootstrapProtocol::listen_to(Instant now, TreeNeighbor& neighbor,
                                  const BootstrapHello& hello) {
  if (hello.incarnation != neighbor.incarnation) {
    neighbor.incarnation = hello.incarnation;
    neighbor.send_hello_soon(now);
  } else if (hello.sequence <= neighbor.sequence) {
    return false;
  }
  neighbor.sequence = hello.sequence;
  neighbor.heard = now;
  return true;
}

void BootstrapProtocol::on_waiting(TreeNeighbor& neighbor, Waiting said) {
  neighbor.said = std::move(said);
  if (!parent_ || &neighbor != &*parent_) return;
  parent_has_wrong_key_since_.reset();
  const std::optional<JobId> offered = neighbor.said.job;
  if (!offered) return;
  if (offered != offer_) hold(*offered);
  if (neighbor.said.command_digest != settings_.command_digest) {
    warn_once(fmt::format("{} was given another program or other arguments than {}",
                          describe(settings_.self), describe(neighbor.node)));
  }
}

void BootstrapProtocol::on_started(Instant now, NodeId sender, JobId job) {
  if (!first_refusal_ || first_refusal_->first != job) first_refusal_ = {job, now};
  if (now - first_refusal_->second < suspicion) return;
  parent_.reset();  // The failure is this node's alone, so it is not propagated.
  children_.clear();
  conclude(now, Failed{fmt::format(
                    "{} cannot join: {} says that the job is already running\n  A node that was "
                    "restarted never resumes its old identity, and the job goes on without it.\n"
                    "  To have it let in as a new node, add --join.\n"
                    "  To start another job beside that one, give it its own --port.",
                    describe(settings_.self), describe(sender))});
}

void BootstrapProtocol::on_wrong_key(Instant now, NodeId sender) {
  const TreeNeighbor* neighbor = find_neighbor(sender);
  if (!waiting() || neighbor == nullptr || neighbor->present(now)) return;
  const std::string text = fmt::format(
      "{} has a different key than {}\n  Give every machine a copy of the same --key-file.",
      describe(sender), describe(settings_.self));
  // Only the child fails, so that an outsider with a wrong key cannot end the others' start-up.
  if (!parent_ || neighbor != &*parent_) return warn_once(text);
  if (!parent_has_wrong_key_since_) parent_has_wrong_key_since_ = now;
  if (now - *parent_has_wrong_key_since_ >= suspicion) conclude(now, Failed{text});
}

void BootstrapProtocol::on_traffic_of_a_job(Instant now, NodeId sender) {
  node_to_query_ = sender;
  next_query_ = std::min(next_query_, std::max(now, last_query_ + interval_min));
}

void BootstrapProtocol::hold(JobId job) {
  offer_ = job;
  offered_again_ = !held_.insert(job).second;
  for (TreeNeighbor& child : children_) child.offered_to.reset();
}

void BootstrapProtocol::conclude(Instant now, BootstrapState state) {
  state_ = std::move(state);
  if (parent_) parent_->send_hello_soon(now);
  for (TreeNeighbor& child : children_) child.send_hello_soon(now);
}

void BootstrapProtocol::warn_once(std::string text) {
  if (warned_.insert(text).second) warnings_.push_back(std::move(text));
}

void BootstrapProtocol::flush(Instant now, std::vector<Envelope>& out) {
  if (waiting() && !parent_) {
    if (!offer_ || offer_is_invalidated()) hold(JobId{settings_.random() | 1});
    if (subtree_holds_offer(now)) conclude(now, Started{*offer_});
  }
  if (parent_) {
    const bool invalidated = offer_is_invalidated();
    send_hello(now, *parent_,
               {.job = !invalidated && subtree_holds_offer(now) ? offer_ : std::nullopt,
                .invalidated = invalidated ? offer_ : std::nullopt,
                .absent = absent_below(now)},
               out);
  }
  const MissingNodes absent = missing_nodes(now);
  for (TreeNeighbor& child : children_) {
    if (offer_ && !offered_again_ && child.heard && !child.offered_to)
      child.offered_to = child.incarnation;
    send_hello(now, child,
               {.job = child.offered_to == child.incarnation ? offer_ : std::nullopt,
                .absent = absent,
                .command_digest = settings_.command_digest},
               out);
  }
  if (waiting() && now >= next_query_) query_other_nodes(now, out);
}

// The list of missing nodes changes with every arrival, so such a change triggers no extra hello.
void BootstrapProtocol::send_hello(Instant now, TreeNeighbor& neighbor, const Waiting& update,
                                   std::vector<Envelope>& out) {
  if (update.job != neighbor.told.job || update.invalidated != neighbor.told.invalidated) {
    neighbor.send_hello_soon(now);
  }
  if (now < neighbor.next_hello) return;
  neighbor.told = update;
  neighbor.next_hello = now + neighbor.interval;
  neighbor.interval = std::min(neighbor.interval * 3 / 2, interval_max);
  out.push_back({neighbor.node, hello_for(neighbor.incarnation, waiting() ? update : state_)});
}

// A silent tree neighbor may have died before it forwarded the start, so ask another node.
void BootstrapProtocol::query_other_nodes(Instant now, std::vector<Envelope>& out) {
  const auto quiet = [now](const TreeNeighbor& neighbor) {
    return !neighbor.heard || now - *neighbor.heard > query_interval;
  };
  std::optional<NodeId> other_node = std::exchange(node_to_query_, std::nullopt);
  if (!other_node && (parent_ ? quiet(*parent_) : std::ranges::all_of(children_, quiet))) {
    other_node = node_at(settings_.random() % settings_.names.size());
  }
  if (other_node && *other_node != settings_.self && find_neighbor(*other_node) == nullptr) {
    out.push_back({*other_node, hello_for(Incarnation{}, Waiting{})});
  } else if (TreeNeighbor* neighbor = other_node ? find_neighbor(*other_node) : nullptr) {
    neighbor->next_hello = now;
  }
  last_query_ = now;
  next_query_ = now + query_interval;
}

BootstrapHello BootstrapProtocol::hello_for(Incarnation echo, const BootstrapState& state) {
  return {settings_.self, incarnation_,         echo,
          ++sequence_,    settings_.parameters, wire::encode(state)};
}

Instant BootstrapProtocol::next_deadline() const {
  Instant deadline = waiting() ? next_query_ : Instant::max();
  if (parent_) deadline = std::min(deadline, parent_->next_hello);
  for (const TreeNeighbor& child : children_) deadline = std::min(deadline, child.next_hello);
  return deadline;
}

bool BootstrapProtocol::subtree_holds_offer(Instant now) const {
  return offer_ && std::ranges::all_of(children_, [&](const TreeNeighbor& child) {
           return child.present(now) && child.said.job == offer_;
         });
}

bool BootstrapProtocol::offer_is_invalidated() const {
  if (offered_again_) return true;
  return offer_ && std::ranges::any_of(children_, [&](const TreeNeighbor& child) {
           return child.offered_to.value_or(child.incarnation) != child.incarnation ||
                  child.said.invalidated == offer_;
         });
}

MissingNodes BootstrapProtocol::absent_below(Instant now) const {
  MissingNodes sum;
  for (const TreeNeighbor& child : children_) {
    if (child.present(now)) {
      add(sum, child.said.absent);
    } else {
      const std::size_t unknown_descendants =
          descendants_of(index_of(child.node), settings_.names.size());
      add(sum, {{child.node}, 1, static_cast<std::uint32_t>(unknown_descendants)});
    }
  }
  return sum;
}

MissingNodes BootstrapProtocol::missing_nodes(Instant now) const {
  if (!parent_) return absent_below(now);
  if (parent_->present(now)) return parent_->said.absent;
  const std::size_t node_count = settings_.names.size();
  const std::size_t beyond = node_count - descendants_of(index_of(settings_.self), node_count) - 2;
  MissingNodes sum = absent_below(now);
  add(sum, {{parent_->node}, 1, static_cast<std::uint32_t>(beyond)});
  return sum;
}

BootstrapProtocol::TreeNeighbor* BootstrapProtocol::find_neighbor(NodeId node) {
  if (parent_ && parent_->node == node) return &*parent_;
  const auto child = std::ranges::find(children_, node, &TreeNeighbor::node);
  return child == children_.end() ? nullptr : &*child;
}

std::string BootstrapProtocol::describe(NodeId node) const {
  const std::size_t index = index_of(node);
  if (index >= settings_.names.size()) return fmt::format("node {}", index);
  return fmt::format("node {} ({})", index, settings_.names[index]);
}

}  // namespace tocsin::agent
