// Reading and writing through a file's view.
#pragma once

#include <cstdint>
#include <variant>

#include "mpi/files/file.hpp"

namespace tocsin::mpi {

// Where an access begins: at a file pointer, which it then advances, or at an explicit offset.
enum class Start : std::uint8_t { individual, shared, ordered };
using StartOrOffset = std::variant<Start, MPI_Offset>;

enum class Access : std::uint8_t { independent, collective };

template <typename Memory>
struct Data {
  Memory* base;
  MPI_Count count;
  MPI_Datatype datatype;
};

Result read_file(File& file, StartOrOffset start, Access access, Data<void> to, MPI_Status* status);
Result write_file(File& file, StartOrOffset start, Access access, Data<const void> from,
                  MPI_Status* status);

// These reject the call unless the file's mode allows it.
void require_writable(const File& file);
void require_seekable(const File& file);

[[nodiscard]] MPI_Offset checked_offset(MPI_Offset offset);

}  // namespace tocsin::mpi
