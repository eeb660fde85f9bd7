#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "agent/status/reports.hpp"

namespace tocsin::tools::status {

using agent::status::FailureEntry;
using agent::status::JobInfo;
using agent::status::LongWait;
using agent::status::NodeEndpoint;
using agent::status::NodeSnapshot;
using agent::status::Query;
using agent::status::StatusReply;

// How far a query to a node got.
enum class Reachability : std::uint8_t {
  silent,    // Not even its kernel answered.
  refused,   // Nothing listens on its port.
  frozen,    // Its kernel took the connection, and its agent said nothing.
  rejected,  // Whatever listens there hung up, or is not of this job.
  answered,
};

struct Response {
  Reachability reachability = Reachability::silent;
  std::optional<StatusReply> reply;
};

// Returns a response for each address, in order. `timeout` is for each node. If the query wants the
// job's info one reply is enough, and more and more nodes are asked until one answers.
[[nodiscard]] std::vector<Response> poll_nodes(std::span<const agent::SocketAddress> addresses,
                                               ByteView key, const Query& query, Duration timeout);

}  // namespace tocsin::tools::status
