#include "agent/limits.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "base/descriptor.hpp"

namespace tocsin::agent {
namespace {

// A channel, a doorbell, two for output and two for each KillGuard.
constexpr std::size_t for_each_rank = 8;
constexpr std::size_t for_the_rest = 64;

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

std::size_t descriptor_limit() { return ::sysconf(_SC_OPEN_MAX); }

std::size_t descriptors_needed(std::size_t rank_count) {
  return rank_count * for_each_rank + for_the_rest;
}

std::size_t ranks_within_descriptor_limit() {
  return (std::max(descriptor_limit(), for_the_rest) - for_the_rest) / for_each_rank;
}

std::size_t descriptors_for_checkpoints(std::size_t rank_count) {
  // A socket, three copies of three versions in memory, and three files while they are written.
  return rank_count * 13;
}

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
