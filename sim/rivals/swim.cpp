// SWIM (Das and others, 2002) with Lifeguard's three additions (Dadgar and others, 2018), on
// memberlist's settings for a local network. It has no TCP fallback and no periodic full exchange.
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <map>
#include <set>
#include <tuple>

#include "sim/rivals/rival.hpp"

namespace tocsin::sim {
namespace {

constexpr Duration probe_interval = 1s;
constexpr Duration probe_timeout = 500ms;
constexpr Duration gossip_interval = 200ms;
constexpr int fan_out = 3;
constexpr int awareness_max = 7;
constexpr int confirmations_wanted = 2;
constexpr int suspicion_max_factor = 6;
constexpr std::size_t rumors_per_datagram = 150;

struct Rumor {
  enum class Kind : std::uint8_t { alive, suspect, dead };
  Kind kind{};
  NodeId subject{};
  std::uint32_t incarnation = 0;
  NodeId origin{};

  static auto fields(auto& self) {
    return std::tie(self.kind, self.subject, self.incarnation, self.origin);
  }
};

struct SwimMessage {
  enum class Kind : std::uint8_t { gossip, ping, ping_request, ack, nack };
  Kind kind{};
  std::uint32_t sequence = 0;
  NodeId target{};
  NodeId from{};
  std::vector<Rumor> rumors;

  static auto fields(auto& self) {
    return std::tie(self.kind, self.sequence, self.target, self.from, self.rumors);
  }
};
using enum Rumor::Kind;
using enum SwimMessage::Kind;

class Swim final : public Rival {
 public:
  Swim(Environment environment, std::optional<Duration> suspicion_min)
      : Rival(std::move(environment)), incarnations_(environment_.node_count) {
    const double scale = std::log10(static_cast<double>(environment_.node_count));
    suspicion_min_ = suspicion_min.value_or(
        std::chrono::duration_cast<Duration>(4 * std::max(1.0, scale) * probe_interval));
    sends_per_rumor_ = 4 * static_cast<int>(std::ceil(scale));
    next_probe_ += environment_.random.up_to(probe_interval);
  }

  void on_datagram(Instant now, ByteView bytes) override {
    const SwimMessage message = *wire::decode<SwimMessage>(bytes);
    if (is_dead(message.from)) return;
    for (const Rumor& rumor : message.rumors) learn(now, rumor);
    const bool is_ours = probe_ && probe_->sequence == message.sequence;
    if (message.kind == ping) {
      send(message.from, {ack, message.sequence});
    } else if (message.kind == ping_request) {
      relays_[++sequence_] = {message.from, message.sequence, now + probe_timeout * 4 / 5};
      send(message.target, {ping, sequence_});
    } else if (message.kind == nack && is_ours) {
      --probe_->nacks_missing;
    } else if (message.kind == ack && is_ours) {
      awareness_ = std::max(awareness_ - 1, 0);
      probe_.reset();
    } else if (const auto relay = relays_.find(message.sequence);
               message.kind == ack && relay != relays_.end()) {
      send(relay->second.asker, {ack, relay->second.sequence});
      relays_.erase(relay);
    }
  }

  void tick(Instant now) override {
    run_probe(now);
    std::erase_if(relays_, [&](const auto& entry) {
      if (now >= entry.second.deadline) send(entry.second.asker, {nack, entry.second.sequence});
      return now >= entry.second.deadline;
    });
    std::vector<NodeId> expired;
    for (const auto& [node, suspicion] : suspicions_) {
      if (now >= suspicion.deadline) expired.push_back(node);
    }
    for (const NodeId node : expired) learn(now, {dead, node});
    if (now < next_gossip_) return;
    next_gossip_ = now + gossip_interval;
    for (int count = 0; count < fan_out && !rumors_.empty(); ++count) send(draw(), {gossip});
  }

 private:
  struct Probe {
    NodeId target{};
    std::uint32_t sequence = 0;
    std::optional<Instant> ask_others_at;
    int nacks_missing = 0;
  };
  struct Relay {
    NodeId asker{};
    std::uint32_t sequence = 0;
    Instant deadline;
  };
  struct Suspicion {
    Instant began;
    Instant deadline;
    std::set<NodeId> accusers;
  };
  struct Queued {
    Rumor rumor;
    int sends = 0;
  };

  // Any node that is not known to be dead. It is this one only if it is very nearly alone.
  NodeId draw() {
    for (std::size_t tries = 0; tries < 3 * environment_.node_count; ++tries) {
      const NodeId node = node_at(environment_.random.below(environment_.node_count));
      if (node != environment_.self && !is_dead(node)) return node;
    }
    return environment_.self;
  }

  void run_probe(Instant now) {
    if (probe_ && probe_->ask_others_at && now >= *probe_->ask_others_at) {
      probe_->ask_others_at.reset();
      probe_->nacks_missing = fan_out;
      for (int count = 0; count < fan_out; ++count) {
        send(draw(), {ping_request, probe_->sequence, probe_->target});
      }
    }
    if (now < next_probe_) return;
    if (probe_) {
      awareness_ = std::min(awareness_ + probe_->nacks_missing, awareness_max);
      learn(now,
            {suspect, probe_->target, incarnations_[index_of(probe_->target)], environment_.self});
    }
    next_probe_ = now + probe_interval * (awareness_ + 1);
    probe_ = Probe{draw(), ++sequence_, now + probe_timeout};
    SwimMessage message{ping, sequence_};
    if (suspicions_.contains(probe_->target)) {
      message.rumors.push_back(
          {suspect, probe_->target, incarnations_[index_of(probe_->target)], environment_.self});
    }
    send(probe_->target, std::move(message));
  }

  void learn(Instant now, const Rumor& rumor) {
    std::uint32_t& incarnation = incarnations_[index_of(rumor.subject)];
    if (is_dead(rumor.subject)) return;
    if (rumor.kind == dead) {
      suspicions_.erase(rumor.subject);
      if (declare_dead(rumor.subject)) rumors_[rumor.subject] = {rumor};
    } else if (rumor.kind == alive && rumor.incarnation > incarnation) {
      incarnation = rumor.incarnation;
      suspicions_.erase(rumor.subject);
      rumors_[rumor.subject] = {rumor};
    } else if (rumor.kind == suspect && rumor.incarnation >= incarnation) {
      incarnation = rumor.incarnation;
      if (rumor.subject != environment_.self) return confirm(now, rumor);
      awareness_ = std::min(awareness_ + 1, awareness_max);
      rumors_[rumor.subject] = {{alive, rumor.subject, ++incarnation}};
    }
  }

  void confirm(Instant now, const Rumor& rumor) {
    Suspicion& suspicion = suspicions_.try_emplace(rumor.subject, Suspicion{now}).first->second;
    if (suspicion.accusers.size() > confirmations_wanted ||
        !suspicion.accusers.insert(rumor.origin).second)
      return;
    const double certainty =
        std::log(suspicion.accusers.size()) / std::log(confirmations_wanted + 1);
    const double factor = suspicion_max_factor - certainty * (suspicion_max_factor - 1);
    suspicion.deadline =
        suspicion.began + std::chrono::duration_cast<Duration>(factor * suspicion_min_);
    rumors_[rumor.subject] = {rumor};
  }

  void send(NodeId to, SwimMessage message) {
    if (to == environment_.self) return;
    std::vector<Queued*> freshest;
    for (auto& [node, queued] : rumors_) freshest.push_back(&queued);
    std::ranges::stable_sort(freshest, {}, &Queued::sends);
    freshest.resize(std::min(freshest.size(), rumors_per_datagram));
    for (Queued* queued : freshest) {
      message.rumors.push_back(queued->rumor);
      ++queued->sends;
    }
    std::erase_if(rumors_,
                  [this](const auto& entry) { return entry.second.sends >= sends_per_rumor_; });
    message.from = environment_.self;
    environment_.send(to, wire::encode(message));
  }

  Duration suspicion_min_{};
  int sends_per_rumor_ = 0;
  int awareness_ = 0;
  std::uint32_t sequence_ = 0;
  std::vector<std::uint32_t> incarnations_;
  std::optional<Probe> probe_;
  std::map<std::uint32_t, Relay> relays_;
  std::map<NodeId, Suspicion> suspicions_;
  std::map<NodeId, Queued> rumors_;
  Instant next_probe_;
  Instant next_gossip_;
};

}  // namespace

Rival::Factory swim_with_lifeguard(std::optional<Duration> suspicion_min) {
  return [suspicion_min](Rival::Environment environment) {
    return std::make_unique<Swim>(std::move(environment), suspicion_min);
  };
}

}  // namespace tocsin::sim
