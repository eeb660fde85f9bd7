// Tells libmpi when the program calls _exit or exec, neither of which runs any exit handler. See
// board/exit_witness.hpp for why it needs to know.
#include "preload/process_end.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "preload/next_definition.hpp"

namespace tocsin::preload {
namespace {

using Observer = void (*)();

std::atomic<Observer> exit_observer = nullptr;
std::atomic<Observer> exec_observer = nullptr;
void (*next_exit)(int) = nullptr;

// dlsym may not be called in a signal handler or after vfork, where _exit often is.
[[gnu::constructor]] void find_next_exit() {
  next_exit = reinterpret_cast<void (*)(int)>(next_definition("_exit"));
}

[[noreturn]] void report_and_exit(int status) {
  if (const Observer observer = exit_observer) observer();
  if (next_exit != nullptr) next_exit(status);
  while (true) ::syscall(SYS_exit_group, status);
}

}  // namespace

// The observer of a program with sessions leaves the job, which may put another in its place.
void report_exec() {
  const Observer first = exec_observer;
  if (first != nullptr) first();
  if (const Observer second = exec_observer; second != first) second();
}

}  // namespace tocsin::preload

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's are reserved.
#pragma GCC visibility push(default)
extern "C" {

void tocsin_observe_end(void (*before_exit)(), void (*before_exec)()) {
  tocsin::preload::exit_observer = before_exit;
  tocsin::preload::exec_observer = before_exec;
}

void _exit(int status) { tocsin::preload::report_and_exit(status); }

void _Exit(int status) noexcept { tocsin::preload::report_and_exit(status); }
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
