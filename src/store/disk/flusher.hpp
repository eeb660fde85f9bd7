#pragma once

#include "store/disk/disk.hpp"

namespace tocsin::store {

// The shards that this node owns in `layout`, in the order of its part. Empty if it lacks one.
[[nodiscard]] std::optional<std::vector<Shard>> own_column(const ServerContext& context,
                                                           const DecisionId& layout);

// Does this node's part in flushes: writes its file, adds the commit record, and removes old
// folders.
class Flusher {
 public:
  Flusher(const ServerContext& context, Disk& disk) : context_(context), disk_(disk) {}

  // Starts what the watermarks require. Call it before the holdings drop a version.
  void advance();
  [[nodiscard]] FlushProgress progress() const;
  // Whether this node's part is on its way to a disk that is not known to be slow.
  [[nodiscard]] bool is_writing() const { return is_writing_ && !disk_.slowness(); }

 private:
  void begin(const StartedFlush& started);
  // Returns whether the write was still queued, and so will never run.
  bool cancel_write();
  void record_commit(const checkpoints::PartCount& parts);
  void record_count_if_left_out(const checkpoints::PartCount& parts);
  void note_superseded(std::vector<FoundFlush> found);
  void report_if_filled(const Flush& flush, const std::string& failure) const;
  void complete_stage(const Flush& flush, FlushStage stage, const std::string& failure);
  void on_failure(const Flush& flush, const std::string& failure);

  const ServerContext& context_;
  Disk& disk_;
  FlushProgress progress_;
  Flush previous_;                // The last that may have left a file.
  std::vector<Flush> own_parts_;  // What this node has written, from the last confirmed flush on.
  Flush last_failed_;
  Flush last_settled_;
  Flush last_on_disk_;
  Stamp aged_floor_ = 0;
  bool is_writing_ = false;
  Disk::TaskId write_task_ = 0;
  Disk::TaskId record_task_ = 0;
  Disk::TaskId count_task_ = 0;
  Disk::TaskId cleanup_task_ = 0;
};

}  // namespace tocsin::store
