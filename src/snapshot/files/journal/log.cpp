#include "snapshot/files/journal/log.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstring>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

struct FrameHeader {
  std::uint64_t offset = 0;  // Its own, by which it is found again after damage.
  std::uint32_t size = 0;
  std::uint32_t format = 0;
  std::uint64_t checksum = 0;
};

constexpr std::size_t usual_size_max = 4 * old_bytes_max;

}  // namespace

LogWriter::LogWriter(std::string path, bool synchronous)
    : path_(std::move(path)),
      synchronous_(synchronous),
      file_(open_file(path_, O_WRONLY | O_CREAT | O_EXCL)) {
  if (synchronous_) sync_path(parent_of(path_));
}

void LogWriter::buffer(std::uint64_t time, std::uint64_t call, Entry entry) {
  Bytes frame(sizeof(FrameHeader));
  wire::Writer(frame).put(Record{time, call, committed_, std::move(entry)});
  const ByteView record = ByteView(frame).subspan(sizeof(FrameHeader));
  const FrameHeader header{size_, static_cast<std::uint32_t>(record.size()), record_format,
                           checksum(record)};
  std::memcpy(frame.data(), &header, sizeof header);
  size_ += frame.size();
  unsynced_.insert(unsynced_.end(), frame.begin(), frame.end());
  buffered_ += frame.size();
}

void LogWriter::append(std::uint64_t time, std::uint64_t call, Entry entry) {
  buffer(time, call, std::move(entry));
  flush();
}

void LogWriter::flush() {
  write(std::exchange(buffered_, 0), synchronous_ && unsynced_.size() > usual_size_max);
}

// Writes the last `count` bytes of the log. A file server that is full may drop any that have not
// been synced, so each further try writes all of those.
void LogWriter::write(std::size_t count, bool syncs) {
  with_room(path_, [&] {
    const ByteView bytes = ByteView(unsynced_).last(std::exchange(count, unsynced_.size()));
    write_at(file_.get(), size_ - bytes.size(), bytes, path_);
    if (syncs) sync_file(file_.get(), path_);
  });
  if (syncs || !synchronous_) unsynced_.clear();
}

void LogWriter::commit() {
  if (!unsynced_.empty()) write(std::exchange(buffered_, 0), synchronous_);
  committed_before_ = std::exchange(committed_, size_);
}

void LogWriter::retract() {
  size_ = committed_ = committed_before_;
  unsynced_.clear();
  checked(::ftruncate(file_.get(), size_), "shorten " + shown(path_));
}

void write_log_size(int file, std::uint64_t size, std::string_view path) {
  const std::array note{size, ~size};
  with_room(std::string(path), [&] { write_at(file, 0, std::as_bytes(std::span(note)), path); });
  ::sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE);
}

std::uint64_t read_log_size(const std::string& path) {
  if (!look_up(path)) return 0;
  std::array<std::uint64_t, 2> note{};
  const Bytes bytes = read_at(open_file(path, O_RDONLY).get(), 0, sizeof note, path);
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(note)).begin());
  return note[0] == ~note[1] ? note[0] : 0;
}

LogReader::LogReader(std::string path) : path_(std::move(path)), file_(open_file(path_, O_RDONLY)) {
  std::ignore = status_of(file_.get());  // A size that this node has cached would hide records.
}

void LogReader::for_each(const std::function<void(Record, std::uint64_t)>& visit,
                         std::uint64_t committed) const {
  std::uint64_t torn_at = 0;
  while (std::optional<Frame> frame = frame_at(torn_at)) {
    visit(std::move(frame->record), torn_at);
    torn_at = frame->end;
  }
  if (torn_at < committed) throw_damaged();
  // The damage may be in a header, so later frames are searched for at every byte.
  constexpr std::size_t overlap = sizeof(FrameHeader::offset) - 1;
  for (std::uint64_t start = torn_at + 1;; start += old_bytes_max) {
    const Bytes block = read_at(file_.get(), start, old_bytes_max + overlap, path_);
    for (std::size_t index = 0; index + overlap < block.size(); ++index) {
      std::uint64_t offset = 0;
      std::memcpy(&offset, &block[index], sizeof offset);
      if (offset != start + index) continue;
      const std::optional<Frame> frame = frame_at(offset);
      // A node that has only been fenced may have completed the torn record meanwhile.
      if (frame && frame->record.committed > torn_at && !frame_at(torn_at)) throw_damaged();
    }
    if (block.size() <= old_bytes_max) return;
  }
}

Record LogReader::record_at(std::uint64_t offset) const {
  std::optional<Frame> frame = frame_at(offset);
  if (!frame) throw_damaged();
  return std::move(frame->record);
}

std::optional<LogReader::Frame> LogReader::frame_at(std::uint64_t offset) const {
  FrameHeader header;
  const Bytes front = read_at(file_.get(), offset, sizeof header, path_);
  if (front.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, front.data(), sizeof header);
  if (header.offset != offset || header.size == 0) return std::nullopt;
  // A list of logs or of steps has no bound, but a damaged size must not exhaust the memory.
  if (header.size > usual_size_max &&
      header.size > cached_status_of(file_.get()).value_or(Status()).stamp.size)
    return std::nullopt;
  const Bytes bytes = read_at(file_.get(), offset + sizeof header, header.size, path_);
  if (checksum(bytes) != header.checksum) return std::nullopt;
  if (header.format != record_format) {
    throw Error(
        fmt::format("the undo log {} has format {}, and this release reads only format {}\n"
                    "  Go on with the release of Tocsin that began the run.",
                    shown(path_), header.format, record_format));
  }
  std::optional<Record> record = wire::decode<Record>(bytes);
  if (!record) return std::nullopt;
  return Frame{std::move(*record), offset + sizeof header + header.size};
}

void LogReader::throw_damaged() const {
  throw Error(fmt::format("the undo log {} is damaged", shown(path_)));
}

}  // namespace tocsin::snapshot::files
