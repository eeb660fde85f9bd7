#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/event_loop.hpp"

namespace tocsin::agent {

// Receives the datagrams that src/preload sends from the job's processes. It drops those of other
// users, and cuts those over `size_max` short.
class ReportSocket {
 public:
  ReportSocket(EventLoop& loop, std::size_t size_max,
               std::function<void(std::string_view)> on_report);

  [[nodiscard]] const std::string& name() const { return name_; }  // In the abstract namespace.
  // Handles the reports that are queued, without waiting for the loop to get to them.
  void receive();

 private:
  std::size_t size_max_;
  std::function<void(std::string_view)> on_report_;
  std::string name_;
  IoWatcher socket_;
};

}  // namespace tocsin::agent
