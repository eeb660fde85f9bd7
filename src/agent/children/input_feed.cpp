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

bool is_readable(int descriptor) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  return ::poll(&entry, 1, 0) > 0;
}

ByteView as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

// The descriptor must not block.
void discard_unread(int pipe) {
  std::vector<char> stale(unread_size(pipe));
  std::ignore = ::read(pipe, stale.data(), stale.size());
}

bool cannot_give(const InputSpool& spool, const InputDigest& expected) {
  if (spool.kind() != InputSpool::Kind::stream) return expected.length > 0;
  return !spool.is_whole() ||
         (!spool.keeps_all() && expected.length > InputSpool::short_size_max) ||
         (spool.is_terminal() && expected.length > spool.size());
}

}  // namespace

InputFeed::InputFeed(EventLoop& loop, const InputSpool& spool, Handlers handlers)
    : loop_(loop),
      spool_(spool),
      handlers_(std::move(handlers)),
      reading_(make_pipe().reading),
      expected_(spool.is_compared() ? handlers_.job_input() : InputDigest{}),
      lacks_input_(cannot_give(spool, expected_)),
      is_comparing_(expected_.length > 0),
      offer_timer_(loop, [this] { feed(); }),
      announce_timer_(loop, [this] { announce(); }),
      bait_timer_(loop, [this] { on_end(); }) {
  seek(0);
}

bool InputFeed::has_ended() const {
  pollfd entry{.fd = reading_end()};
  return ::poll(&entry, 1, 0) > 0;
}

bool InputFeed::is_starved() const { return !is_readable(reading_end()); }

std::uint64_t InputFeed::position() const {
  return has_bait_ ? fed_ : fed_ - unread_size(reading_end());
}

void InputFeed::seek(std::uint64_t position) {
  // By way of /proc, a pipe whose writing end has been closed can be given another.
  Descriptor both_ends(checked(::open(fmt::format("/proc/self/fd/{}", reading_end()).c_str(),
                                      O_RDWR | O_NONBLOCK | O_CLOEXEC),
                               "open rank 0's standard input"));
  discard_unread(both_ends.get());
  has_bait_ = is_overdue_ = false;
  bait_timer_.stop();
  fed_ = position;
  writing_ = {loop_, std::move(both_ends), EPOLLOUT, [this](std::uint32_t) { feed(); }};
}

// One block at a time, so that endless input neither holds up the loop nor is read far ahead.
void InputFeed::feed() {
  withdraw_bait();
  if (lacks_input_ || spool_.kind() != InputSpool::Kind::stream) return on_end();
  if (is_comparing_) return compare();
  if (spool_.is_untouched() && unread_size(reading_end()) == fed_) return offer();
  const bool is_open = fed_ < spool_.size() || spool_.fill();
  if (expected_.is_whole && spool_.size() > expected_.length) {
    lacks_input_ = true;
    on_end();
  } else if (fed_ < spool_.size()) {
    fed_ += give(spool_.read(fed_));
    while ((spool_.is_compared() || handlers_.record) && hashed_ < fed_) hash_next_block(fed_);
    if (handlers_.record) record_head();
    if (!announce_timer_.running()) announce();
    spool_.forget_before(fed_);
    source_.reset();
    writing_.set_events(EPOLLOUT);
  } else if (is_open) {
    await_source();
  } else {
    on_end();
  }
}

void InputFeed::compare() {
  const std::uint64_t length = expected_.length;
  if (spool_.is_untouched()) {
    if (!is_readable(spool_.source())) return await_source();
    const std::string head = spool_.peek();
    if (head.size() >= length) return on_compared(checksum(as_bytes(head).first(length)));
  }
  const bool is_open = hashed_ < spool_.size() || spool_.fill();
  if (hashed_ < spool_.size()) {
    hash_next_block(length);
    if (hashed_ == length) return on_compared(hash_.value());
    source_.reset();
    writing_.set_events(EPOLLOUT);
  } else if (is_open) {
    await_source();
  } else {
    lacks_input_ = true;
    on_end();
  }
}

void InputFeed::on_compared(std::uint64_t checksum) {
  is_comparing_ = false;
  lacks_input_ = checksum != expected_.checksum;
  feed();
}

std::size_t InputFeed::give(std::string_view text) {
  return std::max<ssize_t>(::write(writing_.get(), text.data(), text.size()), 0);
}

void InputFeed::hash_next_block(std::uint64_t end) {
  const std::string block = spool_.read(hashed_).substr(0, end - hashed_);
  hash_.add(as_bytes(block));
  hashed_ += block.size();
}

// Each announcement is a flood, so a long input gets only a few in a second.
void InputFeed::announce() {
  if (!spool_.is_compared() || lacks_input_ || hashed_ <= handlers_.job_input().length) return;
  handlers_.on_given({hashed_, false, hash_.value()});
  announce_timer_.start(poll_interval);
}

// Each record is a file, so the next is made when the length has doubled.
void InputFeed::record_head() {
  const std::uint64_t length = std::min(fed_, InputDigest::head_size);
  if (length == recorded_ || length < std::min(2 * recorded_, InputDigest::head_size)) return;
  recorded_ = length;
  handlers_.record({length, false, checksum(as_bytes(spool_.read(0)).first(length))});
}

void InputFeed::record_given() const {
  if (handlers_.record && !is_comparing_ && !lacks_input_)
    handlers_.record({hashed_, has_given_end_, hash_.value()});
}

// A pipe does not tell its writer of every read, so this looks from time to time.
void InputFeed::offer() {
  const bool is_ready = is_readable(spool_.source());
  if (fed_ == 0) {
    const std::string head = spool_.peek();
    lacks_input_ = expected_.is_whole && head.size() > expected_.length;
    if (lacks_input_) return on_end();
    if (spool_.is_compared()) handlers_.on_given({head.size(), false, checksum(as_bytes(head))});
    fed_ = give(head);
  }
  writing_.set_events(0);
  if (fed_ == 0 && is_ready) return on_end();
  if (fed_ == 0) return await_source();
  source_.reset();
  offer_timer_.start(std::exchange(offer_interval_, std::min(2 * offer_interval_, poll_interval)));
}

void InputFeed::await_source() {
  writing_.set_events(0);
  if (spool_.is_in_background()) {
    source_.reset();
    return offer_timer_.start(poll_interval);
  }
  if (!source_) source_ = {loop_, spool_.source(), EPOLLIN, [this](std::uint32_t) { feed(); }};
}

void InputFeed::set_overdue(bool is_overdue) {
  if (!is_overdue) return withdraw_bait();
  check_bait();
  if (source_ && !has_bait_ && unread_size(reading_end()) == 0)
    has_bait_ = is_overdue_ = ::write(writing_.get(), "\n", 1) == 1;
}

// Either this read gets the bait, or the rank has got it.
void InputFeed::withdraw_bait() {
  if (!std::exchange(is_overdue_, false)) return;
  char bait = 0;
  has_bait_ = ::read(writing_.get(), &bait, 1) != 1;
  lacks_input_ |= has_bait_;
  check_bait();
}

void InputFeed::on_end() {
  source_.reset();
  const std::uint64_t size = spool_.kind() == InputSpool::Kind::stream ? spool_.size() : 0;
  const bool is_in_doubt =
      size == 0 && spool_.may_be_other() && !handlers_.job_input().is_of_empty_input();
  if (!lacks_input_ && !spool_.is_cut() && fed_ <= size && !is_in_doubt) {
    check_bait();
    if (std::exchange(has_bait_, false)) discard_unread(writing_.get());
    if (handlers_.record && hashed_ == size) handlers_.on_closed({size, true, hash_.value()});
    if (!spool_.end().is_certain(Clock::now())) {
      writing_.set_events(0);
      return bait_timer_.start(poll_interval);
    }
    has_given_end_ = hashed_ == size;
    if (spool_.is_compared() && has_given_end_) handlers_.on_given({size, true, hash_.value()});
    return writing_.reset();
  }
  writing_.set_events(0);
  bait_timer_.start(poll_interval);
  check_bait();
  if (!has_bait_ && unread_size(reading_end()) == 0)
    has_bait_ = ::write(writing_.get(), "\n", 1) == 1;
}

void InputFeed::check_bait() {
  announce();
  if (has_bait_ && unread_size(reading_end()) == 0) handlers_.on_missing();
}

}  // namespace tocsin::agent
