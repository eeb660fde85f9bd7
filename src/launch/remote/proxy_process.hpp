#pragma once

#include <sys/types.h>

#include <optional>

#include "launch/remote/framing.hpp"
#include "launch/remote/launch_commands.hpp"
#include "launch/remote/pipes.hpp"

namespace tocsin::launch {

// A child process of the launcher: ssh, srun, or the proxy itself if its host is this machine.
// A host in a SharedStep has only a connection.
class ProxyProcess {
 public:
  // Starts the process. Throws Error.
  ProxyProcess(EventLoop& loop, LaunchCommand launch_command,
               const LineFrameReader::Handlers& handlers);
  // For such a host. Until `take_connection`, what is written to it is dropped.
  ProxyProcess(EventLoop& loop, HostIndex host);
  // Kills the process, if it is still running.
  ~ProxyProcess();

  [[nodiscard]] const LaunchCommand& launch_command() const { return launch_command_; }
  [[nodiscard]] pid_t pid() const { return pid_; }  // Zero once it has been reaped.
  [[nodiscard]] bool is_running() const { return pid_ != 0 || shares_step_; }
  [[nodiscard]] bool shares_step() const { return shares_step_; }
  [[nodiscard]] bool has_hung_up() const { return socket_ && reports_->has_ended(); }
  [[nodiscard]] PipeWriter& to_proxy() { return *to_proxy_; }
  [[nodiscard]] PipeReader& reports() { return *reports_; }

  void take_connection(EventLoop& loop, Descriptor socket,
                       const LineFrameReader::Handlers& handlers);
  void kill() const;
  // Delivers the process's remaining output.
  void on_reaped();

 private:
  LaunchCommand launch_command_;
  pid_t pid_ = 0;
  bool shares_step_ = false;  // And has not ended.
  Descriptor socket_;
  std::optional<PipeWriter> to_proxy_;
  std::optional<PipeReader> reports_;
  std::optional<PipeReader> errors_;
};

}  // namespace tocsin::launch
