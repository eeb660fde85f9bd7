#pragma once

#include <atomic>
#include <list>
#include <map>
#include <optional>

#include "store/disk/disk.hpp"
#include "store/disk/loader.hpp"
#include "store/pace.hpp"
#include "store/parity/fetcher.hpp"
#include "store/placement/placer.hpp"

namespace tocsin::store {

// Carries out the requests of store/requests.hpp, and keeps those that cannot be answered yet.
class RequestHandler {
 public:
  // Empty for the agent.
  using Requester = std::optional<ProcessId>;
  using Responder = std::function<void(Reply)>;

  RequestHandler(const ServerContext& context, Fetcher& fetcher, Loader& loader, Disk& disk,
                 Flusher& flusher)
      : context_(context), fetcher_(fetcher), loader_(loader), disk_(disk), flusher_(flusher) {}

  void handle(Requester requester, Operation operation, Responder respond);
  // Answers those that can now be answered. Call it after any change.
  void advance();
  void on_close(ProcessId process);

  void on_forwarded(NodeId from, const ForwardedList& request);
  void on_response(Response response);
  void on_eviction(NodeId node);
  // Drops this node's damaged shards of that version.
  void recheck(const Version& version);

  [[nodiscard]] FolderShards& folder_shards() { return folder_; }

  // May be called from any thread.
  [[nodiscard]] bool is_relied_on() const { return is_relied_on_; }

 private:
  struct Pending {
    Requester requester;
    Operation operation;
    Responder respond;
    Instant since = Clock::now();
  };
  struct Reservation {
    Requester requester;
    BufferPointer buffer;
    std::optional<Shard> kept;
  };

  void keep(const Pending& pending);
  void reserve_in_place(Pending pending);
  void reserve_in_pool(Pending pending);
  [[nodiscard]] bool awaits_room(const Pending& pending);
  [[nodiscard]] bool fetch_from_folder(const Pending& pending);
  [[nodiscard]] Reply take_buffer(const Pending& pending);
  [[nodiscard]] Reply publish(Publish request);
  [[nodiscard]] Response list(const List& request) const;
  void begin(const Operation& operation);
  void recheck(const ShardKey& key);

  // These are empty while the request has to wait.
  [[nodiscard]] std::optional<Reply> reserve(const Pending& pending);
  [[nodiscard]] std::optional<Reply> answer(const Operation& operation) const;
  [[nodiscard]] std::optional<Reply> answer_await(const Await& request) const;
  [[nodiscard]] std::optional<Reply> answer_settle(const Settle& request) const;
  [[nodiscard]] std::optional<Reply> answer_load(const LoadFromDisk& request) const;
  [[nodiscard]] std::optional<Reply> answer_fetch(const Fetch& request) const;
  [[nodiscard]] ShardRanges lost_shards() const;
  void respond(const Responder& responder, Reply reply) const;

  const ServerContext& context_;
  Fetcher& fetcher_;
  Loader& loader_;
  Disk& disk_;
  Flusher& flusher_;
  FolderShards folder_{context_, disk_};
  LentShards lent_{context_, flusher_, disk_.timeouts().outage};
  Placer placer_{context_, disk_, flusher_, folder_, lent_};
  std::list<Pending> waiting_;
  std::map<std::uint64_t, Pending> forwarded_;
  std::map<std::uint64_t, Reservation> reservations_;
  mutable Timer reserve_timer_{context_.loop, context_.note_change};
  Pace pace_;
  Stamp search_ = 0;
  bool has_salvaged_ = false;
  std::uint64_t last_id_ = 0;
  std::atomic<bool> is_relied_on_ = false;
};

}  // namespace tocsin::store
