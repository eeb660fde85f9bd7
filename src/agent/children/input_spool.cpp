#include "agent/children/input_spool.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <termios.h>

#include <algorithm>

#include "base/checksum.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t block_size = 64 << 10;
constexpr dev_t null_device = 1 << 8 | 3;
constexpr std::uint64_t checksum_size_max = 64 << 20;

struct stat status_of(int file) {
  struct stat status {};
  checked(::fstat(file, &status), "examine standard input");
  return status;
}

std::string read_block(int file, off_t offset) {
  std::string block(block_size, '\0');
  block.resize(checked(::pread(file, block.data(), block.size(), offset), "read standard input"));
  return block;
}

InputDigest digest_of_file(int file, off_t offset) {
  RunningChecksum hash;
  for (std::uint64_t length = 0;;) {
    const std::string block = read_block(file, offset + static_cast<off_t>(length));
    if (block.empty()) return {length, true, hash.finish()};
    hash.add(std::as_bytes(std::span(block)));
    length += block.size();
  }
}

bool is_raised(const Descriptor& signal) {
  pollfd entry{.fd = signal.get(), .events = POLLIN};
  return ::poll(&entry, 1, 0) > 0;
}

// Others share the terminal, and need it to stay blocking. So it is opened anew.
Descriptor open_terminal_again() {
  const bool is_controlling = ::tcgetsid(STDIN_FILENO) >= 0;
  return Descriptor(::open(is_controlling ? "/dev/tty" : "/proc/self/fd/0",
                           O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
}

}  // namespace

InputSpool::InputSpool() : InputSpool(Settings{}) {}

InputSpool::InputSpool(Settings settings)
    : settings_(std::move(settings)),
      source_(checked(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "keep standard input")) {
  if (settings_.keeps_all && ::isatty(source()) != 0) {
    if (Descriptor terminal = open_terminal_again()) {
      source_ = std::move(terminal);
      is_terminal_ = true;
      settings_.is_lazy = false;  // There is no way to peek at it.
    }
  }
  const mode_t mode = status_of(source()).st_mode;
  if (S_ISREG(mode)) {
    kind_ = Kind::file;
    name_ = InheritedName(source());
    first_offset_ = ::lseek(source(), 0, SEEK_CUR);
    if (is_compared()) digest_ = digest_of_file(source(), first_offset_);
  } else if (S_ISFIFO(mode) || S_ISSOCK(mode) || is_terminal_) {
    kind_ = Kind::stream;
    relay_ = make_pipe();
    kept_.reset(checked(::memfd_create("tocsin-input", MFD_CLOEXEC | MFD_ALLOW_SEALING),
                        "keep standard input"));
    failure_.reset(checked(::eventfd(0, EFD_CLOEXEC), "keep standard input"));
    if (settings_.doubts_end) end_ = InputEnd(source());
  } else {
    // No other input can stand in for that of a device.
    digest_ = is_empty() ? InputDigest{.is_whole = true} : InputDigest{.length = UINT64_MAX};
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

void InputSpool::rewind(const Undone& undone) const {
  using enum image::FileEdition::Verdict;
  if (kind_ != Kind::file) return;
  if (name_.has_left(source(), undone))
    checked(::dup3(name_.open(O_RDONLY).get(), source(), O_CLOEXEC), "keep standard input");
  std::optional<image::FileEdition> edition = image::FileEdition::of(source());
  if (!edition) throw_system_error("examine standard input");
  if (!first_edition_ || undone.is_earlier_jobs_work) {
    if (edition->size <= checksum_size_max)
      edition->checksum = image::FileChecksum::of(source(), edition->size);
    first_edition_ = edition;
    return;
  }
  const auto covers = [&](const std::string& place) {
    return snapshot::files::is_at_or_under(path(), snapshot::files::resolve_path(place));
  };
  const image::FileEdition::Verdict verdict = first_edition_->compare(source());
  if (verdict == same || verdict == grown || std::ranges::any_of(undone.vouched_for, covers) ||
      (verdict == unknown && edition->modified_ns == first_edition_->modified_ns))
    return;
  throw Error(
      fmt::format("somebody else has changed {} since the job was given it as standard input\n"
                  "  To go on with the new one, name it with --same-files.",
                  path()));
}

bool InputSpool::is_in_background() const {
  const pid_t foreground = is_terminal_ ? ::tcgetpgrp(source()) : -1;
  return foreground > 0 && foreground != ::getpgrp();
}

std::string InputSpool::peek() const {
  std::string block(block_size, '\0');
  ssize_t size = ::recv(source(), block.data(), block.size(), MSG_PEEK | MSG_DONTWAIT);
  if (size < 0 && errno == ENOTSOCK) {
    const Pipe copy = make_pipe();
    size = ::tee(source(), copy.writing.get(), block_size, SPLICE_F_NONBLOCK);
    if (size > 0) size = ::read(copy.reading.get(), block.data(), block.size());
  }
  block.resize(std::max<ssize_t>(size, 0));
  return block;
}

// A terminal tells of the end only once, so the seal keeps that for this machine's other agents.
bool InputSpool::fill_from_terminal() const {
  if ((::fcntl(kept_.get(), F_GET_SEALS) & F_SEAL_GROW) != 0) return false;
  if (is_in_background()) return true;
  std::array<char, block_size> block;
  const ssize_t size = ::read(source(), block.data(), block.size());
  if (size > 0) checked(::write(kept_.get(), block.data(), size), "keep standard input in memory");
  if (size > 0 || (size < 0 && errno == EAGAIN)) return true;
  ::fcntl(kept_.get(), F_ADD_SEALS, F_SEAL_GROW);
  return false;
}

bool InputSpool::fill() const {
  if (is_terminal_) return fill_from_terminal();
  empty_relay();  // Another agent may have died before it could.
  const ssize_t size =
      ::splice(source(), nullptr, relay_.writing.get(), nullptr, block_size, SPLICE_F_NONBLOCK);
  const bool is_open = size > 0 || (size < 0 && (errno == EAGAIN || errno == EINTR));
  if (size < 0 && !is_open) ::eventfd_write(failure_.get(), 1);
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

bool InputSpool::is_cut() const { return is_raised(settings_.cut_signal) || is_raised(failure_); }

bool InputSpool::is_launcher_silent() const { return is_raised(settings_.silence_signal); }

void InputSpool::forget_before(std::uint64_t offset) const {
  if (is_whole()) return;
  ::fallocate(kept_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
              static_cast<off_t>(offset));
}

std::string InputSpool::read(std::uint64_t offset) const {
  return read_block(kept_.get(), static_cast<off_t>(offset));
}

}  // namespace tocsin::agent
