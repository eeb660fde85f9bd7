#pragma once

#include <mpi.h>

#include <list>

#include "step.hpp"

namespace history {

// Irregular traffic, of which some is always in flight: a step receives what the last one sent.
class Messages {
 public:
  Messages(int rank, int size, int largest_bytes);

  std::uint64_t run(const Step& step);
  std::uint64_t finish();

 private:
  struct Transfer {
    Words words;
    MPI_Request request = MPI_REQUEST_NULL;
  };
  struct Expected {
    int source;
    int tag;
    int count;
    int way;
  };

  void send(const Step& step);
  void receive(const Expected& message);
  void complete_last_step();

  int largest_words_;
  Digest digest_;
  std::list<Transfer> sends_;
  std::list<Transfer> posted_;
  std::vector<Expected> unposted_;
  std::uint64_t ring_out_ = 0;
  std::uint64_t ring_in_ = 0;
  MPI_Request ring_[2];
};

}  // namespace history
