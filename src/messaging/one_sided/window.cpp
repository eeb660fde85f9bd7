#include "messaging/one_sided/window.hpp"

#include <algorithm>
#include <vector>

#include "messaging/engine/receive.hpp"

namespace tocsin::messaging::one_sided {
namespace {

constexpr unsigned calls_between_polls = 256;

template <typename Transfer>
bool have_succeeded(const std::vector<Transfer>& transfers) {
  return std::ranges::all_of(transfers, [](const Transfer& transfer) {
    return transfer.done() && transfer.status().ok();
  });
}

}  // namespace

// The messages are empty. They also order the ranks' loads and stores to shared memory. A rank
// sends no second one with a tag until the first has been answered, so they need no flow control.
std::vector<Send> Window::send_notices(std::span<const int> ranks, Tag tag) {
  std::vector<Send> sends(ranks.size());
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    sends[index].start(comm_, {ranks[index], tag}, {}, SendMode::notice);
  }
  return sends;
}

template <typename Transfer>
Status Window::finish(const std::vector<Transfer>& transfers) {
  const Status status = wait_until([&] { return have_succeeded(transfers); });
  return have_succeeded(transfers) ? Status{} : status;
}

// The program may not call MPI again for a long time, so the links are opened now. That needs only
// the agents, whereas room in a link may need the origin.
Status Window::notify_post(std::span<const int> origins) {
  posts_ = send_notices(origins, posted_tag);
  return wait_until([&] { return std::ranges::none_of(posts_, &Send::awaits_first_contact); });
}

Status Window::notify_completion(std::span<const int> targets) {
  return finish(send_notices(targets, completed_tag));
}

Status Window::await(std::span<const int> ranks, Tag tag) {
  std::vector<Receive> receives(ranks.size());
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    receives[index].start(comm_, {ranks[index], tag}, std::span<std::byte>());
  }
  return finish(receives);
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
