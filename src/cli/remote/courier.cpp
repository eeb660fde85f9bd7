#include "cli/remote/courier.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/pipe.hpp"
#include "cli/files.hpp"

namespace tocsin::cli {
namespace {

[[noreturn]] void become(Route::Kind kind, char** arguments) {
  // Only ssh can go with us: the end of srun, or of a deputy, would be the end of their nodes.
  if (kind == Route::Kind::ssh) ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::setsid();  // The terminal's signals are for us to interpret.
  std::signal(SIGPIPE, SIG_DFL);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::execvp(arguments[0], arguments);
  ::_exit(127);
}

}  // namespace

Courier::Courier(EventLoop& loop, Route route, const FrameReader::Handlers& handlers)
    : route_(std::move(route)), report_reader_(handlers), error_reader_(handlers) {
  route_.command.front() = find_program(route_.command.front());
  std::vector<char*> arguments;
  arguments.reserve(route_.command.size() + 1);
  for (std::string& word : route_.command) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  Pipe orders = make_pipe();
  Pipe reports = make_pipe();
  Pipe errors = make_pipe();
  pid_ = checked(::fork(), "start " + route_.command.front());
  if (pid_ == 0) {
    ::dup2(orders.reading.get(), STDIN_FILENO);
    ::dup2(reports.writing.get(), STDOUT_FILENO);
    ::dup2(errors.writing.get(), STDERR_FILENO);
    become(route_.kind, arguments.data());
  }
  orders_.emplace(loop, std::move(orders.writing));
  reports_.emplace(loop, std::move(reports.reading),
                   std::bind_front(&FrameReader::feed, &report_reader_));
  errors_.emplace(loop, std::move(errors.reading),
                  std::bind_front(&FrameReader::feed, &error_reader_));
}

Courier::~Courier() {
  kill();
  if (pid_ != 0) ::waitpid(pid_, nullptr, 0);
}

void Courier::kill() const {
  if (pid_ != 0) ::kill(pid_, SIGKILL);
}

void Courier::on_reaped() {
  pid_ = 0;
  orders_->close();
  reports_->finish();
  errors_->finish();
}

}  // namespace tocsin::cli
