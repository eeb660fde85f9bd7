// Starting and ending the library, for MPI_Init, MPI_Finalize and sessions.
#include "mpi/environment/lifetime.hpp"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

#include "base/main_thread.hpp"
#include "board/agent_client.hpp"
#include "board/exit_witness.hpp"
#include "messaging/engine/resender.hpp"
#include "messaging/spawn/disconnection.hpp"
#include "mpi/calls/environment.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/entry/inexact_results.hpp"
#include "mpi/environment/join_result.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/processes/rendezvous.hpp"
#include "mpi/protect/checkpoint_thread.hpp"
#include "mpi/requests/detached_requests.hpp"

namespace tocsin::mpi {
namespace {

int thread_level = MPI_THREAD_SINGLE;
std::thread::id main_thread;
// As MPI_Initialized and MPI_Finalized report it. With a session, the library runs for longer.
constinit std::atomic<Phase> world_phase = Phase::before_init;
int open_sessions = 0;
bool is_exiting = false;
bool is_forked_child = false;

[[gnu::constructor]] void on_library_loaded() { keep_main_thread(); }

messaging::CommunicatorRef singleton_comm(ContextId key) {
  return std::make_shared<messaging::Communicator>(engine(), key,
                                                   messaging::make_group({engine().self()}));
}

// MPI_COMM_WORLD holds the job's initial processes, the children of one MPI_Comm_spawn, or a
// replacement process alone.
messaging::CommunicatorRef find_world() {
  const board::AgentClient& agent_client = engine().agent_client();
  application_number = static_cast<int>(agent_client.startup_info().appnum);
  if (!agent_client.startup_info().parent) {
    return std::make_shared<messaging::Communicator>(
        engine(), world_group(engine().self().attempt),
        messaging::make_group(agent_client.first_processes()));
  }
  messaging::JoinResult join = messaging::await_join(engine());
  if (join.world) {
    open_parent(std::move(join.joined));
    engine().connections().begin(*join.world->local());
    application_number = join.command_index;
    return join.world;
  }
  join_result() = std::move(join);
  return singleton_comm(replacement_world_group);
}

void describe_environment(int world_size) {
  Info& info = to_info(MPI_INFO_ENV, "MPI_INFO_ENV");
  info.set("command", program_invocation_name);
  info.set("maxprocs", std::to_string(world_size));
  info.set("host", engine().agent_client().startup_info().node_name);
  info.set("thread_level", thread_level_name());
  info.set("mpi_memory_alloc_kinds", "mpi,system");
}

// As `mpiexec --initial-errhandler` asks.
void set_initial_errhandler() {
  const char* given = std::getenv("TOCSIN_INITIAL_ERRHANDLER");
  const std::string name =
      given != nullptr ? given : engine().agent_client().startup_info().initial_errhandler;
  to_info(MPI_INFO_ENV, "MPI_INFO_ENV").set("mpi_initial_errhandler", name);
  const MPI_Errhandler handler = name == "mpi_errors_return"  ? MPI_ERRORS_RETURN
                                 : name == "mpi_errors_abort" ? MPI_ERRORS_ABORT
                                                              : MPI_ERRORS_ARE_FATAL;
  for (const MPI_Comm handle : {MPI_COMM_WORLD, MPI_COMM_SELF, parent_handle()}) {
    if (auto* comm = find_comm(handle)) metadata(*comm).errhandler.choose(handler);
  }
}

// Starts the library unless it is running, and calls `on_running` before any checkpoint can save a
// library that this has started. There is no barrier: no rank waits for one that is slow to start,
// or that dies before MPI_Init.
void start_library(int level, void (*on_running)()) {
  static std::mutex starting;
  const std::scoped_lock lock(starting);
  if (phase == Phase::running) return on_running();
  thread_level = level;
  main_thread = std::this_thread::get_id();
  // Standard output is a pipe, which is fully buffered: a killed rank would lose its last lines.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  board::AgentClient& agent_client = board::AgentClient::attach();
  attached_agent_client = &agent_client;
  started_engine = new messaging::Engine(agent_client, transport::make_link_manager(agent_client));
  rendezvous = new Rendezvous(engine());
  open_predefined(MPI_COMM_SELF, "MPI_COMM_SELF", singleton_comm(self_group));
  open_predefined(MPI_COMM_WORLD, "MPI_COMM_WORLD", find_world());
  describe_environment(to_comm(MPI_COMM_WORLD, "comm").size());
  set_initial_errhandler();

  if (thread_level == MPI_THREAD_MULTIPLE) engine().allow_threads();
  phase = Phase::running;
  on_running();
  const bool is_protected = agent_client.startup_info().is_protected;
  if (!is_protected && agent_client.startup_info().node_count > 1)
    messaging::Resender::start_thread(engine());
  agent_client.slot().is_initialized = true;
  // This comes last. From here on the process may be restored, and then has no board for a moment.
  if (is_protected) start_checkpoint_thread(engine());
}

void end_library() {
  detached_requests().complete([](const messaging::Communicator&) { return true; });
  rendezvous->ports.close_all();
  rendezvous->mailbox.close();
  engine().finalize(agree_to_depart(to_comm(MPI_COMM_WORLD, "comm")));
  phase = Phase::finalized;
}

// The program's older exit handlers run after the library's, and may end its last session.
void end_library_if_exiting() {
  if (is_exiting && open_sessions == 0 && world_phase != Phase::running) end_library();
}

void leave_job(int status) {
  if (is_forked_child || phase != Phase::running) return;
  const InexactResults allowed;
  const std::unique_lock lock(engine());
  is_exiting = true;
  // The other ranks may go on to MPI_Init, and then wait for this one.
  if (status != 0 && world_phase == Phase::before_init && open_sessions == 0)
    to_comm(MPI_COMM_WORLD, "comm").revoke();
  end_library_if_exiting();
}

// A program may begin a new session after its last has ended, so the library runs until it exits,
// or executes another.
void end_library_at_exit() {
  ::pthread_atfork(nullptr, nullptr, [] { is_forked_child = true; });
  ::on_exit([](int status, void* /*argument*/) { leave_job(status); }, nullptr);
  static const pid_t member = ::getpid();  // vfork runs no handler.
  board::observe_exit_and_exec(nullptr, [] {
    if (::getpid() == member && open_sessions == 0 && world_phase != Phase::running) leave_job(0);
  });
}

}  // namespace

const char* thread_level_name() {
  constexpr std::array levels{"MPI_THREAD_SINGLE", "MPI_THREAD_FUNNELED", "MPI_THREAD_SERIALIZED",
                              "MPI_THREAD_MULTIPLE"};
  return levels.at(thread_level);
}

std::unique_lock<messaging::Engine> begin_session() {
  if (phase == Phase::finalized)
    reject(MPI_ERR_OTHER, "MPI_Finalize has ended the library; begin the session before that call");
  // The level cannot be raised later, for another session or for MPI_Init_thread.
  start_library(MPI_THREAD_MULTIPLE, [] {});
  std::unique_lock lock(engine());
  static bool ends_at_exit = false;
  if (!std::exchange(ends_at_exit, true)) end_library_at_exit();
  ++open_sessions;
  publish_use_of_mpi();
  return lock;
}

void publish_use_of_mpi() {
  engine().agent_client().slot().is_outside_mpi =
      open_sessions == 0 && world_phase != Phase::running;
}

void end_session() {
  --open_sessions;
  publish_use_of_mpi();
  end_library_if_exiting();
}

void init(int* argc, char*** argv) {
  int provided = 0;
  init_thread(argc, argv, MPI_THREAD_SINGLE, provided);
}

void init_thread(int* /*argc*/, char*** /*argv*/, int required, int& provided) {
  if (world_phase != Phase::before_init) reject(MPI_ERR_OTHER, "MPI has already been initialized");
  start_library(std::clamp(required, MPI_THREAD_SINGLE, MPI_THREAD_MULTIPLE), [] {
    main_thread = std::this_thread::get_id();
    world_phase = Phase::running;
  });
  const std::unique_lock lock(engine());
  publish_use_of_mpi();
  provided = thread_level;
}

Result finalize() {
  if (world_phase != Phase::running) reject(MPI_ERR_OTHER, "no MPI_Init is in effect");
  // Libraries run their cleanup from these attributes' delete callbacks, which may communicate.
  for (const MPI_Comm handle : {MPI_COMM_SELF, MPI_COMM_WORLD}) {
    Result result = metadata(to_comm(handle, "comm")).attributes.clear(handle);
    if (result.failed()) return result;
  }
  open_sessions == 0 ? end_library() : complete_detached_requests(messaging::SessionId::world);
  world_phase = Phase::finalized;
  return {};
}

void initialized(int& flag) { flag = world_phase != Phase::before_init; }

void finalized(int& flag) { flag = world_phase == Phase::finalized; }

void query_thread(int& provided) { provided = thread_level; }

void is_thread_main(int& flag) { flag = std::this_thread::get_id() == main_thread; }

}  // namespace tocsin::mpi
