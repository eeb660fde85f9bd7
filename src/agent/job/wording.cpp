#include "agent/job/wording.hpp"

#include <fmt/format.h>

#include <sstream>

namespace tocsin::agent {

std::string as_message(std::string_view program, const std::string& text) {
  std::string message;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines >> std::ws, line);) {
    message += message.empty() ? fmt::format("{}: {}\n", program, line) : "  " + line + '\n';
  }
  return message;
}

std::string in_words(Duration duration) {
  if (duration >= 1h) return fmt::format("{}h{:02}m", duration / 1h, duration % 1h / 1min);
  if (duration >= 1min) return fmt::format("{}m{:02}s", duration / 1min, duration % 1min / 1s);
  return fmt::format("{:.2f}s", std::chrono::duration<double>(duration).count());
}

std::string_view in_words(protocol::EvictionCause cause) {
  using enum protocol::EvictionCause;
  switch (cause) {
    case left:
      return "it left the job";
    case refused:
      return "its agent is gone";
    case silent:
      return "it fell silent";
    case frozen:
      return "it stayed frozen for longer than --stall-timeout";
    case unreachable:
      return "a data link to it could not be restored";
    case port_blocked:
      return "TCP or full-sized packets did not pass its network port";
    case port_lossy:
      return "its network port lost a large share of all packets";
    case port_corrupting:
      return "its network port corrupted a large share of all data";
  }
  return "of an unknown cause";
}

std::string list_with_rest(std::span<const std::string> names, std::size_t total) {
  const std::string list = fmt::format("{}", fmt::join(names, ", "));
  return total > names.size() ? fmt::format("{} and {} more", list, total - names.size()) : list;
}

std::string changed_code_in_words(std::string_view change) {
  return fmt::format(
      "a new process cannot run the code that the job began with: {}\n"
      "A mix of two builds could give a wrong answer, so the job ends. Run long jobs from a copy "
      "that nobody changes.",
      change);
}

std::string in_words(const protocol::MustExit& exit) {
  if (exit.have_others_restarted) {
    return "has left: the job has no majority, and waits no longer, since the missing hosts have "
           "restarted\nThe run goes on from its --checkpoint-dir, if it has one: by itself under "
           "--readmit, or else by the same command, without --join.";
  }
  if (exit.reason == protocol::ExitReason::no_majority) {
    return "is fenced off: it could not reach a majority of the job's nodes within "
           "--outage-timeout\n"
           "Either they have failed, or the network is cut and they may be going on without it.";
  }
  using enum protocol::EvictionCause;
  const bool is_network = exit.cause == unreachable || exit.cause == port_blocked ||
                          exit.cause == port_lossy || exit.cause == port_corrupting;
  return fmt::format(
      "was evicted because {}, and is fenced off from the job\nIts ranks have been killed. {}",
      in_words(exit.cause),
      is_network ? "Check its cable, its firewall and the MTU of its switch port."
                 : "If it was only slow, raise --pause-tolerance or --stall-timeout.");
}

}  // namespace tocsin::agent
