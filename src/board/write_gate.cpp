#include "board/write_gate.hpp"

#include "base/lease_gate.hpp"

namespace tocsin::board {
namespace {

const Board* gated_board = nullptr;

void pass_gate() { gated_board->await_lease(); }
void ignore_failure() {}

}  // namespace

// src/preload has usually done this already, but in a container it may not see the agent in /proc.
void install_write_gate(const Board& board) {
  gated_board = &board;
  gate_streams<pass_gate, ignore_failure>();
  // src/preload stands in for write, rename and the like.
  if (void* const set_gate = ::dlsym(RTLD_DEFAULT, "tocsin_set_write_gate"))
    reinterpret_cast<void (*)(void (*)())>(set_gate)(pass_gate);
}

}  // namespace tocsin::board
