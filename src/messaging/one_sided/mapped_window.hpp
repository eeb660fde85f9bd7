#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "messaging/one_sided/reader_writer_lock.hpp"
#include "messaging/one_sided/window.hpp"
#include "transport/shared_memory/shared_segment.hpp"

namespace tocsin::messaging::one_sided {

// A window within one node, all of whose memory every member has mapped. The origin performs each
// access itself, at once, so the target needs no thread and takes no part.
class MappedWindow final : public Window {
 public:
  // Collective. Leaves `window` null, at every member, if any could not map `size` bytes.
  [[nodiscard]] static Status create(Communicator& comm, std::size_t size,
                                     std::unique_ptr<MappedWindow>& window);
  MappedWindow(Communicator& comm, std::unique_ptr<transport::SharedSegment> segment);

  // The start of a page. Targets are addressed in this process's mapping.
  [[nodiscard]] std::byte* memory() const;

  std::shared_ptr<Request> start(const Access& access) override;
  Status flush(int rank) override;
  Status flush_local(int rank) override { return flush(rank); }
  Status lock(int rank, LockMode mode) override;
  void unlock(int rank, LockMode mode) override { epoch_locks_[rank].unlock(mode); }
  Status lock_all() override { return acquire(epoch_locks_, LockMode::shared); }
  void unlock_all() override;

 private:
  [[nodiscard]] static std::size_t size_of_locks(int ranks);
  [[nodiscard]] Status acquire(std::span<ReaderWriterLock> locks, LockMode mode);

  std::unique_ptr<transport::SharedSegment> segment_;  // The locks, and then the memory.
  std::span<ReaderWriterLock> epoch_locks_;            // By rank.
  std::span<ReaderWriterLock> atomic_locks_;           // Held during each atomic access.
};

}  // namespace tocsin::messaging::one_sided
