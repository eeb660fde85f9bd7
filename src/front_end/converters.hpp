// Converters between another binary interface's values and ours. Each names the two types, `Theirs`
// and `Core`, and has `to_core` and `from_core`. Those for plain integers are generated, in
// families.hpp.
#pragma once

#include <cstdint>

#include "families.hpp"
#include "interface.hpp"

namespace tocsin::front_end {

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

// A set of flags, each of which is a constant of `Family`.
template <typename Family>
struct Flags {
  using Core = int;
  using Theirs = int;
  static int to_core(int flags) { return convert_each(flags, Family::to_core); }
  static int from_core(int flags) { return convert_each(flags, Family::from_core); }

 private:
  static int convert_each(int flags, int (*convert)(int)) {
    int converted = 0;
    for (int bit = 1; bit <= flags && bit < 1 << 30; bit <<= 1) converted |= convert(flags & bit);
    return converted;
  }
};

struct ViewStart {
  using Theirs = MPI_Offset;
  static MPI_Offset to_core(MPI_Offset start) {
    return start == their_displacement_current ? MPI_DISPLACEMENT_CURRENT : start;
  }
};

struct PvarHandle {
  using Theirs = std::intptr_t;
  static MPI_T_pvar_handle to_core(Theirs handle) {
    return handle == their_all_handles ? MPI_T_PVAR_ALL_HANDLES : MPI_T_PVAR_HANDLE_NULL;
  }
};

// The address that a call such as MPI_Buffer_detach returns.
struct AttachedBuffer {
  using Core = void*;
  using Theirs = void*;
  static void* to_core(void* address) { return address; }
  static void* from_core(void* address) {
    return address == MPI_BUFFER_AUTOMATIC ? reinterpret_cast<void*>(their_automatic_buffer)
                                           : address;
  }
};

struct Status {
  using Core = MPI_Status;
  using Theirs = TheirStatus;

  static MPI_Status to_core(const Theirs& status) {
    return {static_cast<int>(status.size_low),
            static_cast<int>(status.size_high << 1 | (status.cancelled != 0 ? 1 : 0)),
            Rank::to_core(status.source), Tag::to_core(status.tag), Error::to_core(status.error)};
  }
  static Theirs from_core(const MPI_Status& status) {
    const auto high = static_cast<std::uint32_t>(status.count_hi_and_cancelled);
    return {Rank::from_core(status.MPI_SOURCE),          Tag::from_core(status.MPI_TAG),
            Error::from_core(status.MPI_ERROR),          static_cast<int>(high & 1),
            static_cast<std::uint32_t>(status.count_lo), high >> 1};
  }
};

}  // namespace tocsin::front_end
