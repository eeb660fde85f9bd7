// Collectives in which each rank exchanges one block with each of its neighbours, all at once.
#include "mpi/calls/topologies.hpp"
#include "mpi/collectives/buffers.hpp"
#include "mpi/topologies/shapes.hpp"

namespace tocsin::mpi {
namespace {

using collectives::Blocks;
using collectives::ConstBlocks;
using messaging::Communicator;

const messaging::Topology& topology_of(const Communicator& comm) {
  if (!comm.topology) reject(MPI_ERR_TOPOLOGY, "comm has no topology");
  return *comm.topology;
}

int indegree(const Communicator& comm) {
  return static_cast<int>(topology_of(comm).sources.size());
}
int outdegree(const Communicator& comm) {
  return static_cast<int>(topology_of(comm).destinations.size());
}

void exchange(Schedule& schedule, const Communicator& comm, auto block_for,
              const Blocks& from_each) {
  const messaging::Topology& topology = topology_of(comm);
  // On a periodic axis of length 1 or 2, both neighbors are the same rank. Its first message, sent
  // in the negative direction, belongs in this rank's block for the positive direction. So on a
  // grid, each pair of receives is posted in reverse order.
  const int swap = std::holds_alternative<messaging::Grid>(topology.shape) ? 1 : 0;
  const auto fit = schedule.carry(collectives::Fit::whole);
  for (int index = 0; index < indegree(comm); ++index) {
    const int source = topology.sources[index ^ swap];
    if (source != messaging::no_neighbor) schedule.receive(source, from_each[index ^ swap]);
  }
  for (int index = 0; index < outdegree(comm); ++index) {
    const int destination = topology.destinations[index];
    if (destination != messaging::no_neighbor) schedule.send(destination, block_for(index));
  }
}

auto same_for_all(messaging::ConstBuffer block) {
  return [block](int) { return block; };
}
auto one_for_each(const ConstBlocks& blocks) {
  return [blocks](int index) { return blocks[index]; };
}

}  // namespace

void neighbor_allgather(Schedule& schedule, const void* sendbuf, MPI_Count sendcount,
                        MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount,
                        MPI_Datatype recvtype, Communicator& comm) {
  exchange(schedule, comm,
           same_for_all(to_buffer(sendbuf, outdegree(comm) > 0 ? sendcount : 0, sendtype)),
           to_blocks(recvbuf, indegree(comm) > 0 ? recvcount : 0, recvtype));
}

void neighbor_allgatherv(Schedule& schedule, const void* sendbuf, MPI_Count sendcount,
                         MPI_Datatype sendtype, void* recvbuf, IntegerArray counts,
                         IntegerArray displs, MPI_Datatype recvtype, Communicator& comm) {
  exchange(schedule, comm,
           same_for_all(to_buffer(sendbuf, outdegree(comm) > 0 ? sendcount : 0, sendtype)),
           to_blocks(recvbuf, counts, displs, recvtype, indegree(comm)));
}

void neighbor_alltoall(Schedule& schedule, const void* sendbuf, MPI_Count sendcount,
                       MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount,
                       MPI_Datatype recvtype, Communicator& comm) {
  exchange(schedule, comm,
           one_for_each(to_blocks(sendbuf, outdegree(comm) > 0 ? sendcount : 0, sendtype)),
           to_blocks(recvbuf, indegree(comm) > 0 ? recvcount : 0, recvtype));
}

void neighbor_alltoallv(Schedule& schedule, const void* sendbuf, IntegerArray sendcounts,
                        IntegerArray sdispls, MPI_Datatype sendtype, void* recvbuf,
                        IntegerArray recvcounts, IntegerArray rdispls, MPI_Datatype recvtype,
                        Communicator& comm) {
  exchange(schedule, comm,
           one_for_each(to_blocks(sendbuf, sendcounts, sdispls, sendtype, outdegree(comm))),
           to_blocks(recvbuf, recvcounts, rdispls, recvtype, indegree(comm)));
}

void neighbor_alltoallw(Schedule& schedule, const void* sendbuf, IntegerArray sendcounts,
                        IntegerArray sdispls, const MPI_Datatype* sendtypes, void* recvbuf,
                        IntegerArray recvcounts, IntegerArray rdispls,
                        const MPI_Datatype* recvtypes, Communicator& comm) {
  const auto sent = to_block_list(sendbuf, sendcounts, sdispls, sendtypes, outdegree(comm));
  const auto received = to_block_list(recvbuf, recvcounts, rdispls, recvtypes, indegree(comm));
  exchange(schedule, comm, one_for_each(ConstBlocks(sent)), Blocks(received));
}

}  // namespace tocsin::mpi
