#include <sys/auxv.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <filesystem>
#include <utility>

#include "messaging/spawn/children.hpp"
#include "messaging/spawn/disconnection.hpp"
#include "mpi/calls/processes.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/info/info.hpp"
#include "mpi/requests/detached_requests.hpp"

namespace tocsin::mpi {
namespace {

namespace fs = std::filesystem;

// A child runs under the job's name for the program. Another link to the same file may be meant as
// another program: one that goes by `argv[0]`, or the Python of another environment.
bool is_own_program(const fs::path& command) {
  if (command == program_invocation_name || command == program_invocation_short_name) return true;
  const fs::path self = "/proc/self/exe";
  std::error_code unreadable;
  const auto is_same_name = [&](const fs::path& name) {
    return name.filename() == command.filename() &&
           fs::equivalent(name.parent_path() / ".", command.parent_path() / ".", unreadable);
  };
  if (!fs::equivalent(command, self, unreadable)) return false;
  if (is_same_name(self) || is_same_name(fs::read_symlink(self, unreadable))) return true;
  const auto* executed = std::bit_cast<const char*>(::getauxval(AT_EXECFN));
  for (const fs::path& name : {fs::path(executed), fs::path(program_invocation_name)}) {
    if (fs::equivalent(name, self, unreadable)) return is_same_name(name);
  }
  // The job's name was relative to a folder that this process has left.
  return command.filename() == program_invocation_short_name;
}

// Where every child gets the script anyway, the arguments have to name it too, and lose it here.
std::optional<Failure> take_script(const std::string& script, std::vector<std::string>& arguments) {
  const auto named = std::ranges::find_if(
      arguments, [](const std::string& word) { return !word.starts_with('-'); });
  std::error_code unreadable;
  if (named == arguments.end() ||
      (*named != script && !std::filesystem::equivalent(*named, script, unreadable))) {
    return Failure{MPI_ERR_SPAWN,
                   fmt::format("only the job's own script, \"{0}\", can be started. To start "
                               "others, run the job as `mpiexec {1} {0}`",
                               script, program_invocation_short_name)};
  }
  arguments.erase(arguments.begin(), named + 1);
  return std::nullopt;
}

// Returns the error in the root's arguments, if any.
std::optional<Failure> read_spawn_command(messaging::Engine& engine, const char* command,
                                          char** argv, int maxprocs, MPI_Info info,
                                          messaging::SpawnCommand& result) {
  if (command == nullptr) return Failure{MPI_ERR_ARG, "command is a null pointer"};
  if (maxprocs <= 0) {
    return Failure{MPI_ERR_ARG, fmt::format("maxprocs is {}, but must be positive", maxprocs)};
  }
  // An agent runs nothing but the program on its own command line.
  if (!is_own_program(command)) {
    return Failure{MPI_ERR_SPAWN,
                   fmt::format("command is \"{}\", but only the job's own program, \"{}\", can be "
                               "started",
                               command, program_invocation_name)};
  }
  result.size = maxprocs;
  for (; argv != MPI_ARGV_NULL && *argv != nullptr; ++argv) result.arguments.emplace_back(*argv);
  const std::optional<std::string> script = inescapable_script(engine);
  result.allows_wrapper_arguments =
      script || to_hints(info, "info").get("tocsin_wrapper_arguments") == "true";
  return script ? take_script(*script, result.arguments) : std::nullopt;
}

}  // namespace

Result comm_spawn(const char* command, char** argv, int maxprocs, MPI_Info info, int root,
                  messaging::Communicator& comm, MPI_Comm& intercomm, int* array_of_errcodes) {
  return comm_spawn_multiple(1, const_cast<char**>(&command), &argv, &maxprocs, &info, root, comm,
                             intercomm, array_of_errcodes);
}

Result comm_spawn_multiple(int count, char** programs, char*** argvs, const int* maxprocs,
                           const MPI_Info* infos, int root, messaging::Communicator& comm,
                           MPI_Comm& intercomm, int* array_of_errcodes) {
  require_intra(comm, "comm");
  // The root takes part even if its arguments are invalid, or the other ranks would wait forever.
  std::vector<messaging::SpawnCommand> commands;
  std::optional<Failure> argument_error;
  if (comm.rank() == root && (count <= 0 || programs == nullptr || maxprocs == nullptr))
    argument_error = Failure{MPI_ERR_ARG, "there are no commands to start"};
  int requested = 0;
  for (int index = 0; comm.rank() == root && index < count && !argument_error; ++index) {
    argument_error = read_spawn_command(
        comm.engine(), programs[index], argvs != MPI_ARGVS_NULL ? argvs[index] : MPI_ARGV_NULL,
        maxprocs[index], infos != nullptr ? infos[index] : MPI_INFO_NULL, commands.emplace_back());
    requested += commands.back().size;
  }
  if (argument_error) commands.clear();

  messaging::CommunicatorRef children;
  const messaging::Status status = spawn_children(comm, root, commands, children);
  intercomm = add_comm(children, comm);
  if (array_of_errcodes != MPI_ERRCODES_IGNORE) {
    const int known = children ? children->peer_count() : argument_error ? 0 : requested;
    std::fill_n(array_of_errcodes, known, children ? MPI_SUCCESS : MPI_ERR_SPAWN);
  }
  if (children || !status.ok()) return outcome(comm, status);
  return argument_error.value_or(
      Failure{MPI_ERR_SPAWN, "the root failed; it can start only the job's own program"});
}

void comm_get_parent(MPI_Comm& parent) { parent = parent_handle(); }

Result comm_disconnect(MPI_Comm& comm) {
  const messaging::CommunicatorRef leaving = to_comm(comm, "comm").share();
  if (comm != MPI_COMM_WORLD && comm != MPI_COMM_SELF)
    detached_requests().complete([&](const auto& each) { return &each == leaving.get(); });
  // Requests hold a share. So do the handle, `leaving`, and with threads this call.
  const long idle_count = leaving->engine().allows_threads() ? 3 : 2;
  if (comm != MPI_COMM_WORLD) disconnect(*leaving, leaving.use_count() > idle_count);
  Result removed = remove_comm(comm);
  if (removed.failed()) return removed;
  return outcome(*leaving, metadata(*leaving).dropped);
}

}  // namespace tocsin::mpi
