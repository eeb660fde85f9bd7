#include "transport/shared_memory/showcase.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <random>

namespace tocsin::transport {

const Owner& Owner::this_process() {
  static Owner self = [] {
    prctl(PR_SET_PTRACER, getppid(), 0, 0, 0);
    std::random_device random;
    // No byte of it is small, so that it cannot be taken for a ticket.
    const std::uint64_t word = std::uint64_t{random()} << 32 | random() | 0x8080808080808080;
    return Owner{getpid(), word, &self.token};
  }();
  return self;
}

bool Showcase::show(std::uint32_t number, const std::byte* bytes, const Owner& owner) {
  Place& place = place_of(number);
  if (refused_.load(std::memory_order_relaxed) || place.ticket.load() != 0) return false;
  if (owner_.pid == 0) owner_ = owner;
  place.bytes = bytes;
  place.ticket.store(ticket_of(number), std::memory_order_release);
  return true;
}

void Showcase::withdraw(std::uint32_t number, const std::function<bool()>& reader_is_dead) {
  place_of(number).ticket.store(0);
  while (reading_.load() == ticket_of(number) && !reader_is_dead()) sched_yield();
}

bool Showcase::fetch(std::uint32_t number, std::size_t offset, std::span<std::byte> to) {
  const Place& place = place_of(number);
  // Looking first keeps the owner from ever waiting on account of what it has long withdrawn.
  if (place.ticket.load() != ticket_of(number)) return false;
  reading_.store(ticket_of(number));
  const bool shown = place.ticket.load() == ticket_of(number);
  if (shown) {
    const std::array<iovec, 2> here{{{to.data(), to.size()}, {&reading_, sizeof reading_}}};
    const std::array<iovec, 2> there{
        {{const_cast<std::byte*>(place.bytes) + offset, to.size()},
         {const_cast<std::uint64_t*>(owner_.token_address), sizeof reading_}}};
    // The parts are copied in order, and none after one that failed.
    process_vm_readv(owner_.pid, here.data(), here.size(), there.data(), there.size(), 0);
  }
  const bool fetched = reading_.exchange(0) == owner_.token;
  if (shown && !fetched) refused_.store(true, std::memory_order_relaxed);
  return fetched;
}

}  // namespace tocsin::transport
