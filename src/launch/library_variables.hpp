// The variables by which the dynamic linker of each rank finds Tocsin's libraries.
#pragma once

#include <string>
#include <vector>

namespace tocsin::launch {

// Whether the dynamic linker would take the path for another, if it stood in one of these
// variables. It splits them at `:` and `;`, replaces words such as `$LIB`, and knows no quoting.
[[nodiscard]] bool is_misread_by_linker(const std::string& path);

// A path to this build's libraries that holds for as long as the calling process lives.
[[nodiscard]] std::string library_folder();

// A program that was built against MPICH, or a copy of this build, then finds this libmpi. The
// calling process has to outlive the ranks.
void put_our_library_first(std::vector<std::string>& environment);

}  // namespace tocsin::launch
