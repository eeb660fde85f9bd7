#include "mpi/datatypes/layouts.hpp"

#include <algorithm>
#include <utility>

#include "messaging/datatypes/arrays.hpp"
#include "mpi/entry/arguments.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Datatype;
using messaging::DatatypeRef;
using messaging::TypeRun;

using Integers = std::span<const MPI_Count>;

std::size_t natural(MPI_Count number) { return static_cast<std::size_t>(number); }

Integers take(Integers& rest, std::size_t count) {
  return std::exchange(rest, rest.subspan(count)).first(count);
}

DatatypeRef joined(std::vector<TypeRun> runs, Datatype::Padding padding) {
  return std::make_shared<Datatype>(std::move(runs), padding);
}

DatatypeRef strided(const TypeContents& type, const DatatypeRef& item) {
  const std::vector<MPI_Count>& integers = type.integers;
  const std::ptrdiff_t stride =
      type.combiner == MPI_COMBINER_VECTOR ? integers[2] * item->extent() : type.addresses[0];
  return joined({TypeRun{item, 0, natural(integers[1]), natural(integers[0]), stride}},
                type.padding);
}

DatatypeRef listed(const TypeContents& type, std::span<const DatatypeRef> items) {
  const bool is_struct = type.combiner == MPI_COMBINER_STRUCT;
  const bool has_one_length =
      type.combiner == MPI_COMBINER_INDEXED_BLOCK || type.combiner == MPI_COMBINER_HINDEXED_BLOCK;
  Integers rest = type.integers;
  const std::size_t count = natural(take(rest, 1).front());
  const Integers lengths = take(rest, has_one_length ? 1 : count);
  std::vector<TypeRun> runs;
  runs.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    const DatatypeRef& item = items[is_struct ? index : 0];
    runs.push_back({item, rest.empty() ? type.addresses[index] : rest[index] * item->extent(),
                    natural(lengths[has_one_length ? 0 : index])});
  }
  return joined(std::move(runs), is_struct ? Datatype::Padding::to_alignment : type.padding);
}

// The dimensions of an array, the one that varies fastest in memory first.
std::vector<std::size_t> fastest_first(std::size_t dimensions, MPI_Count order) {
  if (dimensions == 0) reject(MPI_ERR_ARG, "ndims is 0, but must be positive");
  if (order != MPI_ORDER_C && order != MPI_ORDER_FORTRAN) {
    reject(MPI_ERR_ARG, "order is {}, but must be MPI_ORDER_C or MPI_ORDER_FORTRAN", order);
  }
  std::vector<std::size_t> ordered;
  for (std::size_t index = 0; index < dimensions; ++index) {
    ordered.push_back(order == MPI_ORDER_C ? dimensions - 1 - index : index);
  }
  return ordered;
}

// All three distributions are block-cyclic, and differ only in the block length.
std::size_t block_length(std::size_t dimension, MPI_Count size, MPI_Count distribution,
                         MPI_Count argument, MPI_Count owners) {
  if (distribution == MPI_DISTRIBUTE_NONE) {
    if (owners != 1) {
      reject(MPI_ERR_ARG, "array_of_psizes[{}] must be 1 with MPI_DISTRIBUTE_NONE", dimension);
    }
    return natural(std::max(size, 1L));
  }
  if (distribution != MPI_DISTRIBUTE_BLOCK && distribution != MPI_DISTRIBUTE_CYCLIC) {
    reject(MPI_ERR_ARG, "array_of_distribs[{}] is {}, which is not a distribution", dimension,
           distribution);
  }
  const MPI_Count least = distribution == MPI_DISTRIBUTE_BLOCK ? (size - 1) / owners + 1 : 1;
  if (argument == MPI_DISTRIBUTE_DFLT_DARG) return natural(std::max(least, 1L));
  if (argument < std::max(least, 1L)) {
    reject(MPI_ERR_ARG, "array_of_dargs[{}] is {}, but must be at least {}", dimension, argument,
           std::max(least, 1L));
  }
  return natural(argument);
}

DatatypeRef subarray(Integers rest, DatatypeRef rows) {
  const std::size_t dimensions = natural(take(rest, 1).front());
  const Integers sizes = take(rest, dimensions);
  const Integers subsizes = take(rest, dimensions);
  const Integers starts = take(rest, dimensions);
  for (const std::size_t d : fastest_first(dimensions, rest.front())) {
    if (starts[d] > sizes[d] - subsizes[d]) {
      reject(MPI_ERR_ARG,
             "array_of_starts[{0}] + array_of_subsizes[{0}] is {1}, beyond the size {2}", d,
             natural(starts[d]) + natural(subsizes[d]), sizes[d]);
    }
    rows = messaging::range_of(rows, natural(sizes[d]), natural(starts[d]), natural(subsizes[d]));
  }
  return rows;
}

// The grid of processes is in row-major order, whatever the order of the array.
std::vector<std::size_t> coordinates_in(Integers grid, MPI_Count size, MPI_Count rank) {
  if (rank >= size) reject(MPI_ERR_RANK, "rank is {}, but size is {}", rank, size);
  std::vector<std::size_t> coordinates(grid.size());
  long stride = 1;
  for (std::size_t d = grid.size(); d-- > 0 && stride > 0 && stride <= size; stride *= grid[d]) {
    coordinates[d] = natural(rank / stride % std::max(grid[d], 1L));
  }
  if (stride != size) reject(MPI_ERR_ARG, "the product of array_of_psizes is not size, {}", size);
  return coordinates;
}

DatatypeRef distributed_array(Integers rest, DatatypeRef rows) {
  const MPI_Count size = take(rest, 1).front();
  const MPI_Count rank = take(rest, 1).front();
  const std::size_t dimensions = natural(take(rest, 1).front());
  const Integers sizes = take(rest, dimensions);
  const Integers distributions = take(rest, dimensions);
  const Integers arguments = take(rest, dimensions);
  const Integers grid = take(rest, dimensions);
  const std::vector<std::size_t> coordinates = coordinates_in(grid, size, rank);
  for (const std::size_t d : fastest_first(dimensions, rest.front())) {
    const std::size_t block = block_length(d, sizes[d], distributions[d], arguments[d], grid[d]);
    rows = messaging::block_cyclic_of(rows, natural(sizes[d]), block, coordinates[d],
                                      natural(grid[d]));
  }
  return rows;
}

}  // namespace

DatatypeRef lay_out(const TypeContents& type, std::span<const DatatypeRef> items) {
  switch (type.combiner) {
    case MPI_COMBINER_DUP:
      return items.front();
    case MPI_COMBINER_CONTIGUOUS:
      return joined({TypeRun{items.front(), 0, natural(type.integers[0])}}, type.padding);
    case MPI_COMBINER_VECTOR:
    case MPI_COMBINER_HVECTOR:
      return strided(type, items.front());
    case MPI_COMBINER_SUBARRAY:
      return subarray(type.integers, items.front());
    case MPI_COMBINER_DARRAY:
      return distributed_array(type.integers, items.front());
    case MPI_COMBINER_RESIZED:
      return std::make_shared<Datatype>(
          *items.front(),
          messaging::Bounds{type.addresses[0], type.addresses[0] + type.addresses[1]});
    default:
      return listed(type, items);
  }
}

}  // namespace tocsin::mpi
