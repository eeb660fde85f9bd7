#pragma once

#include <set>
#include <string>

namespace tocsin::tools {

// The MPI symbols that `program` or its libraries import, and that nothing defines once this
// installation's MPI is in place. The dynamic linker is asked, and the program is not run. So a
// script gives none, and a library that is opened later, such as a Python module, is not examined.
[[nodiscard]] std::set<std::string> missing_mpi_symbols(const std::string& program);

}  // namespace tocsin::tools
