// Fortran passes a sentinel such as MPI_IN_PLACE as the address of a variable in a common block.
// The dynamic linker usually makes all objects share one copy of that block. An object keeps a copy
// of its own if it hides the block (-fwhole-program, a version script), is linked with -Bsymbolic,
// or was opened without RTLD_GLOBAL. This file finds those copies by their symbols.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

namespace tocsin::fortran {

struct SentinelCopy {
  std::uintptr_t begin;
  std::uintptr_t size;
  std::uintptr_t shared;  // The address of the copy that the MPI library uses.
};

// The .bss of an object that exports no block and has no symbol table, so may hide one anywhere.
struct UnnamedData {
  std::uintptr_t begin;
  std::uintptr_t end;
  std::string path;
};

struct SentinelCopies {
  const SentinelCopies* previous;
  std::uint64_t loads_and_unloads;  // The dynamic linker's count, when the copies were listed.
  std::vector<SentinelCopy> copies;
  std::vector<UnnamedData> unnamed;

  [[nodiscard]] const SentinelCopy* find(const void* address) const {
    for (const SentinelCopy& copy : copies) {
      if (reinterpret_cast<std::uintptr_t>(address) - copy.begin < copy.size) return &copy;
    }
    return nullptr;
  }
};

// A list is never freed, since another thread or an exit handler may still be reading it.
inline constinit std::atomic<const SentinelCopies*> known_sentinel_copies = nullptr;

// Lists the copies again if an object has been loaded or unloaded since the last call.
const SentinelCopies& update_sentinel_copies();

// Where a sentinel lies in its common block. Such a block is aligned, and holds zeros.
struct Sentinel {
  const char* name;
  std::size_t offset = 0;
  std::size_t block_size = sizeof(int);
};

// Ends the process if `argument` cannot be told from this sentinel of a stripped object.
void refuse_possible(const Sentinel& sentinel, const void* argument);
// The same for an output of `count` items. The sentinel has room for one, which may be written.
void refuse_possible_output(const Sentinel& sentinel, const void* argument, int count);
// The same for MPI_BOTTOM, which is of use only once a datatype has absolute addresses.
void refuse_possible_bottom(const Sentinel& bottom, const void* buffer);
// For each datatype that Fortran commits.
void note_lower_bound(std::intptr_t true_lower_bound);

// If `address` lies in a known copy, the same place in the shared block. Otherwise `address`.
template <typename Type>
[[nodiscard]] Type* in_shared_block(Type* address) {
  const SentinelCopies* known = known_sentinel_copies.load(std::memory_order_acquire);
  if (known != nullptr && known->find(address) == nullptr) [[likely]] {
    return address;
  }
  // The copy's library may have been closed, and a real buffer have taken its place.
  const SentinelCopy* copy = update_sentinel_copies().find(address);
  if (copy == nullptr) return address;
  return reinterpret_cast<Type*>(reinterpret_cast<std::uintptr_t>(address) - copy->begin +
                                 copy->shared);
}

}  // namespace tocsin::fortran
