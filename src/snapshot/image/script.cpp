#include "snapshot/image/script.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/copy_bytes.hpp"
#include "base/error.hpp"
#include "snapshot/image/system_call.hpp"

extern "C" const std::byte tocsin_script_runner[], tocsin_script_runner_end[];

// The arguments are the first step, the end of the steps, the entry, its argument and the stack.
asm(R"(
    .pushsection .rodata
    .hidden tocsin_script_runner, tocsin_script_runner_end
tocsin_script_runner:
    mov %rdi, %rbx
    mov %rsi, %r12
    mov %rdx, %r13
    mov %rcx, %r14
    mov %r8, %rsp
1:  cmp %r12, %rbx
    je 3f
    mov 0(%rbx), %rax
    mov 8(%rbx), %rdi
    mov 16(%rbx), %rsi
    mov 24(%rbx), %rdx
    mov 32(%rbx), %r10
    mov 40(%rbx), %r8
    mov 48(%rbx), %r9
    syscall
    cmp 56(%rbx), %rax
    je 2f
    mov 64(%rbx), %rsi
    test %rsi, %rsi
    jz 2f
    mov $2, %edi
    mov 72(%rbx), %rdx
    mov $1, %eax        # write
    syscall
    mov $126, %edi
    mov $231, %eax      # exit_group
    syscall
2:  add $80, %rbx
    jmp 1b
3:  mov %r14, %rdi
    call *%r13
tocsin_script_runner_end:
    .popsection
)");

namespace tocsin::image {

static_assert(sizeof(Script::Step) == 80 && failed_restore_status == 126, "the runner knows these");

// The instructions take the first page, and the stack the rest of the fixed part.
Script::Script(Range area) : area_(area), free_(area.start + fixed_size) {}

void Script::begin(std::string_view action) {
  const std::string complaint = fmt::format("tocsin: cannot {}, to restore a process\n", action);
  complaint_ = keep(std::as_bytes(std::span(complaint)));
  complaint_size_ = complaint.size();
}

void Script::call(long number, const Arguments& arguments, std::uint64_t result) {
  add({static_cast<std::uint64_t>(number), arguments, result, complaint_, complaint_size_});
}

void Script::call_and_ignore_result(long number, const Arguments& arguments) {
  add({static_cast<std::uint64_t>(number), arguments});
}

void Script::add(const Step& step) {
  steps_.push_back(step);
  TOCSIN_ASSERT(free_ + steps_.size() * sizeof(Step) <= area_.end);
}

std::uint64_t Script::keep(ByteView bytes) {
  const std::uint64_t address = free_;
  free_ += (bytes.size() + 15) & ~std::uint64_t{15};
  TOCSIN_ASSERT(free_ <= area_.end);
  copy_bytes(bytes, reinterpret_cast<std::byte*>(address));
  return address;
}

bool Script::try_here() {
  return std::ranges::all_of(std::exchange(steps_, {}), [](const Step& step) {
    const long result = std::apply(
        [&](auto... each) { return system_call(static_cast<long>(step.number), each...); },
        step.arguments);
    return step.complaint == 0 || static_cast<std::uint64_t>(result) == step.result;
  });
}

void Script::run(std::uint64_t entry, std::uint64_t argument) {
  const std::uint64_t first = keep(std::as_bytes(std::span(steps_)));
  std::copy(tocsin_script_runner, tocsin_script_runner_end,
            static_cast<std::byte*>(area_.pointer()));
  require_success(system_call(SYS_mprotect, area_.start, page_size, PROT_READ | PROT_EXEC),
                  "make memory executable");
  using Runner = void(std::uint64_t, std::uint64_t, std::uint64_t, std::uint64_t, std::uint64_t);
  reinterpret_cast<Runner*>(area_.start)(first, first + steps_.size() * sizeof(Step), entry,
                                         argument, area_.start + fixed_size);
  __builtin_unreachable();
}

}  // namespace tocsin::image
