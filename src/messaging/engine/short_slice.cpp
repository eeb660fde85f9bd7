#include "messaging/engine/short_slice.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tocsin::messaging {
namespace {

constexpr std::uint64_t slice_min_ns = 100'000;

}  // namespace

ShortSlice::ShortSlice() {
  if (syscall(SYS_sched_getattr, 0, &before_, sizeof before_, 0) < 0) return;
  if (before_.policy != SCHED_OTHER || before_.slice_ns <= slice_min_ns) return;
  Attributes wanted = before_;
  wanted.slice_ns = slice_min_ns;
  changed_ = syscall(SYS_sched_setattr, 0, &wanted, 0) == 0;
}

ShortSlice::~ShortSlice() {
  if (changed_) syscall(SYS_sched_setattr, 0, &before_, 0);
}

}  // namespace tocsin::messaging
