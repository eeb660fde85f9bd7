#include "front_end/arguments.hpp"

#include <string_view>

namespace tocsin::front_end {

ShortString::~ShortString() {
  if (text_ == nullptr) return;
  const std::size_t length = std::string_view(buffer_.data()).copy(text_, room_ - 1);
  text_[length] = '\0';
  if (length_ != nullptr) *length_ = static_cast<int>(length);
}

int count_at_root(MPI_Comm comm, int root, int count) {
  int rank = MPI_UNDEFINED;
  return core::Comm_rank(comm, &rank) == MPI_SUCCESS && rank == root ? count : 0;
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

}  // namespace tocsin::front_end
