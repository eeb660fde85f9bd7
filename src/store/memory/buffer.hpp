#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <utility>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/mapping.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "store/memory/hidden_file.hpp"

namespace tocsin::store {

// Its text completes "node 3 ...".
class NoRoom : public Error {
 public:
  using Error::Error;
  [[nodiscard]] std::string on(NodeId node) const {
    return "node " + std::to_string(index_of(node)) + " " + what();
  }
};

// A file without a name, in memory or on a disk, that holds a shard or a parity. It is mapped for
// as long as it lives, and all its pages are allocated, so no access to it can fail, though one may
// wait (hidden_file.hpp). Its pool may move it to a disk, on another thread, whenever nobody is
// writing to it.
//
// Buffers are reused, so they cannot be sealed. Instead, the process that wrote one has given up
// its descriptor before anyone reads; a reader gets a descriptor that cannot write, of a file whose
// mode forbids opening another, except on NFS; and a buffer that any other process may still have
// open is never reused.
class Buffer {
 public:
  enum class Place : std::uint8_t { memory, own_disk, checkpoint_folder };

  // It has no bytes until `follow_file`.
  Buffer(Descriptor file, Place place)
      : file_(std::make_shared<Descriptor>(std::move(file))), place_(place) {}

  [[nodiscard]] ByteView bytes() const { return mapping_.bytes().first(size_); }
  [[nodiscard]] Place place() const { return place_; }
  [[nodiscard]] bool is_on_disk() const { return place_ != Place::memory; }
  [[nodiscard]] bool was_lent() const { return loan_ != Loan::none; }
  [[nodiscard]] bool is_reusable() const { return !was_lent() && file_.use_count() == 1; }
  // The buffer is not reused while a copy of this lives, since a socket may still refer to its
  // pages.
  [[nodiscard]] std::shared_ptr<const Descriptor> file() const;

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
  // A loan for writing is tentative if the writer will not begin until it is confirmed. Whichever
  // of `confirm_loan` and `cancel_loan` comes first succeeds. The latter returns the bytes that the
  // buffer had, or else 0, and its caller truncates the file.
  void make_loan_tentative() { is_loan_tentative_ = true; }
  [[nodiscard]] bool confirm_loan() { return is_loan_tentative_.exchange(false); }
  [[nodiscard]] std::uint64_t cancel_loan() {
    return is_loan_tentative_.exchange(false) ? std::exchange(size_, 0) : 0;
  }
  // The writer has closed its descriptor.
  void take_back() { shorten(size_); }
  // Nobody may be writing to it. The caller truncates the file.
  void shorten(std::uint64_t size);
  // Allocates memory up to `capacity`, in steps and on up to `thread_count` threads. Before each
  // step, `check` gets the bytes that no thread has begun on, and may throw. Throws NoRoom.
  void extend(std::uint64_t capacity, std::size_t thread_count,
              const std::function<void(std::uint64_t wanted)>& check) const;
  // Maps the whole file, which a writer may have extended. Returns false if that fails.
  [[nodiscard]] bool follow_file();
  void touch_if_on_disk() const;

  // Empty while it is lent for writing.
  [[nodiscard]] std::optional<Instant> last_write() const;
  // A move to a disk has two steps. This one copies the bytes to `file`, and asks `goes_on` before
  // each piece. If that says no, or somebody writes meanwhile, it returns false and changes
  // nothing. So it does when it throws Error.
  bool copy_to_disk(Descriptor file, Place place, const std::function<bool()>& goes_on);
  // Whether there is such a copy, and nobody has written since.
  [[nodiscard]] bool has_copy() const;
  // The copy takes the place of the file in memory, at the same address. Returns that file, or null
  // if there is no copy.
  [[nodiscard]] std::shared_ptr<const Descriptor> switch_to_copy();
  [[nodiscard]] Descriptor forget_copy();
  // Whether its memory has gone to the next version (placement/write_behind.hpp).
  [[nodiscard]] bool is_written_behind() const { return is_written_behind_; }
  void set_written_behind() { is_written_behind_ = true; }

 private:
  enum class Loan : std::uint8_t { none, for_reading, for_writing };
  class Writing;
  struct Copy {
    Descriptor file;
    Place place = Place::memory;
    Instant last_write;
  };

  [[nodiscard]] bool is_unchanged_since(Instant write) const {
    return !is_on_disk() && last_write_ == write && writers_ == 0 && loan_ != Loan::for_writing;
  }

  mutable std::mutex mutex_;
  std::shared_ptr<const Descriptor> file_;
  Mapping mapping_;
  std::unique_ptr<HiddenFile> hidden_;  // Set if the file is on NFS.
  std::uint64_t size_ = 0;
  std::atomic<Place> place_;
  Loan loan_ = Loan::none;
  std::atomic<bool> is_loan_tentative_ = false;
  int writers_ = 0;
  Instant last_write_;
  Copy copy_;
  std::atomic<bool> is_written_behind_ = false;
};

// The last one to go returns the buffer to its pool. That may happen on any thread.
using BufferPointer = std::shared_ptr<Buffer>;

}  // namespace tocsin::store
