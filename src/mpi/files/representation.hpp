#pragma once

#include <mpi.h>

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/wire.hpp"
#include "messaging/datatypes/buffer.hpp"
#include "mpi/datatypes/handles.hpp"

namespace tocsin::mpi {

// How numbers are written in a file: as in memory, as external32, or by the program's own
// functions.
struct Representation {
  std::string name;
  bool is_external32 = false;
  std::function<MPI_Datarep_conversion_function_c> read_conversion;
  std::function<MPI_Datarep_conversion_function_c> write_conversion;
  MPI_Datarep_extent_function* extent = nullptr;
  void* state = nullptr;

  // Whether the file holds just the packed bytes of the data.
  [[nodiscard]] bool is_native() const { return !is_external32 && extent == nullptr; }
  // The bytes that one item takes in the file.
  [[nodiscard]] std::int64_t size_of(const TypeContents& type) const;
  // The type that the same constructors would give on a machine whose memory is like the file.
  [[nodiscard]] messaging::DatatypeRef layout_of(const TypeContents& type) const;
  // The bytes in memory of the numbers that lie whole in the first `in_file` bytes of such items.
  [[nodiscard]] std::size_t size_in_memory(const TypeContents& type, std::int64_t in_file) const;

  // `datatype` is the program's handle for the type of the data.
  void encode(messaging::ConstBuffer from, MPI_Datatype datatype, std::span<std::byte> to) const;
  // Fills the first `size` bytes of the data, which may end within an item.
  void decode(std::span<std::byte> from, messaging::Buffer to, MPI_Datatype datatype,
              std::size_t size) const;
};

// Rejects the call if there is none of that name. The result lives as long as the process.
[[nodiscard]] const Representation& find_representation(std::string_view name);

}  // namespace tocsin::mpi
