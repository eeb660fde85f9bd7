// Other published failure detectors, on the same simulated network as ours, for comparison.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "sim/random.hpp"

namespace tocsin::sim {

// One node's detector. As in Tocsin, a death that it has declared is final.
class Rival {
 public:
  struct Environment {
    NodeId self{};
    std::size_t node_count = 0;
    Random& random;
    std::function<void(NodeId to, Bytes)> send;
    std::function<void(NodeId dead)> report;
  };
  using Factory = std::function<std::unique_ptr<Rival>(Environment)>;
  static constexpr Duration tick_interval = 20ms;

  explicit Rival(Environment environment)
      : environment_(std::move(environment)), dead_(environment_.node_count) {}
  virtual ~Rival() = default;

  virtual void on_datagram(Instant now, ByteView bytes) = 0;
  virtual void tick(Instant now) = 0;

  [[nodiscard]] bool is_dead(NodeId node) const { return dead_[index_of(node)]; }

 protected:
  // False if that was known.
  bool declare_dead(NodeId node) {
    if (is_dead(node) || node == environment_.self) return false;
    dead_[index_of(node)] = true;
    environment_.report(node);
    return true;
  }

  Environment environment_;

 private:
  std::vector<bool> dead_;
};

[[nodiscard]] Rival::Factory ring(Duration timeout);
// Without `suspicion_min`, that grows with the job as it does in memberlist.
[[nodiscard]] Rival::Factory swim_with_lifeguard(std::optional<Duration> suspicion_min);

}  // namespace tocsin::sim
