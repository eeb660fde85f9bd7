#include "agent/children/input_feed.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <vector>

namespace tocsin::agent {
namespace {

constexpr Duration poll_interval = 100ms;

std::size_t unread_size(int pipe) {
  int size = 0;
  checked(::ioctl(pipe, FIONREAD, &size), "examine rank 0's standard input");
  return size;
}

// The descriptor must not block.
void discard_unread(int pipe) {
  std::vector<char> stale(unread_size(pipe));
  std::ignore = ::read(pipe, stale.data(), stale.size());
}

}  // namespace

InputFeed::InputFeed(EventLoop& loop, const InputSpool& spool, Handlers handlers)
    : loop_(loop),
      spool_(spool),
      handlers_(std::move(handlers)),
      reading_(make_pipe().reading),
      lacks_start_(spool.kind() == InputSpool::Kind::stream && !spool.is_whole()),
      offer_timer_(loop, [this] { feed(); }),
      bait_timer_(loop, [this] { on_end(); }) {
  seek(0);
}

bool InputFeed::has_ended() const {
  pollfd entry{.fd = reading_end()};
  return ::poll(&entry, 1, 0) > 0;
}

std::uint64_t InputFeed::position() const {
  return has_bait_ ? fed_ : fed_ - unread_size(reading_end());
}

void InputFeed::seek(std::uint64_t position) {
  // By way of /proc, a pipe whose writing end has been closed can be given another.
  Descriptor both_ends(checked(::open(fmt::format("/proc/self/fd/{}", reading_end()).c_str(),
                                      O_RDWR | O_NONBLOCK | O_CLOEXEC),
                               "open rank 0's standard input"));
  discard_unread(both_ends.get());
  has_bait_ = false;
  bait_timer_.stop();
  fed_ = position;
  writing_ = {loop_, std::move(both_ends), EPOLLOUT, [this](std::uint32_t) { feed(); }};
}

// One block at a time, so that endless input neither holds up the loop nor is read far ahead.
void InputFeed::feed() {
  if (lacks_start_ || spool_.kind() != InputSpool::Kind::stream) return on_end();
  if (spool_.is_untouched() && unread_size(reading_end()) == fed_) return offer();
  const bool is_open = fed_ < spool_.size() || spool_.fill();
  if (fed_ < spool_.size()) {
    fed_ += spool_.copy(fed_, writing_.get());
    spool_.forget_before(fed_);
    source_.reset();
    writing_.set_events(EPOLLOUT);
  } else if (is_open) {
    await_source();
  } else {
    on_end();
  }
}

// A pipe does not tell its writer of every read, so this looks from time to time.
void InputFeed::offer() {
  pollfd source{.fd = spool_.source(), .events = POLLIN};
  const bool is_ready = ::poll(&source, 1, 0) > 0;
  if (fed_ == 0) fed_ = spool_.peek(writing_.get());
  writing_.set_events(0);
  if (fed_ == 0 && is_ready) return on_end();
  if (fed_ == 0) return await_source();
  source_.reset();
  offer_timer_.start(std::exchange(offer_interval_, std::min(2 * offer_interval_, poll_interval)));
}

void InputFeed::await_source() {
  writing_.set_events(0);
  if (!source_) source_ = {loop_, spool_.source(), EPOLLIN, [this](std::uint32_t) { feed(); }};
}

void InputFeed::on_end() {
  source_.reset();
  const std::uint64_t size = spool_.kind() == InputSpool::Kind::stream ? spool_.size() : 0;
  const bool is_in_doubt = size == 0 && spool_.may_be_other() && !handlers_.is_job_input_empty();
  if (!lacks_start_ && !spool_.is_cut() && fed_ <= size && !is_in_doubt) {
    check_bait();
    if (std::exchange(has_bait_, false)) discard_unread(writing_.get());
    if (size == 0 && !spool_.may_be_other() && handlers_.on_empty) handlers_.on_empty();
    return writing_.reset();
  }
  writing_.set_events(0);
  bait_timer_.start(poll_interval);
  check_bait();
  if (!has_bait_ && unread_size(reading_end()) == 0)
    has_bait_ = ::write(writing_.get(), "\n", 1) == 1;
}

void InputFeed::check_bait() {
  if (has_bait_ && unread_size(reading_end()) == 0) handlers_.on_missing();
}

}  // namespace tocsin::agent
