#include "transport/fabric/fabric.hpp"

#include <malloc.h>
#include <sys/random.h>

#include <algorithm>

#include "base/error.hpp"
#include "transport/fabric/leaked_sockets.hpp"

namespace tocsin::transport {
namespace {

// The polling interval, for events that the provider does not signal.
constexpr Duration nap = 1ms;
// Far more than all peers' windows need, but bounded so that a flood of junk cannot trap a process.
constexpr int polls_per_drain_max = 1 << 16;
// The sockets are polled in every round for this many after they have delivered anything.
constexpr std::uint64_t rounds_of_socket_polling = 4096;
constexpr std::uint64_t rounds_between_socket_polls = 32;

std::uint64_t draw_secret() {
  std::uint64_t secret = 0;
  checked(getrandom(&secret, sizeof secret, 0), "draw a secret for a link");
  return secret;
}

}  // namespace

bool Fabric::take_socket_poll(Instant now) {
  const std::uint64_t rounds = ++rounds_since_socket_traffic_;
  // The clock is coarse. It advances between the rounds of a program that seldom calls MPI.
  return std::exchange(last_round_, now) != now || rounds < rounds_of_socket_polling ||
         rounds % rounds_between_socket_polls == 0;
}

void Fabric::on_socket_traffic() { rounds_since_socket_traffic_ = 0; }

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
  datagrams_->on_tick();
  for (const auto& [number, registration] : links_) registration.link->on_tick();
}

void Fabric::on_idle_tick() {
  if (Rdma* const rdma = datagrams_->rdma()) rdma->release_unmapped();
  if (is_held_) return;
  for (const auto& [number, registration] : links_) registration.link->fall_back_if_stalled();
}

void Fabric::shut_down() {
  if (std::exchange(is_shut_down_, true)) return;
  close_with_leaked_sockets(datagrams_->name(), [this] { datagrams_->shut_down(); });
  for (const auto& [number, registration] : links_) registration.link->on_endpoint_closed();
}

void Fabric::close() {
  shut_down();
  datagrams_.reset();
  // Otherwise the image would hold the provider's freed buffers: tens of MiB on verbs.
  malloc_trim(0);
}

void Fabric::reopen(std::unique_ptr<Datagrams> datagrams) {
  datagrams_ = std::move(datagrams);
  is_shut_down_ = false;
  // Since the shutdown, a link may have told its peer that there is no endpoint.
  for (const auto& [number, registration] : links_) registration.link->on_endpoint_closed();
}

std::shared_ptr<MemoryRegion> Fabric::region_for(ByteView bytes, Rdma::Role role) {
  Rdma* const rdma = datagrams_->rdma();
  if (rdma == nullptr) return nullptr;
  std::shared_ptr<MemoryRegion> region = rdma->region_for(bytes, role);
  if (!region) report_refusal_();
  return region;
}

void Fabric::withdraw(MemoryRegion& source) {
  const std::uint64_t key = source.key;
  if (!datagrams_->rdma()->withdraw(source)) return shut_down();
  for (const auto& [number, registration] : links_) registration.link->on_region_closed(key);
}

void Fabric::stop_reads(std::uint64_t link, std::uint32_t get) {
  if (!datagrams_->rdma()->await_reads(link, get)) shut_down();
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

Datagrams::SendResult Fabric::send(Datagrams::Address peer, FabricPacket& packet,
                                   Datagrams::SendId send_id, bool may_inject) {
  if (has_checksums_) packet.head.checksum = packet.compute_checksum();
  const auto result =
      datagrams_->send(peer, bytes_of(packet.head), packet.payload, send_id, may_inject);
  if (result != Datagrams::SendResult::refused)
    bytes_moved_ += sizeof packet.head + packet.payload.size();
  return result;
}

void Fabric::mark_active(FabricLink& link) {
  if (!link.is_linked()) active_links_.push_back(link);
}

// The token is read before the checksum is, since its secret proves it whole. A packet whose token
// is corrupt looks like an outsider's, and is sent again when its ack is missed.
void Fabric::on_datagram(ByteView datagram) {
  if (datagram.size() < sizeof(FabricPacketHeader)) return;
  const FabricPacket unchecked = FabricPacket::split(datagram);
  const FabricPacketHeader& head = unchecked.head;
  const auto found = links_.find(head.token.link);
  if (found == links_.end() || found->second.secret != head.token.secret) return;
  FabricLink& link = *found->second.link;
  if (has_checksums_ && unchecked.compute_checksum() != head.checksum)
    return link.on_corrupt_packet();
  bytes_moved_ += datagram.size();
  if (const auto packet = FabricPacket::from(datagram)) link.on_fabric_packet(*packet);
}

void Fabric::on_sent(Datagrams::SendId send_id, bool succeeded) {
  const auto found = links_.find(send_id.link);
  if (found != links_.end()) found->second.link->on_sent(send_id.packet, succeeded);
}

void Fabric::on_read(Rdma::ReadId read_id, bool succeeded) {
  const auto found = links_.find(read_id.link);
  if (found != links_.end()) found->second.link->on_read(read_id, succeeded);
}

}  // namespace tocsin::transport
