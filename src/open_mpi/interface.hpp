// What sets Open MPI's binary interface apart, beyond the values in mpi/api/open_mpi.table. See
// front_end/README.md.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>

#include "families.hpp"
#include "fortran/sentinel_copies.hpp"
#include "mpi/attributes/fortran_keys.hpp"

namespace tocsin::front_end {

// The same in Fortran, as six integers.
struct TheirStatus {
  int source;
  int tag;
  int error;
  int cancelled;
  std::uint32_t size_low;
  std::uint32_t size_high;
};

}  // namespace tocsin::front_end

// The common blocks of Open MPI's mpif.h. Only their addresses matter.
extern "C" int mpi_fortran_bottom_, mpi_fortran_in_place_, mpi_fortran_errcodes_ignore_,
    mpi_fortran_unweighted_, mpi_fortran_weights_empty_;
extern "C" tocsin::front_end::TheirStatus mpi_fortran_status_ignore_, mpi_fortran_statuses_ignore_;

namespace tocsin::front_end {

inline constexpr MPI_Offset their_displacement_current = MPI_DISPLACEMENT_CURRENT;
inline constexpr std::intptr_t their_all_handles = -1;
inline constexpr std::intptr_t their_automatic_buffer = -2;  // It has none; this is ours.

namespace sentinel {
inline constexpr fortran::Sentinel bottom{"MPI_BOTTOM"};
inline constexpr fortran::Sentinel in_place{"MPI_IN_PLACE"};
inline constexpr fortran::Sentinel status_ignore{"MPI_STATUS_IGNORE", 0, sizeof(TheirStatus)};
inline constexpr fortran::Sentinel statuses_ignore{"MPI_STATUSES_IGNORE", 0, sizeof(TheirStatus)};
inline constexpr fortran::Sentinel unweighted{"MPI_UNWEIGHTED or MPI_WEIGHTS_EMPTY"};
inline constexpr fortran::Sentinel buffer_automatic{"MPI_BUFFER_AUTOMATIC"};
}  // namespace sentinel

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

// For an address that is only a number, and so is never MPI_IN_PLACE.
template <typename Void>
Void* to_location(Void* location) {
  return fortran::in_shared_block(location) == &mpi_fortran_bottom_ ? MPI_BOTTOM : location;
}

template <typename Void>
Void* to_buffer(Void* buffer) {
  buffer = fortran::in_shared_block(buffer);
  if (buffer == reinterpret_cast<void*>(1) || buffer == &mpi_fortran_in_place_) return MPI_IN_PLACE;
  return to_location(buffer);
}

template <typename Int>
Int* to_array(Int* array) {
  array = fortran::in_shared_block(array);
  if (array == reinterpret_cast<int*>(2) || array == &mpi_fortran_unweighted_)
    return MPI_UNWEIGHTED;
  if (array == reinterpret_cast<int*>(3) || array == &mpi_fortran_weights_empty_) {
    return MPI_WEIGHTS_EMPTY;
  }
  return array == &mpi_fortran_errcodes_ignore_ ? MPI_ERRCODES_IGNORE : array;
}

template <typename Theirs>
Theirs* unless_ignored(Theirs* status) {
  status = fortran::in_shared_block(status);
  const bool ignored =
      status == &mpi_fortran_status_ignore_ || status == &mpi_fortran_statuses_ignore_;
  return ignored ? nullptr : status;
}

// MPI_Comm_split_type, for Open MPI's `type`.
[[nodiscard]] int split_by_type(MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm* newcomm);

extern "C" void tocsin_round_extents(bool is_on);

// Runs a constructor of datatypes, which then rounds the extent as Open MPI does.
int construct_type(auto construct) {
  tocsin_round_extents(true);
  const int error = construct();
  tocsin_round_extents(false);
  return error;
}

// Its predefined attribute callbacks are ordinary functions.
template <typename Copy>
Copy* to_copy_function(Copy* function, Copy* /*duplicate*/) {
  return function;
}

// Makes the indices that a Fortran call has written count from one. `error` is Open MPI's code.
void count_from_one(int* indices, int count, int error);

}  // namespace tocsin::front_end
