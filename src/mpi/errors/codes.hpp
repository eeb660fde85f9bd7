// Error codes. Ours are the classes themselves, so a program may compare them directly.
#pragma once

#include <string>

namespace tocsin::mpi {

// "invalid rank (MPI_ERR_RANK)", or the program's own text for a code of its own.
[[nodiscard]] std::string meaning_of(int code);

// Has MPI_Error_string add `detail` to `code`, until another call fails with that code.
void remember_detail(int code, std::string detail);

// The value of the attribute MPI_LASTUSEDCODE.
[[nodiscard]] int& last_used_code();

}  // namespace tocsin::mpi
