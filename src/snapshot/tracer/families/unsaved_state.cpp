#include "snapshot/tracer/families/unsaved_state.hpp"

#include <asm/prctl.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "snapshot/family/stopped_call.hpp"

namespace tocsin::snapshot::family {
namespace {

// Older headers lack these.
constexpr std::uint32_t landlock_restrict_self_number = 446;
constexpr std::uint32_t lsm_set_self_attr_number = 460;
constexpr std::uint32_t set_syscall_user_dispatch = 59;

// Those of Linux 7.0. Some options of prctl are four letters, and so lie far above the others.
constexpr std::uint32_t newest_call = 471;
constexpr std::uint32_t newest_prctl = 79;
constexpr std::uint32_t plain_number_max = 0xffff;

struct Interval {
  constexpr Interval() = default;
  constexpr Interval(std::uint32_t lowest, std::uint32_t highest) : first(lowest), last(highest) {}
  [[nodiscard]] bool contains(std::uint64_t value) const {
    return first <= static_cast<std::uint32_t>(value) && static_cast<std::uint32_t>(value) <= last;
  }

  std::uint32_t first = 0;
  std::uint32_t last = UINT32_MAX;
};

constexpr Interval only(std::uint32_t value) { return {value, value}; }
constexpr Interval any;
constexpr Interval not_zero{1, UINT32_MAX};

struct Row {
  Interval numbers;
  std::array<Interval, 2> arguments;
  std::string_view text;  // `{0}` is the call's number, and `{1}` its first argument.
  bool outlasts_exec = true;
};

constexpr std::string_view sandbox =
    "runs in a sandbox of seccomp or Landlock, which a rollback would lift; put mpiexec in the "
    "sandbox instead";
constexpr std::string_view trapped_instructions =
    "has the kernel trap some of its instructions, which a rollback would end; run it without";
constexpr std::string_view ports =
    "has access to I/O ports, which a rollback would take away; run it without";

constexpr auto rows = std::to_array<Row>({
    {only(SYS_prctl), {only(PR_SET_SECCOMP)}, sandbox},
    {only(SYS_seccomp), {only(SECCOMP_SET_MODE_FILTER)}, sandbox},
    {only(landlock_restrict_self_number), {}, sandbox},
    {only(lsm_set_self_attr_number),
     {},
     "has changed its security label, which a rollback could not keep; start mpiexec with that "
     "label"},
    {only(SYS_prctl), {only(PR_SET_TSC), only(PR_TSC_SIGSEGV)}, trapped_instructions},
    {only(SYS_prctl), {only(set_syscall_user_dispatch), not_zero}, trapped_instructions, false},
    {only(SYS_arch_prctl), {only(ARCH_SET_CPUID), only(0)}, trapped_instructions, false},
    {only(SYS_iopl), {not_zero}, ports},
    {only(SYS_ioperm), {}, ports},
    {only(SYS_modify_ldt),
     {not_zero},
     "has segments of its own (modify_ldt), which cannot be saved; run it without",
     false},
    {only(SYS_fcntl),
     {any, only(F_NOTIFY)},
     "watches a folder by F_NOTIFY, which cannot be saved; have the program use inotify",
     false},
    {only(SYS_prctl),
     {Interval(newest_prctl + 1, plain_number_max)},
     "has used option {1} of prctl, whose effect this Tocsin cannot save; upgrade Tocsin"},
    {Interval(newest_call + 1, plain_number_max),
     {},
     "has used system call {0}, whose effect this Tocsin cannot save; upgrade Tocsin"},
});

}  // namespace

std::optional<UnsavedState> unsaved_state_from(const user_regs_struct& call) {
  const auto* row = std::ranges::find_if(rows, [&](const Row& each) {
    return each.numbers.contains(call.orig_rax) && each.arguments[0].contains(call.rdi) &&
           each.arguments[1].contains(call.rsi);
  });
  if (row == rows.end()) return std::nullopt;
  return UnsavedState{fmt::format(fmt::runtime(row->text), call.orig_rax, call.rdi),
                      row->outlasts_exec};
}

std::vector<sock_filter> unsaved_state_traps() {
  std::vector<sock_filter> code;
  const auto load = [&](std::size_t offset) {
    code.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(offset)));
  };
  for (const Row& row : rows) {
    constexpr std::size_t tests_and_trap_size = 9;
    const std::size_t end = code.size() + tests_and_trap_size;
    const auto to_end = [&] { return static_cast<std::uint8_t>(end - code.size() - 1); };
    const auto require = [&](Interval values) {
      code.push_back(BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, values.first, 0, to_end()));
      code.push_back(BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, values.last, to_end(), 0));
    };
    require(row.numbers);
    for (std::size_t index = 0; index < row.arguments.size(); ++index) {
      load(offsetof(seccomp_data, args) + index * sizeof(std::uint64_t));
      require(row.arguments[index]);
    }
    code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE));
    load(offsetof(seccomp_data, nr));
  }
  return code;
}

}  // namespace tocsin::snapshot::family
