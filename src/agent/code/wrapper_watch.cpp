#include "agent/code/wrapper_watch.hpp"

#include <fmt/format.h>
#include <sys/inotify.h>

#include <algorithm>
#include <array>
#include <climits>
#include <sstream>

#include "base/command_report.hpp"
#include "base/lone_program_report.hpp"

namespace tocsin::agent {
namespace {

using Task = store::DiskThread::Context;

constexpr std::size_t unexamined_max = 256;
constexpr Duration look_interval_min = 2ms;
constexpr Duration look_interval_max = 1s;
// The kernel opens this whenever it starts a dynamically linked program.
constexpr const char* dynamic_linker = "/lib64/ld-linux-x86-64.so.2";

}  // namespace

WrapperWatch::WrapperWatch(const AgentContext& context, store::DiskThread& thread)
    : context_(context),
      thread_(thread),
      socket_(std::in_place, context.loop, command_report_size_max,
              std::bind_front(&WrapperWatch::on_report, this)),
      lone_programs_(
          std::in_place, context.loop, PATH_MAX,
          [this](std::string_view program) { lone_program_ = program; },
          lone_program_socket_name(::getpid())),
      look_timer_(context.loop, [this] { look_at_processes(); }) {}

std::string WrapperWatch::variable() const {
  return fmt::format("{}={}", command_socket_variable, socket_ ? socket_->name() : "");
}

void WrapperWatch::stop() {
  socket_.reset();
  lone_programs_.reset();
  program_starts_ = {};
  look_timer_.stop();
}

void WrapperWatch::on_report(std::string_view report) {
  std::istringstream texts{std::string(report)};
  ExecutedCommand command;
  std::getline(texts, command.folder, '\0');
  std::getline(texts, command.search_path, '\0');
  for (std::string word; std::getline(texts, word, '\0');) command.words.push_back(word);
  if (!command.words.empty()) add(std::move(command));
}

void WrapperWatch::add(ExecutedCommand command) {
  thread_.submit("look at a command",
                 [this, evidence = evidence_, command = std::move(command)](const Task& task) {
                   if (!command.is_opaque()) return;
                   if (!evidence->found) {
                     evidence->found = OpaqueWrapper{command.words.front()};
                     watch_program_starts(task);
                   }
                   evidence->unexamined.insert(command);
                   if (evidence->unexamined.size() == unexamined_max) evidence->examine_commands();
                   task.post([this] { on_program_start(); });
                 });
}

void WrapperWatch::watch_program_starts(const Task& task) {
  const auto events = std::make_shared<Descriptor>(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (::inotify_add_watch(events->get(), dynamic_linker, IN_OPEN) < 0) return;
  task.post([this, events] {
    if (!socket_) return;
    program_starts_ = IoWatcher(context_.loop, std::move(*events), EPOLLIN, [this](std::uint32_t) {
      std::array<std::byte, 4096> unread{};
      std::ignore = ::read(program_starts_.get(), unread.data(), unread.size());
      program_starts_.set_events(0);  // Until the next look is over.
      on_program_start();
    });
  });
}

void WrapperWatch::on_program_start() {
  last_program_start_ = Clock::now();
  look_at_processes_soon();
}

void WrapperWatch::Evidence::examine_commands() {
  for (const ExecutedCommand& command : std::exchange(unexamined, {})) {
    std::string program = command.find_mpi_program();
    if (!program.empty()) found = OpaqueWrapper{command.words.front(), std::move(program)};
  }
}

void WrapperWatch::look_at_processes_soon() {
  if (!socket_) return;
  const Duration age = Clock::now() - last_program_start_;
  look_timer_.start(std::clamp(age / 8, look_interval_min, look_interval_max));
}

void WrapperWatch::look_at_processes() {
  thread_.submit("look at the ranks' processes", [this, evidence = evidence_](const Task& task) {
    if (!evidence->found || !evidence->found->program.empty()) return;
    const std::string program = evidence->found->program = find_running_program_without_job();
    task.post([this, program] {
      if (program_starts_.get() >= 0) program_starts_.set_events(EPOLLIN);
      if (program.empty()) return look_at_processes_soon();
      context_.log.record({"unjoined_program", program + " runs without the job's variables", {}});
    });
  });
}

void WrapperWatch::find(std::function<void(const std::optional<OpaqueWrapper>&)> on_result) {
  if (socket_) socket_->receive();
  if (lone_programs_) lone_programs_->receive();
  thread_.submit("look for a wrapper", [evidence = evidence_, lone_program = lone_program_,
                                        on_result = std::move(on_result)](const Task& task) {
    evidence->examine_commands();
    if (evidence->found && evidence->found->program.empty())
      evidence->found->program = lone_program;
    task.post(std::bind_front(on_result, evidence->found));
  });
}

}  // namespace tocsin::agent
