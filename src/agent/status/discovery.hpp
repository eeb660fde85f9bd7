// How `tocsin status` without flags finds a job and its key, which may not be in any file.
//
// A job listens on an abstract Unix socket, which leaves no file behind. Any user can connect to it
// or bind a similar name, so both ends check the peer's credentials with the kernel.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/status/reports.hpp"
#include "base/event_loop.hpp"

namespace tocsin::agent::status {

inline constexpr std::size_t contact_nodes_max = 128;

struct DiscoveryInfo {
  Bytes key;                                // The status key.
  std::vector<NodeEndpoint> contact_nodes;  // Nodes to ask first, best first.
  std::string folder;                       // Where the job was started.

  static auto fields(auto& self) { return std::tie(self.key, self.contact_nodes, self.folder); }
};

// Sends the DiscoveryInfo to each client of the same user. If it cannot listen, the job runs
// without discovery.
class DiscoveryServer {
 public:
  DiscoveryServer(EventLoop& loop, const AgentSettings& settings);

  void set_nodes(const AgentSettings& settings);

 private:
  void serve();

  Bytes discovery_info_;
  IoWatcher socket_;
  Timer resume_;
};

// The names of this user's discovery sockets on this machine, grouped by job. These are the jobs
// in the Slurm allocation `id`, or if there are none, those whose hexadecimal id begins with `id`.
[[nodiscard]] std::map<std::string, std::set<std::string>> find_discovery_sockets(
    const std::string& id);
// False if the socket's name, which has a hash of the job's folder, proves that to be another. So a
// job that is frozen need not be asked.
[[nodiscard]] bool may_have_begun_in(const std::string& socket_name, const std::string& folder);
// Empty if the socket belongs to another user, has closed, or does not answer in time.
[[nodiscard]] std::optional<DiscoveryInfo> fetch_discovery_info(const std::string& socket_name,
                                                                Duration timeout);

}  // namespace tocsin::agent::status
