// scripts/test-old-kernel runs these again without close_range.
#include "base/close_descriptors.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <functional>

namespace tocsin {
namespace {

constexpr int table_size = 400;

bool is_open(int number) { return ::fcntl(number, F_GETFD) >= 0; }

// Runs `check` in a child whose descriptors are all open up to `open_count`.
bool holds_in_child(int open_count, const std::function<bool()>& check) {
  const pid_t child = ::fork();
  if (child == 0) {
    const rlimit limit{table_size, table_size};
    ::setrlimit(RLIMIT_NOFILE, &limit);
    const int null = ::open("/dev/null", O_RDONLY);
    for (int number = 0; number < open_count; ++number) ::dup2(null, number);
    ::_exit(check() ? 0 : 1);
  }
  int status = 1;
  ::waitpid(child, &status, 0);
  return status == 0;
}

bool closes_just_the_range() {
  close_descriptors(10, 290);
  for (int number = 0; number < 300; ++number) {
    if (is_open(number) != (number < 10 || number > 290)) return false;
  }
  return true;
}

TEST(CloseDescriptors, ClosesTheRangeAndNothingElse) {
  EXPECT_TRUE(holds_in_child(300, closes_just_the_range));
}

TEST(CloseDescriptors, NeedsNoFreeDescriptor) {
  EXPECT_TRUE(holds_in_child(table_size, closes_just_the_range));
}

}  // namespace
}  // namespace tocsin
