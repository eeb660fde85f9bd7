#include "launch/layout.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/error.hpp"
#include "launch/options.hpp"

namespace tocsin::launch {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// How many ranks start on each node, as in "4 2 0".
std::string blocks(const std::string& line, std::optional<Allocation> allocation = {}) {
  RunOptions options =
      parse_run_options("mpiexec", split_command(line), {.allocation = std::move(allocation)});
  options.job.nodes.resize(options.node_count());
  const protocol::Placement placement(agent::shape_of(options.job));
  std::vector<std::size_t> counts(options.node_count());
  for (std::size_t node = 0; node < counts.size(); ++node)
    counts[node] = placement.ranks_on(node_at(node)).size();
  return fmt::format("{}", fmt::join(counts, " "));
}

std::string slots_in(std::string_view text) {
  std::string slots;
  for (const HostSlots& host : parse_host_slots(text, Repeats::are_slots))
    slots += fmt::format("{}:{} ", host.name, host.slots.value_or(1));
  return slots;
}

TEST(Hosts, EachLaunchersWayToGiveSlotsIsUnderstood) {
  for (const char* text :
       {"a slots=3 max_slots=8\nb slots=1\n", "a slots = 3\nb\n", "a max-slots=3\nb", "a:3\nb:1",
        "a np=3\nb np=1", "a*3\nb", "a 3 b 1", "a 3 all.q@a UNDEFINED\nb 1 all.q@b <NULL>\n",
        "a\na\na\nb\n", "a\nb\na\na\n", "a:2,b,a", "head slots=0\na\tslots=3 # big\nb",
        "\uFEFFa:3\r\nb\r\n"}) {
    EXPECT_EQ(slots_in(text), "a:3 b:1 ") << text;
  }
}

TEST(Hosts, LetterCaseMakesNoDifference) {
  EXPECT_EQ(slots_in("Ab SLOTS=2\naB\nC Slots=1 MAX_SLOTS=4\nd\nD slots=0"), "Ab:3 C:1 ");
  EXPECT_EQ(parse_host_slots("a rack=Top\nb rack=TOP\nA rack=top", Repeats::are_slots)[1].rack,
            "Top");
  EXPECT_EQ(blocks("-H a -n 1 one : -H A:1,b:4 two"), "2 4");
}

TEST(Hosts, AUserMayComeBeforeAHost) {
  for (const char* text : {"me@a:3\nb", "a\nme@a slots=2\nb", "me@a 3 you@b 1", "me@a 3 you@b"}) {
    EXPECT_EQ(slots_in(text), "a:3 b:1 ") << text;
    EXPECT_EQ(parse_host_slots(text, Repeats::are_slots)[0].user, "me") << text;
  }
}

TEST(Hosts, ACountIsNeverTakenForAHost) {
  for (const char* text : {"4", "a\n4", "      4 a", "a 4.0", "a 4,0", "a:2 4", "a :4", "a 0x4",
                           "a 1e3", "a slots 4", "a Slots:4", "[1-4]"}) {
    EXPECT_THAT([&] { return slots_in(text); }, ThrowsMessage<Error>(HasSubstr("after its host")))
        << text;
  }
  EXPECT_EQ(slots_in("10.0.0.4 2\n4a\n::1\n7.rack"), "10.0.0.4:2 4a:1 ::1:1 7.rack:1 ");
}

TEST(Hosts, ABadByteIsShownInAReadableForm) {
  using namespace std::string_literals;
  for (const auto& [text, shown] : {std::pair{"a\u00a0slots=2"s, R"(`a\xc2\xa0slots=2`)"},
                                    {"a slots=\x1b[2J", R"(`slots=\x1b[2J`)"},
                                    {"\xff\xfeh\0"s, R"(`\xff\xfeh\x00`)"}}) {
    EXPECT_THAT([&list = text] { return slots_in(list); }, ThrowsMessage<Error>(HasSubstr(shown)));
  }
  EXPECT_EQ(slots_in("a # gr\u00f6\u00dfer \xff"), "a:1 ");
}

TEST(Layout, RanksFollowTheSlots) {
  EXPECT_EQ(blocks("-H a:4,b:4,c:2 model"), "4 4 2");
  EXPECT_EQ(blocks("-H a:4,b:4,c:2 -n 20 model"), "8 8 4");
  EXPECT_EQ(blocks("-H a:4,b:4,c:2 -n 6 model"), "4 2 0");
  EXPECT_EQ(blocks("-H a:4,b:4,c:1 -n 6 --map-by node --rank-by slot model"), "3 2 1");
  EXPECT_EQ(blocks("-H a:4,b:2,c:4 --spare-nodes 1 model"), "4 2 0");
  EXPECT_EQ(blocks("-H a:4,b:1,c:3 --local-nodes 2 model"), "2 2 1 0 2 1");
  EXPECT_EQ(blocks("-H a:4,b:4,c:4 -n 7 -ppn 3 model"), "3 3 1");
  EXPECT_EQ(blocks("-H a,b,c -n 7 model"), "3 2 2");
}

TEST(Layout, NoFlagForHostsOrFoldersIsDropped) {
  EXPECT_EQ(blocks("-H a:2 -H b:3,a model"), "3 3");
  EXPECT_EQ(slots_in("h[1-3]\nh2 slots=0"), "h1:1 h3:1 ");
  EXPECT_EQ(blocks("-H a,slots=2,max_slots=2,b,slots=2,max_slots=8 -n 6 model"), "2 4");
  EXPECT_EQ(
      parse_run_options("mpiexec", split_command("-gwdir a -wdir b model"), {}).working_folder,
      "a/b");

  const std::string file = testing::TempDir() + "hosts." + std::to_string(::getpid());
  std::ofstream(file) << "a:4\nb:2\nc:3\n";
  EXPECT_EQ(blocks("-H c,a:1 -f " + file + " model"), "3 1");
  EXPECT_EQ(blocks("-H d:5 --default-hostfile " + file + " model"), "5");
  EXPECT_EQ(blocks("-f " + file + " -H localhost model"), "1");
  std::filesystem::remove(file);
}

TEST(Layout, ASchedulersCountsAreSlots) {
  Allocation allocation{{"a", "b", "c"}, {4, 4, 1}};
  EXPECT_EQ(blocks("model", allocation), "4 4 1");
  EXPECT_EQ(blocks("-n 7 model", allocation), "3 3 1");
  EXPECT_EQ(blocks("-H c,a model", allocation), "1 4");
  EXPECT_EQ(blocks("--local-nodes 2 model", allocation), "2 2 2 2 1 0");
  allocation.is_slurm = false;
  EXPECT_EQ(blocks("-n 7 model", allocation), "4 3 0");
}

TEST(Layout, ALastNodeThatIsNotFullTakesMoreRanksOnlyIfAsked) {
  const Allocation allocation{.hosts = {"a", "b", "c"}, .tasks = {4, 4, 2}, .capacity = {4, 4, 4}};
  EXPECT_EQ(blocks("model", allocation), "4 4 2");
  EXPECT_EQ(blocks("-n 10 model", allocation), "4 4 2");
  EXPECT_EQ(blocks("-n 12 model", allocation), "4 4 4");
}

TEST(Layout, ProgramsShareNodesUnlessTheyAskForTheirOwn) {
  EXPECT_EQ(blocks("-H a,b -n 1 one : -n 5 two"), "3 3");
  EXPECT_EQ(blocks("-H a -n 1 one : -H a:1,b:4 two"), "2 4");
  EXPECT_EQ(blocks("-H a,b,c -n 1 -ppn 1 one : -n 5 -ppn 4 two"), "1 4 1");
  EXPECT_EQ(blocks("one : two", Allocation{{"a", "b", "c"}, {2, 4, 1}, true, {0, 1, 1}}), "2 4 1");
  EXPECT_THAT([] { blocks("-H a one : -H b two : -H a three"); },
              ThrowsMessage<Error>(HasSubstr("go back to a")));
}

TEST(Layout, ASpareTakesOverAnUnevenBlockAndTheOthersGrowOnlyWithoutOne) {
  const protocol::JobShape shape{
      .host_count = 4, .spare_count = 1, .rank_count = 9, .block_sizes = {4, 3, 2}};
  const protocol::Placement with_spare(shape, {node_at(1)});
  EXPECT_THAT(with_spare.ranks_on(node_at(3)), testing::ElementsAre(4, 5, 6));
  const protocol::Placement without(shape, {node_at(1), node_at(3)});
  EXPECT_THAT(without.ranks_on(node_at(2)), testing::ElementsAre(6, 7, 8));
}

}  // namespace
}  // namespace tocsin::launch
