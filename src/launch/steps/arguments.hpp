// A script that runs again finds the files that its steps have made, so an unchanged line may give
// a step other words: `rm -f out*.dat` becomes `rm -f out1.dat`. That is still the same step.
#pragma once

#include "launch/steps/record.hpp"

namespace tocsin::launch {

// The time in which a step and the later ones were at work.
struct Span {
  std::int64_t first_ns = 0;
  std::int64_t last_ns = 0;
};

// `folder` is the one that the step works in.
[[nodiscard]] std::vector<StepRecord::Argument> describe_command(
    const std::vector<std::string>& words, const std::string& folder);

// Whether `words` differ from `stored` only as a wildcard would make them. Each new word is a file
// that was made within `span`, or a pattern that matches a lost word. Each lost word is a file that
// has gone, or a pattern that matches a new word.
[[nodiscard]] bool differs_only_by_wildcards(const std::vector<StepRecord::Argument>& stored,
                                             const std::vector<std::string>& words,
                                             const std::string& folder, Span span);

[[nodiscard]] bool was_written_within(const std::string& path, Span span);

}  // namespace tocsin::launch
