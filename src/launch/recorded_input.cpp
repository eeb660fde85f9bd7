#include "launch/recorded_input.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <utility>

#include "agent/children/input_spool.hpp"
#include "base/checksum.hpp"
#include "base/error.hpp"
#include "base/wait_registry.hpp"
#include "launch/messages.hpp"

namespace tocsin::launch {
namespace {

using agent::InputDigest;

// Returns once the stream holds `size` bytes, or has all that it will get.
void await_input(std::uint64_t size, Duration patience) {
  Instant since = Clock::now();
  bool has_told = false;
  for (int ready = 0, before = 0;; before = ready) {
    checked(::ioctl(STDIN_FILENO, FIONREAD, &ready), "examine standard input");
    pollfd entry{.fd = STDIN_FILENO,
                 .events = static_cast<short>(ready == 0 ? POLLIN | POLLRDHUP : POLLRDHUP)};
    if (std::cmp_greater_equal(ready, size)) return;
    if (::poll(&entry, 1, 5) > 0 && (entry.revents & ~POLLIN) != 0) return;
    if (ready != before) since = Clock::now();
    if (Clock::now() - since > patience) {
      throw Error(
          "standard input has not brought enough to tell whether this is the job in the "
          "--checkpoint-dir\n  Give the same input as before, or `</dev/null` if it needs no "
          "more.");
    }
    if (Clock::now() - since > WaitRegistry::long_wait && !std::exchange(has_told, true)) {
      std::fputs(
          as_message("waiting for standard input, to compare it with an earlier run's").c_str(),
          stderr);
    }
  }
}

}  // namespace

bool has_other_input(InputDigest earlier, Duration patience) {
  struct stat status {};
  if (::fstat(STDIN_FILENO, &status) < 0) return false;
  const bool is_file = S_ISREG(status.st_mode);
  if (!is_file && !S_ISFIFO(status.st_mode) && !S_ISSOCK(status.st_mode)) return false;

  // One byte more shows whether this input ends where the earlier one did.
  const std::uint64_t wanted = earlier.length + (earlier.is_whole ? 1 : 0);
  RunningChecksum hash;
  std::uint64_t length = 0;
  const auto add = [&](std::string_view block) {
    block = block.substr(0, wanted - length);
    hash.add(std::as_bytes(std::span(block)));
    length += block.size();
  };
  if (!is_file && earlier.length <= InputDigest::head_size) {
    await_input(wanted, patience);
    add(agent::InputSpool({.keeps_all = false}).peek());
  } else {
    const off_t start = is_file ? ::lseek(STDIN_FILENO, 0, SEEK_CUR) : 0;
    for (std::string block(InputDigest::head_size, '\0'); length < wanted;) {
      if (!is_file) await_input(1, patience);
      const ssize_t size = is_file ? ::pread(STDIN_FILENO, block.data(), block.size(),
                                             start + static_cast<off_t>(length))
                                   : ::read(STDIN_FILENO, block.data(), block.size());
      if (checked(size, "read standard input") == 0) break;
      add({block.data(), static_cast<std::size_t>(size)});
    }
  }
  return length > 0 && (length != earlier.length || hash.value() != earlier.checksum);
}

}  // namespace tocsin::launch
