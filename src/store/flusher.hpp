#pragma once

#include "store/disk.hpp"

namespace tocsin::store {

// Does this node's part in flushes: writes its file, adds the commit record, and removes old
// folders.
class Flusher {
 public:
  Flusher(const ServerContext& context, Disk& disk) : context_(context), disk_(disk) {}

  // Starts what the watermarks require. Call it before the holdings drop a version.
  void advance();
  [[nodiscard]] FlushProgress progress() const;

 private:
  void begin(const StartedFlush& started);
  void complete_stage(const Flush& flush, FlushStage stage, const std::string& failure);
  void on_failure(const Flush& flush, const std::string& failure);

  const ServerContext& context_;
  Disk& disk_;
  FlushProgress progress_;
  Flush previous_;  // The last that may have left a file.
  Flush last_failed_;
  Flush last_on_disk_;
  Disk::TaskId write_task_ = 0;
  Disk::TaskId record_task_ = 0;
  Disk::TaskId cleanup_task_ = 0;
};

}  // namespace tocsin::store
