#include "snapshot/image/direct_calls.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <span>
#include <utility>

#include "snapshot/image/raw.hpp"
#include "snapshot/image/system_call.hpp"

// Stub N stands in for `mov $number, %eax; syscall` at the Nth site. The last site is in fstatat,
// which some versions of fstat call. A call with a path goes back to that site's own `syscall`,
// since the tracer has to see the path.
asm(R"(
    .pushsection .text
    .hidden tocsin_direct_stubs, tocsin_direct_sites, tocsin_translator
    .balign 32
tocsin_direct_stubs:
    .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8
    .balign 32
    mov tocsin_direct_sites + 16 * \index(%rip), %rax
    mov tocsin_direct_sites + 16 * \index + 8(%rip), %rcx
    .if \index == 8
    test $0x1000, %r10d                 # AT_EMPTY_PATH
    jz .Lhas_path
    test %rsi, %rsi
    jz .Lhas_path
    cmpb $0, (%rsi)
    jne .Lhas_path
    .endif
    jmp tocsin_translator
    .endr
.Lhas_path:
    sub $2, %rcx
    jmp *%rcx
    .popsection
)");

namespace tocsin::image {

struct DirectSite {
  std::uint64_t number = 0;
  std::uint64_t end = 0;  // The address after its `syscall`. Zero if none was found.
};

extern "C" {
extern const std::byte tocsin_direct_stubs[][32];
[[gnu::used]] constinit std::array<DirectSite, 9> tocsin_direct_sites{};
}

namespace {

constexpr std::array<std::pair<const char*, std::uint16_t>, tocsin_direct_sites.size()> functions{
    {{"getrusage", SYS_getrusage},
     {"times", SYS_times},
     {"getpid", SYS_getpid},
     {"getppid", SYS_getppid},
     {"gettid", SYS_gettid},
     {"mremap", SYS_mremap},
     {"fstat", SYS_fstat},
     {"__fxstat", SYS_fstat},
     {"fstatat", SYS_newfstatat}}};

constexpr std::size_t syscall_size = 2;

bool is_patch_due = false;

// It takes the place of the `mov` alone, so a thread may have been parked at any instruction.
struct [[gnu::packed]] Jump {
  std::uint8_t opcode = 0xe9;
  std::int32_t distance = 0;
};

using ClockFunction = long (*)(clockid_t, timespec*);
// Where the C library keeps the address of the vDSO's clock_gettime, and that address.
ClockFunction* clock_slot = nullptr;
ClockFunction vdso_clock_gettime = nullptr;

// For processor time, the vDSO would only make the system call.
long direct_clock_gettime(clockid_t clock, timespec* time) {
  if (clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID)
    return vdso_clock_gettime(clock, time);
  long result = SYS_clock_gettime;
  asm volatile("lea 1f(%%rip), %%rcx; jmp tocsin_translator; 1:"
               : "+a"(result)
               : "D"(long{clock}), "S"(time)
               : "rcx", "r11", "memory");
  return result;
}

// The contents of a function or a variable of the C library. Empty if there is none of that name.
template <typename T>
std::span<T> symbol_named(void* library, const char* name) {
  void* const address = ::dlsym(library, name);
  Dl_info ignored{};
  void* symbol = nullptr;
  if (address == nullptr || ::dladdr1(address, &ignored, &symbol, RTLD_DL_SYMENT) == 0 ||
      symbol == nullptr) {
    return {};
  }
  return {static_cast<T*>(address), static_cast<const Elf64_Sym*>(symbol)->st_size / sizeof(T)};
}

// Since glibc 2.31, the dynamic linker keeps the vDSO's functions among its constants.
void locate_clock_slot(void* library) {
  void* const vdso = ::dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  if (vdso == nullptr) return;
  vdso_clock_gettime = reinterpret_cast<ClockFunction>(::dlsym(vdso, "__vdso_clock_gettime"));
  const std::span constants = symbol_named<ClockFunction>(library, "_rtld_global_ro");
  const auto found = std::ranges::find(constants, vdso_clock_gettime);
  if (vdso_clock_gettime != nullptr && found != constants.end()) clock_slot = &*found;
}

}  // namespace

void locate_frequent_calls() {
  void* const library = ::dlopen("libc.so.6", RTLD_LAZY | RTLD_NOLOAD);
  for (std::size_t index = 0; index < functions.size(); ++index) {
    const auto [name, number] = functions[index];
    const std::array<std::uint8_t, sizeof(Jump) + syscall_size> call{
        0xb8, static_cast<std::uint8_t>(number), static_cast<std::uint8_t>(number >> 8), 0, 0, 0x0f,
        0x05};
    const auto found = std::ranges::search(symbol_named<std::uint8_t>(library, name), call);
    if (found) tocsin_direct_sites[index] = {number, as_argument(found.data()) + call.size()};
  }
  locate_clock_slot(library);
  ::dlerror();
  is_patch_due = true;
}

// As a debugger's do, writes to /proc/self/mem reach pages that are mapped read-only.
void patch_frequent_calls() {
  if (!std::exchange(is_patch_due, false)) return;
  const raw::File memory(raw::open("/proc/self/mem", O_WRONLY | O_CLOEXEC));
  for (std::size_t index = 0; index < functions.size(); ++index) {
    if (tocsin_direct_sites[index].end == 0) continue;
    const std::uint64_t jump_end = tocsin_direct_sites[index].end - syscall_size;
    const auto distance =
        static_cast<std::int64_t>(as_argument(&tocsin_direct_stubs[index]) - jump_end);
    if (!std::in_range<std::int32_t>(distance)) continue;
    const Jump jump{.distance = static_cast<std::int32_t>(distance)};
    system_call(SYS_pwrite64, memory.get(), &jump, sizeof jump, jump_end - sizeof jump);
  }
  const ClockFunction ours = direct_clock_gettime;
  if (clock_slot != nullptr)
    system_call(SYS_pwrite64, memory.get(), &ours, sizeof ours, clock_slot);
}

}  // namespace tocsin::image
