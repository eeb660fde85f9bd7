#include "launch/remote/late_hosts.hpp"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/error.hpp"
#include "launch/remote/join_socket.hpp"

namespace tocsin::launch {
namespace {

constexpr Duration check_interval = 100ms;
constexpr Duration probe_interval = 4s;  // No host reboots between two.
constexpr Duration retry_delay_min = 1s;
// A host that does not answer costs the job nothing, so it is tried often.
constexpr Duration login_delay_max = 8s;
// One that joins and is soon lost again costs two rollbacks each time.
constexpr Duration short_stay = 30s;
constexpr Duration readmission_delay_max = 1h;

}  // namespace

LateHosts::LateHosts(ProxySet& proxies, const RunOptions& options, Words words,
                     const JobSpec& job_spec, const std::vector<std::string>& absent,
                     std::function<Go()> make_go)
    : proxies_(proxies),
      options_(options),
      words_(words),
      job_spec_(job_spec),
      make_go_(std::move(make_go)),
      pause_(proxies.loop(), [] {}) {
  if (Descriptor socket = listen_for_joins(job_spec.job))
    listener_ =
        IoWatcher(proxies.loop(), std::move(socket), EPOLLIN, [this](std::uint32_t) { accept(); });
  if (!options.readmits) return;
  for (const ProxySet::Host& host : proxies.hosts()) logins_.try_emplace(host.name);
  for (const std::string& name : absent)
    logins_[name] = {.stage = Login::Stage::due, .is_listed = true, .may_be_in_job = false};
}

std::vector<std::string> LateHosts::wanted_hosts() const {
  if (!options_.readmits) return options_.hosts;
  std::vector<std::string> names;
  for (const auto& [name, login] : logins_) {
    if (login.stage != Login::Stage::over && !login.watched_until) names.push_back(name);
  }
  return names;
}

bool LateHosts::may_be_in_job(const std::string& name) const {
  return logins_.contains(name) && logins_.at(name).may_be_in_job &&
         !proxies_.hosts()[index_of_host(name)].exit;
}

bool LateHosts::has_job_gone() const {
  // A host that has joined stays for longer than this, and one that is up is heard sooner.
  const Duration patience = 2 * options_.job.pause_tolerance + 2s + 100ms * std::ssize(logins_);
  std::size_t outside = 0;
  bool is_any_silent = false;
  for (const auto& [name, login] : logins_) {
    const HostIndex index = index_of_host(name);
    const bool is_running = login.stage == Login::Stage::running;
    if (login.has_found_no_job && (!is_running || Clock::now() - login.since < patience)) {
      ++outside;
    } else if (is_running) {
      if (Clock::now() - proxies_.hosts()[index].last_heard < patience) return false;
      is_any_silent = true;
    }
  }
  return !is_any_silent || 2 * outside > wanted_hosts().size();
}

void LateHosts::accept() {
  Descriptor socket = accept_join_client(listener_.get());
  if (!socket) return;
  Client& client = clients_.emplace_back();
  client.socket = IoWatcher(proxies_.loop(), std::move(socket), EPOLLIN,
                            [this, &client](std::uint32_t) { on_request(client); });
}

void LateHosts::on_request(Client& client) {
  client.host = receive_text(client.socket.get());
  client.host.empty() ? client.socket.reset() : serve(client);
}

// The client has seen that no node of the host is in the job. Its old login may not have noticed.
// But a new login may be about to get its seats, and the client then goes away by itself.
void LateHosts::serve(Client& client) {
  Login& login = logins_[client.host];
  if (login.stage == Login::Stage::running && Clock::now() < login.joining_until) return;
  client.is_served = true;
  if (login.stage == Login::Stage::starting) return;
  login = {.stage = Login::Stage::due, .may_be_in_job = false};
  if (const HostIndex index = index_of_host(client.host); index < proxies_.hosts().size())
    proxies_.disconnect(index);
}

void LateHosts::advance() {
  using enum Login::Stage;
  std::erase_if(clients_, [](const Client& client) { return !client.socket; });
  if (logins_.empty() || pause_.running()) return;
  pause_.start(check_interval);
  for (auto& [name, login] : logins_) {
    const HostIndex index = index_of_host(name);
    const bool is_connected = index < proxies_.hosts().size() && proxies_.is_connected(index);
    if (login.stage == due) {
      if (!is_connected && Clock::now() >= login.since) start(name, login);
    } else if (login.stage != over && !is_connected) {
      on_exit(proxies_.hosts()[index], login);
    } else if (login.stage == starting && proxies_.hosts()[index].ready) {
      proxies_.let_join(index, make_go_());
      login.stage = running;
      login.joining_until = Clock::now() + short_stay;
      login.may_be_in_job = true;
      // The rest of its rack may be back too, and hosts that join together share one rollback.
      for (auto& [other_name, other] : logins_) {
        if (other.stage == due && other.delay <= login_delay_max) other.since = Clock::now();
      }
    } else if (login.stage == running && options_.readmits && !options_.through_slurm) {
      probe_if_silent(index, login);
    }
  }
  for (Client& client : clients_) {
    if (!client.host.empty() && !client.is_served) serve(client);
  }
  is_job_gone_ = options_.job.protect && options_.job.protect->launcher_resumes && has_job_gone();
}

void LateHosts::probe_if_silent(HostIndex index, Login& login) try {
  const ProxySet::Host& host = proxies_.hosts()[index];
  if (Clock::now() < std::max(login.next_probe, host.last_heard + probe_interval)) return;
  login.next_probe = Clock::now() + probe_interval;
  proxies_.probe(plan_launch_command(options_, index, host.name, words_), job_spec_);
} catch (const Error&) {
  // The next one may do better.
}

void LateHosts::start(const std::string& name, Login& login) {
  login.stage = Login::Stage::starting;
  login.since = Clock::now();
  JobSpec job_spec = job_spec_;
  job_spec.is_probe = login.watched_until.has_value();
  try {
    proxies_.start_late(name, plan_launch_command(options_, index_of_host(name), name, words_),
                        std::move(job_spec));
  } catch (const Error& error) {
    const HostIndex index = index_of_host(name);
    ProxySet::Host host{.name = name, .problem = error.what(), .is_unreachable = true};
    if (index < proxies_.hosts().size()) host.nodes = proxies_.hosts()[index].nodes;
    on_exit(host, login);
  }
}

void LateHosts::on_exit(const ProxySet::Host& host, Login& login) {
  const std::string problem = fmt::format(
      "on {}, {}", host.name,
      host.ready ? "Tocsin has ended; the job's output says why" : host.problem.value_or(""));
  fail_clients_of(host.name, problem);
  using Cause = agent::NodeExit::Cause;
  const Cause cause = host.exit.value_or(agent::NodeExit{}).cause;
  login.may_be_in_job &= !host.exit;
  login.has_found_no_job = cause == Cause::no_majority;
  // A host that has gone down since its notice has been preempted, and is as good as lost.
  if (!host.present) login.watched_until.reset();
  if (cause == Cause::notice && !options_.through_slurm)
    login.watched_until = Clock::now() + options_.start_timeout;
  const bool was_sent_away = login.watched_until ? Clock::now() > *login.watched_until
                                                 : host.exit && host.exit->status == 128 + SIGTERM;
  if (!options_.readmits || was_sent_away || (host.nodes.empty() && !login.is_listed)) {
    login.stage = Login::Stage::over;
    return;
  }
  if (host.has_refused() && std::exchange(login.last_refusal, problem) != problem)
    proxies_.print_message("--readmit will try again, since " + problem);
  const bool has_joined = host.ready && !login.has_found_no_job;
  if (host.ready && Clock::now() - login.since > short_stay) login.delay = {};
  const Duration delay_max =
      has_joined ? readmission_delay_max : std::max(login.delay, login_delay_max);
  login.delay = login.watched_until ? probe_interval
                                    : std::clamp(2 * login.delay, retry_delay_min, delay_max);
  login.stage = Login::Stage::due;
  login.since = Clock::now() + login.delay;
}

void LateHosts::fail_clients_of(const std::string& name, const std::string& reason) {
  for (const Client& client : clients_) {
    if (client.is_served && client.host == name) send_text(client.socket.get(), reason);
  }
}

HostIndex LateHosts::index_of_host(const std::string& name) const {
  const std::vector<ProxySet::Host>& hosts = proxies_.hosts();
  return static_cast<HostIndex>(std::ranges::find(hosts, name, &ProxySet::Host::name) -
                                hosts.begin());
}

}  // namespace tocsin::launch
