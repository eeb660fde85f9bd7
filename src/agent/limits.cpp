#include "agent/limits.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/descriptor.hpp"

namespace tocsin::agent {
namespace {

// The first version of the kernel's `struct sched_attr`, which older C libraries do not declare.
struct Scheduling {
  std::uint32_t size = sizeof(Scheduling);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 1;  // SCHED_FLAG_RESET_ON_FORK.
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

bool apply(const Scheduling& scheduling) {
  return ::syscall(SYS_sched_setattr, 0, &scheduling, 0) == 0;
}

}  // namespace

void raise_priority() {
  if (apply({.policy = SCHED_RR, .priority = 1})) return;
  // Anyone may ask for a short time slice, which since Linux 6.12 gets a thread run sooner.
  apply({.nice = ::getpriority(PRIO_PROCESS, 0), .slice_ns = 100'000});
}

std::size_t descriptor_limit() { return ::sysconf(_SC_OPEN_MAX); }

bool descriptors_are_scarce() {
  // The kernel gives out the lowest free number, so a high one is open only if all below it were.
  // Several are tried because a descriptor that is held only briefly leaves a gap.
  const int high = static_cast<int>(descriptor_limit() / 4 * 3);
  for (int number = high; number < high + 4; ++number) {
    if (::fcntl(number, F_GETFD) >= 0) return true;
  }
  return false;
}

void reserve_descriptors(std::size_t count) {
  const Descriptor any(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Descriptor highest(::fcntl(any.get(), F_DUPFD_CLOEXEC, static_cast<int>(count - 1)));
}

}  // namespace tocsin::agent
