// One srun for many hosts, for a site whose SrunPortRange has too few ports for one each.
//
// srun's streams cannot carry such a job: one broken connection loses that host's output unnoticed,
// and one silent host stops the input of all. So each proxy connects to the launcher by itself, on
// the path that its node takes to srun, and the connection then stands for a login as by ssh.
//
//   launcher, through srun    "PORT SECRET\n"                 "INDEX\n"  JobSpec ...
//   proxy, on its connection                   "SECRET NODE"
#pragma once

#include <list>

#include "launch/remote/proxy_process.hpp"

namespace tocsin::launch {

// On a proxy's command line, in place of its host's index.
inline constexpr const char* shared_step_word = "shared";

// Whether enough of `ports` are free on this machine.
[[nodiscard]] bool has_ports_for_sruns(const SrunPorts& ports, std::size_t srun_count);

// The launcher's side.
class SharedStep {
 public:
  using OnConnection = std::function<void(HostIndex host, Descriptor socket)>;

  // Starts srun. Throws Error.
  SharedStep(EventLoop& loop, const LaunchCommand& command,
             const LineFrameReader::Handlers& handlers, OnConnection on_connection);

  [[nodiscard]] ProxyProcess& srun() { return srun_; }
  [[nodiscard]] bool is_running() const { return srun_.is_running(); }
  [[nodiscard]] bool has_had_no_call() const {
    return awaited_.size() == srun_.launch_command().hosts_by_node.size();
  }
  void stop_listening();

 private:
  void accept();
  void identify(IoWatcher& caller);

  EventLoop& loop_;
  OnConnection on_connection_;
  std::map<std::string, HostIndex> awaited_;  // By Slurm's name.
  std::string secret_;
  agent::NodeAddress address_;
  IoWatcher listener_;  // Has its port before srun can take that.
  std::list<IoWatcher> callers_;
  ProxyProcess srun_;
};

// The proxy's side. Puts the connection in place of the standard input and output, and returns the
// host's index. Throws Error.
[[nodiscard]] std::string connect_to_shared_step_launcher();

}  // namespace tocsin::launch
