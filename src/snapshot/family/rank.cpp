#include "snapshot/family/rank.hpp"

#include <sys/socket.h>

#include <thread>

#include "snapshot/family/exchange.hpp"
#include "snapshot/family/holdings.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::snapshot::family {
namespace {

using Kind = Exchange::Kind;

// The whole job is paused meanwhile, and a relative may compute for hours.
constexpr Duration busy_patience_max = 100ms;
// For one that has been signalled. It may have to load the library from a file server.
constexpr Duration answer_patience = 3s;

Exchange exchange;

image::MaybeObstacle obstacle_in_answer() {
  if (exchange.kind == Kind::go_on) return std::nullopt;
  // The program's MPI calls say nothing of whether a relative will keep an obstacle.
  const bool may_pass = exchange.kind != Kind::refused;
  return image::Obstacle{.may_pass = may_pass, .never_lasts = may_pass, .text = exchange.text()};
}

}  // namespace

image::MaybeObstacle park_relatives(Duration patience) {
  const Instant began = Clock::now();
  for (Duration pause = 100us;; pause = std::min<Duration>(2 * pause, 5ms)) {
    const Kind answer = exchange.ask(Kind::park_relatives);
    const Duration waited = Clock::now() - began;
    const bool waits = (answer == Kind::under_way && waited < answer_patience) ||
                       (answer == Kind::busy && waited < std::min(patience, busy_patience_max));
    if (!waits) return obstacle_in_answer();
    std::this_thread::sleep_for(pause);
  }
}

SavedRelatives save_relatives(int shard) {
  exchange.file = shard;
  if (exchange.ask(Kind::save_relatives) != Kind::go_on) return {obstacle_in_answer()};
  exchange.note_briefing();
  SavedRelatives saved{.offset = exchange.briefing.end, .resident = exchange.briefing.unshared};
  saved.obstacle = examine_holdings(exchange.briefing, saved.shared);
  return saved;
}

void release_relatives() { exchange.ask(Kind::release_relatives); }

void announce_restored(NodeId logical_node) {
  exchange.node = logical_node;
  exchange.ask(Kind::restored);
}

void release_restored_relatives(int passed, std::span<const MovedRegion> regions) {
  const image::raw::File relatives(passed);
  char byte = 0;  // An empty message would look like the rank's end.
  std::array<iovec, 2> parts{
      {{const_cast<MovedRegion*>(regions.data()), regions.size_bytes()}, {&byte, 1}}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  image::raw::call<SYS_sendmsg>(relatives.get(), &message, MSG_NOSIGNAL | MSG_DONTWAIT);
}

}  // namespace tocsin::snapshot::family
