#include "transport/fabric/gets.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "transport/fabric/exposed_buffers.hpp"
#include "transport/fabric/fabric.hpp"

namespace tocsin::transport {
namespace {

constexpr std::size_t chunk_size = std::size_t{512} << 10;
constexpr int in_flight_max = 8;
constexpr int backoff_ticks_max = 300;  // A minute.

}  // namespace

std::span<std::byte> Gets::Get::chunk(std::uint32_t index) const {
  const std::span rest = to.subspan(std::min(index * chunk_size, to.size()));
  return rest.first(std::min(chunk_size, rest.size()));
}

std::list<Gets::Get>::iterator Gets::find(std::uint64_t number) {
  return std::ranges::find(gets_, number, &Get::number);
}

bool Gets::on_notice(const FabricPacket& packet) {
  BufferNotice notice;
  if (packet.payload.size() != sizeof notice) return false;
  std::memcpy(&notice, packet.payload.data(), sizeof notice);
  if (packet.head.kind == PacketKind::offer) {
    Offer& offer = offers_[notice.number] = {notice.source, notice.size};
    if (fabric_.has_checksums() && notice.size <= summed_in_offer_max)
      offer.checksum = notice.checksum;
    return inbox_.on_frame(packet.head.header, {});
  }
  if (packet.head.kind == PacketKind::question) {
    exposed_.answer(static_cast<std::uint32_t>(notice.number));
    return true;
  }
  const auto get = find(notice.number);
  const auto offer = offers_.find(notice.number);
  if (packet.head.kind == PacketKind::checksum) {
    if (get != gets_.end()) get->offer.checksum = notice.checksum;
    if (offer != offers_.end()) offer->second.checksum = notice.checksum;
  } else {
    if (get != gets_.end()) get->has_failed = true;
    if (offer != offers_.end()) offers_.erase(offer);
  }
  return true;
}

bool Gets::start(std::uint32_t number, std::span<std::byte> to) {
  const auto offer = offers_.extract(number);
  // The checksum is of the whole message, so one that is being truncated has to be copied.
  if (!offer || offer.mapped().size != to.size() || ticks_to_decline_ > 0) return false;
  std::shared_ptr<MemoryRegion> region = fabric_.region_for(to, Rdma::Role::destination);
  if (!region) return false;
  gets_.push_back({number, offer.mapped(), to, std::move(region)});
  return true;
}

void Gets::cancel(std::uint32_t number) {
  offers_.erase(number);
  const auto get = find(number);
  if (get == gets_.end()) return;
  if (get->in_flight > 0) fabric_.stop_reads(link_, number);
  in_flight_ -= get->in_flight;
  gets_.erase(get);
}

bool Gets::post_reads(Datagrams::Address peer) {
  Rdma* const rdma = fabric_.datagrams().rdma();
  if (rdma == nullptr || fabric_.is_held()) return false;
  was_refused_ = false;
  bool any = false;
  for (Get& get : gets_) {
    for (; !get.has_failed && !get.chunk(get.chunks_posted).empty(); any = true) {
      const RemoteAddress from{get.offer.source.key,
                               get.offer.source.address + get.chunks_posted * chunk_size};
      if (in_flight_ == in_flight_max) return any;
      was_refused_ = !rdma->read(peer, from, get.chunk(get.chunks_posted), *get.region,
                                 {link_, get.number, get.chunks_posted});
      if (was_refused_) return any;
      ++get.chunks_posted;
      ++get.in_flight;
      ++in_flight_;
    }
  }
  return any;
}

void Gets::on_read(Rdma::ReadId read_id, bool succeeded) {
  is_waiting_since_tick_ = false;
  const auto get = find(read_id.get);
  if (get == gets_.end()) return;  // It was cancelled.
  --get->in_flight;
  --in_flight_;
  if (succeeded) {
    get->arrived.insert(read_id.chunk);
    fabric_.count_bytes_moved(get->chunk(read_id.chunk).size());
  } else if (!std::exchange(get->has_failed, true)) {
    back_off();
  }
}

bool Gets::advance(std::optional<Datagrams::Address> peer) {
  if (gets_.empty()) return false;
  const bool has_posted = peer && post_reads(*peer);
  for (auto get = gets_.begin(); get != gets_.end(); ++get) {
    get->has_failed |= !peer;
    if (get->chunks_posted == 0 && !get->has_failed) break;  // Nor has any later one begun.
    const std::optional<bool> succeeded = outcome_of(*get);
    if (!succeeded) continue;
    const std::uint32_t number = get->number;
    gets_.erase(get);
    inbox_.on_get_ended(number, *succeeded);
    return true;  // The inbox may have cancelled other gets, so those wait for the next call.
  }
  return has_posted;
}

std::optional<bool> Gets::outcome_of(Get& get) {
  if (get.has_failed) return get.in_flight == 0 ? std::optional(false) : std::nullopt;
  for (; get.arrived.erase(get.chunks_summed) > 0; ++get.chunks_summed) {
    if (fabric_.has_checksums()) get.checksum.add(get.chunk(get.chunks_summed));
  }
  if (!get.chunk(get.chunks_summed).empty()) return std::nullopt;
  if (!fabric_.has_checksums() && !std::exchange(get.has_asked, true)) exposed_.ask(get.number);
  if (!get.offer.checksum) return std::nullopt;
  if (fabric_.has_checksums() && get.offer.checksum != get.checksum.value()) {
    report_corruption_();
    back_off();
    return false;
  }
  backoff_ticks_ = 0;
  return true;
}

void Gets::on_endpoint_closed() {
  for (Get& get : gets_) {
    get.has_failed = true;
    get.in_flight = 0;
  }
  in_flight_ = 0;
}

bool Gets::on_tick() {
  if (ticks_to_decline_ > 0) --ticks_to_decline_;
  const bool is_waiting = in_flight_ > 0 || is_blocked();
  return std::exchange(is_waiting_since_tick_, is_waiting) && is_waiting;
}

void Gets::give_up() {
  back_off();
  for (Get& get : gets_) get.has_failed = true;
  if (in_flight_ > 0) fabric_.shut_down();
}

void Gets::back_off() {
  if (ticks_to_decline_ > 0) return;
  backoff_ticks_ = std::clamp(2 * backoff_ticks_, 1, backoff_ticks_max);
  ticks_to_decline_ = backoff_ticks_;
}

}  // namespace tocsin::transport
