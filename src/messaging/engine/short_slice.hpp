#pragma once

#include <cstdint>

namespace tocsin::messaging {

// While this lives, the thread asks the scheduler for the shortest time slice. That needs no
// privilege and gains no share of the processor, but a thread that is woken may then take the core
// from one that computes, instead of waiting out its slice. Kernels before 6.12 ignore the request.
class ShortSlice {
 public:
  ShortSlice();
  ShortSlice(const ShortSlice&) = delete;
  ShortSlice& operator=(const ShortSlice&) = delete;
  ~ShortSlice();

 private:
  // The kernel's sched_attr, which the C library does not declare.
  struct Attributes {
    std::uint32_t size;
    std::uint32_t policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t slice_ns;
    std::uint64_t deadline_ns;
    std::uint64_t period_ns;
  };

  Attributes before_{};
  bool changed_ = false;
};

}  // namespace tocsin::messaging
