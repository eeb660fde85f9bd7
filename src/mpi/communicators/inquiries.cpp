// The local (non-collective) calls on a communicator.
#include <algorithm>

#include "mpi/calls/communicators.hpp"
#include "mpi/entry/text.hpp"

namespace tocsin::mpi {

using messaging::Communicator;

void comm_rank(Communicator& comm, int& rank) { rank = comm.rank(); }

void comm_size(Communicator& comm, int& size) { size = comm.size(); }

void comm_group(Communicator& comm, MPI_Group& group) {
  group = add_group(comm.group(), metadata(comm).session);
}

void comm_compare(Communicator& comm1, Communicator& comm2, int& result) {
  static_assert(MPI_IDENT < MPI_CONGRUENT && MPI_CONGRUENT < MPI_SIMILAR &&
                MPI_SIMILAR < MPI_UNEQUAL);
  if (&comm1 == &comm2 || comm1.is_inter() != comm2.is_inter()) {
    result = &comm1 == &comm2 ? MPI_IDENT : MPI_UNEQUAL;
    return;
  }
  result = std::max(MPI_CONGRUENT, compare(*comm1.group(), *comm2.group()));
  if (comm1.is_inter()) {
    result = std::max(result, compare(*comm1.remote_group(), *comm2.remote_group()));
  }
}

void comm_set_name(Communicator& comm, std::string_view comm_name) {
  metadata(comm).name = to_name(comm_name);
}

void comm_get_name(MPI_Comm comm, char* comm_name, int& resultlen) {
  resultlen = copy_text(comm == MPI_COMM_NULL ? "MPI_COMM_NULL" : to_metadata(comm, "comm").name,
                        comm_name, MPI_MAX_OBJECT_NAME);
}

void comm_test_inter(Communicator& comm, int& flag) { flag = comm.is_inter(); }

void comm_remote_size(Communicator& comm, int& size) {
  require_inter(comm, "comm");
  size = comm.peer_count();
}

void comm_remote_group(Communicator& comm, MPI_Group& group) {
  require_inter(comm, "comm");
  group = add_group(comm.remote_group(), metadata(comm).session);
}

}  // namespace tocsin::mpi
