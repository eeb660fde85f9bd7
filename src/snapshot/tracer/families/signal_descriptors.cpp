#include "snapshot/tracer/families/signal_descriptors.hpp"

#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "base/descriptor.hpp"
#include "snapshot/family/survey.hpp"
#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/signals.hpp"

namespace tocsin::snapshot::family {
namespace {

constexpr long pidfd_getfd_number = 438;  // Older headers lack it.

constexpr image::SignalSet sigterm = image::set_of(SIGTERM);
constexpr image::SignalSet stand_in = image::set_of(SIGSTKFLT);

// Empty unless it is a signalfd.
image::SignalSet mask_of(pid_t process, int descriptor) {
  const image::ShortText info("/proc/{}/fdinfo/{}", process, descriptor);
  return image::read_field(info.c_str(), "sigmask:", 16).value_or(0);
}

// All copies of a descriptor share the mask.
void set_mask(pid_t process, int descriptor, image::SignalSet mask) {
  const Descriptor owner(static_cast<int>(::syscall(image::pidfd_open_number, process, 0)));
  const Descriptor copy(
      static_cast<int>(::syscall(pidfd_getfd_number, owner.get(), descriptor, 0)));
  if (copy) ::syscall(SYS_signalfd4, copy.get(), &mask, sizeof mask, 0);
}

// Whether an ancestor that runs another program has the same one, as the caller of system() has.
bool is_left_open(pid_t process, int descriptor) {
  const auto program_of = [](pid_t pid) {
    std::error_code unreadable;
    return std::filesystem::read_symlink(image::ShortText("/proc/{}/exe", pid).c_str(), unreadable);
  };
  for (pid_t above = parent_of(process);
       above > 0 && ::syscall(SYS_kcmp, process, above, KCMP_FILE, descriptor, descriptor) == 0;
       above = parent_of(above)) {
    if (program_of(above) != program_of(process)) return true;
  }
  return false;
}

}  // namespace

bool can_hide_sigterm() {
  static const bool can = ::syscall(pidfd_getfd_number, -1, 0, 0) < 0 && errno == EBADF;
  return can;
}

bool shows_sigterm(pid_t process, int descriptor) {
  return (mask_of(process, descriptor) & sigterm) != 0;
}

void hide_sigterm(pid_t process, int descriptor) {
  const image::SignalSet mask = mask_of(process, descriptor);
  if ((mask & sigterm) != 0) set_mask(process, descriptor, (mask & ~sigterm) | stand_in);
}

bool reveal_sigterm(pid_t process) {
  bool has_revealed = false;
  image::NumberReader descriptors(image::ShortText("/proc/{}/fd", process).c_str());
  while (const std::optional<int> descriptor = descriptors.next()) {
    const image::SignalSet mask = mask_of(process, *descriptor);
    if ((mask & (sigterm | stand_in)) != stand_in || is_left_open(process, *descriptor)) continue;
    set_mask(process, *descriptor, mask | sigterm);
    has_revealed = true;
  }
  return has_revealed;
}

void hide_sigterm_again(pid_t process) {
  image::NumberReader descriptors(image::ShortText("/proc/{}/fd", process).c_str());
  while (const std::optional<int> descriptor = descriptors.next()) {
    if ((mask_of(process, *descriptor) & stand_in) != 0) hide_sigterm(process, *descriptor);
  }
}

}  // namespace tocsin::snapshot::family
