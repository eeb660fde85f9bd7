#include "snapshot/files/recording/input_digests.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace tocsin::snapshot::files {
namespace {

constexpr Duration time_per_checkpoint = 2s;
// A file's first piece is read even if that time is up.
constexpr std::uint64_t piece_size = 1 << 20;
constexpr std::ptrdiff_t handles_max = 64;

}  // namespace

void InputDigests::start_version(std::uint64_t version) {
  version_ = version;
  changed_before_ = std::exchange(changed_now_, {});
  std::erase_if(files_, [](const auto& entry) { return !entry.second.is_open; });
  for (File& file : files_ | std::views::values) {
    file.is_open = false;
    if (file.covered == file.stamp.size) file.handle.reset();
  }
  time_left_ = time_per_checkpoint;
}

void InputDigests::forget_before(std::uint64_t version) {
  for (File& file : files_ | std::views::values) {
    if (file.version < version) file.handle.reset();
  }
}

image::InputDigest InputDigests::of(const std::string& link) {
  const std::optional<std::string> path = read_link(link);
  const std::optional<Status> status = cached_status_of(link);
  if (!path || !status || !status->is_regular() || image::is_system_file(*path) ||
      journals_.is_ignored(*path)) {
    return {};
  }
  File& file = files_[status->id];
  if (file.stamp != status->stamp || file.changed_ns != status->changed_ns)
    file = {.stamp = status->stamp, .changed_ns = status->changed_ns};
  file.is_open = true;
  file.version = version_;
  file.is_output |= changed_before_.contains(*path);
  if (file.is_output) return {};
  if (file.covered < file.stamp.size) read_on(link, file);
  if (file.covered < file.stamp.size && !file.handle) hold(link, file);
  return {file.covered, file.sum.value(), file.stamp.modified_ns};
}

int InputDigests::handle_of(FileId id) const {
  const auto found = files_.find(id);
  return found != files_.end() ? found->second.handle.get() : -1;
}

// A file server would give a removed file a hidden name for as long as it is held.
void InputDigests::hold(const std::string& link, File& file) {
  const auto is_held = [](const File& each) { return static_cast<bool>(each.handle); };
  if (std::ranges::count_if(files_ | std::views::values, is_held) < handles_max &&
      image::is_on_local_disk(link))
    file.handle.reset(::open(link.c_str(), O_PATH | O_CLOEXEC));
}

void InputDigests::read_on(const std::string& link, File& file) {
  const Instant began = Clock::now();
  // It must not wait for the lease of a process that is parked.
  const Descriptor source(::open(link.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  Bytes piece(std::min(piece_size, file.stamp.size));
  while (file.covered < file.stamp.size &&
         (file.covered == 0 || Clock::now() - began < time_left_)) {
    const ssize_t size =
        ::pread(source.get(), piece.data(), std::min(piece.size(), file.stamp.size - file.covered),
                static_cast<off_t>(file.covered));
    if (size <= 0) break;
    file.sum.add(ByteView(piece).first(size));
    file.covered += size;
  }
  time_left_ -= Clock::now() - began;
}

}  // namespace tocsin::snapshot::files
