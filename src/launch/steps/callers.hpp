// The processes above this mpiexec, which tell one run of a job script from the next, and a stream
// that the script has made for this command from one that it was started with.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace tocsin::launch {

// Names a process among all that any machine has had.
[[nodiscard]] std::string name_of_caller(pid_t pid);
// False for a process of another machine.
[[nodiscard]] bool is_caller_alive(const std::string& name);

// This process and those above it, up to the end of a session that no shell has started, as by
// `setsid`. An interactive shell, which ignores SIGTSTP, runs no script, and so is none.
[[nodiscard]] std::vector<pid_t> own_callers();
// The nearest of those that is a shell, but no subshell of another. Zero if there is none.
[[nodiscard]] pid_t own_script();

// Whether that script has the file behind `descriptor` as its own, as it has Slurm's log. It has
// not in `mpiexec ... >table`, `mpiexec ... | sort` or `$(mpiexec ...)`.
[[nodiscard]] bool is_scripts_stream(int descriptor);
// Whether that script prints its errors to `path`, also if a function's redirection hides that.
[[nodiscard]] bool is_scripts_log(const std::string& path);

// The files that the rest of a pipeline has open to write, but not to append to, as `table` is in
// `mpiexec ... | sort >table`.
[[nodiscard]] std::vector<std::string> files_fed_by(int pipe);

}  // namespace tocsin::launch
