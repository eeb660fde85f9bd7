#include "messaging/datatypes/external32.hpp"
#include "mpi/calls/datatypes.hpp"
#include "mpi/datatypes/handles.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Buffer;
using messaging::Communicator;
using messaging::ConstBuffer;
using messaging::Datatype;

// Returns the next `size` bytes of a pack buffer, and advances `position` past them.
template <typename Byte, typename Position>
std::span<Byte> advance(Byte* packed, Position capacity, Position& position, std::size_t size,
                        const char* argument) {
  if (position < 0) reject(MPI_ERR_ARG, "position is {}, but must not be negative", position);
  if (size == 0) return {};
  if (position > capacity || size > static_cast<std::size_t>(capacity - position)) {
    reject(MPI_ERR_TRUNCATE, "{} has {} bytes, too few for {} more at position {}", argument,
           capacity, size, position);
  }
  if (packed == nullptr) reject(MPI_ERR_BUFFER, "{} is a null pointer", argument);
  position += static_cast<Position>(size);
  return {packed + position - size, size};
}

std::size_t external_size(std::string_view representation, MPI_Count count, const Datatype& type) {
  if (representation != "external32") {
    reject(MPI_ERR_UNSUPPORTED_DATAREP, "datarep is \"{}\", but only \"external32\" is known",
           representation);
  }
  return count * messaging::external32_size(type);
}

}  // namespace

void pack(const void* inbuf, MPI_Count count, const Datatype& type, void* outbuf, MPI_Count outsize,
          MPI_Count& position, Communicator&) {
  const ConstBuffer from{inbuf, static_cast<std::size_t>(count), &type};
  messaging::pack(
      from, advance(static_cast<std::byte*>(outbuf), outsize, position, from.size(), "outbuf"));
}

void unpack(const void* inbuf, MPI_Count insize, MPI_Count& position, void* outbuf, MPI_Count count,
            const Datatype& type, Communicator&) {
  const Buffer to{outbuf, static_cast<std::size_t>(count), &type};
  messaging::unpack(
      advance(static_cast<const std::byte*>(inbuf), insize, position, to.size(), "inbuf"), to);
}

void pack_size(MPI_Count count, MPI_Datatype datatype, Communicator&, MPI_Count& size) {
  size = static_cast<MPI_Count>(count * to_type_object(datatype, "datatype").layout().size());
}

void pack_external(std::string_view representation, const void* inbuf, MPI_Count count,
                   const Datatype& type, void* outbuf, MPI_Aint outsize, MPI_Aint& position) {
  const auto to = advance(static_cast<std::byte*>(outbuf), outsize, position,
                          external_size(representation, count, type), "outbuf");
  messaging::pack_external32({inbuf, static_cast<std::size_t>(count), &type}, to.data());
}

void unpack_external(std::string_view representation, const void* inbuf, MPI_Aint insize,
                     MPI_Aint& position, void* outbuf, MPI_Count count, const Datatype& type) {
  const auto from = advance(static_cast<const std::byte*>(inbuf), insize, position,
                            external_size(representation, count, type), "inbuf");
  messaging::unpack_external32(from.data(), {outbuf, static_cast<std::size_t>(count), &type});
}

void pack_external_size(std::string_view representation, MPI_Count count, MPI_Datatype datatype,
                        MPI_Aint& size) {
  const Datatype& type = to_type_object(datatype, "datatype").layout();
  size = static_cast<MPI_Aint>(external_size(representation, count, type));
}

}  // namespace tocsin::mpi
