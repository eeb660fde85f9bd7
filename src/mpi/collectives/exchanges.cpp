// The collectives in which every rank receives from every other.
#include "mpi/calls/collectives.hpp"
#include "mpi/collectives/buffers.hpp"

namespace tocsin::mpi {
namespace {

using collectives::Blocks;
using collectives::ConstBlocks;
using messaging::Communicator;

void allgather_into(Schedule& schedule, const void* sendbuf, MPI_Count sendcount,
                    MPI_Datatype sendtype, const Blocks& all, Communicator& comm) {
  const messaging::ConstBuffer mine =
      in_place(sendbuf, comm) ? all[comm.rank()] : to_buffer(sendbuf, sendcount, sendtype);
  for (int rank = 0; rank < (all.equal() ? 1 : comm.peer_count()); ++rank)
    schedule.sign_size(all[rank].size());
  if (comm.is_inter()) return intercomm_collectives(schedule, comm).allgather(mine, all);
  collectives::allgather(schedule, layout_of(comm), mine, all);
}

// `describe_sent` is not called for MPI_IN_PLACE, where the send arguments are ignored.
void alltoall_into(Schedule& schedule, const void* sendbuf, auto describe_sent,
                   const Blocks& from_each, Communicator& comm) {
  if (from_each.equal()) schedule.sign_size(from_each[0].size());
  if (in_place(sendbuf, comm)) {
    return collectives::alltoall(schedule, layout_of(comm), nullptr, from_each);
  }
  const auto sent = describe_sent();
  const ConstBlocks to_each(sent);
  if (comm.is_inter()) return intercomm_collectives(schedule, comm).alltoall(to_each, from_each);
  collectives::alltoall(schedule, layout_of(comm), &to_each, from_each);
}

}  // namespace

void barrier(Schedule& schedule, Communicator& comm) {
  collectives::barrier(schedule, comm.collectives().everyone());
}

void allgather(Schedule& schedule, const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
               void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, Communicator& comm) {
  allgather_into(schedule, sendbuf, sendcount, sendtype, to_blocks(recvbuf, recvcount, recvtype),
                 comm);
}

void allgatherv(Schedule& schedule, const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
                void* recvbuf, IntegerArray counts, IntegerArray displs, MPI_Datatype recvtype,
                Communicator& comm) {
  allgather_into(schedule, sendbuf, sendcount, sendtype,
                 to_blocks(recvbuf, counts, displs, recvtype, comm.peer_count()), comm);
}

void alltoall(Schedule& schedule, const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
              void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, Communicator& comm) {
  const auto sent = [&] { return to_blocks(sendbuf, sendcount, sendtype); };
  alltoall_into(schedule, sendbuf, sent, to_blocks(recvbuf, recvcount, recvtype), comm);
}

void alltoallv(Schedule& schedule, const void* sendbuf, IntegerArray sendcounts,
               IntegerArray sdispls, MPI_Datatype sendtype, void* recvbuf, IntegerArray recvcounts,
               IntegerArray rdispls, MPI_Datatype recvtype, Communicator& comm) {
  const int ranks = comm.peer_count();
  const auto sent = [&] { return to_blocks(sendbuf, sendcounts, sdispls, sendtype, ranks); };
  alltoall_into(schedule, sendbuf, sent, to_blocks(recvbuf, recvcounts, rdispls, recvtype, ranks),
                comm);
}

void alltoallw(Schedule& schedule, const void* sendbuf, IntegerArray sendcounts,
               IntegerArray sdispls, const MPI_Datatype* sendtypes, void* recvbuf,
               IntegerArray recvcounts, IntegerArray rdispls, const MPI_Datatype* recvtypes,
               Communicator& comm) {
  const int ranks = comm.peer_count();
  const auto sent = [&] { return to_block_list(sendbuf, sendcounts, sdispls, sendtypes, ranks); };
  const auto received = to_block_list(recvbuf, recvcounts, rdispls, recvtypes, ranks);
  alltoall_into(schedule, sendbuf, sent, Blocks(received), comm);
}

}  // namespace tocsin::mpi
