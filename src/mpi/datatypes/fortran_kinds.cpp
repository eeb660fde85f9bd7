// The datatypes for Fortran's SELECTED_INT_KIND and SELECTED_REAL_KIND, as gfortran chooses them.
#include <algorithm>
#include <map>
#include <utility>

#include "mpi/calls/datatypes.hpp"
#include "mpi/datatypes/handles.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Predefined;
using enum messaging::Predefined;

struct IntegerKind {
  int range;
  Predefined type;
};
constexpr IntegerKind integer_kinds[] = {
    {2, c_char}, {4, c_short}, {9, c_int}, {18, int64}, {38, fortran_integer16}};

struct RealKind {
  int precision;
  int range;
  Predefined real;
  Predefined complex;
};
constexpr RealKind real_kinds[] = {{6, 37, c_float, c_float_complex},
                                   {15, 307, c_double, c_double_complex},
                                   {18, 4931, c_long_double, c_long_double_complex},
                                   {33, 4931, fortran_real16, fortran_complex32}};

const RealKind& real_kind(int precision, int range) {
  if (precision == MPI_UNDEFINED && range == MPI_UNDEFINED) {
    reject(MPI_ERR_ARG, "p and r are both MPI_UNDEFINED");
  }
  for (const RealKind& kind : real_kinds) {
    if (precision <= kind.precision && range <= kind.range) return kind;
  }
  reject(MPI_ERR_ARG, "no real kind has a precision p of {} and a range r of {}", precision, range);
}

// These count as predefined: the same request gives the same handle, which cannot be freed.
void permanent(int combiner, std::vector<int> request, Predefined type, MPI_Datatype& newtype) {
  static auto& made = *new std::map<std::pair<int, std::vector<int>>, MPI_Datatype>;
  const auto [entry, is_new] = made.try_emplace({combiner, request});
  if (is_new) {
    const auto contents = std::make_shared<TypeContents>(TypeContents{
        messaging::predefined(type).share(), combiner, {request.begin(), request.end()}});
    contents->permanent_handle = entry->second = add_datatype(contents, true);
  }
  newtype = entry->second;
}

}  // namespace

void type_create_f90_integer(int range, MPI_Datatype& newtype) {
  for (const IntegerKind& kind : integer_kinds) {
    if (range <= kind.range)
      return permanent(MPI_COMBINER_F90_INTEGER, {range}, kind.type, newtype);
  }
  reject(MPI_ERR_ARG, "no integer kind has a range r of {}", range);
}

void type_create_f90_real(int precision, int range, MPI_Datatype& newtype) {
  permanent(MPI_COMBINER_F90_REAL, {precision, range}, real_kind(precision, range).real, newtype);
}

void type_create_f90_complex(int precision, int range, MPI_Datatype& newtype) {
  permanent(MPI_COMBINER_F90_COMPLEX, {precision, range}, real_kind(precision, range).complex,
            newtype);
}

void type_match_size(int typeclass, int size, MPI_Datatype& datatype) {
  constexpr std::pair<int, MPI_Datatype> sized[] = {
      {MPI_TYPECLASS_INTEGER, MPI_INTEGER1},  {MPI_TYPECLASS_INTEGER, MPI_INTEGER2},
      {MPI_TYPECLASS_INTEGER, MPI_INTEGER4},  {MPI_TYPECLASS_INTEGER, MPI_INTEGER8},
      {MPI_TYPECLASS_REAL, MPI_REAL4},        {MPI_TYPECLASS_REAL, MPI_REAL8},
      {MPI_TYPECLASS_REAL, MPI_REAL16},       {MPI_TYPECLASS_COMPLEX, MPI_COMPLEX8},
      {MPI_TYPECLASS_COMPLEX, MPI_COMPLEX16}, {MPI_TYPECLASS_COMPLEX, MPI_COMPLEX32}};
  for (const auto& [its_class, handle] : sized) {
    if (its_class == typeclass && std::cmp_equal(to_datatype(handle, "datatype").size(), size)) {
      datatype = handle;
      return;
    }
  }
  reject(MPI_ERR_ARG, "no datatype has typeclass {} and size {}", typeclass, size);
}

}  // namespace tocsin::mpi
