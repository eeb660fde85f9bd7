// After any failure in this program, prints the command that replays it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cerrno>

#include "sim/options.hpp"

namespace tocsin {
namespace {

class ReplayHint : public testing::EmptyTestEventListener {
  void OnTestEnd(const testing::TestInfo& test) override {
    if (!test.result()->Failed()) return;
    fmt::print("Replay with: TOCSIN_SEED={} {} --gtest_filter={}.{}\n", sim::test_seed(),
               program_invocation_name, test.test_suite_name(), test.name());
  }
};

[[maybe_unused]] const bool is_installed = [] {
  testing::UnitTest::GetInstance()->listeners().Append(new ReplayHint);
  return true;
}();

}  // namespace
}  // namespace tocsin
