#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "base/descriptor.hpp"
#include "base/mapping.hpp"
#include "base/wire.hpp"

namespace tocsin::store {

// A file without a name, in memory or on the node's own disk, that holds a shard or a parity. It is
// mapped for as long as it lives, and all its pages are allocated, so no access to it can fail.
//
// Buffers are reused, so they cannot be sealed. Instead, the process that wrote one has given up
// its descriptor before anyone reads; a reader gets a descriptor that cannot write, of a file whose
// mode forbids opening another; and a buffer that any other process may still have open is never
// reused.
class Buffer {
 public:
  // It has no bytes until `follow_file`.
  Buffer(Descriptor file, bool is_on_disk)
      : file_(std::make_shared<Descriptor>(std::move(file))), is_on_disk_(is_on_disk) {}

  [[nodiscard]] ByteView bytes() const { return mapping_.bytes(); }
  [[nodiscard]] bool is_on_disk() const { return is_on_disk_; }
  [[nodiscard]] bool is_reusable() const { return !is_lent_ && file_.use_count() == 1; }
  // The buffer is not reused while a copy of this lives, since a socket may still refer to its
  // pages.
  [[nodiscard]] const std::shared_ptr<const Descriptor>& file() const { return file_; }

  // Fills the piece that belongs at `offset`.
  using Producer = std::function<void(std::uint64_t offset, std::span<std::byte> piece)>;
  // A buffer on disk is never written through its mapping. A page fault that waits for a stalled
  // disk holds the address space, which stops every thread of the agent and every `ps`.
  // Both throw Error. `fill` asks for no piece that is shorter than 4 MiB, except the last.
  void write(std::uint64_t offset, ByteView bytes);
  void fill(std::uint64_t offset, std::uint64_t size, const Producer& produce);

  // Both throw Error.
  [[nodiscard]] Descriptor lend_for_writing();
  [[nodiscard]] Descriptor lend_for_reading();
  // The writer has closed its descriptor.
  void take_back() { is_lent_ = false; }
  // Maps the whole file, which a writer may have extended. Returns false if that fails.
  [[nodiscard]] bool follow_file();
  // Copies the bytes to `file`, which then takes the place of the one in memory, at the same
  // address. Nobody may be writing to them. Throws Error, and then changes nothing.
  void move_to_disk(Descriptor file);
  void touch_if_on_disk() const;

 private:
  std::shared_ptr<const Descriptor> file_;
  Mapping mapping_;
  bool is_on_disk_;
  std::atomic<bool> is_lent_ = false;
};

// The last one to go returns the buffer to its pool. That may happen on any thread.
using BufferPointer = std::shared_ptr<Buffer>;

}  // namespace tocsin::store
