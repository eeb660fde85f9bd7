#include "open_mpi/arguments.hpp"

#include <string_view>

alignas(64) int mpi_fortran_bottom_, mpi_fortran_in_place_, mpi_fortran_errcodes_ignore_,
    mpi_fortran_unweighted_, mpi_fortran_weights_empty_;
alignas(64) tocsin::open_mpi::Status::Theirs mpi_fortran_status_ignore_,
    mpi_fortran_statuses_ignore_;

// C code that is handed a Fortran status compares it with these.
MPI_Fint* MPI_F_STATUS_IGNORE = &mpi_fortran_status_ignore_.source;
MPI_Fint* MPI_F_STATUSES_IGNORE = &mpi_fortran_statuses_ignore_.source;

namespace tocsin::open_mpi {

ShortString::~ShortString() {
  if (text_ == nullptr) return;
  const std::size_t length = std::string_view(buffer_.data()).copy(text_, room_ - 1);
  text_[length] = '\0';
  if (length_ != nullptr) *length_ = static_cast<int>(length);
}

// Open MPI has a type for each level of the hardware. A process is taken to share no part of its
// node with another, as Open MPI does when processes are not bound.
int split_by_type(MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm* newcomm) {
  constexpr int hardware_thread = 1;
  constexpr int board = 8;
  constexpr int host = 9;
  constexpr int cluster = 11;
  if (type == board || type == host) type = SplitType::from_core(MPI_COMM_TYPE_SHARED);
  if (type < hardware_thread || type > cluster) {
    return core::Comm_split_type(comm, SplitType::to_core(type), key, info, newcomm);
  }
  int color = 0;
  const int error = type < board ? core::Comm_rank(comm, &color) : MPI_SUCCESS;
  return error != MPI_SUCCESS ? error : core::Comm_split(comm, color, key, newcomm);
}

int count_peers(MPI_Comm comm) {
  int is_inter = 0;
  int count = 0;
  if (core::Comm_test_inter(comm, &is_inter) != MPI_SUCCESS) return 0;
  (is_inter != 0 ? core::Comm_remote_size : core::Comm_size)(comm, &count);
  return count;
}

int count_neighbors(MPI_Comm comm, bool outgoing) {
  int topology = MPI_UNDEFINED;
  int count = 0;
  int other = 0;
  core::Topo_test(comm, &topology);
  if (topology == MPI_CART) {
    core::Cartdim_get(comm, &count);
    count *= 2;
  } else if (topology == MPI_GRAPH) {
    core::Comm_rank(comm, &other);
    core::Graph_neighbors_count(comm, other, &count);
  } else if (topology == MPI_DIST_GRAPH) {
    int is_weighted = 0;
    core::Dist_graph_neighbors_count(comm, outgoing ? &other : &count, outgoing ? &count : &other,
                                     &is_weighted);
  }
  return count;
}

void count_from_one(int* indices, int count, int error) {
  // A call that rejected its arguments has written neither the indices nor their count.
  error = Error::to_core(error);
  if (error == MPI_ERR_ARG || error == MPI_ERR_COUNT || error == MPI_ERR_REQUEST) return;
  for (int& index : std::span(indices, std::max(count, 0))) index += index >= 0 ? 1 : 0;
}

}  // namespace tocsin::open_mpi
