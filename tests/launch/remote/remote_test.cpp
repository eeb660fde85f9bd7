#include <gmock/gmock.h>

#include "base/error.hpp"
#include "launch/options.hpp"
#include "launch/remote/framing.hpp"
#include "launch/remote/launch_commands.hpp"

namespace tocsin::launch {
namespace {

using testing::ElementsAre;
using testing::Pair;

RunOptions in_allocation(const std::vector<std::string>& words) {
  return parse_run_options("mpiexec", words,
                           {.allocation = Allocation{{"a", "b", "c"}, {4, 4, 3}}});
}

TEST(Slurm, TaskCountsAreExpanded) {
  EXPECT_THAT(parse_task_counts("4(x2),3,16(x1)"), ElementsAre(4, 4, 3, 16));
  for (const char* text : {"4(x2", "(x2)", "4(x)", "4(x0)", "four"}) {
    EXPECT_THROW((void)parse_task_counts(text), Error) << text;
  }
}

TEST(Slurm, EachHostGetsARankForEachOfItsTasks) {
  for (const Allocation& allocation :
       {Allocation{{"a", "b", "c"}, {3, 4, 4}}, Allocation{{"a", "b"}, {8, 2}}}) {
    const std::vector<std::string> words{"model"};
    EXPECT_EQ(parse_run_options("mpiexec", words, {.allocation = allocation}).job.block_sizes,
              allocation.tasks);
  }
}

TEST(Slurm, FlagsPrevailOverTheAllocation) {
  EXPECT_EQ(in_allocation({"model"}).job.rank_count, 11);
  EXPECT_EQ(in_allocation({"--spare-nodes", "1", "model"}).job.rank_count, 8);
  EXPECT_EQ(in_allocation({"-ppn", "2", "model"}).job.rank_count, 6);
  EXPECT_EQ(in_allocation({"-n", "30", "model"}).job.rank_count, 30);
  EXPECT_TRUE(in_allocation({"--hosts", "c,a", "model"}).through_slurm);
  EXPECT_FALSE(in_allocation({"--hosts", "a,elsewhere", "model"}).through_slurm);
  EXPECT_TRUE(in_allocation({"--local-nodes", "1", "model"}).hosts.empty());
  EXPECT_EQ(in_allocation({"--local-nodes", "2", "model"}).node_count(), 6);
}

TEST(Ssh, OnlyTheLoginsOwnVariablesStayBehindUnlessTheyAreNamed) {
  for (const char* name : {"SSH_OFFSET", "SSH_TTY", "DISPLAY", "HOST"}) ::setenv(name, "1", 1);
  const std::vector<std::string> words{"--hosts", "a,b", "-x", "DISPLAY", "model"};
  const std::vector<std::string> sent = variables_to_send(parse_run_options("mpiexec", words));
  EXPECT_THAT(sent, testing::IsSupersetOf({"SSH_OFFSET=1", "DISPLAY=1"}));
  EXPECT_THAT(sent, testing::Each(testing::Not(testing::AnyOf("SSH_TTY=1", "HOST=1"))));
}

TEST(Framing, MessagesSurviveBeingMergedByLinesAmongOtherText) {
  const Bytes long_message(1000, std::byte{'\n'});
  const Bytes short_message(1, std::byte{0});
  const std::string long_lines = frame(65535, long_message);
  const std::size_t first_line = long_lines.find('\n') + 1;
  ASSERT_LT(first_line, 1024) << "srun would cut it";
  const std::string stream = "Welcome\nprompt" + long_lines.substr(0, first_line) +
                             frame(7, short_message) + "@tocsin:\n" + long_lines.substr(first_line);

  std::vector<std::pair<HostIndex, Bytes>> messages;
  std::vector<std::string> others;
  LineFrameReader reader({[&](HostIndex host, ByteView bytes) {
                            messages.emplace_back(host, Bytes(bytes.begin(), bytes.end()));
                          },
                          [&](std::string_view line) { others.emplace_back(line); }});
  for (const char& letter : stream) reader.feed({&letter, 1});

  EXPECT_THAT(messages, ElementsAre(Pair(7, short_message), Pair(65535, long_message)));
  EXPECT_THAT(others, ElementsAre("Welcome", "prompt"));
}

}  // namespace
}  // namespace tocsin::launch
