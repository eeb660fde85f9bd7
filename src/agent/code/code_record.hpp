#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "agent/context.hpp"
#include "snapshot/files/messages.hpp"
#include "store/disk_thread.hpp"

namespace tocsin::agent {

// Notes in the checkpoint folder which programs and scripts the job has run, each path in a file of
// its own. A later run looks in those for the variables that it has changed
// (launch/named_variables.hpp). Other notes list the variables that its data files refer to.
class CodeRecord {
 public:
  static constexpr std::string_view prefix = ".tocsin-code.";
  static constexpr std::string_view variables_prefix = ".tocsin-referred.";

  explicit CodeRecord(const AgentContext& context) : context_(context) {}

  void add(const snapshot::files::CodeUsed& used);
  // Returns whether all are on disk. It blocks.
  [[nodiscard]] bool sync() const;

 private:
  const AgentContext& context_;
  std::set<snapshot::files::CodeUsed> unsaved_;
  std::optional<store::DiskThread> thread_;
};

}  // namespace tocsin::agent
