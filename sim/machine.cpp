#include "sim/machine.hpp"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/overloaded.hpp"
#include "protocol/paths/thresholds.hpp"
#include "sim/cluster.hpp"
#include "sim/describe.hpp"

namespace tocsin::sim {
namespace {

using namespace protocol;

constexpr std::array<std::byte, 32> secret{};
constexpr std::size_t socket_capacity = 4096;

}  // namespace

Machine::Machine(Cluster& cluster, const Settings& settings, std::span<const ViewChange> history)
    : cluster_(cluster),
      clock_offset_(1h + cluster.random().up_to(24h)),
      id_(settings.self),
      node_(std::in_place, settings, secret, local_time(), history) {
  wake_for_input();
}

void Machine::submit(Input input) {
  if (!is_alive()) return;
  inputs_.push_back(std::move(input));
  wake_for_input();
}

void Machine::on_datagram(Bytes bytes) {
  if (leave_proxy_) {
    leave_proxy_->on_datagram(bytes);
    return wake_for_input();
  }
  if (socket_.size() == socket_capacity) return;
  socket_.push_back(std::move(bytes));
  wake_for_input();
}

void Machine::on_port_unreachable(NodeId node) {
  submit([node](Node& self, Instant now) { self.on_port_unreachable(now, node); });
}

ProbeResult Machine::kernel_answer() const {
  if (is_alive()) return ProbeResult::accepted;
  return state_ == State::powered_off ? ProbeResult::silent : ProbeResult::refused;
}

void Machine::pause() {
  if (state_ != State::running) return;
  cluster_.trace(id(), "pauses");
  state_ = State::paused;
}

void Machine::resume() {
  if (state_ != State::paused) return;
  cluster_.trace(id(), "resumes");
  state_ = State::running;
  wake_for_input();
}

std::size_t Machine::discard() {
  history_ = std::vector<Record>();
  const std::size_t before = ::mallinfo2().uordblks;
  node_.reset();
  return before - ::mallinfo2().uordblks;
}

void Machine::kill_agent(Duration delay) {
  if (!is_alive()) return;
  stop(State::crashed, "loses its agent");
  has_supervisor_ = !saved_state_.empty();
  cluster_.scheduler().at(std::max(cluster_.now(), busy_until_) + 1us + delay, [this] {
    if (!has_supervisor_) return;
    leave_proxy_.emplace(node_->settings(), secret, saved_state_, local_time());
    proxy_started_at_ = cluster_.now();
    run_leave_proxy();
  });
}

void Machine::after_sends(std::size_t count, std::function<void()> fault) {
  sends_left_ = count;
  last_send_fault_ = std::move(fault);
}

void Machine::stop(State state, std::string_view how) {
  has_supervisor_ = false;
  leave_proxy_.reset();
  cluster_.trace(id(), how);
  stopped_at_ = std::min(stopped_at_, cluster_.now());
  if (is_alive() || state == State::powered_off) state_ = state;
}

Duration Machine::network_wait_length() const {
  const std::optional<NetworkWait> wait = node_->network_wait(local_time());
  return wait ? local_time() - wait->since : 0s;
}

Instant Machine::local_time() const { return cluster_.now() + clock_offset_; }

void Machine::wake_for_input() {
  const Instant now = cluster_.now();
  wake_at(busy_until_ > now ? busy_until_ : now + cluster_.options().costs.wake);
}

void Machine::wake_at(Instant when) {
  if (when >= alarm_) return;
  alarm_ = when;
  cluster_.scheduler().at(when, [this, alarm = ++alarms_set_] {
    if (alarm != alarms_set_) return;
    alarm_ = Instant::max();
    run();
  });
}

void Machine::run() {
  if (leave_proxy_) return run_leave_proxy();
  if (state_ != State::running) return;
  for (const Event& event : std::exchange(effects_.events, {})) {
    if (is_alive()) act_on(event);
  }
  if (state_ != State::running) return;

  if (!socket_.empty() || !inputs_.empty() || node_->next_deadline() <= local_time()) {
    run_protocols();
  }
  if (!effects_.events.empty() || !inputs_.empty()) {
    wake_at(busy_until_);
  } else if (const Instant deadline = node_->next_deadline(); deadline != Instant::max()) {
    wake_at(std::max(deadline - clock_offset_, busy_until_));
  }
}

void Machine::run_protocols() {
  const Costs& costs = cluster_.options().costs;
  const Instant now = local_time();
  // Even an idle iteration takes time, or a node that spins would stop the simulated clock.
  busy_until_ = cluster_.now() + 1us + costs.receive * static_cast<int>(socket_.size());
  for (const Bytes& bytes : socket_) node_->on_datagram(now, bytes);
  socket_.clear();
  for (const Input& input : std::exchange(inputs_, {})) input(*node_, now);

  node_->flush(now, effects_);
  for (const Event& event : effects_.events) {
    if (const auto* change = std::get_if<ViewChanged>(&event)) cluster_.add_newcomers(*change);
    if (const auto* lease = std::get_if<LeaseChanged>(&event))
      lease_until_ = lease->until - clock_offset_;
  }
  node_->set_frozen_commits(node_->wants_commits_frozen() ? std::optional(possible_commits_)
                                                          : std::nullopt);
  if (!effects_.saved_state.empty()) saved_state_ = std::exchange(effects_.saved_state, {});
  for (Datagram& datagram : effects_.datagrams) {
    if (!is_alive()) break;
    busy_until_ += costs.send;
    cluster_.network().send(id(), busy_until_, std::move(datagram));
    if (sends_left_ && --*sends_left_ == 0) {
      last_send_fault_();
      stopped_at_ = busy_until_;
    }
  }
  effects_.datagrams.clear();
}

void Machine::run_leave_proxy() {
  std::vector<Datagram> datagrams;
  leave_proxy_->flush(local_time(), datagrams);
  for (Datagram& datagram : datagrams) {
    cluster_.network().send(id(), cluster_.now(), std::move(datagram));
  }
  if (leave_proxy_->is_done()) return leave_proxy_.reset();
  wake_at(leave_proxy_->next_deadline() - clock_offset_);
}

void Machine::act_on(const Event& event) {
  remember(event);
  std::visit(Overloaded{
                 [&](const Revoked& update) { mark_revoked(update.group); },
                 [&](const TrafficHeld& held) {
                   traffic_held_until_ = std::max(held.until - clock_offset_, cluster_.now());
                 },
                 [&](const ProbeWanted& wanted) {
                   cluster_.network().probe(id(), wanted.node, [this, wanted](ProbeResult result) {
                     submit([wanted, result](Node& node, Instant now) {
                       node.on_probe_result(now, wanted.node, result);
                     });
                   });
                 },
                 [&](const TcpTestWanted& wanted) {
                   cluster_.network().exchange(
                       id(), wanted.node, thresholds::tcp_test_timeout,
                       [this, wanted](bool is_intact) {
                         submit([wanted, is_intact](Node& node, Instant now) {
                           node.on_tcp_test_ended(now, wanted.node, is_intact);
                         });
                       },
                       [this, wanted](SegmentCount segments) {
                         submit([wanted, segments](Node& node, Instant now) {
                           node.on_segments_counted(now, wanted.node, segments);
                         });
                       });
                 },
                 [&](const DrainWanted&) {
                   for (Rank& rank : cluster_.ranks_on(id())) rank.drain_channel();
                   submit([](Node& node, Instant) { node.on_channels_drained(); });
                 },
                 [&](const MustExit&) { stop(State::exited, "is gone"); },
                 [](const auto&) {},
             },
             event);
  cluster_.publish(id(), event);
}

void Machine::remember(const Event& event) {
  if (std::holds_alternative<LeaseChanged>(event) || std::holds_alternative<ProbeWanted>(event) ||
      std::holds_alternative<TcpTestWanted>(event) || std::holds_alternative<DrainWanted>(event)) {
    return;
  }
  if (cluster_.options().trace) cluster_.trace(id(), describe(event));
  if (history_.size() == 2 * history_kept) {
    history_.erase(history_.begin(), history_.begin() + history_kept);
  }
  history_.push_back({cluster_.now(), event});
}

void Machine::mark_revoked(ContextId group) {
  std::uint32_t& epoch = revoked_epochs_[group.id];
  epoch = std::max(epoch, group.epoch);
}

bool Machine::is_revoked(ContextId group) const {
  const auto found = revoked_epochs_.find(group.id);
  return found != revoked_epochs_.end() && found->second >= group.epoch;
}

}  // namespace tocsin::sim
