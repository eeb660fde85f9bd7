#include "transport/shared_memory/shared_memory_link.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "board/wakeups.hpp"

namespace tocsin::transport {
namespace {

// A long payload is pipelined: the reader copies one piece out while the next is copied in.
constexpr std::size_t copy_max = std::size_t{32} << 10;

// The start of the shared mapping. The rings' data areas follow.
struct Shared {
  std::array<Ring, 2> rings;
  std::array<CmaTable, 2> cma_tables;
};

}  // namespace

SharedMemoryLink::SharedMemoryLink(Inbox& inbox, board::AgentClient& agent_client, End end,
                                   std::size_t area_size, std::function<void()> dial)
    : inbox_(inbox),
      agent_client_(agent_client),
      board_(agent_client.board()),
      end_(end),
      area_size_(area_size),
      dial_(std::move(dial)) {
  if (end == End::both) {
    map(Descriptor(checked(memfd_create("tocsin-link", MFD_CLOEXEC), "make shared memory")).get());
  }
}

void SharedMemoryLink::open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) {
  // If both ends dialled, the same agent answered both, so both get the same memory first.
  TOCSIN_ASSERT(descriptors.size() == 2);
  if (!was_opened()) map(descriptors[0].get());
  peer_ = opened.peer;
  doorbell_ = &agent_client_.slot_of(peer_).doorbell;
  doorbell_descriptor_ = std::move(descriptors[1]);
}

void SharedMemoryLink::dial() {
  if (!std::exchange(has_dialled_, true)) dial_();
}

void SharedMemoryLink::map(int descriptor) {
  const std::size_t size = sizeof(Shared) + 2 * area_size_;
  checked(unwatched_truncate(descriptor, size), "size the memory shared with a peer");
  if (memory_.emplace(descriptor, size).bytes().empty())
    throw_system_error("map the memory shared with a peer");

  auto& [rings, cma_tables] = *reinterpret_cast<Shared*>(memory_->bytes().data());
  const auto area = [&](std::size_t index) {
    return memory_->bytes().subspan(sizeof(Shared) + index * area_size_, area_size_);
  };
  const std::size_t out = end_ == End::second ? 1 : 0;
  const std::size_t in = end_ == End::first ? 1 : 0;
  writer_ = RingWriter(rings[out], area(out));
  reader_ = RingReader(rings[in], area(in));
  own_cma_table_ = &cma_tables[out];
  peer_cma_table_ = &cma_tables[in];
}

bool SharedMemoryLink::send(const FrameHeader& header, ByteView payload) {
  return write(header, payload, TransferMode::copied);
}

bool SharedMemoryLink::send_at_once(const FrameHeader& header, ByteView payload) {
  if (!doorbell_descriptor_ || !writer_.write(header, payload, TransferMode::copied)) return false;
  // On an oversubscribed node, ranks sleep too often to look twice each time.
  board_.oversubscribed() ? wake_peer() : doorbell_->ring_without_fence(doorbell_descriptor_.get());
  return true;
}

std::size_t SharedMemoryLink::send_zero_copy(const FrameHeader& header, ByteView payload) {
  const ByteView piece = payload.first(std::min(payload.size(), copy_max));
  return write(header, piece, TransferMode::zero_copy) ? piece.size() : 0;
}

void SharedMemoryLink::invalidate(std::uint32_t number) {
  own_cma_table_->invalidate(number, [this] {
    // A yield follows, and the reader may need this core.
    board::wakeups::drop_boost(agent_client_.slot());
    return std::ranges::any_of(board_.failures(), [this](const board::FailureRecord& failure) {
      return failure.death.process == peer_;
    });
  });
}

bool SharedMemoryLink::write(const FrameHeader& header, ByteView payload, TransferMode mode) {
  if (!was_opened()) [[unlikely]] {
    dial();
    return false;
  }
  if (!writer_.write(header, payload, mode)) return false;
  wake_peer();
  return true;
}

bool SharedMemoryLink::drain() {
  // One ring's worth covers all that had arrived. The bound keeps a fast writer from trapping this
  // process here.
  std::uint32_t count = 0;
  do {
    if (reader_.read(inbox_)) wake_peer();
  } while (++count < Ring::slot_count && reader_.has_frame());
  return true;
}

void SharedMemoryLink::wake_peer() {
  if (doorbell_descriptor_) [[likely]] {
    doorbell_->ring(doorbell_descriptor_.get());
  } else if (doorbell_ != nullptr) {
    // A restore has closed the peer's eventfd. The node's serves until the agent has sent another.
    doorbell_->ring(board_.broadcast_descriptor());
    dial();
  }
}

void SharedMemoryLink::list_descriptors(std::vector<int>& descriptors) const {
  if (doorbell_descriptor_) descriptors.push_back(doorbell_descriptor_.get());
}

void SharedMemoryLink::renew_identity() {
  if (was_opened()) own_cma_table_->change_owner(CmaOwner::this_process());
}

void SharedMemoryLink::reconnect() {
  doorbell_descriptor_.reset();
  if (doorbell_ != nullptr) doorbell_ = &agent_client_.slot_of(peer_).doorbell;
  if (std::exchange(has_dialled_, false) && !was_opened()) dial();
}

}  // namespace tocsin::transport
