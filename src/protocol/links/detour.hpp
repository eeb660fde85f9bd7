#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tocsin::protocol {

// A third node that has lately passed on a datagram.
class RecentRelay {
 public:
  void set(Instant now, NodeId relay) {
    relay_ = relay;
    expiry_ = now + 2s;
  }
  [[nodiscard]] std::optional<NodeId> get(Instant now) const {
    return now < expiry_ ? std::optional(relay_) : std::nullopt;
  }

 private:
  NodeId relay_{};
  Instant expiry_ = Instant::min();
};

// Decides whether each datagram for one peer also needs copies that take a detour.
//
// Agents use fixed ports, so all datagrams between two of them take one route, and a network with a
// few dead routes disconnects some pairs permanently. One copy is then sent from a new port, which
// multipath routing hashes to another route. Another goes through a third node, as in SWIM's
// indirect probes and in Nifty (OSDI 2020). The direct copy is still sent, and the detours end when
// a direct copy arrives.
class Detour {
 public:
  // Something has been sent that the peer should answer.
  void expect_answer(Instant now) { unanswered_since_ = std::min(unanswered_since_, now); }

  // For each datagram from the peer that is not a duplicate. A congested route is late and loses
  // datagrams, but it is not dead, and copies would only add to its queue.
  void on_arrival(Instant now, bool by_detour, bool peer_wants_detour, Duration congestion) {
    if (!by_detour) trusted_until_ = now + direct_timeout + 2 * congestion;
    unanswered_since_ = by_detour ? now - direct_timeout : Instant::max();
    is_wanted_by_peer_ = peer_wants_detour;
  }

  // Perhaps only one third node reaches a peer, and only one way. So each end tells the other which
  // relay it hears through, and the other keeps to that.
  [[nodiscard]] RecentRelay& relay_from_peer() { return relay_from_peer_; }
  [[nodiscard]] RecentRelay& relay_to_peer() { return relay_to_peer_; }

  // Whether the direct route from the peer seems dead.
  [[nodiscard]] bool is_wanted_here(Instant now) const {
    return unanswered_since_ <= now - direct_timeout && now >= trusted_until_;
  }
  [[nodiscard]] bool is_needed(Instant now) const {
    return is_wanted_here(now) || is_wanted_by_peer_;
  }
  // Whether to send detour copies of the next datagram. A peer that has not answered detours either
  // is probably paused or cut off, so they thin out, to one a second.
  [[nodiscard]] bool take(Instant now) {
    if (!is_needed(now)) return false;
    const Duration silence = now - std::min(unanswered_since_, now);
    if (silence > 1s && now < last_taken_ + std::min<Duration>(silence / 4, 1s)) return false;
    last_taken_ = now;
    return true;
  }

 private:
  static constexpr Duration direct_timeout = 500ms;

  Instant unanswered_since_ = Instant::max();
  Instant trusted_until_ = Instant::min();
  Instant last_taken_ = Instant::min();
  bool is_wanted_by_peer_ = false;
  RecentRelay relay_from_peer_;
  RecentRelay relay_to_peer_;
};

}  // namespace tocsin::protocol
