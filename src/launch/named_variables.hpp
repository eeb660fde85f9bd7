// A scheduler changes hundreds of variables from one run to the next, so they cannot all tell one
// case from another. But a program reads a variable by its name, which then stands in its command
// line, its script or its executable.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tocsin::launch {

// Whether this variable belongs to the machine, the login or the allocation.
[[nodiscard]] bool describes_the_site(std::string_view name);

// The other variables of this process that `command` names, by its words or in the programs and
// scripts among them, or in those that the scripts name. Relative paths start at `folder`.
[[nodiscard]] std::set<std::string> named_variables(const std::vector<std::string>& command,
                                                    const std::string& folder);

}  // namespace tocsin::launch
