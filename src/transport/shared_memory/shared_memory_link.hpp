#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <vector>

#include "base/intrusive_list.hpp"
#include "base/mapping.hpp"
#include "board/board.hpp"
#include "transport/link.hpp"
#include "transport/shared_memory/ring.hpp"

namespace tocsin::transport {

// A link within a node: one ring each way, in memory that only the two ends map. What is sent is
// copied in and out. What is lent is copied once, by the receiver, unless the system refuses that;
// from then on it goes through the ring as well. Neither end ever writes to the other's buffers.
class SharedMemoryLink final : public Link, public Listed<SharedMemoryLink> {
 public:
  // Which of the two rings this end writes. A link to oneself reads the ring that it writes.
  enum class End { first, second, both };

  // Both ends must give the same `area_size`.
  SharedMemoryLink(Inbox& inbox, board::Board& board, End end, std::size_t area_size,
                   std::function<void()> dial);

  void open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) override;
  [[nodiscard]] bool was_opened() const override { return static_cast<bool>(memory_); }
  bool send(const Header& header, ByteView payload) override;
  std::size_t lend(const Header& header, ByteView payload) override;
  [[nodiscard]] Mark mark() const override { return writer_.frames_written(); }
  [[nodiscard]] bool has_left(Mark /*mark*/) const override { return true; }
  [[nodiscard]] bool has_returned(Mark mark) const override {
    return loans_.empty() || loans_.front().frame >= mark;
  }
  void recall(const Header& header) override;
  void wake_peer() override;
  bool receive() override {
    const bool settled = !loans_.empty() && settle_loans();
    return (was_opened() && reader_.has_frame() && drain()) || settled;
  }

 private:
  struct OpenLoan {
    Header header;
    ByteView bytes;
    std::uint64_t frame;
  };

  void map(int descriptor);
  bool write(const Header& header, ByteView payload, Carriage carriage);
  std::size_t lend_as_copy(const Header& header, ByteView payload);
  bool settle_loans();
  bool drain();

  Mapping memory_;
  RingReader reader_;
  std::vector<OpenLoan> loans_;  // Oldest first.
  RingWriter writer_;
  bool loans_refused_ = false;
  ProcessId peer_;
  Inbox& inbox_;
  board::Board& board_;
  board::Doorbell* doorbell_ = nullptr;
  Descriptor doorbell_descriptor_;
  End end_;
  std::size_t area_size_;
  std::function<void()> dial_;  // Empty once used: memory does not break.
};

}  // namespace tocsin::transport
