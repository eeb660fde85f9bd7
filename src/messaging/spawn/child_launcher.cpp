#include "messaging/spawn/child_launcher.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <numeric>
#include <span>

#include "base/error.hpp"
#include "base/scoped_value.hpp"
#include "board/process_arguments.hpp"
#include "messaging/engine/agent_calls.hpp"
#include "messaging/engine/receive.hpp"
#include "messaging/engine/send.hpp"

namespace tocsin::messaging {
namespace {

// Parent and child list different members for `parent_group`, but the parent is rank 0 in both.
constexpr MatchKey parent_match_key{.rank = 0};

ProcessList with_parent(ProcessId parent, std::vector<ProcessId> others) {
  others.insert(others.begin(), parent);
  return std::make_shared<const std::vector<ProcessId>>(std::move(others));
}

// Empty if the parent aborted the spawn, or died first.
Bytes receive_from_parent(Engine& engine) {
  Context context(engine, parent_group,
                  with_parent(*engine.agent_client().startup_info().parent, {engine.self()}), 1);
  Bytes message;
  return receive_any_length(context, parent_match_key, message).ok() ? message : Bytes{};
}

// A wrapper may put arguments of its own in front, and one of those may be a script. Behind
// `exec interpreter manager.script "$@"`, a spawn of worker.script would run manager.script. That
// cannot happen if the spawn gives no arguments, or begins with the wrapper's own, as argv + 1
// does.
void check_arguments(const SpawnCommand& command) {
  const std::vector<std::string>& given = command.arguments;
  const std::vector<std::string>& own = board::process_arguments();
  if (own.size() < given.size() || !std::equal(given.rbegin(), given.rend(), own.rbegin())) {
    throw Error(
        "the wrapper that started it did not pass on the arguments given to MPI_Comm_spawn\n"
        "  A script must end the program's command line with \"$@\".");
  }
  const auto added = std::span(own).first(own.size() - given.size());
  if (command.allows_wrapper_arguments || given.empty() ||
      std::ranges::mismatch(added, given).in1 == added.end()) {
    return;
  }
  throw Error(fmt::format(
      "the wrapper that started it put \"{}\" before the arguments given to MPI_Comm_spawn, so it "
      "may run another script than was asked for\n"
      "  Give those words to mpiexec instead of the wrapper. If the children need them too, pass "
      "the info key tocsin_wrapper_arguments=true to MPI_Comm_spawn.",
      fmt::join(added, " ")));
}

}  // namespace

std::vector<bool> nodes_not_evicted(Engine& engine) {
  // Read first, since a node is counted before its eviction is posted.
  const std::span<const board::FailureRecord> failures = engine.agent_client().board().failures();
  std::vector<bool> live(engine.agent_client().seat_count(), true);
  for (const board::FailureRecord& failure : failures) {
    if (failure.whole_node) live[index_of(failure.death.process.node)] = false;
  }
  return live;
}

std::vector<std::optional<ProcessId>> ChildLauncher::start(std::vector<board::Spawn> orders) {
  std::vector<std::optional<ProcessId>> started(orders.size());
  std::vector<std::size_t> unanswered(orders.size());
  std::iota(unanswered.begin(), unanswered.end(), 0);
  while (!unanswered.empty()) {
    const std::vector<std::size_t> asked = std::exchange(unanswered, {});
    std::vector<board::Spawn> calls(asked.size());
    std::ranges::transform(asked, calls.begin(), [&](std::size_t index) { return orders[index]; });
    const AgentCalls<board::Spawn, board::Spawned> spawns(engine_, std::move(calls));
    engine_.wait_until([&] { return spawns.done(); });
    for (std::size_t call = 0; call < asked.size(); ++call) {
      const board::Spawned& reply = spawns.replies()[call];
      if (reply.is_deferred) unanswered.push_back(asked[call]);
      if (reply.process) waiting_.push_back(*reply.process);
      started[asked[call]] = reply.process;
    }
  }
  return started;
}

void ChildLauncher::send_to_children(ByteView message) {
  if (waiting_.empty()) return;
  // `parent_group` is a single context id, so only one thread may use it at a time.
  static bool in_use = false;
  engine_.wait_until([] { return !in_use; });
  const ScopedValue scope(in_use, true);

  Context context(engine_, parent_group, with_parent(engine_.self(), std::exchange(waiting_, {})),
                  parent_match_key.rank);
  std::deque<Send> sends;
  for (int rank = 1; rank < std::ssize(context.members()); ++rank) {
    sends.emplace_back().start(context, {.rank = rank}, message);
  }
  for (const Send& send : sends) engine_.wait(send);
}

JoinResult await_join(Engine& engine) {
  const Bytes message = receive_from_parent(engine);
  // Some peers may already have this process in a group. They see an ordinary death.
  if (message.empty()) ::_exit(EXIT_SUCCESS);

  auto join_message = wire::decode<JoinMessage>(message);
  TOCSIN_ASSERT(join_message);
  engine.homes().record(join_message->members, join_message->homes);
  engine.homes().record(join_message->parents, join_message->parents_homes);
  const GroupRef members = make_group(std::move(join_message->members));
  JoinResult join_result{.note = std::move(join_message->note)};
  if (join_message->world_context_id) {
    const std::vector<SpawnCommand>& commands = join_message->commands;
    int& index = join_result.command_index;
    for (int rank = members->rank_of(engine.self()).value(); rank >= commands.at(index).size;)
      rank -= commands[index++].size;
    check_arguments(commands[index]);
    join_result.world =
        std::make_shared<Communicator>(engine, *join_message->world_context_id, members);
    // Report this context id while creation 0 is still open, which keeps the id from being reused.
    engine.end_creation(engine.begin_creation(), join_message->world_context_id);
  }
  join_result.joined = std::make_shared<Communicator>(
      engine, join_message->context_id, members,
      join_message->parents.empty() ? nullptr : make_group(std::move(join_message->parents)));
  join_result.joined->merges_first = false;
  engine.end_creation(0, join_message->context_id);
  return join_result;
}

}  // namespace tocsin::messaging
