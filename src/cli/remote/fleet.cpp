#include "cli/remote/fleet.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "agent/children/process_table.hpp"
#include "agent/signals.hpp"
#include "base/overloaded.hpp"
#include "base/pipe.hpp"
#include "cli/files.hpp"
#include "cli/messages.hpp"
#include "cli/run.hpp"

namespace tocsin::cli {
namespace {

constexpr Duration pulse_interval = 1s;
constexpr Duration dismissal_timeout = 3s;

std::string framed(const Order& order) { return frame(0, wire::encode(order)); }

}  // namespace

Briefing draw_up_briefing(const RunOptions& options) {
  agent::Settings identity;
  if (!options.key_path.empty()) identity.key = read_key_file(options.key_path);
  draw_identity(identity);
  return {.version = version_line(),
          .job = identity.job,
          .key = identity.key,
          .hosts = options.hosts,
          .rank_count = options.job.rank_count,
          .folder = working_folder(),
          .environment = variables_to_send(options)};
}

Fleet::Fleet(std::vector<Route> routes, const Briefing& briefing)
    : pulse_(loop_,
             [this] {
               send(Pulse{});
               pulse_.start(pulse_interval);
             }),
      briefing_(framed(briefing)),
      routes_(std::make_move_iterator(routes.begin()), std::make_move_iterator(routes.end())),
      courier_of_(briefing.hosts.size()),
      printers_(briefing.hosts.size()) {
  for (const std::string& name : briefing.hosts) hosts_.push_back({name});
  std::signal(SIGPIPE, SIG_IGN);
  agent::block_signals();
  signals_ = agent::watch_signals(loop_, [this](int signal) { on_signal(signal); });
  pulse_.start(pulse_interval);
}

void Fleet::turn() {
  start_logins();
  loop_.run_once();
  resume_printed();
}

void Fleet::start_logins() {
  if (routes_.empty()) return;
  const auto answered = static_cast<std::size_t>(
      std::ranges::count_if(hosts_, [](const Host& host) { return host.ready || host.trouble; }));
  for (; !routes_.empty() && couriers_.size() < answered + logins_at_once; routes_.pop_front()) {
    const std::size_t index = couriers_.size();
    for (const HostIndex host : routes_.front().hosts) courier_of_[host] = index;
    const auto on_message = [this](HostIndex host, ByteView message) {
      std::optional<Report> report = wire::decode<Report>(message);
      if (report && host < hosts_.size()) on_report(host, std::move(*report));
    };
    remarks_.emplace_back();
    couriers_
        .emplace_back(
            loop_, std::move(routes_.front()),
            FrameReader::Handlers{on_message, std::bind_front(&Fleet::on_remark, this, index)})
        .orders()
        .write(briefing_);
  }
}

void Fleet::send(const Order& order) {
  const std::string lines = framed(order);
  started_ |= std::holds_alternative<Go>(order);
  if (std::holds_alternative<Input>(order)) {
    awaits_input_ = false;
    return couriers_.front().orders().write(lines);
  }
  for (Courier& courier : couriers_) {
    if (courier.orders().is_drained() || !std::holds_alternative<Pulse>(order)) {
      courier.orders().write(lines);
    }
  }
}

void Fleet::say(const std::string& text) { forwarder_.print(as_message(text)); }

void Fleet::dismiss() {
  routes_.clear();
  for (Courier& courier : couriers_) {
    courier.orders().close();
    const Route& route = courier.route();
    if (route.kind == Route::Kind::ssh && !hosts_[route.hosts.front()].ready) courier.kill();
  }
  Timer timeout(loop_, [] {});
  for (timeout.start(dismissal_timeout); !is_gone() && timeout.running();) turn();
}

void Fleet::on_report(HostIndex index, Report report) {
  last_heard_ = Clock::now();
  Host& host = hosts_[index];
  std::visit(Overloaded{
                 [&](Ready& ready) { host.ready = std::move(ready); },
                 [&](Refusal& refusal) {
                   if (started_) say(fmt::format("on {}, {}", host.name, refusal.reason));
                   host.trouble = std::move(refusal.reason);
                 },
                 [&](Checked& checked) { host.checked = std::move(checked); },
                 [&](const Output& output) { on_output(index, output); },
                 [&](InputTaken) { awaits_input_ = true; },
                 [&](const Ended& ended) {
                   if (!outcome_ || !outcome_->job_is_over) outcome_ = ended.outcome;
                   couriers_[courier_of_[index]].orders().write(framed(Released{index}));
                 },
             },
             report);
}

// Each host has pipes of its own into the forwarder, which is what keeps its lines whole.
void Fleet::on_output(HostIndex host, const Output& output) {
  Printer& printer = printers_[host];
  if (!printer.output) {
    Pipe printed = make_pipe();
    Pipe errors = make_pipe();
    forwarder_.adopt(std::move(printed.reading), std::move(errors.reading));
    printer.output.emplace(loop_, std::move(printed.writing));
    printer.errors.emplace(loop_, std::move(errors.writing));
  }
  Outlet& outlet = output.is_error ? *printer.errors : *printer.output;
  outlet.write(output.text);
  if (outlet.is_closed() && !signal_) signal_ = SIGPIPE;
  if (!outlet.is_drained() && std::ranges::count(busy_printers_, host) == 0) {
    busy_printers_.push_back(host);
    couriers_[courier_of_[host]].reports().pause(true);
  }
}

void Fleet::resume_printed() {
  if (busy_printers_.empty()) return;
  last_heard_ = Clock::now();  // It is we who are not listening.
  for (const HostIndex host : busy_printers_) couriers_[courier_of_[host]].reports().pause(false);
  std::erase_if(busy_printers_, [this](HostIndex host) {
    return printers_[host].output->is_drained() && printers_[host].errors->is_drained();
  });
  for (const HostIndex host : busy_printers_) couriers_[courier_of_[host]].reports().pause(true);
}

void Fleet::on_remark(std::size_t courier, std::string_view line) {
  if (line.ends_with('\r')) line.remove_suffix(1);
  if (started_) {
    // Once the job is over, srun only repeats the status, for each node.
    if (!outcome_ || !outcome_->job_is_over) forwarder_.print(fmt::format("{}\n", line));
    return;
  }
  remarks_[courier] += fmt::format("\n    {}", line);
  // srun stays for the sake of the tasks that did start.
  if (line.starts_with("srun: error: ")) blame(courier);
}

void Fleet::on_signal(int signal) {
  if (signal != SIGCHLD) {
    if (!signal_) signal_ = signal;
    return;
  }
  while (const std::optional<agent::ChildChange> change = agent::next_child_change()) {
    const auto courier = std::ranges::find(couriers_, change->pid, &Courier::pid);
    if (!change->exit || courier == couriers_.end()) continue;
    courier->on_reaped();
    ++gone_;
    blame(static_cast<std::size_t>(courier - couriers_.begin()));
  }
}

void Fleet::blame(std::size_t courier) {
  const Route& route = couriers_[courier].route();
  // If some hosts of this route have yet to answer, it is they that failed.
  const bool all_ready = std::ranges::all_of(
      route.hosts, [this](HostIndex host) { return hosts_[host].ready.has_value(); });
  for (const HostIndex index : route.hosts) {
    Host& host = hosts_[index];
    if (!host.trouble && (all_ready || !host.ready || couriers_[courier].pid() == 0)) {
      host.trouble = explain_failure(route.kind, remarks_[courier]);
    }
  }
}

}  // namespace tocsin::cli
