// Finds a job, and polls all of its nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "tools/status/poll.hpp"

namespace tocsin::tools::status {

// The result of asking every node once.
struct JobPoll {
  JobInfo job_info;
  NodeSnapshot first;               // From the node that supplied `job_info`.
  std::vector<Response> responses;  // By node. Those that `first` knows as evicted were not asked.
};

class StatusClient {
 public:
  // Throws Error unless one of `contact_nodes` answers.
  StatusClient(Bytes key, const std::vector<agent::SocketAddress>& contact_nodes, Duration timeout);

  [[nodiscard]] JobPoll poll(const Query& query = {}) const;
  // Call this before each poll after the first. Returns the best reachability of any node.
  [[nodiscard]] Reachability renew() { return ask_for_job_info(addresses_of(nodes_not_evicted())); }

  // For a job that has ended: waits until no agent of it holds its port, but no longer than
  // `limit`.
  void await_exit(Duration limit) const;

  // Sends a command to the node that answered last. Empty if it does not answer again.
  [[nodiscard]] std::optional<agent::status::CommandResult> order(
      const agent::status::Command& command) const;
  // That node's reply.
  [[nodiscard]] const StatusReply& latest() const { return *first_; }

  [[nodiscard]] bool listens_on(std::uint16_t port) const;
  [[nodiscard]] std::string job_id() const;
  // One line that tells this job from others.
  [[nodiscard]] std::string summary() const;

 private:
  [[nodiscard]] Reachability ask_for_job_info(
      const std::vector<agent::SocketAddress>& contact_nodes);
  [[nodiscard]] std::vector<std::size_t> nodes_not_evicted() const;
  [[nodiscard]] std::vector<agent::SocketAddress> addresses_of(
      const std::vector<std::size_t>& nodes) const;

  Bytes key_;
  Duration timeout_;
  std::optional<StatusReply> first_;
  std::vector<agent::SocketAddress> addresses_;  // By node.
};

// Each part that is given narrows the search.
struct JobFilter {
  std::string id;  // A prefix of the job's id.
  std::optional<std::uint16_t> port;
  std::optional<Bytes> key;
  bool is_id_slurms = false;  // Then it is the id of the job's allocation, and no prefix.
};

struct NoJobHere : Error {
  using Error::Error;
};

// This user's job on this machine: the only one, or the only one that was started in this folder.
// Throws Error if there are several.
[[nodiscard]] StatusClient find_job_here(const JobFilter& wanted, Duration timeout);

// The nodes of that host that have not been evicted. `job` has its `job_info`.
[[nodiscard]] std::vector<NodeId> live_nodes_of(const std::string& host, const StatusReply& job);

[[nodiscard]] std::string in_hex(JobId job);

}  // namespace tocsin::tools::status
