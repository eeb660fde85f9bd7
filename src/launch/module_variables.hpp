// Tells the variables that came with `module load` from those that the user has set, which may
// choose a case of the program. See journal/run-identity.md.
#pragma once

#include <string>

namespace tocsin::launch {

// Whether one of these shows that this process has the variable from software that it has loaded:
//
//   the module system would unset it in `module purge`       EBVERSIONGNUPLOT=5.4
//   it names a module, and repeats what a search path says   GNUPLOT_ROOT=/opt/gnuplot
//   Conda, Spack or Python's venv keeps its own state in it  CONDA_PREFIX=/opt/envs/plots
[[nodiscard]] bool is_set_by_loaded_software(const std::string& name);

}  // namespace tocsin::launch
