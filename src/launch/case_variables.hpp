// The environment variables that tell one case of a program from another. Nobody can tell which
// variables a program has read, so all of them count, but for a list of those that a scheduler or a
// login sets. docs/reference.md publishes that list, and journal/run-identity.md has the reasons.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

namespace tocsin::launch {

using VariableNames = std::set<std::string, std::less<>>;

// Whether a scheduler or a login has set the variable, so that it says nothing about the case.
[[nodiscard]] bool is_set_by_site(std::string_view name, std::string_view value);

// Those that tell the tasks of a job array apart.
[[nodiscard]] VariableNames names_of_task_indexes();

// Which variables a resume must have as the run's start had them.
enum class ComparedVariables : std::uint8_t {
  all,
  old,  // Those that were set at the start. A new one must have come with loaded software.
  none,
};

// The variables of this process that count, a line for each. It has checksums in place of values,
// which may be secrets.
[[nodiscard]] std::string list_variables(const VariableNames& left_out);

// The names of the variables that differ between two such lists.
struct ChangedVariables {
  VariableNames refused;
  VariableNames allowed;
};
// Those in `named` are refused whatever `compared` says.
[[nodiscard]] ChangedVariables compare_variables(const std::string& at_start,
                                                 const std::string& now, ComparedVariables compared,
                                                 const VariableNames& named);

}  // namespace tocsin::launch
