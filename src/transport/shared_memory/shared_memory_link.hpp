#pragma once

#include <cstddef>
#include <functional>
#include <span>

#include "base/intrusive_list.hpp"
#include "board/board.hpp"
#include "transport/link.hpp"
#include "transport/shared_memory/ring.hpp"

namespace tocsin::transport {

// A link within a node: one ring each way, in memory that only the two ends map. Every byte is
// copied in and out, so neither end ever touches the other's buffers.
class SharedMemoryLink final : public Link, public Listed<SharedMemoryLink> {
 public:
  // Which of the two rings this end writes. A link to oneself reads the ring that it writes.
  enum class End { first, second, both };

  // Both ends must give the same `area_size`.
  SharedMemoryLink(Inbox& inbox, board::Board& board, End end, std::size_t area_size,
                   std::function<void()> dial);
  ~SharedMemoryLink() override;

  void open(const board::LinkOpened& opened, std::vector<Descriptor> descriptors) override;
  [[nodiscard]] bool was_opened() const override { return !memory_.empty(); }
  bool send(const Header& header, ByteView payload) override;
  std::size_t lend(const Header& header, ByteView payload) override;
  bool receive() override { return was_opened() && reader_.has_frame() && drain(); }

 private:
  void map(int descriptor);
  bool write(const Header& header, ByteView payload, bool lent);
  bool drain();
  void wake_peer();

  std::span<std::byte> memory_;
  RingReader reader_;
  RingWriter writer_;
  Inbox& inbox_;
  board::Board& board_;
  board::Doorbell* doorbell_ = nullptr;
  Descriptor doorbell_descriptor_;
  End end_;
  std::size_t area_size_;
  std::function<void()> dial_;  // Empty once used: memory does not break.
};

}  // namespace tocsin::transport
