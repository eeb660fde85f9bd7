// The collectives that move data to or from a root.
#include "mpi/calls/collectives.hpp"
#include "mpi/collectives/buffers.hpp"

namespace tocsin::mpi {
namespace {

using collectives::Sizes;
using messaging::Communicator;

// A rank whose own block is empty sends no message, so such a root could not tell whether the
// others have blocks.
void check_no_blocks(std::size_t block_size, const char* own_count) {
  if (block_size == 0) return;
  reject(MPI_ERR_COUNT,
         "{} is for 0 bytes, but must match the {} of each rank's block. To leave out the root's "
         "own, use MPI_IN_PLACE",
         own_count, block_size);
}

// `mine()` checks and returns this rank's buffer, and `all()` the root's blocks. They are callbacks
// because MPI ignores those arguments at some ranks, where they may be invalid.
void gather_with(Schedule& schedule, const void* sendbuf, auto mine, auto all, int root,
                 Sizes sizes, Communicator& comm) {
  if (comm.is_inter()) {
    if (root == MPI_ROOT) intercomm_collectives(schedule, comm).gather_from_others(all());
    if (root >= 0) intercomm_collectives(schedule, comm).gather_to(root, mine());
    return;
  }
  const bool is_root = comm.rank() == root;
  const auto blocks = is_root ? all() : collectives::Blocks();
  const messaging::ConstBuffer own = is_root && in_place(sendbuf, comm) ? blocks[root] : mine();
  if (is_root && sizes == Sizes::equal && own.size() == 0)
    check_no_blocks(blocks[root].size(), "sendcount");
  sign_root(schedule, root, comm);
  if (sizes == Sizes::equal) schedule.sign_size(own.size());
  collectives::gather(schedule, layout_of(comm), own, blocks, root, sizes);
}

void scatter_with(Schedule& schedule, const void* recvbuf, auto mine, auto all, int root,
                  Sizes sizes, Communicator& comm) {
  if (comm.is_inter()) {
    if (root == MPI_ROOT) intercomm_collectives(schedule, comm).scatter_to_others(all());
    if (root >= 0) intercomm_collectives(schedule, comm).scatter_from(root, mine());
    return;
  }
  const bool is_root = comm.rank() == root;
  const auto blocks = is_root ? all() : collectives::ConstBlocks();
  // A copy onto itself is skipped, so the send buffer is not written.
  const auto where_it_is = [](messaging::ConstBuffer block) {
    return messaging::Buffer{const_cast<void*>(block.base), block.count, block.type};
  };
  const auto own = is_root && in_place(recvbuf, comm) ? where_it_is(blocks[root]) : mine();
  // Each rank picks the algorithm, and cuts up what it relays, by the size that it expects.
  if (is_root && sizes == Sizes::equal && own.size() > blocks[root].size()) {
    reject(MPI_ERR_COUNT, "recvcount is for {} bytes, but must match the {} that each rank is sent",
           own.size(), blocks[root].size());
  }
  if (is_root && sizes == Sizes::equal && own.size() == 0)
    check_no_blocks(blocks[root].size(), "recvcount");
  sign_root(schedule, root, comm);
  if (sizes == Sizes::equal) {
    schedule.sign_size(own.size());
    schedule.sign_size(is_root ? blocks[root].size() : own.size());
  }
  collectives::scatter(schedule, layout_of(comm), blocks, own, root, sizes);
}

}  // namespace

void bcast(Schedule& schedule, void* base, MPI_Count count, MPI_Datatype type, int root,
           Communicator& comm) {
  if (root == MPI_PROC_NULL) return;
  const auto buffer = to_buffer(base, count, type, {"buffer", "count", "datatype"});
  sign_root(schedule, root, comm);
  schedule.sign_size(buffer.size());
  const auto fit = schedule.carry(collectives::Fit::whole);
  if (!comm.is_inter()) return collectives::broadcast(schedule, layout_of(comm), buffer, root);
  if (root == MPI_ROOT) return intercomm_collectives(schedule, comm).broadcast_to_others(buffer);
  intercomm_collectives(schedule, comm).broadcast_from(root, buffer);
}

void gather(Schedule& schedule, const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
            void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int root,
            Communicator& comm) {
  const auto mine = [&] { return to_buffer(sendbuf, sendcount, sendtype); };
  const auto all = [&] { return to_blocks(recvbuf, recvcount, recvtype); };
  gather_with(schedule, sendbuf, mine, all, root, Sizes::equal, comm);
}

void gatherv(Schedule& schedule, const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
             void* recvbuf, IntegerArray counts, IntegerArray displs, MPI_Datatype recvtype,
             int root, Communicator& comm) {
  const auto mine = [&] { return to_buffer(sendbuf, sendcount, sendtype); };
  const auto all = [&] { return to_blocks(recvbuf, counts, displs, recvtype, comm.peer_count()); };
  gather_with(schedule, sendbuf, mine, all, root, Sizes::varying, comm);
}

void scatter(Schedule& schedule, const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
             void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int root,
             Communicator& comm) {
  const auto mine = [&] { return to_buffer(recvbuf, recvcount, recvtype); };
  const auto all = [&] { return to_blocks(sendbuf, sendcount, sendtype); };
  scatter_with(schedule, recvbuf, mine, all, root, Sizes::equal, comm);
}

void scatterv(Schedule& schedule, const void* sendbuf, IntegerArray counts, IntegerArray displs,
              MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype,
              int root, Communicator& comm) {
  const auto mine = [&] { return to_buffer(recvbuf, recvcount, recvtype); };
  const auto all = [&] { return to_blocks(sendbuf, counts, displs, sendtype, comm.peer_count()); };
  scatter_with(schedule, recvbuf, mine, all, root, Sizes::varying, comm);
}

}  // namespace tocsin::mpi
