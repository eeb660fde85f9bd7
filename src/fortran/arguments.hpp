// Turns Fortran's arguments into C's, and back.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <vector>

#include "fortran/sentinel_copies.hpp"
#include "mpi/attributes/fortran_keys.hpp"

// A profiling tool overrides the weak `mpi_` names, and calls the library through the `pmpi_` ones.
#define TOCSIN_FORTRAN_ALIAS(name, defined) \
  __attribute__((weak, alias(#defined))) decltype(defined) name
// Given `pmpi_<call>_`, defines the call's other names as aliases.
#define TOCSIN_FORTRAN_NAMES(call)                           \
  TOCSIN_FORTRAN_ALIAS(mpi_##call##_, pmpi_##call##_);       \
  TOCSIN_FORTRAN_ALIAS(mpi_##call##_f08_, pmpi_##call##_);   \
  TOCSIN_FORTRAN_ALIAS(pmpir_##call##_f08_, pmpi_##call##_); \
  TOCSIN_FORTRAN_ALIAS(pmpi_##call##_f08_, pmpi_##call##_)

// The common blocks of mpif.h. Fortran passes sentinels such as MPI_IN_PLACE as the addresses of
// these variables.
extern "C" {
extern struct SentinelsOne {
  int bottom;
  int in_place;
  MPI_Status status_ignore;
} mpipriv1_;
extern struct SentinelsTwo {
  MPI_Status statuses_ignore;
  int errcodes_ignore;
} mpipriv2_;
extern struct CharacterSentinels {
  char argvs_null;
  char argv_null;
} mpiprivc_;
extern int mpifcmb5_;  // MPI_UNWEIGHTED.
extern int mpifcmb9_;  // MPI_WEIGHTS_EMPTY.
extern int mpifcmba_;  // MPI_BUFFER_AUTOMATIC.

// The same sentinels, in a program that was built with MPICH's mpi_f08.
extern int mpich_bottom asm("MPIR_F08_MPI_BOTTOM");
extern int mpich_in_place asm("MPIR_F08_MPI_IN_PLACE");
extern MPI_Status mpich_status_ignore asm("MPIR_F08_MPI_STATUS_IGNORE_OBJ");
extern MPI_Status mpich_statuses_ignore asm("MPIR_F08_MPI_STATUSES_IGNORE_OBJ");
extern int mpich_errcodes_ignore asm("__mpi_f08_link_constants_MOD_mpi_errcodes_ignore");
extern int mpich_unweighted asm("__mpi_f08_link_constants_MOD_mpi_unweighted");
extern int mpich_weights_empty asm("__mpi_f08_link_constants_MOD_mpi_weights_empty");
extern char mpich_argv_null asm("__mpi_f08_link_constants_MOD_mpi_argv_null");
extern char mpich_argvs_null asm("__mpi_f08_link_constants_MOD_mpi_argvs_null");
extern int mpich_buffer_automatic asm("__mpi_f08_link_constants_MOD_mpi_buffer_automatic");
}

namespace tocsin::fortran {

using mpi::with_fortran_mark;
using RankRange = int[3];

namespace sentinel {
inline constexpr Sentinel bottom{"MPI_BOTTOM", offsetof(SentinelsOne, bottom),
                                 sizeof(SentinelsOne)};
inline constexpr Sentinel in_place{"MPI_IN_PLACE", offsetof(SentinelsOne, in_place),
                                   sizeof(SentinelsOne)};
inline constexpr Sentinel status_ignore{"MPI_STATUS_IGNORE", offsetof(SentinelsOne, status_ignore),
                                        sizeof(SentinelsOne)};
inline constexpr Sentinel statuses_ignore{
    "MPI_STATUSES_IGNORE", offsetof(SentinelsTwo, statuses_ignore), sizeof(SentinelsTwo)};
inline constexpr Sentinel errcodes_ignore{
    "MPI_ERRCODES_IGNORE", offsetof(SentinelsTwo, errcodes_ignore), sizeof(SentinelsTwo)};
inline constexpr Sentinel unweighted{"MPI_UNWEIGHTED or MPI_WEIGHTS_EMPTY"};
inline constexpr Sentinel buffer_automatic{"MPI_BUFFER_AUTOMATIC"};
}  // namespace sentinel

inline void report(int error, int* ierror) {
  if (ierror != nullptr) *ierror = error;
}

// Calls a Fortran callback, and returns its last argument, `ierror`.
int call_back(auto* callback, auto*... arguments) {
  int error = MPI_SUCCESS;
  callback(arguments..., &error);
  return error;
}

inline void* to_buffer(void* buffer) {
  buffer = in_shared_block(buffer);
  if (buffer == &mpipriv1_.in_place || buffer == &mpich_in_place) return MPI_IN_PLACE;
  if (buffer == &mpifcmba_ || buffer == &mpich_buffer_automatic) return MPI_BUFFER_AUTOMATIC;
  return buffer == &mpipriv1_.bottom || buffer == &mpich_bottom ? MPI_BOTTOM : buffer;
}

inline MPI_Status* to_status(MPI_Status* status) {
  status = in_shared_block(status);
  const bool ignored = status == &mpipriv1_.status_ignore || status == &mpipriv2_.statuses_ignore ||
                       status == &mpich_status_ignore || status == &mpich_statuses_ignore;
  return ignored ? MPI_STATUS_IGNORE : status;
}

inline void* to_pointer(MPI_Aint value) { return reinterpret_cast<void*>(value); }

[[nodiscard]] int* to_array(int* array);

// Converts the indices written by a call that returned `error` to count from one. `count` may be
// MPI_UNDEFINED.
void count_from_one(int* indices, int count, int error);

// MPI-1 held addresses in default integers.
[[nodiscard]] std::vector<MPI_Aint> widened(const int* addresses, int count);

// An address returned in a default integer. The destructor stores it, at the end of the statement
// that makes the call.
class OutputAddress {
 public:
  explicit OutputAddress(int* target) : target_(target) {}
  ~OutputAddress() { *target_ = static_cast<int>(value_); }
  MPI_Aint* data() { return &value_; }

 private:
  int* target_;
  MPI_Aint value_ = 0;
};

// A file handle, which is a pointer in C and an integer in Fortran. It is stored as an address is.
class OutputFile {
 public:
  explicit OutputFile(int* target) : target_(target), value_(PMPI_File_f2c(*target)) {}
  ~OutputFile() { *target_ = PMPI_File_c2f(value_); }
  MPI_File* data() { return &value_; }

 private:
  int* target_;
  MPI_File value_;
};

}  // namespace tocsin::fortran
