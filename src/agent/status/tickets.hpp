// How a plain `tocsin status` finds a job, though the job's key may be in no file.
//
// A job listens on an abstract Unix socket, which has no file to leave behind. Anyone can see its
// name and connect to it, or take a name like it; so both ends ask the kernel who the other is.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agent/status/reports.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent::status {

inline constexpr std::size_t doors_max = 16;

struct Ticket {
  Bytes key;                 // The status key.
  std::vector<Place> doors;  // Nodes to ask first, best first.
  std::string folder;        // Where the job was started.

  static auto fields(auto& self) { return std::tie(self.key, self.doors, self.folder); }
};

// Gives a ticket to each caller who is the same user. If it cannot listen, the job goes on without.
class TicketOffice {
 public:
  TicketOffice(EventLoop& loop, const Settings& settings);

 private:
  void serve();

  Bytes ticket_;
  Watch socket_;
  Timer resume_;
};

// The names of this user's offices on this machine, in one list for each job whose id, in hex,
// begins with `id`.
[[nodiscard]] std::vector<std::vector<std::string>> find_offices(const std::string& id);
// Empty if the office is another user's, or has closed, or is frozen.
[[nodiscard]] std::optional<Ticket> fetch_ticket(const std::string& office, Duration timeout);

}  // namespace tocsin::agent::status
