// The processor time that it takes to put 4 MiB into memory that outlives a process, in three ways.
//
//   c++ -O2 -pthread bench/checkpoint_memory.cpp && ./a.out THREADS
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <thread>
#include <vector>

namespace {

constexpr std::size_t size = 4 << 20;
constexpr int rounds = 100;

void write_over(int file, const char* data) {
  if (::pwrite(file, data, size, 0) != size) std::abort();
}

void write_new(int /*old_file*/, const char* data) {
  const int file = ::memfd_create("part", 0);
  write_over(file, data);
  ::close(file);
}

void map_new(int /*old_file*/, const char* data) {
  const int file = ::memfd_create("part", 0);
  if (::ftruncate(file, size) < 0) std::abort();
  void* address = ::mmap(nullptr, size, PROT_WRITE, MAP_SHARED, file, 0);
  std::memcpy(address, data, size);
  ::munmap(address, size);
  ::close(file);
}

void measure(const char* name, int thread_count, void (*save)(int, const char*)) {
  const std::vector<char> data(size, 1);
  const std::clock_t began = std::clock();
  std::vector<std::thread> threads(thread_count);
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      const int file = ::memfd_create("part", 0);
      for (int round = 0; round < rounds; ++round) save(file, data.data());
      ::close(file);
    });
  }
  for (std::thread& thread : threads) thread.join();
  const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  std::printf("%-28s %.2f ms\n", name, seconds * 1e3 / (rounds * thread_count));
}

}  // namespace

int main(int argc, char** argv) {
  const int thread_count = argc > 1 ? std::atoi(argv[1]) : 1;
  measure("write to a new file", thread_count, write_new);
  measure("copy into a new mapping", thread_count, map_new);
  measure("write over the old file", thread_count, write_over);
}
