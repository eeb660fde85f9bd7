#include "messaging/one_sided/window.hpp"

#include <algorithm>
#include <vector>

#include "messaging/engine/receive.hpp"
#include "messaging/engine/send.hpp"

namespace tocsin::messaging::one_sided {
namespace {

constexpr unsigned calls_between_polls = 256;

}  // namespace

// The messages are empty. They also order the ranks' loads and stores to shared memory.
template <typename Transfer>
Status Window::transfer_notices(std::span<const int> ranks, Tag tag) {
  std::vector<Transfer> transfers(ranks.size());
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    transfers[index].start(comm_, {ranks[index], tag}, std::span<std::byte>());
  }
  const auto have_succeeded = [&] {
    return std::ranges::all_of(transfers, [](const Transfer& transfer) {
      return transfer.done() && transfer.status().ok();
    });
  };
  const Status status = wait_until(have_succeeded);
  return have_succeeded() ? Status{} : status;
}

Status Window::notify(std::span<const int> ranks, Tag tag) {
  return transfer_notices<Send>(ranks, tag);
}

Status Window::await(std::span<const int> ranks, Tag tag) {
  return transfer_notices<Receive>(ranks, tag);
}

bool Window::test(std::span<const int> ranks, Tag tag) {
  comm_.engine().poll();
  return has_failed() || std::ranges::all_of(ranks, [&](int rank) {
           return probe(comm_, {rank, tag}).has_value();
         });
}

Status Window::health() {
  comm_.engine().check_for_faults();
  if (!has_failed()) return {};
  const Status failure =
      comm_.revoked() ? Status::revocation() : Status::death_of(comm_.failed().front());
  abandon(failure);
  return failure;
}

Status Window::wait_until(const std::function<bool()>& condition) {
  comm_.engine().wait_until([&] { return has_failed() || condition(); });
  return health();
}

void Window::poll_now_and_then() {
  if (++calls_ % calls_between_polls == 0) comm_.engine().poll();
}

}  // namespace tocsin::messaging::one_sided
