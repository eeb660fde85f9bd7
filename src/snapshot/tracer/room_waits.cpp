#include "snapshot/tracer/room_waits.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

namespace tocsin::snapshot::files {
namespace {

// A node whose part does not fit gives its room back at once, and the others when they hear of it.
constexpr Duration patience = 10s;
constexpr Duration probe_interval = 100ms;
constexpr std::size_t probe_size = 64 << 10;

// Only a write finds a limit that `statvfs` does not show.
bool has_room(Journal& journal) {
  std::string path;
  bool is_written = true;
  try {
    path = journal.path_for_copy();
    const Descriptor file = open_file(path, O_WRONLY | O_CREAT);
    write_at(file.get(), 0, Bytes(probe_size, std::byte{1}), path);
    sync_file(file.get(), path);
  } catch (const Error&) {
    is_written = false;
  }
  ::unlink(path.c_str());
  return is_written;
}

}  // namespace

// A write to a regular file is cut short by little else. Calls that copy may just lack input.
bool has_found_no_room(const Recorder::Call& call, const user_regs_struct& registers) {
  constexpr long write_size_max = 0x7ffff000;
  if (call.is_empty() && !call.unrecorded) return false;
  const auto result = static_cast<long>(registers.rax);
  if (result < 0) return result == -ENOSPC || result == -EDQUOT;
  const bool is_write = registers.orig_rax == SYS_write || registers.orig_rax == SYS_pwrite64 ||
                        registers.orig_rax == SYS_writev || registers.orig_rax == SYS_pwritev ||
                        registers.orig_rax == SYS_pwritev2;
  const std::uint64_t size = call.written      ? call.written->size
                             : call.unrecorded ? call.unrecorded->size
                                               : 0;
  return is_write && result < write_size_max && std::cmp_less(result, size);
}

void check_not_filled_by(const Journal& journal) {
  std::uint64_t held = 0;
  for (const std::string& version : journal.versions(0)) {
    for (const std::string_view kind : {"log.", "kept."}) {
      for (const std::string& path : Journal::files_in(version, kind)) {
        const std::optional<Status> status = status_of(path);
        if (status && status->links == 1) held += status->stamp.size;
      }
    }
  }
  if (held < probe_size) return;
  throw Error(
      fmt::format("its disk is full, and {} holds {} KiB of it for a rollback\n"
                  "  Leave room for what the job removes or overwrites between checkpoints.",
                  journal.folder(), held >> 10));
}

RoomWaits::Outcome RoomWaits::await_room(Journal& journal, bool may_be_flush) {
  if (!may_be_flush) return has_room(journal) ? Outcome::was_there : Outcome::full;
  const Instant deadline = Clock::now() + (given_up_.erase(&journal) > 0 ? 0s : patience);
  if (has_room(journal)) return Outcome::was_there;
  while (Clock::now() < deadline) {
    std::this_thread::sleep_for(probe_interval);
    if (has_room(journal)) return Outcome::came_back;
  }
  given_up_.insert(&journal);
  return Outcome::full;
}

bool may_ask_too_much(const user_regs_struct& registers) {
  constexpr auto calls = std::to_array<unsigned long long>(
      {SYS_fallocate, SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr});
  return std::ranges::count(calls, registers.orig_rax) > 0;
}

}  // namespace tocsin::snapshot::files
