#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/detector/heartbeat.hpp"
#include "protocol/detector/suspicion.hpp"
#include "protocol/settings.hpp"

namespace tocsin::protocol {

// The failure detector's state for one monitored peer: when its next heartbeat is due, when to
// probe it, and whether it is suspected.
class PeerMonitor {
 public:
  PeerMonitor(NodeId node, Instant due) : node_(node), due_(due), absent_from_(due) {}

  [[nodiscard]] NodeId node() const { return node_; }

  // The next heartbeat to this peer, with only `number` and `echo` filled in.
  [[nodiscard]] Heartbeat next_heartbeat();
  // Whether the heartbeat before this one is missing. Call it before `on_heartbeat`.
  [[nodiscard]] bool follows_gap(const Heartbeat& heartbeat) const {
    return heard_number_ != 0 && heartbeat.number > heard_number_ + 1;
  }
  // Whether the peer has heard us again since its last heartbeat. Call it before `on_heartbeat`.
  [[nodiscard]] bool has_new_echo(const Heartbeat& heartbeat) const {
    return heartbeat.echo > heard_echo_;
  }
  // False if the heartbeat is stale, because a later one has already arrived.
  [[nodiscard]] bool on_heartbeat(Instant now, const Heartbeat& heartbeat);
  // The peer is probing us, and has received none of our replies.
  [[nodiscard]] bool is_asking() const { return asking_since_.has_value(); }
  // That has lasted for `timing::late_after`.
  [[nodiscard]] bool is_deaf(Instant now) const;
  // A round trip has succeeded, and the next heartbeat is expected at `due`.
  void on_round_trip(Instant due);
  // The peer's heartbeats arrive, but ours do not reach it. It counts as overdue from `since`.
  void on_stale_echo(Instant since);
  void on_probe_result(Instant now, ProbeResult result);
  void set_delay(Duration delay) { delay_ = delay; }
  // For when this node was itself paused or cut off, so that the peer's silence proves nothing.
  // `discount` extends the timeouts by the time lost, and `restart` begins them again.
  void discount(Duration lost);
  void restart(Instant now);
  // After a pause of this node's own, which may have been of the whole job and of any length.
  void forget_absence(Instant now) { absent_from_ = std::max(absent_from_, now); }

  // Whether a probe of that kind is due. If so, the caller sends it.
  [[nodiscard]] bool take_probe(Instant now, Duration interval);
  [[nodiscard]] bool take_kernel_probe(Instant now);
  [[nodiscard]] Instant next_probe() const;

  // Negative while the next heartbeat is not due yet.
  [[nodiscard]] Duration overdue(Instant now) const { return now - due_; }
  [[nodiscard]] bool is_refused() const { return refused_; }
  // An early warning, for the event log and for detecting isolation. It leads to no eviction.
  [[nodiscard]] bool is_suspect(Instant now) const;
  // It has been silent for so long that a ballot must begin now to be ready for the suspicion.
  [[nodiscard]] bool nears_tolerance(Instant now, const Settings& settings) const;
  // The suspicion to report, if any. It times out `timing::answer_margin` after the pause
  // tolerance, or after the stall timeout if the peer's kernel accepts connections. If the kernel
  // refuses them, it times out at once.
  [[nodiscard]] std::optional<Suspicion> suspicion(Instant now, const Settings& settings) const;

 private:
  [[nodiscard]] Duration silence(Instant now) const {
    return now - std::max(due_, kernel_alive_until_);
  }
  [[nodiscard]] Absence absence(Instant now, const Settings& settings) const;

  NodeId node_;
  Instant due_;
  Instant absent_from_;  // As `due_` was after the last round trip.
  Duration delay_{};
  Instant probe_allowed_{};
  Instant kernel_probe_allowed_{};
  Instant kernel_alive_until_{};
  bool refused_ = false;
  bool has_answered_ = false;

  std::uint64_t sent_count_ = 0;
  std::uint64_t heard_number_ = 0;
  std::uint64_t heard_time_ = 0;
  std::uint64_t heard_echo_ = 0;
  std::optional<Instant> asking_since_;
  Instant last_heard_ = Instant::min();
};

}  // namespace tocsin::protocol
