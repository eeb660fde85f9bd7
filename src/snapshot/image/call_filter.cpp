#include "snapshot/image/call_filter.hpp"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/unwatched.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/unblocked_call.hpp"

namespace tocsin::image {
namespace {

constexpr std::size_t argument_offset(std::size_t index) {
  return offsetof(seccomp_data, args) + sizeof(std::uint64_t) * index;
}

class Program {
 public:
  void load(std::size_t offset) { add(BPF_LD | BPF_W | BPF_ABS, offset); }
  void decide(std::uint32_t action) { add(BPF_RET | BPF_K, action); }

  void allow_if_equal(std::uint64_t value) {
    add(BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1);
    decide(SECCOMP_RET_ALLOW);
  }
  void allow_unless(std::uint16_t test, std::uint64_t value) {
    add(BPF_JMP | test | BPF_K, value, 1, 0);
    decide(SECCOMP_RET_ALLOW);
  }

  void allow_if_same(std::size_t offset, std::size_t other_offset) {
    load(offset);
    add(BPF_MISC | BPF_TAX, 0);
    load(other_offset);
    add(BPF_JMP | BPF_JEQ | BPF_X, 0, 0, 1);
    decide(SECCOMP_RET_ALLOW);
  }

  // What `add_body` adds runs only if the value is equal, or is among the `count` from `first`.
  void if_equal(std::uint64_t value, const auto& add_body) {
    const std::size_t jump = instructions_.size();
    add(BPF_JMP | BPF_JEQ | BPF_K, value);
    add_body();
    instructions_[jump].jf = instructions_.size() - jump - 1;
  }
  void if_met(const CallPattern::Condition& condition, const auto& add_body) {
    if (condition.mask == 0) return add_body();
    load(argument_offset(condition.index));
    add(BPF_ALU | BPF_AND | BPF_K, condition.mask);
    condition.value ? if_equal(*condition.value, add_body) : if_among(1, UINT32_MAX, add_body);
  }
  void if_among(std::uint64_t first, std::uint64_t count, const auto& add_body) {
    add(BPF_ALU | BPF_SUB | BPF_K, first);
    const std::size_t jump = instructions_.size();
    add(BPF_JMP | BPF_JGE | BPF_K, count);
    add_body();
    instructions_[jump].jt = instructions_.size() - jump - 1;
  }

  [[nodiscard]] sock_fprog finish() {
    return {static_cast<unsigned short>(instructions_.size()), instructions_.data()};
  }

 private:
  void add(std::uint16_t code, std::uint64_t value, std::uint8_t skip_if_true = 0,
           std::uint8_t skip_if_false = 0) {
    instructions_.push_back({code, skip_if_true, skip_if_false, static_cast<std::uint32_t>(value)});
  }

  boost::container::static_vector<sock_filter, 1024> instructions_;
};

// The vDSO asks the kernel for processor time, and on some hosts for any time. The other clocks are
// shifted once it has returned (clocks.hpp).
void allow_clocks_of_vdso(Program& program) {
  program.load(offsetof(seccomp_data, instruction_pointer));
  program.if_among(start.vdso.start, start.vdso.size(), [&] {
    const auto allow = [&] { program.decide(SECCOMP_RET_ALLOW); };
    program.load(argument_offset(0));
    program.if_among(0, CLOCK_PROCESS_CPUTIME_ID, allow);
    program.if_among(CLOCK_THREAD_CPUTIME_ID + 1, INT32_MAX / 2, allow);
  });
}

// See base/unwatched.hpp. The fifth argument repeats the one at `index`.
void allow_if_marked(Program& program, std::size_t index) {
  program.load(argument_offset(5));
  program.if_equal(unwatched_mark,
                   [&] { program.allow_if_same(argument_offset(index), argument_offset(4)); });
}

// That of a covered write (covered_writes.cpp), which has no path to translate.
void allow_marked_statx(Program& program) {
  program.load(argument_offset(5));
  program.if_equal(unwatched_mark, [&] {
    program.load(argument_offset(2));
    program.allow_if_equal(AT_EMPTY_PATH | AT_STATX_DONT_SYNC);
  });
}

void trap_unless_ours(Program& program, const CallPattern& pattern, std::uint32_t data) {
  if (pattern.number == SYS_clock_gettime) allow_clocks_of_vdso(program);
  if (pattern.number == SYS_statx) allow_marked_statx(program);
  if (pattern.number == SYS_getrusage) allow_if_marked(program, 1);
  if (pattern.number == SYS_process_vm_readv) {
    program.load(argument_offset(0) + sizeof(pid_t));
    program.allow_if_equal(unwatched_mark);
  }
  if (pattern.passes_if_marked) allow_if_marked(program, 0);
  program.load(offsetof(seccomp_data, instruction_pointer));
  program.allow_if_equal(as_argument(tocsin_system_call_return));
  // The tracer has to see what the translator reads from a signalfd.
  program.if_equal(as_argument(tocsin_unblocked_call_return), [&] {
    program.decide(pattern.number == SYS_read ? SECCOMP_RET_TRACE : SECCOMP_RET_ALLOW);
  });
  program.decide(SECCOMP_RET_TRACE | data);
}

void add_patterns(Program& program, std::span<const CallPattern> patterns, std::uint32_t data) {
  program.load(offsetof(seccomp_data, arch));
  program.allow_unless(BPF_JEQ, AUDIT_ARCH_X86_64);
  for (const CallPattern& pattern : patterns) {
    // The call's number comes first, so that the kernel can cache the decision for all the others.
    program.load(offsetof(seccomp_data, nr));
    program.if_equal(pattern.number, [&] {
      program.if_met(pattern.conditions[0], [&] {
        program.if_met(pattern.conditions[1], [&] { trap_unless_ours(program, pattern, data); });
      });
    });
  }
  program.decide(SECCOMP_RET_ALLOW);
}

}  // namespace

bool CallPattern::matches(const SystemCall& call) const {
  return call.number == number && std::ranges::all_of(conditions, [&](const Condition& condition) {
           const std::uint32_t bits = call.arguments[condition.index] & condition.mask;
           return condition.mask == 0 || (condition.value ? bits == condition.value : bits != 0);
         });
}

std::vector<sock_filter> call_filter_for_other(std::span<const CallPattern> patterns) {
  Program program;
  add_patterns(program, patterns, 0);
  const sock_fprog filter = program.finish();
  return {filter.filter, filter.filter + filter.len};
}

void install_call_filter(std::span<const CallPattern> patterns, std::uint32_t data) {
  Program program;
  add_patterns(program, patterns, data);
  const sock_fprog filter = program.finish();
  system_call(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  require_success(system_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                              SECCOMP_FILTER_FLAG_SPEC_ALLOW | SECCOMP_FILTER_FLAG_TSYNC, &filter,
                              0, SECCOMP_SET_MODE_FILTER, unwatched_mark),
                  "install a seccomp filter");
}

}  // namespace tocsin::image
