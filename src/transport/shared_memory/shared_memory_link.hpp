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
#include "transport/shared_memory/showcase.hpp"

namespace tocsin::transport {

// A link within a node: one ring each way, in memory that only the two ends map. What is sent or
// lent is copied in and out, so the link holds on to nothing. What is shown is copied once, by the
// receiver. Neither end ever writes to the other's buffers.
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
  [[nodiscard]] Mark mark() const override { return 0; }
  [[nodiscard]] bool has_left(Mark /*mark*/) const override { return true; }
  [[nodiscard]] bool has_returned(Mark /*mark*/) const override { return true; }
  void recall(const Header& /*header*/) override {}
  bool show(std::uint32_t number, const std::byte* bytes) override {
    return was_opened() && own_showcase_->show(number, bytes);
  }
  void withdraw(std::uint32_t number) override;
  bool fetch(std::uint32_t number, std::size_t offset, std::span<std::byte> to) override {
    return peers_showcase_->fetch(number, offset, to);
  }
  [[nodiscard]] bool is_prompt() const override { return end_ != End::both && !board_.crowded(); }
  void wake_peer() override;
  bool receive() override { return was_opened() && reader_.has_frame() && drain(); }

 private:
  void map(int descriptor);
  bool write(const Header& header, ByteView payload, Carriage carriage);
  bool drain();

  Mapping memory_;
  RingReader reader_;
  RingWriter writer_;
  Showcase* own_showcase_ = nullptr;
  Showcase* peers_showcase_ = nullptr;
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
