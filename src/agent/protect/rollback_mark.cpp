#include "agent/protect/rollback_mark.hpp"

#include "agent/job/wording.hpp"
#include "agent/protect/stamps.hpp"
#include "base/pipe.hpp"

namespace tocsin::agent {

RollbackMark::RollbackMark(const AgentContext& context, const Resources& resources)
    : context_(context), is_first_(context.first_live_node() == context.settings.self) {
  if (!resources.forward_output || !(is_first_ || context.settings.has_own_output)) return;
  Pipe output = make_pipe();
  resources.forward_output(std::move(output.reading), make_pipe().reading, std::nullopt, 0);
  output_ = std::move(output.writing);
}

// The first host explains the rollback on standard error.
void RollbackMark::print(std::uint32_t label) const { print(label, !is_first_); }

void RollbackMark::print_for_earlier_run(std::uint64_t stamp) const {
  const ProtectSettings& settings = *context_.settings.protect;
  const std::set<std::uint64_t>& saved = settings.journal_state.versions;
  const bool has_stopped_there = settings.was_stopped && saved.upper_bound(stamp) == saved.end();
  if (!has_stopped_there && (stamp != 0 || !settings.markers_at_launch.empty()))
    print(label_of(stamp), true, stamp != settings.replayed_until);
}

std::string RollbackMark::text_for(std::uint32_t label) {
  return fmt::format("rollback to {}; output from there on is repeated",
                     label != 0 ? fmt::format("checkpoint {}", label) : "the start");
}

void RollbackMark::print(std::uint32_t label, bool marks_errors, bool marks_output) const {
  if (!output_) return;
  if (marks_errors) context_.print(text_for(label));
  const std::string line = as_message("mpiexec", text_for(label));
  if (marks_output) std::ignore = ::write(output_.get(), line.data(), line.size());
}

}  // namespace tocsin::agent
