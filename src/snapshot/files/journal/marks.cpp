#include "snapshot/files/journal/marks.hpp"

#include <fcntl.h>

#include <cstring>

#include "base/checksum.hpp"
#include "snapshot/files/room.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t slot_size = 256;  // So that none lies across two sectors.
constexpr std::size_t slots_max = 1 << 16;
constexpr int time_per_sync_time = 20;
constexpr Duration debt_max = 1s;
constexpr std::uint64_t slack_min = 64 << 10;

struct SlotHeader {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t with_slack(std::uint64_t bytes) {
  return bytes == 0 ? 0 : saturated_sum(bytes, std::max(bytes, slack_min));
}

}  // namespace

MarkWriter::MarkWriter(std::string path, bool synchronous)
    : path_(std::move(path)),
      synchronous_(synchronous),
      file_(open_file(path_, O_WRONLY | O_CREAT | O_EXCL)) {}

void MarkWriter::set(Mark mark) {
  const auto [found, is_new] = slots_.try_emplace(mark.so_far.inode);
  Slot& slot = found->second;
  if (is_new && free_offsets_.empty()) {
    slot.offset = (slots_.size() - 1) * slot_size;
  } else if (is_new) {
    slot.offset = free_offsets_.back();
    free_offsets_.pop_back();
  }
  const bool is_granted = !slot.syncs_each_write && slot.granted.covers(mark.so_far.growth);
  if (synchronous_ && mark.may_change && (!is_granted || Clock::now() > synced_at_ + lease)) {
    renew(slot, mark);
  }
  mark.is_last = synchronous_ && slot.syncs_each_write;
  slot.may_change = mark.may_change;
  with_room(path_, [&] { write(slot, mark); });
}

// The grant is exact for as long as that is cheap, since somebody else's bytes could hide in more.
void MarkWriter::renew(Slot& slot, Mark mark) {
  const Instant start = Clock::now();
  const Growth& needed = mark.so_far.growth;
  slot.syncs_each_write = in_debt_until_ < start + debt_max;
  slot.granted =
      slot.syncs_each_write ? needed : Growth{with_slack(needed.appended), with_slack(needed.end)};
  mark.may_change = mark.is_mapped;  // It may still be on the disk long after this write.
  mark.omits_write = slot.may_change;
  with_room(path_, [&] {
    write(slot, mark);
    sync_file(file_.get(), path_);
  });
  synced_at_ = Clock::now();
  in_debt_until_ =
      std::min(std::max(in_debt_until_, start) + (synced_at_ - start) * time_per_sync_time,
               synced_at_ + 10 * debt_max);
}

void MarkWriter::write(const Slot& slot, Mark mark) const {
  mark.granted = slot.granted;
  Bytes bytes(sizeof(SlotHeader));
  wire::Writer(bytes).put(mark);
  TOCSIN_ASSERT(bytes.size() <= slot_size);
  const ByteView body = ByteView(bytes).subspan(sizeof(SlotHeader));
  const SlotHeader header{body.size(), checksum(body)};
  std::memcpy(bytes.data(), &header, sizeof header);
  bytes.resize(slot_size);
  write_at(file_.get(), slot.offset, bytes, path_);
}

void MarkWriter::release(std::uint64_t inode) {
  if (const auto slot = slots_.extract(inode)) free_offsets_.push_back(slot.mapped().offset);
}

std::vector<Mark> read_marks(const std::string& path) {
  const Descriptor file = open_file(path, O_RDONLY);
  const std::uint64_t size = status_of(file.get()).value_or(Status()).stamp.size;
  const Bytes bytes = read_at(file.get(), 0, std::min(size, slots_max * slot_size), path);
  std::vector<Mark> marks;
  for (ByteView rest = bytes; rest.size() >= slot_size; rest = rest.subspan(slot_size)) {
    SlotHeader header;
    std::memcpy(&header, rest.data(), sizeof header);
    if (header.size > slot_size - sizeof header) continue;
    const ByteView body = rest.subspan(sizeof header, header.size);
    if (checksum(body) != header.checksum) continue;
    if (const std::optional<Mark> mark = wire::decode<Mark>(body)) marks.push_back(*mark);
  }
  return marks;
}

}  // namespace tocsin::snapshot::files
