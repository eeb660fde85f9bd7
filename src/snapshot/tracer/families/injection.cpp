#include "snapshot/tracer/families/injection.hpp"

#include <dlfcn.h>
#include <elf.h>
#include <gnu/lib-names.h>
#include <sys/mman.h>
#include <sys/ptrace.h>

#include <algorithm>
#include <tuple>

#include "snapshot/family/exchange.hpp"
#include "snapshot/family/library_path.hpp"
#include "snapshot/family/remote.hpp"
#include "snapshot/image/host.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/signals.hpp"
#include "snapshot/image/vdso.hpp"

namespace tocsin::snapshot::family {
namespace {

constexpr auto waiting_calls = std::to_array<long>({SYS_wait4,
                                                    SYS_waitid,
                                                    SYS_read,
                                                    SYS_readv,
                                                    SYS_writev,
                                                    SYS_splice,
                                                    SYS_pause,
                                                    SYS_rt_sigsuspend,
                                                    SYS_rt_sigtimedwait,
                                                    SYS_poll,
                                                    SYS_ppoll,
                                                    SYS_select,
                                                    SYS_pselect6,
                                                    SYS_epoll_wait,
                                                    SYS_epoll_pwait,
                                                    SYS_nanosleep,
                                                    SYS_clock_nanosleep,
                                                    SYS_restart_syscall,
                                                    SYS_futex,
                                                    SYS_flock,
                                                    SYS_fcntl,
                                                    SYS_recvfrom,
                                                    SYS_recvmsg,
                                                    SYS_accept,
                                                    SYS_accept4,
                                                    SYS_open,
                                                    SYS_openat});

constexpr auto calls_of_malloc =
    std::to_array<long>({SYS_brk, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise});

// The kernel's results for a call that a signal has interrupted, from ERESTART_RESTARTBLOCK on.
bool is_interrupted(long result) { return result == -EINTR || (result >= -516 && result <= -512); }

constexpr std::size_t vector_registers_size_max = 64 << 10;
constexpr std::uint64_t stack_in_use = 136;  // The red zone, and the note of tracer_hooks.cpp.
constexpr std::uint64_t loader_stack_size = 256 << 10;
constexpr unsigned long long direction_flag = 1 << 10;

// The kernel resets the handler of a fault that is blocked.
constexpr std::uint64_t blocked_in_calls =
    ~(image::set_of(SIGSEGV) | image::set_of(SIGKILL) | image::set_of(SIGSTOP));

// A processor without XSAVE, such as a virtual machine may show, has only the older set.
long vector_register_set() {
  static const bool has_xsave = image::this_processor().register_sets != 0;
  return has_xsave ? NT_X86_XSTATE : NT_FPREGSET;
}

// Where the process has the code that this one has at `own`. Zero unless it maps the same file.
std::uint64_t find_code(pid_t process, std::uint64_t own) {
  image::Inode inode;
  std::uint64_t offset = 0;
  std::string path;
  image::LineReader own_lines("/proc/self/maps");
  while (const auto line = own_lines.next()) {
    const image::MapsLine mapping = image::parse_maps_line(*line);
    if (!mapping.region.range.contains(own)) continue;
    inode = mapping.inode;
    offset = mapping.region.file_offset + own - mapping.region.range.start;
    path = mapping.name;
  }
  image::LineReader lines(image::ShortText("/proc/{}/maps", process).c_str());
  while (const auto line = lines.next()) {
    const auto [region, mapped, name] = image::parse_maps_line(*line);
    const std::uint64_t address = region.range.start + offset - region.file_offset;
    if (mapped == inode && name == path && region.range.contains(address)) return address;
  }
  return 0;
}

// A preloaded function of that name will not do.
std::uint64_t in_own_c_library(const char* name) {
  static void* const c_library = ::dlopen(LIBC_SO, RTLD_NOW | RTLD_NOLOAD);
  return reinterpret_cast<std::uint64_t>(::dlsym(c_library, name));
}

// Before glibc 2.34, dlopen is in a library that most programs lack.
std::uint64_t own_loader() {
  const std::uint64_t internal = in_own_c_library("__libc_dlopen_mode");
  return internal != 0 ? internal : in_own_c_library("dlopen");
}

std::optional<Doorplate> read_doorplate(pid_t process) {
  const auto plate = read_remote<Doorplate>(process, Doorplate::address);
  return plate && plate->magic == Doorplate::valid ? plate : std::nullopt;
}

// A frame may be left over, and a shell blocks SIGCHLD while it waits, so this holds only for a
// time.
bool may_be_handling(pid_t thread, const image::Delivery& delivery, std::uint64_t stack_pointer) {
  constexpr auto handler_time_max = std::chrono::seconds(10);
  const auto blocked =
      image::read_field(image::ShortText("/proc/{}/status", thread).c_str(), "SigBlk:", 16);
  return std::chrono::steady_clock::now() - delivery.time < handler_time_max &&
         (blocked.value_or(0) & image::set_of(delivery.signal)) != 0 &&
         delivery.has_frame(thread, stack_pointer);
}

}  // namespace

std::optional<image::Delivery> Injection::interruption_by(pid_t thread, int signal) {
  user_regs_struct registers{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return std::nullopt;
  const auto number = static_cast<long>(registers.orig_rax);
  if (number >= 0 && std::ranges::count(calls_of_malloc, number) == 0) return std::nullopt;
  return image::Delivery{signal, registers.rsp, registers.rip, std::chrono::steady_clock::now()};
}

bool Injection::is_safe(pid_t thread, const std::optional<image::Delivery>& interruption) {
  user_regs_struct registers{};
  if (::ptrace(PTRACE_GETREGS, thread, nullptr, &registers) < 0) return false;
  // `arm` takes no lock. But under another kernel, the thread could not go on in this one's vDSO.
  if (read_doorplate(thread)) return !image::vdso_of(thread).contains(registers.rip);
  if (interruption && may_be_handling(thread, *interruption, registers.rsp)) return false;
  const auto number = static_cast<long>(registers.orig_rax);
  // A write to a full pipe returns what it has done so far, and the handler does the rest.
  return number == SYS_write || (std::ranges::count(waiting_calls, number) > 0 &&
                                 is_interrupted(static_cast<long>(registers.rax)));
}

Injection::Step Injection::begin() {
  vector_registers_.resize(vector_registers_size_max);
  iovec area{vector_registers_.data(), vector_registers_.size()};
  if (::ptrace(PTRACE_GETREGS, thread_, nullptr, &registers_) < 0 ||
      ::ptrace(PTRACE_GETREGSET, thread_, vector_register_set(), &area) < 0 ||
      ::ptrace(PTRACE_GETSIGINFO, thread_, nullptr, &signal_) < 0 ||
      ::ptrace(PTRACE_GETSIGMASK, thread_, sizeof blocked_, &blocked_) < 0) {
    return Step::failed;
  }
  vector_registers_.resize(area.iov_len);
  stack_ = registers_.rsp - stack_in_use;
  ::ptrace(PTRACE_SETSIGMASK, thread_, sizeof blocked_in_calls, &blocked_in_calls);

  return read_doorplate(thread_) ? arm() : map_stack();
}

// This call alone is made on the thread's own stack, and needs room only for its return address.
Injection::Step Injection::map_stack() {
  return call(
      Call::mmap, find_code(thread_, in_own_c_library("mmap")),
      {0, loader_stack_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, UINT64_MAX});
}

Injection::Step Injection::find_errno(std::uint64_t mapped) {
  if (mapped == reinterpret_cast<std::uint64_t>(MAP_FAILED)) return finish(Step::failed);
  stack_ = mapped + loader_stack_size;
  return call(Call::errno_location, find_code(thread_, in_own_c_library("__errno_location")));
}

Injection::Step Injection::load_library() {
  static const std::string path = library_path();
  stack_ -= path.size() + 1;
  if (!write_remote(thread_, stack_, path.c_str(), path.size() + 1)) return finish(Step::failed);
  return call(Call::dlopen, find_code(thread_, own_loader()), {stack_, RTLD_NOW});
}

Injection::Step Injection::arm() {
  const std::optional<Doorplate> plate = read_doorplate(thread_);
  if (!plate) return finish(Step::failed);
  stack_ = plate->stack;
  return call(Call::arm, plate->arm);
}

Injection::Step Injection::advance() {
  user_regs_struct registers{};
  const bool has_returned =
      ::ptrace(PTRACE_GETREGS, thread_, nullptr, &registers) == 0 && registers.rip == 0;
  if (!has_returned) return finish(Step::failed);
  switch (call_) {
    case Call::mmap:
      return find_errno(registers.rax);
    case Call::errno_location:
      errno_address_ = registers.rax;
      errno_ = read_remote<int>(thread_, errno_address_);
      return load_library();
    case Call::dlopen:
      return arm();
    case Call::arm:
      break;
  }
  signal_.si_value.sival_ptr = reinterpret_cast<void*>(registers.rax);
  return finish(registers.rax != 0 ? Step::armed : Step::failed);
}

Injection::Step Injection::call(Call which, std::uint64_t function,
                                const std::array<std::uint64_t, 5>& arguments) {
  if (function == 0) return finish(Step::failed);
  constexpr std::uint64_t return_address = 0;
  call_ = which;
  user_regs_struct registers = registers_;
  registers.rsp = (stack_ & ~std::uint64_t{15}) - sizeof return_address;
  registers.rip = function;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.rcx, registers.r8) =
      std::tuple_cat(arguments);
  registers.r9 = 0;
  registers.orig_rax = -1;  // Or the kernel would restart the interrupted call.
  registers.eflags &= ~direction_flag;
  if (!write_remote(thread_, registers.rsp, &return_address, sizeof return_address) ||
      ::ptrace(PTRACE_SETREGS, thread_, nullptr, &registers) < 0) {
    return finish(Step::failed);
  }
  ::ptrace(PTRACE_CONT, thread_, nullptr, nullptr);
  return Step::calling;
}

Injection::Step Injection::finish(Step outcome) {
  if (errno_) write_remote(thread_, errno_address_, &*errno_, sizeof *errno_);
  iovec area{vector_registers_.data(), vector_registers_.size()};
  ::ptrace(PTRACE_SETREGS, thread_, nullptr, &registers_);
  ::ptrace(PTRACE_SETREGSET, thread_, vector_register_set(), &area);
  ::ptrace(PTRACE_SETSIGINFO, thread_, nullptr, &signal_);
  // Before Linux 5.1 we were shown the passing mask of a sigsuspend, and the kernel has put the
  // lasting one in place of ours.
  std::uint64_t blocked = 0;
  ::ptrace(PTRACE_GETSIGMASK, thread_, sizeof blocked, &blocked);
  if (blocked != blocked_in_calls) blocked_ = blocked;
  ::ptrace(PTRACE_SETSIGMASK, thread_, sizeof blocked_, &blocked_);
  return outcome;
}

bool Injection::blocks_park_signal() const {
  return (blocked_ & image::set_of(image::park_signal)) != 0;
}

}  // namespace tocsin::snapshot::family
