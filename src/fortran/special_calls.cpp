// The few calls, besides those for attributes, whose Fortran form the table cannot describe.
#include <deque>
#include <memory>

#include "fortran/arguments.hpp"
#include "fortran/strings.hpp"

namespace tocsin::fortran {
namespace {

struct FortranRequestCallbacks {
  using Query = void(MPI_Aint* extra, MPI_Status* status, int* ierror);
  using Free = void(MPI_Aint* extra, int* ierror);
  using Cancel = void(MPI_Aint* extra, int* complete, int* ierror);

  Query* on_query;
  Free* on_free;
  Cancel* on_cancel;
  MPI_Aint* extra;  // The application's variable itself, which its callbacks may modify.

  static int query(void* state, MPI_Status* status) {
    const auto* self = static_cast<FortranRequestCallbacks*>(state);
    return call_back(self->on_query, self->extra, status);
  }
  static int free(void* state) {
    const std::unique_ptr<FortranRequestCallbacks> self(
        static_cast<FortranRequestCallbacks*>(state));
    return call_back(self->on_free, self->extra);
  }
  static int cancel(void* state, int complete) {
    const auto* self = static_cast<FortranRequestCallbacks*>(state);
    return call_back(self->on_cancel, self->extra, &complete);
  }
};

// For a call that takes the room in a string, and returns the length that it needs. Both count the
// terminator in C, and not in Fortran. A room of 0 only asks for the length.
int get_text(auto get, int& length, char* text, std::size_t text_length) {
  const int room = length > 0 ? length + 1 : length;
  int needed = room;
  const int error = get(&needed, OutputString(text, text_length, room).data());
  if (needed != room) length = needed - 1;
  return error;
}

}  // namespace

extern "C" {

void pmpi_grequest_start_(FortranRequestCallbacks::Query* query,
                          FortranRequestCallbacks::Free* free,
                          FortranRequestCallbacks::Cancel* cancel, MPI_Aint* extra,
                          MPI_Request* request, int* ierror) {
  auto* state = new FortranRequestCallbacks{query, free, cancel, extra};
  const int error =
      PMPI_Grequest_start(FortranRequestCallbacks::query, FortranRequestCallbacks::free,
                          FortranRequestCallbacks::cancel, state, request);
  if (error != MPI_SUCCESS) delete state;
  report(error, ierror);
}
TOCSIN_FORTRAN_NAMES(grequest_start);

// Only the root's arguments mean anything. Row i of the matrix `argv` belongs to command i.
void pmpi_comm_spawn_multiple_(const int* count, const char* commands, const char* argv,
                               const int* maxprocs, const MPI_Info* infos, const int* root,
                               const MPI_Comm* comm, MPI_Comm* intercomm, int* errcodes,
                               int* ierror, std::size_t command_length,
                               std::size_t argument_length) {
  update_sentinel_copies();
  refuse_possible(sentinel::errcodes_ignore, errcodes);
  int rank = MPI_UNDEFINED;
  if (const int error = PMPI_Comm_rank(*comm, &rank); error != MPI_SUCCESS)
    return report(error, ierror);
  const bool has_arguments = rank == *root && *argv != '\0';  // As in MPI_ARGVS_NULL.
  std::deque<std::string> names;
  std::deque<Arguments> arguments;
  std::vector<char*> c_commands;
  std::vector<char**> c_argv;
  for (int index = 0; rank == *root && index < *count; ++index) {
    names.push_back(trimmed(commands + index * command_length, command_length));
    c_commands.push_back(names.back().data());
    if (has_arguments)
      arguments.emplace_back(argv + index * argument_length, argument_length, *count);
    c_argv.push_back(has_arguments ? arguments.back().data() : MPI_ARGV_NULL);
  }
  report(PMPI_Comm_spawn_multiple(*count, c_commands.data(), c_argv.data(), maxprocs, infos, *root,
                                  *comm, intercomm, to_array(errcodes)),
         ierror);
}
TOCSIN_FORTRAN_NAMES(comm_spawn_multiple);

void pmpi_info_get_string_(const MPI_Info* info, const char* key, int* buflen, char* value,
                           int* flag, int* ierror, std::size_t key_length,
                           std::size_t value_length) {
  const auto get = [&](int* length, char* text) {
    return PMPI_Info_get_string(*info, trimmed(key, key_length).c_str(), length, text, flag);
  };
  report(get_text(get, *buflen, value, value_length), ierror);
}
TOCSIN_FORTRAN_NAMES(info_get_string);

void pmpi_session_get_nth_pset_(const MPI_Session* session, const MPI_Info* info, const int* n,
                                int* pset_len, char* name, int* ierror, std::size_t name_length) {
  const auto get = [&](int* length, char* text) {
    return PMPI_Session_get_nth_pset(*session, *info, *n, length, text);
  };
  report(get_text(get, *pset_len, name, name_length), ierror);
}
TOCSIN_FORTRAN_NAMES(session_get_nth_pset);

// A status has the same layout in both interfaces. These are MPICH's names for its conversions.
void mpi_status_f2f08_(const MPI_Status* from, MPI_Status* to, int* ierror) {
  *to = *from;
  report(MPI_SUCCESS, ierror);
}
TOCSIN_FORTRAN_ALIAS(mpi_status_f082f_, mpi_status_f2f08_);
TOCSIN_FORTRAN_ALIAS(__mpi_f08_types_MOD_mpi_status_f2f08, mpi_status_f2f08_);
TOCSIN_FORTRAN_ALIAS(__mpi_f08_types_MOD_mpi_status_f082f, mpi_status_f2f08_);

// An opaque call is enough to make the compiler assume that the buffer has changed.
void mpi_f_sync_reg_(void* /*buffer*/) {}
TOCSIN_FORTRAN_ALIAS(mpi_f_sync_reg_f08ts_, mpi_f_sync_reg_);
}

}  // namespace tocsin::fortran
