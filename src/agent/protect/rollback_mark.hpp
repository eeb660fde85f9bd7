#pragma once

#include <cstdint>

#include "agent/context.hpp"
#include "base/descriptor.hpp"

namespace tocsin::agent {

// Output cannot be taken back, so a line in each stream says that what follows may be a repeat.
class RollbackMark {
 public:
  // Make it before the processes are started, since older pipes are read first.
  RollbackMark(const AgentContext& context, const Resources& resources);

  // `label` is that of the checkpoint.
  [[nodiscard]] static std::string text_for(std::uint32_t label);
  void print(std::uint32_t label) const;
  // The same as a job begins from the checkpoint `stamp`, if an earlier job has run past that.
  void print_for_earlier_run(std::uint64_t stamp) const;

 private:
  void print(std::uint32_t label, bool marks_errors, bool marks_output = true) const;

  const AgentContext& context_;
  bool is_first_;
  Descriptor output_;  // Closed if another node speaks for this one.
};

}  // namespace tocsin::agent
