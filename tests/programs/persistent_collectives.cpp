// Starts every persistent collective three times with new data, and compares each result with that
// of the blocking call. A schedule that had read a buffer while it was built would give old data.
#include <functional>

#include "scenario.hpp"

namespace {

using namespace scenario;

// Calls the blocking form if `request` is null, and otherwise the persistent one.
#define EITHER_FORM(name, ...)                                                          \
  [=](const void* in [[maybe_unused]], void* out, MPI_Request* request) {               \
    return request == nullptr ? MPI_##name(__VA_ARGS__)                                 \
                              : MPI_##name##_init(__VA_ARGS__, MPI_INFO_NULL, request); \
  }

using Collective = std::function<int(const void* in, void* out, MPI_Request* request)>;
enum class InPlace { never, everywhere, as_input_of_root, as_output_of_root };

// Has two integers with a gap between them.
constexpr int integers_per_item = 3;

void add_items(void* in, void* inout, int* count, MPI_Datatype* /*datatype*/) {
  for (int at = 0; at < *count * integers_per_item; ++at) {
    if (at % integers_per_item != 1) static_cast<int*>(inout)[at] += static_cast<int*>(in)[at];
  }
}

struct Buffers {
  std::vector<int> in;
  std::vector<int> out;

  void fill(int step) {
    std::iota(in.begin(), in.end(), 1000 * step + 100 * world_rank);
    std::iota(out.begin(), out.end(), 7000 * step + 300 * world_rank);
  }
  int call(const Collective& collective, InPlace where, MPI_Request* request) {
    const bool is_root = world_rank == world_size - 1;
    const bool replaces_input =
        where == InPlace::everywhere || (where == InPlace::as_input_of_root && is_root);
    const bool replaces_output = where == InPlace::as_output_of_root && is_root;
    return collective(replaces_input ? MPI_IN_PLACE : in.data(),
                      replaces_output ? MPI_IN_PLACE : out.data(), request);
  }
};

void compare(const Collective& collective, InPlace where, int count) {
  const std::vector<int> room((world_size + 2) * count * integers_per_item);
  Buffers blocking{room, room};
  Buffers persistent{room, room};
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(persistent.call(collective, where, &request));
  for (int step = 1; step <= 3; ++step) {
    blocking.fill(step);
    persistent.fill(step);
    CHECK_OK(blocking.call(collective, where, nullptr));
    CHECK_OK(MPI_Start(&request));
    CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
    CHECK(persistent.out == blocking.out);
  }
  CHECK_OK(MPI_Request_free(&request));
}

void compare_all(MPI_Comm comm, int count, MPI_Datatype type, MPI_Op op) {
  MPI_Aint lower = 0;
  MPI_Aint extent = 0;
  MPI_Type_get_extent(type, &lower, &extent);
  const int blocks = std::max(world_size, 2);  // A ring has two neighbors.
  const std::vector<int> all_counts(blocks, count);
  const std::vector<MPI_Datatype> all_types(blocks, type);
  std::vector<int> all_places;
  for (int block = blocks - 1; block >= 0; --block) all_places.push_back(block * count);
  std::vector<int> all_offsets = all_places;
  for (int& offset : all_offsets) offset *= static_cast<int>(extent);
  const std::vector<MPI_Aint> all_addresses(all_offsets.begin(), all_offsets.end());
  const int* counts = all_counts.data();
  const int* places = all_places.data();
  const int* offsets = all_offsets.data();
  const MPI_Aint* addresses = all_addresses.data();
  const MPI_Datatype* types = all_types.data();
  const int root = world_size - 1;

  using enum InPlace;
  const std::vector<std::pair<InPlace, Collective>> collectives{
      {never, EITHER_FORM(Bcast, out, count, type, root, comm)},
      {as_input_of_root, EITHER_FORM(Gather, in, count, type, out, count, type, root, comm)},
      {as_input_of_root,
       EITHER_FORM(Gatherv, in, count, type, out, counts, places, type, root, comm)},
      {as_output_of_root, EITHER_FORM(Scatter, in, count, type, out, count, type, root, comm)},
      {as_output_of_root,
       EITHER_FORM(Scatterv, in, counts, places, type, out, count, type, root, comm)},
      {everywhere, EITHER_FORM(Allgather, in, count, type, out, count, type, comm)},
      {everywhere, EITHER_FORM(Allgatherv, in, count, type, out, counts, places, type, comm)},
      {everywhere, EITHER_FORM(Alltoall, in, count, type, out, count, type, comm)},
      {everywhere,
       EITHER_FORM(Alltoallv, in, counts, places, type, out, counts, places, type, comm)},
      {everywhere,
       EITHER_FORM(Alltoallw, in, counts, offsets, types, out, counts, offsets, types, comm)},
      {as_input_of_root, EITHER_FORM(Reduce, in, out, count, type, op, root, comm)},
      {everywhere, EITHER_FORM(Allreduce, in, out, count, type, op, comm)},
      {everywhere, EITHER_FORM(Reduce_scatter, in, out, counts, type, op, comm)},
      {everywhere, EITHER_FORM(Reduce_scatter_block, in, out, count, type, op, comm)},
      {everywhere, EITHER_FORM(Scan, in, out, count, type, op, comm)},
      {everywhere, EITHER_FORM(Exscan, in, out, count, type, op, comm)},
      {never, EITHER_FORM(Neighbor_allgather, in, count, type, out, count, type, comm)},
      {never, EITHER_FORM(Neighbor_allgatherv, in, count, type, out, counts, places, type, comm)},
      {never, EITHER_FORM(Neighbor_alltoall, in, count, type, out, count, type, comm)},
      {never,
       EITHER_FORM(Neighbor_alltoallv, in, counts, places, type, out, counts, places, type, comm)},
      {never, EITHER_FORM(Neighbor_alltoallw, in, counts, addresses, types, out, counts, addresses,
                          types, comm)},
  };
  for (const auto& [where, collective] : collectives) {
    compare(collective, never, count);
    if (where != never) compare(collective, where, count);
  }
}

// The number on the command line is the count, by which the algorithms are chosen.
void match_the_blocking_forms() {
  const int is_periodic = 1;
  MPI_Comm ring = MPI_COMM_NULL;
  CHECK_OK(MPI_Cart_create(MPI_COMM_WORLD, 1, &world_size, &is_periodic, 0, &ring));
  MPI_Datatype with_gap = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 2, MPI_INT, &with_gap);
  MPI_Type_commit(&with_gap);
  MPI_Op add = MPI_OP_NULL;
  MPI_Op_create(add_items, 1, &add);
  compare_all(ring, static_cast<int>(numbers.at(0)), MPI_INT, MPI_SUM);
  compare_all(ring, static_cast<int>(numbers.at(0)), with_gap, add);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv, {SCENARIO(match_the_blocking_forms)});
}
