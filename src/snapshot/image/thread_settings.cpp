#include "snapshot/image/thread_settings.hpp"

#include <asm/prctl.h>
#include <sys/prctl.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

// A setting of prctl(2). The getter returns the value. The setter takes it after `selector`, if the
// setting has one.
struct Control {
  int get;
  int set;
  std::optional<int> selector;
  bool getter_selects = false;
};

constexpr auto controls = std::to_array<Control>({
    {PR_GET_TIMERSLACK, PR_SET_TIMERSLACK},
    {PR_GET_THP_DISABLE, PR_SET_THP_DISABLE},
    {PR_GET_DUMPABLE, PR_SET_DUMPABLE},
    {PR_GET_KEEPCAPS, PR_SET_KEEPCAPS},
    {PR_GET_SECUREBITS, PR_SET_SECUREBITS},
    {PR_MCE_KILL_GET, PR_MCE_KILL, PR_MCE_KILL_SET},
    {PR_GET_SPECULATION_CTRL, PR_SET_SPECULATION_CTRL, 0, true},  // Store bypass.
    {PR_GET_SPECULATION_CTRL, PR_SET_SPECULATION_CTRL, 1, true},  // Indirect branches.
    {PR_GET_SPECULATION_CTRL, PR_SET_SPECULATION_CTRL, 2, true},  // Flushing the first cache.
    {58, 57},  // PR_GET_IO_FLUSHER and PR_SET_IO_FLUSHER.
    {66, 65},  // PR_GET_MDWE and PR_SET_MDWE.
    {68, 67},  // PR_GET_MEMORY_MERGE and PR_SET_MEMORY_MERGE.
});

long get(const Control& control) {
  return system_call(SYS_prctl, control.get, control.getter_selects ? *control.selector : 0);
}

void set(const Control& control, long value) {
  if (control.set == PR_SET_SPECULATION_CTRL) {
    // Without this bit, the value is the old host's own and not the thread's choice.
    if ((value & PR_SPEC_PRCTL) == 0) return;
    value -= PR_SPEC_PRCTL;
  }
  if (control.selector) {
    system_call(SYS_prctl, control.set, *control.selector, value);
  } else if (control.set == PR_SET_THP_DISABLE) {  // Its flags are an argument of their own.
    system_call(SYS_prctl, control.set, value & 1, value & ~1);
  } else {
    system_call(SYS_prctl, control.set, value);
  }
}

constexpr int io_priority_of_thread = 1;  // IOPRIO_WHO_PROCESS.

void transfer_capabilities(long call, __user_cap_data_struct* sets) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  system_call(call, &header, sets);
}

}  // namespace

void ThreadSettings::save() {
  static_assert(controls.size() == std::tuple_size_v<decltype(controls_)>);
  std::ranges::transform(controls, controls_.begin(), get);
  personality_ = system_call(SYS_personality, UINT32_MAX);
  io_priority_ = system_call(SYS_ioprio_get, io_priority_of_thread, 0);
  policy_ = system_call(SYS_sched_getscheduler, 0);
  system_call(SYS_sched_getparam, 0, &priority_);
  system_call(SYS_arch_prctl, ARCH_GET_GS, &gs_base_);
  transfer_capabilities(SYS_capget, capabilities_.data());
  barred_capabilities_ = 0;
  // Under no_new_privs, the bounding set can make a difference only to root.
  if (system_call(SYS_geteuid) != 0) return;
  for (int number = 0; number < 64; ++number) {
    const long is_allowed = system_call(SYS_prctl, PR_CAPBSET_READ, number);
    if (is_allowed < 0) break;
    if (is_allowed == 0) barred_capabilities_ |= std::uint64_t{1} << number;
  }
}

void ThreadSettings::restore() const {
  for (std::size_t index = 0; index < controls.size(); ++index) {
    if (controls_[index] >= 0 && controls_[index] != get(controls[index]))
      set(controls[index], controls_[index]);
  }
  if (personality_ > 0) system_call(SYS_personality, personality_);
  if (io_priority_ > 0) system_call(SYS_ioprio_set, io_priority_of_thread, 0, io_priority_);
  if (policy_ > 0) system_call(SYS_sched_setscheduler, 0, policy_, &priority_);
  if (gs_base_ != 0) system_call(SYS_arch_prctl, ARCH_SET_GS, gs_base_);
  drop_capabilities();
}

// Even a call that changes nothing gives a thread credentials of its own. RDMA's devices then
// refuse it the descriptors that another thread has opened.
void ThreadSettings::drop_capabilities() const {
  for (std::uint64_t rest = barred_capabilities_; rest != 0; rest &= rest - 1) {
    if (system_call(SYS_prctl, PR_CAPBSET_READ, std::countr_zero(rest)) > 0)
      system_call(SYS_prctl, PR_CAPBSET_DROP, std::countr_zero(rest));
  }
  Capabilities held{};
  transfer_capabilities(SYS_capget, held.data());
  Capabilities sets = held;
  for (std::size_t word = 0; word < sets.size(); ++word) {
    sets[word].effective &= capabilities_[word].effective;
    sets[word].permitted &= capabilities_[word].permitted;
    sets[word].inheritable &= capabilities_[word].inheritable;
  }
  if (std::memcmp(&sets, &held, sizeof sets) != 0) transfer_capabilities(SYS_capset, sets.data());
}

}  // namespace tocsin::image
