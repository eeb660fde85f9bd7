#include "snapshot/image/park_stack.hpp"

#include <sys/mman.h>

#include <new>

#include "snapshot/image/diversion.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

// A frame takes up to 11 KiB, and reading /proc about as much. A rank's relative also writes its
// image from here. The program's code never runs here.
constexpr std::size_t stack_size = 256 << 10;

static_assert(std::is_standard_layout_v<ParkStack>);

ParkStack* all_stacks = nullptr;
// The kernel would put a stack into a hole that the program has left, and may yet map again.
std::uint64_t next_address = Mailbox::address + (3UL << 34);

}  // namespace

ParkStack* ParkStack::take(pid_t thread) {
  ParkStack* stack = all_stacks;
  for (; stack != nullptr; stack = stack->next_) {
    const State state = stack->state_;
    if (state == State::unused || (state == State::left && stack->owner_ == thread)) break;
  }
  if (stack == nullptr) {
    void* memory = raw::mmap(next_address, stack_size, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
    if (memory == MAP_FAILED) return nullptr;
    next_address += stack_size;
    stack = new (static_cast<std::byte*>(memory) + stack_size - sizeof(ParkStack)) ParkStack;
    stack->next_ = all_stacks;
    all_stacks = stack;
  }
  stack->notes_ = {};
  stack->owner_ = thread;
  stack->state_ = State::sent;
  return stack;
}

void ParkStack::reclaim(const Thread* parked) {
  for (ParkStack* stack = all_stacks; stack != nullptr; stack = stack->next_) {
    if (stack->state_ == State::entered && stack->thread_pointer_ == own_thread_pointer()) continue;
    const Thread* thread = parked;
    while (thread != nullptr && !stack->is_needed_by(*thread)) thread = thread->next;
    if (thread == nullptr) stack->put_back();
  }
}

bool ParkStack::is_needed_by(const Thread& thread) const {
  return (state_ == State::sent && owner_ == thread.saved_id) ||
         (state_ == State::entered && thread_pointer_ == thread.thread_pointer);
}

void ParkStack::enter(ucontext_t& interrupted) {
  if (notes_.stack_pointer != 0) {
    interrupted.uc_mcontext.gregs[REG_RSP] = static_cast<greg_t>(notes_.stack_pointer);
  }
  thread_pointer_ = own_thread_pointer();
  state_ = State::entered;
}

void ParkStack::leave() {
  owner_ = static_cast<pid_t>(system_call(SYS_gettid));
  state_ = State::left;
}

}  // namespace tocsin::image
