#include "transport/shared_memory/shared_memory_link.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace tocsin::transport {
namespace {

// Copies go in pieces, so that the reader copies one out while the next is copied in.
constexpr std::size_t copy_max = std::size_t{32} << 10;
// These bound how long a recall can wait, and how long a reader can be deaf to a revoke.
constexpr std::size_t loan_max = std::size_t{1} << 20;
constexpr std::size_t open_loans_max = 4;

}  // namespace

SharedMemoryLink::SharedMemoryLink(Inbox& inbox, board::Board& board, End end,
                                   std::size_t area_size, std::function<void()> dial)
    : inbox_(inbox), board_(board), end_(end), area_size_(area_size), dial_(std::move(dial)) {
  if (end == End::both) {
    map(Descriptor(checked(memfd_create("tocsin-link", MFD_CLOEXEC), "make shared memory")).get());
  }
}

void SharedMemoryLink::open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) {
  // If both ends dialled, one agent answered both, so both see the same answer first.
  if (was_opened()) return;
  TOCSIN_ASSERT(opened.peer_seat && descriptors.size() == 2);
  map(descriptors[0].get());
  peer_ = opened.peer;
  doorbell_ = &board_.seat(*opened.peer_seat).doorbell;
  doorbell_descriptor_ = std::move(descriptors[1]);
}

void SharedMemoryLink::map(int descriptor) {
  const std::size_t size = 2 * (sizeof(Ring) + area_size_);
  checked(ftruncate(descriptor, static_cast<off_t>(size)), "size the memory shared with a peer");
  memory_ = Mapping::shared(descriptor, size);
  if (!memory_) throw_system_error("map the memory shared with a peer");

  auto* rings = reinterpret_cast<Ring*>(memory_.bytes().data());
  const auto area = [&](std::size_t index) {
    return memory_.bytes().subspan(2 * sizeof(Ring) + index * area_size_, area_size_);
  };
  const std::size_t out = end_ == End::second ? 1 : 0;
  const std::size_t in = end_ == End::first ? 1 : 0;
  writer_ = RingWriter(rings[out], area(out));
  reader_ = RingReader(rings[in], area(in));
}

bool SharedMemoryLink::send(const Header& header, ByteView payload) {
  return write(header, payload, Carriage::sent);
}

std::size_t SharedMemoryLink::lend(const Header& header, ByteView payload) {
  // A copy must not overtake a loan, which may yet be refused and have to go again.
  if (loans_.empty() && (loans_refused_ || payload.size() <= copy_max)) {
    return lend_as_copy(header, payload);
  }
  if (loans_refused_ || loans_.size() == open_loans_max) return 0;
  const OpenLoan loan{header, payload.first(std::min(payload.size(), loan_max)), mark()};
  if (!write(header, loan.bytes, Carriage::lent_in_place)) return 0;
  loans_.push_back(loan);
  return loan.bytes.size();
}

std::size_t SharedMemoryLink::lend_as_copy(const Header& header, ByteView payload) {
  const ByteView piece = payload.first(std::min(payload.size(), copy_max));
  return write(header, piece, Carriage::lent_as_copy) ? piece.size() : 0;
}

// Forgets the loans that were collected, and sends copies for those that were refused.
bool SharedMemoryLink::settle_loans() {
  bool moved = false;
  for (; !loans_.empty() && writer_.was_read(loans_.front().frame); moved = true) {
    OpenLoan& loan = loans_.front();
    loans_refused_ = loans_refused_ || writer_.was_refused(loan.frame);
    const std::size_t done =
        loans_refused_ ? lend_as_copy(loan.header, loan.bytes) : loan.bytes.size();
    if (done == 0) break;
    loan.bytes = loan.bytes.subspan(done);
    if (loan.bytes.empty()) loans_.erase(loans_.begin());
  }
  return moved;
}

void SharedMemoryLink::recall(const Header& header) {
  const auto peer_is_dead = [this] {
    return std::ranges::any_of(
        board_.losses(), [this](const board::Loss& loss) { return loss.death.process == peer_; });
  };
  // Newest first, so that no piece is delivered after one that was dropped.
  for (auto loan = loans_.rbegin(); loan != loans_.rend(); ++loan) {
    if (loan->header != header || writer_.was_read(loan->frame)) continue;
    writer_.loan(loan->frame).recall(peer_is_dead);
  }
  std::erase_if(loans_, [&](const OpenLoan& loan) { return loan.header == header; });
}

bool SharedMemoryLink::write(const Header& header, ByteView payload, Carriage carriage) {
  if (!was_opened()) [[unlikely]] {
    if (dial_) std::exchange(dial_, nullptr)();
    return false;
  }
  if (!writer_.write(header, payload, carriage)) return false;
  wake_peer();
  return true;
}

bool SharedMemoryLink::drain() {
  // One lap takes all that had arrived, and keeps a fast writer from holding this process here.
  std::uint32_t count = 0;
  do {
    if (reader_.read(inbox_)) wake_peer();
  } while (++count < Ring::slot_count && reader_.has_frame());
  return true;
}

void SharedMemoryLink::wake_peer() {
  if (doorbell_ != nullptr) doorbell_->ring(doorbell_descriptor_.get());
}

}  // namespace tocsin::transport
