// The settings by which a thread, or a wrapper such as `setarch`, `chrt`, `ionice` or `setpriv`,
// has changed how the kernel treats it. Some are limits that a restore must not lift.
#pragma once

#include <linux/capability.h>
#include <sched.h>

#include <array>
#include <cstdint>

namespace tocsin::image {

class ThreadSettings {
 public:
  // Only the thread itself calls these. What the new host does not allow is left as it is there.
  void save();
  void restore() const;

 private:
  using Capabilities = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

  void drop_capabilities() const;

  std::array<long, 12> controls_{};  // Of prctl(2). Negative if the kernel lacks one.
  long personality_ = 0;
  long io_priority_ = 0;
  long policy_ = 0;
  sched_param priority_{};
  std::uint64_t gs_base_ = 0;
  Capabilities capabilities_{};
  std::uint64_t barred_capabilities_ = 0;  // Those that are not in its bounding set.
};

}  // namespace tocsin::image
