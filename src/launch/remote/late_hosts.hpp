#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "launch/remote/host_table.hpp"
#include "launch/remote/proxy_set.hpp"

namespace tocsin::launch {

// Tells the table of hosts what their logins report while the job runs, and starts those that it
// finds due: the ones that `tocsin join` names, and under --readmit the ones that were lost. Their
// nodes then ask the job for seats, as with `mpiexec --join`.
class LateHosts {
 public:
  // The arguments must outlive this. `words` is the launcher's command line.
  LateHosts(ProxySet& proxies, HostTable& table, const RunOptions& options, Words words,
            const JobSpec& job_spec, std::function<Go()> make_go);

  // Takes whatever step has become possible. Call it after each batch of events.
  void advance();
  // Only brings the table up to date.
  void take_reports();
  // See HostTable::has_job_gone.
  [[nodiscard]] bool is_job_gone() const { return is_job_gone_; }

 private:
  // A `tocsin join` command.
  struct Client {
    IoWatcher socket;
    std::string host;  // Empty until its request has been read.
    bool is_served = false;
  };

  void accept();
  void on_request(Client& client);
  void serve(Client& client);
  [[nodiscard]] bool can_resume() const {
    return options_.job.protect && options_.job.protect->launcher_resumes;
  }
  [[nodiscard]] bool may_start(HostIndex index) const;
  void start(const std::string& name);
  void probe_if_silent(const std::string& name);
  void on_login_ended(const ProxySet::Host& host);
  // The number of hosts, if none has that name.
  [[nodiscard]] HostIndex index_of_host(const std::string& name) const;

  ProxySet& proxies_;
  HostTable& table_;
  const RunOptions& options_;
  Words words_;
  const JobSpec& job_spec_;
  std::function<Go()> make_go_;
  bool is_job_gone_ = false;
  std::size_t seat_changes_ = 0;  // Those that the table has been told of.
  IoWatcher listener_;
  std::list<Client> clients_;
  std::map<std::string, Instant> next_probes_;        // By host.
  std::map<std::string, std::string> last_refusals_;  // By host.
  Timer pause_;  // The launcher's loop turns for every piece of output, which is too often to look
                 // at all hosts.
};

}  // namespace tocsin::launch
