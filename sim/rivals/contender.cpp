#include "sim/rivals/contender.hpp"

#include <deque>

#include "sim/cluster.hpp"

namespace tocsin::sim {
namespace {

using protocol::ProbeResult;
using enum Machine::State;

class TocsinJob final : public Contender {
 public:
  TocsinJob(const Options& options, OnDeclared on_declared) : cluster_(options) {
    cluster_.observe([report = std::move(on_declared)](NodeId node, const protocol::Event& event) {
      const auto* change = std::get_if<protocol::ViewChanged>(&event);
      if (change == nullptr) return;
      for (const protocol::Eviction& eviction : change->evictions) report(node, eviction.node);
    });
  }

  Scheduler& scheduler() override { return cluster_.scheduler(); }
  Network& network() override { return cluster_.network(); }
  void set_state(NodeId node, Machine::State state) override {
    Machine& machine = cluster_.machine(node);
    if (state == running) machine.resume();
    if (state == paused) machine.pause();
    if (state == crashed) machine.crash();
    if (state == powered_off) machine.power_off();
  }

 private:
  Cluster cluster_;
};

// Its work takes no time, which can only favor it.
class RivalMachine final : public Network::Port {
 public:
  RivalMachine(Scheduler& scheduler, std::unique_ptr<Rival> rival)
      : scheduler_(scheduler), rival_(std::move(rival)) {}

  void set_state(Machine::State state) {
    state_ = state;
    for (Bytes& bytes : std::exchange(socket_, {})) on_datagram(std::move(bytes));
  }
  void tick() {
    if (state_ == running) rival_->tick(scheduler_.now());
    scheduler_.after(Rival::tick_interval, [this] { tick(); });
  }

  [[nodiscard]] ProbeResult kernel_answer() const override {
    return state_ == running || state_ == paused ? ProbeResult::accepted : ProbeResult::silent;
  }
  [[nodiscard]] bool was_alive_at(Instant) const override { return true; }
  void on_datagram(Bytes bytes) override {
    if (state_ == running) rival_->on_datagram(scheduler_.now(), bytes);
    if (state_ == paused) socket_.push_back(std::move(bytes));
  }
  void on_port_unreachable(NodeId) override {}

 private:
  Scheduler& scheduler_;
  std::unique_ptr<Rival> rival_;
  Machine::State state_ = running;
  std::vector<Bytes> socket_;
};

class RivalJob final : public Contender {
 public:
  RivalJob(const Options& options, const Rival::Factory& factory, OnDeclared on_declared)
      : on_declared_(std::move(on_declared)),
        random_(options.seed),
        network_(scheduler_, random_, options.network) {
    for (std::size_t index = 0; index < options.nodes; ++index) {
      const NodeId self = node_at(index);
      const auto send = [this, self](NodeId to, Bytes bytes) {
        network_.send(self, scheduler_.now(), {to, std::move(bytes)});
      };
      const auto report = [this, self](NodeId dead) { on_declared_(self, dead); };
      RivalMachine& machine =
          machines_.emplace_back(scheduler_, factory({self, options.nodes, random_, send, report}));
      network_.attach(machine);
      scheduler_.after(random_.up_to(Rival::tick_interval), [&machine] { machine.tick(); });
    }
  }

  Scheduler& scheduler() override { return scheduler_; }
  Network& network() override { return network_; }
  void set_state(NodeId node, Machine::State state) override {
    machines_[index_of(node)].set_state(state);
  }

 private:
  OnDeclared on_declared_;
  Scheduler scheduler_;
  Random random_;
  Network network_;
  std::deque<RivalMachine> machines_;
};

}  // namespace

std::unique_ptr<Contender> start_tocsin(const Options& options, Contender::OnDeclared on_declared) {
  return std::make_unique<TocsinJob>(options, std::move(on_declared));
}

std::unique_ptr<Contender> start_rival(const Options& options, const Rival::Factory& factory,
                                       Contender::OnDeclared on_declared) {
  return std::make_unique<RivalJob>(options, factory, std::move(on_declared));
}

}  // namespace tocsin::sim
