// MPI_Init and MPI_Finalize.
#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <utility>

#include "base/main_thread.hpp"
#include "board/agent_client.hpp"
#include "messaging/engine/resender.hpp"
#include "messaging/spawn/disconnection.hpp"
#include "mpi/calls/environment.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/environment/join_result.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/protect/checkpoint_thread.hpp"

namespace tocsin::mpi {
namespace {

int thread_level = MPI_THREAD_SINGLE;
std::thread::id main_thread;

[[gnu::constructor]] void on_library_loaded() { keep_main_thread(); }

messaging::CommunicatorRef singleton_comm(ContextId key) {
  return std::make_shared<messaging::Communicator>(engine(), key,
                                                   messaging::make_group({engine().self()}));
}

// MPI_COMM_WORLD holds the job's initial processes, the children of one MPI_Comm_spawn, or a
// replacement process alone.
messaging::CommunicatorRef find_world() {
  const board::AgentClient& agent_client = engine().agent_client();
  if (!agent_client.startup_info().parent) {
    return std::make_shared<messaging::Communicator>(
        engine(), world_group(engine().self().attempt),
        messaging::make_group(agent_client.first_processes()));
  }
  messaging::JoinResult join = messaging::await_join(engine());
  if (join.world) {
    open_parent(std::move(join.joined));
    engine().connections().begin(join.world->local());
    return join.world;
  }
  join_result() = std::move(join);
  return singleton_comm(replacement_world_group);
}

void describe_environment(int world_size) {
  constexpr std::array levels{"MPI_THREAD_SINGLE", "MPI_THREAD_FUNNELED", "MPI_THREAD_SERIALIZED",
                              "MPI_THREAD_MULTIPLE"};
  Info& info = to_info(MPI_INFO_ENV, "MPI_INFO_ENV");
  info.set("command", program_invocation_name);
  info.set("maxprocs", std::to_string(world_size));
  info.set("host", engine().agent_client().startup_info().node_name);
  info.set("thread_level", levels.at(thread_level));
}

// As `mpiexec --initial-errhandler` asks.
void set_initial_errhandler() {
  const char* given = std::getenv("TOCSIN_INITIAL_ERRHANDLER");
  const std::string_view name = given != nullptr ? given : "mpi_errors_are_fatal";
  to_info(MPI_INFO_ENV, "MPI_INFO_ENV").set("mpi_initial_errhandler", name);
  const MPI_Errhandler handler = name == "mpi_errors_return"  ? MPI_ERRORS_RETURN
                                 : name == "mpi_errors_abort" ? MPI_ERRORS_ABORT
                                                              : MPI_ERRORS_ARE_FATAL;
  for (const MPI_Comm handle : {MPI_COMM_WORLD, MPI_COMM_SELF, parent_handle()}) {
    if (auto* comm = find_comm(handle)) metadata(*comm).errhandler.choose(handler);
  }
}

}  // namespace

void init(int* argc, char*** argv) {
  int provided = 0;
  init_thread(argc, argv, MPI_THREAD_SINGLE, provided);
}

// There is no barrier: no rank waits for one that is slow to start, or that dies before MPI_Init.
void init_thread(int* /*argc*/, char*** /*argv*/, int required, int& provided) {
  if (phase != Phase::before_init) reject(MPI_ERR_OTHER, "MPI has already been initialized");
  provided = thread_level = std::clamp(required, MPI_THREAD_SINGLE, MPI_THREAD_MULTIPLE);
  main_thread = std::this_thread::get_id();
  // Standard output is a pipe, which is fully buffered: a killed rank would lose its last lines.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  board::AgentClient& agent_client = board::AgentClient::attach();
  attached_agent_client = &agent_client;
  started_engine = new messaging::Engine(agent_client, transport::make_link_manager(agent_client));
  open_predefined(MPI_COMM_SELF, "MPI_COMM_SELF", singleton_comm(self_group));
  open_predefined(MPI_COMM_WORLD, "MPI_COMM_WORLD", find_world());
  describe_environment(to_comm(MPI_COMM_WORLD, "comm").size());
  set_initial_errhandler();

  if (thread_level == MPI_THREAD_MULTIPLE) engine().allow_threads();
  phase = Phase::running;
  const bool is_protected = agent_client.startup_info().is_protected;
  if (!is_protected && agent_client.startup_info().node_count > 1)
    messaging::Resender::start_thread(engine());
  agent_client.slot().is_initialized = true;
  // This comes last. From here on the process may be restored, and then has no board for a moment.
  if (is_protected) start_checkpoint_thread(engine());
}

Result finalize() {
  // Libraries run their cleanup from these attributes' delete callbacks, which may communicate.
  for (const MPI_Comm handle : {MPI_COMM_SELF, MPI_COMM_WORLD}) {
    Result result = metadata(to_comm(handle, "comm")).attributes.clear(handle);
    if (result.failed()) return result;
  }
  engine().finalize(agree_to_depart(to_comm(MPI_COMM_WORLD, "comm")));
  phase = Phase::finalized;
  return {};
}

void initialized(int& flag) { flag = phase != Phase::before_init; }

void finalized(int& flag) { flag = phase == Phase::finalized; }

void query_thread(int& provided) { provided = thread_level; }

void is_thread_main(int& flag) { flag = std::this_thread::get_id() == main_thread; }

}  // namespace tocsin::mpi
