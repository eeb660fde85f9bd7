#include "launch/checks/kernel_features.hpp"

#include <fmt/format.h>
#include <gnu/libc-version.h>
#include <sys/utsname.h>

#include <cstdio>
#include <future>

#include "base/close_descriptors.hpp"
#include "base/descriptor.hpp"
#include "base/send_progress.hpp"
#include "base/socket_option.hpp"
#include "board/wakeups.hpp"

namespace tocsin::launch {
namespace {

std::pair<int, int> parse_version(const char* text) {
  std::pair version(0, 0);
  std::sscanf(text, "%d.%d", &version.first, &version.second);
  return version;
}

CheckResult check_version() {
  constexpr std::pair oldest(4, 18);
  utsname system{};
  ::uname(&system);
  if (parse_version(system.release) >= oldest) return {Severity::ok, "the kernel is new enough"};
  return {Severity::warning,
          fmt::format("the kernel is Linux {}, and nothing is promised before {}.{}",
                      system.release, oldest.first, oldest.second)};
}

CheckResult check_timed_waits() {
  if (parse_version(::gnu_get_libc_version()) >= std::pair(2, 30)) {
    return {Severity::ok, "threads can wait by the steady clock"};
  }
  return {Severity::warning,
          "threads can wait only by the wall clock, so setting it back delays the event log and "
          "the notice of a stalled disk by as much\n  glibc 2.30 mends that."};
}

CheckResult check_private_file_table() {
  if (std::async(std::launch::async, unshare_and_close_descriptors).get()) {
    return {Severity::ok, "a thread may have its own descriptor table"};
  }
  return {Severity::warning,
          "a thread may not have its own descriptor table, so a stalled checkpoint disk also "
          "delays replacement ranks\n  Allow close_range or unshare in the container's filter."};
}

CheckResult check_tcp_info(int socket) {
  const std::optional<SendProgress> progress = send_progress_of(socket);
  if (!progress) {
    return {Severity::warning,
            "TCP does not report a connection's progress, so a link that only trickles goes "
            "unnoticed"};
  }
  if (progress->window) return {Severity::ok, "TCP reports the receiver's window"};
  return {Severity::warning,
          "TCP does not report the receiver's window, so a link that trickles is noticed only "
          "in a second in which that window never fills\n  Linux 5.4 reports it."};
}

CheckResult check_retransmission_timeout(int socket) {
  if (shorten_retransmission_timeout(socket)) {
    return {Severity::ok, "TCP's retransmission timeout can be shortened"};
  }
  return {
      Severity::warning,
      "TCP's retransmission timeout cannot be shortened, so a lost packet may cost 200 ms "
      "instead of 20\n  Linux 6.15 allows it. Before that, root can give the route an rto_min."};
}

CheckResult check_time_slices() {
  if (board::wakeups::can_shorten_slice()) {
    return {Severity::ok, "a waiting rank can ask for a short time slice"};
  }
  return {Severity::warning,
          "a waiting rank cannot ask for a short time slice, so with more ranks than cores it may "
          "hear of a failure some milliseconds later\n  Linux 6.12 allows it."};
}

}  // namespace

std::vector<CheckResult> check_kernel_features() {
  const Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return {check_version(),
          check_timed_waits(),
          check_private_file_table(),
          check_tcp_info(socket.get()),
          check_retransmission_timeout(socket.get()),
          check_time_slices()};
}

}  // namespace tocsin::launch
