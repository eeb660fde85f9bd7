#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "launch/remote/proxy_set.hpp"

namespace tocsin::launch {

// Starts hosts while the job runs: those that `tocsin join` names, and under --readmit those that
// were lost. Their nodes then ask the job for seats, as with `mpiexec --join`.
class LateHosts {
 public:
  // The arguments must outlive this. `words` is the launcher's command line.
  LateHosts(ProxySet& proxies, const RunOptions& options, Words words, const JobSpec& job_spec,
            std::function<Go()> make_go);

  // Takes whatever step has become possible. Call it after each batch of events.
  void advance();

 private:
  // A `tocsin join` command.
  struct Client {
    IoWatcher socket;
    std::string host;  // Empty until its request has been read.
  };
  struct Login {
    enum class Stage { due, starting, running, over };
    Stage stage = Stage::running;
    Instant since = Clock::now();  // For `due`, when to start.
    Duration delay{};              // Before the last try.
    std::string last_refusal;
  };

  void accept();
  void on_request(Client& client);
  void start(const std::string& name, Login& login);
  void on_exit(const ProxySet::Host& host, Login& login);
  void fail_clients_of(const std::string& name, const std::string& reason);
  // The number of hosts, if none has that name.
  [[nodiscard]] HostIndex index_of_host(const std::string& name) const;

  ProxySet& proxies_;
  const RunOptions& options_;
  Words words_;
  const JobSpec& job_spec_;
  std::function<Go()> make_go_;
  IoWatcher listener_;
  std::list<Client> clients_;
  std::map<std::string, Login> logins_;  // By host.
  Timer pause_;  // The launcher's loop turns for every piece of output, which is too often to look
                 // at all hosts.
};

}  // namespace tocsin::launch
