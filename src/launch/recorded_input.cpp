#include "launch/recorded_input.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <utility>

#include "agent/children/input_spool.hpp"
#include "agent/signals.hpp"
#include "base/checksum.hpp"
#include "base/close_descriptors.hpp"
#include "base/error.hpp"
#include "base/pipe.hpp"
#include "base/wait_registry.hpp"
#include "launch/messages.hpp"
#include "store/files.hpp"

namespace tocsin::launch {
namespace {

using agent::InputDigest;

// Returns once the stream holds `size` bytes, or has all that it will get. False if it has been
// silent for `patience`, which begins at `since`.
bool has_input_come(int input, std::uint64_t size, Duration patience,
                    Instant since = Clock::now()) {
  bool has_told = false;
  for (int ready = 0, before = 0;; before = ready) {
    checked(::ioctl(input, FIONREAD, &ready), "examine standard input");
    pollfd entry{.fd = input,
                 .events = static_cast<short>(ready == 0 ? POLLIN | POLLRDHUP : POLLRDHUP)};
    if (std::cmp_greater_equal(ready, size)) return true;
    if (::poll(&entry, 1, 5) > 0 && (entry.revents & ~POLLIN) != 0) return true;
    if (ready != before) since = Clock::now();
    if (Clock::now() - since > patience) return false;
    if (Clock::now() - since > WaitRegistry::long_wait && !std::exchange(has_told, true)) {
      std::fputs(as_message("waiting for standard input, to compare it with an earlier run's\n  If "
                            "the job needs none, give it `</dev/null`.")
                     .c_str(),
                 stderr);
    }
  }
}

void await_input(std::uint64_t size, Duration patience) {
  if (has_input_come(STDIN_FILENO, size, patience)) return;
  throw Error(
      "standard input has not brought enough to tell whether this is the job in the "
      "--checkpoint-dir\n  Give the same input as before, or `</dev/null` if it needs no more.");
}

// Copies `source` to standard output until either ends. Throws Error.
void relay(int source) {
  std::array<char, InputDigest::head_size> block{};
  for (;;) {
    std::array<pollfd, 2> entries{{{.fd = source, .events = POLLIN}, {.fd = STDOUT_FILENO}}};
    if (::poll(entries.data(), entries.size(), -1) < 0) continue;
    if (entries[1].revents != 0) return;
    const ssize_t size = ::read(source, block.data(), block.size());
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) continue;
    if (checked(size, "read standard input") == 0) return;
    store::append(STDOUT_FILENO, std::as_bytes(std::span(block).first(size)), "pass on input");
  }
}

// Replaces standard input by a pipe that brings `taken`, and then the rest. The process that feeds
// it is not a child, which would count as one of the job's, and it ends with the pipe's last
// reader. It takes no signal, and stays counted in `feeders` unless it has brought everything.
void put_back(const Descriptor& taken, const Descriptor& feeders) {
  constexpr int counter = STDERR_FILENO + 1;
  const Pipe pipe = make_pipe();
  ::eventfd_write(feeders.get(), 1);
  const pid_t child = checked(::fork(), "pass on standard input");
  if (child == 0) {
    sigset_t all;
    ::sigfillset(&all);
    ::sigprocmask(SIG_BLOCK, &all, nullptr);
    if (const pid_t feeder = ::fork(); feeder != 0) ::_exit(feeder < 0 ? 1 : 0);
    ::dup2(pipe.writing.get(), STDOUT_FILENO);
    ::dup2(taken.get(), STDERR_FILENO);
    ::dup2(feeders.get(), counter);
    close_descriptors(counter + 1);
    try {
      ::lseek(STDERR_FILENO, 0, SEEK_SET);
      relay(STDERR_FILENO);
      ::close(STDERR_FILENO);
      relay(STDIN_FILENO);
      eventfd_t ignored = 0;
      ::eventfd_read(counter, &ignored);
    } catch (const Error&) {
      // The job has ended, or will find its input cut.
    }
    ::_exit(0);
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  if (status != 0) throw Error("cannot start a process to pass on standard input");
  checked(::dup2(pipe.reading.get(), STDIN_FILENO), "pass on standard input");
}

mode_t mode_of_input() {
  struct stat status {};
  return ::fstat(STDIN_FILENO, &status) < 0 ? 0 : status.st_mode;
}

}  // namespace

bool InputComparison::is_due(InputDigest earlier) const {
  const mode_t mode = mode_of_input();
  return earlier.extends(compared_) && (S_ISREG(mode) || S_ISFIFO(mode) || S_ISSOCK(mode));
}

bool InputComparison::is_cut() const {
  pollfd entry{.fd = feeders_ ? feeders_->get() : -1, .events = POLLIN};
  return ::poll(&entry, 1, 0) > 0;
}

Descriptor InputComparison::cut_signal() const {
  if (!feeders_) return {};
  return Descriptor(
      checked(::fcntl(feeders_->get(), F_DUPFD_CLOEXEC, 0), "pass on standard input"));
}

bool InputComparison::differs_after_all(Duration patience) const {
  if (!silent_) return false;
  sigset_t interruptions = agent::watched_signals();
  ::pthread_sigmask(SIG_UNBLOCK, &interruptions, nullptr);
  int size = 0;
  return has_input_come(silent_->get(), 1, patience, silent_since_) &&
         ::ioctl(silent_->get(), FIONREAD, &size) == 0 && size > 0;
}

bool InputComparison::differs(InputDigest earlier, bool is_needed, Duration patience) {
  if (!is_due(earlier)) return false;
  compared_ = earlier;
  const bool is_file = S_ISREG(mode_of_input());

  if (!is_file && is_needed && earlier.is_of_empty_input() &&
      !has_input_come(STDIN_FILENO, 1, std::min(patience, WaitRegistry::long_wait))) {
    silent_since_ = Clock::now() - std::min(patience, WaitRegistry::long_wait);
    silent_ = std::make_shared<Descriptor>(
        checked(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "keep standard input"));
    const Descriptor empty(checked(::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"));
    checked(::dup2(empty.get(), STDIN_FILENO), "replace standard input");
    return false;
  }

  // One byte more shows whether this input ends where the earlier one did.
  const std::uint64_t wanted = earlier.length + (earlier.is_whole ? 1 : 0);
  RunningChecksum hash;
  std::uint64_t length = 0;
  Descriptor taken;
  const auto add = [&](std::string_view block) {
    block = block.substr(0, wanted - length);
    hash.add(std::as_bytes(std::span(block)));
    length += block.size();
    if (taken) store::append(taken.get(), std::as_bytes(std::span(block)), "keep standard input");
  };
  if (!is_file && earlier.length <= InputDigest::head_size) {
    await_input(wanted, patience);
    add(agent::InputSpool({.keeps_all = false}).peek());
  } else {
    if (!is_file && is_needed) taken = store::make_memory_file();
    const off_t start = is_file ? ::lseek(STDIN_FILENO, 0, SEEK_CUR) : 0;
    for (std::string block(InputDigest::head_size, '\0'); length < wanted;) {
      if (!is_file) await_input(1, patience);
      const std::size_t most = std::min(block.size(), wanted - length);
      const ssize_t size =
          is_file ? ::pread(STDIN_FILENO, block.data(), most, start + static_cast<off_t>(length))
                  : ::read(STDIN_FILENO, block.data(), most);
      if (checked(size, "read standard input") == 0) break;
      add({block.data(), static_cast<std::size_t>(size)});
    }
  }
  if (length == 0) return false;
  if (length != earlier.length || hash.value() != earlier.checksum) return true;
  if (!taken) return false;
  if (!feeders_) {
    feeders_ = std::make_shared<Descriptor>(
        checked(::eventfd(0, EFD_CLOEXEC | EFD_SEMAPHORE), "make an eventfd"));
  }
  put_back(taken, *feeders_);
  return false;
}

}  // namespace tocsin::launch
