#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>

#include "messaging/engine/engine.hpp"
#include "mpi/requests/handles.hpp"

namespace tocsin::mpi {

// Keeps requests that no longer have a handle alive until their operations complete.
//
// There may be many thousands, so each round of progress checks only the oldest. Requests that
// complete out of order are swept whenever the number held has doubled.
class DetachedRequests final : private messaging::Observer {
 public:
  void adopt(std::unique_ptr<RequestObject> request);
  // Frees all completed requests.
  void sweep();
  using Choice = std::function<bool(const messaging::Communicator&)>;
  // For communicators on which this process will start nothing more. Waits for their requests, and
  // frees them. One that no process can match any longer is cancelled.
  void complete(const Choice& is_chosen);

 private:
  // Null if there is none.
  [[nodiscard]] RequestObject* first_pending(const Choice& is_chosen);
  void advance() override;

  std::deque<std::unique_ptr<RequestObject>> requests_;  // Oldest first.
  std::size_t left_by_sweep_ = 0;
};

// The requests that the program has freed, and its buffered sends.
[[nodiscard]] DetachedRequests& detached_requests();
void complete_detached_requests(messaging::SessionId session);

}  // namespace tocsin::mpi
