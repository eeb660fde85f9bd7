#pragma once

#include <functional>
#include <string>
#include <vector>

#include "agent/agent.hpp"
#include "agent/bootstrap/bootstrap_protocol.hpp"

namespace tocsin::agent {

inline constexpr const char* command_parameter = "the digest of the program and its arguments";

// For a value that may be too long for a datagram, or be a secret.
[[nodiscard]] JobParameter digest_parameter(std::string_view name,
                                            const std::vector<std::string>& words);

// Adds digests of the host list, the rank counts and the command to the job's `flags`.
[[nodiscard]] std::vector<JobParameter> parameters_for_joining(const AgentSettings& settings,
                                                               std::vector<JobParameter> flags);

// For a node's UDP socket, outside the agent's event loop. A failed send counts as a lost datagram.
void send_to(int socket, const SocketAddress& address, const Bytes& datagram);
// Waits for datagrams, and passes on one batch of them, or fewer if `handle` returns false.
using DatagramHandler = std::function<bool(const SocketAddress& sender, ByteView datagram)>;
void receive_until(int socket, Instant deadline, const DatagramHandler& handle);

// Runs the BootstrapProtocol on the node's sockets until the agent takes them over. Afterwards it
// answers the hellos of nodes that are late.
class Bootstrap {
 public:
  using Report = std::function<void(const std::string& text)>;

  // `settings` must outlive this, and needs no job id.
  Bootstrap(const AgentSettings& settings, std::vector<JobParameter> parameters);

  // Returns once every node has joined, and until then reports which are missing. Throws Error if
  // the job cannot form, or has formed without this node.
  [[nodiscard]] JobId gather(const Resources& resources, Duration timeout, const Report& report);
  // Whether it threw because the nodes have turned the job down, and not for lack of time.
  [[nodiscard]] bool has_failed() const { return protocol_.failed() != nullptr; }
  // In place of that, for a node that has joined a running job.
  void on_joined() { protocol_.on_joined(settings_.job); }

  // Replies to a hello, if it needs a reply. False if the datagram is not an authentic hello.
  bool answer(int socket, const SocketAddress& sender, ByteView datagram);

 private:
  void receive_until(int socket, Instant deadline);
  void take_hint(const SocketAddress& sender, ByteView datagram);
  void send_due(int socket);
  [[nodiscard]] std::string list_missing_nodes() const;

  const AgentSettings& settings_;
  HelloCodec codec_;
  BootstrapProtocol protocol_;
};

}  // namespace tocsin::agent
