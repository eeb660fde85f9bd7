#include "collectives.hpp"

#include <bit>
#include <cmath>

namespace history {
namespace {

int rank_in(MPI_Comm comm) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  return rank;
}

int size_of(MPI_Comm comm) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  return size;
}

std::uint64_t& slot_of(MPI_Win window, int rank) {
  MPI_Aint size = 0;
  int unit = 0;
  std::uint64_t* slot = nullptr;
  MPI_Win_shared_query(window, rank, &size, &unit, &slot);
  return *slot;
}

}  // namespace

Collectives::Collectives(int largest_bytes) : largest_words_(largest_bytes / 8) {
  MPI_Comm_dup(MPI_COMM_WORLD, &part_);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node_);
  std::uint64_t* slot = nullptr;
  MPI_Win_allocate_shared(sizeof *slot, sizeof *slot, MPI_INFO_NULL, node_, &slot, &window_);
  *slot = 0;
  MPI_Win_fence(0, window_);
}

std::uint64_t Collectives::run(const Step& step) {
  Random plan = step.plan;
  if (plan.one_in(4)) {
    Random own = plan.fork(step.rank);
    const int color = own.below(2);
    MPI_Comm_free(&part_);
    MPI_Comm_split(MPI_COMM_WORLD, color, own.value(), &part_);
  }
  restart_float_sum(step);
  if (plan.one_in(2)) update_window();
  move_data(plan);
  return digest_.value();
}

std::uint64_t Collectives::finish() {
  complete_float_sum();
  MPI_Win_free(&window_);
  MPI_Comm_free(&node_);
  MPI_Comm_free(&part_);
  return digest_.value();
}

void Collectives::move_data(Random& plan) {
  const int size = size_of(part_);
  const int count = plan.up_to(largest_words_ / size);
  Words in = digest_.derive(static_cast<std::size_t>(count) * size, rank_in(part_));
  Words out(in.size());
  switch (plan.below(5)) {
    case 0:
      MPI_Bcast(in.data(), count, MPI_UINT64_T, plan.below(size), part_);
      out = in;
      break;
    case 1:
      MPI_Allreduce(in.data(), out.data(), count, MPI_UINT64_T, MPI_SUM, part_);
      break;
    case 2:
      MPI_Alltoall(in.data(), count, MPI_UINT64_T, out.data(), count, MPI_UINT64_T, part_);
      break;
    case 3:
      MPI_Gather(in.data(), count, MPI_UINT64_T, out.data(), count, MPI_UINT64_T, plan.below(size),
                 part_);
      break;
    default:
      MPI_Scan(in.data(), out.data(), count, MPI_UINT64_T, MPI_SUM, part_);
  }
  digest_.add(out);
}

// The terms differ so much in size that the order of the sum shows in its bits.
void Collectives::restart_float_sum(const Step& step) {
  complete_float_sum();
  Random own = step.plan.fork(step.rank);
  terms_.resize(1 + Random(step.plan).up_to(4096));
  for (double& term : terms_) {
    const int exponent = own.below(40);
    term = std::ldexp(own.value() / 7.0, exponent);
  }
  MPI_Iallreduce(MPI_IN_PLACE, terms_.data(), static_cast<int>(terms_.size()), MPI_DOUBLE, MPI_SUM,
                 MPI_COMM_WORLD, &sum_);
}

void Collectives::complete_float_sum() {
  MPI_Wait(&sum_, MPI_STATUS_IGNORE);
  for (const double term : terms_) digest_.add(std::bit_cast<std::uint64_t>(term));
}

void Collectives::update_window() {
  const int rank = rank_in(node_);
  slot_of(window_, (rank + 1) % size_of(node_)) += digest_.value();
  MPI_Win_fence(0, window_);
  digest_.add(slot_of(window_, rank));
  MPI_Win_fence(0, window_);
}

}  // namespace history
