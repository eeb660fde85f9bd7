#include "store/memory/loan.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "base/error.hpp"
#include "base/packing.hpp"
#include "base/socket_option.hpp"
#include "store/files.hpp"

namespace tocsin::store {
namespace {

constexpr std::uint64_t page_size = 4096;
constexpr std::uint64_t run_count_max = 1 << 22;

Descriptor duplicate(const Descriptor& original) {
  return Descriptor(checked(::fcntl(original.get(), F_DUPFD_CLOEXEC, 0), "share a checkpoint"));
}

bool read_memory(pid_t process, std::uint64_t address, std::span<std::byte> bytes) {
  const iovec local{bytes.data(), bytes.size()};
  const iovec remote{reinterpret_cast<void*>(address), bytes.size()};
  return ::process_vm_readv(process, &local, 1, &remote, 1, 0) == std::ssize(bytes);
}

}  // namespace

// Consecutive reads mostly share a block, so each thread keeps the last one that it has packed.
bool Loan::read_run(const LentRun& run, std::uint64_t offset, std::span<std::byte> bytes) const {
  if (!run.is_packed()) return read_memory(keeper_, run.address + offset, bytes);
  struct Room {
    std::array<std::byte, packed_block_size_max> block;
    Packer packer;
    std::pair<std::uint64_t, const LentRun*> source;  // Of `packed`, with its loan's number.
    ByteView packed;
  };
  thread_local const auto room = std::make_unique<Room>();
  if (run.memory_size > room->block.size() || run.memory_size % page_size != 0) return false;
  const std::span block = std::span(room->block).first(run.memory_size);
  if (std::exchange(room->source, {number_, &run}) != std::pair(number_, &run)) {
    const bool is_read = !block.empty() && read_memory(keeper_, run.address, block);
    room->packed = is_read ? room->packer.pack(block) : ByteView();
  }
  if (room->packed.size() != run.size) return false;
  std::memcpy(bytes.data(), &room->packed[offset], bytes.size());
  return true;
}

void Loan::accept() {
  LoanOffer offer;
  iovec data{&offer, sizeof offer};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  if (::recvmsg(socket_.get(), &header, MSG_DONTWAIT) != sizeof offer) return;
  ucred sender{};
  std::memcpy(&sender, control.data() + CMSG_LEN(0), sizeof sender);

  // The keeper would die with the namespace's first process, which a rollback kills.
  if (sender.pid != offer.rank) throw Error("the rank has a pid namespace of its own");
  if (offer.keeper == -ESRCH) return;
  if (offer.keeper <= 0) {
    throw Error(fmt::format("the rank cannot start a process: {} (see `ulimit -u` and `ulimit -v`)",
                            std::strerror(-offer.keeper)));
  }
  runs_.resize(std::min(offer.run_count, run_count_max));
  errno = 0;
  if (read_memory(offer.keeper, offer.runs_address, std::as_writable_bytes(std::span(runs_)))) {
    keeper_ = offer.keeper;
  } else if (errno == EPERM || errno == ENOSYS) {
    throw Error(fmt::format("process_vm_readv fails: {}", std::strerror(errno)));
  }
}

bool Loan::read(std::uint64_t offset, std::span<std::byte> bytes) const {
  bool is_read = keeper_ != 0;
  for (auto run = std::ranges::upper_bound(runs_, offset, {}, &LentRun::end);
       is_read && !bytes.empty();) {
    const bool is_lent = run != runs_.end() && run->offset <= offset;
    const std::uint64_t end = is_lent ? run->end() : run != runs_.end() ? run->offset : UINT64_MAX;
    const std::span piece = bytes.first(std::min(bytes.size(), end - offset));
    is_read = is_lent ? read_run(*run, offset - run->offset, piece)
                      : read_at(file_.get(), offset, piece, "read a checkpoint");
    if (is_lent) ++run;
    offset += piece.size();
    bytes = bytes.subspan(piece.size());
  }
  return is_read && !has_ended_;
}

void Loan::end_keeper() const {
  if (keeper_ != 0 && !has_ended_) ::kill(keeper_, SIGCONT);  // Somebody may have stopped it.
  ::shutdown(socket_.get(), SHUT_WR);
}

Keepers::NewLoan Keepers::begin_loan(std::uint64_t ticket) {
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket");
  Descriptor own(ends[0]);
  NewLoan begun{
      .reply = {{.ticket = ticket, .keeper_socket = std::make_shared<Descriptor>(ends[1])}}};
  set_option(own.get(), SOL_SOCKET, SO_PASSCRED, 1);
  begun.reply.file = make_memory_file();
  begun.loan = std::make_shared<Loan>(duplicate(begun.reply.file), duplicate(own));

  // A process that exits frees its memory before it closes its descriptors.
  const auto watcher = watchers_.emplace(watchers_.end());
  *watcher = IoWatcher(loop_, std::move(own), EPOLLRDHUP,
                       [this, watcher, weak = std::weak_ptr(begun.loan)](std::uint32_t) {
                         if (const auto loan = weak.lock()) loan->has_ended_ = true;
                         on_exit_();
                         watchers_.erase(watcher);
                       });
  return begun;
}

}  // namespace tocsin::store
