#include "front_end/pending_comms.hpp"

#include <atomic>
#include <map>
#include <mutex>
#include <utility>

namespace tocsin::front_end {
namespace {

std::mutex mutex;
std::atomic<std::size_t> pending_count;  // Spares nearly every wait the lock.
std::atomic<std::uint64_t> added_count;

// By request, and then by age: another thread may be given a request's handle again before the
// first has looked it up here.
auto& pending_comms() {
  static auto& all = *new std::map<std::pair<MPI_Request, std::uint64_t>, PendingComm>;
  return all;
}

}  // namespace

void add_pending_comm(MPI_Request request, PendingComm pending) {
  const std::scoped_lock lock(mutex);
  pending_comms().emplace(std::pair(request, added_count++), std::move(pending));
  ++pending_count;
}

std::uint64_t pending_comms_added() { return added_count; }

void complete_pending_comm(MPI_Request request, std::uint64_t added) {
  if (pending_count == 0) return;
  const std::scoped_lock lock(mutex);
  const auto end = pending_comms().lower_bound({request, added});
  for (auto each = pending_comms().lower_bound({request, 0}); each != end; --pending_count) {
    if (*each->second.handle == MPI_COMM_NULL) each->second.report_failure();
    each = pending_comms().erase(each);
  }
}

}  // namespace tocsin::front_end
