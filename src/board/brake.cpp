#include "board/brake.hpp"

#include <sys/mman.h>
#include <sys/ptrace.h>

#include <algorithm>
#include <csignal>
#include <span>

#include "base/error.hpp"
#include "board/futex.hpp"

namespace tocsin::board::brake {
namespace {

using Word = std::atomic<std::uint32_t>;
constexpr std::uint32_t disconnected = 0;
constexpr std::uint32_t released = 1;
constexpr std::uint32_t applied = 2;
constexpr int signal_mark = 0x62726b65;

Word* changes = nullptr;
std::span<Word> nodes;
Word* own = nullptr;

}  // namespace

void install(std::size_t node_count) {
  void* memory = ::mmap(nullptr, (1 + node_count) * sizeof(Word), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw_system_error("share memory with the nodes");
  changes = static_cast<Word*>(memory);
  nodes = {changes + 1, node_count};
}

bool holds(std::size_t node) { return nodes[node] != disconnected && is_applied(); }

void await_change(std::uint32_t& seen, Duration limit) {
  sleep_on_futex(*changes, seen, std::max(limit, Duration::zero()));
  seen = *changes;
}

void note_change() {
  ++*changes;
  wake_futex(*changes);
}

void disconnect(std::size_t node) {
  nodes[node] = disconnected;
  note_change();
}

void connect(std::size_t node) { *(own = &nodes[node]) = released; }

bool is_connected() { return own != nullptr; }

void set(bool is_applied) {
  std::uint32_t before = is_applied ? released : applied;
  if (own != nullptr && own->compare_exchange_strong(before, is_applied ? applied : released))
    note_change();
}

bool is_applied() {
  return std::ranges::any_of(nodes, [](const Word& node) { return node == applied; });
}

void send_to_tracer(pid_t process, pid_t thread) {
  siginfo_t info{};
  info.si_code = SI_QUEUE;
  info.si_value.sival_int = signal_mark;
  ::syscall(SYS_rt_tgsigqueueinfo, process, thread, SIGSTOP, &info);
}

bool has_sent_signal_of(pid_t thread) {
  siginfo_t info{};
  return ::ptrace(PTRACE_GETSIGINFO, thread, nullptr, &info) == 0 && info.si_code == SI_QUEUE &&
         info.si_value.sival_int == signal_mark;
}

}  // namespace tocsin::board::brake
