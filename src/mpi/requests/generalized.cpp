// Generalized requests, for operations that the application performs itself.
#include "mpi/calls/requests.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/requests/handles.hpp"
#include "mpi/requests/status.hpp"

namespace tocsin::mpi {
namespace {

Result result_of(int code) { return code == MPI_SUCCESS ? Result() : Failure{.code = code}; }

class GeneralizedRequest final : public RequestObject {
 public:
  struct Callbacks {
    MPI_Grequest_query_function* query;
    MPI_Grequest_free_function* free;
    MPI_Grequest_cancel_function* cancel;
    void* state;
  };

  explicit GeneralizedRequest(Callbacks callbacks)
      : RequestObject(&to_comm(MPI_COMM_WORLD, "MPI_COMM_WORLD")), callbacks_(callbacks) {
    activate(work_);
  }

  Result report(MPI_Status* status) override {
    MPI_Status unwanted{};
    if (status == nullptr) status = &unwanted;
    describe(status, {});
    return result_of(call_program(callbacks_.query, callbacks_.state, status));
  }
  Result retire() override { return result_of(call_program(callbacks_.free, callbacks_.state)); }
  Result cancel() override {
    return result_of(call_program(callbacks_.cancel, callbacks_.state, work_.done()));
  }

  // The handle stays valid after MPI_Request_free, because MPI_Grequest_complete still needs it.
  Result free(MPI_Request& handle) override {
    freed_ = true;
    return remove_if_over(std::exchange(handle, MPI_REQUEST_NULL));
  }
  Result complete(MPI_Request handle) {
    work_.complete();
    return remove_if_over(handle);
  }

 private:
  struct Work : messaging::Request {
    using Request::complete;
  };

  Result remove_if_over(MPI_Request handle) const {
    if (!freed_ || !work_.done()) return {};
    return requests.remove(handle, "request")->retire();
  }

  Callbacks callbacks_;
  Work work_;
  bool freed_ = false;
};

}  // namespace

void grequest_start(MPI_Grequest_query_function* query_fn, MPI_Grequest_free_function* free_fn,
                    MPI_Grequest_cancel_function* cancel_fn, void* extra_state,
                    MPI_Request& request) {
  if (query_fn == nullptr || free_fn == nullptr || cancel_fn == nullptr) {
    reject(MPI_ERR_ARG, "query_fn, free_fn and cancel_fn must not be null");
  }
  request = requests.add(std::make_unique<GeneralizedRequest>(
      GeneralizedRequest::Callbacks{query_fn, free_fn, cancel_fn, extra_state}));
}

Result grequest_complete(MPI_Request request) {
  auto* generalized = dynamic_cast<GeneralizedRequest*>(requests.at(request, "request").get());
  if (generalized == nullptr) reject(MPI_ERR_REQUEST, "request is not from MPI_Grequest_start");
  return generalized->complete(request);
}

}  // namespace tocsin::mpi
