#include "sim/checkpoints/model_store.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/wire.hpp"

namespace tocsin::sim {
namespace {

template <typename Message>
Message over_the_wire(const Message& message) {
  Message decoded = wire::decode<Message>(wire::encode(message)).value();
  TOCSIN_ASSERT(decoded.is_valid());
  return decoded;
}

}  // namespace

FoundFlush ModelDisk::examine(const Flush& flush) const {
  const auto& folder = folders.at(flush);
  FoundFlush found{
      flush, folder.is_committed, {}, folder.parts_written, folder.is_salvaged, folder.uncounted};
  for (const auto& [seat, layout] : folder.parts) {
    const auto index = static_cast<std::uint32_t>(seat);
    append(found.seats, {index, index});
  }
  return found;
}

ModelStore::ModelStore(StoreWorld& world, NodeId self, std::size_t node_count, ModelDisk& disk)
    : world_(world),
      self_(self),
      disk_(disk),
      clock_error_(world.random.up_to(10s).count()),
      view_(node_count) {}

void ModelStore::on_eviction(NodeId node) {
  view_.evict(node);
  step();
}

void ModelStore::publish(const ShardKey& key) {
  if (watermarks().comes_too_late(key.version)) return step();
  shards_.insert(key);
  if (keeps_one_copy_) {
    commit_.merge({.is_short_of_memory = true});
    lent_.emplace(key, false);
  }
  step();
}

void ModelStore::request(const Watermarks& change) {
  commit_.merge(change);
  step();
}

void ModelStore::ask_to_leave(std::uint32_t wave_size) {
  // Any will do, since the root must not rely on them.
  const auto first = static_cast<std::uint32_t>(world_.random.below(world_.stores.size()));
  leave_request_.bequests = {{{first, first + 1}, world_.random.pick(view_.live())}};
  if (leave_request_.set_wave_size(wave_size)) commit_.ask_to_leave(leave_request_);
  step();
}

void ModelStore::consent() {
  later([this] { search_.history_accepted = watermarks().history.revision; });
}

void ModelStore::salvage() {
  const DecisionId& confirmed = watermarks().in_memory;
  if (!parity_.contains(confirmed) || !hosts(layouts_.at(confirmed), self_)) return;
  ModelDisk::Folder& folder = disk_.folders[salvage_of(confirmed)];
  folder.parts[self_] = layouts_.at(confirmed);
  folder.is_salvaged = true;
}

bool ModelStore::has_column(const Layout& layout, NodeId seat) const {
  return std::ranges::all_of(numbers_in(layout.owners.shards_of(seat)), [&](std::uint32_t number) {
    return shards_.contains({layout.version(), number});
  });
}

bool ModelStore::hosts(const Layout& layout, NodeId seat) const {
  return has_column(layout, seat) && ((seat == self_ && parity_.contains(layout.id)) ||
                                      loaded_parity_.contains({layout.id, seat}));
}

void ModelStore::later(std::function<void()> action) {
  world_.scheduler.after(world_.draw_delay(), [this, action = std::move(action)] {
    if (has_crashed_) return;
    action();
    step();
  });
}

// In order, as over a stream. What a node sent before it crashed may still arrive.
void ModelStore::send(NodeId to, std::function<void(ModelStore&)> deliver) {
  Instant& arrival = world_.last_arrivals[{self_, to}];
  arrival = std::max(arrival, world_.scheduler.now() + world_.draw_delay());
  world_.scheduler.at(arrival, [this, &receiver = world_.store(to), deliver = std::move(deliver)] {
    if (!receiver.view_.is_live(self_)) return;
    deliver(receiver);
    receiver.step();
  });
}

void ModelStore::step() {
  if (has_crashed_) return;
  const Watermarks& known = watermarks();
  layouts_.emplace(known.encoding.id, known.encoding);
  flush();
  search();
  const auto is_dropped = retention_.advance(known);
  std::erase_if(shards_, [&](const ShardKey& key) { return is_dropped(key.version); });
  std::erase_if(refused_, is_dropped);
  copy_lent_shards();
  std::erase_if(world_.images, [&](const Version& version) {
    return known.is_never_restored(version, world_.job);
  });
  std::erase_if(parity_, [&](const DecisionId& id) { return known.is_obsolete(id); });
  if (known.encoding != applied_.encoding)
    later([this, layout = known.encoding] { encode(layout); });
  if (known.adoption != applied_.adoption) later([this, order = known.adoption] { adopt(order); });
  applied_ = known;

  const Instant now = world_.scheduler.now();
  const Stamp time_of_day = world_.epoch + clock_error_ + now.time_since_epoch().count();
  const CommitProtocol::Effects effects = commit_.step(now, time_of_day, own_progress());
  if (effects.report) {
    send(effects.report->first,
         [this, report = over_the_wire(effects.report->second)](ModelStore& parent) {
           parent.commit_.on_report(self_, report);
         });
  }
  for (const NodeId child : effects.send_watermarks_to) {
    send(child, [sent = over_the_wire(known)](ModelStore& store) { store.commit_.merge(sent); });
  }
  for (const LogEvent& event : world_.trace ? effects.events : std::vector<LogEvent>{}) {
    fmt::print("{:9} us  node {}: version {}: {}\n", now.time_since_epoch() / 1us, index_of(self_),
               std::get<std::int64_t>(event.details[0].value), event.cause);
  }
  if (effects.step_again &&
      (*effects.step_again == now ||
       std::exchange(next_step_, *effects.step_again) != *effects.step_again)) {
    world_.scheduler.at(*effects.step_again, [this] { step(); });
  }
}

void ModelStore::copy_lent_shards() {
  std::erase_if(lent_, [this](const auto& entry) { return !shards_.contains(entry.first); });
  for (auto& [lent, is_copying] : lent_) {
    const ShardKey key = lent;
    if (!watermarks().has_replaced_older(key.version) || std::exchange(is_copying, true)) continue;
    // The copy destroys what was in its place, whether or not Retention has let that go.
    std::erase_if(shards_, [&](const ShardKey& held) { return held.version < key.version; });
    later([this, key] { lent_.erase(key); });
  }
}

void ModelStore::encode(const Layout& layout) {
  if (watermarks().encoding.id != layout.id || layout.id.view != view_.number()) return;
  const std::vector<ParitySet> sets = ParitySets(layout).held_by(self_);
  if (!sets.empty() && is_short_of_memory_ && layout.version().label % 3 == 0) {
    refused_.insert(layout.version());
    return;
  }
  if (watermarks().is_abandoned(layout.version())) return;
  const auto is_ready = [&](const Lane& lane) {
    const ModelStore& owner = world_.store(lane.owner);
    return !owner.has_crashed_ && owner.layouts_.contains(layout.id) &&
           owner.has_column(layout, lane.owner);
  };
  const auto has_lanes = [&](const ParitySet& set) {
    return std::ranges::all_of(set.lanes, is_ready);
  };
  if (has_column(layout, self_) && std::ranges::all_of(sets, has_lanes)) {
    parity_.insert(layout.id);
  } else {
    later([this, layout] { encode(layout); });
  }
}

void ModelStore::adopt(const Adoption& adoption) {
  const ShardRanges wanted = adoption.heirs.shards_of(self_);
  const bool is_loaded = static_cast<bool>(adoption.source.layout.id);
  const Layout& layout = is_loaded ? adoption.source.layout : watermarks().committed;
  if (wanted.empty() || watermarks().adoption.id != adoption.id ||
      layout.version() != adoption.id.version) {
    return;
  }
  // A chain through a crashed node ends only with its eviction.
  const auto has_crashed = [this](NodeId node) { return world_.store(node).has_crashed_; };
  if (std::ranges::any_of(view_.live(), has_crashed)) {
    return later([this, adoption] { adopt(adoption); });
  }
  const ShardRanges lost = ParitySets(layout).lost_shards([&](NodeId seat) {
    const auto loaded = std::ranges::find(adoption.source.seats, seat, &HostedSeat::seat);
    if (is_loaded && loaded == adoption.source.seats.end()) return false;
    const NodeId host = is_loaded ? loaded->host : seat;
    return view_.is_live(host) && world_.store(host).hosts(layout, seat);
  });
  for (const std::uint32_t number : numbers_in(subtract(wanted, lost))) {
    shards_.insert({layout.version(), number});
  }
  if (subtract(wanted, lost) != wanted) failed_adoption_ = adoption.id;
}

void ModelStore::flush() {
  const Watermarks& known = watermarks();
  if (known.written_settled != applied_.written_settled && known.written_settled == flush_.flush) {
    later([this, flush = known.written_settled,
           parts = known.parts_written_of(known.written_settled)] {
      record_commit(flush, parts);
      if (flush_.flush != flush) return;
      flush_.stage = FlushStage::recorded;
      flush_.is_shared =
          disk_.folders.contains(flush) && disk_.examine(flush).counted_parts() >= parts.count;
    });
  }
  const auto [started, layout, leavers] = known.flushing;
  if (started != flush_.flush && started > known.on_disk && layout.view == view_.number()) {
    const Flush previous = std::exchange(flush_, {started}).flush;
    TOCSIN_ASSERT(hosts(layouts_.at(layout), self_));
    later([this, known, previous, flush = started, part = layouts_.at(layout)] {
      std::erase_if(disk_.folders, [&](const auto& entry) {
        return known.is_left_over(entry.first,
                                  entry.second.is_committed || entry.second.is_salvaged, previous);
      });
      disk_.folders[flush].parts[self_] = part;
      if (flush_.flush != flush) return;
      flush_ = {flush, FlushStage::written, {self_}};
      for (const auto& [older, folder] : disk_.folders) {
        if (known.must_supersede(older)) flush_.superseded.push_back(disk_.examine(older));
      }
    });
  }
  if (known.on_disk != applied_.on_disk) {
    later([this, flush = known.on_disk] {
      disk_.folders.erase(disk_.folders.begin(), disk_.folders.lower_bound(flush));
    });
  }
}

void ModelStore::record_commit(const Flush& flush, const PartCount& parts) {
  const auto folder = disk_.folders.find(flush);
  if (folder == disk_.folders.end() || std::exchange(folder->second.is_committed, true)) return;
  folder->second.parts_written = parts.count;
  folder->second.uncounted = parts.uncounted;
}

void ModelStore::search() {
  const Watermarks& known = watermarks();
  if (known.history_settled == known.history.revision &&
      std::exchange(revision_, known.history.revision) != known.history.revision) {
    later([this, history = known.history] {
      disk_.branches.insert(history.branches.begin(), history.branches.end());
      if (history.newest().restored == 0) {
        ModelDisk::Folder& start = disk_.folders[start_of_run(history.newest().next)];
        start.parts[self_];
        start.parts_written = view_.node_count();
      }
      record_commit(history.source, history.source_parts);
      if (history.source_parts.count > 0 && !disk_.folders.contains(history.source))
        disk_.folders[history.source].parts_written = history.source_parts.count;
      search_.history_recorded = std::max(search_.history_recorded, history.revision);
    });
  }
  if (!known.is_searching()) return loaded_parity_.clear();
  if (known.search != applied_.search) {
    later([this, search = known.search.id] {
      search_.listed = search;
      search_.flushes.clear();
      search_.branches.assign(disk_.branches.begin(), disk_.branches.end());
      for (const auto& [flush, folder] : disk_.folders)
        search_.flushes.push_back(disk_.examine(flush));
    });
  }
  if (known.loading == applied_.loading) return;
  later([this, order = known.loading] {
    if (watermarks().loading.id != order.id || !watermarks().is_searching()) return;
    search_.loaded = order.id;
    search_.seats.clear();
    loaded_layout_ = {order.id};
    for (const auto [seat, host] : order.seats) {
      if (host != self_ || !disk_.folders.contains(order.flush)) continue;
      const Layout& layout = loaded_layout_.layout = disk_.folders.at(order.flush).parts.at(seat);
      search_.seats.push_back(seat);
      if (order.with_parity) loaded_parity_.emplace(layout.id, seat);
      for (const std::uint32_t number : numbers_in(layout.owners.shards_of(seat))) {
        shards_.insert({order.flush.version, number});
      }
    }
  });
}

Progress ModelStore::own_progress() const {
  std::map<Version, Holding> by_version;
  for (const ShardKey& key : shards_) {
    append(by_version[key.version].shards, {key.number, key.number});
    by_version[key.version].bytes += world_.shard_size;
  }
  for (const Version& version : refused_) by_version[version].refusal = "no room";
  const DecisionId& encoding = watermarks().encoding.id;
  Progress own{.encoded = parity_.contains(encoding) ? encoding : DecisionId{},
               .failed_adoption = failed_adoption_,
               .flush = flush_};
  if (const std::uint32_t index = index_of(self_); world_.rack_count > 0) {
    own.locations = {{.node = self_,
                      .kernel = index + 1,
                      .address = index + 1,
                      .place = index,
                      .rack = index % world_.rack_count + 1}};
  }
  for (auto& [version, holding] : by_version) {
    own.held.push_back({version, self_, holding.shards, holding.bytes, holding.refusal});
  }
  if (watermarks().is_searching() || watermarks().is_recording()) {
    own.disks = {search_};
    own.loaded_layout = loaded_layout_;
  }
  return own;
}

}  // namespace tocsin::sim
