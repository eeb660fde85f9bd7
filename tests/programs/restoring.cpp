// Ordinary programs that are hard to restore. Each says `ready`, and waits for the file `stop`.
#include <linux/futex.h>
#include <linux/membarrier.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <array>
#include <thread>

#include "scenario.hpp"

namespace {

using namespace scenario;

void await_rollback() {
  std::printf("ready rank=%d\n", world_rank);
  std::fflush(stdout);
  while (access("stop", F_OK) != 0) usleep(10'000);
}

char* map(std::size_t size, int flags, int file = -1) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, file, 0);
  CHECK(memory != MAP_FAILED);
  return static_cast<char*>(memory);
}

// Raises its soft limit on address space, and fills more memory than the old limit allowed.
void raised_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  const std::size_t size = limit.rlim_cur;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_AS, &limit);
  char* memory = map(size, MAP_PRIVATE | MAP_ANONYMOUS);
  for (std::size_t index = 0; index < size; index += 4096) memory[index] = 'm';
  await_rollback();
  CHECK_EQ(memory[size - 4096], 'm');
}

void generous_bounds() {
  struct sysinfo host {};
  sysinfo(&host);
  const std::size_t size = (host.totalram + host.totalswap) * host.mem_unit / 2;
  std::vector<char*> arrays;
  for (int count = 0; count < 3; ++count) {
    void* array = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (array != MAP_FAILED) *arrays.emplace_back(static_cast<char*>(array)) = 'a';
  }
  await_rollback();
  for (const char* array : arrays) CHECK_EQ(*array, 'a');
}

// Maps many files, and then uses nearly all of its descriptors for other things.
void many_files() {
  const int limit = static_cast<int>(sysconf(_SC_OPEN_MAX));
  std::vector<char*> mapped;
  for (int index = 0; index < limit / 2; ++index) {
    const int file = open(("mapped." + std::to_string(index)).c_str(), O_RDWR | O_CREAT, 0600);
    CHECK(write(file, &index, 1) == 1);
    mapped.push_back(map(1, index % 2 == 0 ? MAP_SHARED : MAP_PRIVATE, file));
    close(file);
  }
  CHECK(dup2(STDOUT_FILENO, limit - 1) >= 0);
  std::vector<int> readers;
  for (int ends[2] = {}; ends[1] < limit - 32; readers.push_back(ends[0])) {
    CHECK(pipe(ends) == 0 && write(ends[1], &ends[0], sizeof(int)) > 0);
  }
  await_rollback();
  for (int index = 0; index < limit / 2; ++index)
    CHECK_EQ(*mapped[index], static_cast<char>(index));
  for (const int reader : readers) {
    int number = 0;
    CHECK(read(reader, &number, sizeof number) > 0 && number == reader);
  }
}

void all_descriptors() {
  CHECK(dup2(STDOUT_FILENO, 70) >= 0);
  int last = -1;
  for (int file = 0; (file = open("/dev/zero", O_RDONLY)) >= 0;) last = file;
  await_rollback();
  char byte = 1;
  CHECK(read(last, &byte, 1) == 1 && byte == 0 && write(70, "\n", 1) == 1);
}

// All ranks write to one file, whose mode then forbids it.
void read_only_output() {
  const int file = open("result", O_CREAT | O_WRONLY, 0644);
  MPI_Barrier(MPI_COMM_WORLD);
  fchmod(file, 0444);
  await_rollback();
  CHECK(pwrite(file, "r", 1, world_rank) == 1);
}

void robust_mutex() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_t mutex;
  pthread_mutex_init(&mutex, &attributes);
  // The library has left nothing in this thread's list, where the next lock would write to it.
  robust_list_head* head = nullptr;
  std::size_t size = 0;
  syscall(SYS_get_robust_list, 0, &head, &size);
  CHECK(head->list.next == &head->list);
  await_rollback();
  CHECK(pthread_mutex_lock(&mutex) == 0 && pthread_mutex_unlock(&mutex) == 0);
}

long processor_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

long time_left_ns(timer_t timer) {
  itimerspec setting{};
  timer_gettime(timer, &setting);
  return setting.it_value.tv_sec * 1'000'000'000 + setting.it_value.tv_nsec;
}

void compute(long nanoseconds) {
  const long end = processor_ns(CLOCK_THREAD_CPUTIME_ID) + nanoseconds;
  while (processor_ns(CLOCK_THREAD_CPUTIME_ID) < end) continue;
}

// What a profiler gives each thread.
void thread_state() {
  std::thread([] {
    constexpr long step_ns = 50'000'000;
    pthread_setname_np(pthread_self(), "worker");
    const int name_file = open("/proc/thread-self/comm", O_RDONLY);
    const long refusal = syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0);
    std::array<clockid_t, 3> clocks{CLOCK_THREAD_CPUTIME_ID};
    pthread_getcpuclockid(pthread_self(), &clocks[1]);
    clock_getcpuclockid(getpid(), &clocks[2]);
    std::array<timer_t, 3> timers{};
    sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_SIGNAL};
    itimerspec setting{.it_value = {1000}};
    for (std::size_t index = 0; index < timers.size(); ++index) {
      CHECK_EQ(timer_create(clocks[index], &event, &timers[index]), 0);
      timer_settime(timers[index], 0, &setting, nullptr);
    }
    compute(step_ns);
    await_rollback();

    std::array<char, 16> name{};
    CHECK(read(name_file, name.data(), name.size()) > 0 && name.data() == std::string("worker\n"));
    CHECK_EQ(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0), refusal);
    for (const timer_t timer : timers) {
      const long before = time_left_ns(timer);
      compute(2 * step_ns);
      CHECK(before - time_left_ns(timer) >= step_ns);
    }
    timer_t later{};
    CHECK_EQ(timer_create(clocks[1], &event, &later), 0);
    const long deadline_ns = setting.it_value.tv_sec * 1'000'000'000;
    const long most_ns = deadline_ns - processor_ns(clocks[1]);
    timer_settime(later, TIMER_ABSTIME, &setting, nullptr);
    CHECK(time_left_ns(later) <= most_ns);
  }).join();
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv,
                      {SCENARIO(raised_limit), SCENARIO(generous_bounds), SCENARIO(many_files),
                       SCENARIO(all_descriptors), SCENARIO(read_only_output),
                       SCENARIO(robust_mutex), SCENARIO(thread_state)});
}
