#include "transport/shared_memory/cma_table.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/uio.h>
#include <unistd.h>

#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "board/real_pid.hpp"

namespace tocsin::transport {
namespace {

constinit CmaOwner self{};

}  // namespace

const CmaOwner& CmaOwner::this_process() {
  if (self.pid == 0) renew_this_process();
  return self;
}

void CmaOwner::renew_this_process() {
  prctl(PR_SET_PTRACER, getppid(), 0, 0, 0);
  std::uint64_t word = 0;
  checked(getrandom(&word, sizeof word, 0), "draw a token for single-copy transfers");
  // The top bit of each byte is set, so that even a partly copied token never equals a handle.
  self = {board::real_pid(), word | 0x8080808080808080, &self.token};
}

bool CmaTable::expose(std::uint32_t number, const std::byte* bytes, const CmaOwner& owner) {
  Entry& entry = entry_of(number);
  if (refused_.load(std::memory_order_relaxed) || entry.handle.load() != 0) return false;
  if (owner_.pid == 0) owner_ = owner;
  entry.bytes = bytes;
  entry.offers_to_stream.store(false, std::memory_order_relaxed);
  entry.handle.store(handle_of(number), std::memory_order_release);
  return true;
}

void CmaTable::invalidate(std::uint32_t number, const std::function<bool()>& reader_is_dead) {
  entry_of(number).handle.store(0);
  while (reading_.load() == handle_of(number) && !reader_is_dead()) sched_yield();
}

bool CmaTable::get_exposed(std::uint32_t number, std::size_t offset, std::span<std::byte> to) {
  const Entry& entry = entry_of(number);
  // This first check keeps the owner from waiting for a buffer that it invalidated long ago.
  if (entry.handle.load() != handle_of(number)) return false;
  reading_.store(handle_of(number));
  const bool exposed = entry.handle.load() == handle_of(number);
  if (exposed) {
    const std::array<iovec, 2> here{{{to.data(), to.size()}, {&reading_, sizeof reading_}}};
    const std::array<iovec, 2> there{
        {{const_cast<std::byte*>(entry.bytes) + offset, to.size()},
         {const_cast<std::uint64_t*>(owner_.token_address), sizeof reading_}}};
    // The parts are copied in order, and the call stops at the first that fails.
    unwatched_process_vm_readv(owner_.pid, here, there);
  }
  const bool copied = reading_.exchange(0) == owner_.token;
  if (exposed && !copied) refused_.store(true, std::memory_order_relaxed);
  return copied;
}

}  // namespace tocsin::transport
