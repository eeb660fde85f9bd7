#include "snapshot/files/room.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <optional>
#include <thread>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/stale_handles.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t probe_size = 64 << 10;

struct Waits {
  RoomPolicy policy;
  int count = 0;
};

Waits& waits() {
  thread_local Waits waits;
  return waits;
}

// Throws NoRoom. Any other failure, as in a folder that is read-only, says nothing about room.
void probe_beside(const std::string& path) {
  // The job's listings leave out a name with this prefix.
  std::string name = join(parent_of(shown(path)), fmt::format("{}probe.XXXXXX", journal_prefix));
  try {
    const Descriptor file(checked(::mkostemp(name.data(), O_CLOEXEC), "write " + shown(path)));
    ::unlink(name.c_str());
    write_at(file.get(), 0, Bytes(probe_size, std::byte{1}), path);
    sync_file(file.get(), path);
  } catch (const NoRoom&) {
    throw;
  } catch (const Error&) {
    return;
  }
}

// The user knows no file in a journal, but does know the folder that has the journal.
std::string known_to_user(const std::string& path) {
  const std::string name = shown(path);
  return name.substr(0, name.find(fmt::format("/{}", journal_prefix)));
}

}  // namespace

void set_room_policy(RoomPolicy policy) { waits().policy = std::move(policy); }

RoomWait::RoomWait(const std::string& path, Outage outage)
    : path_(known_to_user(path)), is_stale_(outage == Outage::missing_export) {
  if (waits().count++ == 0)
    waits().policy.report(
        {.event = OutOfRoom::Event::wait_began, .path = path_, .is_stale = is_stale_});
}

RoomWait::~RoomWait() {
  if (--waits().count == 0) waits().policy.report({OutOfRoom::Event::wait_ended});
}

bool RoomWait::gives_up() const {
  RoomPolicy& policy = waits().policy;
  if (Clock::now() - began_ < policy.patience) return false;
  policy.patience = {};  // The job is over, so nothing else is worth waiting for.
  policy.report({.event = OutOfRoom::Event::gave_up, .path = path_, .is_stale = is_stale_});
  return true;
}

void with_room(const std::string& path, const std::function<void()>& action) {
  // The export may have come back just after the failure, so that alone is no reason to give up.
  constexpr int stale_tries_max = 3;
  int stale_tries = 0;
  for (std::optional<RoomWait> wait;; std::this_thread::sleep_for(room_retry_interval)) {
    try {
      return action();
    } catch (const NoRoom&) {
      if (!wait) wait.emplace(path);
      if (waits().policy.is_ending() || wait->gives_up()) throw;
    } catch (const StaleHandle&) {
      if (!is_export_missing(path) && ++stale_tries == stale_tries_max) throw;
      if (!wait) wait.emplace(path, Outage::missing_export);
      if (waits().policy.is_ending() || wait->gives_up()) throw;
    }
  }
}

bool has_room_beside(const std::string& path) {
  try {
    probe_beside(path);
    return true;
  } catch (const NoRoom&) {
    return false;
  }
}

void recover_lost_writes(const std::string& path, Outage outage) {
  const bool is_stale = outage == Outage::missing_export;
  is_stale ? await_export(path) : with_room(path, [&] { probe_beside(path); });
  waits().policy.report(
      {.event = OutOfRoom::Event::lost_writes, .path = shown(path), .is_stale = is_stale});
}

}  // namespace tocsin::snapshot::files
