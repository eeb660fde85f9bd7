#include "transport/fabric/fabric.hpp"

#include <sys/random.h>

#include <algorithm>

#include "base/error.hpp"

namespace tocsin::transport {
namespace {

// For waits whose end the provider does not signal.
constexpr Duration nap = 1ms;
// It covers every peer's window many times over, yet a stream of noise cannot hold a process here.
constexpr int polls_per_drain_max = 1 << 16;

}  // namespace

bool Fabric::poll(Instant now) {
  bool any = datagrams_->poll(*this);
  for (auto next = attended_.begin(); next != attended_.end();) any |= (next++)->take_turn(now);
  return any;
}

bool Fabric::drain() {
  int polls = 0;
  while (polls < polls_per_drain_max && datagrams_->poll(*this)) ++polls;
  return polls > 0;
}

void Fabric::tend() {
  for (const auto& [number, admission] : admitted_) admission.link->tend();
}

Duration Fabric::prepare_to_sleep() {
  if (!datagrams_->prepare_to_sleep()) return 0s;
  const bool must_retry = std::ranges::any_of(attended_, &FabricLink::is_held_up_by_fabric);
  return must_retry || datagrams_->descriptor() < 0 ? nap : Duration::max();
}

Pass Fabric::admit(FabricLink& link) {
  Pass pass{.link = ++links_made_};
  checked(getrandom(&pass.secret, sizeof pass.secret, 0), "draw a secret for a link");
  admitted_[pass.link] = {&link, pass.secret};
  return pass;
}

void Fabric::attend(FabricLink& link) {
  if (!link.is_linked()) attended_.push_back(link);
}

void Fabric::on_datagram(ByteView datagram) {
  const std::optional<Packet> packet = Packet::from(datagram);
  if (!packet) return;
  const auto found = admitted_.find(packet->head.pass.link);
  if (found == admitted_.end() || found->second.secret != packet->head.pass.secret) return;
  found->second.link->on_fabric_packet(*packet);
}

void Fabric::on_sent(Datagrams::Ticket ticket, bool succeeded) {
  const auto found = admitted_.find(ticket.link);
  if (found != admitted_.end()) found->second.link->on_sent(ticket.packet, succeeded);
}

}  // namespace tocsin::transport
