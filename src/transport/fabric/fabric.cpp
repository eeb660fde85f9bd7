#include "transport/fabric/fabric.hpp"

#include <malloc.h>
#include <sys/random.h>

#include <algorithm>
#include <cstring>

#include "base/copy_bytes.hpp"
#include "base/error.hpp"
#include "transport/fabric/leaked_sockets.hpp"

namespace tocsin::transport {
namespace {

// The polling interval, for events that the provider does not signal.
constexpr Duration nap = 1ms;
// Far more than all peers' windows need, but bounded so that a flood of junk cannot trap a process.
constexpr int polls_per_drain_max = 1 << 16;

std::uint64_t draw_secret() {
  std::uint64_t secret = 0;
  checked(getrandom(&secret, sizeof secret, 0), "draw a secret for a link");
  return secret;
}

}  // namespace

bool Fabric::poll(Instant now) {
  if (is_held_) return false;
  bool any = datagrams_->poll(*this);
  for (auto next = active_links_.begin(); next != active_links_.end();)
    any |= (next++)->send_pending(now);
  return any;
}

bool Fabric::drain() {
  int polls = 0;
  while (polls < polls_per_drain_max && datagrams_->poll(*this)) ++polls;
  return polls > 0;
}

void Fabric::on_tick() {
  if (is_held_) return;
  for (const auto& [number, registration] : links_) registration.link->on_tick();
}

void Fabric::on_idle_tick() {
  if (is_held_) return;
  for (const auto& [number, registration] : links_) registration.link->fall_back_if_stalled();
}

void Fabric::close() {
  const Bytes name = datagrams_->name();
  close_with_leaked_sockets(name, [this] { datagrams_.reset(); });
  // Otherwise the image would hold the provider's freed buffers: tens of MiB on verbs.
  malloc_trim(0);
  for (const auto& [number, registration] : links_) registration.link->on_endpoint_closed();
}

void Fabric::renew_tokens() {
  for (auto& [number, registration] : links_) {
    registration.secret = draw_secret();
    registration.link->set_token({number, registration.secret});
  }
}

bool Fabric::resend() {
  bool more = false;
  for (const auto& [number, registration] : links_) more |= registration.link->resend();
  return more;
}

Duration Fabric::prepare_to_sleep() {
  if (is_held_) return Duration::max();
  if (!datagrams_->prepare_to_sleep()) return 0s;
  const bool must_retry = std::ranges::any_of(active_links_, &FabricLink::is_blocked_on_fabric);
  return must_retry || !datagrams_->signals_arrivals() ? nap : Duration::max();
}

LinkToken Fabric::register_link(FabricLink& link) {
  const LinkToken token{++links_made_, draw_secret()};
  links_[token.link] = {&link, token.secret};
  return token;
}

bool Fabric::send(Datagrams::Address peer, LinkToken token, std::span<std::byte> packet,
                  Datagrams::SendId send_id) {
  copy_bytes(bytes_of(token), &packet[offsetof(FabricPacketHeader, token)]);
  if (has_checksums_) copy_bytes(bytes_of(compute_checksum(packet)), packet.data());
  if (!datagrams_->send(peer, packet, send_id)) return false;
  bytes_moved_ += packet.size();
  return true;
}

void Fabric::mark_active(FabricLink& link) {
  if (!link.is_linked()) active_links_.push_back(link);
}

// The token is read before the checksum is, since its secret proves it whole. A packet whose token
// is corrupt looks like an outsider's, and is sent again when its ack is missed.
void Fabric::on_datagram(ByteView datagram) {
  FabricPacketHeader head;
  if (datagram.size() < sizeof head) return;
  std::memcpy(&head, datagram.data(), sizeof head);
  const auto found = links_.find(head.token.link);
  if (found == links_.end() || found->second.secret != head.token.secret) return;
  FabricLink& link = *found->second.link;
  if (has_checksums_ && compute_checksum(datagram) != head.checksum)
    return link.on_corrupt_packet();
  bytes_moved_ += datagram.size();
  if (const auto packet = FabricPacket::from(datagram)) link.on_fabric_packet(*packet);
}

void Fabric::on_sent(Datagrams::SendId send_id, bool succeeded) {
  const auto found = links_.find(send_id.link);
  if (found != links_.end()) found->second.link->on_sent(send_id.packet, succeeded);
}

}  // namespace tocsin::transport
