// Starts more processes of the job's program. A child waits inside MPI_Init for one message from
// its parent, and exits if that is an abort or if the parent dies first. So a parent can start
// children at once, agree with its peers meanwhile, and let the children join only if all have
// agreed. No child is left waiting, whenever the parent dies.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/wire.hpp"
#include "messaging/engine/engine.hpp"
#include "messaging/groups/communicator.hpp"

namespace tocsin::messaging {

// One command of a spawn. Its children have consecutive ranks.
struct SpawnCommand {
  int size = 0;
  std::vector<std::string> arguments;
  // The job's wrapper may put arguments of its own before those. Otherwise such a child fails.
  bool allows_wrapper_arguments = false;

  static auto fields(auto& self) {
    return std::tie(self.size, self.arguments, self.allows_wrapper_arguments);
  }
};

// Describes the communicator that a child is to join.
struct JoinMessage {
  ContextId context_id;
  std::vector<ProcessId> members;
  std::vector<NodeId> homes;  // Of the members.
  Bytes note;                 // Opaque data for the layer that asked for the process.
  // For MPI_Comm_spawn only: the remote group, and the context id of the children's world.
  std::vector<ProcessId> parents;
  std::vector<NodeId> parents_homes;
  std::optional<ContextId> world_context_id;
  std::vector<SpawnCommand> commands;

  static auto fields(auto& self) {
    return std::tie(self.context_id, self.members, self.homes, self.note, self.parents,
                    self.parents_homes, self.world_context_id, self.commands);
  }
};

// By node index.
[[nodiscard]] std::vector<bool> nodes_not_evicted(Engine& engine);

// The parent's side.
class ChildLauncher {
 public:
  explicit ChildLauncher(Engine& engine) : engine_(engine) {}

  // Starts the processes concurrently, filling in the request ids. An entry of the result is empty
  // if that node is gone, or could not start the program.
  [[nodiscard]] std::vector<std::optional<ProcessId>> start(std::vector<board::Spawn> orders);

  // One of these must follow `start`. They send to every started child, and ignore dead ones.
  void send_join(const JoinMessage& join_message) { send_to_children(wire::encode(join_message)); }
  void send_abort() { send_to_children({}); }

 private:
  void send_to_children(ByteView message);

  Engine& engine_;
  std::vector<ProcessId> waiting_;
};

struct JoinResult {
  CommunicatorRef joined;
  CommunicatorRef world;  // For MPI_Comm_spawn only.
  Bytes note;
  int command_index = 0;  // Which of the spawn's commands started this process.
};

// The child's side, and its first use of the engine. Exits unless a join message arrives.
[[nodiscard]] JoinResult await_join(Engine& engine);

}  // namespace tocsin::messaging
