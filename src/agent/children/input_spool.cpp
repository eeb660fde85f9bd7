#include "agent/children/input_spool.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

namespace tocsin::agent {
namespace {

constexpr std::size_t block_size = 64 << 10;
constexpr dev_t null_device = 1 << 8 | 3;

struct stat status_of(int file) {
  struct stat status {};
  checked(::fstat(file, &status), "examine standard input");
  return status;
}

}  // namespace

InputSpool::InputSpool() : InputSpool(Settings{}) {}

InputSpool::InputSpool(Settings settings)
    : settings_(std::move(settings)),
      source_(checked(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "keep standard input")) {
  const mode_t mode = status_of(source()).st_mode;
  if (S_ISREG(mode)) {
    kind_ = Kind::file;
    first_offset_ = ::lseek(source(), 0, SEEK_CUR);
  } else if (S_ISFIFO(mode) || S_ISSOCK(mode)) {
    kind_ = Kind::stream;
    relay_ = make_pipe();
    kept_.reset(checked(::memfd_create("tocsin-input", MFD_CLOEXEC), "keep standard input"));
  }
}

bool InputSpool::is_empty() const {
  const struct stat status = status_of(source());
  return kind_ == Kind::file ? status.st_size <= first_offset_ : status.st_rdev == null_device;
}

Descriptor InputSpool::reopen() const {
  Descriptor input;
  if (kind_ == Kind::file) {
    // With an offset of its own, which a fenced rank that wakes cannot move.
    input.reset(::open(fmt::format("/proc/self/fd/{}", source()).c_str(), O_RDONLY | O_CLOEXEC));
  }
  if (!input) input.reset(checked(::fcntl(source(), F_DUPFD_CLOEXEC, 0), "pass on standard input"));
  if (kind_ == Kind::file) ::lseek(input.get(), first_offset_, SEEK_SET);
  return input;
}

std::size_t InputSpool::peek(int pipe) const {
  std::array<char, block_size> block;
  ssize_t size = ::recv(source(), block.data(), block.size(), MSG_PEEK | MSG_DONTWAIT);
  if (size > 0) {
    size = ::write(pipe, block.data(), size);
  } else if (size < 0 && errno == ENOTSOCK) {
    size = ::tee(source(), pipe, block_size, SPLICE_F_NONBLOCK);
  }
  return std::max<ssize_t>(size, 0);
}

bool InputSpool::fill() const {
  empty_relay();  // Another agent may have died before it could.
  const ssize_t size =
      ::splice(source(), nullptr, relay_.writing.get(), nullptr, block_size, SPLICE_F_NONBLOCK);
  const bool is_open = size > 0 || (size < 0 && errno == EAGAIN);
  empty_relay();
  return is_open;
}

void InputSpool::empty_relay() const {
  while (::splice(relay_.reading.get(), nullptr, kept_.get(), nullptr, block_size,
                  SPLICE_F_NONBLOCK) > 0) {
  }
  if (errno != EAGAIN) throw_system_error("keep standard input in memory");
}

std::uint64_t InputSpool::size() const { return status_of(kept_.get()).st_size; }

bool InputSpool::is_cut() const {
  pollfd signal{.fd = settings_.cut_signal.get(), .events = POLLIN};
  return ::poll(&signal, 1, 0) > 0;
}

void InputSpool::forget_before(std::uint64_t offset) const {
  if (is_whole()) return;
  ::fallocate(kept_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
              static_cast<off_t>(offset));
}

std::size_t InputSpool::copy(std::uint64_t offset, int pipe) const {
  std::array<char, block_size> block;
  const ssize_t size = ::pread(kept_.get(), block.data(), block.size(), static_cast<off_t>(offset));
  return std::max<ssize_t>(::write(pipe, block.data(), checked(size, "read standard input")), 0);
}

}  // namespace tocsin::agent
