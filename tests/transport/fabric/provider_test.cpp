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

[[noreturn]] void print_universe(const char* provider, std::size_t rank_count,
                                 const char* variable = "UNUSED", const char* value = "") {
  setenv("FI_PROVIDER", provider, 1);
  setenv(variable, value, 1);
  print_setting("FI_UNIVERSE_SIZE", rank_count);
}

TEST(FabricProvider, HasQueuesOfOneSizeInEveryLargeJob) {
  EXPECT_EXIT(print_universe("verbs", 8), exits, "<8>");
  EXPECT_EXIT(print_universe("verbs", 64), exits, "<49>");
  EXPECT_EXIT(print_universe("verbs", 38'400), exits, "<49>");
  EXPECT_EXIT(print_universe("verbs", 38'400, "FI_OFI_RXM_USE_SRX", "Yes"), exits, "<49>");
  EXPECT_EXIT(print_universe("verbs", 38'400, "FI_OFI_RXM_MSG_TX_SIZE", "16"), exits, "<385>");
}

TEST(FabricProvider, IsToldTheSizeOfALargeJobIfEachPeerCanFillAQueue) {
  EXPECT_EXIT(print_universe("cxi", 38'400), exits, "<38400>");
  EXPECT_EXIT(print_universe("verbs", 9600, "FI_OFI_RXM_USE_SRX", "0"), exits, "<9600>");
  EXPECT_EXIT(print_universe("verbs", 100'000, "FI_OFI_RXM_USE_SRX", "off"), exits, "<16383>");
}

TEST(FabricProvider, NeitherReusesKeysSoonNorRunsOutOfListEntriesOnSlingshot) {
  EXPECT_EXIT(print_setting("FI_CXI_OPTIMIZED_MRS", 2), exits, "<0>");
  EXPECT_EXIT(print_setting("FI_CXI_RX_MATCH_MODE", 2), exits, "<hybrid>");
}

TEST(FabricProvider, IsSafeForForksOnEfaUnlessTheUserWantsHugePages) {
  EXPECT_EXIT(print_setting("FI_EFA_FORK_SAFE", 2), exits, "<1>");
  EXPECT_EXIT((setenv("FI_EFA_USE_HUGE_PAGE", "1", 1), print_setting("FI_EFA_FORK_SAFE", 2)), exits,
              "<unset>");
}

}  // namespace
}  // namespace tocsin::transport
