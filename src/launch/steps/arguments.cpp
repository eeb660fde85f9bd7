#include "launch/steps/arguments.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <filesystem>

#include "snapshot/files/journal/later_files.hpp"

namespace tocsin::launch {
namespace {

using snapshot::files::Status;

// A word need not be a path at all.
std::optional<Status> status_of(const std::filesystem::path& path) try {
  return snapshot::files::status_of(path.string());
} catch (const Error&) {
  return std::nullopt;
}

bool is_pattern_for(const std::string& word, const std::vector<std::string>& names) {
  return std::ranges::any_of(names, [&](const std::string& name) {
    return ::fnmatch(word.c_str(), name.c_str(), FNM_PATHNAME | FNM_PERIOD) == 0;
  });
}

bool is_within(std::int64_t time_ns, Span span) {
  return span.first_ns <= time_ns && time_ns <= span.last_ns;
}

}  // namespace

std::vector<StepRecord::Argument> describe_command(const std::vector<std::string>& words,
                                                   const std::string& folder) {
  std::vector<StepRecord::Argument> command;
  command.reserve(words.size());
  for (const std::string& word : words)
    command.push_back({word, status_of(std::filesystem::path(folder) / word).has_value()});
  return command;
}

bool differs_only_by_wildcards(const std::vector<StepRecord::Argument>& stored,
                               const std::vector<std::string>& words, const std::string& folder,
                               Span span) {
  const std::filesystem::path base = folder;
  const std::set<std::string> now(words.begin(), words.end());
  std::set<std::string> then;
  std::vector<std::string> lost, gone, added, common_then, common_now;
  for (const auto& [word, named_file] : stored) {
    then.insert(word);
    const bool has_gone = named_file && !status_of(base / word);
    (now.contains(word) ? common_then : has_gone ? gone : lost).push_back(word);
  }
  for (const std::string& word : words) (then.contains(word) ? common_now : added).push_back(word);

  const auto is_explained = [&](const std::string& word) {
    const std::optional<Status> status = status_of(base / word);
    return status ? is_within(snapshot::files::made_ns(*status), span) : is_pattern_for(word, gone);
  };
  return !stored.empty() && stored.front().word == words.front() && common_then == common_now &&
         std::ranges::all_of(added, is_explained) &&
         std::ranges::all_of(lost, [&](auto& word) { return is_pattern_for(word, added); });
}

bool was_written_within(const std::string& path, Span span) {
  const std::optional<Status> status = status_of(path);
  return status && is_within(status->changed_ns, span);
}

}  // namespace tocsin::launch
