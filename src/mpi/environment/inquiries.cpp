// Environment inquiries and memory: versions, the processor name, clocks and MPI_Alloc_mem.
#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <ctime>

#include "base/time.hpp"
#include "mpi/calls/environment.hpp"
#include "mpi/entry/inexact_results.hpp"
#include "mpi/entry/text.hpp"
#include "mpi/environment/process.hpp"

namespace tocsin::mpi {

void get_version(int& version, int& subversion) {
  version = MPI_VERSION;
  subversion = MPI_SUBVERSION;
}

void get_library_version(char* version, int& resultlen) {
  resultlen = copy_text("Tocsin " TOCSIN_VERSION, version, MPI_MAX_LIBRARY_VERSION_STRING);
}

void get_processor_name(char* name, int& resultlen) {
  resultlen =
      copy_text(engine().agent_client().startup_info().node_name, name, MPI_MAX_PROCESSOR_NAME);
}

// A process is not known to be bound to any part of its node, so there are no keys.
void get_hw_resource_info(MPI_Info& hw_info) { hw_info = add_info({}); }

// The results are volatile, or the compiler might compute them after the trap is back.
double wtime() {
  const InexactResults allowed;
  const volatile double seconds =
      std::chrono::duration<double>(Clock::now().time_since_epoch()).count();
  return seconds;
}

double wtick() {
  const InexactResults allowed;
  timespec resolution{};
  ::clock_getres(CLOCK_MONOTONIC, &resolution);
  const volatile double seconds =
      static_cast<double>(resolution.tv_sec) + 1e-9 * static_cast<double>(resolution.tv_nsec);
  return seconds;
}

// A no-op, as the standard requires: it exists for profilers to intercept.
void pcontrol(int /*level*/) {}

void alloc_mem(MPI_Aint size, const Info& info, void*& baseptr) {
  constexpr std::size_t cache_line = 64;
  if (size < 0) reject(MPI_ERR_ARG, "size is {}, but must not be negative", size);
  if (::posix_memalign(&baseptr, alignment_for(info, cache_line), std::max<MPI_Aint>(size, 1)) !=
      0) {
    reject(MPI_ERR_NO_MEM, "size is {} bytes", size);
  }
}

void free_mem(void* base) { std::free(base); }

}  // namespace tocsin::mpi
