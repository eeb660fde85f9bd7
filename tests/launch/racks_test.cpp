#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "base/error.hpp"
#include "launch/host_sites.hpp"

namespace tocsin::launch {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string racks_of(const std::vector<HostSlots>& hosts) {
  std::string racks;
  for (const HostSlots& host : hosts) racks += fmt::format("{}@{} ", host.name, host.rack);
  return racks;
}

std::string racks_in(std::string_view text) {
  return racks_of(parse_host_slots(text, Repeats::are_slots));
}

TEST(Racks, AreReadAsPeopleWriteThem) {
  for (const char* text :
       {"a1 rack=x\na2 rack=x\nb rack=y\nc", "a[1-2] slots=4 rack=x\nb rack=y slots=4\nc\n",
        "a1,a2 rack=x\nb:4\track = y # upstairs\nc", "a1 a2 rack=x, b rack=y\nc",
        "\uFEFF# Racks\r\na[1,2] RACK=\"x\"\r\n\r\nb,Rack='y',\r\nc\r\n",
        "a1\na2\nb rack=y\nb rack=y\nc\na[1-2] rack=x"}) {
    EXPECT_EQ(racks_in(text), "a1@x a2@x b@y c@ ") << text;
  }
}

TEST(Racks, ANameIsText) {
  EXPECT_EQ(racks_in("a rack=007\nb rack=1e3\nc rack=/dc1/{}%s<b>"), "a@007 b@1e3 c@/dc1/{}%s<b> ");
  EXPECT_EQ(racks_in("a rack=\"Säule 7, #2\" slots=2 # it's new"), "a@Säule 7, #2 ");
}

TEST(Racks, ANameThatMightBeMisreadIsRefused) {
  for (const auto& [text, complaint] : std::vector<std::pair<std::string, std::string>>{
           {"a rack=", "needs a name"},
           {"a rack=''", "needs a name"},
           {"a rack= slots=4", "does not name one rack"},
           {"a rack=\"x\nb", "does not name one rack"},
           {"a[0-1] rack=r[0-1]", "does not name one rack"},
           {"a rack=Row 7", "`7` comes after the rack of a"},
           {"a rack=Row B", "`B` comes after the rack of a"},
           {"a rack=x,y", "`y` comes after the rack of a"},
           {"rack=x\na", "must follow its hosts"},
           {"a rack=x rack=y", "must follow its hosts"},
           {"a rack=x\na rack=y", "a cannot be in both rack `x` and rack `y`"},
           {"a rack=x\x1b[2J", R"("x\x1b[2J" has an invisible character)"},
           {"a rack=x\u00a0", "has an invisible character"},
           {"a rack=" + std::string(256, 'x'), "255 bytes at most"}}) {
    const auto read = [&list = text] { return racks_in(list); };
    EXPECT_THAT(read, ThrowsMessage<Error>(HasSubstr(complaint))) << text;
  }
}

TEST(Racks, AListBesideAFileKeepsTheFilesRacks) {
  const std::string path = fmt::format("{}racks-{}", testing::TempDir(), ::getpid());
  std::ofstream(path) << "a rack=x\nb rack=y\nc rack=z\n";
  EXPECT_EQ(racks_of(HostFlags{{"c,a"}, {path}}.read(Repeats::are_slots)), "c@z a@x ");
  std::filesystem::remove(path);
}

std::string slurms_rack(const char* address, const char* pattern) {
  ::setenv("SLURM_TOPOLOGY_ADDR", address, 1);
  ::setenv("SLURM_TOPOLOGY_ADDR_PATTERN", pattern, 1);
  std::string rack = rack_in_slurm_topology();
  ::unsetenv("SLURM_TOPOLOGY_ADDR");
  ::unsetenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  return rack;
}

TEST(Racks, UnderSlurmARackIsTheLowestSwitch) {
  EXPECT_EQ(slurms_rack("top.leaf.h7", "switch.switch.node"), "leaf");
  EXPECT_EQ(slurms_rack("s[0-1].leaf.h7.example", "switch.switch.node"), "leaf");
  EXPECT_EQ(slurms_rack("b2.h7", "block.node"), "b2");
  EXPECT_EQ(slurms_rack("h7.example", "node"), "");
  EXPECT_EQ(slurms_rack("h7", "switch.node"), "");
}

TEST(Racks, ASpareThatStandsInForAHostKeepsItsOwnPlaceAndRack) {
  RunOptions options{.hosts = {"c", "b"},
                     .listed_hosts = {{"a", "x"}, {"b", "x"}, {"c", "y"}},
                     .local_nodes = 2,
                     .is_launched = true};
  options.job.nodes = {{"c-0"}, {"c-1"}, {"b-0"}, {"b-1"}};
  agent::AgentSettings settings;
  locate_in_site(options, 1, settings);
  EXPECT_EQ(settings.checkpoint_room.location.place, 5);
  EXPECT_EQ(settings.rack, "y");
}

}  // namespace
}  // namespace tocsin::launch
