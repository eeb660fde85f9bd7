#include "store/parity/transfer.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "store/parity/erasure_code.hpp"

namespace tocsin::store {
namespace {

auto writer_to(Shard& shard) {
  return [&shard](std::uint64_t offset, const Chains::Block& /*block*/, ByteView sum) {
    shard.block_checksums.overwrite(offset, sum);
    shard.buffer->write(offset, sum);
    return true;
  };
}

}  // namespace

Transfer::Transfer(const ServerContext& context, std::uint64_t id, const ShardKey& key,
                   const std::vector<NodeId>& holders, LoadedLayout source,
                   std::function<void(Outcome, std::string)> on_end)
    : context_(context),
      id_(id),
      key_(key),
      holders_(holders.begin(), holders.end()),
      source_(std::move(source)),
      on_end_(std::move(on_end)) {
  start_.start(Duration{});
}

void Transfer::on_eviction(NodeId node) {
  if (asked_ != node) return;
  asked_.reset();
  start_.start(Duration{});
}

void Transfer::ask_next() {
  for (; !holders_.empty(); holders_.pop_front()) {
    if (holders_.front() == context_.self || !context_.view.is_live(holders_.front())) continue;
    asked_ = holders_.front();
    holders_.pop_front();
    return context_.send(*asked_, Describe{id_, key_}, {});
  }
  do {
    while (rebuild_ && !rebuild_->informants.empty()) {
      const NodeId seat = rebuild_->informants.front();
      rebuild_->informants.pop_front();
      if (!context_.view.is_live(rebuild_->hosts.at(seat))) continue;
      asked_ = rebuild_->hosts.at(seat);
      return context_.send(*asked_, Describe{id_, key_, rebuild_->layout, seat}, {});
    }
  } while (plan_rebuild());
  end(Outcome::lost);
}

// Returns false if there is no layout that has not been tried. The committed one may be replaced
// during a rebuild, and its parity dropped.
bool Transfer::plan_rebuild() {
  const Layout& layout = source_.layout.id ? source_.layout : context_.watermarks().committed;
  const auto owner = layout.owners.node_of(key_.number);
  if (layout.version() != key_.version || !owner || (rebuild_ && rebuild_->layout == layout.id)) {
    return false;
  }
  Rebuild& rebuild =
      rebuild_.emplace(Rebuild{layout.id, *owner, ParitySets(layout).covering(*owner)});
  const auto add_seat = [&](NodeId seat) {
    const auto loaded = std::ranges::find(source_.seats, seat, &HostedSeat::seat);
    if (source_.layout.id && loaded == source_.seats.end()) return false;
    rebuild.hosts.emplace(seat, source_.layout.id ? loaded->host : seat);
    return true;
  };
  for (const ParitySet& set : rebuild.sets) {
    for (const Lane& lane : set.lanes) {
      if (lane.owner != *owner || source_.layout.id) add_seat(lane.owner);
    }
    for (const NodeId seat : set.holders) {
      if (!add_seat(seat) || std::ranges::count(rebuild.informants, seat) > 0) continue;
      const bool is_here = rebuild.hosts.at(seat) == context_.self;
      rebuild.informants.insert(is_here ? rebuild.informants.begin() : rebuild.informants.end(),
                                seat);
    }
  }
  return true;
}

void Transfer::on_description(NodeId from, const Description& answer) {
  if (asked_ != from) return;
  asked_.reset();
  if (!answer.info || answer.info->key != key_) return ask_next();
  try {
    shard_ = {};
    // The processes that will read the column's shards may not have their own memory yet.
    shard_ = {*answer.info,
              context_.buffers.take_for_restore(answer.info->size, answer.column_size)};
    shard_.block_checksums = BlockChecksums(shard_.info.size);
  } catch (const NoRoom& problem) {
    return end(Outcome::no_room, problem.what());
  }
  if (!rebuild_) return copy_from(from);
  rebuild_->informants.clear();
  rebuild_->column_offset = answer.column_offset;
  rebuild_from(0);
}

void Transfer::copy_from(NodeId holder) {
  const auto block_at = [this, holder](std::uint64_t offset) {
    return Chains::Block{
        static_cast<std::uint32_t>(std::min(block_size, shard_.info.size - offset)),
        {{holder, holder, Term::Kind::shard, key_.number, offset}}};
  };
  const auto on_checked = [this, holder](bool is_intact) {
    if (is_intact) return end(Outcome::arrived);
    context_.send(holder, Recheck{key_.version}, {});
    ask_next();
  };
  const auto on_end = [this, on_checked](std::optional<Chains::Break> broken) {
    broken ? ask_next() : check(on_checked);
  };
  task_ = context_.chains.start({.layout = {.version = key_.version},
                                 .end = shard_.info.size,
                                 .block_at = block_at,
                                 .on_sum = writer_to(shard_),
                                 .on_end = on_end});
}

void Transfer::rebuild_from(std::uint64_t offset) {
  rebuild_->began_at = offset;
  const Rebuild& rebuild = *rebuild_;
  const auto remains = [&](NodeId seat) {
    const auto host = rebuild.hosts.find(seat);
    return host != rebuild.hosts.end() && context_.view.is_live(host->second) &&
           seat != rebuild.suspect;
  };
  const auto is_here = [&](NodeId seat) { return rebuild.hosts.at(seat) == context_.self; };
  const auto solve = [&](const ParitySet& set, const std::set<NodeId>& left_out) {
    const auto serves = [&](NodeId seat) { return remains(seat) && !left_out.contains(seat); };
    return weights_of_lane(set, rebuild.owner, serves, is_here);
  };
  const auto give_up = [&] { rebuild.suspect ? try_next_suspect() : ask_next(); };
  std::vector<Weights> of_lanes;
  for (const ParitySet& set : rebuild.sets) {
    auto solved = solve(set, rebuild.damaged);
    if (!solved) solved = solve(set, {});
    if (!solved) return give_up();
    of_lanes.push_back(std::move(*solved));
  }
  std::map<std::uint64_t, Weights> of_gaps;
  for (const auto& [gap, seats] : rebuild.gaps) {
    if (gap < offset) continue;
    const auto [lane, unused] = position_in_lanes(rebuild.sets.size(), rebuild.column_offset + gap);
    auto solved = solve(rebuild.sets[lane], seats);
    if (!solved) return give_up();
    of_gaps.emplace(gap, std::move(*solved));
  }

  auto block_at = [this, &rebuild, of_lanes, of_gaps](std::uint64_t shard_offset) {
    const auto [lane, lane_offset] =
        position_in_lanes(rebuild.sets.size(), rebuild.column_offset + shard_offset);
    const ParitySet& set = rebuild.sets[lane];
    const auto gap = of_gaps.find(shard_offset);
    const Weights& weights = gap != of_gaps.end() ? gap->second : of_lanes[lane];
    Chains::Block block{static_cast<std::uint32_t>(
        std::min(block_size - lane_offset % block_size, shard_.info.size - shard_offset))};
    for (std::size_t index = 0; index < set.holders.size(); ++index) {
      const NodeId seat = set.holders[index];
      if (const std::uint8_t weight = weights.parity[index]) {
        block.terms.push_back(
            {rebuild.hosts.at(seat), seat, Term::Kind::parity, set.number, lane_offset, weight});
      }
    }
    for (std::size_t index = 0; index < set.lanes.size(); ++index) {
      const Lane& other = set.lanes[index];
      if (const std::uint8_t weight = weights.lanes[index]) {
        block.terms.push_back({rebuild.hosts.at(other.owner), other.owner, Term::Kind::column, 0,
                               offset_in_column(other, lane_offset), weight});
      }
    }
    return block;
  };
  task_ = context_.chains.start({.layout = rebuild.layout,
                                 .begin = offset,
                                 .end = shard_.info.size,
                                 .block_at = std::move(block_at),
                                 .on_sum = writer_to(shard_),
                                 .on_end = std::bind_front(&Transfer::on_rebuilt, this)});
}

void Transfer::on_rebuilt(std::optional<Chains::Break> broken) {
  Rebuild& rebuild = *rebuild_;
  if (broken) {
    if (broken->gap) {
      rebuild.gaps[*broken->gap].insert(broken->seat);
      rebuild.damaged.insert(broken->seat);
    } else {
      rebuild.hosts.erase(broken->seat);
    }
    // That node may have been the one with the damaged bytes, and have dropped them since.
    const bool had_suspect = std::exchange(rebuild.suspect, std::nullopt).has_value();
    rebuild.cleared.clear();
    return rebuild_from(had_suspect ? 0 : broken->done);
  }
  check(std::bind_front(&Transfer::on_rebuild_checked, this));
}

// Most units were hashed as they arrived. A small shard is not worth a thread.
void Transfer::check(const std::function<void(bool is_intact)>& done) {
  const auto checked = std::make_shared<std::pair<Shard, bool>>(shard_, false);
  const auto job = [checked] { checked->second = checked->first.check_arrival(); };
  const auto finish = lifetime_.guard([this, checked, done] {
    shard_ = std::move(checked->first);
    done(checked->second);
  });
  if (shard_.info.size > block_size) return context_.workers.run(job, finish);
  job();
  context_.loop.post(finish);
}

void Transfer::on_rebuild_checked(bool is_intact) {
  const Rebuild& rebuild = *rebuild_;
  // Its damage may be in what was kept from before the break.
  if (!is_intact && rebuild.began_at != 0) return rebuild_from(0);
  if (!is_intact) return try_next_suspect();
  if (rebuild.suspect) {
    context_.log_bad_copy(key_.version, fmt::format("node {} has damaged bytes, so shard {} was "
                                                    "rebuilt without it",
                                                    index_of(*rebuild.suspect), key_.number));
    context_.send(rebuild.hosts.at(*rebuild.suspect), Recheck{key_.version}, {});
  }
  end(Outcome::arrived);
}

void Transfer::try_next_suspect() {
  Rebuild& rebuild = *rebuild_;
  if (rebuild.suspect) rebuild.cleared.insert(*rebuild.suspect);
  const auto next = std::ranges::find_if(
      rebuild.hosts, [&](const auto& entry) { return !rebuild.cleared.contains(entry.first); });
  if (next == rebuild.hosts.end()) {
    context_.log_bad_copy(key_.version,
                          fmt::format("shard {} cannot be rebuilt without damage", key_.number));
    return ask_next();
  }
  rebuild.suspect = next->first;
  rebuild_from(0);
}

void Transfer::end(Outcome outcome, std::string reason) {
  if (outcome == Outcome::arrived) context_.holdings.add(std::move(shard_));
  std::exchange(on_end_, {})(outcome, std::move(reason));
}

}  // namespace tocsin::store
