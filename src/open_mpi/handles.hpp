// Converters between Open MPI's values and ours. Each names the two types, `Theirs` and `Core`, and
// has `to_core` and `from_core`. Those for plain integers are generated, in families.hpp.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>

#include "mpi/attributes/fortran_keys.hpp"
#include "open_mpi/families.hpp"

namespace tocsin::open_mpi {

// Finds our handle for the address of a predefined object. It never reads there, since an argument
// that matters only at the root may hold anything.
class PredefinedObjects {
 public:
  struct Entry {
    const void* object = nullptr;
    int handle = 0;
  };

  PredefinedObjects(std::initializer_list<Entry> entries) {
    for (const Entry& entry : entries) slots_[slot_of(entry.object)] = entry;
  }

  // 0, which is no valid handle, for any other address.
  [[nodiscard]] int find(const void* object) const { return slots_[slot_of(object)].handle; }

 private:
  [[nodiscard]] std::uint8_t slot_of(const void* object) const {
    auto slot = static_cast<std::uint8_t>(reinterpret_cast<std::uintptr_t>(object) >> 8);
    while (slots_[slot].object != nullptr && slots_[slot].object != object) ++slot;
    return slot;
  }

  std::array<Entry, 256> slots_{};
};

extern const PredefinedObjects predefined_objects;

// In C a handle is a pointer. Unless it is predefined, it holds our integer, and a bit that no
// address has.
template <typename Family>
struct Pointer {
  using Core = int;
  using Theirs = void*;
  static constexpr std::uintptr_t mark = std::uintptr_t{1} << 62;

  static int to_core(void* handle) {
    const auto bits = reinterpret_cast<std::uintptr_t>(handle);
    return (bits & mark) != 0 ? static_cast<int>(bits) : predefined_objects.find(handle);
  }
  static void* from_core(int handle) {
    void* const object = Family::object_of(handle);
    return object != nullptr ? object
                             : reinterpret_cast<void*>(mark | static_cast<std::uint32_t>(handle));
  }
};

// Our own file handle is an integer in the shape of a pointer.
template <typename Converter>
struct AsFile {
  using Core = MPI_File;
  using Theirs = typename Converter::Theirs;

  static MPI_File to_core(Theirs file) {
    return reinterpret_cast<MPI_File>(
        std::uintptr_t{static_cast<std::uint32_t>(Converter::to_core(file))});
  }
  static Theirs from_core(MPI_File file) {
    return Converter::from_core(static_cast<int>(reinterpret_cast<std::uintptr_t>(file)));
  }
};

struct Assertions {
  using Theirs = int;

  static int to_core(int bits) {
    int converted = 0;
    for (int bit = 1; bit <= bits && bit < 1 << 30; bit <<= 1)
      converted |= Assertion::to_core(bits & bit);
    return converted;
  }
};

// The key of an attribute that Fortran sets.
struct FortranKeyval {
  using Theirs = int;

  static int to_core(int keyval) { return mpi::with_fortran_mark(Keyval::to_core(keyval)); }
};

// MPI-1 held addresses in Fortran's default integers.
struct LegacyAddress {
  using Core = MPI_Aint;
  using Theirs = int;

  static MPI_Aint to_core(int address) { return address; }
  static int from_core(MPI_Aint address) { return static_cast<int>(address); }
};

struct Status {
  using Core = MPI_Status;
  // The same in Fortran, as six integers.
  struct Theirs {
    int source;
    int tag;
    int error;
    int cancelled;
    std::uint32_t size_low;
    std::uint32_t size_high;
  };

  static MPI_Status to_core(const Theirs& status) {
    return {static_cast<int>(status.size_low),
            static_cast<int>(status.size_high << 1 | (status.cancelled != 0 ? 1 : 0)),
            Rank::to_core(status.source), status.tag, Error::to_core(status.error)};
  }
  static Theirs from_core(const MPI_Status& status) {
    const auto high = static_cast<std::uint32_t>(status.count_hi_and_cancelled);
    return {Rank::from_core(status.MPI_SOURCE),          status.MPI_TAG,
            Error::from_core(status.MPI_ERROR),          static_cast<int>(high & 1),
            static_cast<std::uint32_t>(status.count_lo), high >> 1};
  }
};

}  // namespace tocsin::open_mpi
