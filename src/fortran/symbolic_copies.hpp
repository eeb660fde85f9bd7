// A library that is linked with -Bsymbolic keeps to its own copy of the common blocks that hold
// Fortran's sentinels, while all others share one (preload/fortran_sentinels.cpp).
#pragma once

#include <cstdint>
#include <vector>

namespace tocsin::fortran {

struct SymbolicCopy {
  std::uintptr_t begin;
  std::uintptr_t size;
  std::uintptr_t shared;
  const char* name;

  // Its library may have been closed since, and a real buffer have taken its place.
  [[nodiscard]] bool is_still_there() const;
};

// Those of the libraries that are loaded now.
[[nodiscard]] std::vector<SymbolicCopy> find_symbolic_copies();

[[nodiscard]] inline const std::vector<SymbolicCopy>& symbolic_copies() {
  // Never destroyed, since a program may call MPI from its exit handlers.
  static const auto* const copies = new std::vector(find_symbolic_copies());
  return *copies;
}

// The same sentinel in the shared block, or else `address` itself.
template <typename Type>
[[nodiscard]] Type* in_shared_block(Type* address) {
  for (const SymbolicCopy& copy : symbolic_copies()) {
    const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(address) - copy.begin;
    if (offset < copy.size && copy.is_still_there())
      return reinterpret_cast<Type*>(copy.shared + offset);
  }
  return address;
}

}  // namespace tocsin::fortran
