#include "snapshot/image/call_timeout.hpp"

#include <linux/futex.h>
#include <sys/socket.h>
#include <sys/time.h>

#include <algorithm>

#include "snapshot/image/clocks.hpp"
#include "snapshot/image/processor_time.hpp"

namespace tocsin::image {
namespace {

using namespace std::chrono;
using Form = CallTimeout::Form;

struct Place {
  Form form = Form::none;
  std::size_t index = 0;
  std::uint64_t remainder = 0;  // Where a sleep has put the time that it had left, if anywhere.
};

clockid_t clock_of(const SystemCall& call) {
  return call.number == SYS_clock_nanosleep ? static_cast<clockid_t>(call.arguments[0])
                                            : CLOCK_MONOTONIC;
}

Place place_of_timeout(const SystemCall& call) {
  const auto& arguments = call.arguments;
  switch (call.number) {
    case SYS_nanosleep:
      return {Form::duration, 0, arguments[1]};
    case SYS_clock_nanosleep: {
      if ((arguments[1] & TIMER_ABSTIME) == 0) return {Form::duration, 2, arguments[3]};
      const bool is_time_of_day = clock_of(call) == CLOCK_REALTIME || clock_of(call) == CLOCK_TAI;
      return {is_time_of_day ? Form::none : Form::monotonic_instant, 2};
    }
    case SYS_futex:
      if ((arguments[1] & 0x7f) == FUTEX_WAIT) return {Form::duration, 3};
      return {(arguments[1] & FUTEX_CLOCK_REALTIME) == 0 ? Form::monotonic_instant : Form::none, 3};
    case SYS_poll:
      return {Form::milliseconds, 2};
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return {Form::milliseconds, 3};
    case SYS_rt_sigtimedwait:
      return {Form::duration, 2};
    case SYS_semtimedop:
    case epoll_pwait2_number:
      return {Form::duration, 3};
    case SYS_ppoll:
      return {Form::countdown, 2};
    case SYS_pselect6:
      return {Form::countdown, 4};
    case SYS_select:
      return {Form::countdown_in_microseconds, 4};
    default:
      return {};
  }
}

// The socket that the call waits for, if its descriptor is one. No events for any other call.
pollfd awaited_socket(const SystemCall& call) {
  const auto descriptor = static_cast<int>(call.arguments[0]);
  switch (call.number) {
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_accept:
    case SYS_accept4:
      return {descriptor, POLLIN};
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return {descriptor, POLLOUT};
    default:
      return {};
  }
}

// Programs write "for ever" as the largest number that they can, which would overflow.
nanoseconds from_parts(time_t whole, nanoseconds fraction) {
  return seconds(std::min<time_t>(whole, time_t{1} << 32)) + fraction;
}

nanoseconds from_timespec(std::uint64_t address) {
  const auto* time = reinterpret_cast<const timespec*>(address);
  return from_parts(time->tv_sec, nanoseconds(time->tv_nsec));
}

timespec to_timespec(nanoseconds time) { return {time / 1s, (time % 1s).count()}; }

}  // namespace

CallTimeout CallTimeout::of_socket(const SystemCall& call) {
  CallTimeout timeout;
  const pollfd socket = timeout.socket_ = awaited_socket(call);
  if (socket.events == 0) return timeout;
  timeval limit{};
  socklen_t size = sizeof limit;
  system_call(SYS_getsockopt, socket.fd, SOL_SOCKET,
              socket.events == POLLIN ? SO_RCVTIMEO : SO_SNDTIMEO, &limit, &size);
  if (limit.tv_sec != 0 || limit.tv_usec != 0) timeout.form_ = Form::socket_option;
  timeout.deadline_ = running_clock::now() + from_parts(limit.tv_sec, microseconds(limit.tv_usec));
  return timeout;
}

CallTimeout::CallTimeout(const SystemCall& call, nanoseconds waited)
    : CallTimeout(of_socket(call)) {
  const Place place = place_of_timeout(call);
  const std::uint64_t argument = call.arguments[place.index];
  const auto count = static_cast<int>(argument);
  if (place.form == Form::none || (place.form == Form::milliseconds ? count < 0 : argument == 0)) {
    return;
  }
  form_ = place.form;
  index_ = place.index;
  deadline_ = running_clock::now() - waited;
  if (form_ == Form::milliseconds) {
    deadline_ += milliseconds(count);
  } else if (form_ == Form::countdown_in_microseconds) {
    const auto* time = reinterpret_cast<const timeval*>(argument);
    deadline_ += from_parts(time->tv_sec, microseconds(time->tv_usec));
  } else if (form_ == Form::monotonic_instant) {
    deadline_ = from_timespec(argument);  // If clocks were shifted, the call would be diverted.
  } else {
    deadline_ += from_timespec(place.remainder != 0 ? place.remainder : argument);
  }
}

std::optional<SystemCall> CallTimeout::wait_for_socket() {
  if (form_ != Form::socket_option) return std::nullopt;
  shortened_ = to_timespec(std::max(deadline_ - running_clock::now(), 0ns));
  return SystemCall{SYS_ppoll, {as_argument(&socket_), 1, as_argument(&shortened_)}};
}

SystemCall CallTimeout::shorten(SystemCall call) {
  std::uint64_t& argument = call.arguments[index_];
  const nanoseconds left = std::max(deadline_ - running_clock::now(), 0ns);
  switch (form_) {
    case Form::none:
    case Form::socket_option:
      break;
    case Form::milliseconds:
      argument = ceil<milliseconds>(left).count();
      break;
    case Form::duration:
      shortened_ = to_timespec(left);
      argument = as_argument(&shortened_);
      break;
    case Form::countdown:
      *reinterpret_cast<timespec*>(argument) = to_timespec(left);
      break;
    case Form::countdown_in_microseconds: {
      const microseconds rounded = ceil<microseconds>(left);
      *reinterpret_cast<timeval*>(argument) = {rounded / 1s, (rounded % 1s).count()};
      break;
    }
    case Form::monotonic_instant:
      shortened_ = to_host_time(to_timespec(deadline_), added_to_clock(clock_of(call)));
      argument = as_argument(&shortened_);
      break;
  }
  return call;
}

}  // namespace tocsin::image
