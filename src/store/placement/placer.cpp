#include "store/placement/placer.hpp"

#include <fmt/format.h>

#include "store/wording.hpp"

namespace tocsin::store {
namespace {

// Less memory than this is not worth a line.
constexpr std::uint64_t announced_memory_min = 256 << 20;

}  // namespace

Footprint footprint_of(const Holdings& holdings, const Version& version) {
  Footprint footprint;
  for (const std::uint32_t number : numbers_in(holdings.shards_of(version))) {
    const Shard& shard = *holdings.find({version, number});
    const bool is_spilled = shard.buffer && shard.buffer->is_on_disk();
    (is_spilled ? footprint.spilled : footprint.in_memory) += shard.info.size;
    if (!shard.info.is_in_folder()) continue;
    footprint.in_folder += shard.info.original->size;
    footprint.shard_in_folder = number;
  }
  return footprint;
}

NodeRoom Placer::measure_room() const {
  const Watermarks& known = context_.watermarks();
  const auto [memory, disk] = context_.buffers.capacity(Margin::wide);
  const auto [most_memory, most_disk] = context_.buffers.capacity(Margin::narrow);
  NodeRoom room{.memory = memory,
                .disk = disk,
                .last_resort = most_memory + most_disk,
                .written_behind = behind_.bytes_written(),
                .node_count = context_.view.live().size(),
                .machines = known.committed.machines,
                .can_lend = lent_.is_reliable(),
                .has_folder = disk_.has_folder(),
                .loan_rate = lent_.rate(),
                .folder_rate = flusher_.rate()};
  const Version& old = known.newest_safe();
  for (const std::uint32_t number : numbers_in(known.committed.owners.shards_of(context_.self))) {
    const Shard* shard = context_.holdings.find({old, number});
    room.old_column += shard != nullptr && shard->buffer ? shard->buffer->bytes().size() : 0;
  }
  if (const Seat* seat = context_.holdings.find(known.committed.id, context_.self)) {
    for (const Parity& parity : seat->parity) room.old_parity += parity.buffer->bytes().size();
  }
  return room;
}

void Placer::plan(PlanShards request, const Responder& respond) {
  const Watermarks& known = context_.watermarks();
  for (PlannedShard& shard : request.next.shards) {
    if (shard.kind != PlannedShard::Kind::kept_on_node) continue;
    const Shard* kept = context_.holdings.find({known.newest_safe(), shard.number});
    if (kept == nullptr) shard.kind = PlannedShard::Kind::new_still;
    if (kept != nullptr && kept->info.is_in_folder())
      shard.kind = PlannedShard::Kind::kept_in_folder;
  }
  // Whatever has misled the plans may last, unless the job's nodes change.
  if (std::exchange(last_safe_, known.newest_safe()) != known.newest_safe()) setback_.on_version();
  if (const Version& failed = known.memory_failure.flush.version;
      failed > std::max(known.newest_safe(), parity_failure_.first)) {
    parity_failure_ = {failed, context_.view.number()};
    setback_.begin();
  }
  if (setback_.is_in_force() && parity_failure_.second == context_.view.number())
    request.next.column_max = 0;

  room_ = measure_room();
  plan_ = plan_shards(request.next, room_);
  if (!plan_.is_roomy && request.has_guessed_sizes)
    return respond({{.plan = plan_, .hindrance = Hindrance::guessed_sizes}});
  folder_problem_ = disk_.has_folder() ? "" : "the job has none";
  if (!plan_.is_roomy && known.committed.id.view == context_.view.number() && !known.is_searching())
    context_.holdings.drop_copies(known.committed, known);
  if (!room_.has_folder || (plan_.in_folder == 0 && (plan_.is_roomy || folder_.is_proved_shared())))
    return conclude(request, false, respond);
  std::uint64_t to_write =
      plan_.in_folder;  // A still segment that is there already is only linked.
  for (const PlannedShard& shard : request.next.shards) {
    if (shard.kind == PlannedShard::Kind::kept_in_folder)
      to_write -= std::min(to_write, shard.size);
  }
  folder_.check(to_write, [=, this](Reply reply) {
    folder_problem_ = reply.response.failure_text;
    room_ = measure_room();
    room_.has_folder = folder_problem_.empty();
    conclude(request, reply.response.is_for_folder, respond);
  });
}

void Placer::conclude(const PlanShards& request, bool is_folder_shared, const Responder& respond) {
  plan_ = plan_shards(request.next, room_);
  if (!plan_.fits && !std::exchange(room_.can_lend, true)) plan_ = plan_shards(request.next, room_);
  if (!plan_.fits) {
    const NoRoom problem(
        fmt::format("has no room for {}, which one copy and its parity need. It has {}",
                    describe_size(plan_.needed), describe_size(room_.last_resort)));
    std::uint64_t largest = 0;
    for (const PlannedShard& shard : request.next.shards) largest = std::max(largest, shard.size);
    return respond({{.failure_text = explain(problem, largest),
                     .plan = plan_,
                     .is_for_folder = is_folder_shared}});
  }
  // A flush keeps the buffers of its version. The ranks should run while it ends, and not be held.
  const std::uint64_t in_the_way = flusher_.bytes_held_below(
      plan_.lends ? Version{UINT64_MAX} : context_.watermarks().newest_safe());
  if (in_the_way > 0 && plan_.needed + in_the_way > room_.memory + room_.disk && request.can_wait)
    return respond({{.plan = plan_, .hindrance = Hindrance::flush}});

  behind_.on_planned(plan_);
  if (plan_.lends || plan_.gives_up_old || (plan_.in_folder > 0 && plan_.column > 0)) {
    context_.commit.merge({.is_short_of_memory = true});
    context_.buffers.narrow_margin();
  }
  if (plan_.in_folder > 0 && plan_.column == 0) context_.buffers.expect_only_lists();
  lent_.allow(plan_.growth_max);
  folder_.expect_column(plan_.column);
  respond({{.plan = plan_}});
}

// Memory that packed well may cease to, so even a small image can be far larger than was predicted.
// Half of the room for growth is shared out by size, and half equally.
std::uint64_t Placer::size_max_for(std::uint64_t size) const {
  constexpr std::uint64_t unchecked_growth = 2 << 20;
  const double share =
      static_cast<double>(size) / static_cast<double>(std::max(plan_.column, size + 1)) / 2 +
      0.5 / static_cast<double>(std::max<std::size_t>(plan_.places.size(), 1));
  return size + size / 64 + unchecked_growth +
         static_cast<std::uint64_t>(share * static_cast<double>(plan_.growth_max));
}

std::string Placer::explain(const NoRoom& problem, std::uint64_t shard_size) const {
  return fmt::format(
      "{}. Checkpoints need up to 2.5 times what a node's ranks save (4 times on "
      "under ten nodes, 6 on under four), and one rank saves {}. Give --checkpoint-spill a "
      "folder on the node's own disk, raise --checkpoint-memory, or use more nodes{}",
      problem.on(context_.self), describe_size(shard_size),
      folder_problem_.empty() ? ""
                              : ". A shared --checkpoint-dir would do too, but " + folder_problem_);
}

void Placer::announce() {
  if (plan_.places.empty()) return;
  const char* const place = plan_.in_folder > 0                             ? "folder"
                            : plan_.lends                                   ? "one_copy"
                            : plan_.gives_up_old                            ? "written_behind"
                            : plan_.needed > room_.memory && room_.disk > 0 ? "own_disk"
                                                                            : "memory";
  const bool is_trifle = announced_.empty() && plan_.in_folder == 0 && !plan_.lends &&
                         plan_.needed < announced_memory_min;
  if (std::exchange(announced_, place) == place) return;
  const bool is_repeat = has_written_behind_ && (plan_.lends || plan_.gives_up_old);
  has_written_behind_ |= plan_.gives_up_old;

  std::string text = describe();
  context_.agent.log({"checkpoint_tier", text, {{"tier", place}}});
  if (!is_trifle && !is_repeat && !context_.view.parent(context_.self))
    context_.agent.print(std::move(text));
}

std::string Placer::describe() const {
  const std::size_t self = index_of(context_.self);
  const std::string saved = describe_size(plan_.column + plan_.in_folder);
  if (plan_.column == 0) {
    return fmt::format(
        "checkpoints go straight to {}, to leave the memory to the ranks. For each, node {} pauses "
        "until it has written up to {}",
        disk_.folder(), self, saved);
  }
  const bool uses_disk = plan_.needed > room_.memory && room_.disk > 0;
  std::string text = fmt::format(
      "checkpoints are kept in memory{}. Node {} saves {}, and needs up to {}",
      uses_disk ? " and on the nodes' own disks" : "", self, saved, describe_size(plan_.needed));
  if (plan_.lends)
    text += ". It has room for only one copy, so it pauses until it has sent what has changed";
  if (plan_.gives_up_old)
    text +=
        ". It writes the last one to disk meanwhile, so it no longer pauses until it has sent the "
        "next";
  if (plan_.in_folder > 0)
    text += fmt::format(". {} overflow to {}", describe_size(plan_.in_folder), disk_.folder());
  if (plan_.lends && !room_.has_folder && !uses_disk)
    text += ". If the ranks may grow, give a shared --checkpoint-dir";
  return text;
}

}  // namespace tocsin::store
