#include "launch/own_files.hpp"

#include <unistd.h>

#include <filesystem>

#include "agent/children/inherited_name.hpp"
#include "base/mark_file.hpp"
#include "launch/run.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::launch {

std::vector<std::string> paths_of_streams() {
  std::vector<std::string> paths;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (const agent::InheritedName name(stream); !name.path().empty()) paths.push_back(name.path());
  }
  return paths;
}

// Other hosts would be sent the file's present contents as a stream.
bool has_run_rewritten_input(const RunOptions& options) {
  const auto has = [&](const std::string& mark) {
    std::error_code unknown;
    return exists(std::filesystem::path(options.job.protect->folder) / mark, unknown);
  };
  const std::string path = agent::InheritedName(STDIN_FILENO).path();
  return has(name_of_note(snapshot::files::rewritten_input_prefix, path)) &&
         !has(agent::finished_mark) && !needs_other_hosts(options);
}

}  // namespace tocsin::launch
