#include "board/board.hpp"

#include <sys/mman.h>

#include "base/error.hpp"

namespace tocsin::board {
namespace {

// Raise it with any change to the board's layout or the channel's messages.
constexpr std::uint64_t board_version = 6;

// The memory is sparse: only the pages that are used exist.
constexpr std::size_t losses_max = 1 << 20;
constexpr std::size_t seats_offset = 4096;
constexpr std::size_t losses_offset = seats_offset + Board::seat_count * sizeof(Seat);
constexpr std::size_t epochs_offset = losses_offset + losses_max * sizeof(Loss);

}  // namespace

Board Board::create(std::size_t node_count) {
  Descriptor memory(checked(memfd_create("tocsin-board", MFD_CLOEXEC), "make the node's board"));
  const std::size_t size = epochs_offset + group_id_limit(node_count) * sizeof(std::uint32_t);
  checked(ftruncate(memory.get(), static_cast<off_t>(size)), "size the node's board");
  checked(pwrite(memory.get(), &board_version, sizeof board_version, 0), "write the node's board");
  return {std::move(memory), Descriptor(make_bell())};
}

Board::Board(Descriptor memory, Descriptor bell)
    : memory_(std::move(memory)), bell_(std::move(bell)) {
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
  // A core dump would bring every page of it into being.
  madvise(base, size, MADV_DONTDUMP);

  header_ = reinterpret_cast<Header*>(base);
  seats_ = reinterpret_cast<Seat*>(base + seats_offset);
  losses_ = reinterpret_cast<Loss*>(base + losses_offset);
  revoked_epochs_ = {reinterpret_cast<std::atomic<std::uint32_t>*>(base + epochs_offset),
                     (size - epochs_offset) / sizeof(std::uint32_t)};
}

bool Board::is_revoked(GroupKey group) const {
  return revoked_epochs_[group.id].load(std::memory_order_acquire) == group.epoch;
}

std::span<const Loss> Board::losses() const {
  return {losses_, header_->loss_count.load(std::memory_order_acquire)};
}

void Board::post_revoke(GroupKey group) {
  TOCSIN_ASSERT(group.id < revoked_epochs_.size() && group != self_group);
  // The agent repeats what a rank has posted, and must not wake those who have already read it.
  if (header_->last_revoke == group) return;
  std::atomic<std::uint32_t>& epoch = revoked_epochs_[group.id];
  std::uint32_t seen = epoch.load();
  while (seen < group.epoch && !epoch.compare_exchange_weak(seen, group.epoch)) {
  }
  // Even if it was marked already: whoever did that may have been killed before this line.
  ++header_->news;
  header_->last_revoke = group;
}

void Board::post_loss(const Loss& loss) {
  const std::uint32_t count = header_->loss_count;
  if (count == losses_max) throw Error("more than a million processes of this job have died");
  losses_[count] = loss;
  header_->loss_count = count + 1;
  ++header_->news;
}

void Board::wake_all() {
  const std::span seats(seats_, header_->seats_opened);
  const std::uint64_t news = header_->news;
  bool any_on_descriptor = false;
  for (Seat& seat : seats) {
    if (seat.doorbell.sleeps_through(news)) {
      header_->risers.add(seat.rising);
      seat.doorbell.summon();
    }
    any_on_descriptor |= seat.doorbell.serve_summons_on_descriptor();
  }
  ask_for_help();
  if (any_on_descriptor) strike_bell(bell_.get());
  help_to_wake();
  // A helper may have been stopped or killed with a seat in hand.
  for (Seat& seat : seats) seat.doorbell.serve_summons_on_futex();
}

void Board::help_to_wake() {
  for (std::uint32_t index = header_->next_to_wake; index < header_->seats_opened;) {
    if (header_->next_to_wake.compare_exchange_weak(index, index + 1)) {
      seats_[index++].doorbell.serve_summons_on_futex();
    }
  }
}

Seat& Board::open_seat(std::uint32_t index) {
  TOCSIN_ASSERT(index < seat_count);
  seats_[index].reset();
  if (index >= header_->seats_opened) header_->seats_opened = index + 1;
  return seats_[index];
}

}  // namespace tocsin::board
