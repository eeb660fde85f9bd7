// gfortran keeps output in buffers of its own, which it writes only when a program exits normally.
#pragma once

namespace tocsin::mpi {

// Whether this process has loaded gfortran's run-time library.
[[nodiscard]] bool has_fortran_units();

// Writes the buffers of all open units. Never returns if another thread is stuck in an I/O
// statement.
void flush_fortran_units();

}  // namespace tocsin::mpi
