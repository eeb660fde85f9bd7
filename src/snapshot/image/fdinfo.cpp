#include "snapshot/image/fdinfo.hpp"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "snapshot/image/devices.hpp"
#include "snapshot/image/lock_lines.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/raw.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::image {
namespace {

ShortText fdinfo_path(const OpenFile& file) {
  return ShortText("/proc/self/fdinfo/{}", file.number);
}

// Before Linux 6.5, fdinfo does not say. A read takes 1 from a semaphore, and all from any other.
bool is_semaphore(int event, std::uint64_t count) {
  eventfd_t taken = 0;
  if (count > UINT64_MAX - 4 || ::eventfd_write(event, 2) < 0) return false;
  ::eventfd_read(event, &taken);
  if (taken == 1) {
    ::eventfd_read(event, &taken);
    return true;
  }
  ::eventfd_write(event, count);
  return false;
}

bool is_set(timespec time) { return time.tv_sec != 0 || time.tv_nsec != 0; }

// A timer that is due reads as disarmed until its interrupt has come, so give that some time.
itimerspec setting_of_timer(int timer) {
  while (true) {
    itimerspec setting{};
    ::timerfd_gettime(timer, &setting);
    if (is_set(setting.it_value)) return setting;
    const bool is_periodic = is_set(setting.it_interval);
    pollfd entry{.fd = timer, .events = POLLIN};
    if (raw::poll(&entry, 1, is_periodic ? 200 : 5) <= 0 || !is_periodic) return setting;
  }
}

// The kernel names only the inode that is watched. `tail -f` has that file open.
bool find_watched(const Draft& draft, ino_t inode, OpenFile::Watch& watch) {
  for (std::size_t index = 0; index < draft.open_files.size(); ++index) {
    watch.number = draft.open_files[index].number;
    std::array<char, PATH_MAX> buffer;
    const std::string_view path =
        read_link(ShortText("/proc/self/fd/{}", watch.number).c_str(), buffer);
    if (!path.starts_with('/') || path.ends_with(deleted_suffix) ||
        draft.open_inodes[index] == Inode{})
      continue;
    if (draft.open_inodes[index].number == inode) return true;
    buffer[std::max<std::size_t>(path.rfind('/'), 1)] = '\0';
    struct stat folder {};
    if (::stat(buffer.data(), &folder) != 0 || folder.st_ino != inode) continue;
    watch.is_of_folder = 1;
    return true;
  }
  return false;
}

// Its lines are such as "inotify wd:1 ino:9e7e sdev:800013 mask:2 ...".
MaybeObstacle describe_watches(Draft& draft, OpenFile& file, std::string_view name) {
  const auto take_field = [](std::string_view& line) {
    line.remove_prefix(line.find(':') + 1);
    return take_number(line, 16);
  };
  const std::size_t offset = draft.blob.size();
  LineReader lines(fdinfo_path(file).c_str());
  while (auto line = lines.next()) {
    if (take_word(*line) != "inotify") continue;
    OpenFile::Watch watch{.id = static_cast<int>(take_field(*line))};
    const ino_t inode = take_field(*line);
    take_field(*line);
    watch.mask = take_field(*line);
    if (!find_watched(draft, inode, watch)) return device_obstacle(name);
    draft.add_object(watch);
  }
  file.kind = OpenFile::Kind::watches;
  file.details = draft.since(offset);
  if (file.details.size == 0) return device_obstacle(name);
  int unread_size = 0;
  ::ioctl(file.number, FIONREAD, &unread_size);
  if (unread_size == 0) return std::nullopt;
  return passing("has events of inotify that it has yet to read");
}

// A descriptor of the open file that is in an epoll set's `slot`, or -1. Where kcmp is forbidden,
// the number of its inode has to do.
int find_member(const Draft& draft, const kcmp_epoll_slot& slot, ino_t inode) {
  const auto is_member = [&](const OpenFile& file) {
    const Inode own = draft.open_inodes[&file - draft.open_files.data()];
    const long order =
        system_call(SYS_kcmp, start.pid, start.pid, KCMP_EPOLL_TFD, file.number, &slot);
    return own != Inode{} && (order < 0 ? own.number == inode : order == 0);
  };
  const auto& files = draft.open_files;
  auto found = std::ranges::lower_bound(files, static_cast<int>(slot.tfd), {}, &OpenFile::number);
  if (found == files.end() || !is_member(*found)) found = std::ranges::find_if(files, is_member);
  return found != files.end() ? found->number : -1;
}

// A file stays in the set for as long as any process has it open.
void find_member_among_relatives(const kcmp_epoll_slot& slot, OpenFile::Interest& interest) {
  for (const pid_t relative : start.relatives) {
    if (relative == start.pid) continue;
    NumberReader numbers(ShortText("/proc/{}/fd", relative).c_str());
    while (const auto number = numbers.next()) {
      if (system_call(SYS_kcmp, relative, start.pid, KCMP_EPOLL_TFD, *number, &slot) != 0) continue;
      interest.holder = *number;
      interest.relative = relative;
      return;
    }
  }
}

// Of the interests that the blob has from `offset` on.
std::uint32_t count_with_number(const Draft& draft, std::size_t offset, int number) {
  std::uint32_t count = 0;
  for (OpenFile::Interest each; offset + sizeof each <= draft.blob.size(); offset += sizeof each) {
    std::memcpy(&each, &draft.blob[offset], sizeof each);
    if (each.number == number) ++count;
  }
  return count;
}

// The kernel does not show which edges it has yet to report, but only whether it has any event.
bool is_spent(int set, const OpenFile::Interest& interest) {
  constexpr std::uint32_t modes = EPOLLONESHOT | EPOLLET | EPOLLWAKEUP | EPOLLEXCLUSIVE;
  if ((interest.events & ~modes) == 0) return true;
  if ((interest.events & (EPOLLET | EPOLLONESHOT)) != EPOLLET) return false;
  pollfd member{.fd = interest.holder, .events = static_cast<short>(interest.events & ~modes)};
  pollfd whole{.fd = set, .events = POLLIN};
  return raw::poll(&member, 1, 0) > 0 && raw::poll(&whole, 1, 0) == 0;
}

// Its lines are such as "tfd: 5 events: 19 data: 5 pos:0 ino:61af sdev:7".
MaybeObstacle describe_epoll(Draft& draft, OpenFile& file) {
  const std::size_t offset = draft.blob.size();
  LineReader lines(fdinfo_path(file).c_str());
  while (auto line = lines.next()) {
    if (take_word(*line) != "tfd:") continue;
    OpenFile::Interest interest{.number = static_cast<int>(take_number(*line))};
    take_word(*line);
    interest.events = take_number(*line, 16);
    take_word(*line);
    interest.data = take_number(*line, 16);
    take_word(*line);
    std::string_view inode = take_word(*line);
    take_prefix(inode, "ino:");
    const kcmp_epoll_slot slot{static_cast<std::uint32_t>(file.number),
                               static_cast<std::uint32_t>(interest.number),
                               count_with_number(draft, offset, interest.number)};
    interest.holder = find_member(draft, slot, take_number(inode, 16));
    interest.is_spent = interest.holder >= 0 && is_spent(file.number, interest) ? 1 : 0;
    if (interest.holder < 0) find_member_among_relatives(slot, interest);
    draft.add_object(interest);
  }
  if (lines.failed()) return cannot("read /proc/self/fdinfo");
  file.kind = OpenFile::Kind::epoll;
  file.details = draft.since(offset);
  return std::nullopt;
}

}  // namespace

MaybeObstacle describe_locks(Draft& draft, OpenFile& file) {
  const std::size_t offset = draft.blob.size();
  LineReader lines(fdinfo_path(file).c_str());
  while (auto line = lines.next()) {
    if (take_word(*line) != "lock:") continue;
    const std::optional<LockLine> held = parse_lock(*line);
    // A restore has such a file open itself, and so would be refused the lease.
    if (!held || (held->lock.command == F_SETLEASE && file.kind != OpenFile::Kind::named)) {
      return passing("has a lease on {} that a rollback could not take again; use a lock",
                     draft.text(file.path));
    }
    draft.add_object(held->lock);
  }
  if (lines.failed()) return cannot("read /proc/self/fdinfo");
  file.locks = draft.since(offset);
  return std::nullopt;
}

MaybeObstacle describe_kernel_object(Draft& draft, OpenFile& file, std::string_view name) {
  const ShortText path = fdinfo_path(file);
  std::optional<std::uint64_t> value;
  if (name.ends_with("[eventpoll]")) return describe_epoll(draft, file);
  if (name == "anon_inode:inotify") return describe_watches(draft, file, name);
  if (name.ends_with("[eventfd]")) {
    file.kind = OpenFile::Kind::event;
    value = read_field(path.c_str(), "eventfd-count:", 16);
    const auto shown = read_field(path.c_str(), "eventfd-semaphore:");
    file.other = (shown ? *shown != 0 : value && is_semaphore(file.number, *value)) ? 1 : 0;
  } else if (name.ends_with("[signalfd]")) {
    file.kind = OpenFile::Kind::signals;
    value = read_field(path.c_str(), "sigmask:", 16);
  } else if (name.ends_with("[timerfd]")) {
    file.kind = OpenFile::Kind::timer;
    const itimerspec setting = setting_of_timer(file.number);
    file.details = draft.add_object(setting);
    file.other = static_cast<std::int64_t>(read_field(path.c_str(), "clockid:").value_or(-1));
    const bool is_yet_to_fire = is_set(setting.it_value) && !is_set(setting.it_interval);
    value = is_yet_to_fire ? 0 : read_field(path.c_str(), "ticks:");
  } else if (name.ends_with("[pidfd]")) {
    file.kind = OpenFile::Kind::process;
    file.other = static_cast<std::int64_t>(read_field(path.c_str(), "Pid:").value_or(0));
    if (std::ranges::count(start.relatives, file.other) > 0) return std::nullopt;
    return passing("has a pidfd of a process that is not its rank's; have it close that");
  } else {
    return device_obstacle(name);
  }
  if (!value) return cannot("read /proc/self/fdinfo");
  file.position = *value;
  return std::nullopt;
}

}  // namespace tocsin::image
