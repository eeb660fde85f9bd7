#include "snapshot/image/restore_descriptors.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <filesystem>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "snapshot/image/diversion.hpp"
#include "snapshot/image/host.hpp"
#include "snapshot/image/long_reads.hpp"
#include "snapshot/image/offset_use.hpp"
#include "snapshot/image/open_again.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/restore_locks.hpp"
#include "snapshot/image/restore_streams.hpp"
#include "snapshot/image/restore_unlinked.hpp"
#include "snapshot/image/signal_owner.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

using Kind = OpenFile::Kind;

// Those that F_GETFL reports and that mean the same when the file is opened again.
constexpr int lasting_flags =
    O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_DSYNC | O_DIRECT | O_NOATIME | O_PATH;

constexpr unsigned long set_timer_ticks = _IOW('T', 0, std::uint64_t);  // TFD_IOC_SET_TICKS.

// The descriptor that this process was started with under `number`, or null.
Start::Inherited* find_inherited(std::int64_t number) {
  const auto found = std::ranges::find(start.descriptors, number, &Start::Inherited::number);
  return found != start.descriptors.end() ? &*found : nullptr;
}

// The offset may also be that of mpiexec's caller, and stays if the job has not used it since the
// checkpoint. But a new caller may not have skipped what the first had written, as with
// `4>>result`. And if an output has kept what was added through it, then that was not the job's to
// undo.
bool must_go_back(int inherited, const OpenFile& file) {
  const auto saved = static_cast<off_t>(file.position);
  const off_t offset = ::lseek(inherited, 0, SEEK_CUR);
  struct stat status {};
  ::fstat(inherited, &status);
  if (inherited > STDERR_FILENO) {
    const OffsetQuery now = ask_about_offset(inherited);
    const bool would_overwrite =
        (file.status_flags & O_ACCMODE) != O_RDONLY && offset < std::min(saved, status.st_size);
    if (now.is_callers && now.last_use == file.last_use && !would_overwrite) return false;
  }
  const bool has_grown = file.was_written_to_end() && offset > saved && status.st_size >= offset;
  return offset != saved && !has_grown;
}

void set_status_flags(int descriptor, const OpenFile& file) {
  if (file.kind == Kind::placeholder) return;
  // The agent makes the pipes of the standard streams for this family alone.
  const bool is_own_stream = file.other <= STDERR_FILENO && ::fcntl(descriptor, F_GETPIPE_SZ) > 0;
  if (file.kind == Kind::inherited && !is_own_stream) return;
  // That flag comes last, in install(), which a relative may have reached already.
  const int async_flag = ::fcntl(descriptor, F_GETFL) & O_ASYNC;
  ::fcntl(descriptor, F_SETFL, (file.status_flags & lasting_flags) | async_flag);
}

void renumber(int descriptor, int number, int flags) {
  require_success(system_call(SYS_dup2, descriptor, number, 0, 0, descriptor, unwatched_mark),
                  "renumber a descriptor");
  system_call(SYS_fcntl, number, F_SETFD, flags & FD_CLOEXEC);
}

}  // namespace

// A program may itself open a file that it has inherited, and then has two offsets in it. Only one
// descriptor can take over the inherited offset: the one under the same number, or else the first.
bool is_heir(const Description& image, const OpenFile& file) {
  const auto is_rival = [&](const OpenFile& each) {
    return each.kind == Kind::named && each.other == file.other;
  };
  const OpenFile* in_place = image.find_open_file(file.other);
  if (in_place != nullptr && is_rival(*in_place)) return in_place->number == file.number;
  return std::ranges::find_if(image.open_files, is_rival)->number == file.number;
}

// A job that began with `4>result` is resumed with `4<>result`, which does not truncate.
bool has_access_for(int inherited, const OpenFile& file) {
  const int access = ::fcntl(inherited, F_GETFL) & O_ACCMODE;
  const int wanted = file.status_flags & O_ACCMODE;
  return access == wanted || (inherited > STDERR_FILENO && access == O_RDWR && wanted == O_WRONLY);
}

DescriptorTable::DescriptorTable(const Description& image, int image_file,
                                 std::span<const NewPid> relatives)
    : image_(image), image_file_(image_file), relatives_(relatives) {}

// Under a number that the image does not use.
int DescriptorTable::duplicate_aside(int descriptor) const {
  for (int number = STDERR_FILENO + 1;;) {
    while (image_.find_open_file(number) != nullptr) ++number;
    number = ::fcntl(descriptor, F_DUPFD_CLOEXEC, number);
    if (number < 0 || image_.find_open_file(number) == nullptr) return number;
    ::close(number);
  }
}

int DescriptorTable::keep(int descriptor) {
  return kept_.emplace_back(checked(duplicate_aside(descriptor), "duplicate a descriptor"));
}

bool DescriptorTable::has_room() const {
  constexpr long spare_count = 64;
  return std::ssize(image_.open_files) + std::ssize(kept_) + spare_count < ::sysconf(_SC_OPEN_MAX);
}

int DescriptorTable::lowest_unused() const {
  int number = 0;
  while (image_.find_open_file(number) != nullptr || std::ranges::count(kept_, number) > 0)
    ++number;
  return number;
}

// Closes `descriptor`, unless it returns false because the number is taken.
bool DescriptorTable::move_into_place(std::int64_t number, int descriptor) {
  if (descriptor != number) {
    const int copy = ::fcntl(descriptor, F_DUPFD_CLOEXEC, number);
    ::close(copy == number ? descriptor : copy);
    if (copy != number) return false;
  }
  held_[number] = static_cast<int>(number);
  return true;
}

void DescriptorTable::hold(std::int64_t number, int descriptor, std::string_view action) {
  if (move_into_place(number, checked(descriptor, action))) return;
  const Descriptor opened(descriptor);
  held_[number] = checked(duplicate_aside(descriptor), action);
}

void DescriptorTable::adopt(int number, int descriptor) {
  hold(number, descriptor, "duplicate a descriptor");
}

int DescriptorTable::open_one(const OpenFile& file) {
  const bool needs_other =
      file.kind == Kind::duplicate || (file.kind == Kind::unlinked && file.other >= 0);
  if (needs_other) std::ignore = open_one(*image_.find_open_file(file.other));
  if (!held_.contains(file.number)) open(file);
  return held_[file.number];
}

void DescriptorTable::open_all() {
  // A connection is made through a listener of its own, which needs the saved listener's path.
  for (const OpenFile& file : image_.open_files) {
    if (file.kind == Kind::socket_pair && file.path.size > 0) std::ignore = open_one(file);
  }
  for (const OpenFile& file : image_.open_files) {
    if (!held_.contains(file.number)) open(file);
    move_into_place(file.number, held_[file.number]);  // Opening it may have taken the number.
    set_status_flags(held_[file.number], file);
    const bool is_endless = file.kind == Kind::duplicate
                                ? std::ranges::count(endless_, file.other) > 0
                                : is_name_of_endless_device(image_.text(file.path));
    if (is_endless && can_divert()) endless_.push_back(file.number);
    // A named file is locked as it is opened.
    if (file.kind != Kind::named) take_locks(image_, file, held_[file.number]);
  }
  // Only now, since the mode may not allow them to be opened.
  for (const OpenFile& file : image_.open_files) {
    if (file.kind == Kind::unlinked) ::fchmod(held_[file.number], file.mode & ALLPERMS);
  }
}

void DescriptorTable::open(const OpenFile& file) {
  switch (file.kind) {
    case Kind::inherited:
      if (find_inherited(file.other) != nullptr) {
        return hold(file.number, ::dup(static_cast<int>(file.other)), "duplicate a descriptor");
      }
      [[fallthrough]];  // What one shell leaked, the next need not.
    case Kind::placeholder:
      return hold(file.number, raw::open("/dev/null", O_RDWR | (file.status_flags & O_PATH)),
                  "open /dev/null");
    case Kind::duplicate:
      return hold(file.number, ::dup(held_[file.other]), "duplicate a descriptor");
    case Kind::named:
      return open_named(file);
    case Kind::unlinked:
      return open_unlinked(file);
    case Kind::pipe:
    case Kind::socket_pair:
      return open_pair(file);
    case Kind::event:
      hold(file.number, ::eventfd(0, file.other != 0 ? EFD_SEMAPHORE : 0), "create an eventfd");
      checked(::eventfd_write(held_[file.number], file.position), "set an eventfd");
      return;
    case Kind::timer:
      return open_timer(file);
    case Kind::signals:
      // The tracer has already had its say on the mask.
      return hold(
          file.number,
          static_cast<int>(::syscall(SYS_signalfd4, -1, &file.position, 8, 0, -1, unwatched_mark)),
          "create a signalfd");
    case Kind::epoll:
      return hold(file.number, ::epoll_create1(0), "create an epoll set");
    case Kind::watches:
      return open_watches(file);
    case Kind::process:
      return open_process(file);
    case Kind::listener:
      return hold(file.number, make_listener({&image_, &file}).release(), "listen again");
  }
}

void DescriptorTable::open_named(const OpenFile& file) {
  const std::string path = image_.text(file.path);
  // Unseen by the tracer, which would watch the number that the device gets first.
  if (is_name_of_endless_device(path) && file.other < 0) {
    return hold(file.number, raw::open(path.c_str(), file.status_flags & lasting_flags),
                "open " + path);
  }
  // Whoever started the process shares the offset, and may write after it.
  Start::Inherited* inherited = find_inherited(file.other);
  struct stat status {};
  const bool inherits = inherited != nullptr && !inherited->has_heir && is_heir(image_, file) &&
                        ::stat(path.c_str(), &status) == 0;
  const Inode inode{status.st_dev, status.st_ino};
  const bool is_shared =
      inherits && inherited->inode == inode && has_access_for(inherited->number, file);
  if (is_shared) inherited->has_heir = true;
  const int descriptor = is_shared
                             ? unwatched_dup(inherited->number)
                             : open_again(path, file.status_flags & lasting_flags, file.owner);
  hold(file.number, descriptor, fmt::format("open {} again", path));
  if (!is_shared || must_go_back(inherited->number, file))
    unwatched_seek(held_[file.number], static_cast<off_t>(file.position));
  take_locks(image_, file, held_[file.number]);
}

void DescriptorTable::open_unlinked(const OpenFile& file) {
  const std::string action = fmt::format("make a file in place of {}", image_.text(file.path));
  const Descriptor created =
      file.other < 0 ? make_unlinked_file(image_, file, image_file_, action) : Descriptor();
  const ShortText link("/proc/self/fd/{}", created ? created.get() : held_[file.other]);
  hold(file.number, ::open(link.c_str(), file.status_flags & lasting_flags & ~O_DIRECT), action);
  ::lseek(held_[file.number], static_cast<off_t>(file.position), SEEK_SET);
}

void DescriptorTable::open_pair(const OpenFile& file) {
  constexpr std::string_view action = "create a pipe or a pair of sockets";
  if (held_.contains(file.other)) {  // An end that the program opened twice, by way of /proc.
    const ShortText link("/proc/self/fd/{}", held_[file.other]);
    return hold(file.number, ::open(link.c_str(), (file.status_flags & O_ACCMODE) | O_NONBLOCK),
                action);
  }
  const std::array<int, 2> ends =
      make_stream({&image_, &file}, {&image_, image_.find_open_file(file.other)});
  hold(file.number, ends[0], action);
  if (file.other >= 0) return hold(file.other, ends[1], action);
  ::close(ends[1]);
}

void DescriptorTable::open_timer(const OpenFile& file) {
  hold(file.number, ::timerfd_create(static_cast<int>(file.other), 0), "create a timerfd");
  const int timer = held_[file.number];
  checked(::timerfd_settime(timer, 0, image_.array<itimerspec>(file.details).data(), nullptr),
          "set a timerfd");
  if (file.position > 0) checked(::ioctl(timer, set_timer_ticks, &file.position), "set a timerfd");
}

void DescriptorTable::open_process(const OpenFile& file) {
  const pid_t pid = new_pid_of(static_cast<pid_t>(file.other), relatives_);
  hold(file.number, static_cast<int>(::syscall(pidfd_open_number, pid, 0)), "open a pidfd");
}

void DescriptorTable::open_watches(const OpenFile& file) {
  hold(file.number, ::inotify_init1(IN_NONBLOCK), "create an inotify instance");
  const int instance = held_[file.number];
  auto watches = image_.array<OpenFile::Watch>(file.details);
  std::ranges::sort(watches, {}, &OpenFile::Watch::id);
  for (const OpenFile::Watch& watch : watches) {
    const OpenFile* watched = image_.find_open_file(watch.number);
    while (watched != nullptr && watched->kind == Kind::duplicate)
      watched = image_.find_open_file(watched->other);
    std::string path = watched != nullptr ? image_.text(watched->path) : "";
    if (watch.is_of_folder != 0) path = std::filesystem::path(path).parent_path();
    // The kernel numbers watches in rising order.
    const std::string action = fmt::format("watch {} again", path);
    for (int id = 0; (id = checked(::inotify_add_watch(instance, path.c_str(), watch.mask),
                                   action)) < watch.id;) {
      ::inotify_rm_watch(instance, id);
    }
  }
  std::array<std::byte, page_size> removals;
  while (::read(instance, removals.data(), removals.size()) > 0) {
  }
}

void DescriptorTable::install() {
  for (const OpenFile& file : image_.open_files)
    renumber(held_[file.number], file.number, file.descriptor_flags);
  NumberReader numbers("/proc/self/fd");
  while (const auto number = numbers.next()) {
    if (*number != numbers.descriptor() && image_.find_open_file(*number) == nullptr &&
        std::ranges::count(kept_, *number) == 0) {
      ::close(*number);
    }
  }
  for (const OpenFile& file : image_.open_files) {
    if (file.kind == Kind::epoll) register_interests(file);
    if (file.kind != Kind::duplicate) restore_signal_owner(file, relatives_);
    if (std::ranges::count(endless_, file.number) > 0) stop_long_reads(file.number);
  }
}

// A spent interest is added first, and its event is taken out. That may take out the events of
// interests that a relative has added to a shared set, so those are then added afresh.
void DescriptorTable::register_interests(const OpenFile& file) const {
  const auto for_each_interest = [&](const auto& visit) {
    OpenFile::Interest interest;
    for (ByteView rest = image_.bytes(file.details); rest.size() >= sizeof interest;
         rest = rest.subspan(sizeof interest)) {
      std::memcpy(&interest, rest.data(), sizeof interest);
      if (interest.holder >= 0) visit(interest);
    }
  };
  bool can_take_events = true;
  for_each_interest([&](const auto& interest) { can_take_events &= interest.relative == 0; });
  std::size_t count = 0;
  bool has_spent = false;
  for_each_interest([&](OpenFile::Interest interest) {
    ++count;
    if (interest.is_spent == 0 || !can_take_events) return;
    // Only an event disables a one-shot interest.
    pollfd member{.fd = interest.holder, .events = POLLIN | POLLOUT};
    if ((interest.events & EPOLLONESHOT) != 0 && raw::poll(&member, 1, 0) > 0)
      interest.events |= EPOLLIN | EPOLLOUT;
    add_to_epoll_set(file.number, interest.holder, interest);
    has_spent = true;
  });
  for (epoll_event event{}; has_spent && count > 0; --count)
    ::epoll_wait(file.number, &event, 1, 0);
  for_each_interest([&](const OpenFile::Interest& interest) {
    if (interest.relative == 0 && (interest.is_spent == 0 || !can_take_events))
      add_to_epoll_set(file.number, interest.holder, interest);
  });
}

void add_to_epoll_set(int set, int member, const OpenFile::Interest& interest) {
  epoll_event event{.events = interest.events, .data = {.u64 = interest.data}};
  const bool has_moved = member != interest.number;
  const int flags = ::fcntl(interest.number, F_GETFD);
  const Descriptor displaced(has_moved ? unwatched_dup(interest.number) : -1);
  if (has_moved) renumber(member, interest.number, 0);
  const int target = set == interest.number ? displaced.get() : set;
  ::epoll_ctl(target, EPOLL_CTL_DEL, interest.number, &event);  // A relative may have added it.
  ::epoll_ctl(target, EPOLL_CTL_ADD, interest.number, &event);
  if (displaced) renumber(displaced.get(), interest.number, flags);
  if (has_moved && !displaced) ::close(interest.number);
}

}  // namespace tocsin::image
