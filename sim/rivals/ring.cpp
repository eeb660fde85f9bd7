// The ring of Bosilca and others (SC16): each node has one observer, and deaths are flooded on a
// binomial graph. Unlike the original, an observer that was itself paused starts its clock again.
#include <cstdint>
#include <tuple>

#include "sim/rivals/rival.hpp"

namespace tocsin::sim {
namespace {

constexpr Duration heartbeat_interval = 100ms;

struct RingMessage {
  enum class Kind : std::uint8_t { heartbeat, new_observer, death };
  Kind kind{};
  NodeId from{};
  NodeId subject{};

  static auto fields(auto& self) { return std::tie(self.kind, self.from, self.subject); }
};
using enum RingMessage::Kind;

class Ring final : public Rival {
 public:
  Ring(Environment environment, Duration timeout)
      : Rival(std::move(environment)),
        timeout_(timeout),
        observer_(along(environment_.self, 1)),
        observed_(along(environment_.self, environment_.node_count - 1)),
        deadline_(timeout) {}

  void on_datagram(Instant now, ByteView bytes) override {
    const RingMessage message = *wire::decode<RingMessage>(bytes);
    if (is_dead(message.from)) return;
    if (message.kind == new_observer) observer_ = message.from;
    if (message.kind == death) spread(now, message.subject);
    if (message.kind == heartbeat && message.from == observed_) {
      deadline_ = now + timeout_;
      is_introduced_ = true;
    }
  }

  void tick(Instant now) override {
    if (now - std::exchange(last_tick_, now) > 1s) deadline_ = std::max(deadline_, now + timeout_);
    if (now >= deadline_) spread(now, observed_);
    if (now < next_heartbeat_) return;
    next_heartbeat_ = now + heartbeat_interval;
    send(observer_, heartbeat);
    if (!is_introduced_) send(observed_, new_observer);
  }

 private:
  [[nodiscard]] NodeId along(NodeId node, std::size_t steps) const {
    return node_at((index_of(node) + steps) % environment_.node_count);
  }

  void send(NodeId to, RingMessage::Kind kind, NodeId subject = {}) {
    if (to == environment_.self || is_dead(to)) return;
    environment_.send(to, wire::encode(RingMessage{kind, environment_.self, subject}));
  }

  void spread(Instant now, NodeId dead) {
    if (!declare_dead(dead)) return;
    const std::size_t size = environment_.node_count;
    for (std::size_t stride = 1; stride < size; stride *= 2) {
      send(along(environment_.self, stride), death, dead);
      send(along(environment_.self, size - stride), death, dead);
    }
    if (dead != observed_) return;
    while (is_dead(observed_)) observed_ = along(observed_, size - 1);
    deadline_ = now + 2 * timeout_;
    is_introduced_ = false;
  }

  Duration timeout_;
  NodeId observer_;
  NodeId observed_;
  bool is_introduced_ = true;
  Instant deadline_;
  Instant next_heartbeat_;
  Instant last_tick_;
};

}  // namespace

Rival::Factory ring(Duration timeout) {
  return [timeout](Rival::Environment environment) {
    return std::make_unique<Ring>(std::move(environment), timeout);
  };
}

}  // namespace tocsin::sim
