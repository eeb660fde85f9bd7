#include "launch/remote/launcher_input.hpp"

#include <array>
#include <csignal>
#include <thread>

#include "base/error.hpp"
#include "base/pipe.hpp"
#include "base/time.hpp"
#include "store/files.hpp"

namespace tocsin::launch {
namespace {

constexpr Duration foreground_check_interval = 200ms;

// Throws Error.
void copy_input(int pipe) {
  std::array<std::byte, 65536> block;
  for (ssize_t size = 0; (size = ::read(STDIN_FILENO, block.data(), block.size())) != 0;) {
    if (size < 0 && errno == EBADF) return;  // `nohup` gives an input that is open only to write.
    if (size < 0 &&
        (errno == EAGAIN || errno == EINTR || (errno == EIO && ::isatty(STDIN_FILENO) != 0))) {
      std::this_thread::sleep_for(foreground_check_interval);
    } else {
      store::append(pipe, std::span(block).first(checked(size, "read standard input")),
                    "pass on standard input");
    }
  }
}

}  // namespace

LauncherInput copy_input_to_pipe() {
  Pipe pipe = make_pipe();
  std::promise<bool> is_whole;
  LauncherInput input{std::move(pipe.reading), is_whole.get_future()};
  std::signal(SIGTTIN, SIG_IGN);  // In the background, a read fails instead of stopping us.
  std::thread([writing = std::move(pipe.writing), is_whole = std::move(is_whole)]() mutable {
    try {
      copy_input(writing.get());
      is_whole.set_value(true);
    } catch (const Error&) {
      is_whole.set_value(false);
    }
  }).detach();
  return input;
}

}  // namespace tocsin::launch
