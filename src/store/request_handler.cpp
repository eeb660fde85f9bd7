#include "store/request_handler.hpp"

#include <fmt/format.h>

#include "base/overloaded.hpp"
#include "store/client.hpp"
#include "store/disk/salvage.hpp"
#include "store/files.hpp"
#include "store/wording.hpp"

namespace tocsin::store {
namespace {

// How long a reservation waits for a rebuild that has stopped getting on.
constexpr Duration layout_patience = 8s;
constexpr Duration room_check_interval = 4ms;
constexpr Duration room_patience = 8s;  // For a shard that a restore needs.
constexpr Duration refetch_interval = 100ms;
constexpr std::uint64_t list_size_max = 16 << 20;

std::string failure_of(const Watermarks& watermarks) {
  const SearchResult& result = watermarks.search_result;
  if (!result.has_loss() || !result.failure.empty()) return result.failure;
  if (std::string refusal = describe_refusal(result); !refusal.empty()) return refusal;
  return fmt::format(
      "checkpoint {} is lost: {} of its {} shards have no good copy in the memory of a live "
      "node{}{}",
      result.lost.label, result.lost_shards, result.lost.shard_count,
      watermarks.folder.empty() ? "" : ", or on disk", describe_way_forward(result));
}

}  // namespace

void RequestHandler::handle(Requester requester, Operation operation, Responder responder) {
  const Responder answer_now = std::bind_front(&RequestHandler::respond, this, responder);
  if (auto* plan = std::get_if<PlanShards>(&operation); plan != nullptr && !requester) {
    placer_.plan(std::move(*plan), answer_now);
  } else if (std::holds_alternative<Reserve>(operation)) {
    reserve_in_place({requester, std::move(operation), std::move(responder)});
  } else if (std::holds_alternative<Keep>(operation) && !requester) {
    keep({requester, std::move(operation), std::move(responder)});
  } else if (const auto* loan = std::get_if<Borrow>(&operation)) {
    answer_now(lent_.borrow(*loan));
  } else if (auto* shard = std::get_if<Publish>(&operation)) {
    if (!shard->summary.empty() && !requester) placer_.announce();
    if (folder_.has_reserved(shard->ticket)) return folder_.publish(*shard, answer_now);
    if (!lent_.has_reserved(shard->ticket)) return answer_now(publish(std::move(*shard)));
    lent_.publish(std::move(*shard));
    answer_now({});
  } else if (std::holds_alternative<StopWaiting>(operation)) {
    waiting_.remove_if([&](const Pending& pending) { return pending.requester == requester; });
  } else if (const auto* listing = std::get_if<List>(&operation);
             listing != nullptr && listing->node != context_.self) {
    if (!context_.view.is_live(listing->node)) return responder({});
    context_.send(listing->node, ForwardedList{++last_id_, *listing}, {});
    forwarded_.emplace(last_id_, Pending{requester, std::move(operation), std::move(responder)});
  } else {
    begin(operation);
    waiting_.push_back({requester, std::move(operation), std::move(responder)});
  }
}

void RequestHandler::advance() {
  // A search reads only the shards that are missing, so all damage must be found before it does.
  const Watermarks& watermarks = context_.watermarks();
  if (std::exchange(search_, watermarks.search.id) != watermarks.search.id &&
      watermarks.damaged == watermarks.committed.id) {
    recheck(watermarks.committed.version());
  }
  pace_.observe(Clock::now(), watermarks);
  folder_.advance();
  lent_.advance();
  placer_.advance();
  waiting_.remove_if([this](const Pending& pending) {
    // The shard may still be lent, and a restored rank needs the memory that a keeper holds.
    if (std::holds_alternative<Fetch>(pending.operation) && lent_.is_any_memory_lent())
      return false;
    if (fetch_from_folder(pending)) return true;
    if (awaits_room(pending)) return false;
    auto reply = std::holds_alternative<Reserve>(pending.operation) ? reserve(pending)
                                                                    : answer(pending.operation);
    if (reply) respond(pending.respond, std::move(*reply));
    return reply.has_value();
  });
}

void RequestHandler::on_close(ProcessId process) {
  waiting_.remove_if([&](const Pending& pending) { return pending.requester == process; });
  std::erase_if(reservations_,
                [&](const auto& entry) { return entry.second.requester == process; });
}

void RequestHandler::on_forwarded(NodeId from, const ForwardedList& request) {
  is_relied_on_ = true;
  Response response = list(request.list);
  response.request_id = request.id;
  response.status = context_.watermarks();
  context_.send(from, std::move(response), {});
}

void RequestHandler::on_response(Response response) {
  if (auto entry = forwarded_.extract(response.request_id)) {
    entry.mapped().respond({std::move(response)});
  }
}

void RequestHandler::on_eviction(NodeId node) {
  std::erase_if(forwarded_, [&](const auto& entry) {
    const bool is_void = std::get<List>(entry.second.operation).node == node;
    if (is_void) entry.second.respond({});
    return is_void;
  });
}

void RequestHandler::recheck(const Version& version) {
  for (const std::uint32_t number : numbers_in(context_.holdings.shards_of(version))) {
    recheck({version, number});
  }
}

void RequestHandler::recheck(const ShardKey& key) {
  if (!context_.holdings.drop_if_damaged(key)) return;
  context_.log_bad_copy(key.version, fmt::format("shard {} is damaged in memory", key.number));
}

// Damage must not pass to the next version, while the ranks still have the right bytes.
void RequestHandler::keep(const Pending& pending) {
  const auto [number, place] = std::get<Keep>(pending.operation);
  const Shard* held = context_.holdings.find({context_.watermarks().newest_safe(), number});
  if (held == nullptr || held->info.image().still_id == 0 || held->loan ||
      held->info.is_in_folder() != (place == Place::folder))
    return respond(pending.respond, {});
  if (place == Place::folder) {
    return folder_.keep(++last_id_, held->info,
                        std::bind_front(&RequestHandler::respond, this, pending.respond));
  }
  const auto shard = std::make_shared<std::optional<Shard>>(*held);
  const auto verify = [shard] {
    Shard& kept = **shard;
    if (kept.block_checksums.record_all(kept.bytes()) != kept.info.checksum && !kept.is_intact())
      shard->reset();
  };
  context_.workers.run(verify, [this, shard, pending] {
    if (!*shard) return respond(pending.respond, {});
    reservations_.emplace(++last_id_, Reservation{.buffer = (*shard)->buffer, .kept = *shard});
    respond(pending.respond, {{.ticket = last_id_, .shards = {(*shard)->info}}});
  });
}

void RequestHandler::reserve_in_place(Pending pending) {
  const Reserve request = std::get<Reserve>(pending.operation);
  const Responder answer_now = std::bind_front(&RequestHandler::respond, this, pending.respond);
  if (request.may_overflow && placer_.must_overflow(request.size)) {
    return folder_.check(request.size, [=, this](const Reply& reply) {
      reply.response.failure_text.empty() ? folder_.reserve(++last_id_, answer_now)
                                          : reserve_in_pool(pending);
    });
  }
  if (!request.place) return reserve_in_pool(std::move(pending));
  if (request.place == Place::folder) return folder_.reserve(++last_id_, answer_now);
  if (request.place == Place::lent) return answer_now(lent_.reserve(++last_id_, request.size));
  pending.respond = [answer_now, size_max = placer_.size_max_for(request.size)](Reply reply) {
    reply.response.size = size_max;
    answer_now(std::move(reply));
  };
  reserve_in_pool(std::move(pending));
}

void RequestHandler::reserve_in_pool(Pending pending) {
  if (auto reply = reserve(pending)) return respond(pending.respond, std::move(*reply));
  waiting_.push_back(std::move(pending));
}

// Returns whether the request was a Fetch that the folder is now going to answer.
bool RequestHandler::fetch_from_folder(const Pending& pending) {
  const auto* request = std::get_if<Fetch>(&pending.operation);
  const Shard* shard = request != nullptr ? context_.holdings.find(request->key) : nullptr;
  if (shard == nullptr || !shard->info.is_in_folder()) return false;
  folder_.fetch(shard->info, request->recheck,
                std::bind_front(&RequestHandler::respond, this, pending.respond));
  return true;
}

// Processes that have just been killed, or strangers, may hold the memory only for a moment.
bool RequestHandler::awaits_room(const Pending& pending) {
  const auto* request = std::get_if<Fetch>(&pending.operation);
  const std::optional<Instant> refused = request ? fetcher_.refusal_of(request->key) : std::nullopt;
  if (!refused || *refused > pending.since + room_patience) return false;
  if (Clock::now() >= *refused + refetch_interval) fetcher_.fetch(request->key, request->holders);
  reserve_timer_.start(refetch_interval);
  return true;
}

// After a restore, a node may hold shards for which it is not responsible. Which ones is known once
// the restored version has a layout among the nodes that remain.
std::optional<Reply> RequestHandler::reserve(const Pending& pending) {
  Reply reply = take_buffer(pending);
  const Watermarks& watermarks = context_.watermarks();
  const Version& safe = watermarks.newest_safe();
  if (reply.file || !safe || watermarks.is_searching()) return reply;
  const Layout& layout =
      watermarks.encoding.version() == safe ? watermarks.encoding : watermarks.committed;
  if (layout.version() == safe && layout.id.view == context_.view.number()) {
    return context_.holdings.drop_copies(layout, watermarks) ? take_buffer(pending)
                                                             : std::move(reply);
  }
  const Instant deadline = std::max(pending.since, pace_.last_progress()) + layout_patience;
  if (Clock::now() >= deadline || watermarks.memory_failure.flush.version >= safe ||
      watermarks.history.voids(safe))
    return reply;
  if (!reserve_timer_.running()) reserve_timer_.start(deadline);
  return std::nullopt;
}

Reply RequestHandler::take_buffer(const Pending& pending) {
  const auto& request = std::get<Reserve>(pending.operation);
  try {
    const BufferPointer buffer = request.is_list ? context_.buffers.take_for_list(request.size)
                                                 : context_.buffers.take(request.size);
    Reply reply{{.ticket = ++last_id_}, buffer->lend_for_writing()};
    if (request.place) context_.buffers.note_lent_for_image(*buffer);
    reservations_.emplace(last_id_, Reservation{pending.requester, buffer});
    return reply;
  } catch (const NoRoom& problem) {
    return {{.failure_text = placer_.explain(problem, request.size)}};
  }
}

Reply RequestHandler::publish(Publish request) {
  const auto entry = reservations_.extract(request.ticket);
  const Version& version = request.key.version;
  try {
    if (entry && entry.mapped().kept) request.size = entry.mapped().kept->info.size;
    if (entry && request.size > entry.mapped().buffer->bytes().size()) {
      context_.buffers.account_for_growth(*entry.mapped().buffer);
    }
  } catch (const NoRoom& problem) {
    return {{.failure_text = fmt::format("node {} cannot map a shard: {}", index_of(context_.self),
                                         problem.what())}};
  }
  if (version.shard_count > shard_count_max) {
    return {{.failure_text = fmt::format("a checkpoint has at most {} shards", shard_count_max)}};
  }
  if (!entry || request.size > entry.mapped().buffer->bytes().size() || !version ||
      version.stamp > INT64_MAX || request.key.number >= version.shard_count) {
    return {{.failure_text = "the shard does not match its reservation or its version"}};
  }
  Shard shard{{request.key, request.size, 0, std::move(request.summary)}, entry.mapped().buffer};
  if (const std::optional<Shard>& kept = entry.mapped().kept) {
    shard = *kept;
    shard.info.key = request.key;
  } else {
    shard.buffer->take_back();
  }
  context_.commit.merge({.published = version});
  context_.take_in(std::move(shard));
  return {};
}

Response RequestHandler::list(const List& request) const {
  if (request.absent.empty()) return {.shards = context_.holdings.list(), .lost = lost_shards()};
  return {.shards = context_.holdings.list_in_manifests(context_.watermarks().committed.id,
                                                        request.absent)};
}

void RequestHandler::begin(const Operation& operation) {
  CommitProtocol& commit = context_.commit;
  const Overloaded visitor{
      [&](const UseFolder& request) {
        // Other nodes may have other working directories. A node that has no rank yet must pick the
        // folder that its ranks will use, so a name relative to this node's directory stays
        // relative.
        disk_.use_folder(
            resolve_folder(request.as_given) == request.path ? request.as_given : request.path,
            true);
      },
      [&](const TouchSpilled&) {
        for (const auto& [ticket, reservation] : reservations_)
          reservation.buffer->touch_if_on_disk();
      },
      [&](const Release& request) {
        reservations_.erase(request.ticket);
        folder_.release(request.ticket);
        lent_.release(request.ticket);
      },
      [&](const Await& request) {
        if (request.level == StorageLevel::disk) commit.merge({.flush_requested = request.version});
        if (request.is_last) commit.merge({.last = request.version, .has_finished = true});
        const Flush& failed = commit.watermarks().flush_failure.flush;
        if (request.retries && failed.version == request.version)
          commit.merge({.retry_requested = failed});
      },
      [&](const Abandon& request) { commit.merge({.rollback = request.rollback}); },
      [&](const Settle& request) {
        is_relied_on_ = true;
        loader_.end_onlooking();
        commit.merge({.rollback = {request.next, commit.watermarks().resumed}});
      },
      [&](const List&) { is_relied_on_ = true; },
      [&](const RecordHistory&) { loader_.consent(); },
      [&](const Salvage&) { salvage(context_, disk_, [this] { has_salvaged_ = true; }); },
      [&](const NoteOutlived& note) {
        commit.merge(
            {.outlived_by_all = note.by_all, .outlived_by_any = note.by_any, .is_protected = true});
      },
      [&](const GiveUpAged& request) { commit.merge({.aged_floor = request.below}); },
      [&](const checkpoints::LeaveRequest& request) { commit.ask_to_leave(request); },
      [&](const RequestClaim& request) {
        commit.merge(request.is_for_world ? Watermarks{.world_requested = request.claim}
                                          : Watermarks{.claim_requested = request.claim});
      },
      [&](const LoadFromDisk& request) {
        commit.merge({.search = {request.search, request.accepts_older, request.accepts_none,
                                 request.undoes_files, request.wanted}});
      },
      [&](const Unload& request) {
        if (request.version >= commit.watermarks().newest_safe()) return;
        for (const std::uint32_t number : numbers_in(context_.holdings.shards_of(request.version)))
          context_.holdings.drop({request.version, number});
      },
      [&](const Fetch& request) {
        if (request.recheck) recheck(request.key);
        fetcher_.fetch(request.key, request.holders);
      },
      [](const auto&) {}};
  std::visit(visitor, operation);
}

std::optional<Reply> RequestHandler::answer(const Operation& operation) const {
  const Watermarks& watermarks = context_.watermarks();
  const auto status_if = [](bool is_ready) {
    return is_ready ? std::optional(Reply{}) : std::nullopt;
  };
  const Overloaded visitor{
      [&](const Await& request) { return answer_await(request); },
      [&](const Abandon& request) {
        return status_if(watermarks.rollback_settled >= request.rollback.next ||
                         !context_.holdings.has_abandoned(watermarks));
      },
      [&](const GetStatus&) { return std::optional(Reply{{.folder = disk_.folder()}}); },
      [&](const RequestClaim& request) {
        const Claim& granted =
            request.is_for_world ? watermarks.world_granted : watermarks.claim_granted;
        return status_if(granted.epoch >= request.claim.epoch);
      },
      [&](const RecordHistory&) -> std::optional<Reply> {
        if (watermarks.is_recording()) return std::nullopt;
        return Reply{{.failure_text = watermarks.history_recorded.failure}};
      },
      [&](const Salvage&) {
        return status_if(has_salvaged_ || (disk_.slowness() && disk_.slowness()->is_stalled));
      },
      [&](const Settle& request) { return answer_settle(request); },
      // What a search has loaded counts only once the search has begun its branch of the history.
      [&](const List& request) {
        return watermarks.is_searching() ? std::nullopt : std::optional(Reply{list(request)});
      },
      [&](const LoadFromDisk& request) { return answer_load(request); },
      [&](const Fetch& request) { return answer_fetch(request); },
      [&](const auto&) { return status_if(true); }};
  return std::visit(visitor, operation);
}

std::optional<Reply> RequestHandler::answer_await(const Await& request) const {
  const Watermarks& watermarks = context_.watermarks();
  const Version& version = request.version;
  const VersionState state = watermarks.state_of(version, request.level);
  if (state == VersionState::open && watermarks.lost_shard.flush.version != version)
    return std::nullopt;
  if (state == VersionState::confirmed && context_.holdings.has_lent_shards_of(version))
    return std::nullopt;
  const bool lacks_parity =
      request.level == StorageLevel::disk
          ? watermarks.writers.are_outdated(context_.view)
          : request.needs_parity && watermarks.in_memory.view < context_.view.number();
  if (state != VersionState::confirmed || !lacks_parity) return Reply{};
  const Layout& committed = watermarks.committed;
  if (committed.version() != version || watermarks.is_abandoned(version)) return Reply{};
  if (watermarks.memory_failure.flush.version == version)
    return Reply{{.failure_text = watermarks.memory_failure.reason}};
  const bool is_being_coded = watermarks.encoding.id.view >= context_.view.number();
  const DecisionId& orphaned = watermarks.without_heirs;
  if (!is_being_coded && orphaned.version == version && orphaned.view >= context_.view.number())
    return Reply{
        {.failure_text = "no node could rebuild the part of it that was lost. Save a new one"}};
  if (!is_being_coded &&
      (committed.id == watermarks.damaged ||
       !ParitySets(committed).can_restore(std::bind_front(&View::is_live, &context_.view)))) {
    return Reply{{.failure_text = "some of it was lost with a node. Save a new one"}};
  }
  return std::nullopt;
}

std::optional<Reply> RequestHandler::answer_settle(const Settle& request) const {
  const Watermarks& watermarks = context_.watermarks();
  if (watermarks.rollback_settled < request.next) return std::nullopt;
  const Version& version = watermarks.newest_safe();
  if (watermarks.history.voids(version)) {
    return Reply{{.failure_text = fmt::format(
                      "checkpoint {} is lost, and the job has gone back past it", version.label),
                  .version = version}};
  }
  // All nodes must answer alike, so what only this one has seen does not count. The root knows
  // whether the shards were rebuilt in time, or can be read from disk.
  const Layout& committed = watermarks.committed;
  if (version == committed.version() && (!version || committed.id != watermarks.damaged) &&
      ParitySets(committed).can_restore(std::bind_front(&View::is_live, &context_.view))) {
    return Reply{{.version = version}};
  }
  context_.commit.merge({.reload_requested = request.next});
  if (watermarks.reload_begun < request.next || watermarks.is_searching()) return std::nullopt;
  return Reply{{.failure_text = failure_of(watermarks), .version = version}};
}

std::optional<Reply> RequestHandler::answer_load(const LoadFromDisk& request) const {
  const SearchResult& result = context_.watermarks().search_result;
  if (result.search < request.search) return std::nullopt;
  return Reply{{.failure_text = failure_of(context_.watermarks()), .version = result.version}};
}

std::optional<Reply> RequestHandler::answer_fetch(const Fetch& request) const {
  const Shard* shard = context_.holdings.find(request.key);
  if (shard == nullptr) {
    if (fetcher_.is_fetching(request.key)) return std::nullopt;
    return Reply{{.failure_text = fetcher_.failure_of(request.key)}};
  }
  // The reader is about to take its memory, and a buffer that it has open can no longer be freed.
  if (context_.buffers.holds_too_much()) {
    reserve_timer_.start(room_check_interval);
    return std::nullopt;
  }
  // The images that have yet to come may be much smaller, so only those that are here count.
  if (context_.watermarks().is_short_of_memory &&
      context_.buffers.leaves_ranks_no_room(
          context_.holdings.estimate_memory_of(request.key.version, 0))) {
    return Reply{{.failure_text = fmt::format(
                      "node {} has no memory for the ranks that it is to run, beside their "
                      "checkpoint. More --spare-nodes would prevent this",
                      index_of(context_.self))}};
  }
  const ShardInfo& info = shard->info;
  // The agent maps lists on its main thread, which must never wait for a file server.
  if (info.summary.empty() && info.size < list_size_max && !info.original &&
      shard->buffer->place() == Buffer::Place::checkpoint_folder) {
    Reply reply{{.size = info.size, .checksum = info.checksum}, make_memory_file()};
    append(reply.file.get(), Bytes(shard->bytes().begin(), shard->bytes().end()), "share a list");
    return reply;
  }
  if (!info.original) {
    return Reply{{.size = info.size, .checksum = info.checksum}, shard->buffer->lend_for_reading()};
  }
  try {
    context_.holdings.expand(request.key, context_.buffers);
  } catch (const NoRoom& problem) {
    return Reply{{.failure_text = problem.on(context_.self)}};
  }
  return Reply{{.size = info.original->size, .checksum = info.original->checksum},
               shard->original->lend_for_reading()};
}

// Some of them may have been rebuilt elsewhere before their parity was lost.
ShardRanges RequestHandler::lost_shards() const {
  const Layout& committed = context_.watermarks().committed;
  ShardRanges failed = fetcher_.lost_shards(committed.version());
  if (committed.id.view == context_.view.number()) return failed;
  return unite(ParitySets(committed).lost_shards(std::bind_front(&View::is_live, &context_.view)),
               failed);
}

void RequestHandler::respond(const Responder& responder, Reply reply) const {
  reply.response.status = context_.watermarks();
  responder(std::move(reply));
}

}  // namespace tocsin::store
