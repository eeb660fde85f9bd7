#include "launch/remote/stdio_relay.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <csignal>

#include "agent/children/process_table.hpp"
#include "agent/signals.hpp"
#include "base/pipe.hpp"
#include "base/signal_name.hpp"
#include "launch/messages.hpp"

namespace tocsin::launch {
namespace {

struct StdioPipes {
  Pipe input = make_pipe();
  Pipe output = make_pipe();
  Pipe errors = make_pipe();
  Pipe completion = make_pipe();  // Carries the child's NodeExit.
};

pid_t start_child(StdioPipes& pipes, const std::function<agent::NodeExit()>& body) {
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
  std::exit(report_errors([&] {
    const agent::NodeExit outcome = body();
    const Bytes report = wire::encode(outcome);
    checked(::write(pipes.completion.writing.get(), report.data(), report.size()), "report");
    return outcome.status;
  }));
}

class StdioRelay {
 public:
  StdioRelay(EventLoop& loop, ControlChannel& control, const std::string& host_name,
             bool takes_input, pid_t child, StdioPipes pipes)
      : control_(control),
        host_name_(host_name),
        takes_input_(takes_input),
        child_(child),
        input_(loop, std::move(pipes.input.writing)),
        output_(loop, std::move(pipes.output.reading),
                std::bind_front(&StdioRelay::pass_on, this, false)),
        errors_(loop, std::move(pipes.errors.reading),
                std::bind_front(&StdioRelay::pass_on, this, true)),
        completion_(loop, std::move(pipes.completion.reading),
                    [this](std::string_view text) { report_ += text; }),
        signals_(agent::watch_signals(loop, [this](int signal) { on_signal(signal); })) {}

  agent::NodeExit run() {
    while (!exit_) {
      while (const std::optional<LauncherMessage> message = control_.next_message())
        handle(*message);
      forward_input();
      const bool must_wait = !control_.is_drained() && !control_.is_launcher_gone();
      output_.pause(must_wait);
      errors_.pause(must_wait);
      control_.run_once();
    }
    agent::end_children();  // The child has already reported any that are stuck.
    for (PipeReader* reader : {&output_, &errors_, &completion_}) reader->finish();
    if (exit_->signal != 0) {
      report_to_launcher(
          fmt::format("tocsin on {} was killed by {}", host_name_, signal_name(exit_->signal)));
    }
    auto outcome = wire::decode<agent::NodeExit>(std::as_bytes(std::span(report_)))
                       .value_or(agent::NodeExit{});
    outcome.status = exit_->as_number();
    return outcome;
  }

 private:
  void handle(const LauncherMessage& message) {
    if (const auto* stop = std::get_if<Stop>(&message))
      ::kill(child_, stop->saves ? agent::save_signal : SIGINT);
    const auto* input = std::get_if<StdinData>(&message);
    if (input == nullptr || !takes_input_) return;
    input_.write(input->text);
    (input->text.empty() ? input_has_ended_ : must_ack_input_) = true;
  }

  void forward_input() {
    if (!input_.is_drained() || input_.is_closed()) return;
    if (std::exchange(must_ack_input_, false)) control_.send(StdinAck{});
    if (input_has_ended_ || control_.has_ended() || !takes_input_) input_.close();
  }

  void pass_on(bool is_error, std::string_view text) {
    if (control_.is_drained() || !control_.is_launcher_gone()) {
      is_dropping_ = false;
      control_.send(OutputData{is_error, std::string(text)});
    } else if (!std::exchange(is_dropping_, true)) {
      report_to_launcher(fmt::format(
          "some output of {} was dropped while the launcher did not answer", host_name_));
    }
  }

  void report_to_launcher(const std::string& text) {
    control_.send(OutputData{true, "mpiexec: " + text + "\n"});
  }

  void on_signal(int signal) {
    if (signal != SIGCHLD && !exit_) ::kill(child_, signal);
    while (const std::optional<agent::ChildChange> change = agent::next_child_change()) {
      if (change->pid == child_) exit_ = change->exit;
    }
  }

  ControlChannel& control_;
  const std::string& host_name_;
  bool takes_input_;
  pid_t child_;
  PipeWriter input_;
  PipeReader output_;
  PipeReader errors_;
  PipeReader completion_;
  IoWatcher signals_;

  bool must_ack_input_ = false;
  bool input_has_ended_ = false;
  bool is_dropping_ = false;
  std::string report_;
  std::optional<agent::ExitStatus> exit_;
};

}  // namespace

agent::NodeExit relay_stdio(EventLoop& loop, ControlChannel& control, const std::string& host_name,
                            bool takes_input, const std::function<agent::NodeExit()>& body,
                            const std::function<void()>& after_fork) {
  agent::adopt_orphans();
  agent::block_signals();
  StdioPipes pipes;
  const pid_t child = start_child(pipes, body);
  after_fork();
  return StdioRelay(loop, control, host_name, takes_input, child, std::move(pipes)).run();
}

}  // namespace tocsin::launch
