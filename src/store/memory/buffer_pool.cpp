#include "store/memory/buffer_pool.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <future>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "base/run_briefly.hpp"
#include "base/shard_memory.hpp"
#include "store/files.hpp"
#include "store/memory/spare_memory.hpp"
#include "store/memory/spill_folder.hpp"
#include "store/wording.hpp"

namespace tocsin::store {
namespace {

constexpr std::uint64_t page_size = 4096;
// Memory is allocated in steps of this size, and what is spare is read again before each, since
// ranks and other agents allocate at the same time. A pool of this size is always allowed.
constexpr std::uint64_t allocation_step = 16 << 20;
// With --checkpoint-memory auto and a disk, the pool takes one part in this many of spare memory.
constexpr std::int64_t spare_parts = 8;
constexpr int age_max = 2;
constexpr Duration reading_lifetime = 10ms;
// For each piece of a trial of the disk. The store does nothing else meanwhile.
constexpr Duration trial_patience = 3s;
constexpr std::uint64_t size_max = std::uint64_t{1} << 47;  // The address space of a process.

// The slack lets a buffer be reused for a shard that has grown a little.
std::uint64_t capacity_for(std::uint64_t size) {
  return (size + size / 128 + page_size) / page_size * page_size;
}

bool allocate(int file, std::uint64_t offset, std::uint64_t size) {
  int result = 0;
  do {
    result = ::fallocate(file, 0, static_cast<off_t>(offset), static_cast<off_t>(size));
  } while (result < 0 && errno == EINTR);
  return result == 0;
}

// On failure it is empty, and errno says why.
Descriptor make_nameless_file(const std::string& folder, std::uint64_t capacity) {
  // Otherwise mmap would write the time of access, and wait for the disk with the address space
  // held.
  Descriptor file(
      ::open(folder.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_NOATIME | O_CLOEXEC, 0600));
  if (!file || !allocate(file.get(), 0, capacity)) return {};
  ::fchmod(file.get(), S_IRUSR);
  return file;
}

void map(Buffer& buffer) {
  if (!buffer.follow_file())
    throw NoRoom(fmt::format("{} (see `ulimit -v`)", std::strerror(errno)));
}

std::unique_ptr<Buffer> make_buffer(Descriptor file, bool is_on_disk) {
  auto buffer = std::make_unique<Buffer>(std::move(file), is_on_disk);
  map(*buffer);
  return buffer;
}

// Calls `action` with each number below `count`, in rising order, on up to `thread_count` threads.
// Rethrows an exception, after which no more calls begin.
void run_in_parallel(std::size_t count, std::size_t thread_count,
                     const std::function<void(std::size_t)>& action) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    try {
      for (std::size_t number = next++; number < count; number = next++) action(number);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> helpers;
  // If no thread can be started, std::async leaves the work to `get`.
  while (helpers.size() + 1 < std::min(count, thread_count)) helpers.push_back(std::async(work));
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

// Shared with the thread that tries the disk.
struct Trial {
  std::atomic<std::uint64_t> obtained = 0;
  std::atomic<bool> is_enough = false;
  std::atomic<bool> is_abandoned = false;
  std::vector<Descriptor> files;
};

}  // namespace

struct BufferPool::State {
  struct Free {
    std::unique_ptr<Buffer> buffer;
    int age = 0;
  };

  std::unique_ptr<Buffer> reuse(std::uint64_t size);
  std::unique_ptr<Buffer> make(std::uint64_t capacity, std::uint64_t headroom);
  std::unique_ptr<Buffer> make_in_memory(std::uint64_t capacity, std::uint64_t headroom);
  std::unique_ptr<Buffer> make_on_disk(std::uint64_t capacity);
  [[nodiscard]] Descriptor make_spill_file(std::uint64_t capacity);
  [[nodiscard]] std::optional<std::uint64_t> free_on_disk();
  void try_disk(std::uint64_t wanted, Trial& trial);
  [[nodiscard]] std::int64_t spare() const {
    return spare_memory(settings.root, margin) - static_cast<std::int64_t>(set_aside);
  }
  [[nodiscard]] std::int64_t spare_before_taking(std::uint64_t size);
  [[nodiscard]] bool exceeds_share(std::uint64_t more);
  [[nodiscard]] bool has_ample_disk(std::uint64_t more);
  [[nodiscard]] std::uint64_t memory_limit() const;
  [[nodiscard]] std::uint64_t memory_within(Margin kept_free, std::uint32_t shares) const;
  bool free_older_than(int age);
  void give_back(std::unique_ptr<Buffer> buffer);

  const RoomSettings settings;
  std::mutex mutex;
  std::multimap<std::uint64_t, Free> free;  // By capacity.
  std::atomic<std::uint64_t> memory_used = 0;
  std::atomic<std::uint64_t> disk_used = 0;
  std::atomic<std::uint64_t> set_aside = 0;  // For ranks that are about to be restored.
  std::atomic<std::uint64_t> always_allowed = allocation_step;  // For small buffers.
  std::atomic<Margin> margin = Margin::wide;
  struct {
    Instant time;
    std::int64_t spare = 0;
    std::uint64_t memory_used = 0;
  } last_reading;
  std::string spill_folder;
  std::shared_ptr<Trial> held_trial;
  std::atomic<bool> is_trying_disk = false;
};

std::uint64_t memory_budget(const RoomSettings& settings, std::int64_t spare, std::uint64_t held) {
  const std::uint64_t unused_by_ranks = std::max<std::int64_t>(
      static_cast<std::int64_t>(held) + spare / settings.nodes_on_machine, 0);
  return settings.memory_max == UINT64_MAX ? unused_by_ranks / spare_parts
                                           : std::min(settings.memory_max, unused_by_ranks);
}

BufferPool::BufferPool(RoomSettings settings) : state_(new State{std::move(settings)}) {}

BufferPointer BufferPool::take(std::uint64_t size, std::uint64_t headroom) const {
  headroom = std::max(headroom, state_->set_aside.load());
  try {
    return take_leaving(size, headroom);
  } catch (const NoRoom&) {
    if (headroom == 0) throw;
  }
  return take_leaving(size, 0);
}

BufferPointer BufferPool::take_for_restore(std::uint64_t size, std::uint64_t headroom) const {
  try {
    return take_leaving(size, std::max(headroom, state_->set_aside.load()));
  } catch (const NoRoom&) {
    if (size > size_max) throw;
    Descriptor file = make_nameless_file(state_->settings.last_resort_folder, capacity_for(size));
    return file ? make_buffer(std::move(file), true) : take_leaving(size, 0);
  }
}

BufferPointer BufferPool::take_leaving(std::uint64_t size, std::uint64_t headroom) const {
  if (size > size_max) throw NoRoom("has no room for " + describe_size(size));
  std::unique_ptr<Buffer> buffer = state_->reuse(size);
  if (!buffer) buffer = state_->make(capacity_for(size), headroom);
  return {buffer.release(),
          [state = state_](Buffer* used) { state->give_back(std::unique_ptr<Buffer>(used)); }};
}

void BufferPool::account_for_growth(Buffer& buffer) const {
  const std::uint64_t before = buffer.bytes().size();
  map(buffer);
  (buffer.is_on_disk() ? state_->disk_used : state_->memory_used) += buffer.bytes().size() - before;
}

void BufferPool::age() const {
  state_->free_older_than(age_max - 1);
  const std::lock_guard lock(state_->mutex);
  for (auto& [capacity, entry] : state_->free) ++entry.age;
}

std::string BufferPool::spill_folder() const {
  const std::lock_guard lock(state_->mutex);
  return state_->spill_folder;
}

std::optional<std::uint64_t> BufferPool::tight_limit() const {
  // A spare holds only parity, and needs about twenty times as much once it has ranks.
  constexpr std::uint64_t ample = 32;
  const std::uint64_t used = state_->memory_used;
  const std::uint64_t limit = state_->memory_limit();
  if (limit / ample > used) return std::nullopt;
  const std::optional<std::uint64_t> free = state_->free_on_disk();
  const std::uint64_t spilled = state_->disk_used;
  if (!free || (limit + *free) / ample > used + spilled) return std::nullopt;
  return limit + spilled + *free;
}

bool BufferPool::try_room(std::uint64_t total) const {
  std::unique_lock lock(state_->mutex);
  std::shared_ptr<Trial> trial = std::move(state_->held_trial);
  lock.unlock();
  trial = std::make_shared<Trial>();
  const std::uint64_t spilled = state_->disk_used;
  const std::uint64_t beyond_memory = total - std::min(total, state_->memory_limit());
  if (beyond_memory <= spilled) return true;

  // The job may well do without this disk, so one that has stalled only counts as full.
  const auto work = [state = state_, trial, wanted = beyond_memory - spilled] {
    state->try_disk(wanted, *trial);
    state->is_trying_disk = false;
  };
  std::uint64_t seen = 0;
  const auto has_advanced = [&] {
    const std::uint64_t before = std::exchange(seen, trial->obtained.load());
    return seen > before;
  };
  if (state_->is_trying_disk.exchange(true) || !run_briefly(trial_patience, work, has_advanced)) {
    trial->is_abandoned = true;
    return false;
  }
  if (!trial->is_enough) return false;
  lock.lock();
  state_->held_trial = std::move(trial);
  return true;
}

bool BufferPool::has_memory_for_ranks(const checkpoints::Load& load) const {
  return load.more_memory == 0 || std::cmp_less_equal(load.more_memory, state_->spare());
}

void BufferPool::set_aside_for_ranks(std::uint64_t bytes) const {
  state_->set_aside = std::min(bytes, size_max);
}

bool BufferPool::would_crowd_out_ranks(std::uint64_t size) const {
  return state_->set_aside > 0 && state_->memory_used + size > allocation_step &&
         state_->spare() < static_cast<std::int64_t>(size) && !state_->has_ample_disk(size);
}

bool BufferPool::leaves_ranks_no_room() const {
  return std::cmp_greater(state_->memory_used + state_->set_aside,
                          memory_limit(state_->settings.root));
}

bool BufferPool::suits_memory(std::uint64_t total) const {
  const RoomSettings& settings = state_->settings;
  return total <= std::min(allocation_step, settings.memory_max) ||
         total <= memory_budget(settings, state_->spare(), state_->memory_used);
}

bool BufferPool::suits_disk(std::uint64_t total) const {
  return state_->has_ample_disk(total - std::min(total, state_->disk_used.load()));
}

// With the narrow margin the alternative is to refuse the job, so nothing is then kept back for the
// machine's other nodes, which may need less, or for the program's files.
BufferPool::Capacity BufferPool::capacity(Margin margin) const {
  const std::uint32_t shares = margin == Margin::wide ? state_->settings.nodes_on_machine : 1;
  std::uint64_t free = state_->free_on_disk().value_or(size_max) / shares;
  if (margin == Margin::wide) free -= free / 8;
  return {std::max(state_->memory_within(margin, shares),
                   std::min(allocation_step, state_->settings.memory_max)),
          state_->disk_used + free};
}

std::uint64_t BufferPool::unused_memory() const {
  const std::uint64_t total =
      state_->memory_within(Margin::wide, state_->settings.nodes_on_machine);
  return total - std::min(total, state_->memory_used.load());
}

void BufferPool::narrow_margin() const { state_->margin = Margin::narrow; }

void BufferPool::expect_only_lists() const {
  state_->free_older_than(-1);
  state_->always_allowed = state_->memory_used + allocation_step;
}

bool BufferPool::holds_too_much() const {
  return is_large() && (state_->spare() < 0 ||
                        (state_->exceeds_share(0) && state_->has_ample_disk(allocation_step)));
}

bool BufferPool::is_large() const { return state_->memory_used > allocation_step; }

bool BufferPool::give_memory_back(std::span<const BufferPointer> finished) const {
  if (state_->free_older_than(-1)) return true;
  const auto size_in_memory = [](const BufferPointer& buffer) {
    return buffer->is_on_disk() ? 0 : buffer->bytes().size();
  };
  const auto largest = std::ranges::max_element(finished, {}, size_in_memory);
  if (largest == finished.end() || (*largest)->is_on_disk()) return false;
  const std::uint64_t capacity = size_in_memory(*largest);
  try {
    (*largest)->move_to_disk(state_->make_spill_file(capacity));
  } catch (const Error&) {
    return false;
  }
  state_->memory_used -= capacity;
  state_->disk_used += capacity;
  return true;
}

std::unique_ptr<Buffer> BufferPool::State::reuse(std::uint64_t size) {
  const std::lock_guard lock(mutex);
  const auto best = free.lower_bound(size);
  if (best == free.end() || best->first > capacity_for(size + size / 4)) return nullptr;
  return std::move(free.extract(best).mapped().buffer);
}

std::unique_ptr<Buffer> BufferPool::State::make(std::uint64_t capacity, std::uint64_t headroom) {
  {
    // A shard that has outgrown its buffer would otherwise raise the peak by a whole version.
    const std::lock_guard lock(mutex);
    const auto larger = free.lower_bound(capacity);
    if (larger != free.begin() && std::prev(larger)->first > capacity / 2) {
      memory_used -= free.extract(std::prev(larger)).key();
    }
  }
  if (exceeds_share(capacity) && has_ample_disk(capacity)) {
    try {
      return make_on_disk(capacity);
    } catch (const NoRoom&) {
      // A quota, perhaps. Memory is still better than no checkpoint.
    }
  }
  std::string memory_problem;
  do {
    try {
      return make_in_memory(capacity, headroom);
    } catch (const NoRoom& problem) {
      memory_problem = problem.what();
    }
  } while (free_older_than(-1));
  try {
    return make_on_disk(capacity);
  } catch (const NoRoom& disk_problem) {
    throw NoRoom(fmt::format(
        "has no room for {} more, beside the {} that it holds. In memory: {}. "
        "On disk: {}",
        describe_size(capacity), describe_size(memory_used), memory_problem, disk_problem.what()));
  }
}

std::unique_ptr<Buffer> BufferPool::State::make_in_memory(std::uint64_t capacity,
                                                          std::uint64_t headroom) {
  if (capacity > settings.memory_max - std::min(settings.memory_max, memory_used.load())) {
    throw NoRoom("--checkpoint-memory is " + describe_size(settings.memory_max));
  }
  Descriptor file = make_memory_file();
  const auto require_spare = [&](std::uint64_t wanted, std::uint64_t obtained) {
    if (memory_used + capacity <=
        (capacity < allocation_step ? always_allowed.load() : allocation_step))
      return;
    const auto unused =
        static_cast<std::uint64_t>(std::max<std::int64_t>(spare_before_taking(capacity), 0));
    if (unused < wanted + std::min(headroom, size_max))
      throw NoRoom(fmt::format("only {} can be spared", describe_size(unused + obtained)));
  };
  // The later checks leave out the steps that other threads have begun.
  require_spare(capacity, 0);
  std::atomic<std::uint64_t> not_begun = capacity;
  const auto allocate_step = [&](std::size_t step) {
    const std::uint64_t offset = step * allocation_step;
    const std::uint64_t size = std::min(allocation_step, capacity - offset);
    not_begun -= size;
    if (step > 0) require_spare(size + not_begun, offset);
    allocate_huge_pages(file.get(), offset, size);
    if (!allocate(file.get(), offset, size)) {
      throw NoRoom(fmt::format("{} (see `ulimit -f`)", std::strerror(errno)));
    }
  };
  // The kernel clears each page as it is allocated, which takes longer than filling it will.
  run_in_parallel((capacity + allocation_step - 1) / allocation_step, settings.core_count,
                  allocate_step);
  checked(::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_SEAL), "seal a checkpoint");
  ::fchmod(file.get(), S_IRUSR);
  auto buffer = make_buffer(std::move(file), false);
  memory_used += capacity;
  return buffer;
}

std::unique_ptr<Buffer> BufferPool::State::make_on_disk(std::uint64_t capacity) {
  auto buffer = make_buffer(make_spill_file(capacity), true);
  disk_used += capacity;
  return buffer;
}

// A node asks for all its ranks' buffers at once, and to read /proc and /sys takes longer than to
// make a small one. So a reading serves again for a moment, as long as the pool has since taken
// only a sliver of it.
std::int64_t BufferPool::State::spare_before_taking(std::uint64_t size) {
  const std::lock_guard lock(mutex);
  const Instant now = Clock::now();
  const std::uint64_t taken = memory_used - std::min(memory_used.load(), last_reading.memory_used);
  if (size > 0 && now - last_reading.time < reading_lifetime &&
      std::cmp_less(taken + size, last_reading.spare / 64))
    return last_reading.spare - static_cast<std::int64_t>(taken);
  last_reading = {now, spare_memory(settings.root, margin), memory_used};
  return last_reading.spare;
}

// Whether the pool, with `more` bytes, would hold more than its share of the spare memory.
bool BufferPool::State::exceeds_share(std::uint64_t more) {
  const std::uint64_t wanted = memory_used + more;
  if (settings.memory_max != UINT64_MAX || wanted <= allocation_step) return false;
  const std::int64_t left = spare_before_taking(more) - static_cast<std::int64_t>(set_aside + more);
  return left / (spare_parts - 1) / settings.nodes_on_machine < static_cast<std::int64_t>(wanted);
}

// The program may need that disk too. So while memory would do, the pool takes at most half of it.
bool BufferPool::State::has_ample_disk(std::uint64_t more) {
  return free_on_disk().value_or(size_max) / settings.nodes_on_machine >= disk_used + 2 * more;
}

Descriptor BufferPool::State::make_spill_file(std::uint64_t capacity) {
  const std::string folder = choose_spill_folder(settings);
  if (folder.empty()) throw NoRoom("there is none for it (see --checkpoint-spill)");
  {
    const std::lock_guard lock(mutex);
    spill_folder = folder;
  }
  Descriptor file = make_nameless_file(folder, capacity);
  if (!file) throw NoRoom(fmt::format("{} in {}", std::strerror(errno), folder));
  return file;
}

// Empty if the file system does not say.
std::optional<std::uint64_t> BufferPool::State::free_on_disk() {
  const std::string folder = choose_spill_folder(settings);
  if (folder.empty()) return 0;
  // The agent watches for a stalled disk only while `spill_folder` names one.
  std::unique_lock lock(mutex);
  std::string in_use = std::exchange(spill_folder, folder);
  lock.unlock();
  struct statvfs disk {};
  const bool is_there = ::statvfs(folder.c_str(), &disk) == 0;
  lock.lock();
  if (disk_used == 0) spill_folder = std::move(in_use);
  if (is_there && disk.f_blocks == 0) return std::nullopt;
  return disk.f_frsize * disk.f_bavail;
}

// In pieces, to show progress, and since `ulimit -f` is for each file.
void BufferPool::State::try_disk(std::uint64_t wanted, Trial& trial) {
  constexpr std::uint64_t piece_count = 32;
  if (free_on_disk().value_or(size_max) < wanted) return;
  const std::uint64_t piece = capacity_for(wanted / piece_count);
  std::unique_lock lock(mutex);
  std::string in_use = spill_folder;
  lock.unlock();
  try {
    for (; trial.obtained < wanted && !trial.is_abandoned; trial.obtained += piece)
      trial.files.push_back(make_spill_file(std::min(piece, wanted - trial.obtained)));
    trial.is_enough = true;
  } catch (const NoRoom&) {
    trial.files.clear();
  }
  lock.lock();
  if (disk_used == 0) spill_folder = std::move(in_use);
}

std::uint64_t BufferPool::State::memory_limit() const {
  const std::uint64_t used = memory_used;
  if (used <= allocation_step) return settings.memory_max;
  return std::min(settings.memory_max,
                  used + std::max<std::int64_t>(spare(), 0) / settings.nodes_on_machine);
}

// The most memory that the pool could hold, if it gets one of so many shares of what is spare.
std::uint64_t BufferPool::State::memory_within(Margin kept_free, std::uint32_t shares) const {
  const std::int64_t more = spare_memory(settings.root, kept_free) / shares;
  return std::min<std::uint64_t>(
      settings.memory_max,
      std::max<std::int64_t>(static_cast<std::int64_t>(memory_used) + more, 0));
}

// Returns whether any memory was freed.
bool BufferPool::State::free_older_than(int age) {
  const std::lock_guard lock(mutex);
  const std::uint64_t before = memory_used;
  std::erase_if(free, [&](const auto& entry) {
    if (entry.second.age <= age) return false;
    memory_used -= entry.first;
    return true;
  });
  return memory_used < before;
}

void BufferPool::State::give_back(std::unique_ptr<Buffer> buffer) {
  const std::uint64_t capacity = buffer->bytes().size();
  // The old contents of a buffer on disk would be read in, only to be overwritten.
  if (buffer->is_on_disk()) {
    disk_used -= capacity;
    return;
  }
  const std::lock_guard lock(mutex);
  if (buffer->is_reusable()) {
    free.emplace(capacity, Free{std::move(buffer)});
  } else {
    memory_used -= capacity;
  }
}

}  // namespace tocsin::store
