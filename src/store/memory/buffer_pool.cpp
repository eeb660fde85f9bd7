#include "store/memory/buffer_pool.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <map>

#include "base/run_briefly.hpp"
#include "base/shard_memory.hpp"
#include "store/files.hpp"
#include "store/memory/errands.hpp"
#include "store/memory/setback.hpp"
#include "store/memory/spill_folder.hpp"
#include "store/wording.hpp"

namespace tocsin::store {
namespace {

using Place = Buffer::Place;

constexpr std::uint64_t page_size = 4096;
constexpr std::uint64_t small_pool = 16 << 20;  // It is always allowed.
// Each core may fault this much in a second. It has a reserve of so much time at that rate. Buffers
// begin to move as the ranks enter the reserve, and the brake is applied halfway through it.
constexpr std::int64_t fault_rate = std::int64_t{4} << 30;
constexpr Duration reserve_time = 12ms;
// Whatever the reserve, the pool may take one part in this many of what the ranks leave spare.
constexpr std::int64_t spare_parts = 8;
constexpr int age_max = 2;
constexpr Duration reading_lifetime = 10ms;
constexpr Duration rest_before_move = 20ms;
constexpr Duration rest_after_failed_move = 2s;
constexpr Duration leisure = 100ms;  // Between looks, for a pool that has nothing to give back.
constexpr std::uint64_t size_max = std::uint64_t{1} << 47;  // The address space of a process.

// The slack lets a buffer be reused for a shard that has grown a little.
std::uint64_t capacity_for(std::uint64_t size) {
  return (size + size / 128 + page_size) / page_size * page_size;
}

bool can_move(const RoomSettings& settings) {
  return !settings.last_resort_folder.empty() || !choose_spill_folder(settings).empty();
}

// For the whole machine. It is endless if the race must not be run: without a brake, or where one
// kill for memory ends the node.
std::int64_t reserve_of(const RoomSettings& settings) {
  if (settings.memory_max != UINT64_MAX || !can_move(settings)) return 0;
  if (!settings.has_brake || dies_together(settings.root)) return size_max;
  return fault_rate * reserve_time / 1s *
         static_cast<std::int64_t>(settings.core_count * settings.nodes_on_machine);
}

void map(Buffer& buffer) {
  if (!buffer.follow_file())
    throw NoRoom(fmt::format("{} (see `ulimit -v`)", std::strerror(errno)));
}

}  // namespace

struct BufferPool::State : std::enable_shared_from_this<State> {
  struct Free {
    std::unique_ptr<Buffer> buffer;
    int age = 0;
  };
  // A place for buffers. Closing a large file takes long, so it is left to `closings`, and the
  // bytes count as used until then.
  struct Account {
    std::atomic<std::uint64_t> used = 0;
    Errands closings;
  };

  explicit State(RoomSettings given) : settings(std::move(given)) {}

  BufferPointer take(std::uint64_t size, std::uint64_t headroom);
  BufferPointer hand_out(std::unique_ptr<Buffer> buffer);
  std::unique_ptr<Buffer> take_in_memory(std::uint64_t size, std::uint64_t headroom);
  void extend(Buffer& buffer, std::uint64_t capacity, std::uint64_t headroom);
  std::unique_ptr<Buffer> adopt(Descriptor file, Place place);
  [[nodiscard]] Descriptor make_spill_file(std::uint64_t capacity);
  [[nodiscard]] std::int64_t read_spare(std::uint64_t about_to_take = 0);
  [[nodiscard]] std::int64_t owed_to_ranks(std::int64_t spare);
  [[nodiscard]] std::int64_t spare() {
    const std::int64_t spare = read_spare();
    return spare - owed_to_ranks(spare);
  }
  [[nodiscard]] std::uint64_t with_ranks(std::uint64_t headroom) {
    return std::max<std::uint64_t>(headroom, set_aside > 0 ? owed_to_ranks(read_spare()) : 0);
  }
  [[nodiscard]] std::int64_t whole_reserve() {
    if (setback.is_in_force()) return size_max;
    return reserve < 0 ? reserve = reserve_of(settings) : reserve.load();
  }
  [[nodiscard]] std::int64_t reserve_beside(std::uint64_t held);
  [[nodiscard]] bool has_ample_disk(std::uint64_t more);
  [[nodiscard]] std::uint64_t memory_limit();
  bool begin_move(bool is_urgent);
  void move(const BufferPointer& buffer, bool is_urgent);
  bool copy(Buffer& buffer, std::uint64_t room, const std::function<bool()>& goes_on);
  bool free_older_than(int age);
  bool cancel_tentative_loans();
  void give_back(std::unique_ptr<Buffer> buffer);
  void discard(std::unique_ptr<Buffer> buffer);
  Account& account_of(Place place) {
    return place == Place::memory ? memory : place == Place::own_disk ? disk : folder;
  }

  const RoomSettings settings;
  const std::shared_ptr<SpillFolder> spill = std::make_shared<SpillFolder>(settings);
  Account memory, disk, folder;
  std::atomic<std::uint64_t> always_allowed = small_pool;  // For small buffers.
  std::atomic<Margin> margin = Margin::wide;
  std::atomic<std::int64_t> reserve = -1;  // Until it is first needed.
  Setback setback;
  std::atomic<std::int64_t> set_aside = 0;  // For ranks that are about to be restored.
  std::atomic<std::int64_t> room_peak = 0;  // Since then: the spare memory plus the pool's.
  // Tentative loans last while this much is spare. It is half of what the last one left, so a node
  // that is merely full keeps them.
  std::atomic<std::int64_t> tentative_floor = 0;
  std::atomic<bool> are_loans_tentative = false;
  Errands moves;
  bool was_export_missing = false;  // When a move last failed.
  std::atomic<Instant> last_progress;
  std::atomic<bool> was_making_room = false;
  std::array<std::atomic<Instant>, 2> moves_resume;  // After a failure. The second: urgent ones.

  std::mutex mutex;
  bool has_cancelled_loans = false;
  std::multimap<std::uint64_t, Free> free;  // By capacity.
  std::map<Buffer*, std::weak_ptr<Buffer>> in_use;
  struct {
    Instant time;
    std::int64_t spare = 0;
    std::uint64_t memory_used = 0;
  } last_reading;
};

BufferPool::BufferPool(RoomSettings settings)
    : state_(std::make_shared<State>(std::move(settings))) {}

BufferPointer BufferPool::take(std::uint64_t size, std::uint64_t headroom) const {
  headroom = state_->with_ranks(headroom);
  try {
    return state_->take(size, headroom);
  } catch (const NoRoom&) {
    if (headroom == 0) throw;
  }
  return state_->take(size, 0);
}

BufferPointer BufferPool::take_for_restore(std::uint64_t size, std::uint64_t headroom) const {
  try {
    return state_->take(size, state_->with_ranks(headroom));
  } catch (const NoRoom&) {
    if (size > size_max) throw;
  }
  Descriptor file = make_last_resort_file(state_->settings, capacity_for(size));
  return file ? state_->hand_out(state_->adopt(std::move(file), Place::checkpoint_folder))
              : state_->take(size, 0);
}

BufferPointer BufferPool::take_for_list(std::uint64_t size) const {
  try {
    return take(size);
  } catch (const NoRoom&) {
    auto buffer = std::make_unique<Buffer>(make_memory_file(), Place::memory);
    buffer->extend(capacity_for(size), 1, [](std::uint64_t) {});
    account_for_growth(*buffer);
    return state_->hand_out(std::move(buffer));
  }
}

void BufferPool::begin_tentative_loans() const { state_->are_loans_tentative = true; }

bool BufferPool::confirm_loans() const {
  const std::lock_guard lock(state_->mutex);
  state_->are_loans_tentative = false;
  for (const auto& [buffer, owner] : state_->in_use) std::ignore = buffer->confirm_loan();
  return !std::exchange(state_->has_cancelled_loans, false);
}

void BufferPool::note_lent_for_image(Buffer& buffer) const {
  if (!state_->are_loans_tentative || buffer.is_on_disk()) return;
  state_->tentative_floor = is_large() ? state_->read_spare(page_size) / 2 : 0;
  const std::lock_guard lock(state_->mutex);
  if (state_->are_loans_tentative) buffer.make_loan_tentative();
}

void BufferPool::account_for_growth(Buffer& buffer) const {
  const std::uint64_t before = buffer.bytes().size();
  map(buffer);
  state_->account_of(buffer.place()).used += buffer.bytes().size() - before;
}

void BufferPool::trim(Buffer& buffer, std::uint64_t size) const {
  const std::uint64_t before = buffer.bytes().size();
  const std::uint64_t kept = capacity_for(size + size / 32);
  // A plan for a node that is short of memory leaves no room for buffers that are too large.
  const bool is_tight = state_->margin == Margin::narrow;
  if (before <= (is_tight ? kept : capacity_for(size + size / 4)) + huge_page_size) return;
  State::Account& account = state_->account_of(buffer.place());
  account.closings.add([state = state_, &account, file = buffer.file(), before, kept] {
    std::ignore = ::ftruncate(file->get(), static_cast<off_t>(kept));
    account.used -= before - kept;
  });
  buffer.shorten(kept);
}

void BufferPool::age() const {
  state_->setback.on_version();
  state_->free_older_than(age_max - 1);
  const std::lock_guard lock(state_->mutex);
  for (auto& [capacity, entry] : state_->free) ++entry.age;
}

void BufferPool::write_behind(Buffer& buffer, std::uint64_t room,
                              const std::function<bool()>& goes_on) const {
  if (can_move(state_->settings)) state_->copy(buffer, room, goes_on);
}

void BufferPool::give_up_memory(Buffer& buffer) const {
  std::shared_ptr<const Descriptor> file = buffer.switch_to_copy();
  if (!file) return;
  buffer.set_written_behind();
  const std::uint64_t size = buffer.bytes().size();
  state_->account_of(buffer.place()).used += size;
  if (!buffer.was_lent() && file.use_count() == 1) {
    auto unused = std::make_unique<Buffer>(Descriptor(::fcntl(file->get(), F_DUPFD_CLOEXEC, 0)),
                                           Place::memory);
    if (*unused->file() && unused->follow_file() && unused->bytes().size() == size)
      return state_->give_back(std::move(unused));
  }
  state_->memory.closings.add([state = state_, size, doomed = std::move(file)]() mutable {
    doomed = nullptr;
    state->memory.used -= size;
  });
}

std::string BufferPool::spill_folder() const {
  std::string own = state_->spill->name_in_use();
  if (state_->folder.used == 0) return own;
  std::error_code ignored;
  return (own.empty() ? "" : own + " or ") +
         std::filesystem::read_symlink(state_->settings.last_resort_folder, ignored).string();
}

std::optional<std::uint64_t> BufferPool::tight_limit() const {
  // A spare holds only parity, and needs about twenty times as much once it has ranks.
  constexpr std::uint64_t ample = 32;
  const std::uint64_t used = state_->memory.used;
  const std::uint64_t limit = state_->memory_limit();
  if (limit / ample > used) return std::nullopt;
  const std::optional<std::uint64_t> free = state_->spill->free_room();
  const std::uint64_t spilled = state_->disk.used;
  if (!free || (limit + *free) / ample > used + spilled) return std::nullopt;
  return limit + spilled + *free;
}

bool BufferPool::try_room(std::uint64_t total) const {
  if (const Errands closings = state_->disk.closings; total > 0 && !closings.are_done())
    run_briefly(1s, [closings] { std::ignore = closings.finish(); });
  total -= std::min(total, state_->memory_limit());
  return state_->spill->try_room(total - std::min(total, state_->disk.used.load()));
}

bool BufferPool::has_memory_for_ranks(const checkpoints::Load& load) const {
  return load.more_memory == 0 || std::cmp_less_equal(load.more_memory, state_->spare());
}

void BufferPool::set_aside_for_ranks(std::uint64_t bytes) const {
  if (state_->set_aside.exchange(static_cast<std::int64_t>(std::min(bytes, size_max))) != 0) return;
  state_->room_peak = INT64_MIN;
  if (bytes == 0) return;
  state_->setback.on_rollback();
  std::ignore = state_->spare();
}

bool BufferPool::would_crowd_out_ranks(std::uint64_t size) const {
  return state_->set_aside > 0 && state_->memory.used + size > small_pool &&
         state_->spare() < static_cast<std::int64_t>(size) && !state_->has_ample_disk(size);
}

bool BufferPool::leaves_ranks_no_room(std::uint64_t certain) const {
  return std::cmp_greater(state_->memory.used + std::min<std::uint64_t>(state_->set_aside, certain),
                          memory_limit(state_->settings.root));
}

// With the narrow margin the alternative is to refuse the job, so nothing is then kept back for the
// machine's other nodes, which may need less, or for the program's files.
BufferPool::Capacity BufferPool::capacity(Margin margin) const {
  const RoomSettings& settings = state_->settings;
  const std::uint32_t shares = margin == Margin::wide ? settings.nodes_on_machine : 1;
  std::uint64_t free = state_->spill->free_room().value_or(size_max) / shares;
  const std::int64_t room = std::max<std::int64_t>(
      static_cast<std::int64_t>(state_->memory.used) + spare_memory(settings.root, margin) / shares,
      0);
  std::uint64_t memory = room;
  if (margin == Margin::wide) {
    free -= free / 8;
    // The reserve is used too, if nothing else could take that much.
    memory = std::max<std::uint64_t>(
        std::max(room - state_->whole_reserve() / shares, room / spare_parts),
        settings.last_resort_folder.empty() ? memory - std::min(memory, free) : 0);
  }
  return {std::min(std::max(memory, small_pool), settings.memory_max), state_->disk.used + free};
}

void BufferPool::narrow_margin() const { state_->margin = Margin::narrow; }

void BufferPool::expect_only_lists() const {
  state_->free_older_than(-1);
  std::ignore = state_->memory.closings.finish();
  state_->always_allowed = state_->memory.used + small_pool;
}

bool BufferPool::is_large() const { return state_->memory.used > small_pool; }

BufferPool::Pressure BufferPool::make_room() const {
  State& state = *state_;
  const RoomSettings& settings = state.settings;
  if (!is_large()) return {.time_left = leisure};
  // First, or memory that comes back after the reading would be made up for again.
  bool is_busy = !state.moves.are_done() || !state.memory.closings.are_done();
  const std::int64_t spare = state.read_spare();
  const std::int64_t unowed = spare - state.owed_to_ranks(spare);
  const std::int64_t reserve = state.reserve_beside(state.memory.used);
  if (unowed < reserve) {
    is_busy = state.free_older_than(-1) ||
              (spare < state.tentative_floor && state.cancel_tentative_loans()) || is_busy ||
              state.begin_move(unowed < 0);
  }
  // No signal stops a call such as mmap with MAP_POPULATE. Ranks that have come halfway through the
  // margin in spite of the brake could do so again after each rollback.
  if (is_busy && reserve > 0 && spare < 0 &&
      spare + spare_memory(settings.root, Margin::narrow) < 0)
    state.setback.begin();
  const auto cores = static_cast<std::int64_t>(settings.core_count * settings.nodes_on_machine);
  const Duration time_left = (spare - reserve / 2) / (cores * fault_rate * 1ms / 1s) * 1ms;
  const Instant now = Clock::now();
  const bool is_making_room = is_busy && unowed < reserve;
  if (!state.was_making_room.exchange(is_making_room)) state.last_progress = now;
  return {is_making_room && now - state.last_progress.load() < settings.move_patience,
          is_busy || can_move(settings) ? time_left : std::max(time_left, leisure)};
}

BufferPointer BufferPool::State::take(std::uint64_t size, std::uint64_t headroom) {
  if (size > size_max) throw NoRoom("has no room for " + describe_size(size));
  const std::uint64_t capacity = capacity_for(size);
  // The reserve is used if the disk is short of room, or refuses, as under a quota.
  for (std::int64_t kept_free = reserve_beside(memory.used + capacity);; kept_free = 0) {
    std::string memory_problem;
    try {
      return hand_out(take_in_memory(size, headroom + kept_free));
    } catch (const NoRoom& problem) {
      memory_problem = problem.what();
    }
    try {
      if (kept_free == 0 || has_ample_disk(capacity))
        return hand_out(adopt(make_spill_file(capacity), Place::own_disk));
    } catch (const NoRoom& disk_problem) {
      if (kept_free > 0) continue;
      throw NoRoom(fmt::format(
          "has no room for {} more, beside the {} that it holds. In memory: {}. On disk: {}",
          describe_size(capacity), describe_size(memory.used), memory_problem,
          disk_problem.what()));
    }
  }
}

BufferPointer BufferPool::State::hand_out(std::unique_ptr<Buffer> buffer) {
  BufferPointer shared(buffer.release(), [state = shared_from_this()](Buffer* used) {
    state->give_back(std::unique_ptr<Buffer>(used));
  });
  const std::lock_guard lock(mutex);
  in_use.emplace(shared.get(), shared);
  return shared;
}

// With the wide margin, a free buffer that is a little too small is extended, so a shard that grows
// takes fresh pages only for the difference. The other free ones make way before it fails.
std::unique_ptr<Buffer> BufferPool::State::take_in_memory(std::uint64_t size,
                                                          std::uint64_t headroom) {
  for (bool is_last_try = false;;) {
    std::unique_lock lock(mutex);
    const auto larger = free.lower_bound(size);
    if (larger != free.end() && larger->first <= capacity_for(size + size / 4))
      return std::move(free.extract(larger).mapped().buffer);
    std::unique_ptr<Buffer> buffer;
    if (margin == Margin::wide && larger != free.begin() && std::prev(larger)->first > size / 2)
      buffer = std::move(free.extract(std::prev(larger)).mapped().buffer);
    lock.unlock();
    if (!buffer) buffer = std::make_unique<Buffer>(make_memory_file(), Place::memory);
    try {
      extend(*buffer, capacity_for(size), headroom);
    } catch (const NoRoom&) {
      discard(std::move(buffer));
      if (std::exchange(is_last_try, true)) throw;
      free_older_than(-1);
      std::ignore = memory.closings.finish();
      continue;
    }
    return buffer;
  }
}

void BufferPool::State::extend(Buffer& buffer, std::uint64_t capacity, std::uint64_t headroom) {
  const std::uint64_t more = capacity - buffer.bytes().size();
  if (more > settings.memory_max - std::min(settings.memory_max, memory.used.load()))
    throw NoRoom("--checkpoint-memory is " + describe_size(settings.memory_max));
  // What is spare is read again for each step, since ranks and other agents allocate meanwhile.
  buffer.extend(capacity, settings.core_count, [&](std::uint64_t wanted) {
    if (memory.used + more <= (capacity < small_pool ? always_allowed.load() : small_pool)) return;
    const auto unused = static_cast<std::uint64_t>(std::max<std::int64_t>(read_spare(more), 0));
    if (unused < wanted + std::min(headroom, size_max))
      throw NoRoom(fmt::format("only {} can be spared", describe_size(unused + more - wanted)));
  });
  map(buffer);
  memory.used += more;
}

std::unique_ptr<Buffer> BufferPool::State::adopt(Descriptor file, Place place) {
  auto buffer = std::make_unique<Buffer>(std::move(file), place);
  map(*buffer);
  account_of(place).used += buffer->bytes().size();
  return buffer;
}

Descriptor BufferPool::State::make_spill_file(std::uint64_t capacity) {
  const bool may_get_room = !disk.closings.are_done();
  try {
    return spill->make_file(capacity);
  } catch (const NoRoom&) {
    if (!disk.closings.finish() && !may_get_room) throw;
  }
  return spill->make_file(capacity);
}

// A node asks for all its ranks' buffers at once, and to read /proc and /sys takes longer than to
// make a small one. So a reading serves again for a moment, as long as the pool has since taken
// only a sliver of it.
std::int64_t BufferPool::State::read_spare(std::uint64_t about_to_take) {
  std::unique_lock lock(mutex);
  const Instant now = Clock::now();
  const std::uint64_t used = memory.used;
  const std::uint64_t taken = used - std::min(used, last_reading.memory_used);
  if (about_to_take > 0 && now - last_reading.time < reading_lifetime &&
      std::cmp_less(taken + about_to_take, last_reading.spare / 64))
    return last_reading.spare - static_cast<std::int64_t>(taken);
  lock.unlock();
  const std::int64_t spare = spare_memory(settings.root, margin);
  lock.lock();
  last_reading = {now, spare, used};
  return spare;
}

// What is set aside, less what the ranks have taken of it so far.
std::int64_t BufferPool::State::owed_to_ranks(std::int64_t spare) {
  const std::int64_t room = spare + static_cast<std::int64_t>(memory.used);
  room_peak = std::max(room_peak.load(), room);
  return std::max<std::int64_t>(set_aside - (room_peak - room), 0);
}

// What a pool of that size leaves spare, if it has the choice.
std::int64_t BufferPool::State::reserve_beside(std::uint64_t held) {
  if (held <= small_pool) return 0;
  return std::min<std::int64_t>(whole_reserve(), static_cast<std::int64_t>(held) *
                                                     (spare_parts - 1) * settings.nodes_on_machine);
}

// The program may need that disk too. So while memory would do, the pool takes at most half of it.
bool BufferPool::State::has_ample_disk(std::uint64_t more) {
  return spill->free_room().value_or(size_max) / settings.nodes_on_machine >= disk.used + 2 * more;
}

std::uint64_t BufferPool::State::memory_limit() {
  const std::uint64_t used = memory.used;
  if (used <= small_pool) return settings.memory_max;
  return std::min(settings.memory_max,
                  used + std::max<std::int64_t>(spare(), 0) / settings.nodes_on_machine);
}

// The buffer that has rested longest goes first, which is a still segment if there is one. Small
// ones go last. Returns whether any can move, now or once the store has done writing to it.
bool BufferPool::State::begin_move(bool is_urgent) {
  if (!can_move(settings) || Clock::now() < moves_resume[is_urgent ? 1 : 0].load()) return false;
  std::unique_lock lock(mutex);
  std::map<std::tuple<bool, bool, Instant>, std::weak_ptr<Buffer>> movable;
  for (const auto& [buffer, owner] : in_use) {
    const std::optional<Instant> written = buffer->last_write();
    if (!written || buffer->is_on_disk()) continue;
    const bool is_in_work = Clock::now() - *written < rest_before_move;
    movable[{is_in_work, buffer->bytes().size() < huge_page_size, *written}] = owner;
  }
  lock.unlock();
  if (movable.empty() || std::get<0>(movable.begin()->first)) return !movable.empty();
  moves.add([state = shared_from_this(), first = movable.begin()->second, is_urgent] {
    if (const BufferPointer buffer = first.lock(); buffer && !buffer->is_on_disk())
      state->move(buffer, is_urgent);
  });
  return true;
}

void BufferPool::State::move(const BufferPointer& buffer, bool is_urgent) {
  const std::uint64_t size = buffer->bytes().size();
  const auto is_still_used = [&] {
    last_progress = Clock::now();
    return buffer.use_count() > 1;
  };
  if (!buffer->has_copy() && !copy(*buffer, is_urgent ? 0 : size, is_still_used)) {
    // The brake holds while the export is missing, as it does while a server stalls.
    const bool is_missing = is_export_missing(settings.last_resort_folder);
    if (std::exchange(was_export_missing, is_missing) || is_missing)
      return std::this_thread::sleep_for(export_retry_interval);
    moves_resume[is_urgent ? 1 : 0] = Clock::now() + rest_after_failed_move;
  }
  if (!buffer->switch_to_copy()) return;
  memory.used -= size;
  account_of(buffer->place()).used += size;
}

// The own disk must be ample for `room`, unless that is 0. Returns false if no disk will do.
bool BufferPool::State::copy(Buffer& buffer, std::uint64_t room,
                             const std::function<bool()>& goes_on) {
  const std::uint64_t size = buffer.bytes().size();
  for (const Place place : {Place::own_disk, Place::checkpoint_folder}) {
    try {
      if (place == Place::own_disk && room > 0 && !has_ample_disk(room)) continue;
      Descriptor file = place == Place::own_disk ? make_spill_file(size)
                                                 : make_last_resort_file(settings, size, room);
      if (!file) continue;
      buffer.copy_to_disk(std::move(file), place, goes_on);
      return true;
    } catch (const Error&) {
      // The next place may do.
    }
  }
  return false;
}

// Returns whether there were any.
bool BufferPool::State::free_older_than(int age) {
  const std::lock_guard lock(mutex);
  for (auto& [capacity, entry] : free) {
    if (entry.age > age) discard(std::move(entry.buffer));
  }
  return std::erase_if(free, [](const auto& entry) { return !entry.second.buffer; }) > 0;
}

// Returns whether there were any. The writer's descriptor would keep the memory of a closed file.
bool BufferPool::State::cancel_tentative_loans() {
  const std::lock_guard lock(mutex);
  bool were_any = false;
  for (const auto& [buffer, owner] : in_use) {
    const std::uint64_t size = buffer->cancel_loan();
    if (size == 0) continue;
    were_any = has_cancelled_loans = true;
    memory.closings.add([state = shared_from_this(), file = buffer->file(), size] {
      std::ignore = ::ftruncate(file->get(), 0);
      state->memory.used -= size;
    });
  }
  return were_any;
}

void BufferPool::State::give_back(std::unique_ptr<Buffer> buffer) {
  const std::lock_guard lock(mutex);
  in_use.erase(buffer.get());
  if (Descriptor outdated = buffer->forget_copy())
    folder.closings.add([doomed = std::make_shared<Descriptor>(std::move(outdated))] {});
  // The old contents of a buffer on disk would be read in, only to be overwritten.
  if (buffer->is_on_disk() || !buffer->is_reusable()) return discard(std::move(buffer));
  const std::uint64_t capacity = buffer->bytes().size();
  free.emplace(capacity, Free{std::move(buffer)});
}

void BufferPool::State::discard(std::unique_ptr<Buffer> buffer) {
  Account& account = account_of(buffer->place());
  const std::uint64_t size = buffer->bytes().size();
  if (!buffer->is_on_disk() && size < huge_page_size) return void(account.used -= size);
  account.closings.add([state = shared_from_this(), &account, size,
                        doomed = BufferPointer(std::move(buffer))]() mutable {
    doomed = nullptr;
    account.used -= size;
  });
}

}  // namespace tocsin::store
