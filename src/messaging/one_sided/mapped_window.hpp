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
  void unlock(int rank, LockMode mode) override { locks_[rank].epoch.unlock(mode); }
  Status lock_all() override;
  void unlock_all() override;

 private:
  struct RankLocks {
    ReaderWriterLock epoch;
    ReaderWriterLock atomics;  // Held during each atomic access.
  };

  [[nodiscard]] static std::size_t size_of_locks(int ranks);
  [[nodiscard]] bool try_lock_all();
  template <typename Take, typename Release>
  [[nodiscard]] Status acquire(Take take, Release release);

  std::unique_ptr<transport::SharedSegment> segment_;  // The locks, and then the memory.
  std::span<RankLocks> locks_;
};

}  // namespace tocsin::messaging::one_sided
