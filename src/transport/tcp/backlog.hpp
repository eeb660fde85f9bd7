#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "transport/tcp/record.hpp"

namespace tocsin::transport {

// The records of a link that the peer has not yet said it has. A reset connection loses whatever
// the kernels held, so the next one starts with these.
class Backlog {
 public:
  // Numbers the record, and borrows its payload.
  void push(Preamble preamble, ByteView payload);
  // Each replaces borrowed payloads by copies.
  void copy_newest();
  void copy_those_with(const Header& header);

  // Writes as much as the socket takes. Returns false if the connection is broken.
  [[nodiscard]] bool write_to(int socket);
  // Starts again from the oldest record, for a new connection.
  void rewind();
  // Forgets the records before number `received`. Receipts may come late, and twice.
  void on_receipt(std::uint32_t received);

  // These count records from the link's first.
  [[nodiscard]] std::uint64_t pushed() const { return forgotten_ + records_.size(); }
  [[nodiscard]] std::uint64_t written() const { return written_; }
  [[nodiscard]] std::uint64_t forgotten() const { return forgotten_; }

  [[nodiscard]] bool all_written() const { return written_ == pushed(); }
  [[nodiscard]] std::size_t weight() const { return weight_; }

 private:
  struct Record {
    Preamble preamble;
    ByteView payload;
    Bytes copy;

    void copy_payload();
  };

  void count_written(std::size_t bytes);
  void forget_received();

  std::deque<Record> records_;
  std::size_t weight_ = 0;
  std::uint64_t forgotten_ = 0;
  std::uint64_t received_ = 0;
  std::uint64_t written_ = 0;
  std::size_t written_of_next_ = 0;  // Bytes, counting the preamble.
};

}  // namespace tocsin::transport
