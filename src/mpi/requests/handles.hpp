#pragma once

#include <mpi.h>

#include <memory>

#include "messaging/groups/communicator.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/entry/result.hpp"

namespace tocsin::mpi {

// The object behind an MPI_Request.
class RequestObject {
 public:
  RequestObject(const RequestObject&) = delete;
  RequestObject& operator=(const RequestObject&) = delete;
  virtual ~RequestObject() = default;

  // Null while a persistent request is inactive.
  [[nodiscard]] messaging::Request* operation() const { return operation_; }
  [[nodiscard]] bool is_persistent() const { return persistent_; }
  [[nodiscard]] messaging::Communicator& comm() const { return *comm_; }

  // Reports the result of the operation, which must have completed. May be called more than once.
  virtual Result report(MPI_Status* status);
  // Called after the result has been reported, before the request is freed or made inactive.
  virtual Result retire();

  // Begins the operation of a persistent request.
  virtual void start() {}
  virtual Result cancel();
  // MPI_Request_free: sets the handle to null, and lets the operation run to completion.
  virtual Result free(MPI_Request& handle);

 protected:
  explicit RequestObject(messaging::Communicator* comm, bool persistent = false)
      : comm_(comm), persistent_(persistent) {}

  void activate(messaging::Request& operation) { operation_ = &operation; }

 private:
  messaging::Communicator::Use comm_;
  messaging::Request* operation_ = nullptr;
  bool persistent_;
};

inline constinit HandleTable<std::unique_ptr<RequestObject>> requests(MPI_REQUEST_NULL,
                                                                      MPI_ERR_REQUEST, "a request");

// A handle for a collective operation that has been started, and whose errors are those of `comm`.
[[nodiscard]] MPI_Request add_request(std::unique_ptr<messaging::Request> operation,
                                      messaging::Communicator& comm);

}  // namespace tocsin::mpi
