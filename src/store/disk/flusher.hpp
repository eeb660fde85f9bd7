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
  // `on_unreadable` is told of a still segment in the folder that a flush could not copy.
  Flusher(const ServerContext& context, Disk& disk,
          std::function<void(const ShardInfo&)> on_unreadable)
      : context_(context), disk_(disk), on_unreadable_(std::move(on_unreadable)) {}

  // Starts what the watermarks require. Call it before the holdings drop a version.
  void advance();
  [[nodiscard]] FlushProgress progress() const;
  // Whether this node's part is on its way to a disk that is not known to be slow.
  [[nodiscard]] bool is_writing() const { return is_writing_ && !disk_.slowness(); }
  // The size of the buffers that a write keeps, if its version is older than that.
  [[nodiscard]] std::uint64_t bytes_held_below(const Version& version) const {
    return is_writing_ && progress_.flush.version < version ? bytes_held_ : 0;
  }
  // Of the last write, in bytes a second. It is 0 before the first.
  [[nodiscard]] double rate() const { return rate_; }
  // Stops the write of a version that has been replaced, since parked ranks wait for its memory.
  // The root then begins a flush of the newer version.
  void give_way();

 private:
  // Shared with the task that writes.
  struct Signals {
    std::atomic<bool> must_give_way = false;
    // No parity covers a still segment in the folder, so the flush cannot go round this node.
    std::atomic<bool> is_indispensable = false;
  };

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
  std::function<void(const ShardInfo&)> on_unreadable_;
  std::shared_ptr<Signals> signals_ = std::make_shared<Signals>();
  std::uint64_t bytes_held_ = 0;
  double rate_ = 0;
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
