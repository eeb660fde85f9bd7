// Creates communicators without a parent, as MPI_Comm_create_from_group does. Only the members'
// deaths matter, and a revoke of the mailbox's foster parent. The result exists at every live
// member, or is revoked.
#pragma once

#include <string_view>

#include "messaging/groups/communicator.hpp"
#include "messaging/rendezvous/mailbox.hpp"

namespace tocsin::messaging {

// Collective over `group`. `name` tells concurrent creations among the same processes apart.
[[nodiscard]] Status create_from_group(Mailbox& mailbox, const GroupRef& group,
                                       std::string_view name, CommunicatorRef& result);

// What the leader of one group knows of the other group's leader. Ignored at other members.
struct OtherLeader {
  Status status;  // Not ok if there is none.
  ProcessId process{};
  std::string name;  // As for `create_from_group`; both leaders give the same.
};

// Collective over both groups, whose leaders need share no communicator.
[[nodiscard]] Status create_intercomm(Mailbox& mailbox, Communicator& local, int leader,
                                      const OtherLeader& other, CommunicatorRef& result);

// Takes the place of `create_intercomm` at a leader whose own group has failed before it had a
// communicator, so that the other group fails too instead of waiting.
void report_failure(Mailbox& mailbox, const OtherLeader& other, const Status& failure);

}  // namespace tocsin::messaging
