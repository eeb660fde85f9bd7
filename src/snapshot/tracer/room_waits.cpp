#include "snapshot/tracer/room_waits.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/overloaded.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/files/recording/lost_writes.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/tracer/detours.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr long write_size_max = 0x7ffff000;  // The kernel writes no more in one call.

bool is_any_of(const user_regs_struct& call, std::initializer_list<long> numbers) {
  return std::ranges::count(numbers, static_cast<long>(call.orig_rax)) > 0;
}

bool has_pieces(const user_regs_struct& call) {
  return is_any_of(call, {SYS_writev, SYS_pwritev, SYS_pwritev2});
}

// Otherwise the write goes to the descriptor's own offset.
bool has_offset(const user_regs_struct& call) {
  return is_any_of(call, {SYS_pwrite64, SYS_pwritev, SYS_pwritev2}) && call.r10 != UINT64_MAX;
}

std::uint64_t offset_of_descriptor(pid_t thread, const user_regs_struct& call) {
  return Tracee(thread, {}).position_of(static_cast<int>(call.rdi)).offset;
}

void set_registers(pid_t thread, const user_regs_struct& registers) {
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

// Empty if the change needs no room.
std::optional<std::string> file_needing_room(const change::Change& change) {
  using namespace change;
  using File = std::optional<std::string>;
  const auto if_regular = [](const std::string& file) -> File {
    const std::optional<Status> status = cached_status_of(file);
    return status && status->is_regular() ? File(file) : std::nullopt;
  };
  return std::visit(
      Overloaded{
          [&](const Write& write) { return if_regular(write.file); },
          [](const Open& open) { return (open.flags & O_CREAT) != 0 ? File(open.file) : File(); },
          [](const Create& create) -> File { return create.path; },
          [](const Remove& remove) -> File { return remove.path; },  // As on Btrfs and ZFS.
          [](const Rename& rename) -> File { return rename.to; },
          [](const Map&) { return File(); },
          [](const Unprotect&) { return File(); },
          [](const Lock&) { return File(); },
          [](const auto& other) -> File { return other.file; },
      },
      change);
}

// To write the rest would raise SIGXFSZ.
bool is_at_size_limit(pid_t thread, const std::string& file) {
  rlimit limit{};
  const std::optional<Status> status = cached_status_of(file);
  return status && ::prlimit(thread, RLIMIT_FSIZE, nullptr, &limit) == 0 &&
         status->stamp.size >= limit.rlim_cur;
}

// Sets the thread to write what follows the first `call.rax` bytes of `call`. Of a list of buffers
// it takes only the next, by a list of one below the stack.
bool aim_at_rest(pid_t thread, user_regs_struct call) {
  std::uint64_t done = call.rax;
  if (has_offset(call)) call.r10 += done;
  if (!has_pieces(call)) {
    call.rsi += done;
    call.rdx -= done;
  } else {
    std::optional<iovec> piece;
    for (; (piece = family::read_remote<iovec>(thread, call.rsi)) && done >= piece->iov_len;
         call.rsi += sizeof(iovec)) {
      done -= piece->iov_len;
    }
    if (!piece) return false;
    const iovec rest{static_cast<std::byte*>(piece->iov_base) + done, piece->iov_len - done};
    call.rsi = call.rsp - stack_in_use - sizeof rest;
    call.rdx = 1;
    if (!family::write_remote(thread, call.rsi, &rest, sizeof rest)) return false;
  }
  set_registers(thread, rewound(call));
  return true;
}

// Empty if `address` is known to lie beyond the file's end, which is the other cause of SIGBUS.
std::optional<std::string> file_mapped_at(pid_t thread, std::uint64_t address) {
  image::LineReader lines(fmt::format("/proc/{}/maps", thread).c_str());
  while (const auto line = lines.next()) {
    const auto [region, inode, name] = image::parse_maps_line(*line);
    if (address < region.range.start || address >= region.range.end) continue;
    const std::string path(name);
    if (!path.starts_with('/') || is_kernel_interface(path) || path.starts_with("/memfd:")) break;
    const std::optional<Status> status = cached_status_of(path);
    if (!status || region.file_offset + address - region.range.start < status->stamp.size)
      return path;
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t room_held_by_records(Journals& journals, const std::string& path) {
  std::uint64_t held = 0;
  try {
    std::optional<Status> near = cached_status_of(path);
    if (!near) near = cached_status_of(parent_of(path));
    const Journal* journal = near ? journals.find_on(near->id.device) : nullptr;
    if (journal == nullptr) return 0;
    for (const std::string& version : journal->versions(0)) {
      for (const std::string& file : Journal::files_in(version, "")) {
        const std::optional<Status> status = status_of(file);
        if (status && status->links == 1) held += status->stamp.size;
      }
    }
  } catch (const Error&) {
    return 0;
  }
  return held;
}

bool RoomWaits::on_call(pid_t thread, const change::Change& change) {
  std::optional<std::string> file = file_needing_room(change);
  if (!file) return false;
  const auto* write = std::get_if<change::Write>(&change);
  calls_[thread] = {std::move(*file), write != nullptr, write != nullptr ? write->size : 0};
  return true;
}

bool RoomWaits::on_returned(pid_t thread, const user_regs_struct& registers) {
  const auto returned = calls_.extract(thread);
  if (!returned) return true;
  const Call& call = returned.mapped();
  const auto result = static_cast<long>(registers.rax);
  if (result == -ENOSPC || result == -EDQUOT) return on_no_room(thread, call, registers);
  if (result == -ESTALE && (call.is_write || is_any_of(registers, {SYS_fsync, SYS_fdatasync})) &&
      may_have_lost_writes(call.file)) {
    recover_lost_writes(last_name_of(call.file), Outage::missing_export);
    return false;
  }

  const auto wait = waits_.find(thread);
  if (wait != waits_.end() && wait->second.number == registers.orig_rax &&
      wait->second.file == call.file) {
    waits_.erase(wait);
  }
  if (short_writes_.contains(thread)) return on_rest_written(thread, call, result);
  // A call that copies between files may just lack input, so its caller has to loop anyway.
  const bool is_short = result > 0 && result < write_size_max && std::cmp_less(result, call.size) &&
                        (has_pieces(registers) || is_any_of(registers, {SYS_write, SYS_pwrite64}));
  return !is_short || on_short_write(thread, call, registers);
}

bool RoomWaits::on_no_room(pid_t thread, const Call& call, const user_regs_struct& registers) {
  if (!is_programs_file(call.file)) return true;
  const std::string path = last_name_of(call.file);
  // A disk with room refuses these too if they ask for too much, and programs then do without.
  const bool may_ask_too_much =
      is_any_of(registers, {SYS_fallocate, SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr});
  if (may_ask_too_much && has_room_beside(path)) {
    waits_.erase(thread);
    return true;
  }
  if (is_any_of(registers, {SYS_fsync, SYS_fdatasync}) ||
      (call.is_write && !may_ask_too_much && is_networked(call.file))) {
    recover_lost_writes(path);
    return false;
  }
  Wait& wait = waits_[thread];
  if (wait.number != registers.orig_rax || wait.file != call.file)
    wait = {registers.orig_rax, call.file, std::make_unique<RoomWait>(path)};
  if (wait.report->gives_up()) return false;
  set_registers(thread, rewound(registers));
  held_.insert(thread);
  return false;
}

// Only the attempt to write the rest tells why a write has fallen short.
bool RoomWaits::on_short_write(pid_t thread, const Call& call, const user_regs_struct& registers) {
  if (!is_programs_file(call.file) || is_at_size_limit(thread, call.file)) return true;
  ShortWrite write{.registers = registers,
                   .size = std::min<std::uint64_t>(call.size, write_size_max),
                   .offset = offset_of_descriptor(thread, registers)};
  constexpr std::uint64_t all_signals = UINT64_MAX;
  if (::ptrace(PTRACE_GETSIGMASK, thread, sizeof all_signals, &write.signal_mask) == 0 &&
      aim_at_rest(thread, registers)) {
    ::ptrace(PTRACE_SETSIGMASK, thread, sizeof all_signals, &all_signals);
    short_writes_[thread] = write;
  }
  return true;
}

bool RoomWaits::on_rest_written(pid_t thread, const Call& call, long result) {
  ShortWrite& write = short_writes_.at(thread);
  if (result > 0) {
    write.registers.rax += result;
    write.offset += result;
    // Another process has appended to the file in between, so the write has been torn in two.
    if (!has_offset(write.registers) &&
        offset_of_descriptor(thread, write.registers) != write.offset) {
      recover_lost_writes(last_name_of(call.file));
      return false;
    }
    if (write.registers.rax < write.size && aim_at_rest(thread, write.registers)) return true;
  }
  set_registers(thread, write.registers);
  ::ptrace(PTRACE_SETSIGMASK, thread, sizeof write.signal_mask, &write.signal_mask);
  short_writes_.erase(thread);
  return true;
}

bool RoomWaits::on_bus_error(pid_t thread) {
  siginfo_t fault{};
  if (::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &fault) != 0 || fault.si_code != BUS_ADRERR)
    return false;
  const std::optional<std::string> path =
      file_mapped_at(thread, reinterpret_cast<std::uint64_t>(fault.si_addr));
  if (!path) return false;
  if (has_room_beside(*path)) {  // It may have come just now.
    if (std::exchange(last_tries_[thread], fault.si_addr) == fault.si_addr) return false;
  } else {
    Wait& wait = stores_[thread];
    if (wait.file != *path) wait = {.file = *path, .report = std::make_unique<RoomWait>(*path)};
    if (wait.report->gives_up()) return true;
  }
  held_.insert(thread);
  return true;
}

void RoomWaits::forget(pid_t thread) {
  stores_.erase(thread);
  last_tries_.erase(thread);
  calls_.erase(thread);
  short_writes_.erase(thread);
  waits_.erase(thread);
  held_.erase(thread);
}

void RoomWaits::retry() {
  std::erase_if(stores_, [](const auto& store) { return has_room_beside(store.second.file); });
  for (const pid_t thread : std::exchange(held_, {})) ::ptrace(PTRACE_CONT, thread, nullptr, 0);
}

}  // namespace tocsin::snapshot::files
