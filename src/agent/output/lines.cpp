#include "agent/output/lines.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <thread>
#include <utility>

#include "agent/output/unprinted_lines.hpp"

namespace tocsin::agent {

void LineSink::write(std::uint64_t writer_id, std::string_view text) {
  if (text.empty() || descriptor_ < 0) return;
  ++write_count_;
  if (writer_in_mid_line_.value_or(writer_id) != writer_id) write_all("\n");
  write_all(text);
  writer_in_mid_line_ = text.back() == '\n' ? std::nullopt : std::optional(writer_id);
}

void LineSink::write_all(std::string_view text) {
  if (stream_copy_ && !broken_) stream_copy_->add(text);
  if (stream_copy_ && stream_copy_->stops_at_gap() && error_ != 0) return;
  const Instant began = Clock::now();
  while (!text.empty() && !broken_) {
    const ssize_t written = ::write(descriptor_, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(static_cast<std::size_t>(written));
    } else if (errno == EAGAIN) {  // Another program that shares the stream made it nonblocking.
      pollfd writable{.fd = descriptor_, .events = POLLOUT};
      ::poll(&writable, 1, -1);
    } else if ((errno == ENOSPC || errno == EDQUOT) && error_ == 0 &&
               Clock::now() - began < room_patience_) {
      std::this_thread::sleep_for(100ms);
    } else if (const int error = errno; error != EINTR) {
      if (error == EPIPE && divert_if_stopping(descriptor_)) continue;
      // A full disk loses this text, but is no reason to break the pipes of a healthy job.
      broken_ = error == EPIPE;
      if (error_ == 0) error_ = error;
      return;
    }
  }
}

void LineSink::flush(bool is_durable) {
  struct stat status {};
  if (synced_count_ == write_count_ || ::fstat(descriptor_, &status) < 0 ||
      !S_ISREG(status.st_mode)) {
    return;
  }
  if (stream_copy_) stream_copy_->add("", is_durable);
  // NFS and FUSE write back a file's pages when any of its descriptors is closed.
  const int copy = ::fcntl(descriptor_, F_DUPFD_CLOEXEC, 0);
  const bool has_failed = (copy >= 0 && ::close(copy) < 0) ||
                          (is_durable && ::fdatasync(descriptor_) < 0 && errno != EINVAL);
  if (has_failed && error_ == 0) error_ = errno;
  if (is_durable) synced_count_ = write_count_;
}

LineSource::LineSource(Descriptor pipe, LineSink& sink, LineSink& copy, std::uint64_t writer_id,
                       std::string label, Listener listener)
    : pipe_(std::move(pipe)),
      sink_(&sink),
      copy_(&copy),
      writer_id_(writer_id),
      label_(std::move(label)),
      listener_(std::move(listener)) {
  ::fcntl(pipe_.get(), F_SETFL, O_NONBLOCK);
}

bool LineSource::read() {
  if (!pipe_) return false;
  // One read takes all that is there, so a child that never stops printing cannot starve the rest.
  int available = 0;
  ::ioctl(pipe_.get(), FIONREAD, &available);
  const std::size_t held = text_.size();
  text_.resize(held + static_cast<std::size_t>(std::max(available, 1)));
  const ssize_t count = ::read(pipe_.get(), &text_[held], text_.size() - held);
  const bool ended = count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR);
  text_.resize(held + static_cast<std::size_t>(std::max<ssize_t>(count, 0)));

  const std::size_t newline = std::string_view(text_).substr(held).rfind('\n');
  if (newline != std::string_view::npos) ready_size_ = held + newline + 1;
  if (text_.size() - ready_size_ > line_size_max) ready_size_ = text_.size();
  return !ended;
}

void LineSource::stamp_ready_text() {
  if (ready_size_ > 0) stamped_.emplace_back(stamp_, text_.substr(0, ready_size_));
  text_.erase(0, std::exchange(ready_size_, 0));
}

void LineSource::pass_on(bool with_unfinished) {
  decltype(stamped_) ready;
  {
    const std::scoped_lock lock(mutex_);
    if (!read() || sink_->broken()) pipe_.reset();
    if ((with_unfinished || !pipe_) && !withholds_) ready_size_ = text_.size();
    stamp_ready_text();
    ready.swap(stamped_);
  }
  for (auto& [stamp, text] : ready) {
    if (!label_.empty()) text = labelled(text);
    if (listener_) listener_(stamp, text);
    copy_->write(writer_id_, text);
    sink_->write(writer_id_, text);
  }
  if (!sink_->broken()) return;
  const std::scoped_lock lock(mutex_);
  pipe_.reset();
}

std::string LineSource::labelled(std::string_view text) {
  std::string lines;
  for (const char letter : text) {
    if (!is_in_mid_line_) lines += label_;
    lines += letter;
    is_in_mid_line_ = letter != '\n';
  }
  return lines;
}

void LineSource::forward() { pass_on(false); }

void LineSource::forward_all() { pass_on(true); }

void LineSource::close() {
  forward_all();
  const std::scoped_lock lock(mutex_);
  pipe_.reset();
}

std::string LineSource::unfinished_line(std::size_t size_max) {
  const std::scoped_lock lock(mutex_);
  read();
  if (text_.size() - ready_size_ > size_max) ready_size_ = text_.size();
  return text_.substr(ready_size_);
}

void LineSource::set_stamp(std::uint64_t stamp) {
  const std::scoped_lock lock(mutex_);
  stamp_ready_text();
  stamp_ = stamp;
}

void LineSource::withhold_unfinished(bool withholds) {
  const std::scoped_lock lock(mutex_);
  withholds_ = withholds;
}

void LineSource::continue_line(std::string_view beginning) {
  const std::scoped_lock lock(mutex_);
  text_ += beginning;
}

}  // namespace tocsin::agent
