#include "mpi/files/access.hpp"

#include <numeric>

#include "messaging/engine/engine.hpp"
#include "messaging/groups/plain_collectives.hpp"
#include "mpi/requests/status.hpp"

namespace tocsin::mpi {
namespace {

// Advances the shared pointer past all ranks' etypes, and finds where this rank's begin.
io::Outcome take_in_order(File& file, std::int64_t etype_count) {
  messaging::Communicator& comm = *file.comm;
  std::vector<std::int64_t> counts;
  const messaging::Status status = allgather_values(comm, etype_count, counts);
  if (!status.ok()) return {.status = status};
  const auto add_at_rank_0 = [&](std::int64_t amount) {
    return io::broadcast_outcome(
        comm, comm.rank() == 0 ? file.shared_pointer.fetch_add(amount) : io::Outcome{});
  };
  const std::int64_t total = std::reduce(counts.begin(), counts.end());
  io::Outcome first = add_at_rank_0(total);
  // Where the pointer can have no file, all ranks note the new value, as in a seek.
  if (first.error == EACCES || first.error == EROFS || first.error == EPERM) {
    first = add_at_rank_0(0);
    if (first.ok()) file.shared_pointer.reset(first.size + total);
  }
  first.size = std::reduce(counts.begin(), counts.begin() + comm.rank(), first.size);
  return first;
}

// `Outcome::size` is the offset in the view at which an access of `size` bytes begins.
io::Outcome take_offset(File& file, StartOrOffset start, std::int64_t size) {
  const std::int64_t etype_count = size / file.view.etype_size;
  if (start == StartOrOffset(Start::shared)) return file.shared_pointer.fetch_add(etype_count);
  if (start == StartOrOffset(Start::ordered)) return take_in_order(file, etype_count);
  require_seekable(file);
  if (const auto* offset = std::get_if<MPI_Offset>(&start)) return {checked_offset(*offset)};
  return {std::exchange(file.individual_pointer, file.individual_pointer + etype_count)};
}

io::Outcome read_alone(File& file, std::span<const io::Extent> extents, std::span<std::byte> data) {
  file.comm->engine().agent_client().slot().count_operation();
  return file.is_cached_here && (file.amode & MPI_MODE_RDONLY) != 0
             ? file.read_ahead.read(file.descriptor.get(), extents, data)
             : io::read(file.descriptor.get(), extents, data);
}

io::Outcome write_alone(File& file, std::span<const io::Extent> extents, ByteView data) {
  file.comm->engine().agent_client().slot().count_operation();
  return io::write({file.descriptor.get(), file.comm->engine().agent_client()}, extents, data);
}

// The two forms of a read, or of a write.
template <typename Byte>
struct Direction {
  io::Outcome (*independent)(File&, std::span<const io::Extent>, std::span<Byte>);
  io::Outcome (*collective)(messaging::Communicator&, int, io::Buffering, io::Extents,
                            std::span<Byte>);
};

template <typename Byte>
io::Outcome transfer(File& file, StartOrOffset start, Access access, Direction<Byte> direction,
                     std::span<Byte> data) {
  if (std::ssize(data) % file.view.etype_size != 0) {
    reject(MPI_ERR_IO, "{} bytes are not a whole number of the view's etypes", data.size());
  }
  // This also holds back a rank whose node may have been evicted.
  file.comm->engine().check_for_faults();
  if (file.comm->revoked()) return {.status = messaging::Status::revocation()};

  const io::Outcome offset = take_offset(file, start, std::ssize(data));
  if (!offset.ok()) return {0, offset.error, offset.status};
  io::Extents extents =
      file.view.bytes.extents(offset.size * file.view.etype_size, std::ssize(data));
  const int descriptor = file.descriptor.get();
  constexpr bool is_read = !std::is_const_v<Byte>;
  if (access == Access::collective && !file.is_atomic) {
    if (is_read && file.is_cached_anywhere) {
      // An aggregator may read what another rank has written just before this call.
      const messaging::Status status = synchronize(*file.comm);
      if (!status.ok()) return {.status = status};
      see_others_writes(file);
    }
    return direction.collective(*file.comm, descriptor, file.buffering, std::move(extents), data);
  }

  io::Outcome result;
  {
    const io::RangeLock lock(*file.locks, descriptor,
                             file.is_atomic ? io::span_of(extents) : io::Extent(),
                             is_read ? io::RangeLock::Use::read : io::RangeLock::Use::write);
    if (is_read) see_others_writes(file);
    result = lock.outcome();
    if (result.ok()) result = direction.independent(file, extents, data);
  }
  if (access == Access::collective && result.status.ok()) result.status = synchronize(*file.comm);
  return result;
}

const TypeContents& contents_of(MPI_Datatype datatype) {
  return *to_type_object(datatype, "datatype").contents;
}

Result conclude(const File& file, const io::Outcome& result, std::size_t size, MPI_Status* status) {
  describe(status, {.size = size});
  return outcome(file, result);
}

}  // namespace

Result read_file(File& file, StartOrOffset start, Access access, Data<void> to,
                 MPI_Status* status) {
  if ((file.amode & MPI_MODE_WRONLY) != 0) reject(MPI_ERR_ACCESS, "the file is open only to write");
  constexpr Direction<std::byte> reading{read_alone, io::read_all};
  const messaging::Buffer memory{to.base, static_cast<std::size_t>(to.count),
                                 &to_datatype(to.datatype, "datatype")};
  const Representation& representation = *file.view.representation;
  if (representation.is_native()) {
    const messaging::ReceiveBytes packed(memory);
    const io::Outcome result = transfer(file, start, access, reading, packed.bytes());
    if (result.ok()) packed.deliver(result.size);
    return conclude(file, result, result.size, status);
  }
  const TypeContents& type = contents_of(to.datatype);
  Bytes encoded(representation.size_of(type) * to.count);
  const io::Outcome result = transfer(file, start, access, reading, std::span(encoded));
  const std::size_t size = result.ok() ? representation.size_in_memory(type, result.size) : 0;
  representation.decode(encoded, memory, to.datatype, size);
  return conclude(file, result, size, status);
}

Result write_file(File& file, StartOrOffset start, Access access, Data<const void> from,
                  MPI_Status* status) {
  require_writable(file);
  constexpr Direction<const std::byte> writing{write_alone, io::write_all};
  const messaging::ConstBuffer memory{from.base, static_cast<std::size_t>(from.count),
                                      &to_datatype(from.datatype, "datatype")};
  const Representation& representation = *file.view.representation;
  if (representation.is_native()) {
    const messaging::SendBytes packed(memory);
    const io::Outcome result = transfer(file, start, access, writing, packed.bytes());
    return conclude(file, result, result.size, status);
  }
  Bytes encoded(representation.size_of(contents_of(from.datatype)) * from.count);
  representation.encode(memory, from.datatype, encoded);
  const io::Outcome result = transfer(file, start, access, writing, ByteView(encoded));
  return conclude(file, result, result.ok() ? memory.size() : 0, status);
}

void require_writable(const File& file) {
  if ((file.amode & MPI_MODE_RDONLY) != 0) {
    reject(MPI_ERR_READ_ONLY, "the file is open only to read");
  }
}

void require_seekable(const File& file) {
  if ((file.amode & MPI_MODE_SEQUENTIAL) != 0) {
    reject(MPI_ERR_UNSUPPORTED_OPERATION, "a sequential file has only the shared file pointer");
  }
}

MPI_Offset checked_offset(MPI_Offset offset) {
  if (offset < 0) reject(MPI_ERR_ARG, "the offset is {}, but must not be negative", offset);
  return offset;
}

}  // namespace tocsin::mpi
