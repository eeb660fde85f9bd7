// The tool interface. The standard allows it to have no variables, events or categories, which
// leaves only sessions to keep. The table gives the error of each call that names anything else.
#include "mpi/calls/tools.hpp"

#include <algorithm>
#include <mutex>
#include <set>

#include "mpi/tools/enter.hpp"

struct MPIR_T_pvar_handle_s {};
struct MPIR_T_pvar_session_s {};

namespace {
MPIR_T_pvar_handle_s all_handles;
}
MPIR_T_pvar_handle_s* const MPI_T_PVAR_ALL_HANDLES = &all_handles;

namespace tocsin::mpi {
namespace {

std::mutex mutex;

std::set<MPI_T_pvar_session>& sessions() {
  static auto& all = *new std::set<MPI_T_pvar_session>;  // Tools finalize in exit handlers.
  return all;
}

void require_session(MPI_T_pvar_session session) {
  if (!sessions().contains(session)) reject(MPI_T_ERR_INVALID_SESSION, "no such session");
}

}  // namespace

void t_init_thread(int required, int& provided) {
  provided = std::clamp(required, MPI_THREAD_SINGLE, MPI_THREAD_MULTIPLE);
  ++tool_interface_users;
}

void t_finalize() { --tool_interface_users; }

void t_count_none(int& count) { count = 0; }

void t_pvar_session_create(MPI_T_pvar_session& session) {
  const std::scoped_lock lock(mutex);
  session = *sessions().insert(new MPIR_T_pvar_session_s).first;
}

void t_pvar_session_free(MPI_T_pvar_session& session) {
  const std::scoped_lock lock(mutex);
  require_session(session);
  sessions().erase(session);
  delete std::exchange(session, MPI_T_PVAR_SESSION_NULL);
}

// Starting, stopping or resetting all of a session's handles succeeds, since it has none.
void t_pvar_start(MPI_T_pvar_session session, MPI_T_pvar_handle handle) {
  const std::scoped_lock lock(mutex);
  require_session(session);
  if (handle != MPI_T_PVAR_ALL_HANDLES) reject(MPI_T_ERR_INVALID_HANDLE, "no such handle");
}

}  // namespace tocsin::mpi
