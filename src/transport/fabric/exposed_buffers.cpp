#include "transport/fabric/exposed_buffers.hpp"

#include <algorithm>

#include "base/stream_input.hpp"
#include "transport/fabric/fabric.hpp"

namespace tocsin::transport {
namespace {

// A shorter message is exposed only by MPI_Ssend or under flow control, and is quicker to copy.
constexpr std::size_t exposed_min = std::size_t{32} << 10;

}  // namespace

ExposedBuffers::~ExposedBuffers() {
  while (has_notice()) std::ignore = take_notice(0);
  on_acknowledged(UINT64_MAX);
}

bool ExposedBuffers::expose(std::uint32_t number, ByteView bytes) {
  if (bytes.size() < exposed_min || fabric_.has_withdrawals()) return false;
  std::shared_ptr<MemoryRegion> region = fabric_.region_for(bytes, Rdma::Role::source);
  if (!region) return false;
  unoffered_ = Buffer{number, std::move(region), bytes};
  return true;
}

std::optional<BufferNotice> ExposedBuffers::take_offer() {
  if (!unoffered_) return std::nullopt;
  const auto& [number, region, bytes, sum] = *unoffered_;
  BufferNotice offer{number, region->remote_address_of(bytes.data()), bytes.size()};
  const bool is_summed_later = fabric_.has_checksums() && bytes.size() > summed_in_offer_max;
  if (fabric_.has_checksums() && !is_summed_later) offer.checksum = checksum(bytes);
  (is_summed_later ? unsummed_ : summed_).push_back(std::move(*unoffered_));
  unoffered_.reset();
  return offer;
}

void ExposedBuffers::invalidate(std::uint32_t number) {
  unoffered_.reset();
  for (const std::list<Buffer>* stage : {&summed_, &unsummed_}) {
    const auto buffer = std::ranges::find(*stage, number, &Buffer::number);
    if (buffer != stage->end()) return fabric_.withdraw(*buffer->region);
  }
}

void ExposedBuffers::release(std::uint32_t number) {
  for (std::list<Buffer>* stage : {&summed_, &unsummed_}) {
    const auto buffer = std::ranges::find(*stage, number, &Buffer::number);
    if (buffer == stage->end()) continue;
    stage->erase(buffer);
    return;
  }
}

void ExposedBuffers::on_regions_closed(std::optional<std::uint64_t> key) {
  for (std::list<Buffer>* stage : {&summed_, &unsummed_}) {
    stage->remove_if([&](const Buffer& buffer) {
      if (key && buffer.region->key != key) return false;
      announce_withdrawal(buffer.number);
      return true;
    });
  }
}

void ExposedBuffers::announce_withdrawal(std::uint32_t number) {
  fabric_.count_withdrawals(1);
  notices_.push_back({PacketKind::withdrawal, {.number = number}});
}

void ExposedBuffers::answer(std::uint32_t number) {
  if (std::ranges::find(summed_, number, &Buffer::number) == summed_.end())
    return announce_withdrawal(number);
  notices_.push_back({PacketKind::checksum, {.number = number}});
}

bool ExposedBuffers::advance_checksums(std::size_t size) {
  if (unsummed_.empty()) return false;
  Buffer& buffer = unsummed_.front();
  buffer.checksum.add(take_front(buffer.unsummed, size));
  if (buffer.unsummed.empty()) {
    notices_.push_back(
        {PacketKind::checksum, {.number = buffer.number, .checksum = buffer.checksum.finish()}});
    summed_.splice(summed_.end(), unsummed_, unsummed_.begin());
  }
  return true;
}

ExposedBuffers::Notice ExposedBuffers::take_notice(std::uint64_t packet) {
  const Notice notice = notices_.front();
  notices_.pop_front();
  if (notice.kind == PacketKind::withdrawal) sent_withdrawals_.push_back(packet);
  return notice;
}

void ExposedBuffers::on_acknowledged(std::uint64_t packet_count) {
  for (; !sent_withdrawals_.empty() && sent_withdrawals_.front() < packet_count;
       sent_withdrawals_.pop_front())
    fabric_.count_withdrawals(-1);
}

}  // namespace tocsin::transport
