#include "base/main_thread.hpp"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <cstdlib>

#include "base/detached_thread.hpp"
#include "base/robust_list.hpp"
#include "base/thread_id.hpp"
#include "base/time.hpp"

namespace tocsin {
namespace {

constexpr timespec poll_interval{.tv_nsec = 20ms / 1ns};

pthread_key_t key;
pid_t owner = 0;
int destructor_round = 0;

// As the kernel would if the thread ended.
void abandon_robust_mutexes() {
  robust_list_head* head = nullptr;
  std::size_t size = 0;
  if (::syscall(SYS_get_robust_list, 0, &head, &size) < 0 || head == nullptr) return;
  auto* const lasting = reinterpret_cast<char*>(main_threads_lasting_mutex);
  for_each_own_robust_lock([&](std::atomic<std::uint32_t>& word) {
    if (reinterpret_cast<char*>(&word) == lasting ||
        static_cast<pid_t>(word & FUTEX_TID_MASK) != owner)
      return;
    word = FUTEX_OWNER_DIED | FUTEX_WAITERS;
    ::syscall(SYS_futex, &word, FUTEX_WAKE, 1);
  });
  robust_list* const kept = lasting != nullptr
                                ? reinterpret_cast<robust_list*>(lasting - head->futex_offset)
                                : &head->list;
  kept->next = &head->list;
  head->list.next = kept;
}

// The kernel would clear this word as the thread ended, which is what pthread_join waits for.
void release_joiners() {
  static pid_t stand_in = 0;
  std::atomic<pid_t>* word = nullptr;
  if (::prctl(PR_GET_TID_ADDRESS, &word) < 0 || word == nullptr) return;
  stand_in = *word;
  ::syscall(SYS_set_tid_address, &stand_in);
  *word = 0;
  ::syscall(SYS_futex, word, FUTEX_WAKE, INT_MAX);
}

// The folder has two links, and one for each thread. Ours may come and go meanwhile, so only those
// count that were there throughout.
bool has_other_program_threads() {
  const long started = detached_threads().started;
  struct stat folder {};
  if (::syscall(SYS_stat, "/proc/self/task", &folder) < 0) return true;
  return static_cast<long>(folder.st_nlink) - 2 > 1 + started - detached_threads().ended;
}

void on_main_thread_exit(void* value) {
  if (::getpid() != owner) return;  // It is a child that the program has forked.
  // The program's own destructors come first.
  if (++destructor_round < PTHREAD_DESTRUCTOR_ITERATIONS) {
    ::pthread_setspecific(key, value);
    return;
  }
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  abandon_robust_mutexes();
  release_joiners();
  while (has_other_program_threads()) ::syscall(SYS_nanosleep, &poll_interval, nullptr);
  // A joiner may have freed some of this thread's storage, which handlers at exit could use.
  start_detached_thread([] { std::exit(EXIT_SUCCESS); });
  while (true) ::syscall(SYS_pause);
}

}  // namespace

void keep_main_thread() {
  owner = ::getpid();
  if (thread_id() != owner || ::pthread_key_create(&key, on_main_thread_exit) != 0) return;
  ::pthread_setspecific(key, &key);
}

}  // namespace tocsin
