#include "launch/remote/stdio_relay.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <csignal>

#include "agent/children/process_table.hpp"
#include "agent/signals.hpp"
#include "base/pipe.hpp"
#include "base/signal_name.hpp"
#include "launch/messages.hpp"

namespace tocsin::launch {
namespace {

// While the launcher is silent, ranks do not wait for it. This much of their output does.
constexpr std::size_t backlog_max = 16 << 20;
constexpr Duration tick_interval = 1s;

struct StdioPipes {
  Pipe input = make_pipe();
  Pipe output = make_pipe();
  Pipe errors = make_pipe();
  Pipe completion = make_pipe();  // Carries the child's NodeExit.
  std::pair<agent::FlushSocket, agent::FlushSocket> flushes = agent::FlushSocket::make_pair();
  std::pair<agent::FlushSocket, agent::FlushSocket> seats = agent::FlushSocket::make_pair();
  Descriptor input_cut{checked(::eventfd(0, EFD_CLOEXEC), "make an eventfd")};
  Descriptor input_silence{checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")};
};

pid_t start_child(StdioPipes& pipes, const RelayedBody& body) {
  const pid_t parent = ::getpid();
  const pid_t child = checked(::fork(), "start a node");
  if (child != 0) return child;

  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(EXIT_FAILURE);
  ::dup2(pipes.input.reading.get(), STDIN_FILENO);
  ::dup2(pipes.output.writing.get(), STDOUT_FILENO);
  ::dup2(pipes.errors.writing.get(), STDERR_FILENO);
  pipes.input = {};
  pipes.output = {};
  pipes.errors = {};
  pipes.flushes.second = {};
  pipes.seats.second = {};
  // An agent must not wait for a proxy that is stopped. Each other host reports the same.
  ::fcntl(pipes.seats.first.descriptor(), F_SETFL, O_NONBLOCK);
  std::exit(report_errors([&] {
    const agent::NodeExit outcome =
        body({std::move(pipes.flushes.first), std::move(pipes.input_cut),
              std::move(pipes.input_silence), std::move(pipes.seats.first)});
    const Bytes report = wire::encode(outcome);
    checked(::write(pipes.completion.writing.get(), report.data(), report.size()), "report");
    return outcome.status;
  }));
}

class StdioRelay {
 public:
  StdioRelay(EventLoop& loop, ControlChannel& control, const RelaySettings& settings, pid_t child,
             StdioPipes pipes)
      : control_(control),
        settings_(settings),
        child_(child),
        input_(loop, std::move(pipes.input.writing)),
        input_cut_(std::move(pipes.input_cut)),
        input_silence_(std::move(pipes.input_silence)),
        output_(loop, std::move(pipes.output.reading),
                std::bind_front(&StdioRelay::pass_on, this, false)),
        errors_(loop, std::move(pipes.errors.reading),
                std::bind_front(&StdioRelay::pass_on, this, true)),
        completion_(loop, std::move(pipes.completion.reading),
                    [this](std::string_view text) { report_ += text; }),
        flushes_(std::move(pipes.flushes.second)),
        flush_watch_(loop, flushes_.descriptor(), EPOLLIN, [this](std::uint32_t) { on_flush(); }),
        seats_(std::move(pipes.seats.second)),
        seat_watch_(loop, seats_.descriptor(), EPOLLIN, [this](std::uint32_t) { on_seat(); }),
        signals_(agent::watch_signals(loop, [this](int signal) { on_signal(signal); })),
        program_signals_(agent::watch_program_signals(
            loop,
            [this](int signal, bool) {
              if (!exit_) agent::relay_program_signal(child_, signal);
            },
            /*is_for_every_kind=*/true)),
        ticker_(loop, [this] { tick(); }) {}

  int run() {
    ticker_.start(tick_interval);
    while (!exit_) {
      while (const std::optional<LauncherMessage> message = control_.next_message())
        handle(*message);
      forward_input();
      answer_flush();
      const bool must_wait = !control_.is_drained() && !control_.is_launcher_gone();
      output_.pause(must_wait);
      errors_.pause(must_wait);
      control_.run_once();
    }
    agent::end_children();  // The child has already reported any that are stuck.
    for (PipeReader* reader : {&output_, &errors_, &completion_}) reader->finish();
    if (exit_->signal != 0) {
      report_to_launcher(fmt::format("tocsin on {} was killed by {}", settings_.host_name,
                                     signal_name(exit_->signal)));
    }
    auto outcome = wire::decode<agent::NodeExit>(std::as_bytes(std::span(report_)))
                       .value_or(agent::NodeExit{});
    outcome.status = exit_->as_number();
    flush_watch_.reset();
    using enum agent::NodeExit::Cause;
    if (outcome.cause == notice && !is_stopped_) on_notice();
    control_.send(Ended{outcome, has_dropped_ || settings_.has_lost_output});
    // If the launcher has been lost, so has the rest of the input.
    if (!input_has_ended_ && outcome.status == EXIT_FAILURE && outcome.job_is_over)
      outcome.cause = agent::NodeExit::Cause::outage;
    if (settings_.on_unheard_end &&
        (control_.await_release(Duration()) || settings_.on_unheard_end(outcome)))
      return outcome.status;
    const bool has_output_left = arrived_count_ < sent_count_;
    const bool is_heard =
        control_.await_release(has_output_left ? settings_.output_patience : Duration());
    if (has_notice_ && (is_heard || (outcome.is_final && outcome.cause == other)))
      settings_.boot->remove_record();
    if (is_heard) return outcome.status;
    if (outcome.cause == preempted) return EXIT_FAILURE;  // Its status would end the run.
    if (outcome.status == EXIT_SUCCESS && outcome.is_final) return unheard_success_status;
    return outcome.status == unheard_success_status ? EXIT_FAILURE : outcome.status;
  }

 private:
  void handle(const LauncherMessage& message) {
    if (const auto* stop = std::get_if<Stop>(&message)) {
      is_stopped_ = true;
      ::kill(child_, stop->saves ? agent::save_signal : SIGINT);
    }
    if (const auto* signal = std::get_if<ProgramSignal>(&message)) ::kill(child_, signal->number);
    has_had_farewell_ |= std::holds_alternative<Farewell>(message);
    if (const auto* ack = std::get_if<FlushAck>(&message)) {
      arrived_count_ = ack->number;
      reply_ = ack->reply;
    }
    const auto* input = std::get_if<StdinData>(&message);
    if (input == nullptr) return;
    is_input_cut_ |= input->is_cut;
    input_.write(input->text);
    (input->text.empty() ? input_has_ended_ : must_ack_input_) = true;
  }

  void tick() {
    const bool is_silent = control_.is_launcher_gone() && !input_has_ended_ && !input_.is_closed();
    eventfd_t unused = 0;
    is_silent ? ::eventfd_write(input_silence_.get(), 1)
              : ::eventfd_read(input_silence_.get(), &unused);
    if (!input_.is_closed()) ticker_.start(tick_interval);
  }

  void forward_input() {
    if (!input_.is_drained() || input_.is_closed()) return;
    if (std::exchange(must_ack_input_, false)) control_.send(StdinAck{});
    if (!input_has_ended_ && !control_.has_ended()) return;
    if (is_input_cut_ || !input_has_ended_) ::eventfd_write(input_cut_.get(), 1);
    input_.close();
  }

  void pass_on(bool is_error, std::string_view text) {
    if (control_.backlog_size() < backlog_max || !control_.is_launcher_gone()) {
      is_dropping_ = false;
      ++sent_count_;
      control_.send(OutputData{is_error, std::string(text)});
    } else if (!std::exchange(is_dropping_, true)) {
      has_dropped_ = true;
      report_to_launcher(fmt::format(
          "some output of {} was dropped while the launcher did not answer", settings_.host_name));
    }
  }

  void on_flush() {
    const auto request = flushes_.receive<agent::FlushRequest>();
    if (!request) return flush_watch_.reset();
    has_gap_ = request->has_gap;
    is_tentative_ = request->is_tentative;
    output_.catch_up();
    errors_.catch_up();
    awaited_count_ = sent_count_;
    if (std::exchange(asked_count_, sent_count_) != sent_count_)
      control_.send(Flush{sent_count_, *request});
  }

  void answer_flush() {
    if (!awaited_count_) return;
    const bool has_arrived = arrived_count_ >= *awaited_count_;
    if (!has_arrived && !control_.is_launcher_gone()) return;
    reply_.is_unconfirmed = !has_arrived || has_dropped_;
    const bool may_withhold = is_tentative_ && !has_had_farewell_;
    const bool is_unsent = (reply_.is_unconfirmed && !may_withhold) || has_gap_;
    if (std::exchange(was_unsent_, is_unsent) != is_unsent && settings_.on_unsent_output)
      settings_.on_unsent_output(is_unsent);
    // The gap is noted, and no checkpoint is to be withheld for lines that nobody awaits.
    if (is_tentative_ && has_had_farewell_) reply_.is_unconfirmed = false;
    flushes_.send(reply_);
    awaited_count_.reset();
  }

  void report_to_launcher(const std::string& text) {
    control_.send(OutputData{true, "mpiexec: " + text + "\n"});
  }

  void on_seat() {
    const auto change = seats_.receive<agent::SeatChange>();
    change ? control_.send(*change) : seat_watch_.reset();
  }

  void on_notice() {
    if (settings_.boot == nullptr || std::exchange(has_notice_, true)) return;
    settings_.boot->record_notice();
    control_.send(Notice{settings_.boot->id()});
  }

  void on_signal(int signal) {
    if (signal != SIGCHLD && !exit_) agent::pass_on_signal(child_, signal);
    if (signal == SIGTERM) on_notice();
    while (const std::optional<agent::ChildChange> change = agent::next_child_change()) {
      if (change->pid == child_) exit_ = change->exit;
    }
  }

  ControlChannel& control_;
  const RelaySettings& settings_;
  pid_t child_;
  PipeWriter input_;
  Descriptor input_cut_;
  Descriptor input_silence_;
  PipeReader output_;
  PipeReader errors_;
  PipeReader completion_;
  agent::FlushSocket flushes_;
  IoWatcher flush_watch_;
  agent::FlushSocket seats_;
  IoWatcher seat_watch_;
  IoWatcher signals_;
  IoWatcher program_signals_;
  Timer ticker_;

  // These count pieces of output.
  std::uint64_t sent_count_ = 0;
  std::uint64_t asked_count_ = 0;
  std::uint64_t arrived_count_ = 0;
  std::optional<std::uint64_t> awaited_count_;  // By the flush that has no answer yet.
  agent::FlushReply reply_;                     // The launcher's latest.

  bool must_ack_input_ = false;
  bool input_has_ended_ = false;
  bool is_input_cut_ = false;
  bool is_dropping_ = false;
  bool has_dropped_ = false;
  bool has_gap_ = false;  // See FlushRequest, for the next too.
  bool is_tentative_ = false;
  bool has_had_farewell_ = false;
  bool has_notice_ = false;
  bool is_stopped_ = false;  // By the launcher.
  bool was_unsent_ = false;
  std::string report_;
  std::optional<agent::ExitStatus> exit_;
};

}  // namespace

int relay_stdio(EventLoop& loop, ControlChannel& control, const RelaySettings& settings,
                const RelayedBody& body, const std::function<void()>& after_fork) {
  agent::adopt_orphans();
  agent::block_signals();
  StdioPipes pipes;
  const pid_t child = start_child(pipes, body);
  after_fork();
  StdioRelay relay(loop, control, settings, child, std::move(pipes));
  return relay.run();
}

}  // namespace tocsin::launch
