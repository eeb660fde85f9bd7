// The part of wakeups.hpp that changes time slices.
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "board/wakeups.hpp"

namespace tocsin::board::wakeups {
namespace {

// The kernel's sched_attr, which the C library does not declare.
struct SchedulerAttributes {
  std::uint32_t size;
  std::uint32_t policy;
  std::uint64_t flags;
  std::int32_t nice;
  std::uint32_t priority;
  std::uint64_t slice_ns;
  std::uint64_t deadline_ns;
  std::uint64_t period_ns;
};

constexpr std::uint64_t slice_min_ns = 100'000;

thread_local std::optional<std::uint64_t> usual_slice_ns;

// All zeros on failure. A kernel that has no adjustable slices reports a slice of zero.
SchedulerAttributes own_attributes() {
  SchedulerAttributes attributes{};
  syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0);
  return attributes;
}

// Returns the previous slice. The other attributes are read each time, since the program may have
// changed them.
std::optional<std::uint64_t> exchange_slice(std::uint64_t slice_ns) {
  SchedulerAttributes attributes = own_attributes();
  if (attributes.policy != SCHED_OTHER || attributes.slice_ns == 0) return std::nullopt;
  const std::uint64_t before = std::exchange(attributes.slice_ns, slice_ns);
  if (syscall(SYS_sched_setattr, 0, &attributes, 0) < 0) return std::nullopt;
  return before;
}

}  // namespace

void shorten_slice() {
  if (!usual_slice_ns) usual_slice_ns = exchange_slice(slice_min_ns);
}

void restore_slice() {
  if (usual_slice_ns && exchange_slice(*usual_slice_ns)) usual_slice_ns.reset();
}

bool can_shorten_slice() { return own_attributes().slice_ns != 0; }

}  // namespace tocsin::board::wakeups
