#pragma once

#include <mpi.h>

#include <utility>

#include "mpi/entry/adapters.hpp"

namespace tocsin::mpi {

struct HandlerFunction {
  MPI_Comm_errhandler_function* function = nullptr;  // Null for the predefined handlers.
  HandlerAdapter* adapter = nullptr;

  void operator()(int* owner, int code) const {
    if (adapter != nullptr) return adapter(reinterpret_cast<AnyFunction>(function), owner, code);
    if (function != nullptr) function(owner, &code);
  }
};

// A counted reference to an error handler, which lives until it is freed and no longer in use.
class Errhandler {
 public:
  Errhandler() = default;
  // Rejects the call unless `handle` is an error handler.
  explicit Errhandler(MPI_Errhandler handle);
  Errhandler(const Errhandler& other) : Errhandler(other.handle_) {}
  Errhandler& operator=(Errhandler other) {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Errhandler();

  // Sets the handler that the application chose. A non-fatal one calls `announce_error_handling`.
  void choose(MPI_Errhandler handle);

  [[nodiscard]] bool is_fatal() const {
    return handle_ == MPI_ERRORS_ARE_FATAL || handle_ == MPI_ERRORS_ABORT;
  }
  [[nodiscard]] HandlerFunction function() const;
  // A new reference, which the application must free.
  [[nodiscard]] MPI_Errhandler new_reference() const;

 private:
  MPI_Errhandler handle_ = MPI_ERRORS_ARE_FATAL;
};

[[nodiscard]] bool is_errhandler(int handle);

// Tells the agent, once, that the application handles errors and may survive a process failure.
void announce_error_handling();

}  // namespace tocsin::mpi
