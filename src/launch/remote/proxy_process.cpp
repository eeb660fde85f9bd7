#include "launch/remote/proxy_process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "base/pipe.hpp"
#include "launch/files.hpp"

namespace tocsin::launch {
namespace {

[[noreturn]] void become(LaunchCommand::Kind kind, char** arguments) {
  // Only ssh may die with the launcher. Killing srun or a local proxy would kill its nodes.
  if (kind == LaunchCommand::Kind::ssh) ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::setsid();  // Only the launcher should receive the terminal's signals.
  std::signal(SIGPIPE, SIG_DFL);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::execvp(arguments[0], arguments);
  ::_exit(127);
}

}  // namespace

ProxyProcess::ProxyProcess(EventLoop& loop, LaunchCommand launch_command,
                           const LineFrameReader::Handlers& handlers)
    : launch_command_(std::move(launch_command)) {
  launch_command_.command.front() = find_program(launch_command_.command.front());
  std::vector<char*> arguments;
  arguments.reserve(launch_command_.command.size() + 1);
  for (std::string& word : launch_command_.command) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  Pipe to_proxy = make_pipe();
  Pipe reports = make_pipe();
  Pipe errors = make_pipe();
  pid_ = checked(::fork(), "start " + launch_command_.command.front());
  if (pid_ == 0) {
    ::dup2(to_proxy.reading.get(), STDIN_FILENO);
    ::dup2(reports.writing.get(), STDOUT_FILENO);
    ::dup2(errors.writing.get(), STDERR_FILENO);
    become(launch_command_.kind, arguments.data());
  }
  to_proxy_.emplace(loop, std::move(to_proxy.writing));
  // Each pipe gets its own copy of the reader.
  const auto feed = std::bind_front(&LineFrameReader::feed, LineFrameReader(handlers));
  reports_.emplace(loop, std::move(reports.reading), feed);
  errors_.emplace(loop, std::move(errors.reading), feed);
}

ProxyProcess::ProxyProcess(EventLoop& loop, HostIndex host)
    : launch_command_{.kind = LaunchCommand::Kind::srun, .host = host},
      shares_step_(true),
      to_proxy_(std::in_place, loop, Descriptor()),
      reports_(std::in_place, loop, Descriptor(), nullptr),
      errors_(std::in_place, loop, Descriptor(), nullptr) {}

void ProxyProcess::take_connection(EventLoop& loop, Descriptor socket,
                                   const LineFrameReader::Handlers& handlers) {
  socket_ = std::move(socket);
  const auto copy = [&] { return Descriptor(::fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0)); };
  to_proxy_.emplace(loop, copy());
  reports_.emplace(loop, copy(),
                   std::bind_front(&LineFrameReader::feed, LineFrameReader(handlers)));
}

ProxyProcess::~ProxyProcess() {
  kill();
  if (pid_ != 0) ::waitpid(pid_, nullptr, 0);
}

void ProxyProcess::kill() const {
  if (pid_ != 0) ::kill(pid_, SIGKILL);
  if (socket_) ::shutdown(socket_.get(), SHUT_RDWR);
}

void ProxyProcess::on_reaped() {
  pid_ = 0;
  shares_step_ = false;
  socket_.reset();
  to_proxy_->close();
  reports_->finish();
  errors_->finish();
}

}  // namespace tocsin::launch
