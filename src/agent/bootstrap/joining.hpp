// Carries protocol::Applicant's requests, and the members' replies, over UDP. A machine that asks
// to join does not know the job's id, so these datagrams are authenticated by the key file alone.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "agent/bootstrap/bootstrap.hpp"
#include "agent/context.hpp"
#include "protocol/links/authenticator.hpp"

namespace tocsin::agent {

// Asks the nodes at `contacts` to admit the machine `own`, and returns once they have. `settings`
// then has the job's id, its views so far, the nodes that have joined, and this one's seat. Throws
// Error if the job refuses, or after `timeout`. Returns the name of the job's undo records, if it
// has a checkpoint folder. Returns nothing if no node answers, and a launcher could resume the run.
std::optional<std::string> join_running_job(AgentSettings& settings, const NodeAddress& own,
                                            std::span<const NodeAddress> contacts,
                                            const Resources& resources, Duration timeout,
                                            const Bootstrap::Report& report);

// A member's side of `join_running_job`.
class JoinServer {
 public:
  // `parameters` must outlive this.
  JoinServer(const AgentContext& context, const std::vector<JobParameter>& parameters);

  // Replies to the datagram, or returns false if it is no authentic request to join.
  bool answer(int socket, const SocketAddress& sender, ByteView datagram) const;

 private:
  const AgentContext& context_;
  const std::vector<JobParameter>& parameters_;
  protocol::Authenticator authenticator_;
  std::uint64_t identity_ = 0;  // Random, so that no other member or earlier job has it.
};

}  // namespace tocsin::agent
