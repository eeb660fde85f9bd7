#include "agent/protect/kept_bytes.hpp"

#include <fmt/format.h>

#include <ranges>

namespace tocsin::agent {
namespace {

std::string message_for(const snapshot::files::Kept& kept) {
  constexpr std::size_t printed_max = 10;
  std::string text = kept.is_at_end ? "these bytes have been kept for you to look at"
                                    : "these bytes are kept until the job has written them again";
  for (const snapshot::files::KeptFile& file : kept.files | std::views::take(printed_max))
    text += "\n  " + file.description;
  if (kept.files.size() > printed_max)
    text += fmt::format("\n  That folder has {} more.", kept.files.size() - printed_max);
  return text;
}

}  // namespace

void report_kept(const AgentContext& context, const snapshot::files::Kept& kept) {
  if (kept.files.empty()) return;
  for (const snapshot::files::KeptFile& file : kept.files) {
    context.log.record({"kept",
                        file.description,
                        {{"path", file.path},
                         {"place", file.place},
                         {"bytes", static_cast<std::int64_t>(file.size)},
                         {"state", kept.is_at_end ? "left" : "pending"}}});
  }
  context.print(message_for(kept));
}

void print_kept(const snapshot::files::Kept& kept) {
  if (!kept.files.empty()) fmt::print(stderr, "mpiexec: {}\n", message_for(kept));
}

}  // namespace tocsin::agent
