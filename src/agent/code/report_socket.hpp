#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/abstract_socket.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent {

// Receives the datagrams that src/preload sends from the job's processes. It drops those of other
// users, and cuts those over `size_max` short.
class ReportSocket {
 public:
  // Its name is `wanted_name`, unless that is empty or taken.
  ReportSocket(EventLoop& loop, std::size_t size_max,
               std::function<void(std::string_view)> on_report,
               const std::string& wanted_name = {});

  [[nodiscard]] const std::string& name() const { return name_; }  // In the abstract namespace.
  // Handles the reports that are queued, without waiting for the loop to get to them.
  void receive();
  // Of the report that is being handled, in the agent's pid namespace.
  [[nodiscard]] pid_t sender() const { return sender_; }
  // Returns a function that sends an empty datagram to the sender of that report.
  [[nodiscard]] std::function<void()> answer() const;

 private:
  std::size_t size_max_;
  std::function<void(std::string_view)> on_report_;
  std::string name_;
  pid_t sender_ = 0;
  AbstractAddress sender_address_{""};
  IoWatcher socket_;
};

}  // namespace tocsin::agent
