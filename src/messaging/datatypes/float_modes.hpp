// A reduction's arithmetic is done by whichever thread makes progress, but its result must not
// depend on that. So it runs in the floating-point modes of the thread that asked for it.
#pragma once

#include <fpu_control.h>
#include <xmmintrin.h>

#include <cfenv>
#include <cstdint>

namespace tocsin::messaging {

// A thread's rounding, precision, treatment of denormals and traps.
class FloatModes {
 public:
  [[nodiscard]] static FloatModes current() {
    FloatModes modes;
    _FPU_GETCW(modes.x87_);
    modes.sse_ = static_cast<std::uint16_t>(_mm_getcsr() & ~_MM_EXCEPT_MASK);
    return modes;
  }

  [[nodiscard]] FloatModes without_traps() const {
    FloatModes modes = *this;
    modes.x87_ |= FE_ALL_EXCEPT | _FPU_MASK_DM;
    modes.sse_ |= _MM_MASK_MASK;
    return modes;
  }

  // Calls `work` in these modes, and then returns to the thread's own.
  template <typename Work>
  void run(Work work) const {
    if (*this == current()) [[likely]] {
      return work();
    }
    std::fenv_t own;
    std::feholdexcept(&own);  // An x87 flag that is already set would trap once it is unmasked.
    _FPU_SETCW(x87_);
    _mm_setcsr(sse_);
    work();
    std::fesetenv(&own);
  }

  bool operator==(const FloatModes&) const = default;

 private:
  fpu_control_t x87_ = _FPU_DEFAULT;
  std::uint16_t sse_ = _MM_MASK_MASK;
};

}  // namespace tocsin::messaging
