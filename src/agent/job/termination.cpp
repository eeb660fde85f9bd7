#include "agent/job/termination.hpp"

#include "agent/signals.hpp"
#include "board/advice.hpp"

namespace tocsin::agent {
namespace {

// How long a job that has failed for good waits for a silent node, or for a late failure report.
constexpr Duration explanation_timeout = 1s;
// How long a program has, after a death and after MPI_Init, to show that it handles errors. It is
// counted in ticks, so that it stands still while the agent itself gets no core.
constexpr Duration backstop_tick = 100ms;
constexpr int backstop_ticks = 10;
// If no rank has completed MPI_Init this long after a death, the user is told of the death.
constexpr Duration notice_delay = 10s;

}  // namespace

Termination::Termination(const AgentContext& context, const protocol::Recovery& recovery,
                         LocalProcesses& local_processes, FailureAttribution& attribution)
    : context_(context),
      recovery_(recovery),
      local_processes_(local_processes),
      attribution_(attribution),
      abort_grace_(context.loop, local_processes),
      sigterm_grace_(context, local_processes, [this] { attribution_.on_sigterm_grace(); }),
      explanation_timer_(context.loop, [this] { explanation_timed_out_ = true; }),
      backstop_(context.loop, [this] { check_backstop(); }),
      notice_timer_(context.loop, [this] { write_notice(); }) {}

void Termination::advance() {
  if (job_result_) return;
  const StatusFlags flags = attribution_.status_flags();
  if (flags.cut_short() && !cut_short_at_) cut_short_at_ = Clock::now();
  if (!local_processes_.is_terminated()) {
    if (attribution_.has_abort_with_grace()) abort_grace_.start();
  } else if (recovery_.is_final(flags) && !final_flags_) {
    if (explanation_timed_out_ && awaits_sigterm_grace()) return;
    if (explanation_timed_out_) {
      const NodeId origin = *attribution_.abort_origin();
      on_end(flags, context_.node.is_evicted(origin) ? context_.settings.self : origin);
    } else if (!explanation_timer_.running()) {
      // Another node's ranks may need all of their grace, which this node's end would cut short.
      explanation_timer_.start(explanation_timeout +
                               (attribution_.has_abort_with_grace() ? AbortGrace::longest : 0s));
    }
  }
  if (final_flags_) conclude();
}

bool Termination::awaits_sigterm_grace() const {
  return sigterm_grace_.is_running() ||
         (attribution_.has_sigterm_grace() && cut_short_at_ && !has_had_sigint() &&
          Clock::now() - *cut_short_at_ < sigterm_grace_.longest());
}

void Termination::on_end(StatusFlags flags, NodeId reporter) {
  if (final_flags_) return;
  final_flags_ = flags;
  reporter_ = reporter;
  if (const auto victim = recovery_.untold_death()) attribution_.blame_untold_death(*victim);
  explanation_timer_.start(explanation_timeout);
}

void Termination::conclude() {
  auto explanation = attribution_.explanation(*final_flags_);
  if (!explanation && !explanation_timed_out_) return;
  if (!explanation) explanation = {1, attribution_.crash()};
  job_result_ = {explanation->status, std::move(explanation->text), reporter_,
                 recovery_.phase() == protocol::Phase::end};
}

void Termination::on_loss(ProcessId victim) {
  if (first_victim_) return;
  first_victim_ = victim;
  backstop_.start(backstop_tick);
  notice_timer_.start(notice_delay);
}

// A fatal error handler ends the job at the first call that fails. This check covers survivors that
// make no such call, because they are computing or never communicate with the dead rank.
void Termination::check_backstop() {
  const StatusFlags flags = attribution_.status_flags();
  if (flags.has(StatusFlag::handles_errors) || flags.cut_short()) return;
  working_ticks_ = local_processes_.is_any_working() ? working_ticks_ + 1 : 0;
  if (working_ticks_ <= backstop_ticks) return backstop_.start(backstop_tick);
  attribution_.abort({.reason = "its error handler is MPI_ERRORS_ARE_FATAL.\n" +
                                std::string(board::how_to_survive),
                      .victim = first_victim_});
}

// A rank died, and no survivor has called MPI_Init. Other launchers end such a job, but it may only
// be slow to start and could still survive, so the user is just told.
void Termination::write_notice() {
  const StatusFlags flags = attribution_.status_flags();
  if (flags.has(StatusFlag::handles_errors) || flags.cut_short() ||
      recovery_.phase() > protocol::Phase::run)
    return;
  if (!flags.has(StatusFlag::died)) return notice_timer_.start(notice_delay);
  if (context_.first_live_node() != context_.settings.self) return;
  notice_ = attribution_.crash() +
            "\n  The other ranks go on, since they may yet call MPI_Init and handle that. To end "
            "them,\n  interrupt mpiexec.";
}

}  // namespace tocsin::agent
