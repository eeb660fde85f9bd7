#include "snapshot/image/lender.hpp"

#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/raw_system_call.hpp"
#include "base/robust_list.hpp"
#include "base/unwatched.hpp"
#include "snapshot/image/memory_map.hpp"

namespace tocsin::image {
namespace {

// How far the saver's stack, and a parked thread's, may still grow.
constexpr std::uint64_t saver_stack_depth = 64 << 10;
constexpr std::uint64_t parked_stack_depth = 8 << 10;
// A shorter run in a file's mapping is most likely a library's data, which the dynamic linker
// writes to when it binds a symbol.
constexpr std::uint64_t file_run_size_min = 1 << 20;

Range pages_between(std::uint64_t start, std::uint64_t end) {
  return Range::of(reinterpret_cast<void*>(start), end - start);
}

// Returns 0 if the program has unmapped the word.
std::uint64_t read_word(std::uint64_t address) {
  return can_read(address) ? *reinterpret_cast<const std::uint64_t*>(address) : 0;
}

// A copy that cannot be made writable may be a view of memory that a stranger writes, as nscd's
// cache is. A writable shared mapping has been checked for such sharers by now (other_holders.hpp).
bool can_lend(const Region& region, Range run) {
  if ((region.protection & PROT_READ) == 0 || (region.flags & Region::guard) != 0) return false;
  const bool is_writable = (region.protection & PROT_WRITE) != 0;
  if (region.kind == Region::Kind::file)
    return (is_writable || region.writes_to_file()) && run.size() >= file_run_size_min;
  if (region.kind != Region::Kind::anonymous) return region.kind == Region::Kind::of_node;
  return is_writable ||
         (region.flags & (Region::may_write | Region::lazily_freed)) == Region::may_write;
}

// A write cancels MADV_FREE. It must be atomic, since the kernel may drop the page just before.
void cancel_lazy_frees(const Region& region, std::span<const Range> runs) {
  if ((region.flags & Region::lazily_freed) == 0 || (region.protection & PROT_WRITE) == 0) return;
  for (const Range& run : runs) {
    for (std::uint64_t page = run.start; page < run.end; page += page_size)
      asm volatile("lock orb $0, (%0)" : : "r"(page) : "memory", "cc");
  }
}

// Only its holder lists a robust mutex, so other processes must know it by its bytes. This accepts
// every state from the first store of pthread_mutex_lock on. Data that is taken for a mutex by
// mistake costs the copy of one page.
bool looks_like_held_robust_mutex(std::uint64_t address) {
  constexpr int robust_and_shared = 16 | 128;  // glibc's bits of `__kind`.
  constexpr int type_protocol_and_elision = 3 | 32 | 256 | 512;
  const auto may_be_pointer = [](const void* link) {
    return link == nullptr ||
           (as_argument(link) >= page_size && as_argument(link) < address_space_end);
  };
  const auto& mutex = reinterpret_cast<const pthread_mutex_t*>(address)->__data;
  return (mutex.__kind & ~type_protocol_and_elision) == robust_and_shared &&
         (mutex.__lock & FUTEX_TID_MASK) != 0 && mutex.__spins == 0 &&
         may_be_pointer(mutex.__list.__prev) && may_be_pointer(mutex.__list.__next);
}

// The first page of `run` that has the lock word of one.
std::optional<Range> find_held_robust_mutex(Range run) {
  for (std::uint64_t address = run.start; address + sizeof(pthread_mutex_t) <= run.end;
       address += alignof(pthread_mutex_t)) {
    if (looks_like_held_robust_mutex(address)) return pages_between(address, address + sizeof(int));
  }
  return std::nullopt;
}

// In a restored process the filter traps the C library's own call, and no tracer answers a
// keeper's.
[[noreturn]] void exit_thread() {
  while (true) system_call(SYS_exit, 0);
}

}  // namespace

// Only the pages in use cost memory.
struct Lender::Tables {
  boost::container::static_vector<Range, 1 << 20>
      excluded;  // In order of their starts, once all are there.
  boost::container::static_vector<LentRun, 1 << 21> runs;
  // The kernel clears it when the keeper's first thread exits.
  std::atomic<std::uint32_t> is_starting = 1;
  std::atomic<pid_t> lasting_thread = -ESRCH;
  alignas(16) std::array<std::array<std::byte, 64 << 10>, 2> keeper_stacks;
};

Lender::Lender(const Draft& draft, const Thread& saver) : draft_(draft) {
  void* const room = map_sparse(sizeof(Tables));
  tables_ = room == nullptr ? nullptr : new (room) Tables;
  if (tables_ == nullptr) return;
  for_each_region(draft.regions, draft.runs, cancel_lazy_frees);
  // A thread's storage, with its errno, lies at the top of its stack.
  exclude(pages_between(as_argument(this) - saver_stack_depth, saver.thread_pointer));
  for (const Thread* thread = &saver; thread != nullptr; thread = thread->next)
    exclude_pages_of(*thread);
  std::ranges::sort(tables_->excluded, {}, &Range::start);
}

Lender::~Lender() {
  if (keeper_ > 0) {
    system_call(SYS_kill, keeper_, SIGKILL);
    while (system_call(SYS_wait4, keeper_, 0, __WALL, 0) == -EINTR) continue;
  }
  if (tables_ != nullptr) raw::munmap(tables_, sizeof(Tables));
}

void Lender::exclude_pages_of(const Thread& thread) {
  exclude(pages_between(as_argument(&thread) - parked_stack_depth, as_argument(&thread + 1)));
  exclude(thread.rseq_pages());
  // When a thread dies, the kernel clears its id and marks each robust mutex that it holds.
  exclude(Range::of(thread.id_address, sizeof(pid_t)));
  for_each_robust_lock(as_argument(thread.robust_list), read_word, [this](std::uint64_t lock) {
    exclude(pages_between(lock, lock + sizeof(std::uint32_t)));
  });
}

void Lender::exclude(Range range) {
  auto& excluded = tables_->excluded;
  // Once the table is full, nothing is lent.
  if (excluded.size() == excluded.capacity()) excluded = {Range{0, address_space_end}};
  excluded.push_back(range);
}

Lender::Piece Lender::first_piece_of(const Region& region, Range run) const {
  Piece piece{run, tables_ != nullptr && tables_->runs.size() < tables_->runs.capacity() &&
                       can_lend(region, run)};
  const auto keep_out = [&](Range changing) {
    piece.can_be_lent = changing.start > run.start;
    piece.range.end = std::min(piece.range.end, piece.can_be_lent ? changing.start : changing.end);
  };
  if (piece.can_be_lent) {
    const auto excluded = std::ranges::find_if(
        tables_->excluded, [&](const Range& range) { return range.overlaps(run); });
    if (excluded != tables_->excluded.end()) keep_out(*excluded);
  }
  if (piece.can_be_lent && (region.flags & Region::shared) != 0) {
    if (const std::optional<Range> pages = find_held_robust_mutex(run)) keep_out(*pages);
  }
  return piece;
}

void Lender::lend(const LentRun& run) {
  LentRun* const last = tables_->runs.empty() ? nullptr : &tables_->runs.back();
  if (last == nullptr || last->is_packed() || run.is_packed() || last->end() != run.offset ||
      last->address + last->size != run.address)
    return tables_->runs.push_back(run);
  last->memory_size = last->size += run.size;
}

void Lender::offer(int socket) {
  socket_ = socket;
  LoanOffer offer{.rank = static_cast<pid_t>(system_call(SYS_getpid)), .keeper = -ENOMEM};
  if (tables_ != nullptr) {
    offer.keeper = start_keeper();
    offer.runs_address = as_argument(tables_->runs.data());
    offer.run_count = tables_->runs.size();
  }
  raw::send(socket, &offer, sizeof offer, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// The tracer would have a traced keeper killed with the ranks. Its exit sends the program no
// signal.
pid_t Lender::start_keeper() {
  keeper_ = unintercepted_clone(set_up_keeper, std::to_address(tables_->keeper_stacks[0].end()),
                                CLONE_VM | CLONE_UNTRACED | CLONE_CHILD_CLEARTID, this, nullptr,
                                nullptr, &tables_->is_starting);
  if (keeper_ < 0) return -errno;
  // The kernel's wake-up is that of a shared futex.
  while (tables_->is_starting != 0) system_call(SYS_futex, &tables_->is_starting, FUTEX_WAIT, 1, 0);
  return tables_->lasting_thread;
}

// The keeper shares the saver's thread-local storage, and any call that the seccomp filter traps
// would fail. So it makes only these few.
//
// Its first thread starts a second, and exits. /proc then shows neither the rank's command line nor
// its memory under the keeper's pid, so `pkill -f PROGRAM` spares it, and no scheduler counts that
// memory twice.
int Lender::set_up_keeper(void* lender) {
  const Lender& self = *static_cast<Lender*>(lender);
  // A rollback kills the rank's process group. The mark gets this past a restored rank's filter.
  system_call(SYS_setsid, 0, 0, 0, 0, 0, unwatched_mark);
  system_call(SYS_prctl, PR_SET_NAME, keeper_name);
  // Others learn of the rank's death when its descriptors close.
  for (const OpenFile& file : self.draft_.open_files) {
    if (file.number != self.socket_) system_call(SYS_close, file.number);
  }
  const pid_t thread =
      unintercepted_clone(await_end_of_loan, std::to_address(self.tables_->keeper_stacks[1].end()),
                          CLONE_VM | CLONE_THREAD | CLONE_SIGHAND | CLONE_FILES | CLONE_FS, lender);
  self.tables_->lasting_thread = thread < 0 ? -errno : thread;
  exit_thread();
}

int Lender::await_end_of_loan(void* lender) {
  pollfd socket{.fd = static_cast<Lender*>(lender)->socket_, .events = POLLIN};
  while (system_call(SYS_poll, &socket, 1, -1) == -EINTR) continue;
  exit_thread();
}

}  // namespace tocsin::image
