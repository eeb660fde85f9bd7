#include "launch/programs.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <iomanip>
#include <sstream>

#include "agent/code/pinned_files.hpp"
#include "base/error.hpp"
#include "launch/files.hpp"

namespace tocsin::launch {
namespace {

void find_program_in_own_folder(agent::AppContext& context, Words variables) {
  namespace fs = std::filesystem;
  if (!fs::is_directory(context.folder)) {
    throw Error(fmt::format("cannot run {} in {}, which is not a folder", context.command.front(),
                            context.folder));
  }
  context.folder = fs::canonical(context.folder);  // A link may be repointed before a restart.
  context.environment.push_back("PWD=" + context.folder);
  std::string& program = context.command.front();
  if (!agent::search_path(program, variables))
    program = find_program(fs::path(context.folder) / program);
}

}  // namespace

bool resemble_our_flags(Words words) {
  constexpr auto own_flags = std::to_array<std::string_view>(
      {"-np", "--np", "-wdir", "--wdir", "-host", "--host", "-ppn"});
  if (words.empty() || !words.front().starts_with('-')) return false;
  const auto is_rank_count = [](const std::string& flag, const std::string& value) {
    return (flag == "-n" || flag == "-np" || flag == "--np") && !value.empty() &&
           value.find_first_not_of("0123456789") == value.npos;
  };
  return std::ranges::count(own_flags, words.front()) > 0 ||
         std::ranges::adjacent_find(words, is_rank_count) != words.end();
}

bool can_run(const std::string& program, const std::filesystem::path& folder) {
  std::error_code ignored;
  return agent::search_path(program) ||
         (std::filesystem::is_regular_file(folder / program, ignored) &&
          ::access((folder / program).c_str(), X_OK) == 0);
}

std::vector<std::vector<std::string>> read_lines_of_words(const std::string& path) {
  std::vector<std::vector<std::string>> lines;
  std::istringstream text(read_file(path));
  for (std::string line; std::getline(text, line);) {
    std::vector<std::string> words;
    std::istringstream rest(line);
    while (!(rest >> std::ws).eof() && rest.peek() != '#') {
      const char quote = rest.peek() == '\'' ? '\'' : '"';
      if (!(rest >> std::quoted(words.emplace_back(), quote)))
        throw Error(fmt::format("{} has a quote that is not closed: {}", path, line));
    }
    if (!words.empty()) lines.push_back(std::move(words));
  }
  return lines;
}

std::vector<std::string> words_of_programs(const agent::AgentSettings& job) {
  if (job.app_contexts.empty()) return job.command;
  std::vector<std::string> words;
  for (const agent::AppContext& context : job.app_contexts) {
    if (!words.empty()) words.emplace_back(":");
    if (!context.folder.empty()) words.insert(words.end(), {"-wdir", context.folder});
    for (const std::string& variable : context.environment)
      words.insert(words.end(), {"-env", variable});
    words.insert(words.end(), context.command.begin(), context.command.end());
  }
  return words;
}

std::vector<std::string> variables_for(const agent::AppContext& program,
                                       const agent::AgentSettings& job) {
  std::vector<std::string> variables = job.environment;
  variables.insert(variables.end(), program.environment.begin(), program.environment.end());
  return variables;
}

void find_programs(agent::AgentSettings& job) {
  for (agent::AppContext& context : job.app_contexts) {
    const std::vector<std::string> variables = variables_for(context, job);
    if (context.folder.empty()) {
      context.command.front() = find_program(context.command.front(), variables);
    } else {
      find_program_in_own_folder(context, variables);
    }
  }
  job.command.front() = job.app_contexts.empty()
                            ? find_program(job.command.front(), job.environment)
                            : job.app_contexts.front().command.front();
}

}  // namespace tocsin::launch
