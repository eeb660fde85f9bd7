#include "snapshot/family/shifted_vdso.hpp"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/user.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "snapshot/family/remote.hpp"
#include "snapshot/image/vdso.hpp"

// A timespec for each of the first ten clocks must follow its last byte.
asm(R"(
    .pushsection .rodata
    .hidden tocsin_shift_stub, tocsin_shift_stub_called, tocsin_shift_stub_end
tocsin_shift_stub:
    endbr64
    push %rdi
    push %rsi
    push %rsi                           # This aligns the stack.
    .byte 0xe8                          # call
    .long 0
tocsin_shift_stub_called:
    pop %rsi
    pop %rsi
    pop %rdi
    test %eax, %eax
    jnz 2f
    cmp $10, %edi
    jae 2f
    shl $4, %edi
    lea tocsin_shift_stub_end(%rip), %rdx
    mov 8(%rdx, %rdi), %rcx
    mov (%rdx, %rdi), %rdx
    add 8(%rsi), %rcx
    cmp $1000000000, %rcx
    jb 1f
    sub $1000000000, %rcx
    inc %rdx
1:  add %rdx, (%rsi)
    mov %rcx, 8(%rsi)
2:  ret
tocsin_shift_stub_end:
    .popsection
)");

extern "C" const char tocsin_shift_stub[], tocsin_shift_stub_called[], tocsin_shift_stub_end[];

namespace tocsin::snapshot::family {
namespace {

constexpr clockid_t clock_count = 10;

// `distance` leads from the stub's start to the kernel's function.
std::string make_stub(std::int64_t distance, const image::ClockValues& shifts) {
  std::string code(tocsin_shift_stub, tocsin_shift_stub_end);
  const std::ptrdiff_t call_end = tocsin_shift_stub_called - tocsin_shift_stub;
  const auto operand = static_cast<std::int32_t>(distance - call_end);
  std::memcpy(&code[call_end - sizeof operand], &operand, sizeof operand);
  for (clockid_t clock = 0; clock < clock_count; ++clock) {
    const timespec shift = image::shifted({}, image::shift_of(clock, shifts));
    code.append(reinterpret_cast<const char*>(&shift), sizeof shift);
  }
  return code;
}

// Edits a copy of a vDSO, in which the section headers come last. False if there is no room.
bool add_stub(std::span<char> vdso, const image::ClockValues& shifts) {
  const auto& header = *reinterpret_cast<const Elf64_Ehdr*>(vdso.data());
  if (header.e_ident[EI_CLASS] != ELFCLASS64) return false;
  const image::VdsoSymbols table(vdso.data());
  const std::span<Elf64_Sym> symbols = table.entries;
  const auto found = std::ranges::find_if(symbols, [&](const Elf64_Sym& symbol) {
    return table.name_of(symbol) == "__vdso_clock_gettime";
  });
  if (found == symbols.end()) return false;
  const std::uint64_t original = found->st_value;
  const std::uint64_t place = (header.e_shoff + header.e_shnum * sizeof(Elf64_Shdr) + 15) / 16 * 16;
  const std::string stub = make_stub(static_cast<std::int64_t>(original - place), shifts);
  if (place + stub.size() > vdso.size()) return false;
  std::ranges::copy(stub, &vdso[place]);
  for (Elf64_Sym& symbol : symbols) {
    if (symbol.st_value == original) symbol.st_value = place;
  }
  return true;
}

// A new stack holds the count of the arguments, those and the environment as lists that end in
// zero, and then the auxiliary vector.
void hide_vdso(pid_t process) {
  constexpr std::uint64_t word_size = 8;
  const auto word_at = [&](std::uint64_t address) {
    return read_remote<std::uint64_t>(process, address).value_or(0);
  };
  user_regs_struct registers{};
  ::ptrace(PTRACE_GETREGS, process, nullptr, &registers);
  std::uint64_t place = registers.rsp + (word_at(registers.rsp) + 2) * word_size;
  while (word_at(place) != 0) place += word_size;
  for (place += word_size; word_at(place) != AT_NULL; place += sizeof(Elf64_auxv_t)) {
    if (word_at(place) == AT_SYSINFO_EHDR)
      ::ptrace(PTRACE_POKEDATA, process, place, long{AT_IGNORE});
  }
}

}  // namespace

image::Range shift_vdso(pid_t process, const image::ClockValues& shifts) {
  const image::Range code = image::vdso_of(process);
  std::vector<std::uint64_t> before(code.size() / sizeof(std::uint64_t));
  if (before.empty() || !read_remote(process, code.start, before.data(), code.size())) return {};
  std::vector<std::uint64_t> after = before;
  if (!add_stub({reinterpret_cast<char*>(after.data()), code.size()}, shifts)) {
    hide_vdso(process);
    return {};
  }
  // As with a debugger's breakpoint, the process gets its own copy of the page.
  for (std::size_t index = 0; index < after.size(); ++index) {
    if (after[index] != before[index])
      ::ptrace(PTRACE_POKETEXT, process, code.start + index * sizeof after[index], after[index]);
  }
  return code;
}

}  // namespace tocsin::snapshot::family
