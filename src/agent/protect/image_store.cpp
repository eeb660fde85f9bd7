#include "agent/protect/image_store.hpp"

#include "agent/protect/roster.hpp"

namespace tocsin::agent {

using store::Reply;

void ImageStore::plan(const store::PlanShards& request, const Lifetime& caller,
                      std::function<void(const store::Response&)> done) {
  submit(request, [done = caller.guard(std::move(done))](Reply& reply) { done(reply.response); });
}

void ImageStore::reserve(const store::Reserve& request, const Lifetime& caller,
                         std::function<void(Buffer, const std::string&)> done) {
  submit(request, [this, done = caller.guard(std::move(done))](Reply& reply) {
    if (!reply.file)
      return done(Buffer{.is_for_folder = reply.response.is_for_folder},
                  reply.response.failure_text);
    done(Buffer{std::move(reply.file),
                {this, Releaser{reply.response.ticket}},
                std::move(reply.response.keeper_socket),
                reply.response.is_for_folder,
                reply.response.size > 0 ? reply.response.size : UINT64_MAX},
         "");
  });
}

void ImageStore::keep(const store::Keep& request, const Lifetime& caller,
                      std::function<void(Buffer)> done) {
  submit(request, [this, done = caller.guard(std::move(done))](Reply& reply) {
    if (reply.response.shards.empty()) return done(Buffer{});
    const store::ShardInfo& info = reply.response.shards[0];
    done(Buffer{.reservation = {this, Releaser{reply.response.ticket}},
                .size = info.original ? info.original->size : info.size,
                .still_id = info.image().still_id});
  });
}

void ImageStore::borrow(const Buffer& buffer, std::uint64_t size, const Lifetime& caller,
                        std::function<void(bool, const std::string&)> done) {
  submit(store::Borrow{buffer.reservation.get_deleter().ticket, size},
         [done = caller.guard(std::move(done))](Reply& reply) {
           done(reply.response.may_retry, reply.response.failure_text);
         });
}

void ImageStore::publish(Buffer buffer, const store::ShardKey& key, std::uint64_t size,
                         const Lifetime& caller, Handler done, Bytes summary) {
  const std::uint64_t ticket = buffer.reservation.get_deleter().ticket;
  std::ignore = buffer.reservation.release();
  buffer.file.reset();
  submit(
      store::Publish{ticket, key, size, std::move(summary)},
      [done = caller.guard(std::move(done))](Reply& reply) { done(reply.response.failure_text); });
}

void ImageStore::await(const store::Version& version, store::StorageLevel level,
                       const Lifetime& caller, Handler done, Handler on_lost_shard) {
  submit(store::Await{version, level},
         [=, done = caller.guard(std::move(done)),
          on_lost_shard = caller.guard(std::move(on_lost_shard))](Reply& reply) {
           const store::Watermarks& status = reply.response.status;
           const store::VersionState state = status.state_of(version, level);
           if (state == store::VersionState::confirmed) done("");
           if (state == store::VersionState::failed) done(status.failure_of(version));
           if (state == store::VersionState::open) on_lost_shard(status.lost_shard.reason);
         });
}

void ImageStore::flush(const store::Version& version, const Lifetime& caller, Handler done) {
  submit(store::Await{.version = version, .level = store::StorageLevel::disk, .retries = true},
         [version, done = caller.guard(std::move(done))](Reply& reply) {
           const store::Watermarks& status = reply.response.status;
           const bool has_failed =
               status.state_of(version, store::StorageLevel::disk) == store::VersionState::failed;
           done(has_failed ? status.failure_of(version) : reply.response.failure_text);
         });
}

void ImageStore::settle(store::Stamp next, const Lifetime& caller, VersionHandler done) {
  submit(store::Settle{next}, [done = caller.guard(std::move(done))](Reply& reply) {
    done(reply.response.version, reply.response.failure_text);
  });
}

void ImageStore::abandon_uncommitted(store::Stamp next, store::Stamp needed) {
  if (const store::Version committed = confirmed().committed; committed.stamp >= needed)
    submit(store::Abandon{{next, committed}}, nullptr);
}

void ImageStore::load(const store::LoadFromDisk& search, const Lifetime& caller,
                      std::function<void(const store::Response&)> done) {
  submit(search, [done = caller.guard(std::move(done))](Reply& reply) { done(reply.response); });
}

void ImageStore::list_kept(const Lifetime& caller,
                           std::function<void(std::vector<store::Flush>)> done) {
  submit(store::GetStatus{}, [done = caller.guard(std::move(done))](Reply& reply) {
    const store::Watermarks& status = reply.response.status;
    std::vector<store::Flush> kept = status.kept_flushes();
    if (status.newest_on_disk()) kept.push_back(status.newest_on_disk());
    done(std::move(kept));
  });
}

void ImageStore::record_history(const Lifetime& caller, Handler done) {
  submit(store::RecordHistory{}, [done = caller.guard(std::move(done))](Reply& reply) {
    done(reply.response.failure_text);
  });
}

void ImageStore::get_status(const Lifetime& caller,
                            std::function<void(const store::Watermarks&)> done) {
  submit(store::GetStatus{},
         [done = caller.guard(std::move(done))](Reply& reply) { done(reply.response.status); });
}

void ImageStore::on_ranks_placed(const protocol::Placement& placement) {
  const Roster world{placement.blocks().back().first_rank + placement.blocks().back().count};
  std::vector<checkpoints::Bequest> images;
  for (const auto& [node, host, first, count] : placement.blocks()) {
    if (count == 0) continue;
    images.push_back({{first, first + count - 1}, host});
    images.push_back(
        {{world.still_shard_of(first), world.still_shard_of(first + count - 1)}, host});
  }
  host_.server().on_ranks_placed(std::move(images));
}

ImageStore::RoomTrial ImageStore::try_room(const checkpoints::Load& load, const Lifetime& caller,
                                           std::function<void(bool)> done) {
  host_.server().try_room(load, [&loop = loop_, done = caller.guard(std::move(done))](bool fits) {
    loop.post([done, fits] { done(fits); });
  });
  return RoomTrial(this);
}

void ImageStore::fetch(const store::ShardKey& key, bool recheck, const Lifetime& caller,
                       std::function<void(Shard, const std::string&)> done) {
  submit(store::Fetch{key, recheck}, [done = caller.guard(std::move(done))](Reply& reply) {
    const store::Response& response = reply.response;
    done(Shard{std::move(reply.file), response.size, response.checksum, response.is_for_folder,
               !response.may_retry},
         response.failure_text);
  });
}

// The server outlives this object, and replies on a thread of its own.
void ImageStore::submit(store::Operation operation, std::function<void(Reply&)> done) {
  auto on_loop = lifetime_.guard([done = std::move(done)](Reply& reply) {
    if (done) done(reply);
  });
  host_.server().submit(std::move(operation), [&loop = loop_, on_loop](Reply reply) {
    loop.post([on_loop, held = std::make_shared<Reply>(std::move(reply))] { on_loop(*held); });
  });
}

}  // namespace tocsin::agent
