#include "store/parity/encoder.hpp"

#include <algorithm>
#include <set>

#include "base/phase_event.hpp"
#include "store/parity/column_survey.hpp"

namespace tocsin::store {
namespace {

// An owner that has dropped a damaged shard may rebuild it, or the root may issue another layout.
constexpr Duration retry_interval = 200ms;

}  // namespace

void Encoder::on_column(ColumnReady column) {
  context_.holdings.change_own_seat(column.manifest.layout, [&](Seat& seat) {
    const auto changes = std::make_shared<const ColumnChanges>(std::move(column.changes));
    if (seat.changes.emplace(column.manifest.owner, changes).second)
      seat.manifests.push_back(std::move(column.manifest));
  });
}

void Encoder::on_partner(const PartnerReady& notice) {
  context_.holdings.change_own_seat(notice.layout,
                                    [&](Seat& seat) { seat.ready_partners.insert(notice.set); });
}

void Encoder::on_damage(const ShardKey& key) const {
  if (!context_.holdings.drop_if_damaged(key)) return;
  if (key.version > context_.watermarks().committed.version())
    return context_.report_lost(key, "the disk of its --checkpoint-spill has damaged it");
  context_.log_bad_copy(key.version,
                        fmt::format("shard {} is damaged on the spill disk", key.number));
  context_.note_change();
}

void Encoder::advance() {
  const Watermarks& watermarks = context_.watermarks();
  const Layout& layout = watermarks.encoding;
  const bool is_wanted = layout.id && layout.id.view == context_.view.number() &&
                         !watermarks.is_abandoned(layout.version()) &&
                         !watermarks.is_obsolete(layout.id);
  if (!is_wanted || layout.id != layout_) stop();
  if (!is_wanted || (!layout_ && !begin(layout))) return;
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto pending = next++;
    if (pending->task == 0 && !retry_.running()) compute(pending);
  }
  if (!std::exchange(is_complete_, pending_.empty()) && is_complete_)
    context_.agent.log(phase_event("encoded"));
}

void Encoder::stop() {
  if (!layout_) return;
  for (const Pending& pending : pending_) context_.chains.cancel(pending.task);
  const auto closed = context_.holdings.gate().close();
  pending_.clear();
  layout_ = {};
  is_complete_ = false;
  retry_.stop();
}

bool Encoder::begin(const Layout& layout) {
  const NodeId self = context_.self;
  Manifest manifest{layout.id, self};
  for (const std::uint32_t number : numbers_in(layout.owners.shards_of(self))) {
    const Shard* shard = context_.holdings.find({layout.version(), number});
    if (shard == nullptr) return false;
    manifest.shards.push_back(shard->info);
  }
  // At the front, still segments keep their offsets, and so need not be sent again. Images come
  // next. Both are whole units, so each block's checksums are known without reading it.
  std::ranges::stable_sort(manifest.shards, {}, [](const ShardInfo& info) {
    return std::pair(info.image().still_id == 0, info.image().memory == 0);
  });
  if (!is_surveyed(layout, manifest)) return false;

  const ParitySets sets(layout);
  std::set<NodeId> holders;
  for (const ParitySet& set : sets.covering(self)) {
    holders.insert(set.holders.begin(), set.holders.end());
  }
  const ColumnReady column{std::move(manifest), *survey_};
  on_column(column);  // First, since a worker may be asked for the column at once.
  for (const NodeId holder : holders) context_.send(holder, column, {});

  context_.holdings.change_own_seat(layout.id, [&](Seat& own) {
    own.layout = layout;
    for (ParitySet& set : sets.held_by(self)) {
      if (std::ranges::count(own.parity, set.number, &Parity::set) == 0)
        pending_.push_back({std::move(set)});
    }
    layout_ = layout.id;
  });
  return true;
}

// The first call for a layout starts its survey.
bool Encoder::is_surveyed(const Layout& layout, const Manifest& manifest) {
  if (std::exchange(surveyed_for_, layout.id) == layout.id) return survey_.has_value();
  survey_.reset();
  survey_column(context_, layout, manifest, [this, id = layout.id](ColumnChanges changes) {
    if (surveyed_for_ == id) survey_ = std::move(changes);
    context_.note_change();
  });
  return false;
}

void Encoder::compute(Position pending) {
  if (!pending->plan && !prepare(*pending)) return;
  const ParitySet& set = pending->set;
  std::optional<Chains::HolderOfP> holder_of_p;
  if (seat().layout.is_coded) {
    if (!seat().ready_partners.contains(set.number)) return;
    if (set.holders[0] != context_.self) {
      holder_of_p = {set.holders[0], set.number};
    } else if (pending->parity.block_checksums.is_complete()) {
      return on_end(pending, std::nullopt);
    }
    // P is incomplete if this node dropped it for a rollback, and a later one has revived the
    // version. It then goes by a chain of its own.
  }
  const auto on_sum = [this, pending](std::uint64_t offset, const Chains::Block& block,
                                      std::span<std::byte> sum) {
    return store_block(pending->parity, block.base, offset, sum);
  };
  if (seat().layout.is_coded && !holder_of_p) pending->plan->give_up_base();
  pending->task =
      context_.chains.start({.layout = layout_,
                             .is_encoding = true,
                             .holder_of_p = holder_of_p,
                             .begin = pending->done,
                             .end = pending->parity.size,
                             .block_at = std::bind_front(&ParityPlan::block_at, &*pending->plan),
                             .on_sum = on_sum,
                             .on_end = std::bind_front(&Encoder::on_end, this, pending)});
}

// Gives a parity its plan and its buffer. Returns false if a lane is not ready, or room is lacking.
bool Encoder::prepare(Pending& pending) {
  const ParitySet& set = pending.set;
  const auto role = std::ranges::find(set.holders, context_.self) - set.holders.begin();
  std::optional<ParityPlan> plan = ParityPlan::make(seat(), set, role);
  if (!plan || context_.holdings.has_refused(layout_.version)) return false;
  const std::uint64_t size = plan->size();
  // Once the ranks are back, it will be known whether there is room.
  if (context_.buffers.would_crowd_out_ranks(size)) return false;
  try {
    BufferPointer buffer = context_.buffers.take(size);
    const auto closed = context_.holdings.gate().close();
    pending.parity = {set.number, size, 0, std::move(buffer), BlockChecksums(size)};
    pending.plan = std::move(plan);
  } catch (const NoRoom& problem) {
    context_.holdings.refuse(layout_.version, problem.what());
    return false;
  }
  if (seat().layout.is_coded && role == 0)
    context_.send(set.holders[1], PartnerReady{layout_, set.number}, {});
  return true;
}

bool Encoder::keep_p(const Gather& order, std::span<std::byte> sum) {
  const std::uint64_t offset = order.chain.offset;
  const auto pending = std::ranges::find_if(
      pending_, [&](const Pending& each) { return each.set.number == order.set; });
  return order.chain.layout == layout_ && pending != pending_.end() && offset % block_size == 0 &&
         offset < pending->parity.size &&
         sum.size() == std::min(block_size, pending->parity.size - offset) &&
         store_block(pending->parity, order.base, offset, sum);
}

// Returns false if the parity of `base` is gone or damaged.
bool Encoder::store_block(Parity& parity, const DecisionId& base, std::uint64_t offset,
                          std::span<std::byte> sum) const {
  const Term old{context_.self, context_.self, Term::Kind::parity, parity.set, offset};
  if (base && !context_.holdings.add_verified(base, old, sum)) return false;
  // After a break a block may arrive twice, and on two workers at once.
  if (parity.block_checksums.record(offset, sum)) parity.buffer->write(offset, sum);
  return true;
}

void Encoder::on_end(Position pending, std::optional<Chains::Break> broken) {
  if (broken) {
    pending->task = 0;
    pending->done = broken->done;
    // What is missing may be only the base.
    return pending->plan->give_up_base() ? context_.note_change() : retry_.start(retry_interval);
  }
  const ParitySet& set = pending->set;
  if (seat().layout.is_coded && set.holders[0] != context_.self)
    context_.send(set.holders[0], PartnerReady{layout_, set.number}, {});
  context_.holdings.change_own_seat(layout_, [&](Seat& own) {
    own.parity.push_back(std::move(pending->parity));
    pending_.erase(pending);
  });
  context_.note_change();
}

}  // namespace tocsin::store
