// The datatypes that exist before any is constructed.
#pragma once

#include <cstdint>

namespace tocsin::messaging {

class Datatype;

// Named after MPI's constants, with `c_` or `fortran_` for the language that they come from.
enum class Predefined : std::uint8_t {
  byte,
  packed,
  address,
  offset,
  count,

  c_char,
  c_wchar,
  c_signed_char,
  c_unsigned_char,
  c_short,
  c_unsigned_short,
  c_int,
  c_unsigned,
  c_long,
  c_unsigned_long,
  c_long_long,
  c_unsigned_long_long,
  int8,
  int16,
  int32,
  int64,
  uint8,
  uint16,
  uint32,
  uint64,
  c_float,
  c_double,
  c_long_double,
  c_bool,  // This and the three that follow serve C++ too.
  c_float_complex,
  c_double_complex,
  c_long_double_complex,

  fortran_character,
  fortran_logical,
  fortran_integer1,
  fortran_integer2,
  fortran_integer4,  // Also INTEGER.
  fortran_integer8,
  fortran_integer16,
  fortran_real4,  // Also REAL.
  fortran_real8,  // Also DOUBLE PRECISION.
  fortran_real16,
  fortran_complex8,   // Also COMPLEX.
  fortran_complex16,  // Also DOUBLE COMPLEX.
  fortran_complex32,

  // A value and its location, for MINLOC and MAXLOC.
  float_int,
  double_int,
  long_int,
  short_int,
  long_double_int,
  two_int,  // Also 2INTEGER.
  two_real,
  two_double_precision,

  // MPI-1's markers, which hold no data and pin the bounds of a struct.
  lower_bound,
  upper_bound,
};

// Lives as long as the process.
[[nodiscard]] const Datatype& predefined(Predefined name);

}  // namespace tocsin::messaging
