#include "transport/fabric/provider.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <tuple>

#include "base/error.hpp"

namespace tocsin::transport {
namespace {

// For a child process, since this loads libfabric and changes the environment.
[[noreturn]] void print_setting(const char* variable, std::size_t rank_count) {
  unsetenv(variable);
  try {
    std::ignore = choose_provider("127.0.0.1", rank_count);
  } catch (const Error&) {  // The settings are made before libfabric is needed.
  }
  const char* const value = std::getenv(variable);
  std::fprintf(stderr, "<%s>", value != nullptr ? value : "unset");
  _exit(0);
}

const auto exits = testing::ExitedWithCode(0);

TEST(FabricProvider, IsToldTheSizeOfALargeJob) {
  EXPECT_EXIT(print_setting("FI_UNIVERSE_SIZE", 9600), exits, "<9600>");
  EXPECT_EXIT(print_setting("FI_UNIVERSE_SIZE", 100'000), exits, "<16384>");
}

TEST(FabricProvider, IsSafeForForksOnEfaUnlessTheUserWantsHugePages) {
  EXPECT_EXIT(print_setting("FI_EFA_FORK_SAFE", 2), exits, "<1>");
  EXPECT_EXIT((setenv("FI_EFA_USE_HUGE_PAGE", "1", 1), print_setting("FI_EFA_FORK_SAFE", 2)), exits,
              "<unset>");
}

}  // namespace
}  // namespace tocsin::transport
