#include "board/board.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/context_id_ranges.hpp"
#include "base/error.hpp"
#include "base/lease_gate.hpp"

namespace tocsin::board {
namespace {

// Raise it with any change to the board's layout or the channel's messages.
constexpr std::uint64_t board_version = 18;

}  // namespace

Board Board::create(std::size_t node_count, std::size_t ranks_per_node) {
  Descriptor memory(checked(memfd_create("tocsin-board", MFD_CLOEXEC), "make the node's board"));
  const ContextIdRanges ids{node_count, ranks_per_node};
  const std::size_t size = sizeof(Layout) + ids.end() * sizeof(std::uint32_t);
  checked(ftruncate(memory.get(), static_cast<off_t>(size)), "size the node's board");
  checked(pwrite(memory.get(), &board_version, sizeof board_version, 0), "write the node's board");
  return {std::move(memory), Descriptor(make_eventfd())};
}

Board::Board(Descriptor memory, Descriptor broadcast)
    : memory_(std::move(memory)), broadcast_(std::move(broadcast)) {
  std::uint64_t version = 0;
  checked(pread(memory_.get(), &version, sizeof version, 0), "read the node's board");
  if (version != board_version) {
    throw Error(
        "the program's libmpi and this mpiexec are from different versions of Tocsin\n"
        "  Run it with the mpiexec that came with the library, or link it again.");
  }
  const std::size_t size = checked(lseek(memory_.get(), 0, SEEK_END), "measure the node's board");
  mapping_ = Mapping::shared(memory_.get(), size);
  if (!mapping_) throw_system_error("map the node's board");
  std::byte* base = mapping_.bytes().data();
  // A core dump would allocate every page of the sparse mapping.
  madvise(base, size, MADV_DONTDUMP);

  shared_ = reinterpret_cast<Layout*>(base);
  revoked_epochs_ = {reinterpret_cast<std::atomic<std::uint32_t>*>(base + sizeof(Layout)),
                     (size - sizeof(Layout)) / sizeof(std::uint32_t)};
}

void Board::await_lease() const { tocsin::await_lease(shared_->lease); }

std::string Board::lease_entry() const {
  TOCSIN_ASSERT(static_cast<const void*>(&shared_->lease) == &memory()[lease_offset]);
  struct stat status {};
  checked(fstat(memory_.get(), &status), "examine the node's board");
  return fmt::format("{}={} /proc/{}/fd/{}", lease_variable, status.st_ino, getpid(),
                     memory_.get());
}

void Board::replace(Descriptor memory, Descriptor broadcast) {
  memory_ = std::move(memory);
  broadcast_ = std::move(broadcast);
  if (!mapping_.share(memory_.get(), 0)) throw_system_error("map the node's board");
  madvise(mapping_.bytes().data(), mapping_.bytes().size(), MADV_DONTDUMP);
}

bool Board::is_revoked(ContextId group) const {
  // A protected job, which revokes nothing, has higher ids after it has spawned many processes.
  return group.id < revoked_epochs_.size() &&
         revoked_epochs_[group.id].load(std::memory_order_acquire) == group.epoch;
}

std::span<const FailureRecord> Board::failures() const {
  return {shared_->failures.data(), shared_->failure_count.load(std::memory_order_acquire)};
}

void Board::post_revoke(ContextId group) {
  TOCSIN_ASSERT(group.id < revoked_epochs_.size() && group != self_group);
  // The agent posts again what a rank has posted, which must not wake ranks that have read it.
  if (shared_->last_revoke == group) return;
  std::atomic<std::uint32_t>& epoch = revoked_epochs_[group.id];
  std::uint32_t seen = epoch.load();
  while (seen < group.epoch && !epoch.compare_exchange_weak(seen, group.epoch)) {
  }
  // Even if the epoch was already set: the process that set it may have been killed before this
  // line.
  ++shared_->event_generation;
  shared_->last_revoke = group;
}

void Board::post_failure(const FailureRecord& failure) {
  const std::uint32_t count = shared_->failure_count;
  if (count == shared_->failures.size())
    throw Error("more than a million processes of this job have died");
  shared_->failures[count] = failure;
  shared_->failure_count = count + 1;
  ++shared_->event_generation;
}

bool Board::has_deferred_requests() const {
  const std::span all = shared_->deferred_requests;
  return !std::ranges::all_of(all.first(std::min<std::size_t>(all.size(), shared_->slots_opened)),
                              &DeferredRequests::empty);
}

ProcessSlot& Board::open_slot(std::uint32_t index) {
  TOCSIN_ASSERT(index < slot_count);
  slot(index).reset();
  if (DeferredRequests* requests = deferred_requests(slot(index))) requests->clear();
  if (index >= shared_->slots_opened) shared_->slots_opened = index + 1;
  return slot(index);
}

}  // namespace tocsin::board
