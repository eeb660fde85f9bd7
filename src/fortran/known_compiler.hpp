#pragma once

namespace tocsin::fortran {

// Whether gfortran 12 has built all the Fortran code in this process. That version always sets the
// `span` of an array's descriptor, which versions before and after it do not. False when in doubt,
// as for a file without the `.comment` section in which compilers leave their names.
[[nodiscard]] bool is_all_from_gfortran_12();

}  // namespace tocsin::fortran
