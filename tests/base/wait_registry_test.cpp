#include "base/wait_registry.hpp"

#include <gmock/gmock.h>

namespace tocsin {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr Instant start{};

auto waits_for(const std::string& what) { return Field(&WaitRegistry::Entry::what, what); }

TEST(WaitRegistry, ALongWaitIsReportedOnceAndListedWhileItLasts) {
  WaitRegistry waits;
  auto wait = waits.add(WaitKind::disk, "a write", start);
  EXPECT_THAT(waits.take_unreported(start + 9s), IsEmpty());
  EXPECT_THAT(waits.reported(), IsEmpty());

  EXPECT_THAT(waits.take_unreported(start + 10s), ElementsAre(waits_for("a write")));
  EXPECT_THAT(waits.take_unreported(start + 60s), IsEmpty());
  EXPECT_THAT(waits.reported(), ElementsAre(waits_for("a write")));

  wait.reset();
  EXPECT_THAT(waits.reported(), IsEmpty());
}

TEST(WaitRegistry, ARevisedWaitIsListedWithItsNewTextButNotReportedAgain) {
  WaitRegistry waits;
  auto wait = waits.add(WaitKind::link, "node 1", start);
  EXPECT_THAT(waits.take_unreported(start + 10s), ElementsAre(waits_for("node 1")));

  waits.revise(wait, {WaitKind::link, "node 2", start + 1s});
  EXPECT_THAT(waits.take_unreported(start + 60s), IsEmpty());
  EXPECT_THAT(waits.reported(), ElementsAre(waits_for("node 2")));
}

TEST(WaitRegistry, AnIndirectWaitIsReportedOnlyIfNothingExplainsIt) {
  WaitRegistry waits;
  const auto confirmation = waits.add_indirect(WaitKind::disk, "a confirmation");
  const Instant began = Clock::now();
  auto link = waits.add(WaitKind::link, "a link", began);
  EXPECT_THAT(waits.take_unreported(began + 10s), ElementsAre(waits_for("a link")));
  EXPECT_THAT(waits.take_unreported(began + 60s), IsEmpty());

  link.reset();
  EXPECT_THAT(waits.take_unreported(began + 71s), IsEmpty());
  EXPECT_THAT(waits.take_unreported(began + 72s), ElementsAre(waits_for("a confirmation")));
}

TEST(WaitRegistry, OverlappingWaitsForOneThingAreReportedAsOne) {
  WaitRegistry waits;
  auto first = waits.add(WaitKind::program, "the program", start);
  const auto second = waits.add(WaitKind::program, "the program", start + 5s);
  EXPECT_THAT(waits.take_unreported(start + 10s), ElementsAre(waits_for("the program")));

  first.reset();
  EXPECT_THAT(waits.take_unreported(start + 60s), IsEmpty());
  EXPECT_THAT(waits.reported(), ElementsAre(waits_for("the program")));
}

}  // namespace
}  // namespace tocsin
