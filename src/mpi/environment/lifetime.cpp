// MPI_Init and MPI_Finalize.
#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <utility>

#include "board/attachment.hpp"
#include "mpi/calls/environment.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/environment/arrival.hpp"
#include "mpi/environment/process.hpp"

namespace tocsin::mpi {
namespace {

int thread_level = MPI_THREAD_SINGLE;
std::thread::id main_thread;

messaging::CommunicatorRef alone_in(GroupKey key) {
  return std::make_shared<messaging::Communicator>(engine(), key,
                                                   messaging::make_group({engine().self()}));
}

// That of the job's first processes, of a brood of MPI_Comm_spawn's, or of a replacement alone.
messaging::CommunicatorRef find_world() {
  const board::Attachment& attachment = engine().attachment();
  if (!attachment.welcome().sponsor) {
    return std::make_shared<messaging::Communicator>(
        engine(), world_group(engine().self().attempt),
        messaging::make_group(attachment.first_processes()));
  }
  messaging::Arrival arrived = messaging::await_welcome(engine());
  if (arrived.world) {
    open_parent(std::move(arrived.joined));
    return arrived.world;
  }
  arrival() = std::move(arrived);
  return alone_in(lone_world_group);
}

void describe_environment(int world_size) {
  constexpr std::array levels{"MPI_THREAD_SINGLE", "MPI_THREAD_FUNNELED", "MPI_THREAD_SERIALIZED",
                              "MPI_THREAD_MULTIPLE"};
  Info& info = to_info(MPI_INFO_ENV, "MPI_INFO_ENV");
  info.set("command", program_invocation_name);
  info.set("maxprocs", std::to_string(world_size));
  info.set("host", engine().attachment().welcome().node_name);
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
    if (auto* comm = find_comm(handle)) decorations(*comm).errhandler.choose(handler);
  }
}

}  // namespace

Result init(int* argc, char*** argv) {
  int provided = 0;
  return init_thread(argc, argv, MPI_THREAD_SINGLE, provided);
}

// There is no barrier: nobody waits for a rank that is slow to start, or that dies before it does.
Result init_thread(int* /*argc*/, char*** /*argv*/, int required, int& provided) {
  if (phase != Phase::before_init) reject(MPI_ERR_OTHER, "MPI was initialized before");
  provided = thread_level = std::clamp(required, MPI_THREAD_SINGLE, MPI_THREAD_MULTIPLE);
  main_thread = std::this_thread::get_id();
  // Standard output is a pipe, and a rank that is killed would take its last lines with it.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);

  board::Attachment& attachment = board::Attachment::attach();
  joined_attachment = &attachment;
  started_engine = new messaging::Engine(attachment);
  open_predefined(MPI_COMM_SELF, "MPI_COMM_SELF", alone_in(self_group));
  open_predefined(MPI_COMM_WORLD, "MPI_COMM_WORLD", find_world());
  describe_environment(to_comm(MPI_COMM_WORLD, "comm").size());
  set_initial_errhandler();

  if (thread_level == MPI_THREAD_MULTIPLE) engine().allow_threads();
  phase = Phase::running;
  return {};
}

Result finalize() {
  // Libraries hang their clean-up on these attributes, and it may still communicate.
  for (const MPI_Comm handle : {MPI_COMM_SELF, MPI_COMM_WORLD}) {
    Result result = decorations(to_comm(handle, "comm")).attributes.clear(handle);
    if (result.failed()) return result;
  }
  engine().finalize();
  phase = Phase::finalized;
  return {};
}

Result initialized(int& flag) {
  flag = phase != Phase::before_init;
  return {};
}

Result finalized(int& flag) {
  flag = phase == Phase::finalized;
  return {};
}

Result query_thread(int& provided) {
  provided = thread_level;
  return {};
}

Result is_thread_main(int& flag) {
  flag = std::this_thread::get_id() == main_thread;
  return {};
}

}  // namespace tocsin::mpi
