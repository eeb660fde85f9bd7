// The programs on a command line such as `-n 2 ./coupler : -n 6 ./ocean`.
#pragma once

#include <filesystem>
#include <string_view>

#include "agent/agent.hpp"
#include "launch/flags.hpp"

namespace tocsin::launch {

// Stands between two programs, in place of the user's colon or the end of a line of an --app file.
// A colon may also be an argument, as in `cut -d : -f 1`, but no command line can hold this word.
inline constexpr std::string_view program_separator{"\0", 1};

// Whether words that do not read as `FLAGS PROGRAM` were still meant so, as `--tpyo -n 2 ./air` is.
[[nodiscard]] bool resemble_our_flags(Words words);

// Whether a rank that starts in `folder` could run `program`.
[[nodiscard]] bool can_run(const std::string& program, const std::filesystem::path& folder);

// The lines of an --app file that are neither empty nor comments. Quotes keep a word together.
// Throws Error.
[[nodiscard]] std::vector<std::vector<std::string>> read_lines_of_words(const std::string& path);

// The commands of all programs, between colons, each after its own -wdir and -env.
[[nodiscard]] std::vector<std::string> words_of_programs(const agent::AgentSettings& job);

// What the command line sets for one of the job's programs. A later setting prevails.
[[nodiscard]] std::vector<std::string> variables_for(const agent::AppContext& program,
                                                     const agent::AgentSettings& job);

// Checks that every program can be run, and puts in the names to run them by. Throws Error.
void find_programs(agent::AgentSettings& job);

}  // namespace tocsin::launch
