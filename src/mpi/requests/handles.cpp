#include "mpi/requests/handles.hpp"

#include "mpi/calls/requests.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/requests/detached_requests.hpp"
#include "mpi/requests/status.hpp"

namespace tocsin::mpi {
namespace {

class CollectiveRequest final : public RequestObject {
 public:
  CollectiveRequest(std::unique_ptr<messaging::Request> operation, messaging::Communicator& comm)
      : RequestObject(&comm), owned_(std::move(operation)) {
    activate(*owned_);
  }

 private:
  std::unique_ptr<messaging::Request> owned_;
};

}  // namespace

Result RequestObject::report(MPI_Status* status) {
  describe(status, {});
  return outcome(comm(), operation_->status());
}

Result RequestObject::retire() {
  operation_ = nullptr;
  return {};
}

Result RequestObject::cancel() {
  if (operation_ == nullptr) return {};
  operation_->cancel();
  // Lets the next MPI_Test complete a cancelled send to self, as it does in other implementations.
  if (!operation_->done()) comm().engine().progress();
  return {};
}

Result RequestObject::free(MPI_Request& handle) {
  detached_requests().adopt(requests.remove(handle, "request"));
  return {};
}

MPI_Request add_request(std::unique_ptr<messaging::Request> operation,
                        messaging::Communicator& comm) {
  return requests.add(std::make_unique<CollectiveRequest>(std::move(operation), comm));
}

void start(MPI_Request& request) {
  RequestObject& object = *requests.at(request, "request");
  if (!object.is_persistent()) reject(MPI_ERR_REQUEST, "the request is not persistent");
  if (object.operation() != nullptr) {
    reject(MPI_ERR_REQUEST, "the request is still active; complete it with MPI_Wait first");
  }
  object.start();
}

void startall(std::span<MPI_Request> array_of_requests) {
  for (MPI_Request& request : array_of_requests) start(request);
}

Result cancel(MPI_Request& request) { return requests.at(request, "request")->cancel(); }

Result request_free(MPI_Request& request) { return requests.at(request, "request")->free(request); }

}  // namespace tocsin::mpi
