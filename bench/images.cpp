// Usage: images MIB THREADS [small-pages]
// Times the saving and restoring of one process that has written MIB MiB, beside a memcpy of as
// much. It prints one line for each of ten rounds, in milliseconds of wall time. With `small-pages`
// the restore gets no huge pages.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <chrono>
#include <climits>
#include <cstring>
#include <thread>
#include <vector>

#include "base/close_descriptors.hpp"
#include "snapshot/image/image.hpp"

namespace {

using namespace tocsin;
using Clock = std::chrono::steady_clock;

constexpr int image_file = 100;
constexpr int time_file = 101;  // Holds the time at which the restore began.

double milliseconds_since(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

double time_memcpy(const std::vector<char>& state) {
  std::vector<char> copy(state.size(), 1);
  const auto start = Clock::now();
  std::memcpy(copy.data(), state.data(), state.size());
  asm volatile("" : : "r"(copy.data()) : "memory");
  return milliseconds_since(start);
}

[[noreturn]] void restore() {
  const auto start = Clock::now();
  std::ignore = ::pwrite(time_file, &start, sizeof start, 0);
  image::restore({image_file}, 0, std::array{image_file, time_file});
}

// Saves the process twice, since a job reuses its memory files, and then replaces it.
void time_round(const std::vector<char>& state) {
  const double memcpy_ms = time_memcpy(state);
  const image::Exclusions exclusions{.descriptors = {&time_file, 1}};
  auto start = Clock::now();
  if (image::park()) std::abort();
  const double park_ms = milliseconds_since(start);
  std::ignore = image::save({.image = {image_file}}, exclusions);
  start = Clock::now();
  const std::uint64_t size = image::save({.image = {image_file}}, exclusions).tally.end;
  const double save_ms = milliseconds_since(start);

  const image::Saved saved = image::save({.image = {image_file}}, exclusions);
  if (saved.kind == image::Saved::Kind::refused) std::abort();
  if (saved.kind == image::Saved::Kind::written) ::execl("/proc/self/exe", "images", nullptr);
  image::resume();
  for (const auto& [from, to] :
       {std::pair(saved.passed[0], image_file), {saved.passed[1], time_file}}) {
    ::dup2(from, to);
    ::close(from);
  }
  std::ignore = ::pread(time_file, &start, sizeof start, 0);
  fmt::print("image_mib={:.1f} memcpy={:.2f} park={:.2f} save={:.2f} restore={:.2f}\n",
             size / 1048576.0, memcpy_ms, park_ms, save_ms, milliseconds_since(start));
  std::fflush(stdout);
}

}  // namespace

int main(int count, char** arguments) {
  image::note_start();
  if (::fcntl(image_file, F_GETFD) >= 0) restore();
  if (count < 3) return EXIT_FAILURE;
  if (count > 3) ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  close_descriptors(STDERR_FILENO + 1, INT_MAX);  // A stray pipe of the shell could not be saved.
  for (const int number : {image_file, time_file}) {
    const int file = ::memfd_create("images", 0);
    ::dup2(file, number);
    ::close(file);
  }
  const std::vector<char> state(std::stoul(arguments[1]) << 20, 1);
  for (int thread = 1; thread < std::stoi(arguments[2]); ++thread) {
    std::thread([] {
      while (true) ::pause();
    }).detach();
  }
  for (int round = 0; round < 10; ++round) time_round(state);
}
