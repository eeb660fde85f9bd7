#include <numeric>
#include <vector>

#include "messaging/collectives/operands.hpp"
#include "mpi/calls/collectives.hpp"
#include "mpi/collectives/buffers.hpp"
#include "mpi/collectives/operations.hpp"

namespace tocsin::mpi {
namespace {

using collectives::Operands;
using messaging::Buffer;
using messaging::Communicator;
using messaging::ConstBuffer;

ConstBuffer to_input(const void* sendbuf, MPI_Count count, MPI_Datatype datatype) {
  return to_buffer(sendbuf, count, datatype, {"sendbuf", "count", "datatype"});
}

Buffer to_result(void* recvbuf, MPI_Count count, MPI_Datatype datatype) {
  return to_buffer(recvbuf, count, datatype, {"recvbuf", "count", "datatype"});
}

// The input of a rank that also gets a result. Passing the same buffer for both acts like
// MPI_IN_PLACE: MPI forbids that, but Open MPI mostly allows it.
ConstBuffer to_input(const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype,
                     const Communicator& comm) {
  if (in_place(sendbuf, comm)) return to_result(recvbuf, count, datatype);
  return to_input(sendbuf, count, datatype);
}

void prefix(Schedule& schedule, const void* sendbuf, void* recvbuf, MPI_Count count,
            MPI_Datatype datatype, MPI_Op op, Communicator& comm, collectives::Prefix kind) {
  if (comm.is_inter()) reject(MPI_ERR_COMM, "comm is an intercommunicator, which has no scans");
  schedule.reduce_with(to_reduction(op, datatype));
  const ConstBuffer input = to_input(sendbuf, recvbuf, count, datatype, comm);
  const bool gets_result = kind == collectives::Prefix::inclusive || comm.rank() > 0;
  if (gets_result) to_result(recvbuf, count, datatype);
  schedule.sign_size(input.size());
  const Operands operands(schedule, input, {recvbuf, input.count, input.type});
  collectives::scan(schedule, reduction_layout_of(comm), operands.input().base, operands.result(),
                    kind);
  if (gets_result) operands.deliver();
}

}  // namespace

void reduce(Schedule& schedule, const void* sendbuf, void* recvbuf, MPI_Count count,
            MPI_Datatype datatype, MPI_Op op, int root, Communicator& comm) {
  if (root == MPI_PROC_NULL) return;
  sign_root(schedule, root, comm);
  if (root == MPI_ROOT) {
    const Buffer result = to_result(recvbuf, count, datatype);
    schedule.sign_size(result.size());
    return intercomm_collectives(schedule, comm).reduce_from_others(result);
  }
  schedule.reduce_with(to_reduction(op, datatype));
  const bool is_root = !comm.is_inter() && comm.rank() == root;
  const Buffer result = to_result(is_root ? recvbuf : nullptr, is_root ? count : 0, datatype);
  const ConstBuffer input = is_root ? to_input(sendbuf, recvbuf, count, datatype, comm)
                                    : to_input(sendbuf, count, datatype);
  schedule.sign_size(input.size());
  if (comm.is_inter()) return intercomm_collectives(schedule, comm).reduce_to(root, input);
  const Operands operands(schedule, input, result);
  collectives::reduce(schedule, reduction_layout_of(comm), operands.input(), operands.result().base,
                      root);
  operands.deliver();
}

void allreduce(Schedule& schedule, const void* sendbuf, void* recvbuf, MPI_Count count,
               MPI_Datatype datatype, MPI_Op op, Communicator& comm) {
  schedule.reduce_with(to_reduction(op, datatype));
  const Buffer result = to_result(recvbuf, count, datatype);
  const ConstBuffer input = to_input(sendbuf, recvbuf, count, datatype, comm);
  schedule.sign_size(input.size());
  if (comm.is_inter()) return intercomm_collectives(schedule, comm).allreduce(input.base, result);
  const Operands operands(schedule, input, result);
  collectives::allreduce(schedule, reduction_layout_of(comm), operands.input().base,
                         operands.result());
  operands.deliver();
}

void reduce_scatter(Schedule& schedule, const void* sendbuf, void* recvbuf,
                    std::span<const MPI_Count> counts, MPI_Datatype datatype, MPI_Op op,
                    Communicator& comm) {
  schedule.reduce_with(to_reduction(op, datatype));
  const Buffer result = to_result(recvbuf, counts[comm.rank()], datatype);
  for (const MPI_Count count : counts) checked_count(count, "recvcounts");
  const ConstBuffer input =
      to_input(sendbuf, recvbuf, std::reduce(counts.begin(), counts.end()), datatype, comm);
  if (comm.is_inter()) {
    schedule.sign_size(input.size());  // The two groups have only their totals in common.
    return intercomm_collectives(schedule, comm).reduce_scatter(input.base, counts, result);
  }
  for (const MPI_Count count : counts) schedule.sign_size(count * input.type->size());
  const Operands operands(schedule, input, {result.base, result.count, input.type});
  collectives::reduce_scatter(schedule, reduction_layout_of(comm), operands.input().base, counts,
                              operands.result());
  operands.deliver();
}

void reduce_scatter_block(Schedule& schedule, const void* sendbuf, void* recvbuf, MPI_Count count,
                          MPI_Datatype datatype, MPI_Op op, Communicator& comm) {
  reduce_scatter(schedule, sendbuf, recvbuf, std::vector(comm.size(), count), datatype, op, comm);
}

void scan(Schedule& schedule, const void* sendbuf, void* recvbuf, MPI_Count count,
          MPI_Datatype datatype, MPI_Op op, Communicator& comm) {
  prefix(schedule, sendbuf, recvbuf, count, datatype, op, comm, collectives::Prefix::inclusive);
}

void exscan(Schedule& schedule, const void* sendbuf, void* recvbuf, MPI_Count count,
            MPI_Datatype datatype, MPI_Op op, Communicator& comm) {
  prefix(schedule, sendbuf, recvbuf, count, datatype, op, comm, collectives::Prefix::exclusive);
}

void reduce_local(const void* inbuf, void* inoutbuf, MPI_Count count, MPI_Datatype datatype,
                  MPI_Op op) {
  const messaging::Reduction reduction = to_reduction(op, datatype);
  const ConstBuffer input = to_buffer(inbuf, count, datatype, {"inbuf", "count", "datatype"});
  const Buffer result = to_buffer(inoutbuf, count, datatype, {"inoutbuf", "count", "datatype"});
  if (inbuf == inoutbuf && count > 0) reject(MPI_ERR_BUFFER, "inbuf and inoutbuf are the same");
  reduction.combine(input.base, result.base, result);
}

}  // namespace tocsin::mpi
