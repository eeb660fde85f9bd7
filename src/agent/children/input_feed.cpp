#include "agent/children/input_feed.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>

#include <vector>

namespace tocsin::agent {
namespace {

std::size_t unread_size(int pipe) {
  int size = 0;
  checked(::ioctl(pipe, FIONREAD, &size), "examine rank 0's standard input");
  return size;
}

}  // namespace

InputFeed::InputFeed(EventLoop& loop, const InputSpool& spool)
    : loop_(loop), spool_(spool), reading_(make_pipe().reading) {
  seek(0);
}

std::uint64_t InputFeed::position() const { return fed_ - unread_size(reading_end()); }

void InputFeed::seek(std::uint64_t position) {
  // By way of /proc, a pipe whose writing end has been closed can be given another.
  Descriptor both_ends(checked(::open(fmt::format("/proc/self/fd/{}", reading_end()).c_str(),
                                      O_RDWR | O_NONBLOCK | O_CLOEXEC),
                               "open rank 0's standard input"));
  std::vector<char> stale(unread_size(reading_end()));
  std::ignore = ::read(both_ends.get(), stale.data(), stale.size());
  fed_ = position;
  writing_ = {loop_, std::move(both_ends), EPOLLOUT, [this](std::uint32_t) { feed(); }};
}

// One block at a time, so that endless input neither holds up the loop nor is read far ahead.
void InputFeed::feed() {
  const bool is_open = fed_ < spool_.size() || spool_.fill();
  if (fed_ < spool_.size()) {
    fed_ += spool_.copy(fed_, writing_.get());
    source_.reset();
    writing_.set_events(EPOLLOUT);
  } else if (is_open) {
    writing_.set_events(0);
    if (!source_) source_ = {loop_, spool_.source(), EPOLLIN, [this](std::uint32_t) { feed(); }};
  } else {
    source_.reset();
    writing_.reset();
  }
}

}  // namespace tocsin::agent
