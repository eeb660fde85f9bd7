#pragma once

#include <functional>
#include <memory>
#include <string>

#include "agent/checkpoint_server_host.hpp"
#include "base/lifetime.hpp"
#include "protocol/recovery/placement.hpp"

namespace tocsin::agent {

// The checkpoint server, as a protected job uses it. A handler is called later, on the agent's
// thread, unless its `caller` is gone. Its error is empty on success.
class ImageStore {
 public:
  struct Releaser {
    std::uint64_t ticket;
    void operator()(ImageStore* store) const { store->submit(store::Release{ticket}); }
  };
  // A file to write one shard into. Destroying it gives it back.
  struct Buffer {
    Descriptor file;
    std::unique_ptr<ImageStore, Releaser> reservation;
    std::shared_ptr<Descriptor> keeper_socket;  // If set, the process is to lend its memory.
    bool is_for_folder = false;                 // As in store::Response.
    // The most that may be written. Or the size of a still segment that is kept, with no file.
    std::uint64_t size = UINT64_MAX;
    std::uint64_t still_id = 0;
  };
  struct TrialEnder {
    void operator()(ImageStore* store) const { store->host_.server().end_room_trial(); }
  };
  // Keeps the disk that `try_room` has taken, until it is destroyed.
  using RoomTrial = std::unique_ptr<ImageStore, TrialEnder>;
  struct Shard {
    Descriptor file;
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
    bool is_in_folder = false;  // It was written there. Set even if this host cannot find it.
    bool is_lost = false;       // If it is in the folder: no other host would find it either.
  };
  using Handler = std::function<void(const std::string& error)>;
  using VersionHandler = std::function<void(const store::Version&, const std::string& error)>;

  ImageStore(EventLoop& loop, CheckpointServerHost& host) : loop_(loop), host_(host) {}

  void plan(const store::PlanShards& request, const Lifetime& caller,
            std::function<void(const store::Response&)> done);
  void reserve(const store::Reserve& request, const Lifetime& caller,
               std::function<void(Buffer, const std::string& error)> done);
  // See store::Keep. The buffer has no reservation if that fails.
  void keep(const store::Keep& request, const Lifetime& caller, std::function<void(Buffer)> done);
  // Follows the save of a process that has lent its memory.
  void borrow(const Buffer& buffer, std::uint64_t size, const Lifetime& caller,
              std::function<void(bool may_retry, const std::string& error)> done);
  void publish(Buffer buffer, const store::ShardKey& key, std::uint64_t size,
               const Lifetime& caller, Handler done, Bytes summary = {});
  // The handler is not called for a version that a rollback abandons. `on_lost_shard` is called
  // in its place if a node has lost an image of the version, which may then never be confirmed.
  void await(
      const store::Version& version, store::StorageLevel level, const Lifetime& caller,
      Handler done, Handler on_lost_shard = [](const std::string&) {});
  // Brings the version to disk, even if a flush of it has failed. `done` is called in any case.
  void flush(const store::Version& version, const Lifetime& caller, Handler done);
  // Abandons what is not committed, on every host, and gives the newest version that is.
  void settle(store::Stamp next, const Lifetime& caller, VersionHandler done);
  // Frees the versions below `next` that have not been committed, while the ranks run on. It does
  // nothing if the version with the stamp `needed` is among them, as one from the disk may be.
  void abandon_uncommitted(store::Stamp next, store::Stamp needed);
  void use_folder(const std::string& folder) { host_.server().use_folder(folder); }
  // Brings the newest version on disk into memory, if there is one.
  void load(const store::LoadFromDisk& search, const Lifetime& caller,
            std::function<void(const store::Response&)> done);
  void unload(const store::Version& version) { submit(store::Unload{version}); }
  // Gives the flushes that stay on disk when the newest version is there, oldest first.
  void list_kept(const Lifetime& caller, std::function<void(std::vector<store::Flush>)> done);
  // Makes the versions after the one that was loaded void, for every later job.
  void record_history(const Lifetime& caller, Handler done);
  void note_outlived(const store::NoteOutlived& note) { submit(note); }
  void close() { host_.server().close(); }
  void give_up_aged(store::Stamp below = UINT64_MAX) { submit(store::GiveUpAged{below}); }
  [[nodiscard]] store::Confirmed confirmed() const { return host_.confirmed(); }
  void ask_to_leave(const checkpoints::LeaveRequest& request) { submit(request); }
  void get_status(const Lifetime& caller, std::function<void(const store::Watermarks&)> done);
  // Whether the evicted nodes have taken more of the committed version than can be rebuilt.
  [[nodiscard]] bool has_lost_version() const { return host_.server().would_lose_version({}); }
  [[nodiscard]] bool has_spilled() const { return !host_.server().spill_folder().empty(); }
  [[nodiscard]] bool is_indispensable() const { return host_.server().is_indispensable(); }
  void expect_ranks(std::optional<std::size_t> count) { host_.server().expect_ranks(count); }
  // Has the images of lost ranks rebuilt where those ranks will run.
  void on_ranks_placed(const protocol::Placement& placement);
  [[nodiscard]] RoomTrial try_room(const checkpoints::Load& load, const Lifetime& caller,
                                   std::function<void(bool fits)> done);
  // `recheck` says that an earlier fetch gave a damaged copy.
  void fetch(const store::ShardKey& key, bool recheck, const Lifetime& caller,
             std::function<void(Shard, const std::string& error)> done);

 private:
  void submit(store::Operation operation, std::function<void(store::Reply&)> done = nullptr);

  EventLoop& loop_;
  CheckpointServerHost& host_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
