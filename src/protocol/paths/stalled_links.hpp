#pragma once

#include <algorithm>
#include <map>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/paths/thresholds.hpp"

namespace tocsin::protocol {

// The peers to which some link of this node delivers nothing. There may be many links to one peer,
// and only the one that has been stalled longest is kept: several short stalls that overlap, as
// they do on a lossy network, must not add up to a long one.
class StalledLinks {
 public:
  struct Stall {
    Instant since;
    Instant last_report;
    Duration while_answering{};  // How much of it the peer has spent answering pings.
  };

  void report(Instant now, NodeId peer, Instant since) {
    Stall& stall = stalls_.try_emplace(peer, Stall{since, now}).first->second;
    // Reports of one stall give slightly different times, since each is delayed on its way here.
    if (since > stall.since + 1s) {
      // The longer stall has missed its report, so a later one takes its place without a gap.
      if (now - stall.last_report > 1500ms) stall = {since, now};
      return;
    }
    stall.since = std::min(stall.since, since);
    stall.last_report = now;
  }
  // Forgets the stalls that are no longer being reported.
  void expire(Instant now) {
    std::erase_if(stalls_, [now](const auto& entry) {
      return now - entry.second.last_report > thresholds::report_lifetime;
    });
  }

  [[nodiscard]] std::map<NodeId, Stall>& all() { return stalls_; }
  [[nodiscard]] const std::map<NodeId, Stall>& all() const { return stalls_; }

 private:
  std::map<NodeId, Stall> stalls_;
};

}  // namespace tocsin::protocol
