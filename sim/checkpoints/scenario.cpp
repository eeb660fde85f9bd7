#include "sim/checkpoints/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "protocol/checkpoints/memory_coordinator.hpp"
#include "sim/checkpoints/promise_checker.hpp"

namespace tocsin::sim {
namespace {

constexpr std::size_t node_count_max = 26;
constexpr Duration hang_limit = 1h;

// What outlives a job.
struct Site {
  Random random;
  bool trace = false;
  bool keeps_one_copy = false;
  bool gives_notices = false;
  std::size_t rack_count = 0;
  bool is_shared = random.chance(0.3);
  std::size_t node_count = random.between(1, random.chance(0.5) ? 6 : node_count_max);
  std::vector<ModelDisk> disks = std::vector<ModelDisk>(node_count_max);
  Stamp time_of_day = 1'000'000;
  Version on_disk;  // The newest that a job has confirmed there.
  // The versions that the program's files can still be taken back to.
  std::set<Version> undoable;
  std::set<Version> images;  // See StoreWorld.
  std::map<std::size_t, ModelDisk> disks_away;
  bool was_vouched_for = false;
  std::vector<std::size_t> disks_changed;  // Since the last flush that was confirmed.
};

Version newest_recorded(std::span<const ModelDisk> disks) {
  Version newest;
  for (const ModelDisk& disk : disks) {
    for (const auto& [flush, folder] : disk.folders) {
      if (folder.is_committed) newest = std::max(newest, flush.version);
    }
  }
  return newest;
}

void print_disks(std::span<const ModelDisk> disks) {
  for (std::size_t host = 0; host < disks.size(); ++host) {
    for (const auto& [flush, folder] : disks[host].folders) {
      fmt::print("Disk {} has {} parts of version {}, begun at {}: {}\n", host, folder.parts.size(),
                 flush.version.label, flush.begun,
                 folder.is_committed ? fmt::format("committed with {}", folder.parts_written)
                                     : "not committed");
    }
  }
}

// Plays the program, the membership and the faults of one job.
class Job {
 public:
  explicit Job(Site& site);
  void run(bool loses_power);
  void try_resuming_on_some_disks(bool must_succeed = false);

 private:
  [[nodiscard]] std::vector<ModelStore*> live() const;
  // Returns false if a fault came first.
  bool run_until(const std::function<bool(const Watermarks&)>& condition, const char* what);
  void inject_faults();
  void lose(ModelStore& victim);
  void give_notice();
  void see_out(std::vector<ModelStore*> wave, Instant deadline);
  void depart(ModelStore& leaver);
  void check_disks_without_departed() const;
  void undo_files(const Version& version);
  void vouch_for_disks();
  [[nodiscard]] bool lacks_most_of_a_flush();
  const SearchResult& search_disks();
  void resume_from_disk();
  void run_into_a_flush();
  void lose_majority();
  void change_disks();
  void await_end_of_loans();
  void roll_back();
  void save(bool awaits_disk);
  [[nodiscard]] Stamp next_stamp() { return ++site_.time_of_day; }

  Site& site_;
  Random& random_ = site_.random;
  StoreWorld world_{.random = random_,
                    .images = site_.images,
                    .job = JobId{site_.time_of_day},
                    .epoch = site_.time_of_day,
                    .rack_count = site_.rack_count,
                    .trace = site_.trace};
  PromiseChecker checker_{world_};
  std::uint32_t shards_each_ = random_.between(1, 3);
  std::size_t spare_count_ = random_.below(std::min<std::size_t>(3, site_.node_count));
  std::map<NodeId, Instant> last_evictions_;
  std::int64_t label_ = 0;
  bool has_faults_ = true;
  bool is_interrupted_ = false;
  bool has_had_notice_ = false;
};

Job::Job(Site& site) : site_(site) {
  world_.delay_max = random_.pick({Duration(100us), Duration(2ms)});
  world_.shard_size = random_.chance(0.7) ? copied_bytes_max + 1 : 100;
  for (std::size_t index = 0; index < site.node_count; ++index) {
    world_.stores.push_back(std::make_unique<ModelStore>(world_, node_at(index), site.node_count,
                                                         site.disks[site.is_shared ? 0 : index]));
    if (random_.chance(0.1)) world_.stores.back()->make_short_of_memory();
    if (site.keeps_one_copy) world_.stores.back()->keep_one_copy();
  }
}

std::vector<ModelStore*> Job::live() const {
  std::vector<ModelStore*> stores;
  for (const auto& store : world_.stores) {
    if (!store->is_lost()) stores.push_back(store.get());
  }
  return stores;
}

bool Job::run_until(const std::function<bool(const Watermarks&)>& condition, const char* what) {
  const Instant limit = world_.scheduler.now() + hang_limit;
  const auto holds = [&](const auto& store) {
    return store->is_lost() || condition(store->watermarks());
  };
  while (!is_interrupted_ && !std::ranges::all_of(world_.stores, holds)) {
    checker_.require(world_.scheduler.step(limit), fmt::format("{} comes to an end", what));
    checker_.check(random_);
  }
  return !is_interrupted_;
}

void Job::inject_faults() {
  world_.scheduler.after(random_.up_to(400 * world_.delay_max), [this] {
    if (!has_faults_) return;
    // A rank's crash only interrupts. The root is a likely victim, since it has most to lose.
    is_interrupted_ = true;
    if (site_.rack_count > 0 && random_.chance(0.5)) {
      for (const NodeId node : checker_.draw_losable_rack(random_)) lose(world_.store(node));
    }
    for (auto count = random_.below(3); count > 0 && checker_.may_lose_another(); --count) {
      lose(*(random_.chance(0.5) ? live().front() : random_.pick(live())));
    }
    inject_faults();
  });
}

// All nodes evict in the same order, each at a time of its own.
void Job::lose(ModelStore& victim) {
  const bool crashes = random_.chance(0.5);
  crashes ? victim.crash() : victim.give_up_for_dead();
  world_.lost.push_back(victim.id());
  const Instant now = world_.scheduler.now();
  if (site_.trace) {
    fmt::print("{:9} us  node {} {}\n", now.time_since_epoch() / 1us, index_of(victim.id()),
               crashes ? "crashes" : "is given up for dead");
  }
  const Instant decided = now + random_.up_to(10 * world_.delay_max);
  for (ModelStore* store : live()) {
    Instant& when = last_evictions_[store->id()];
    when = std::max(when, decided + world_.draw_delay());
    world_.scheduler.at(when, [store, node = victim.id()] { store->on_eviction(node); });
  }
  world_.scheduler.at(decided + 100 * world_.delay_max, [&victim] { victim.crash(); });
}

// Other faults go on meanwhile.
void Job::give_notice() {
  std::vector<ModelStore*> wave = live();
  const double share = random_.pick({0.25, 0.5, 0.75});
  std::erase(wave, random_.pick(wave));
  std::erase_if(wave, [&](const ModelStore*) { return !random_.chance(share); });
  for (const ModelStore* store : wave) checker_.on_notice(store->id(), label_);
  has_had_notice_ |= !wave.empty();
  const bool is_short = random_.chance(0.4);
  const Instant deadline =
      world_.scheduler.now() + (is_short ? random_.up_to(40 * world_.delay_max) : hang_limit);
  const std::size_t departed_before = world_.departed.size();
  see_out(wave, deadline);

  // Those that are left are killed, as far as a crash would be survived, or else stay.
  const bool are_killed = random_.chance(0.5);
  for (ModelStore* store : wave) {
    if (store->is_lost()) continue;
    const Watermarks& known = store->watermarks();
    const bool needs_reload = known.resumed > known.committed.version();
    const bool cannot_flush = store->is_told(&Watermarks::handed_over) &&
                              known.memory_failure.flush.version == known.committed.version();
    checker_.require(
        is_short || store->is_told(&Watermarks::held_back) || needs_reload || cannot_flush,
        "a node with time to hand over is released, or told why not");
    if (are_killed && checker_.may_lose_another()) {
      lose(*store);
      is_interrupted_ = true;
    } else {
      store->ask_to_leave(0);
    }
  }
  if (world_.departed.size() > departed_before) check_disks_without_departed();
}

// Each node of the wave asks, and leaves, at a time of its own.
void Job::see_out(std::vector<ModelStore*> wave, Instant deadline) {
  const auto is_refused = [](const ModelStore* store) {
    return store->is_told(&Watermarks::held_back);
  };
  const auto has_step_due = [&](const ModelStore* store) {
    return store->wave_size() != wave.size() || store->is_told(&Watermarks::released);
  };
  while (!std::ranges::all_of(wave, is_refused) && world_.scheduler.now() < deadline) {
    if (ModelStore* store = random_.pick(wave); store->is_told(&Watermarks::released)) {
      depart(*store);
    } else if (has_step_due(store)) {
      store->ask_to_leave(wave.size());
    }
    const bool is_any_due = std::ranges::any_of(wave, has_step_due);
    world_.scheduler.step(is_any_due ? world_.scheduler.now() + world_.delay_max : deadline);
    checker_.check(random_);
    std::erase_if(wave, [](const ModelStore* store) { return store->is_lost(); });
  }
}

void Job::depart(ModelStore& leaver) {
  world_.departed.insert(leaver.id());
  lose(leaver);
  is_interrupted_ = true;
}

// In copies of the site, the power fails now.
void Job::check_disks_without_departed() const {
  if (site_.is_shared || site_.was_vouched_for) return;
  const auto has_failed_flush = [](const auto& store) {
    return static_cast<bool>(store->watermarks().flush_failure.flush);
  };
  for (const bool keeps_departed : {false, true}) {
    Site copy = site_;
    copy.on_disk = std::max(copy.on_disk, checker_.confirmed_on_disk());
    copy.time_of_day += Duration(3h).count();
    for (std::size_t host = 0; host < copy.node_count; ++host) {
      if (world_.departed.contains(node_at(host)) != keeps_departed) copy.disks[host] = {};
    }
    Job(copy).try_resuming_on_some_disks(!keeps_departed &&
                                         std::ranges::none_of(world_.stores, has_failed_flush));
  }
}

void Job::undo_files(const Version& version) {
  checker_.require(!version || site_.undoable.contains(version),
                   "a version is restored only over its own files");
  checker_.require(!version || !site_.is_shared || site_.images.contains(version),
                   "no node removes the images of a version that may yet be restored");
  site_.undoable.erase(site_.undoable.upper_bound(version), site_.undoable.end());
}

bool Job::lacks_most_of_a_flush() {
  std::map<Flush, FoundFlush> flushes;
  for (const ModelStore* store : live()) {
    for (const auto& [flush, folder] : store->disk().folders) {
      if (flush.version) flushes[flush].add(store->disk().examine(flush));
    }
  }
  const Watermarks& known = live().front()->watermarks();
  const Flush last = std::max(known.on_disk, known.history.source);
  return std::any_of(flushes.lower_bound(last), flushes.end(),
                     [](const auto& entry) { return !entry.second.suffices_to_supersede(); });
}

// As the user does who removes the files `written-*`.
void Job::vouch_for_disks() {
  site_.was_vouched_for = true;
  for (ModelDisk& disk : site_.disks) {
    for (auto& [flush, folder] : disk.folders) folder.parts_written = 0;
  }
}

const SearchResult& Job::search_disks() {
  const Stamp search = next_stamp();
  random_.pick(live())->request(
      {.folder = "checkpoints", .search = {.id = search, .undoes_files = true}});
  run_until([&](const Watermarks& known) { return known.search_result.search == search; },
            "a search");
  return live().front()->watermarks().search_result;
}

void Job::try_resuming_on_some_disks(bool must_succeed) {
  const SearchResult& result = search_disks();
  checker_.require(!result.version || result.version >= site_.on_disk,
                   "no set of disks passes an older version off as the newest");
  checker_.require(!must_succeed || result.version >= site_.on_disk,
                   "a run resumes without the disks of the nodes that were released");
}

void Job::resume_from_disk() {
  const SearchResult& result = search_disks();
  if (result.parts_written > 0) {
    checker_.require(result.parts_written <= 4, "two changed disks leave a majority of five");
    vouch_for_disks();
    search_disks();
  }
  checker_.require(result.version >= site_.on_disk && result.failure.empty() && !result.lost,
                   "a version that was confirmed on disk outlives the loss of power");
  checker_.check_restorable(result.version);
  for (ModelStore* store : live()) store->consent();
  run_until([](const Watermarks& known) { return !known.is_recording(); },
            "the record of a branch");
  undo_files(result.version);
  label_ = std::max(label_, result.version.label);
  site_.time_of_day = std::max(site_.time_of_day, result.newest_stamp);
}

// Neither a parked rank nor a restored one may run before that.
void Job::await_end_of_loans() {
  run_until(
      [this](const Watermarks&) {
        return std::ranges::none_of(live(), &ModelStore::needs_ranks_memory);
      },
      "a loan of the ranks' memory");
}

void Job::roll_back() {
  const Stamp next = next_stamp();
  std::optional<Version> chosen;
  for (ModelStore* store : live()) {
    world_.scheduler.after(world_.draw_delay(),
                           [store, next] { store->request({.rollback = {next}}); });
  }
  // Each node is answered as soon as it sees the rollback settled.
  const auto is_settled = [&](const Watermarks& known) {
    if (known.rollback_settled < next) return false;
    checker_.require(chosen.value_or(known.committed.version()) == known.committed.version(),
                     "all nodes restore the same version");
    chosen = known.committed.version();
    return true;
  };
  if (!run_until(is_settled, "a rollback")) return;
  undo_files(std::max(*chosen, live().front()->watermarks().resumed));

  await_end_of_loans();
  // Fetching takes a while, in which no other version may take this one's place.
  const Instant fetched = world_.scheduler.now() + random_.up_to(50 * world_.delay_max);
  world_.scheduler.at(fetched, [] {});
  run_until(
      [&](const Watermarks& known) {
        checker_.check_restorable(*chosen);
        return is_settled(known) && world_.scheduler.now() >= fetched;
      },
      "a restore");
}

void Job::save(bool awaits_disk) {
  std::vector<ModelStore*> savers = live();
  savers.resize(savers.size() - std::min(spare_count_, savers.size() - 1));
  const Version version{next_stamp(), ++label_,
                        static_cast<std::uint32_t>(savers.size() * shards_each_), world_.job};
  site_.images.insert(version);
  site_.undoable.insert(version);
  for (std::uint32_t number = 0; number < version.shard_count; ++number) {
    world_.scheduler.after(world_.draw_delay(),
                           [store = savers[number / shards_each_], version, number] {
                             store->publish({version, number});
                           });
  }
  const StorageLevel level = awaits_disk ? StorageLevel::disk : StorageLevel::memory;
  if (awaits_disk) random_.pick(savers)->request({.flush_requested = version});
  run_until(
      [&](const Watermarks& known) { return known.state_of(version, level) != VersionState::open; },
      "a checkpoint");
  // The agents end a job whose checkpoint has failed.
  if (live().front()->watermarks().in_memory.version == version) await_end_of_loans();
}

void Job::run(bool loses_power) {
  const bool had_changed_disks = !site_.disks_away.empty();
  resume_from_disk();
  inject_faults();
  for (auto rounds = random_.chance(0.2) ? 0 : random_.between(1, 12); rounds > 0; --rounds) {
    std::exchange(is_interrupted_, false) ? roll_back() : save(random_.chance(0.2));
    if (site_.gives_notices && random_.chance(0.3)) give_notice();
  }
  has_faults_ = false;
  if (loses_power && random_.chance(0.4)) run_into_a_flush();
  if (loses_power && random_.chance(0.4)) lose_majority();
  if (!loses_power) {
    if (std::exchange(is_interrupted_, false)) roll_back();
    // A node that is short of memory can fail one version, but not two in a row.
    for (int versions = 0; versions < 2 || label_ % 3 == 0; ++versions) save(true);
    if (live().front()->watermarks().flush_failure.flush.version.label == label_) {
      checker_.require(!site_.is_shared &&
                           (live().size() < site_.node_count || had_changed_disks) &&
                           lacks_most_of_a_flush(),
                       "a flush fails only if it lacks most of the disks of the one before");
      vouch_for_disks();
      do save(true);
      while (label_ % 3 == 0);
    }
    const Instant limit = world_.scheduler.now() + hang_limit;
    while (world_.scheduler.step(limit)) checker_.check(random_);
    checker_.require(checker_.confirmed_in_memory().label == label_ &&
                         checker_.confirmed_on_disk().label == label_,
                     "once the faults stop, a version is confirmed");
    checker_.check_nothing_is_left_over();
  }
  site_.on_disk = std::max(site_.on_disk, checker_.confirmed_on_disk());
  site_.time_of_day += Duration(3h).count();

  change_disks();
}

// The power fails just as the first disk gets a new commit record, which the others then lack.
void Job::run_into_a_flush() {
  const Version known = newest_recorded(site_.disks);
  const Instant limit = world_.scheduler.now() + hang_limit;
  while (newest_recorded(site_.disks) == known && world_.scheduler.step(limit))
    checker_.check(random_);
}

// The nodes that were lost long ago write too, and what they hold is stale.
void Job::lose_majority() {
  for (const auto& store : world_.stores) {
    if (random_.chance(0.8)) store->salvage();
  }
}

// A host may be down and have a stand-in with an empty disk, or come back with its old one.
void Job::change_disks() {
  std::vector<std::size_t>& changed = site_.disks_changed;
  const auto swap_disk = [this](std::size_t host) {
    std::swap(site_.disks[host], site_.disks_away[host]);
  };
  if (has_had_notice_) {
    // The last flush may count on as few as one disk.
    if (checker_.confirmed_on_disk()) changed.clear();
  } else if (!checker_.confirmed_on_disk()) {
    // The last flush was made with the disks as they were before, so those may return.
    if (random_.chance(0.7)) std::ranges::for_each(std::exchange(changed, {}), swap_disk);
  } else if (!site_.is_shared) {
    changed.clear();
    for (auto count = random_.below(std::min<std::size_t>(3, live().size())); count > 0; --count) {
      const auto newest = std::ranges::max_element(site_.disks, {}, [](const ModelDisk& disk) {
        return newest_recorded({&disk, 1});
      });
      const std::size_t host =
          random_.chance(0.5) ? newest - site_.disks.begin() : random_.below(site_.node_count);
      swap_disk(changed.emplace_back(host));
    }
  }
  if (site_.is_shared) site_.node_count = random_.between(1, node_count_max);
}

void run_jobs(std::uint64_t seed, bool trace, bool gives_notices, std::size_t rack_count = 0) {
  Site site{.random = Random(seed),
            .trace = trace,
            .keeps_one_copy = seed % 3 == 0,
            .gives_notices = gives_notices,
            .rack_count = rack_count};
  for (int jobs_left = 4; jobs_left > 0; --jobs_left) {
    if (trace) fmt::print("A job of {} nodes begins\n", site.node_count);
    Job(site).run(jobs_left > 1 && site.random.chance(0.7));
    if (trace) print_disks(site.disks);
    if (site.is_shared || site.was_vouched_for) continue;
    // In a copy of the site, the disks that know of the newest version are missing.
    Site stale = site;
    for (ModelDisk& disk : stale.disks) {
      if (newest_recorded({&disk, 1}) >= site.on_disk) disk = {};
    }
    Job(stale).try_resuming_on_some_disks();
  }
}

}  // namespace

void run_checkpoints(std::uint64_t seed, bool trace) { run_jobs(seed, trace, false); }
void run_notices(std::uint64_t seed, bool trace) { run_jobs(seed, trace, true); }
void run_named_racks(std::uint64_t seed, bool trace) { run_jobs(seed, trace, true, 3 + seed % 4); }

}  // namespace tocsin::sim
