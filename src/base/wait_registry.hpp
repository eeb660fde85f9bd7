#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.hpp"

namespace tocsin {

enum class WaitKind : std::uint8_t { link, disk, program, majority, rank };

// The values of the key `for` in the event log and in the status.
inline constexpr std::array<std::string_view, 5> wait_kind_names{"link", "disk", "program",
                                                                 "majority", "rank"};
[[nodiscard]] inline std::string_view name_of(WaitKind kind) {
  return wait_kind_names.at(static_cast<std::size_t>(kind));
}

// What one node is waiting for, so that every long wait is reported. Code that may wait on
// something outside the process registers the wait for as long as it lasts. The agent tells the
// user once about each wait that has lasted `long_wait`. All calls are thread-safe.
class WaitRegistry {
 public:
  static constexpr Duration long_wait = 10s;
  // The extra time that an indirect wait leaves for its cause to be reported, by any node.
  static constexpr Duration indirect_grace = 2s;

  struct Entry {
    WaitKind kind = WaitKind::link;
    std::string what;  // Completes "Node 3 has waited 10 s for ...".
    Instant began;
    // The wait is for work that many nodes share, and a direct wait may name what holds that up.
    bool is_indirect = false;

    // Whether a direct wait of the kind `cause` would account for this one.
    [[nodiscard]] bool is_explained_by(WaitKind cause) const {
      return is_indirect &&
             (cause == kind || cause == WaitKind::link || cause == WaitKind::majority);
    }
  };

  struct Remover {
    std::uint64_t id;
    void operator()(WaitRegistry* registry) const { registry->remove(id); }
  };

  // Ends the wait when it is reset or destroyed, which must be before the registry is.
  using Registration = std::unique_ptr<WaitRegistry, Remover>;

  // A wait of kind `rank` is reported at once, since its caller applies a threshold of its own.
  // Waits that overlap and have the same `what` are reported as one.
  [[nodiscard]] Registration add(WaitKind kind, std::string what, Instant began = Clock::now());
  // Keeps the description of a wait current, without reporting it again. If the registration
  // is empty, a wait that has been reported and seemed to be over is listed again.
  void revise(Registration& registration, Entry entry);
  // The time during which a reported wait explains this one does not count.
  [[nodiscard]] Registration add_indirect(WaitKind kind, std::string what);

  // The waits that have become long since the last call.
  [[nodiscard]] std::vector<Entry> take_unreported(Instant now);
  // The waits that have been reported and still go on.
  [[nodiscard]] std::vector<Entry> reported() const;

 private:
  enum class State : std::uint8_t { brief, reported, duplicate };
  struct Record {
    Entry entry;
    State state = State::brief;
  };

  [[nodiscard]] Registration insert(Entry entry);
  void remove(std::uint64_t id);
  void restart_explained(Instant now);

  mutable std::mutex mutex_;
  std::map<std::uint64_t, Record> records_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tocsin
