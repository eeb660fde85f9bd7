#pragma once

#include <mpi.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "step.hpp"

namespace history {

// A thread that lasts and calls MPI beside the main one, threads that come and go, and a heap that
// grows and shrinks.
class Threads {
 public:
  explicit Threads(int heap_bytes);

  // The lasting thread works between these two calls.
  void begin(const Step& step);
  std::uint64_t end(const Step& step);

  void finish();

 private:
  void serve();
  void churn_heap(Random plan);

  int heap_words_;
  Digest digest_;
  std::vector<Words> heap_{4};
  MPI_Comm comm_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Step> task_;
  std::uint64_t result_ = 0;
  bool is_finished_ = false;
  std::thread server_;
};

}  // namespace history
