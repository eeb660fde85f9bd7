// Requests that a process leaves on the board, and that its agent reads only when it needs them.
//
// Creating and freeing a communicator takes three requests from every member, none of which has a
// reply. On the channel, each would cost the process and the agent a system call, and the agent
// would take some rank's core (journal/communicator-creation.md).
//
// The agent reads these before each request on the channel, so none is seen late. While one of the
// same kinds waits on the channel, the ring takes no more, so none overtakes that. A process writes
// a cell, and then stores `written_`. The agent loads that, reads the cell, and then stores
// `read_`. So a kill tears no request.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/copy_bytes.hpp"

namespace tocsin::board {

class DeferredRequests {
 public:
  // For the process. Returns false if there is no room.
  [[nodiscard]] bool push(ByteView encoded) {
    const std::uint32_t written = written_.load(std::memory_order_relaxed);
    Cell& cell = cells_[written % cells_.size()];
    if (bypassing_ != 0) return false;
    if (written - read_ >= cells_.size() || encoded.size() > cell.bytes.size()) return false;
    cell.size = static_cast<std::uint8_t>(encoded.size());
    copy_bytes(encoded, cell.bytes.data());
    written_ = written + 1;
    return true;
  }

  // Call it before such a request is sent on the channel.
  void begin_bypass() { ++bypassing_; }

  // These are for the agent.
  void end_bypass() { --bypassing_; }
  [[nodiscard]] bool empty() const { return written_ == read_; }
  [[nodiscard]] std::optional<Bytes> pop() {
    const std::uint32_t read = read_.load(std::memory_order_relaxed);
    // A stray write by the program may have changed anything here.
    if (empty() || written_ - read > cells_.size()) return std::nullopt;
    const Cell& cell = cells_[read % cells_.size()];
    Bytes encoded(cell.bytes.begin(), cell.bytes.begin() + cell.size % sizeof(Cell));
    read_ = read + 1;
    return encoded;
  }
  void clear() {
    read_ = written_.load();
    bypassing_ = 0;
  }

  static constexpr std::size_t capacity = 128;

 private:
  struct Cell {
    std::uint8_t size;
    std::array<std::byte, 31> bytes;
  };

  alignas(64) std::atomic<std::uint32_t> written_;
  std::atomic<std::uint32_t> read_;
  std::atomic<std::uint32_t> bypassing_;
  std::array<Cell, capacity> cells_;
};

}  // namespace tocsin::board
