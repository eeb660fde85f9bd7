#include "snapshot/image/write_image.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cstring>
#include <ranges>
#include <utility>

#include "base/shard_memory.hpp"
#include "snapshot/image/covered_pages.hpp"
#include "snapshot/image/page_layout.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

// Closing any descriptor of a file releases the record locks that belong to the closer's table of
// descriptors. So this runs `action` in a thread with a copy of the table, and waits for its end.
template <typename Action>
bool with_own_descriptors(Action action) {
  constexpr int flags = CLONE_VM | CLONE_FS | CLONE_SIGHAND | CLONE_THREAD | CLONE_VFORK;
  alignas(16) std::array<std::byte, 16 << 10> stack;
  const auto run = [](void* argument) {
    (*static_cast<Action*>(argument))();
    return static_cast<int>(system_call(SYS_exit, 0));
  };
  const pid_t thread = ::clone(run, stack.data() + stack.size(), flags, &action);
  if (thread < 0) return false;
  constexpr timespec pause{.tv_nsec = 50'000};
  while (system_call(SYS_tgkill, start.pid, thread, 0) == 0) system_call(SYS_nanosleep, &pause);
  return true;
}

// Gathers pieces of memory into few system calls. After an error it writes nothing more.
class Writer {
 public:
  // It syncs the file each time that it has written `dirty_max` bytes.
  Writer(int file, off_t offset, std::size_t dirty_max)
      : file_(file), size_(offset), dirty_max_(dirty_max) {}

  void add(const void* bytes, std::size_t size) {
    for (std::span rest(static_cast<const std::byte*>(bytes), size); !rest.empty();) {
      const std::size_t step = std::min(rest.size(), dirty_max_ - dirty_);
      if (pieces_.size() == pieces_.capacity()) flush();
      pieces_.push_back({const_cast<std::byte*>(rest.data()), step});
      rest = rest.subspan(step);
      dirty_ += step;
      if (dirty_ == dirty_max_) sync();
    }
  }

  // About twice as fast as `add`, for a large range and a memory file of huge pages.
  void add_through_mapping(Range range) {
    flush();
    const ByteView bytes(static_cast<const std::byte*>(range.pointer()), range.size());
    const std::size_t copied = copy_through_mapping(file_, size_, bytes);
    size_ += static_cast<off_t>(copied);
    add(bytes.data() + copied, bytes.size() - copied);
  }

  // Leaves holes for the pages that `lender` takes.
  void add_or_lend(const Region& region, Range run, Lender& lender) {
    while (run.size() > 0) {
      flush();
      const auto [range, is_lent] = lender.take(region, run, size_);
      if (is_lent) size_ += static_cast<off_t>(range.size());
      if (!is_lent) add(range.pointer(), range.size());
    }
  }

  void pad_to(std::uint64_t offset) {
    static constexpr std::array<std::byte, page_size> zeros{};
    flush();
    for (std::uint64_t next = size_; next < offset && error_ == 0; next += page_size)
      add(zeros.data(), std::min<std::uint64_t>(page_size, offset - next));
    flush();
  }

  void sync() {
    flush();
    if (error_ == 0 && raw::call<SYS_fdatasync>(file_) < 0) error_ = errno;
    dirty_ = 0;
  }
  template <typename Table>
  void add_table(const Table& table) {
    add(table.data(), table.size() * sizeof(typename Table::value_type));
  }

  void flush() {
    for (std::span<iovec> rest(pieces_.data(), pieces_.size()); !rest.empty() && error_ == 0;) {
      std::size_t written = note(raw::pwritev(file_, rest.data(), rest.size(), size_));
      for (; !rest.empty() && written >= rest[0].iov_len; rest = rest.subspan(1)) {
        written -= rest[0].iov_len;
      }
      if (rest.empty()) break;
      rest[0] = {static_cast<std::byte*>(rest[0].iov_base) + written, rest[0].iov_len - written};
    }
    pieces_.clear();
  }

  // `extents` is an array of Range.
  void copy_file(const OpenFile& source, std::string_view extents) {
    flush();
    if ((source.status_flags & (O_WRONLY | O_PATH | O_DIRECT)) == 0)
      return copy_from(source.number, extents);
    // Its mode may forbid even its owner to read it.
    const bool is_unreadable = (source.mode & S_IRUSR) == 0;
    const auto set_mode = [&](std::uint64_t mode) {
      if (is_unreadable) system_call(SYS_fchmod, source.number, mode);
    };
    set_mode(source.mode | S_IRUSR);
    const bool has_run = with_own_descriptors([&] {
      const raw::File reader(
          raw::open(ShortText("/proc/self/fd/{}", source.number).c_str(), O_RDONLY | O_CLOEXEC));
      copy_from(reader.get(), extents);
    });
    if (!has_run) error_ = errno;
    set_mode(source.mode);
  }

  [[nodiscard]] off_t size() const { return size_; }
  [[nodiscard]] int error() const { return error_; }

 private:
  void copy_from(int reader, std::string_view extents) {
    raw::lseek(file_, size_, SEEK_SET);
    for (Range data; !extents.empty(); extents.remove_prefix(sizeof data)) {
      std::memcpy(&data, extents.data(), sizeof data);
      while (data.size() > 0 && error_ == 0)
        note(raw::sendfile(file_, reader, &data.start, data.size()));
    }
  }

  std::size_t note(ssize_t result) {
    if (result <= 0) {
      error_ = result < 0 ? errno : EIO;
      return 0;
    }
    size_ += result;
    return result;
  }

  int file_;
  off_t size_;
  std::size_t dirty_max_;
  std::size_t dirty_ = 0;
  int error_ = 0;
  boost::container::static_vector<iovec, 512> pieces_;
};

// Of the store's files, only those in the checkpoint folder have one.
bool has_name(int file) {
  struct stat status {};
  return raw::fstat(file, &status) == 0 && status.st_nlink > 0;
}

// A node that writes images to the checkpoint folder is short of memory, and the kernel cannot
// reclaim a page that the file server has yet to take. So a 64th of an image may be in that state.
std::size_t dirty_limit(const PageLayout& layout) {
  return round_up_to_page(std::max<std::size_t>(layout.size() / 64, 2 << 20));
}

void write_covered_pages(Writer& writer, const Region& region) {
  for (std::uint64_t done = 0; done < region.covered_size(); done += page_size) {
    const PageBytes bytes = read_covered_page(region, region.range.start + done);
    writer.add(bytes.data(), bytes.size());
    writer.flush();
  }
}

// Writes those of a region's runs that are of one size class.
void write_pages(Writer& writer, const Region& region, std::span<const Range> runs,
                 std::size_t size_class, bool may_map, Lender* lender) {
  auto chosen =
      runs | std::views::filter([&](Range run) { return PageLayout::class_of(run) == size_class; });
  if (chosen.empty()) return;
  const bool is_hidden = (region.protection & PROT_READ) == 0;
  const auto protection = static_cast<int>(region.protection);
  if (is_hidden) raw::mprotect(region.range.pointer(), region.range.size(), protection | PROT_READ);
  // Any other mapping may reach beyond its file. A copy would raise SIGBUS there, where a write
  // fails.
  may_map &= region.kind == Region::Kind::anonymous && (region.flags & Region::shared) == 0;
  for (const Range& run : chosen) {
    if (lender != nullptr) {
      writer.add_or_lend(region, run, *lender);
    } else if (may_map && run.size() >= huge_page_size / 2) {
      writer.add_through_mapping(run);
    } else {
      writer.add(run.pointer(), run.size());
    }
  }
  if (!is_hidden) return;
  writer.flush();
  raw::mprotect(region.range.pointer(), region.range.size(), protection);
}

}  // namespace

MaybeObstacle write_image(Draft& draft, int file, std::uint64_t& end, Lender* lender) {
  Header& header = draft.header;
  header.region_count = draft.regions.size();
  header.run_count = draft.runs.size();
  header.mapped_file_count = draft.mapped_files.size();
  header.open_file_count = draft.open_files.size();
  header.blob_size = draft.blob.size();

  const PageLayout layout({draft.runs.data(), draft.runs.size()});
  const bool is_in_folder = has_name(file);
  Writer writer(file, static_cast<off_t>(end), is_in_folder ? dirty_limit(layout) : SIZE_MAX);
  writer.add(&header, sizeof header);
  writer.add_table(draft.regions);
  writer.add_table(draft.runs);
  writer.add_table(draft.mapped_files);
  writer.add_table(draft.open_files);
  writer.add_table(draft.blob);
  for (const OpenFile& open_file : draft.open_files) {
    if (open_file.contents_size > 0) writer.copy_file(open_file, draft.text(open_file.extents()));
  }
  for (const Region& region : draft.regions) write_covered_pages(writer, region);
  writer.flush();
  writer.pad_to(layout.padded(writer.size()));
  // A page fault that waits for a disk would hold the address space, so only memory is mapped.
  const bool may_map =
      raw::fcntl(file, F_GET_SEALS) >= 0 && !is_in_folder && can_have_huge_shards();
  for (std::size_t size_class = 0; size_class < PageLayout::class_count; ++size_class) {
    if (!layout.has_class(size_class)) continue;
    const Range* runs = draft.runs.data();
    for (const Region& region : draft.regions) {
      write_pages(writer, region, {runs, region.run_count}, size_class, may_map, lender);
      runs += region.run_count;
    }
  }
  writer.flush();
  writer.pad_to(layout.padded(writer.size()));

  if (is_in_folder) writer.sync();
  end = writer.size();
  errno = writer.error();
  if (errno != 0) return cannot("write its image");
  return std::nullopt;
}

}  // namespace tocsin::image
