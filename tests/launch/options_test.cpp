#include "launch/options.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <iterator>
#include <sstream>

#include "base/error.hpp"
#include "launch/hosts.hpp"

namespace tocsin::launch {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

RunOptions parse(const std::string& line) {
  std::istringstream stream(line);
  const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  return parse_run_options("mpiexec", words);
}

TEST(Options, FlagsEndWhereTheProgramBegins) {
  const RunOptions options = parse("-np 6 --local-nodes=3 --stall-timeout never prog -n 2 --help");
  EXPECT_EQ(options.job.rank_count, 6U);
  EXPECT_EQ(options.node_count(), 3U);
  EXPECT_FALSE(options.job.stall_timeout);
  EXPECT_EQ(options.job.outage_timeout, 5min);
  EXPECT_THAT(options.job.command, ElementsAre("prog", "-n", "2", "--help"));
}

TEST(Options, FlagsOfOtherLaunchersAreUnderstood) {
  const RunOptions options = parse(
      "--with-ft ulfm -disable-auto-cleanup --oversubscribe --allow-run-as-root --bind-to none "
      "-hosts a,b,c --spare-nodes 1 -ppn 4 -x A=b=c -x PATH -genv D e prog");
  EXPECT_EQ(options.job.rank_count, 8U);
  EXPECT_THAT(options.job.environment, ElementsAre("A=b=c", "D=e"));
}

TEST(Options, DurationsHaveUnits) {
  EXPECT_EQ(parse_duration("250ms"), 250ms);
  EXPECT_EQ(parse_duration("1.5"), 1500ms);
  EXPECT_EQ(parse_duration("2m"), 120s);
  for (const char* bad : {"", "s", "0", "-1s", "3 s", "3x", "nan", "inf", "1e99h"}) {
    EXPECT_THROW((void)parse_duration(bad), Error) << bad;
  }
}

TEST(Options, EachMistakeIsNamed) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"--local-node 2 prog", "Did you mean --local-nodes?"},
      {"--keyfile k prog", "Did you mean --key-file?"},
      {"--pause 1s prog", "Did you mean --pause-tolerance?"},
      {"--zebra prog", "no flag --zebra.\n"},
      {"-n", "-n needs a value"},
      {"--output-dir --protect prog", "--output-dir needs a value"},
      {"--protect --checkpoint-dir --run-id=a prog", "--checkpoint-dir needs a value"},
      {"-n 0 prog", "-n: `0` is not a whole number from 1"},
      {"-n 4", "no program"},
      {"--help=me", "takes no value"},
      {"--node-index 0 prog", "needs --hosts"},
      {"--hosts a,b --node-index 2 prog", "from 0 to 1"},
      {"--hosts a,b --node-index 1 prog", "needs --key-file"},
      {"--local-nodes 2 --spare-nodes 2 prog", "leaves no node"},
      {"-n 5 -ppn 2 --local-nodes 2 prog", "do not fit"},
      {"--checkpoint-every 1s prog", "needs --protect"},
      {"-n 1 one : other", "program 2 needs -n"},
      {"-n 1 one : -wdir . other", "program 2 needs -n"},
      {"-n 1 one : -n 2", "no program was named after"},
      {"-n 1 one : -n 2 --bind-to socket other", "bound alike"},
      {"--map-bye core prog", "Did you mean --map-by?"},
      {"--map-by ppr:4 prog", "as in ppr:4:node"},
      {"--map-by core:nolocal prog", "`nolocal` is none of"},
      {"--bind-to sokcet prog", "`sokcet` is not one of"},
      {"--prepend-pattern %t prog", "`%t` is none of"},
      {"--output-filename=out prog", "--output-dir keeps"},
      {"--hosts a,b -n 4 --map-by node prog", "--rank-by slot"},
  };
  for (const auto& [line, message] : mistakes) {
    EXPECT_THAT([&text = line] { parse(text); }, ThrowsMessage<Error>(HasSubstr(message))) << line;
  }
}

TEST(Options, AColonBeginsAnotherProgram) {
  const auto commands_of = [](const std::string& line) {
    std::vector<std::string> commands;
    for (const agent::AppContext& context : parse(line).job.app_contexts)
      commands.push_back(fmt::format("{} {}", context.rank_count, fmt::join(context.command, " ")));
    return commands;
  };
  EXPECT_THAT(commands_of("-n 1 one : -n 2 other"), ElementsAre("1 one", "2 other"));
  EXPECT_THAT(commands_of("-n 1 one -v : -x A=1 --np 2 other"), ElementsAre("1 one -v", "2 other"));
  EXPECT_THAT(commands_of("-n 1 cut -d : -f 1 : -n 2 other"),
              ElementsAre("1 cut -d : -f 1", "2 other"));
}

TEST(Options, AProgramMayFollowOneThatEndsWithASwitch) {
  for (const std::string next : {"-c 2 air", "--n 2 air", "--np=2 air", "--ntasks 2 air",
                                 "-env A 1 air", "-H h2 air", "-hostfile hosts air", "true"}) {
    EXPECT_THAT(parse("--show-command --hosts a:2 ocean --restart : " + next).answer,
                testing::MatchesRegex("'ocean' '--restart' ':' ('-env' 'A=1' )?'(air|true)'\n"));
  }
  EXPECT_THAT([] { parse("--hosts a:2 -n 1 ocean --restart : true"); },
              ThrowsMessage<Error>(HasSubstr("program 2 needs -n")));
}

TEST(Options, AVariableMayBeGivenInOneWordOrTwo) {
  EXPECT_THAT(parse("-genv A=1 -genv B 2=3 -genv=C=4 -env D= prog").job.environment,
              ElementsAre("A=1", "B=2=3", "C=4", "D="));
}

TEST(Options, AColonMayBeAnArgument) {
  EXPECT_THAT(parse("-n 1 sort -t : -k 2 -n list").job.command, testing::SizeIs(7));
  EXPECT_THAT(parse("-n 1 table --separator : date").job.command, testing::SizeIs(4));
  EXPECT_THAT(parse("-n 1 cut -d : -f 1 true").job.command, testing::SizeIs(6));
  EXPECT_THAT(parse("-n 1 model --separator : --verbose input").job.command, testing::SizeIs(5));
}

TEST(Slurm, TheTimeLeftHasThreeForms) {
  EXPECT_EQ(parse_time_left("0:59\n"), 59U);
  EXPECT_EQ(parse_time_left("11:02:03"), 39723U);
  EXPECT_EQ(parse_time_left("1-00:00:01"), 86401U);
  EXPECT_EQ(parse_time_left("UNLIMITED"), std::nullopt);
}

TEST(Hosts, RangesKeepTheirWidthAndOrder) {
  EXPECT_THAT(parse_hosts("a,h[08-10,3].x,r[0-1]n[1-2],10.0.0.[9-10],::1"),
              ElementsAre("a", "h08.x", "h09.x", "h10.x", "h3.x", "r0n1", "r0n2", "r1n1", "r1n2",
                          "10.0.0.9", "10.0.0.10", "::1"));
}

TEST(Hosts, FilesMayHaveCommentsAndEqualSlotCounts) {
  EXPECT_THAT(parse_hosts("# the rack\na slots=8  # first, [0\n\nb:8\r\n"), ElementsAre("a", "b"));
}

TEST(Hosts, InvalidListsAreRefusedWithoutBeingExpanded) {
  for (const char* bad : {"", " , ", "h[", "h]", "h[]", "h[3-1]", "h[a-b]", "h[1-]", "h[[1]]",
                          "a/b", "h[0-999999999]", "h[0-9999][0-9999][0-9999]", "a:2,b:x",
                          "a binding=user:0", "a slots=0", "-Fconfig"}) {
    EXPECT_THROW((void)parse_hosts(bad), Error) << bad;
  }
}

}  // namespace
}  // namespace tocsin::launch
