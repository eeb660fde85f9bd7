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
  // The arguments must outlive this. `words` is the launcher's command line. The job has been
  // resumed without the `absent` hosts.
  LateHosts(ProxySet& proxies, const RunOptions& options, Words words, const JobSpec& job_spec,
            const std::vector<std::string>& absent, std::function<Go()> make_go);

  // Takes whatever step has become possible. Call it after each batch of events.
  void advance();

  // No host that answers is in the job, and so many have looked for it that it may be taken to have
  // ended. The folder's locks still decide that.
  [[nodiscard]] bool is_job_gone() const { return is_job_gone_; }
  // The hosts that --readmit has in the job, or would bring in.
  [[nodiscard]] std::vector<std::string> wanted_hosts() const;
  // Whether nodes of the job may be running there, for all that the host has reported.
  [[nodiscard]] bool may_be_in_job(const std::string& name) const;

 private:
  // A `tocsin join` command.
  struct Client {
    IoWatcher socket;
    std::string host;  // Empty until its request has been read.
    bool is_served = false;
  };
  struct Login {
    enum class Stage { due, starting, running, over };
    Stage stage = Stage::running;
    Instant since = Clock::now();  // For `due`, when to start.
    Duration delay{};              // Before the last try.
    std::string last_refusal;
    // The host has left on SIGTERM. It is only probed, until it goes down or this time has come.
    std::optional<Instant> watched_until;
    Instant next_probe;
    Instant joining_until;   // Its nodes may have yet to show in the job.
    bool is_listed = false;  // The job has been resumed without it.
    bool may_be_in_job = true;
    bool has_found_no_job = false;
  };

  [[nodiscard]] bool has_job_gone() const;
  void accept();
  void on_request(Client& client);
  void serve(Client& client);
  void start(const std::string& name, Login& login);
  void probe_if_silent(HostIndex index, Login& login);
  void on_exit(const ProxySet::Host& host, Login& login);
  void fail_clients_of(const std::string& name, const std::string& reason);
  // The number of hosts, if none has that name.
  [[nodiscard]] HostIndex index_of_host(const std::string& name) const;

  ProxySet& proxies_;
  const RunOptions& options_;
  Words words_;
  const JobSpec& job_spec_;
  std::function<Go()> make_go_;
  bool is_job_gone_ = false;
  IoWatcher listener_;
  std::list<Client> clients_;
  std::map<std::string, Login> logins_;  // By host.
  Timer pause_;  // The launcher's loop turns for every piece of output, which is too often to look
                 // at all hosts.
};

}  // namespace tocsin::launch
