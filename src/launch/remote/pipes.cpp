#include "launch/remote/pipes.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace tocsin::launch {
namespace {

constexpr int block_size = 64 << 10;

}  // namespace

PipeReader::PipeReader(EventLoop& loop, Descriptor pipe, Handler handler)
    : loop_(loop), pipe_(std::move(pipe)), handler_(std::move(handler)) {
  ::fcntl(pipe_.get(), F_SETFL, O_NONBLOCK);
  pause(false);
}

void PipeReader::pause(bool paused) {
  if (paused) {
    watch_.reset();
  } else if (pipe_ && !watch_) {
    watch_ = IoWatcher(loop_, pipe_.get(), EPOLLIN, [this](std::uint32_t) { read(); });
  }
}

void PipeReader::catch_up() {
  int size = 0;
  if (pipe_) ::ioctl(pipe_.get(), FIONREAD, &size);
  while (size > 0 && read()) size -= block_size;
}

void PipeReader::finish() {
  while (pipe_ && read()) {
  }
  watch_.reset();
  pipe_.reset();
}

bool PipeReader::read() {
  std::array<char, block_size> block;
  const ssize_t size = ::read(pipe_.get(), block.data(), block.size());
  if (size > 0) {
    handler_({block.data(), static_cast<std::size_t>(size)});
  } else if (size == 0 || errno != EAGAIN) {
    watch_.reset();
    pipe_.reset();
  }
  return size > 0;
}

PipeWriter::PipeWriter(EventLoop& loop, Descriptor pipe) : loop_(loop), pipe_(std::move(pipe)) {
  ::fcntl(pipe_.get(), F_SETFL, O_NONBLOCK);
}

void PipeWriter::write(std::string_view text) {
  if (!pipe_) return;
  backlog_ += text;
  if (!watch_) flush();
}

void PipeWriter::close() {
  if (pipe_) ::shutdown(pipe_.get(), SHUT_WR);  // A socket is still open for its reader.
  watch_.reset();
  pipe_.reset();
  backlog_.clear();
}

void PipeWriter::flush() {
  const ssize_t written = ::write(pipe_.get(), backlog_.data(), backlog_.size());
  if (written < 0 && errno != EAGAIN) return close();
  if (written > 0) backlog_.erase(0, static_cast<std::size_t>(written));
  if (backlog_.empty()) {
    watch_.reset();
  } else if (!watch_) {
    watch_ = IoWatcher(loop_, pipe_.get(), EPOLLOUT, [this](std::uint32_t) { flush(); });
  }
}

}  // namespace tocsin::launch
