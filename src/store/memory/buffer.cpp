#include "store/memory/buffer.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstring>
#include <future>

#include "base/shard_memory.hpp"
#include "base/stream_input.hpp"
#include "store/files.hpp"
#include "store/memory/spill_folder.hpp"

namespace tocsin::store {
namespace {

constexpr std::size_t step_size = 4 << 20;
constexpr std::size_t steps_per_sync = 4;
constexpr std::uint64_t allocation_step = 16 << 20;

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

}  // namespace

// The buffer stays where it is while this lives.
class Buffer::Writing {
 public:
  explicit Writing(Buffer& buffer) : buffer_(buffer) { count(1); }
  Writing(const Writing&) = delete;
  ~Writing() { count(-1); }

 private:
  void count(int writers) const {
    const std::lock_guard lock(buffer_.mutex_);
    buffer_.writers_ += writers;
    buffer_.last_write_ = Clock::now();
  }

  Buffer& buffer_;
};

std::shared_ptr<const Descriptor> Buffer::file() const {
  const std::lock_guard lock(mutex_);
  return file_;
}

void Buffer::write(std::uint64_t offset, ByteView bytes) {
  const Writing writing(*this);
  if (!is_on_disk()) return stream_bytes(bytes, mapping_.bytes().data() + offset);
  constexpr std::string_view action = "keep a checkpoint on disk";
  if (!hidden_) return write_at(file_->get(), offset, bytes, action);
  // The client would drop cached bytes that a missing export refuses.
  hidden_->use(O_WRONLY, [&](const Descriptor& file) {
    write_at(file.get(), offset, bytes, action);
    checked(::fdatasync(file.get()), action);
  });
}

void Buffer::fill(std::uint64_t offset, std::uint64_t size, const Producer& produce) {
  const Writing writing(*this);
  if (!is_on_disk()) return produce(offset, mapping_.bytes().subspan(offset, size));
  Bytes piece;
  for (const std::uint64_t end = offset + size; offset < end; offset += piece.size()) {
    piece.resize(std::min(step_size, end - offset));
    produce(offset, piece);
    write(offset, piece);
  }
}

Descriptor Buffer::lend_for_writing() {
  const std::lock_guard lock(mutex_);
  loan_ = Loan::for_writing;
  ::lseek(file_->get(), 0, SEEK_SET);
  return Descriptor(checked(::fcntl(file_->get(), F_DUPFD_CLOEXEC, 0), "share a checkpoint"));
}

Descriptor Buffer::lend_for_reading() {
  std::unique_lock lock(mutex_);
  loan_ = Loan::for_reading;
  const std::shared_ptr<const Descriptor> lent = file_;
  const HiddenFile* const hidden = hidden_.get();
  lock.unlock();
  if (Descriptor reader; hidden != nullptr) {
    hidden->use(O_RDONLY, [&](Descriptor file) { reader = std::move(file); });
    return reader;
  }
  const std::string path = fmt::format("/proc/self/fd/{}", lent->get());
  return Descriptor(
      checked(::open(path.c_str(), O_RDONLY | O_NOATIME | O_CLOEXEC), "share a checkpoint"));
}

void Buffer::shorten(std::uint64_t size) {
  const std::lock_guard lock(mutex_);
  loan_ = Loan::none;
  size_ = size;
  last_write_ = Clock::now();
}

void Buffer::extend(std::uint64_t capacity, std::size_t thread_count,
                    const std::function<void(std::uint64_t)>& check) const {
  check(capacity - size_);
  const std::uint64_t start = size_ / huge_page_size * huge_page_size;
  std::atomic<std::uint64_t> not_begun = capacity - start;
  // The kernel clears each page as it is allocated, which takes longer than filling it will.
  run_in_parallel((capacity - start - 1) / allocation_step + 1, thread_count,
                  [&](std::size_t step) {
                    const std::uint64_t offset = start + step * allocation_step;
                    const std::uint64_t size = std::min(allocation_step, capacity - offset);
                    const std::uint64_t wanted = not_begun.fetch_sub(size);
                    if (step > 0) check(std::min(wanted, capacity - size_));
                    allocate_huge_pages(file_->get(), offset, size);
                    if (!allocate(file_->get(), offset, size))
                      throw NoRoom(fmt::format("{} (see `ulimit -f`)", std::strerror(errno)));
                  });
  ::fchmod(file_->get(), S_IRUSR);
}

bool Buffer::follow_file() {
  const std::uint64_t size = size_of(file_->get());
  Mapping whole =
      is_on_disk() ? Mapping::read_only(file_->get(), size) : Mapping::shared(file_->get(), size);
  if (!whole) return false;
  ::madvise(whole.bytes().data(), whole.bytes().size(), MADV_DONTDUMP);
  const std::lock_guard lock(mutex_);
  mapping_ = std::move(whole);
  if (place_ == Place::checkpoint_folder) hidden_ = HiddenFile::of(file_->get(), mapping_.bytes());
  size_ = size;
  return true;
}

void Buffer::touch_if_on_disk() const {
  if (is_on_disk()) ::futimens(file_->get(), nullptr);
}

std::optional<Instant> Buffer::last_write() const {
  const std::lock_guard lock(mutex_);
  if (loan_ == Loan::for_writing) return std::nullopt;
  return writers_ > 0 ? Clock::now() : last_write_;
}

bool Buffer::copy_to_disk(Descriptor file, Place place, const std::function<bool()>& goes_on) {
  constexpr std::string_view action = "move a checkpoint to disk";
  std::unique_lock lock(mutex_);
  const Instant written = last_write_;
  for (ByteView rest = bytes(); is_unchanged_since(written) && !rest.empty(); lock.lock()) {
    lock.unlock();
    if (!goes_on()) return false;
    append(file.get(), take_front(rest, step_size), action);
    ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    // The kernel can reclaim only those pages that the disk, or the file server, has made safe.
    if (rest.size() / step_size % steps_per_sync == 0) checked(::fdatasync(file.get()), action);
  }
  if (!is_unchanged_since(written)) return false;
  const Copy outdated = std::exchange(copy_, {std::move(file), place, written});
  lock.unlock();
  return true;
}

bool Buffer::has_copy() const {
  const std::lock_guard lock(mutex_);
  return copy_.file && is_unchanged_since(copy_.last_write);
}

// A buffer that was shortened is mapped beyond its end, and that part too would keep the memory.
std::shared_ptr<const Descriptor> Buffer::switch_to_copy() {
  const std::lock_guard lock(mutex_);
  if (!copy_.file || !is_unchanged_since(copy_.last_write)) return nullptr;
  auto in_memory = std::exchange(file_, std::make_shared<Descriptor>(std::move(copy_.file)));
  const std::span<std::byte> whole = mapping_.bytes();
  if (copy_.place == Place::checkpoint_folder) hidden_ = HiddenFile::of(file_->get(), whole);
  const void* mapped =
      ::mmap(whole.data(), whole.size(), PROT_READ, MAP_SHARED | MAP_FIXED, file_->get(), 0);
  TOCSIN_ASSERT(mapped == whole.data());
  ::madvise(whole.data(), whole.size(), MADV_DONTDUMP);
  place_ = copy_.place;
  return in_memory;
}

Descriptor Buffer::forget_copy() {
  const std::lock_guard lock(mutex_);
  return std::move(copy_.file);
}

}  // namespace tocsin::store
