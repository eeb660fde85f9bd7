#include "fortran/arguments.hpp"

#include <algorithm>

#include "fortran/strings.hpp"

// Aligned as strictly as any compiler aligns a common block, or the linker would warn.
alignas(64) SentinelsOne mpipriv1_;
alignas(64) SentinelsTwo mpipriv2_;
alignas(64) CharacterSentinels mpiprivc_;
alignas(64) int mpifcmb5_;
alignas(64) int mpifcmb9_;
alignas(64) int mpifcmba_;

int mpich_bottom;
int mpich_in_place;
MPI_Status mpich_status_ignore;
MPI_Status mpich_statuses_ignore;
int mpich_errcodes_ignore;
int mpich_unweighted;
int mpich_weights_empty;
char mpich_argv_null;
char mpich_argvs_null;
int mpich_buffer_automatic;

namespace tocsin::fortran {
namespace {

// C code that is handed a Fortran status compares it with these.
[[gnu::constructor]] void publish_sentinels() {
  MPI_F_STATUS_IGNORE = &mpipriv1_.status_ignore.count_lo;
  MPI_F_STATUSES_IGNORE = &mpipriv2_.statuses_ignore.count_lo;
  MPI_F08_STATUS_IGNORE = &mpipriv1_.status_ignore;
  MPI_F08_STATUSES_IGNORE = &mpipriv2_.statuses_ignore;
}

}  // namespace

// MPI_ARGV_NULL holds a null character, wherever it lies.
Arguments::Arguments(const char* strings, std::size_t length, std::size_t stride) {
  for (; *strings != '\0'; strings += length * stride) {
    std::string argument = trimmed(strings, length);
    if (argument.empty()) break;
    strings_.push_back(std::move(argument));
  }
  for (std::string& argument : strings_) pointers_.push_back(argument.data());
  pointers_.push_back(nullptr);
}

int* to_array(int* array) {
  array = in_shared_block(array);
  if (array == &mpifcmb5_ || array == &mpich_unweighted) return MPI_UNWEIGHTED;
  if (array == &mpifcmb9_ || array == &mpich_weights_empty) return MPI_WEIGHTS_EMPTY;
  return array == &mpipriv2_.errcodes_ignore || array == &mpich_errcodes_ignore
             ? MPI_ERRCODES_IGNORE
             : array;
}

void count_from_one(int* indices, int count, int error) {
  // A call that rejected its arguments has written neither the indices nor their count.
  if (error != MPI_SUCCESS) PMPI_Error_class(error, &error);
  if (error == MPI_ERR_ARG || error == MPI_ERR_COUNT || error == MPI_ERR_REQUEST) return;
  for (int at = 0; at < count; ++at) indices[at] += indices[at] >= 0;
}

std::vector<MPI_Aint> widened(const int* addresses, int count) {
  return {addresses, addresses + std::max(count, 0)};
}

}  // namespace tocsin::fortran
