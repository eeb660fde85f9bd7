// The corners of datatypes, collectives and topologies that random programs do not reach.
#include <array>
#include <cstring>

#include "scenario.hpp"

using namespace scenario;

namespace {

const MPI_Comm world = MPI_COMM_WORLD;

int class_of(int code) {
  int error_class = 0;
  MPI_Error_class(code, &error_class);
  return error_class;
}

// Sums items that begin with an int, wherever the type says that is.
void add_by_type(void* in, void* inout, int* count, MPI_Datatype* type) {
  MPI_Aint lower = 0;
  MPI_Aint extent = 0;
  CHECK_OK(MPI_Type_get_extent(*type, &lower, &extent));
  const auto at = [&](void* base, int index) {
    return reinterpret_cast<int*>(reinterpret_cast<MPI_Aint>(base) + lower + index * extent);
  };
  for (int index = 0; index < *count; ++index) *at(inout, index) += *at(in, index);
}

void handles_freed_while_in_use() {
  MPI_Datatype spaced = MPI_DATATYPE_NULL;
  MPI_Op op = MPI_OP_NULL;
  MPI_Type_create_resized(MPI_INT, 0, 8, &spaced);
  MPI_Type_commit(&spaced);
  MPI_Op_create(add_by_type, 1, &op);
  std::array values{1, -1, 2, -1};
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == 1) await_file("freed");
  CHECK_OK(MPI_Iallreduce(MPI_IN_PLACE, values.data(), 2, spaced, op, world, &request));
  CHECK_OK(MPI_Type_free(&spaced));
  CHECK_OK(MPI_Op_free(&op));
  MPI_Type_contiguous(99, MPI_INT, &spaced);  // It would take the same handle, if that were free.
  if (world_rank == 0) signal_file("freed");
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK((values == std::array{world_size, -1, 2 * world_size, -1}));
  MPI_Type_free(&spaced);
}

void absolute_addresses() {
  int value = 1;
  MPI_Aint address = 0;
  MPI_Datatype located = MPI_DATATYPE_NULL;
  MPI_Op op = MPI_OP_NULL;
  MPI_Get_address(&value, &address);
  MPI_Type_create_hindexed_block(1, 1, &address, MPI_INT, &located);
  MPI_Type_commit(&located);
  MPI_Op_create(add_by_type, 0, &op);
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 1, located, op, world));
  CHECK_EQ(value, world_size);
  value = world_rank;
  CHECK_OK(MPI_Bcast(MPI_BOTTOM, 1, located, 3, world));
  CHECK_EQ(value, 3);
  MPI_Type_free(&located);
  MPI_Op_free(&op);
}

void names_attributes_and_kinds() {
  MPI_Datatype real = MPI_DATATYPE_NULL;
  MPI_Datatype again = MPI_DATATYPE_NULL;
  CHECK_OK(MPI_Type_create_f90_real(10, MPI_UNDEFINED, &real));
  CHECK_OK(MPI_Type_create_f90_real(10, MPI_UNDEFINED, &again));
  CHECK_EQ(real, again);
  CHECK_EQ(class_of(MPI_Type_free(&again)), MPI_ERR_TYPE);
  double sum = 0.5;
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, real, MPI_SUM, world));
  CHECK(sum == 0.5 * world_size);

  int keyval = 0;
  int found = 0;
  void* value = nullptr;
  MPI_Type_create_keyval(MPI_TYPE_DUP_FN, MPI_TYPE_NULL_DELETE_FN, &keyval, nullptr);
  CHECK_OK(MPI_Type_set_attr(MPI_INT, keyval, &sum));
  CHECK_OK(MPI_Type_dup(MPI_INT, &again));
  CHECK_OK(MPI_Type_get_attr(again, keyval, &value, &found));
  CHECK(found && value == &sum);

  char name[MPI_MAX_OBJECT_NAME];
  int length = 0;
  MPI_Type_get_name(MPI_INT, name, &length);
  CHECK(std::strcmp(name, "MPI_INT") == 0);
  MPI_Type_get_name(again, name, &length);
  CHECK_EQ(length, 0);
  MPI_Type_free(&again);
  MPI_Type_delete_attr(MPI_INT, keyval);
  MPI_Type_free_keyval(&keyval);
}

// A ring of all ranks but the last, given first as a whole graph and then edge by edge.
void graphs() {
  const int size = world_size - 1;
  std::vector<int> ends;
  std::vector<int> edges;
  for (int node = 0; node < size; ++node) {
    edges.insert(edges.end(), {(node + size - 1) % size, (node + 1) % size});
    ends.push_back(2 * node + 2);
  }
  MPI_Comm ring = MPI_COMM_NULL;
  CHECK_OK(MPI_Graph_create(world, size, ends.data(), edges.data(), 0, &ring));
  CHECK_EQ(ring == MPI_COMM_NULL, world_rank == size);
  if (ring == MPI_COMM_NULL) return;

  std::array<int, 2> neighbors{};
  std::array<int, 2> heard{};
  CHECK_OK(MPI_Graph_neighbors(ring, world_rank, 2, neighbors.data()));
  CHECK_OK(MPI_Neighbor_allgather(&world_rank, 1, MPI_INT, heard.data(), 1, MPI_INT, ring));
  CHECK(heard == neighbors && heard[1] == (world_rank + 1) % size);

  MPI_Comm one_way = MPI_COMM_NULL;
  CHECK_OK(MPI_Dist_graph_create_adjacent(ring, 1, &neighbors[0], MPI_UNWEIGHTED, 1, &neighbors[1],
                                          MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &one_way));
  const int one = 1;
  const MPI_Aint offsets[] = {0, sizeof(int)};
  const MPI_Datatype type = MPI_INT;
  CHECK_OK(MPI_Neighbor_alltoallw(&world_rank, &one, &offsets[0], &type, heard.data(), &one,
                                  &offsets[1], &type, one_way));
  CHECK_EQ(heard[1], neighbors[0]);
  MPI_Comm_free(&one_way);
  MPI_Comm_free(&ring);
}

void invalid_arguments() {
  int in[2] = {};
  int out[2] = {};
  MPI_Datatype uncommitted = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(2, MPI_INT, &uncommitted);
  CHECK_EQ(class_of(MPI_Bcast(in, 1, uncommitted, 0, world)), MPI_ERR_TYPE);
  CHECK_EQ(class_of(MPI_Bcast(in, -1, MPI_INT, 0, world)), MPI_ERR_COUNT);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  CHECK_EQ(class_of(MPI_Scatter(in, 1, MPI_INT, out, 2, MPI_INT, 0, MPI_COMM_SELF)), MPI_ERR_COUNT);
  CHECK_EQ(class_of(MPI_Bcast(in, 1, MPI_INT, world_size, world)), MPI_ERR_ROOT);
  CHECK_EQ(class_of(MPI_Bcast(nullptr, 1, MPI_INT, 0, world)), MPI_ERR_BUFFER);
  CHECK_EQ(class_of(MPI_Allreduce(in, MPI_IN_PLACE, 1, MPI_INT, MPI_SUM, world)), MPI_ERR_BUFFER);
  CHECK_EQ(class_of(MPI_Allreduce(in, out, 1, MPI_FLOAT, MPI_BAND, world)), MPI_ERR_OP);
  CHECK_EQ(class_of(MPI_Allreduce(in, out, 1, MPI_INT, MPI_OP_NULL, world)), MPI_ERR_OP);
  CHECK_EQ(class_of(MPI_Cartdim_get(world, out)), MPI_ERR_TOPOLOGY);
  int lengths[] = {2, 0};
  CHECK_EQ(class_of(MPI_Dims_create(7, 2, lengths)), MPI_ERR_DIMS);
  MPI_Comm grid = world;
  const int too_many = 1000;
  CHECK_EQ(class_of(MPI_Cart_create(world, 1, &too_many, lengths, 0, &grid)), MPI_ERR_ARG);
  CHECK_EQ(grid, MPI_COMM_NULL);
  int position = 4;
  CHECK_EQ(class_of(MPI_Pack(in, 2, MPI_INT, out, 8, &position, world)), MPI_ERR_TRUNCATE);
  MPI_Type_free(&uncommitted);

  // A rank with too little room is told so. So is a rank that it should have passed the data to.
  in[1] = world_rank == 0 ? 7 : 0;
  const int code = MPI_Bcast(in, world_rank == 2 ? 1 : 2, MPI_INT, 0, world);
  CHECK_EQ(class_of(code), world_rank == 2   ? MPI_ERR_TRUNCATE
                           : world_rank == 3 ? MPI_ERR_COUNT
                                             : MPI_SUCCESS);
  CHECK(code != MPI_SUCCESS || in[1] == 7);
  check_works(world);
}

void a_death_in_either_group_ends_a_collective_between_them() {
  const bool is_even = world_rank % 2 == 0;
  MPI_Comm half = split(world, is_even);
  MPI_Comm both = MPI_COMM_NULL;
  CHECK_OK(MPI_Intercomm_create(half, 0, world, is_even ? 1 : 0, 0, &both));
  synchronize();
  if (world_rank == 5) die_after(2000);
  const int own = is_even ? 2 : 3;
  int sum = 0;
  int code = MPI_SUCCESS;
  while ((code = MPI_Allreduce(&own, &sum, 1, MPI_INT, MPI_SUM, both)) == MPI_SUCCESS) {
    CHECK_EQ(sum, (5 - own) * world_size / 2);
  }
  CHECK_EQ(class_of(code), MPIX_ERR_PROC_FAILED);
  if (is_even) CHECK_OK(MPI_Barrier(half));
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(handles_freed_while_in_use), SCENARIO(absolute_addresses),
       SCENARIO(names_attributes_and_kinds), SCENARIO(graphs), SCENARIO(invalid_arguments),
       SCENARIO(a_death_in_either_group_ends_a_collective_between_them)});
}
