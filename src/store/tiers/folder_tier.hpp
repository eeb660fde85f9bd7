// Keeps process images in the checkpoint folder, for a node that has no room for them.
//
// Each image is a file there, which a restore on any node can read. As many images as the spare
// memory holds are copied to that, and written while the ranks run (staged_image.hpp). The other
// ranks write their own, and stay parked meanwhile.
//
// The rest of the store sees an empty shard, which has only the file's size and checksum
// (`ShardInfo::is_in_folder`). That shard is published once the file is synced, and is then
// committed, flushed and found again like any other. So a version may have shards of both kinds,
// and no image is written twice (journal/folder-tier.md).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "store/context.hpp"
#include "store/disk/disk.hpp"
#include "store/tiers/image_files.hpp"
#include "store/tiers/staged_image.hpp"

namespace tocsin::store {

class FolderTier {
 public:
  // Called later. The reply has `failure_text` if the disk failed, or stalled for good.
  using Responder = std::function<void(Reply)>;

  FolderTier(const ServerContext& context, Disk& disk, Keepers& keepers)
      : context_(context),
        disk_(disk),
        keepers_(keepers),
        drafts_(ImageFiles::drafts_of(disk.user().job, context.self)) {}
  FolderTier(const FolderTier&) = delete;
  FolderTier& operator=(const FolderTier&) = delete;
  ~FolderTier();

  // These carry out the requests of the same names.
  void reserve(std::uint64_t ticket, const Reserve& request, const Responder& respond);
  void borrow(const Borrow& request, const Responder& respond);
  void publish(const Publish& request, const Responder& respond);
  void release(std::uint64_t ticket);
  void fetch(const ShardInfo& info, const Responder& respond);

  // Finds out whether the folder could take `bytes` of images, though it has had none so far.
  void try_room(std::uint64_t bytes, const std::function<void(bool fits)>& done);

  [[nodiscard]] bool has_reserved(std::uint64_t ticket) const { return tickets_.contains(ticket); }

  // Call it after any change to the watermarks, or to the disk's health.
  void advance();

 private:
  using Task = std::function<Reply(const ImageFiles& files, Disk::Access& access)>;

  struct Stage {
    std::shared_ptr<StagedImage> image;
    std::uint64_t size = 0;
    std::shared_ptr<Loan> loan;  // Until the copy begins.
    Version version;             // Once it is published.
  };

  [[nodiscard]] bool can_stage(std::uint64_t size) const;
  void stage(std::uint64_t ticket, std::uint64_t size, const Responder& respond);
  Disk::TaskId run(std::string_view purpose, Task task, Responder respond = nullptr);
  [[nodiscard]] bool is_given_up(const Version& version) const;
  void remove_useless();
  [[nodiscard]] std::uint64_t count_restored(const ShardInfo& info);

  const ServerContext& context_;
  Disk& disk_;
  Keepers& keepers_;
  std::string drafts_;  // The name of this node's subfolder.
  bool is_proved_shared_ = false;
  bool can_borrow_ = true;  // Until this host has turned out not to allow it.
  std::set<std::uint64_t> tickets_;
  std::map<std::uint64_t, Stage> stages_;  // By ticket.
  std::uint64_t node_image_bytes_ = 0;
  std::set<ShardKey> written_;  // By this node, and not yet removed.
  Stamp rollback_ = 0;
  std::map<std::uint32_t, std::uint64_t> restored_sizes_;  // By shard, in that rollback.
  std::tuple<Flush, Stamp, Flush> last_kept_;  // Watermarks::on_disk, aged_floor and flush_failure.
  Disk::TaskId removal_ = 0;
  std::map<std::uint64_t, Responder> unanswered_;
  std::uint64_t last_task_ = 0;
};

}  // namespace tocsin::store
