#include "snapshot/files/recording/input_reading.hpp"

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

using image::FileEdition;

bool is_worth_reading(const FileEdition& edition) {
  return edition.is_local != 0 || edition.changed_ns == 0 || edition.size <= served_size_max;
}

// Its ctime is in the past if it is still the same a tick after it was noted.
void read_input(InputReading& reading, std::uint64_t& budget) {
  Input& input = reading.input;
  FileEdition& edition = input.edition;
  const bool is_held = input.use != Input::Use::closed;
  if (!is_held && edition.is_settled != 0 && (budget == 0 || !is_worth_reading(edition))) return;
  const std::optional<FileEdition> found = edition_at(input.path);
  if (found && found->has_stamp_of(edition)) {
    edition.is_settled = edition.changed_ns != 0;
  } else {
    // A closed file is no longer what the node has read. A process that holds one sees it as it is
    // now, and another host's last writes may have reached the server only after this host's cut.
    input.may_be_ahead = is_held;
    if (!is_held || !found || found->handle != edition.handle) return;
    edition = *found;
    reading.progress = {};
  }
  if (!is_worth_reading(edition)) return;
  const Descriptor file = open_to_read(input.path);
  const std::uint64_t checksum = reading.progress.extend(file.get(), edition.size, budget);
  const std::optional<FileEdition> after = FileEdition::of(file.get());
  const bool is_unchanged = after && after->has_stamp_of(edition);
  if (is_held && !is_unchanged) input.may_be_ahead = true;
  if (is_unchanged || (is_held && after && after->handle == edition.handle))
    edition.checksum = checksum;
  if (!is_unchanged) reading.progress = {};
}

}  // namespace

std::optional<FileEdition> edition_at(const std::string& path) {
  return FileEdition::of(Descriptor(::open(ShortPath(path).c_str(), O_PATH | O_CLOEXEC)).get());
}

Descriptor open_to_read(const std::string& path) {
  if (!cached_status_of(path).value_or(Status{}).is_regular()) return {};
  return Descriptor(open_undelegated(path, O_RDONLY | O_NONBLOCK));
}

void read_inputs(std::span<InputReading> readings, std::uint64_t budget) {
  Duration tick{};
  for (const InputReading& reading : readings) {
    const FileEdition& edition = reading.input.edition;
    if (edition.is_settled == 0) tick = std::max(tick, edition.tick());
  }
  std::this_thread::sleep_for(tick);
  std::ranges::sort(readings, {}, [](const InputReading& each) { return each.input.edition.size; });
  for (InputReading& reading : readings) read_input(reading, budget);
}

}  // namespace tocsin::snapshot::files
