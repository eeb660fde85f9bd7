#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::protocol {

// A host's own statement that it should be given no more ranks, whatever the reason.
struct Exclusion {
  NodeId host{};
  std::uint64_t sequence = 0;  // Above that of every exclusion that the host knew of.
  std::int64_t time_ns = 0;
  std::string cause;
  std::vector<std::uint32_t> ranks;  // Those that died there or could not start. Sorted.
  std::int64_t checkpoint = 0;       // The newest confirmed checkpoint at that time.
  std::uint8_t halvings = 0;         // See Exclusions.

  static auto fields(auto& self) {
    return std::tie(self.host, self.sequence, self.time_ns, self.cause, self.ranks, self.checkpoint,
                    self.halvings);
  }
};

// The latest statement of each live host, and which of them are in force.
//
// An excluded host is not evicted: it votes, and keeps its checkpoint copies and its live ranks. At
// least half of the live hosts stay in use. Beyond that only the newest statements count, since an
// old one may have been due to chance. So a wrong exclusion can slow a job, but cannot end it.
//
// A host may ask to halve the number that stay in use again. The most that any has asked for
// counts.
class Exclusions {
 public:
  explicit Exclusions(std::size_t live_hosts) : live_hosts_(live_hosts) {}

  // The result does not depend on the order in which statements arrive.
  void add(Exclusion exclusion);
  void on_eviction(NodeId host);
  void on_admission() { ++live_hosts_; }

  // Newest first.
  [[nodiscard]] std::vector<const Exclusion*> in_force() const;
  [[nodiscard]] const Exclusion* in_force_for(NodeId host) const;
  [[nodiscard]] const Exclusion* stated_by(NodeId host) const;
  [[nodiscard]] std::size_t count_max() const;
  [[nodiscard]] std::uint8_t halvings() const;
  [[nodiscard]] std::size_t live_hosts() const { return live_hosts_; }
  [[nodiscard]] std::uint64_t next_sequence() const { return latest_sequence_ + 1; }

 private:
  std::size_t live_hosts_;
  std::map<NodeId, Exclusion> stated_;
  std::uint64_t latest_sequence_ = 0;
};

}  // namespace tocsin::protocol
