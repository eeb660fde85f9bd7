// A scheduler changes hundreds of variables from one run to the next, so they cannot all tell one
// case from another. But a program reads a variable by its name, which then stands in the command
// line, or in a script or an executable that the job has run (agent/code/code_record.hpp).
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tocsin::launch {

using VariableNames = std::set<std::string, std::less<>>;

// Whether this variable belongs to the machine, the login or the allocation.
[[nodiscard]] bool describes_the_site(std::string_view name);

// The variables of this process that may make a case, a line for each: its name, and the checksum
// of its value.
[[nodiscard]] std::string list_variables(const VariableNames& left_out);
// Those that two such lists do not have alike.
[[nodiscard]] VariableNames changed_variables(const std::string& one, const std::string& other);

// One of `names` that stands in `code`, which are paths, or else in `command`
// or in the files that it plainly names. Those may have yet to run. Relative paths start at
// `folder`.
[[nodiscard]] std::optional<std::string> find_named(const VariableNames& names,
                                                    const std::vector<std::string>& code,
                                                    const std::vector<std::string>& command,
                                                    const std::string& folder);
// One of `names` that is a line of one of `lists`.
[[nodiscard]] std::optional<std::string> find_listed(const VariableNames& names,
                                                     const std::vector<std::string>& lists);

}  // namespace tocsin::launch
