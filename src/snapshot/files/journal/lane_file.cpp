#include "snapshot/files/journal/lane_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <cstring>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/journal/pieces.hpp"

namespace tocsin::snapshot::files {
namespace {

using image::WriteLane;
using Note = WriteLane::Note;

static_assert(WriteLane::block_size == piece_size_max);

// Elsewhere, as on Btrfs, a store into a mapped file raises SIGBUS if the disk is full.
bool overwrites_in_place(const std::string& folder) {
  constexpr long xfs_magic = 0x58465342;
  struct statfs disk {};
  return ::statfs(folder.c_str(), &disk) == 0 &&
         (disk.f_type == EXT4_SUPER_MAGIC || disk.f_type == xfs_magic ||
          disk.f_type == TMPFS_MAGIC);
}

Written record_of(const Note& note) {
  return {.file = {note.inode, note.born_ns},
          .time_ns = note.time_ns,
          .offset = note.offset,
          .size = note.size,
          .may_move = note.may_move != 0};
}

bool continues(const Note& run, const Note& next) {
  return run.has_grown != 0 && next.has_grown != 0 && run.inode == next.inode &&
         run.offset + run.size == next.offset;
}

}  // namespace

std::unique_ptr<LaneFile> LaneFile::make(std::string path, std::size_t size) {
  std::unique_ptr<LaneFile> made(new LaneFile());
  if (overwrites_in_place(parent_of(path))) {
    made->path_ = std::move(path);
    made->file_.reset(
        ::open(made->path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  } else {
    made->file_.reset(::memfd_create("tocsin-lane", MFD_CLOEXEC));
  }
  const int file = made->file_.get();
  const std::optional<Status> status = file < 0 ? std::nullopt : cached_status_of(file);
  if (!status || ::fallocate(file, 0, 0, static_cast<off_t>(size)) != 0) return nullptr;
  made->id_ = status->id;
  made->memory_ = Mapping::shared(file, size);
  return made->memory_ ? std::move(made) : nullptr;
}

image::GrantQuery::SharedFile LaneFile::address() const {
  image::GrantQuery::SharedFile shared{.inode = id_.inode};
  fmt::format_to_n(shared.path.data(), shared.path.size() - 1, "/proc/{}/fd/{}", ::getpid(),
                   file_.get());
  return shared;
}

LaneFile::~LaneFile() {
  if (!path_.empty()) ::unlink(path_.c_str());
}

std::string lane_path(const std::string& undo_log, std::size_t number) {
  return Journal::sibling_of(undo_log, fmt::format("writes-lane{}", number));
}

void for_each_noted_write(ByteView notes,
                          const std::function<void(const Written&, std::size_t)>& visit) {
  struct Run {
    Note note{};
    Written write;
    Bytes bytes;
  };
  std::map<std::size_t, Run> runs;  // By grant.
  const auto end_run = [&](Run& run) {
    const auto read = [&](std::uint64_t from, std::span<std::byte> out) {
      std::memcpy(out.data(), run.bytes.data() + from, out.size());
      return out.size();
    };
    run.write.size = run.bytes.size();
    for (const Written& write : hash_pieces(run.write, read)) visit(write, run.note.grant);
    run = {};
  };
  std::map<std::uint64_t, Bytes> displaced;  // By the next write, and by offset.
  for (Note note{}; notes.size() >= sizeof note;) {
    std::memcpy(&note, notes.data(), sizeof note);
    if (note.size == 0 || note.offset > INT64_MAX ||
        sizeof note + note.payload_size() > notes.size()) {
      break;  // A loss of power has torn the lane.
    }
    const ByteView payload = notes.subspan(sizeof note, note.payload_size());
    notes = notes.subspan(sizeof note + payload.size());
    if (note.is_displaced != 0) {
      displaced[note.offset] = {payload.begin(),
                                payload.begin() + std::min<std::size_t>(note.size, payload.size())};
      continue;
    }
    Written write = record_of(note);
    for (auto& [offset, bytes] : std::exchange(displaced, {}))
      (offset == note.offset ? write.displaced_head : write.displaced_tail) = std::move(bytes);
    Run& run = runs[note.grant];
    if (!note.has_bytes() || !continues(run.note, note)) end_run(run);
    if (note.has_bytes()) {
      if (run.bytes.empty()) run = {note, std::move(write)};
      run.bytes.insert(run.bytes.end(), payload.begin(), payload.begin() + note.size);
      run.note.size = static_cast<std::uint32_t>(run.bytes.size());
    } else {
      write.hashes.resize(payload.size() / sizeof(std::uint64_t));
      std::memcpy(write.hashes.data(), payload.data(), payload.size());
      visit(write, note.grant);
    }
  }
  for (auto& [grant, run] : runs) end_run(run);
}

std::vector<Written> read_left_lanes(const std::string& undo_log) {
  std::vector<Written> writes;
  for (std::size_t number = 0;; ++number) {
    const std::string path = lane_path(undo_log, number);
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return writes;
    // Every format begins with the same counts, and ends with its notes.
    const auto lane = std::make_unique<WriteLane>();
    const ssize_t size = ::read(file.get(), lane.get(), sizeof *lane);
    if (size < std::ssize(lane->notes) ||
        ::pread(file.get(), lane->notes.data(), lane->notes.size(), size - lane->notes.size()) <
            0 ||
        lane->format > WriteLane::current_format || lane->noted > lane->notes.size() ||
        lane->logged > lane->noted) {
      continue;
    }
    for_each_noted_write(ByteView(lane->notes).first(lane->noted).subspan(lane->logged),
                         [&](const Written& write, std::size_t) { writes.push_back(write); });
  }
}

}  // namespace tocsin::snapshot::files
