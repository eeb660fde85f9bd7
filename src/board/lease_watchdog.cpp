#include "board/lease_watchdog.hpp"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <string>
#include <thread>

#include "base/detached_thread.hpp"
#include "base/thread_id.hpp"

namespace tocsin::board {
namespace {

// The supervisor's turn. It is half of the time from the lease's end to the earliest eviction.
constexpr Duration grace = 200ms;
constexpr Duration interval_min = 10ms;
constexpr Duration interval_max = 1s;

std::atomic<bool> main_thread_ended;

void notice_end_of_main_thread() {
  pthread_key_t key{};
  if (thread_id() != ::getpid()) return;
  if (::pthread_key_create(&key, [](void*) { main_thread_ended = true; }) != 0) return;
  ::pthread_setspecific(key, &main_thread_ended);
}

// Unlike this thread, the supervisor can stop a program unnoticed. It knows this signal by its
// being queued, and stops itself again afterwards.
void wake_if_stopped(pid_t supervisor) {
  std::string status;
  std::getline(std::ifstream("/proc/" + std::to_string(supervisor) + "/stat"), status);
  const std::size_t name_end = status.rfind(')');
  if (name_end != std::string::npos && status.compare(name_end, 3, ") T") == 0)
    ::sigqueue(supervisor, SIGCONT, {});
}

void watch(const Board& board, ProcessSlot& slot) {
  ::pthread_setname_np(::pthread_self(), "tocsin-lease");
  const auto lease_left = [&] { return board.lease() - Clock::now(); };
  // A sum of intervals, so that a pause of the machine takes nothing from the supervisor's turn.
  Duration lapsed_for{};
  while (!main_thread_ended) {
    if (lease_left() >= 0s || !slot.may_stop_itself) {
      lapsed_for = {};
    } else if (lapsed_for >= grace) {
      slot.has_stopped_itself = true;
      ::kill(0, SIGSTOP);
      // That signal may have gone to a thread which is held up in the kernel.
      while (lease_left() < -grace) ::raise(SIGSTOP);
      ::kill(0, SIGCONT);
      slot.has_stopped_itself = false;
      lapsed_for = {};
    } else {
      wake_if_stopped(slot.supervisor);
      lapsed_for += interval_min;
    }
    std::this_thread::sleep_for(std::clamp(lease_left(), interval_min, interval_max));
  }
}

}  // namespace

bool has_main_thread_ended() { return main_thread_ended; }

void start_lease_watchdog(const Board& board, ProcessSlot& slot) {
  notice_end_of_main_thread();
  start_detached_thread([&board, &slot] { watch(board, slot); });
}

}  // namespace tocsin::board
