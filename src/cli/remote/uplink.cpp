#include "cli/remote/uplink.hpp"

namespace tocsin::cli {
namespace {

// A launcher whose machine has lost power closes nothing, and TCP takes a quarter of an hour to
// notice. Ranks that print would stand still for that long.
constexpr Duration silence_max = 10s;

}  // namespace

Uplink::Uplink(EventLoop& loop)
    : loop_(loop),
      silence_(loop, [] {}),
      reader_({.on_message =
                   [this](HostIndex, ByteView message) {
                     silence_.start(silence_max);
                     // What cannot be read comes from another version, and ends the start-up.
                     Order order = wire::decode<Order>(message).value_or(Stop{});
                     if (!std::holds_alternative<Pulse>(order)) queue_.push_back(std::move(order));
                   },
               .on_other_line = [](std::string_view) {}}),
      orders_(loop, Descriptor(STDIN_FILENO), std::bind_front(&FrameReader::feed, &reader_)),
      reports_(loop, Descriptor(STDOUT_FILENO)) {}

std::optional<Order> Uplink::next_order() {
  if (queue_.empty()) return std::nullopt;
  Order order = std::move(queue_.front());
  queue_.pop_front();
  return order;
}

void Uplink::sign_off(const Ended& ended) {
  send(ended);
  for (; !is_deserted(); turn()) {
    while (const std::optional<Order> order = next_order()) {
      const auto* released = std::get_if<Released>(&*order);
      if (released != nullptr && released->host == host_) return;
    }
  }
}

void Uplink::flush() {
  while (!is_drained() && !is_deserted()) turn();
}

}  // namespace tocsin::cli
