#include "transport/fabric/unmap_monitor.hpp"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/container/static_vector.hpp>
#include <cerrno>
#include <mutex>
#include <utility>

#include "base/descriptor.hpp"
#include "base/detached_thread.hpp"
#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "board/doorbell.hpp"
#include "board/lease_watchdog.hpp"

namespace tocsin::transport {
namespace {

// The headers of Linux 4.18 lack these.
constexpr int user_mode_only = 1;                // UFFD_USER_MODE_ONLY, which needs no privilege.
constexpr std::uint64_t write_protect_mode = 2;  // UFFDIO_REGISTER_MODE_WP.

constexpr AddressRange all_memory{0, UINTPTR_MAX};

// A forked child must not keep the userfaultfd open. The parent's memory would stay watched after
// the thread has ended, and its next munmap would block.
std::atomic<int> descriptor_to_close_in_child = -1;

void close_in_children(int descriptor) {
  [[maybe_unused]] static const int once = ::pthread_atfork(nullptr, nullptr, [] {
    if (const int inherited = descriptor_to_close_in_child.exchange(-1); inherited >= 0)
      ::close(inherited);
  });
  descriptor_to_close_in_child = descriptor;
}

AddressRange range_of(const uffd_msg& event) {
  if (event.event == UFFD_EVENT_REMAP)
    return {event.arg.remap.from, event.arg.remap.from + event.arg.remap.len};
  return {event.arg.remove.start, event.arg.remove.end};
}

}  // namespace

// A thread that is blocked in munmap may hold the allocator's lock. So the monitor's thread never
// allocates while it has the descriptor, and nor does anybody who holds `mutex`.
struct UnmapMonitor::Shared {
  using Ranges = boost::container::static_vector<AddressRange, 64>;

  void read_events();
  void run();

  Descriptor stop{board::make_eventfd()};
  std::atomic<bool> has_stopped = false;
  std::mutex mutex;
  Descriptor events;
  Ranges unmapped;
};

// Reading an event lets its munmap return. The mutex keeps that thread from missing the event.
void UnmapMonitor::Shared::read_events() {
  const std::lock_guard lock(mutex);
  for (uffd_msg event{}; ::read(events.get(), &event, sizeof event) > 0;) {
    if (unmapped.size() == Ranges::capacity()) unmapped = {all_memory};
    unmapped.push_back(range_of(event));
  }
}

void UnmapMonitor::Shared::run() {
  ::pthread_setname_np(::pthread_self(), "tocsin-unmap");
  std::array<pollfd, 2> watched{{{stop.get(), POLLIN, 0}, {events.get(), POLLIN, 0}}};
  while (watched[0].revents == 0 && !board::has_main_thread_ended()) {
    if (::poll(watched.data(), watched.size(), 1000) > 0) read_events();
  }
  const std::lock_guard lock(mutex);
  descriptor_to_close_in_child = -1;
  events.reset();
  stop.reset();
  has_stopped = true;
  has_stopped.notify_one();
}

std::unique_ptr<UnmapMonitor> UnmapMonitor::start() try {
  const int flags = O_CLOEXEC | O_NONBLOCK | user_mode_only;
  Descriptor events(
      static_cast<int>(::syscall(SYS_userfaultfd, flags, 0, 0, 0, flags, unwatched_mark)));
  uffdio_api request{.api = UFFD_API,
                     .features = UFFD_FEATURE_EVENT_UNMAP | UFFD_FEATURE_EVENT_REMOVE |
                                 UFFD_FEATURE_EVENT_REMAP | UFFD_FEATURE_PAGEFAULT_FLAG_WP};
  if (!events || ::ioctl(events.get(), UFFDIO_API, &request) != 0) return nullptr;
  const int descriptor = events.get();
  auto shared = std::make_shared<Shared>();
  shared->events = std::move(events);
  const std::lock_guard lock(shared->mutex);
  start_detached_thread([shared] { shared->run(); });
  close_in_children(descriptor);
  return std::unique_ptr<UnmapMonitor>(new UnmapMonitor(shared));
} catch (const Error&) {  // The process may have no more threads or descriptors.
  return nullptr;
}

UnmapMonitor::~UnmapMonitor() {
  if (const std::lock_guard lock(shared_->mutex); shared_->stop)
    signal_eventfd(shared_->stop.get());
  shared_->has_stopped.wait(false);
}

// Whole mappings are watched. Watching a part would split the mapping, and mremap would then fail.
bool UnmapMonitor::watch(AddressRange range) {
  const std::vector<OwnMapping> mappings = own_mappings(range);
  const std::lock_guard lock(shared_->mutex);
  for (const OwnMapping& mapping : mappings) {
    uffdio_register request{.range = {mapping.range.start, mapping.range.size()},
                            .mode = write_protect_mode};
    if (mapping.range.start > range.start || !mapping.is_private_memory ||
        ::ioctl(shared_->events.get(), UFFDIO_REGISTER, &request) != 0) {
      return false;
    }
    range.start = mapping.range.end;
  }
  return range.start >= range.end;
}

std::vector<AddressRange> UnmapMonitor::take_unmapped() {
  std::unique_lock lock(shared_->mutex);
  // The kernel queues an event only after the munmap, by when another thread may have mapped the
  // same address. Throughout that time it answers this empty request with EAGAIN, not EINVAL.
  uffdio_zeropage nothing{};
  const bool is_up_to_date =
      ::ioctl(shared_->events.get(), UFFDIO_ZEROPAGE, &nothing) != 0 && errno == EINVAL;
  const Shared::Ranges unmapped = std::exchange(shared_->unmapped, {});
  lock.unlock();
  if (!is_up_to_date) return {all_memory};
  return {unmapped.begin(), unmapped.end()};
}

}  // namespace tocsin::transport
