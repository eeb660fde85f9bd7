#include "agent/code/wrapper_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/command_report.hpp"

namespace tocsin::agent {
namespace {

using Task = store::DiskThread::Context;

constexpr std::size_t unexamined_max = 256;
constexpr Duration look_interval_min = 10ms;
constexpr Duration look_interval_max = 1s;

}  // namespace

WrapperWatch::WrapperWatch(const AgentContext& context, store::DiskThread& thread)
    : context_(context),
      thread_(thread),
      socket_(std::in_place, context.loop, command_report_size_max,
              std::bind_front(&WrapperWatch::on_report, this)),
      look_timer_(context.loop, [this] { look_at_processes(); }) {}

std::string WrapperWatch::variable() const {
  return fmt::format("{}={}", command_socket_variable, socket_ ? socket_->name() : "");
}

void WrapperWatch::stop() {
  socket_.reset();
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
                   if (!evidence->found) evidence->found = OpaqueWrapper{command.words.front()};
                   evidence->unexamined.insert(command);
                   if (evidence->unexamined.size() == unexamined_max) evidence->examine_commands();
                   task.post([this] {
                     last_opaque_command_ = Clock::now();
                     look_at_processes_soon();
                   });
                 });
}

void WrapperWatch::Evidence::examine_commands() {
  for (const ExecutedCommand& command : std::exchange(unexamined, {})) {
    std::string program = command.find_mpi_program();
    if (!program.empty()) found = OpaqueWrapper{command.words.front(), std::move(program)};
  }
}

void WrapperWatch::look_at_processes_soon() {
  if (!socket_) return;
  const Duration age = Clock::now() - last_opaque_command_;
  look_timer_.start(std::clamp(age / 8, look_interval_min, look_interval_max));
}

void WrapperWatch::look_at_processes() {
  thread_.submit("look at the ranks' processes", [this, evidence = evidence_](const Task& task) {
    if (!evidence->found || !evidence->found->program.empty()) return;
    const std::string program = evidence->found->program = find_running_program_without_job();
    task.post([this, program] {
      if (program.empty()) return look_at_processes_soon();
      context_.log.record({"unjoined_program", program + " runs without the job's variables", {}});
    });
  });
}

void WrapperWatch::find(std::function<void(const std::optional<OpaqueWrapper>&)> on_result) {
  if (socket_) socket_->receive();
  thread_.submit("look for a wrapper",
                 [evidence = evidence_, on_result = std::move(on_result)](const Task& task) {
                   evidence->examine_commands();
                   task.post(std::bind_front(on_result, evidence->found));
                 });
}

}  // namespace tocsin::agent
