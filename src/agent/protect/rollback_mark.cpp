#include "agent/protect/rollback_mark.hpp"

#include "agent/job/wording.hpp"
#include "base/pipe.hpp"

namespace tocsin::agent {

void mark_rollback(const AgentContext& context, const Resources& resources, std::uint32_t label) {
  const bool is_first = context.first_live_node() == context.settings.self;
  if (!resources.forward_output || !(is_first || context.settings.has_own_output)) return;
  const std::string text =
      fmt::format("rollback to {}; output from there on is repeated",
                  label != 0 ? fmt::format("checkpoint {}", label) : "the start");
  // The first host has explained the rollback on standard error already.
  if (!is_first) context.print(text);

  const std::string line = as_message("mpiexec", text);
  Pipe output = make_pipe();
  std::ignore = ::write(output.writing.get(), line.data(), line.size());
  resources.forward_output(std::move(output.reading), make_pipe().reading);
}

}  // namespace tocsin::agent
