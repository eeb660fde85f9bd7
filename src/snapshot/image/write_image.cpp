#include "snapshot/image/write_image.hpp"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

// Gathers pieces of memory into few system calls. After an error it writes nothing more.
class Writer {
 public:
  Writer(int file, off_t offset) : file_(file), size_(offset) {}

  void add(const void* bytes, std::size_t size) {
    if (size == 0) return;
    if (pieces_.size() == pieces_.capacity()) flush();
    pieces_.push_back({const_cast<void*>(bytes), size});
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

  void copy_file(const OpenFile& source) {
    flush();
    // The program's own descriptor may be for writing only.
    const raw::File reader(
        raw::open(ShortText("/proc/self/fd/{}", source.number).c_str(), O_RDONLY | O_CLOEXEC));
    raw::lseek(file_, size_, SEEK_SET);
    for (std::uint64_t rest = source.contents_size; rest > 0 && error_ == 0;) {
      rest -= note(raw::sendfile(file_, reader.get(), nullptr, rest));
    }
  }

  [[nodiscard]] off_t size() const { return size_; }
  [[nodiscard]] int error() const { return error_; }

 private:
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
  int error_ = 0;
  boost::container::static_vector<iovec, 512> pieces_;
};

void write_pages(Writer& writer, const Region& region, std::span<const Range> runs) {
  const bool is_hidden = !runs.empty() && (region.protection & PROT_READ) == 0;
  const auto protection = static_cast<int>(region.protection);
  if (is_hidden) raw::mprotect(region.range.pointer(), region.range.size(), protection | PROT_READ);
  for (const Range& run : runs) writer.add(run.pointer(), run.size());
  if (!is_hidden) return;
  writer.flush();
  raw::mprotect(region.range.pointer(), region.range.size(), protection);
}

}  // namespace

MaybeObstacle write_image(Draft& draft, int file, std::uint64_t& end) {
  Header& header = draft.header;
  header.region_count = draft.regions.size();
  header.run_count = draft.runs.size();
  header.mapped_file_count = draft.mapped_files.size();
  header.open_file_count = draft.open_files.size();
  header.blob_size = draft.blob.size();

  Writer writer(file, static_cast<off_t>(end));
  writer.add(&header, sizeof header);
  writer.add_table(draft.regions);
  writer.add_table(draft.runs);
  writer.add_table(draft.mapped_files);
  writer.add_table(draft.open_files);
  writer.add_table(draft.blob);
  for (const OpenFile& open_file : draft.open_files) {
    if (open_file.contents_size > 0) writer.copy_file(open_file);
  }
  // Whole pages are quicker to copy, both into a memory file and out of it.
  static constexpr std::array<std::byte, page_size> padding{};
  writer.flush();
  writer.add(padding.data(), round_up_to_page(writer.size()) - writer.size());
  const Range* runs = draft.runs.data();
  for (const Region& region : draft.regions) {
    write_pages(writer, region, {runs, region.run_count});
    runs += region.run_count;
  }
  writer.flush();

  end = writer.size();
  errno = writer.error();
  if (errno != 0) return cannot("write its image");
  return std::nullopt;
}

}  // namespace tocsin::image
