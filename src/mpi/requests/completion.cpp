// The MPI_Wait and MPI_Test families.
//
// Besides completed requests, they report stalled ones: receives from MPI_ANY_SOURCE with an
// unacknowledged death among the possible senders. Such a request gives
// MPIX_ERR_PROC_FAILED_PENDING and stays posted.
#include <algorithm>
#include <utility>

#include "mpi/calls/requests.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/requests/handles.hpp"
#include "mpi/requests/status.hpp"

namespace tocsin::mpi {
namespace {

using Handles = std::span<MPI_Request>;

// Null if the request is null or inactive.
const messaging::Request* operation_of(MPI_Request handle) {
  return handle == MPI_REQUEST_NULL ? nullptr : requests.at(handle, "request")->operation();
}

bool is_active(MPI_Request handle) { return operation_of(handle) != nullptr; }

bool is_done(MPI_Request handle) {
  const messaging::Request* operation = operation_of(handle);
  return operation != nullptr && operation->done();
}

bool is_unfinished(MPI_Request handle) {
  const messaging::Request* operation = operation_of(handle);
  return operation != nullptr && !operation->done();
}

bool has_report(MPI_Request handle) {
  const messaging::Request* operation = operation_of(handle);
  return operation != nullptr && (operation->done() || operation->stalled_by());
}

// A request hit by a death or a revoke returns control to the application even if other requests
// are pending, since those may depend on ranks that only the application's revoke will unblock.
bool has_failed_or_stalled(MPI_Request handle) {
  const messaging::Request* operation = operation_of(handle);
  if (operation == nullptr) return false;
  if (!operation->done()) return operation->stalled_by() != nullptr;
  return operation->status().is_fault();
}

Result report_stall(RequestObject& request, MPI_Status* status) {
  describe(status, {});
  Failure failure =
      failure_of(request.comm(), messaging::Status::death_of(*request.operation()->stalled_by()));
  failure.code = MPIX_ERR_PROC_FAILED_PENDING;
  return failure;
}

// Reports on a completed or stalled request. A constant handle, as in MPI_Request_get_status and
// its kin, leaves the request as it is.
Result conclude(const MPI_Request& handle, MPI_Status* status) {
  RequestObject& request = *requests.at(handle, "request");
  Result result =
      request.operation()->done() ? request.report(status) : report_stall(request, status);
  if (result.failed()) set_error(status, result.code());
  return result;
}

// Also frees or deactivates a completed request.
Result conclude(MPI_Request& handle, MPI_Status* status) {
  RequestObject& request = *requests.at(handle, "request");
  const bool done = request.operation()->done();
  Result result = conclude(std::as_const(handle), status);
  if (!done) return result;
  Result retired = request.retire();
  if (!request.is_persistent()) requests.remove(handle, "request");
  if (result.failed() || !retired.failed()) return result;
  set_error(status, retired.code());
  return retired;
}

// The outcome of a call that concludes several requests.
class CompletionSummary {
 public:
  explicit CompletionSummary(MPI_Status* statuses) : statuses_(statuses) {}

  [[nodiscard]] MPI_Status* status(std::size_t index) const {
    return statuses_ == nullptr ? nullptr : &statuses_[index];
  }
  void add(auto& handle, std::size_t status_index) {
    Result result = conclude(handle, status(status_index));
    set_error(status(status_index), result.code());
    if (!first_failure_.failed()) first_failure_ = std::move(result);
  }
  Result result() && {
    if (first_failure_.failed()) {
      Failure& failure = first_failure_.failure();
      failure.cause = std::exchange(failure.code, MPI_ERR_IN_STATUS);
    }
    return std::move(first_failure_);
  }

 private:
  MPI_Status* statuses_;
  Result first_failure_;
};

Result conclude_all(auto handles, MPI_Status* statuses) {
  CompletionSummary summary(statuses);
  for (std::size_t index = 0; index < handles.size(); ++index) {
    if (has_report(handles[index])) {
      summary.add(handles[index], index);
    } else if (is_active(handles[index])) {
      set_error(summary.status(index), MPI_ERR_PENDING);
    } else {
      describe_empty(summary.status(index));
    }
  }
  return std::move(summary).result();
}

Result conclude_some(auto handles, int& count, std::span<int> indices, MPI_Status* statuses) {
  count = std::ranges::any_of(handles, is_active) ? 0 : MPI_UNDEFINED;
  CompletionSummary summary(statuses);
  for (std::size_t index = 0; index < handles.size(); ++index) {
    if (!has_report(handles[index])) continue;
    indices[count] = static_cast<int>(index);
    summary.add(handles[index], count++);
  }
  return std::move(summary).result();
}

// Prefers a completed request, which a stalled one could otherwise hide forever.
Result conclude_any(auto handles, int& index, int& flag, MPI_Status* status) {
  auto chosen = std::ranges::find_if(handles, is_done);
  flag = chosen != handles.end() || std::ranges::none_of(handles, is_active);
  if (!flag) chosen = std::ranges::find_if(handles, has_report);
  if (chosen == handles.end()) {
    index = MPI_UNDEFINED;
    if (flag) describe_empty(status);
    return {};
  }
  index = static_cast<int>(chosen - handles.begin());
  return conclude(*chosen, status);
}

// Both poll the engine first: a message that has already arrived may match a stalled wildcard
// receive, which then completes instead of giving MPIX_ERR_PROC_FAILED_PENDING.
void await_any(Handles handles) {
  if (std::ranges::any_of(handles, is_done) || std::ranges::none_of(handles, is_active)) return;
  engine().progress();
  engine().wait_until([&] { return std::ranges::any_of(handles, has_report); });
}

// A rank that sends more than it receives, as a master does, is better off if its receivers all
// copy at once.
void offer_to_stream_if_balanced(Handles handles) {
  int streams = 0;
  int others = 0;
  for (const MPI_Request handle : handles) {
    if (const messaging::Request* operation = operation_of(handle))
      ++(operation->may_stream() ? streams : others);
  }
  if (streams == 0 || streams > others + 1) return;
  for (const MPI_Request handle : handles) {
    const messaging::Request* operation = operation_of(handle);
    if (operation != nullptr && operation->may_stream()) operation->offer_to_stream();
  }
}

void await_all(Handles handles) {
  auto first = std::ranges::find_if(handles, is_unfinished);
  if (first == handles.end()) return;
  offer_to_stream_if_balanced(handles);
  engine().progress();
  // Scans all requests only after a new failure, to keep a long wait linear.
  std::size_t fault_count_seen = 0;
  engine().wait_until([&] {
    first = std::find_if(first, handles.end(), is_unfinished);
    if (first == handles.end()) return true;
    const std::size_t fault_count = messaging::Request::failure_count() + engine().failure_count();
    if (fault_count == fault_count_seen) return false;
    if (std::ranges::any_of(handles, has_failed_or_stalled)) return true;
    fault_count_seen = fault_count;
    return false;
  });
}

Result test_any(auto array_of_requests, int& index, int& flag, MPI_Status* status) {
  if (std::ranges::none_of(array_of_requests, is_done)) engine().poll();
  engine().note_test(std::ranges::any_of(array_of_requests, is_done));
  return conclude_any(array_of_requests, index, flag, status);
}

Result test_all(auto array_of_requests, int& flag, MPI_Status* array_of_statuses) {
  if (std::ranges::any_of(array_of_requests, is_unfinished)) engine().poll();
  flag = std::ranges::none_of(array_of_requests, is_unfinished);
  engine().note_test(flag != 0);
  if (!flag && std::ranges::none_of(array_of_requests, has_failed_or_stalled)) return {};
  return conclude_all(array_of_requests, array_of_statuses);
}

Result test_some(auto array_of_requests, int& outcount, std::span<int> array_of_indices,
                 MPI_Status* array_of_statuses) {
  engine().poll();
  engine().note_test(std::ranges::any_of(array_of_requests, is_done));
  return conclude_some(array_of_requests, outcount, array_of_indices, array_of_statuses);
}

}  // namespace

Result wait(MPI_Request& request, MPI_Status* status) {
  if (!is_active(request)) {
    describe_empty(status);
    return {};
  }
  await_any({&request, 1});
  return conclude(request, status);
}

Result test(MPI_Request& request, int& flag, MPI_Status* status) {
  int index = 0;
  return testany({&request, 1}, index, flag, status);
}

Result waitany(Handles array_of_requests, int& index, MPI_Status* status) {
  await_any(array_of_requests);
  int flag = 0;
  return conclude_any(array_of_requests, index, flag, status);
}

Result testany(Handles array_of_requests, int& index, int& flag, MPI_Status* status) {
  return test_any(array_of_requests, index, flag, status);
}

Result request_get_status_any(std::span<const MPI_Request> array_of_requests, int& index, int& flag,
                              MPI_Status* status) {
  return test_any(array_of_requests, index, flag, status);
}

// Flattening lets the compiler merge the helpers' repeated look-ups of each handle.
[[gnu::flatten]] Result waitall(Handles array_of_requests, MPI_Status* array_of_statuses) {
  await_all(array_of_requests);
  return conclude_all(array_of_requests, array_of_statuses);
}

Result testall(Handles array_of_requests, int& flag, MPI_Status* array_of_statuses) {
  return test_all(array_of_requests, flag, array_of_statuses);
}

Result request_get_status_all(std::span<const MPI_Request> array_of_requests, int& flag,
                              MPI_Status* array_of_statuses) {
  return test_all(array_of_requests, flag, array_of_statuses);
}

Result waitsome(Handles array_of_requests, int& outcount, std::span<int> array_of_indices,
                MPI_Status* array_of_statuses) {
  // MPI requires fairness here: a request that always completes at once must not starve the others.
  if (std::ranges::any_of(array_of_requests, is_done)) engine().progress();
  await_any(array_of_requests);
  return conclude_some(array_of_requests, outcount, array_of_indices, array_of_statuses);
}

Result testsome(Handles array_of_requests, int& outcount, std::span<int> array_of_indices,
                MPI_Status* array_of_statuses) {
  return test_some(array_of_requests, outcount, array_of_indices, array_of_statuses);
}

Result request_get_status_some(std::span<const MPI_Request> array_of_requests, int& outcount,
                               std::span<int> array_of_indices, MPI_Status* array_of_statuses) {
  return test_some(array_of_requests, outcount, array_of_indices, array_of_statuses);
}

Result request_get_status(MPI_Request request, int& flag, MPI_Status* status) {
  if (is_unfinished(request)) engine().poll();
  flag = !is_unfinished(request);
  engine().note_test(flag != 0);
  if (!is_active(request)) describe_empty(status);
  if (!has_report(request)) return {};
  RequestObject& object = *requests.at(request, "request");
  return flag ? object.report(status) : report_stall(object, status);
}

}  // namespace tocsin::mpi
