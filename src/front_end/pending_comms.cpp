#include "front_end/pending_comms.hpp"

#include <atomic>
#include <map>
#include <mutex>

namespace tocsin::front_end {
namespace {

std::mutex mutex;
std::atomic<std::size_t> pending_count;  // Spares nearly every wait the lock.

// Another thread may be given a request's handle again before the first has looked it up here.
std::multimap<MPI_Request, PendingComm>& pending_comms() {
  static auto& all = *new std::multimap<MPI_Request, PendingComm>;
  return all;
}

}  // namespace

void add_pending_comm(MPI_Request request, PendingComm pending) {
  const std::scoped_lock lock(mutex);
  pending_comms().emplace(request, std::move(pending));
  ++pending_count;
}

void complete_pending_comm(MPI_Request request) {
  if (pending_count == 0) return;
  const std::scoped_lock lock(mutex);
  const auto [oldest, end] = pending_comms().equal_range(request);
  if (oldest == end) return;
  if (*oldest->second.handle == MPI_COMM_NULL) oldest->second.report_failure();
  pending_comms().erase(oldest);
  --pending_count;
}

}  // namespace tocsin::front_end
