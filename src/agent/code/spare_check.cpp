#include "agent/code/spare_check.hpp"

#include <utility>

#include "agent/topics.hpp"

namespace tocsin::agent {
namespace {

// A process's files come in several announcements, and hosts may have loaded different builds.
constexpr Duration settling_time = 1s;

}  // namespace

SpareCheck::SpareCheck(const AgentContext& context, Program& program,
                       std::function<void(const std::string&)> on_unfit)
    : context_(context), on_unfit_(std::move(on_unfit)), timer_(context.loop, [this, &program] {
        program.find_foreign_file(std::bind_front(&SpareCheck::on_compared, this));
      }) {}

void SpareCheck::on_code_announced() {
  if (context_.settings.spare_nodes > 0 || context_.settings.newcomer_count > 0)
    timer_.start(settling_time);
}

void SpareCheck::on_files_visible() {
  are_files_visible_ = true;
  report();
}

void SpareCheck::on_compared(std::string foreign_file) {
  const AgentSettings& settings = context_.settings;
  if (!protocol::Placement(shape_of(settings)).has_ranks(settings.self)) {
    foreign_file_ = std::move(foreign_file);
    report();
  } else if (foreign_file.empty()) {
    context_.node.announce({.key = {static_cast<std::uint8_t>(Topic::files_visible)}});
  }
}

void SpareCheck::report() {
  if (!are_files_visible_ || foreign_file_.empty() || !on_unfit_) return;
  std::exchange(on_unfit_, nullptr)(foreign_file_ + " is another build there than the job loaded");
}

}  // namespace tocsin::agent
