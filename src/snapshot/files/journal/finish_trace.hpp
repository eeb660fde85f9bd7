// A job that finishes leaves no file behind, and so removes its register of runs. To a second
// checkpoint folder of that job, this looks as if the site had emptied the working folder, after
// which it has to resume unattended. So if there may be a second, the working folder gets an
// extended attribute with the hashes of the last few registers that were removed from it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tocsin::snapshot::files {

// Before they are removed. Does nothing where there are no extended attributes.
void leave_finish_trace(const std::vector<std::string>& registers);

// For a register that has gone. Where there can be no trace, this is true if its folder has not
// been emptied since `saved_ns`. Throws Error.
[[nodiscard]] bool has_finish_trace(const std::string& run_register, std::int64_t saved_ns);

}  // namespace tocsin::snapshot::files
