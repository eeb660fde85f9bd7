// MPI_Intercomm_create: joins two groups through their leaders.
//
// As in creation.hpp, the result either exists at every live member or is revoked. No member
// succeeds before both leaders have confirmed that their whole group knows the context id, and a
// member that fails while knowing the id revokes the communicator.
#pragma once

#include "messaging/groups/communicator.hpp"

namespace tocsin::messaging {

// How a leader reaches the other leader. Ignored at other members.
struct LeaderChannel {
  Communicator* comm = nullptr;
  int other_leader = 0;     // A rank in `comm`.
  int tag = 0;              // The program's.
  Status failure;           // If `comm` is null: why the other leader cannot be reached.
  bool is_private = false;  // The program has no handle by which it could revoke `comm`.
};

// Collective over both groups. Each member passes its own group's communicator as `local`.
[[nodiscard]] Status create_intercomm(Communicator& local, int leader, const LeaderChannel& channel,
                                      CommunicatorRef& result);

// Takes the place of `create_intercomm` at a leader, and fails that call in the other group.
void report_failure(const LeaderChannel& channel, const Status& failure);

}  // namespace tocsin::messaging
