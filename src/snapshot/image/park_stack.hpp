// A thread parks on a stack of ours, since its own may be a coroutine's, with no room for a
// signal's frame. The park signal carries the stack's address, and the tracer moves the thread's
// stack pointer there just before the kernel makes the frame. Without a tracer it stays unused.
#pragma once

#include <sys/types.h>
#include <ucontext.h>

#include <atomic>
#include <cstdint>

#include "snapshot/image/fatal_signals.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

// This record lies at the top of the stack. A thread may have several: it finishes an interrupted
// call from one, and a handler of the program's can interrupt that call, and be parked in turn.
class alignas(64) ParkStack {
 public:
  // Only the thread that parks the others calls these three. Null if there is no memory.
  [[nodiscard]] static ParkStack* take(pid_t thread);
  void put_back() { state_ = State::unused; }
  // Frees the stacks that no thread is on. `parked` lists all other threads of the process.
  static void reclaim(const Thread* parked);

  // The handler calls these two, first and last. The first puts the stack pointer back in the
  // frame.
  void enter(ucontext_t& interrupted);
  void leave();

  // What the tracer writes at the start of the record.
  struct Notes {
    std::uint64_t stack_pointer = 0;  // The thread's own.
    FatalHandler fatal_handler;
  };
  [[nodiscard]] const Notes& notes() const { return notes_; }

 private:
  // A thread that has left may still be about to return by way of the frame, so only that thread
  // may have the stack again until it has parked anew.
  enum class State : std::uint8_t { unused, sent, entered, left };

  [[nodiscard]] bool is_needed_by(const Thread& thread) const;

  Notes notes_;
  std::atomic<State> state_ = State::unused;
  pid_t owner_ = 0;                   // If sent or left: the thread's real id.
  std::uint64_t thread_pointer_ = 0;  // If entered. Unlike the id, it outlasts a restore.
  ParkStack* next_ = nullptr;
};

}  // namespace tocsin::image
