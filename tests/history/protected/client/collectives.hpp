#pragma once

#include <mpi.h>

#include "step.hpp"

namespace history {

// Collectives on a communicator that keeps being replaced, a reduction that spans two steps, and a
// shared window whose contents exist nowhere else.
class Collectives {
 public:
  explicit Collectives(int largest_bytes);

  std::uint64_t run(const Step& step);
  std::uint64_t finish();

 private:
  void move_data(Random& plan);
  void restart_float_sum(const Step& step);
  void complete_float_sum();
  void update_window();

  int largest_words_;
  Digest digest_;
  MPI_Comm part_;
  MPI_Comm node_;
  MPI_Win window_;
  std::vector<double> terms_;
  MPI_Request sum_ = MPI_REQUEST_NULL;
};

}  // namespace history
