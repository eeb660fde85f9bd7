#include "board/write_gate.hpp"

#include <dlfcn.h>
#include <sys/syscall.h>

#include <cstdio>
#include <ctime>
#include <span>

#include "base/coarse_clock.hpp"
#include "base/raw_system_call.hpp"
#include "board/loaded_object.hpp"

namespace tocsin::board {
namespace {

using StreamWrite = ssize_t(FILE*, const void*, ssize_t);

constexpr std::size_t stream_table_size = 21;  // Entries of glibc's struct _IO_jump_t.

const Board* gated_board = nullptr;
StreamWrite* next_stream_write = nullptr;

// It may run in a signal handler, and must leave errno alone. If the node has been evicted, the
// process is killed while it waits here.
void await_lease() {
  constexpr timespec interval{.tv_nsec = 2'000'000};
  while (coarse_now() > gated_board->lease())
    raw_system_call(SYS_nanosleep, pointer_argument(&interval));
}

ssize_t gated_stream_write(FILE* stream, const void* data, ssize_t size) {
  await_lease();
  return next_stream_write(stream, data, size);
}

// stdio does not call `write` by its exported name. It empties a buffer through _IO_file_write,
// which it finds in a table of functions: one table for byte streams, and one for wide ones.
void gate_streams() {
  next_stream_write = reinterpret_cast<StreamWrite*>(::dlsym(RTLD_DEFAULT, "_IO_file_write"));
  for (const char* name : {"_IO_file_jumps", "_IO_wfile_jumps"}) {
    const auto* table = static_cast<const Elf64_Addr*>(::dlsym(RTLD_DEFAULT, name));
    if (table == nullptr || next_stream_write == nullptr) continue;
    for (const Elf64_Addr& entry : std::span(table, stream_table_size)) {
      if (entry != reinterpret_cast<Elf64_Addr>(next_stream_write)) continue;
      const auto place = reinterpret_cast<Elf64_Addr>(&entry);
      LoadedObject::for_each([&](const LoadedObject& object) {
        if (object.contains(place))
          object.overwrite(place, reinterpret_cast<Elf64_Addr>(&gated_stream_write));
      });
    }
  }
}

}  // namespace

void install_write_gate(const Board& board) {
  gated_board = &board;
  gate_streams();
  // src/preload stands in for write, rename and the like.
  if (void* const set_gate = ::dlsym(RTLD_DEFAULT, "tocsin_set_write_gate"))
    reinterpret_cast<void (*)(void (*)())>(set_gate)(await_lease);
}

}  // namespace tocsin::board
