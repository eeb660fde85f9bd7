#pragma once

#include <functional>
#include <string>

#include "agent/children/program.hpp"
#include "agent/context.hpp"

namespace tocsin::agent {

// Finds, soon after the job has started, that this spare has another build of one of the job's
// files, as in a rolling update.
//
// Ranks in a container see other files than their agent does, and then no agent can tell. So a
// spare's finding counts only once a host with ranks has announced that it sees what they loaded.
class SpareCheck {
 public:
  SpareCheck(const AgentContext& context, Program& program,
             std::function<void(const std::string& cause)> on_unfit);

  // The job has loaded more code.
  void on_code_announced();
  void on_files_visible();

 private:
  void on_compared(std::string foreign_file);
  void report();

  const AgentContext& context_;
  std::function<void(const std::string&)> on_unfit_;  // Empty once it has been called.
  Timer timer_;
  bool are_files_visible_ = false;
  std::string foreign_file_;
};

}  // namespace tocsin::agent
