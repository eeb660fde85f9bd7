#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tocsin::board {

// What keeps a process inside an MPI call.
struct BlockedCall {
  enum class Kind : std::uint8_t {
    other,  // Usually waiting for the agents: in an agreement or in MPI_Finalize.
    send,
    receive,
    collective,
  };

  Kind kind = Kind::other;
  std::vector<ProcessId> peers;  // Some of the processes that it waits for. May be empty.
  std::uint64_t milliseconds = 0;

  static auto fields(auto& self) { return std::tie(self.kind, self.peers, self.milliseconds); }
};

// Where a process publishes a long wait, for `tocsin status`, the no-progress warning and the
// choice of paths to test. A reader may safely see a mix of two writes.
class BlockedCallRecord {
 public:
  static constexpr std::size_t peers_max = 8;
  // A blocked process rewrites the record every second, unless it is stopped or in a debugger.
  static constexpr Duration lifetime = 3s;

  void write(const BlockedCall& call, Instant now) {
    const std::size_t count = std::min(call.peers.size(), peers_max);
    std::copy_n(call.peers.begin(), count, peers_.begin());
    peer_count_ = static_cast<std::uint8_t>(count);
    kind_ = call.kind;
    began_ = now - std::chrono::milliseconds(call.milliseconds);
    expires_ = now + lifetime;
  }
  void erase() { expires_ = Instant(); }

  [[nodiscard]] std::optional<BlockedCall> read(Instant now) const {
    if (expires_.load() < now) return std::nullopt;
    const std::size_t count = std::min<std::size_t>(peer_count_, peers_max);
    return BlockedCall{kind_,
                       {peers_.begin(), peers_.begin() + count},
                       static_cast<std::uint64_t>(std::max(now - began_.load(), Duration()) / 1ms)};
  }

 private:
  std::atomic<Instant> expires_;
  std::atomic<Instant> began_;
  std::atomic<BlockedCall::Kind> kind_;
  std::atomic<std::uint8_t> peer_count_;
  std::array<std::atomic<ProcessId>, peers_max> peers_;
};

}  // namespace tocsin::board
