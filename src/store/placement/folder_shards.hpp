// Keeps the shards that overflow to the shared checkpoint folder.
//
// Each is a file there, which its rank writes, and which a restore on any node can read. The rest
// of the store sees an empty shard, which has only the file's size and checksum
// (`ShardInfo::is_in_folder`). That shard is published once the file is synced, and is then
// committed, flushed and found again like any other (journal/folder-tier.md).
//
// A still segment is written once. Each later version has a hard link to it, so a version's files
// can be removed without regard to any other. A flush reads the segment back, and sees to it that
// no other flushed version depends on the same file (journal/shard-plan.md).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "store/context.hpp"
#include "store/disk/disk.hpp"
#include "store/placement/image_files.hpp"

namespace tocsin::store {

class FolderShards {
 public:
  // Called later. The reply has `failure_text` if the disk failed, or stalled for good.
  using Responder = std::function<void(Reply)>;

  FolderShards(const ServerContext& context, Disk& disk)
      : context_(context),
        disk_(disk),
        drafts_(ImageFiles::drafts_of(disk.user().job, context.self)) {}
  FolderShards(const FolderShards&) = delete;
  FolderShards& operator=(const FolderShards&) = delete;
  ~FolderShards();

  // Finds out whether all nodes share the folder, and whether it has room for `bytes`. The reply
  // `is_for_folder` if they share it.
  void check(std::uint64_t bytes, const Responder& respond);
  [[nodiscard]] bool is_proved_shared() const { return is_proved_shared_; }
  // So much of the next version stays on this node.
  void expect_column(std::uint64_t bytes) { column_ = bytes; }

  // These carry out the requests of the same names.
  void reserve(std::uint64_t ticket, const Responder& respond);
  void keep(std::uint64_t ticket, const ShardInfo& kept, const Responder& respond);
  void publish(const Publish& request, const Responder& respond);
  void release(std::uint64_t ticket);
  void fetch(const ShardInfo& info, bool recheck, const Responder& respond);

  // No later version is to keep that still segment.
  void distrust(const ShardInfo& info) { distrusted_.insert(info.original->checksum); }

  [[nodiscard]] bool has_reserved(std::uint64_t ticket) const { return tickets_.contains(ticket); }

  // Call it after any change to the watermarks, or to the disk's health.
  void advance();

 private:
  using Task = std::function<Reply(const ImageFiles& files, Disk::Access& access)>;

  struct Sealed {
    ShardInfo info;
    bool is_kept = false;
    Responder respond;
  };

  void add_sealed();
  void fail(const ShardKey& key, const std::string& failure, const Responder& respond);
  Disk::TaskId run(std::string_view purpose, Task task, Responder respond = nullptr);
  [[nodiscard]] bool is_given_up(const Version& version) const;
  void remove_useless();
  [[nodiscard]] std::uint64_t count_restored(const ShardInfo& info);

  const ServerContext& context_;
  Disk& disk_;
  std::string drafts_;  // The name of this node's subfolder.
  bool is_proved_shared_ = false;
  std::uint64_t column_ = 0;
  std::map<std::uint64_t, std::optional<ShardInfo>> tickets_;  // With the segment, if it is kept.
  std::size_t sealing_count_ = 0;
  std::vector<Sealed> sealed_;  // These wait for the rest, so that their folder is synced once.
  std::set<std::uint64_t> distrusted_;  // By checksum.
  std::set<ShardKey> written_;          // By this node, and not yet removed.
  Stamp rollback_ = 0;
  std::map<std::uint32_t, std::uint64_t> restored_sizes_;  // By shard, in that rollback.
  std::tuple<Flush, Stamp, Flush> last_kept_;  // Watermarks::on_disk, aged_floor and flush_failure.
  Disk::TaskId removal_ = 0;
  std::map<std::uint64_t, Responder> unanswered_;
  std::uint64_t last_task_ = 0;
};

}  // namespace tocsin::store
