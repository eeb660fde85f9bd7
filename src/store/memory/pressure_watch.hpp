#pragma once

#include "store/context.hpp"

namespace tocsin::store {

// Gives memory back when the node runs short of it, as when ranks grow after a checkpoint.
class PressureWatch {
 public:
  explicit PressureWatch(const ServerContext& context) : context_(context) {}

  // Call it after the pool may have grown. A node with small checkpoints is never woken.
  void advance();

 private:
  void check();

  const ServerContext& context_;
  Timer timer_{context_.loop, [this] { check(); }};
};

}  // namespace tocsin::store
