#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "agent/output/forwarder.hpp"
#include "cli/remote/courier.hpp"

namespace tocsin::cli {

// The launcher's side of all its deputies: starts them, gives them orders, prints their output and
// keeps what else they report. Its owner calls `turn` until it sees what it is waiting for.
class Fleet {
 public:
  // A login costs both ends some public-key arithmetic, and may go through a shared gateway.
  static constexpr std::size_t logins_at_once = 32;

  struct Host {
    std::string name;
    std::optional<Ready> ready;
    std::optional<Checked> checked;
    std::optional<std::string> trouble;  // Why it cannot take part.
  };

  Fleet(std::vector<Route> routes, const Briefing& briefing);

  void turn();
  // To all hosts, except that input goes only where rank 0 is.
  void send(const Order& order);
  void say(const std::string& text);
  // Lets the deputies go, and gives them a moment to. If the job has not started, they exit.
  void dismiss();

  [[nodiscard]] EventLoop& loop() { return loop_; }
  [[nodiscard]] const std::vector<Host>& hosts() const { return hosts_; }
  // That of a node which stayed until the job's end, or else of any.
  [[nodiscard]] const std::optional<agent::Outcome>& outcome() const { return outcome_; }
  // The first that we got. SIGPIPE stands for a reader of our output that has gone.
  [[nodiscard]] std::optional<int> signal() const { return signal_; }
  [[nodiscard]] bool awaits_input() const { return awaits_input_; }
  [[nodiscard]] bool is_gone() const { return gone_ == couriers_.size() && routes_.empty(); }
  [[nodiscard]] bool is_printing() const { return !busy_printers_.empty(); }
  [[nodiscard]] Instant last_heard() const { return last_heard_; }

 private:
  struct Printer {
    std::optional<Outlet> output;
    std::optional<Outlet> errors;
  };

  void start_logins();
  void on_report(HostIndex host, Report report);
  void on_output(HostIndex host, const Output& output);
  void on_remark(std::size_t courier, std::string_view line);
  void on_signal(int signal);
  void blame(std::size_t courier);
  void resume_printed();

  agent::OutputForwarder forwarder_;
  EventLoop loop_;
  Watch signals_;
  Timer pulse_;

  std::string briefing_;
  std::deque<Route> routes_;  // Those not yet taken.
  std::deque<Courier> couriers_;
  std::vector<std::string> remarks_;  // What each courier printed before the start.
  std::size_t gone_ = 0;

  std::vector<Host> hosts_;
  std::vector<std::size_t> courier_of_;
  std::deque<Printer> printers_;
  std::vector<HostIndex> busy_printers_;

  bool started_ = false;
  bool awaits_input_ = true;
  std::optional<agent::Outcome> outcome_;
  std::optional<int> signal_;
  Instant last_heard_ = Clock::now();
};

// A new job's identity, and all else that a deputy cannot read from its command line.
[[nodiscard]] Briefing draw_up_briefing(const RunOptions& options);

}  // namespace tocsin::cli
