#include "launch/remote/late_hosts.hpp"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "launch/remote/join_socket.hpp"

namespace tocsin::launch {
namespace {

constexpr Duration check_interval = 100ms;
constexpr Duration probe_interval = 4s;

}  // namespace

using enum HostTable::State;

LateHosts::LateHosts(ProxySet& proxies, HostTable& table, const RunOptions& options, Words words,
                     const JobSpec& job_spec, std::function<Go()> make_go)
    : proxies_(proxies),
      table_(table),
      options_(options),
      words_(words),
      job_spec_(job_spec),
      make_go_(std::move(make_go)),
      pause_(proxies.loop(), [] {}) {
  if (Descriptor socket = listen_for_joins(job_spec.job))
    listener_ =
        IoWatcher(proxies.loop(), std::move(socket), EPOLLIN, [this](std::uint32_t) { accept(); });
  table.begin_job(Clock::now(), options.hosts);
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
  if (client.host.empty()) client.socket.reset();
}

// The client has seen that no node of the host is in the job. Its old login may not have noticed.
// But a new login may be about to get its seats, and the client then goes away by itself.
void LateHosts::serve(Client& client) {
  if (table_.is_joining(Clock::now(), client.host)) return;
  // A login that --readmit has begun may yet be turned back for a notice.
  if (std::ranges::count(table_.hosts_that_are(logging_in), client.host) > 0) return;
  client.is_served = true;
  table_.on_request(Clock::now(), client.host);
  if (const HostIndex index = index_of_host(client.host); index < proxies_.hosts().size())
    proxies_.disconnect(index);
}

void LateHosts::take_reports() {
  const std::vector<ProxySet::Host>& hosts = proxies_.hosts();
  if (const std::size_t count = proxies_.reports().change_count();
      std::exchange(seat_changes_, count) != count) {
    std::set<std::string> seated;
    const std::vector<std::uint32_t> counts = proxies_.count_nodes();
    for (HostIndex host = 0; host < counts.size(); ++host) {
      if (counts[host] > 0) seated.insert(hosts[host].name);
    }
    table_.on_seats(seated);
  }
  for (const HostTable::State state : {logging_in, running}) {
    for (const std::string& name : table_.hosts_that_are(state)) {
      const HostIndex index = index_of_host(name);
      const ProxySet::Host& host = hosts[index];
      if (host.notice) table_.on_notice(Clock::now(), name, host.notice->boot);
      if (host.exit) table_.on_exit(name, host.exit->cause);
      if (!proxies_.is_connected(index)) on_login_ended(host);
    }
  }
}

void LateHosts::advance() {
  std::erase_if(clients_, [](const Client& client) { return !client.socket; });
  if (pause_.running() || (!options_.readmits && clients_.empty() &&
                           std::ranges::none_of(proxies_.hosts(), &ProxySet::Host::is_late)))
    return;
  pause_.start(check_interval);
  take_reports();
  for (const std::string& name : table_.hosts_that_are(logging_in)) {
    const HostIndex index = index_of_host(name);
    if (!proxies_.hosts()[index].ready) continue;
    proxies_.let_join(index, make_go_());
    table_.on_ready(Clock::now(), name);
  }
  for (Client& client : clients_) {
    if (!client.host.empty() && !client.is_served) serve(client);
  }
  for (const std::string& name : table_.hosts_that_are(away)) {
    if (table_.is_due(Clock::now(), name) && may_start(index_of_host(name))) start(name);
  }
  if (options_.readmits && !options_.through_slurm) {
    for (const std::string& name : table_.hosts_that_are(running)) probe_if_silent(name);
  }
  const Duration patience =
      2 * options_.job.pause_tolerance + 2s + 100ms * std::ssize(proxies_.hosts());
  is_job_gone_ =
      can_resume() && table_.has_job_gone(Clock::now(), patience, [this](const std::string& name) {
        return proxies_.hosts()[index_of_host(name)].last_heard;
      });
}

// A host that has seen the job end would wait for it in vain, unless it is to look for it.
bool LateHosts::may_start(HostIndex index) const {
  if (index == proxies_.hosts().size()) return true;
  const std::optional<agent::NodeExit>& exit = proxies_.hosts()[index].exit;
  return !proxies_.is_connected(index) &&
         (can_resume() || !exit || !proxies_.reports().ends_job(*exit));
}

void LateHosts::probe_if_silent(const std::string& name) try {
  const HostIndex index = index_of_host(name);
  Instant& next = next_probes_[name];
  if (Clock::now() < std::max(next, proxies_.hosts()[index].last_heard + probe_interval)) return;
  next = Clock::now() + probe_interval;
  proxies_.probe(plan_launch_command(options_, index, name, words_), job_spec_);
} catch (const Error&) {
  // The next one may do better.
}

void LateHosts::start(const std::string& name) {
  JobSpec job_spec = job_spec_;
  job_spec.boots_with_notice = table_.boots_with_notice();
  job_spec.heeds_notice = !table_.is_requested(name);
  table_.on_login(Clock::now(), name);
  try {
    proxies_.start_late(name, plan_launch_command(options_, index_of_host(name), name, words_),
                        std::move(job_spec));
  } catch (const Error& error) {
    on_login_ended({.name = name, .problem = error.what(), .is_unreachable = true});
  }
}

void LateHosts::on_login_ended(const ProxySet::Host& host) {
  const std::string problem = fmt::format(
      "on {}, {}", host.name,
      host.ready ? "Tocsin has ended; the job's output says why" : host.problem.value_or(""));
  for (const Client& client : clients_) {
    if (client.is_served && client.host == host.name) send_text(client.socket.get(), problem);
  }
  table_.on_login_ended(Clock::now(), host.name);
  if (host.has_refused() && table_.is_due(Instant::max(), host.name) &&
      std::exchange(last_refusals_[host.name], problem) != problem)
    proxies_.print_message("--readmit will try again, since " + problem);
}

HostIndex LateHosts::index_of_host(const std::string& name) const {
  const std::vector<ProxySet::Host>& hosts = proxies_.hosts();
  return static_cast<HostIndex>(std::ranges::find(hosts, name, &ProxySet::Host::name) -
                                hosts.begin());
}

}  // namespace tocsin::launch
