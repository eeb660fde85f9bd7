// The programs on a command line such as `-n 2 ./coupler : -n 6 ./ocean`.
#pragma once

#include <cstddef>

#include "agent/agent.hpp"
#include "launch/flags.hpp"

namespace tocsin::launch {

// `words` begins with a program. Returns how many of them are its command, which ends at the colon
// before the next program. A colon that is the value of an option, as in `cut -d : -f 1`, is kept.
[[nodiscard]] std::size_t length_of_command(Words words);

// The lines of an --app file that are neither empty nor comments. Quotes keep a word together.
// Throws Error.
[[nodiscard]] std::vector<std::vector<std::string>> read_lines_of_words(const std::string& path);

// The commands of all programs, between colons, each after its own -wdir and -env.
[[nodiscard]] std::vector<std::string> words_of_programs(const agent::AgentSettings& job);

// Checks that every program can be run, and puts in the names to run them by. Throws Error.
void find_programs(agent::AgentSettings& job);

}  // namespace tocsin::launch
