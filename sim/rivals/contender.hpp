#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "sim/machine.hpp"
#include "sim/network.hpp"
#include "sim/options.hpp"
#include "sim/rivals/rival.hpp"
#include "sim/scheduler.hpp"

namespace tocsin::sim {

// A job under some failure detector, so that one fault can be made to each alike.
class Contender {
 public:
  using OnDeclared = std::function<void(NodeId by, NodeId dead)>;

  virtual ~Contender() = default;

  [[nodiscard]] virtual Scheduler& scheduler() = 0;
  [[nodiscard]] virtual Network& network() = 0;
  // To running, paused, crashed or powered off.
  virtual void set_state(NodeId node, Machine::State state) = 0;

  void run_for(Duration duration) {
    const Instant end = scheduler().now() + duration;
    while (scheduler().step(end)) continue;
  }
};

[[nodiscard]] std::unique_ptr<Contender> start_tocsin(const Options& options,
                                                      Contender::OnDeclared on_declared);
[[nodiscard]] std::unique_ptr<Contender> start_rival(const Options& options,
                                                     const Rival::Factory& factory,
                                                     Contender::OnDeclared on_declared);

}  // namespace tocsin::sim
