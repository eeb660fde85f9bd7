#include "snapshot/image/call_filter.hpp"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <boost/container/static_vector.hpp>

#include "snapshot/image/tracer_hooks.hpp"
#include "snapshot/image/unblocked_call.hpp"

namespace tocsin::image {
namespace {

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

  // What `add_body` adds runs only if the value is equal, and must end in a decision.
  void if_equal(std::uint64_t value, const auto& add_body) {
    const std::size_t jump = instructions_.size();
    add(BPF_JMP | BPF_JEQ | BPF_K, value);
    add_body();
    instructions_[jump].jf = instructions_.size() - jump - 1;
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

}  // namespace

void install_call_filter(std::span<const CallPattern> patterns) {
  Program program;
  program.load(offsetof(seccomp_data, arch));
  program.allow_unless(BPF_JEQ, AUDIT_ARCH_X86_64);
  // The call's number comes first, so that the kernel can cache the decision for all the others.
  program.load(offsetof(seccomp_data, nr));
  for (const CallPattern& pattern : patterns) {
    program.if_equal(pattern.number, [&] {
      for (const auto [index, mask] : pattern.conditions) {
        if (mask == 0) continue;
        program.load(offsetof(seccomp_data, args) + sizeof(std::uint64_t) * index);
        program.allow_unless(BPF_JSET, mask);
      }
      program.load(offsetof(seccomp_data, instruction_pointer));
      program.allow_if_equal(as_argument(tocsin_system_call_return));
      program.allow_if_equal(as_argument(tocsin_unblocked_call_return));
      program.decide(SECCOMP_RET_TRACE | divert_flag);
    });
  }
  program.decide(SECCOMP_RET_ALLOW);

  const sock_fprog filter = program.finish();
  system_call(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  require_success(
      system_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter),
      "install a seccomp filter");
}

}  // namespace tocsin::image
