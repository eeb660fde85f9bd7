#include "messaging/spawn/children.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <map>
#include <span>
#include <utility>

#include "board/process_arguments.hpp"
#include "messaging/groups/context_id_allocation.hpp"
#include "messaging/groups/plain_collectives.hpp"
#include "messaging/spawn/vacancies.hpp"

namespace tocsin::messaging {
namespace {

// The command that started this process ends in its own arguments. The words before those name the
// program and its wrappers, such as `nice ./model`.
board::SpawnArguments replace_own_arguments(Engine& engine, std::vector<std::string> arguments) {
  const std::vector<std::string>& command = engine.agent_client().startup_info().command;
  const std::vector<std::string>& own = board::process_arguments();
  const auto last_kept =
      std::mismatch(command.rbegin(), command.rend() - 1, own.rbegin(), own.rend()).first;
  return {static_cast<std::uint32_t>(command.rend() - last_kept), std::move(arguments),
          engine.agent_client().startup_info().program};
}

// The kernel gives an interpreter the path by which its script was executed.
bool is_script_of(const std::string& command, const std::string& argument) {
  if (command.find('/') != std::string::npos) return argument == command;
  std::error_code unreadable;
  return argument.ends_with('/' + command) && ::access(argument.c_str(), X_OK) == 0 &&
         std::filesystem::is_regular_file(argument, unreadable);
}

// Each child goes to the least loaded node, so a replacement tends to land where a process died.
// `usable` has the load of each live node.
void start(const Communicator& parents, const SpawnCommand& spawn_command, bool is_last_resort,
           ChildLauncher& launcher, std::map<NodeId, int> usable,
           std::vector<ProcessId>& children) {
  const board::SpawnArguments arguments =
      replace_own_arguments(parents.engine(), spawn_command.arguments);
  while (std::ssize(children) < spawn_command.size && !usable.empty()) {
    std::vector<board::Spawn> orders(spawn_command.size - children.size(),
                                     {.arguments = arguments, .is_last_resort = is_last_resort});
    for (board::Spawn& order : orders) {
      auto& [node, load] =
          *std::ranges::min_element(usable, {}, [](auto& each) { return each.second; });
      order.node = node;
      ++load;
    }
    const auto started = launcher.start(orders);
    for (std::size_t index = 0; index < orders.size(); ++index) {
      if (started[index]) {
        children.push_back(*started[index]);
      } else {
        usable.erase(orders[index].node);
      }
    }
  }
}

std::optional<JoinMessage> prepare(Communicator& parents, const std::vector<SpawnCommand>& commands,
                                   ChildLauncher& launcher) {
  int count = 0;
  for (const SpawnCommand& command : commands) count += command.size;
  std::vector<ProcessId> children;
  for (const SpawnCommand& command : commands) {
    std::vector<ProcessId> started;
    for (const bool is_last_resort : {false, true}) {
      std::map<NodeId, int> loads = estimate_loads(parents, count);
      for (const ProcessId child : children) {
        if (loads.contains(child.node)) ++loads[child.node];
      }
      start(parents, command, is_last_resort, launcher, std::move(loads), started);
    }
    if (std::ssize(started) < command.size) return std::nullopt;
    std::ranges::sort(started);
    children.insert(children.end(), started.begin(), started.end());
  }

  std::vector<ProcessId> everyone = parents.members();
  everyone.insert(everyone.end(), children.begin(), children.end());
  const auto context_id = allocate_context_id(parents.engine(), Group(std::move(everyone)));
  const auto world_context_id = allocate_context_id(parents.engine(), Group(children));
  if (!context_id || !world_context_id) return std::nullopt;
  return JoinMessage{.context_id = *context_id,
                     .members = std::move(children),
                     .homes = choose_homes(parents, count),
                     .parents = parents.members(),
                     .parents_homes = parents.engine().homes().of(parents.members()),
                     .world_context_id = world_context_id,
                     .commands = commands};
}

// Any other program may take a script as mere input, which its children need too.
bool is_in_our_language(std::string_view file) {
  constexpr auto languages =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"python", ".py"},
                                                                    {"pypy", ".py"},
                                                                    {"julia", ".jl"},
                                                                    {"perl", ".pl"},
                                                                    {"ruby", ".rb"},
                                                                    {"lua", ".lua"},
                                                                    {"tclsh", ".tcl"}});
  const std::string_view name = program_invocation_short_name;
  return std::ranges::any_of(languages, [&](const auto& language) {
    return name.starts_with(language.first) && file.ends_with(language.second);
  });
}

}  // namespace

std::optional<std::string> inescapable_script(Engine& engine) {
  const std::vector<std::string>& command = engine.agent_client().startup_info().command;
  const std::vector<std::string>& own = board::process_arguments();
  const std::size_t kept = replace_own_arguments(engine, {}).words_kept;
  for (const std::string& word : std::span(own).first(own.size() - (command.size() - kept))) {
    if (is_script_of(command[kept - 1], word) || is_in_our_language(word)) return word;
  }
  return std::nullopt;
}

Status spawn_children(Communicator& parents, int root, const std::vector<SpawnCommand>& commands,
                      CommunicatorRef& result) {
  Engine& engine = parents.engine();
  const std::uint64_t request_id = engine.begin_creation();
  engine.note_spawn();
  Status status = synchronize(parents);

  ChildLauncher launcher(engine);
  std::optional<JoinMessage> join_message;
  if (status.ok()) {
    if (parents.rank() == root && !commands.empty())
      join_message = prepare(parents, commands, launcher);
    status = broadcast_value(parents, root, join_message);
  }

  CommunicatorRef intercomm;
  if (join_message) {
    engine.homes().record(join_message->members, join_message->homes);
    intercomm = std::make_shared<Communicator>(engine, join_message->context_id, parents.group(),
                                               make_group(join_message->members));
  }
  engine.end_creation(request_id,
                      intercomm ? std::optional(intercomm->context_id()) : std::nullopt);
  if (status.ok()) status = synchronize(parents);

  if (intercomm && status.ok()) {
    launcher.send_join(*join_message);
    parents.adopt(*intercomm);
    intercomm->merges_first = true;
    result = std::move(intercomm);
  } else {
    if (intercomm) intercomm->revoke();
    launcher.send_abort();
  }
  return status;
}

}  // namespace tocsin::messaging
