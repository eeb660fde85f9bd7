#include "agent/protect/rollback_mark.hpp"

#include "agent/job/wording.hpp"
#include "base/pipe.hpp"

namespace tocsin::agent {
namespace {

void mark(const AgentContext& context, const Resources& resources, std::uint32_t label,
          bool is_explained) {
  const bool is_first = context.first_live_node() == context.settings.self;
  if (!resources.forward_output || !(is_first || context.settings.has_own_output)) return;
  const std::string text =
      fmt::format("rollback to {}; output from there on is repeated",
                  label != 0 ? fmt::format("checkpoint {}", label) : "the start");
  if (!is_first || !is_explained) context.print(text);

  const std::string line = as_message("mpiexec", text);
  Pipe output = make_pipe();
  std::ignore = ::write(output.writing.get(), line.data(), line.size());
  resources.forward_output(std::move(output.reading), make_pipe().reading);
}

}  // namespace

// The first host explains the rollback on standard error.
void mark_rollback(const AgentContext& context, const Resources& resources, std::uint32_t label) {
  mark(context, resources, label, true);
}

void mark_rollback_of_earlier_run(const AgentContext& context, const Resources& resources,
                                  std::uint32_t label) {
  const ProtectSettings& settings = *context.settings.protect;
  if (!settings.was_stopped && (label != 0 || !settings.markers_at_launch.empty()))
    mark(context, resources, label, false);
}

}  // namespace tocsin::agent
