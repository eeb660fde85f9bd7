#include "snapshot/tracer/reserved_writes.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "snapshot/family/remote.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/short_transfer.hpp"
#include "snapshot/image/signals.hpp"
#include "snapshot/tracer/detours.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

using image::as_argument;
using Next = ReservedWrites::Next;

// Each piece takes four stops, which are about a twentieth of the time to copy it.
constexpr long piece_size_max = 4 << 20;
// The kernel's own pieces. With O_DIRECT, only the one that has an unaligned end fails.
constexpr long kernel_piece_size = 64 << 10;

// A sendfile of no bytes does not give the errors of these.
bool sends_nothing(pid_t thread, const user_regs_struct& call) {
  std::error_code ignored;
  const std::string source = Tracee(thread, {}).descriptor(static_cast<int>(call.rsi));
  return static_cast<long>(call.r10) < 0 ||
         std::filesystem::read_symlink(source, ignored) == "/dev/null";
}

user_regs_struct at_offset(user_regs_struct call, long offset) {
  if (call.orig_rax == SYS_write) call.orig_rax = SYS_pwrite64;
  if (call.orig_rax == SYS_writev) call.orig_rax = SYS_pwritev;
  call.r10 = offset;
  return call;
}

}  // namespace

ReservedWrites::Start ReservedWrites::begin(pid_t thread, std::uint64_t size,
                                            std::uint64_t offset) {
  const std::optional<user_regs_struct> call = registers_of(thread);
  if (!call) return Start::runs_as_it_is;
  Write write(thread, *call, static_cast<long>(std::min(size, image::transfer_size_max)),
              static_cast<long>(offset));
  const Start start = write.begin();
  if (start != Start::runs_as_it_is) writes_.emplace(thread, write);
  return start;
}

bool ReservedWrites::on_call(pid_t thread) {
  const auto found = writes_.find(thread);
  return found != writes_.end() && found->second.on_call();
}

Next ReservedWrites::on_returned(pid_t thread, long result) {
  const Next next = writes_.at(thread).on_returned(result);
  if (next == Next::returns) writes_.erase(thread);
  return next;
}

ReservedWrites::Start ReservedWrites::Write::begin() {
  if (call_.orig_rax == SYS_splice || call_.orig_rax == SYS_copy_file_range) {
    const user_regs_struct edited =
        at_offset(call_, static_cast<long>(call_.rsp - stack_in_use - sizeof offset_));
    // Unlike process_vm_writev, this makes the stack grow.
    if (::ptrace(PTRACE_POKEDATA, thread_, edited.r10, offset_) != 0) return Start::runs_as_it_is;
    ::ptrace(PTRACE_SETREGS, thread_, nullptr, &edited);
    step_ = &Write::after_copying;
    return Start::edited;
  }
  if (call_.orig_rax == SYS_sendfile && sends_nothing(thread_, call_)) return Start::runs_as_it_is;
  block_signals();
  if (call_.orig_rax == SYS_sendfile) {
    substitute_call(thread_, {SYS_sendfile, {call_.rdi, call_.rsi, call_.rdx, 0}});
    step_ = &Write::after_checking;
  } else {
    substitute_call(thread_, {SYS_lseek, {call_.rdi, as_argument(size_), SEEK_CUR}});
    step_ = &Write::after_reserving;
  }
  return Start::substituted;
}

bool ReservedWrites::Write::on_call() {
  const std::optional<image::SystemCall> call = std::exchange(substitute_, std::nullopt);
  if (call) substitute_call(thread_, *call);
  return call.has_value();
}

Next ReservedWrites::Write::after_reserving(long end) {
  if (end < 0) size_ = 0;  // The program's own call gives the right error.
  offset_ = end - size_;
  return make_recorded(end < 0 ? call_ : at_offset(call_, offset_), &Write::after_writing);
}

Next ReservedWrites::Write::after_writing(long count) {
  (count < 0 ? error_ : written_) = count;
  if (written_ >= size_ || count == -EBADF) return finish();
  return make_unrecorded({SYS_lseek, {call_.rdi, as_argument(written_ - size_), SEEK_CUR}},
                         &Write::after_giving_back);
}

Next ReservedWrites::Write::after_giving_back(long end) {
  if (end < 0 || end == offset_ + written_) return finish();
  // Another write has gone in behind the gap, so this one has been torn.
  recover_lost_writes(last_name_of(Tracee(thread_, {}).descriptor(static_cast<int>(call_.rdi))));
  return Next::stays;
}

Next ReservedWrites::Write::after_copying(long count) {
  (count < 0 ? error_ : written_) = count;
  return move_offset();
}

Next ReservedWrites::Write::after_checking(long result) {
  error_ = result;
  if (result < 0) return finish();
  if (call_.rdx != 0) source_offset_ = family::read_remote<long>(thread_, call_.rdx);
  return make_unrecorded({SYS_mmap,
                          {0, as_argument(buffer_size()), PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS, UINT64_MAX}},
                         &Write::after_mapping);
}

Next ReservedWrites::Write::after_mapping(long address) {
  if (address < 0) {
    error_ = -ENOMEM;
    return finish();
  }
  buffer_ = address;
  return read_piece();
}

Next ReservedWrites::Write::read_piece(long) {
  if (written_ == size_) return unmap_buffer();
  const long size = has_small_pieces_ ? kernel_piece_size : piece_size_max;
  return make_unrecorded({source_offset_ ? SYS_pread64 : SYS_read,
                          {call_.rsi, buffer_, as_argument(std::min(size_ - written_, size)),
                           as_argument(source_offset_.value_or(0) + written_)}},
                         &Write::after_reading_piece);
}

Next ReservedWrites::Write::after_reading_piece(long count) {
  if (shrinks_pieces(count)) return read_piece();
  if (count <= 0) {
    error_ = count;
    return unmap_buffer();
  }
  piece_size_ = count;
  user_regs_struct write = call_;
  write.orig_rax = SYS_write;
  write.rsi = buffer_;
  write.rdx = count;
  return make_recorded(at_offset(write, offset_ + written_), &Write::after_writing_piece);
}

Next ReservedWrites::Write::after_writing_piece(long count) {
  error_ = std::min(count, 0L);
  written_ += count - error_;
  const long unwritten = piece_size_ - (count - error_);
  // The kernel goes on after a short write too, which at RLIMIT_FSIZE raises SIGXFSZ.
  const Step next = count > 0 || shrinks_pieces(count) ? &Write::read_piece : &Write::unmap_buffer;
  if (unwritten == 0 || source_offset_) return (this->*next)(0);
  return make_unrecorded({SYS_lseek, {call_.rsi, as_argument(-unwritten), SEEK_CUR}}, next);
}

bool ReservedWrites::Write::shrinks_pieces(long result) {
  return result == -EINVAL && !std::exchange(has_small_pieces_, true);
}

Next ReservedWrites::Write::unmap_buffer(long) {
  if (source_offset_) {
    const long end = *source_offset_ + written_;
    family::write_remote(thread_, call_.rdx, &end, sizeof end);
  }
  return make_unrecorded({SYS_munmap, {buffer_, as_argument(buffer_size())}}, &Write::move_offset);
}

Next ReservedWrites::Write::move_offset(long) {
  if (written_ == 0) return finish();
  const std::uint64_t file = call_.orig_rax == SYS_sendfile ? call_.rdi : call_.rdx;
  return make_unrecorded({SYS_lseek, {file, as_argument(offset_ + written_), SEEK_SET}},
                         &Write::finish);
}

Next ReservedWrites::Write::finish(long) {
  call_.rax = written_ > 0 ? written_ : error_;
  ::ptrace(PTRACE_SETREGS, thread_, nullptr, &call_);
  if (signal_mask_) ::ptrace(PTRACE_SETSIGMASK, thread_, sizeof *signal_mask_, &*signal_mask_);
  return Next::returns;
}

void ReservedWrites::Write::block_signals() {
  if (signal_mask_) return;
  ::ptrace(PTRACE_GETSIGMASK, thread_, sizeof(std::uint64_t), &signal_mask_.emplace());
  ::ptrace(PTRACE_SETSIGMASK, thread_, sizeof image::all_signals, &image::all_signals);
}

Next ReservedWrites::Write::make_recorded(const user_regs_struct& call, Step then) {
  const user_regs_struct registers = rewound(call);
  ::ptrace(PTRACE_SETREGS, thread_, nullptr, &registers);
  step_ = then;
  return Next::goes_on;
}

Next ReservedWrites::Write::make_unrecorded(const image::SystemCall& call, Step then) {
  block_signals();
  std::ignore = begin_detour(thread_, call_);  // It fails only for a thread that has been killed.
  substitute_ = call;
  step_ = then;
  return Next::goes_on;
}

long ReservedWrites::Write::buffer_size() const { return std::min(size_, piece_size_max); }

}  // namespace tocsin::snapshot::files
