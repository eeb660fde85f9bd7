#pragma once

#include <atomic>
#include <thread>

#include "store/context.hpp"

namespace tocsin::store {

// Has the pool make room when the node runs short of memory, as when ranks grow after a checkpoint,
// and applies the brake (board/brake.hpp) while they could outrun that. It has a thread of its own,
// which waits for no disk, and which a node with small checkpoints never starts.
class PressureWatch {
 public:
  explicit PressureWatch(const ServerContext& context) : context_(context) {}

  // Call it after the pool may have grown.
  void advance();

 private:
  void watch(const std::stop_token& stop);

  const ServerContext& context_;
  std::atomic<bool> is_watching_ = false;
  std::jthread thread_;
};

}  // namespace tocsin::store
