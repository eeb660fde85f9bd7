#include "snapshot/image/timers.hpp"

#include <algorithm>
#include <span>

#include "snapshot/image/proc.hpp"

namespace tocsin::image {
namespace {

// Such as "signal/tid.123".
void parse_notification(std::string_view text, sigevent& event) {
  event.sigev_notify = text.starts_with("none") ? SIGEV_NONE : SIGEV_SIGNAL;
  if (text.find("/tid.") == std::string_view::npos) return;
  text.remove_prefix(text.find('.') + 1);
  event.sigev_notify = SIGEV_THREAD_ID;
  event._sigev_un._tid = static_cast<pid_t>(take_number(text));
}

const Thread* find_thread(const Thread* threads, pid_t saved_id) {
  while (threads != nullptr && threads->saved_id != saved_id) threads = threads->next;
  return threads;
}

}  // namespace

clockid_t clock_set_by(pid_t process, const SystemCall& call) {
  const auto id = static_cast<int>(call.arguments[0]);
  if (call.number == SYS_timerfd_settime) {
    const ShortText path("/proc/{}/fdinfo/{}", process, id);
    return static_cast<clockid_t>(read_field(path.c_str(), "clockid:").value_or(CLOCK_MONOTONIC));
  }
  bool is_wanted = false;
  LineReader lines(ShortText("/proc/{}/timers", process).c_str());
  while (auto line = lines.next()) {
    const std::string_view key = take_word(*line);
    if (key == "ID:") is_wanted = static_cast<int>(take_number(*line)) == id;
    if (key == "ClockID:" && is_wanted) return static_cast<clockid_t>(take_number(*line));
  }
  return CLOCK_MONOTONIC;
}

MaybeObstacle Timers::save() {
  for (std::size_t which = 0; which < interval_timers_.size(); ++which) {
    system_call(SYS_getitimer, which, &interval_timers_[which]);
  }
  posix_timer_count_ = 0;
  PosixTimer timer;
  LineReader lines("/proc/self/timers");
  while (auto line = lines.next()) {
    const std::string_view key = take_word(*line);
    if (key == "ID:") {
      timer = {.id = static_cast<int>(take_number(*line))};
    } else if (key == "signal:") {
      timer.event.sigev_signo = static_cast<int>(take_number(*line));
      timer.event.sigev_value.sival_ptr = reinterpret_cast<void*>(take_number(*line, 16));
    } else if (key == "notify:") {
      parse_notification(take_word(*line), timer.event);
    } else if (key == "ClockID:") {  // The last line about a timer.
      timer.clock = static_cast<clockid_t>(take_number(*line));
      system_call(SYS_timer_gettime, timer.id, &timer.setting);
      if (posix_timer_count_ == posix_timers_.size()) {
        return lasting("has more than {} timers; have the program delete some", posix_timer_count_);
      }
      posix_timers_[posix_timer_count_++] = timer;
    }
  }
  if (lines.failed()) return cannot("read /proc/self/timers");
  std::ranges::sort(std::span(posix_timers_).first(posix_timer_count_), {}, &PosixTimer::id);
  return std::nullopt;
}

void Timers::restore(const Thread* threads) const {
  for (std::size_t which = 0; which < interval_timers_.size(); ++which) {
    itimerval setting = interval_timers_[which];
    // A periodic alarm stands still while its signal is pending.
    if (which == ITIMER_REAL && !timerisset(&setting.it_value))
      setting.it_value = setting.it_interval;
    system_call(SYS_setitimer, which, &setting, 0);
  }
  for (PosixTimer timer : std::span(posix_timers_).first(posix_timer_count_)) {
    if (timer.event.sigev_notify == SIGEV_THREAD_ID) {
      const Thread* thread = find_thread(threads, timer.event._sigev_un._tid);
      if (thread == nullptr) timer.event.sigev_notify = SIGEV_NONE;
      if (thread != nullptr) timer.event._sigev_un._tid = thread->restored_id;
    }
    if (const pid_t owner = owner_of_clock(timer.clock)) {
      // A process's clock is named after its main thread. A thread that is gone uses no more time.
      const Thread* thread = find_thread(threads, owner);
      timer.clock = with_owner(timer.clock, thread != nullptr ? thread->restored_id : 0);
      if (thread == nullptr) timer.setting = {};
    }
    // The kernel numbers a process's timers in turn, and the program knows each by its number.
    for (int id = -1; id != timer.id;) {
      require_success(system_call(SYS_timer_create, timer.clock, &timer.event, &id),
                      "make a timer");
      if (id > timer.id) require_success(-EEXIST, "give a timer its old number");
      if (id < timer.id) system_call(SYS_timer_delete, id);
    }
    system_call(SYS_timer_settime, timer.id, 0, &timer.setting, 0);
  }
}

}  // namespace tocsin::image
