// A file's handle, errors and hints.
#include "mpi/files/file.hpp"

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <set>
#include <system_error>

#include "messaging/io/client_cache.hpp"
#include "mpi/calls/errors.hpp"
#include "mpi/calls/files.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/groups/handles.hpp"

namespace tocsin::mpi {
namespace {

// Fortran's file handles are positive in MPICH and in Open MPI, and CP2K relies on that.
constinit HandleTable<std::unique_ptr<File>> files(null_file_handle, MPI_ERR_FILE, "a file",
                                                   0x4000'0000U);

std::set<File*>& open_files() {
  static auto& all = *new std::set<File*>;  // Never destroyed, like the table.
  return all;
}

int class_of(int error) {
  switch (error) {
    case EACCES:
    case EPERM:
      return MPI_ERR_ACCESS;
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOTDIR:
      return MPI_ERR_BAD_FILE;
    case EEXIST:
      return MPI_ERR_FILE_EXISTS;
    case EBUSY:
    case ETXTBSY:
      return MPI_ERR_FILE_IN_USE;
    case ENOSPC:
      return MPI_ERR_NO_SPACE;
    case ENOENT:
      return MPI_ERR_NO_SUCH_FILE;
    case EDQUOT:
      return MPI_ERR_QUOTA;
    case EROFS:
      return MPI_ERR_READ_ONLY;
    default:
      return MPI_ERR_IO;
  }
}

Errhandler& errhandler_of(MPI_File file) {
  if (file == MPI_FILE_NULL) return default_file_errhandler();
  return metadata(*to_file(file, "fh").comm).errhandler;
}

// A hint that is not a positive number is ignored.
void read_number(const Info& info, std::string_view key, std::int64_t& number) {
  const std::string_view text = info.get(key).value_or("0");
  int given = 0;
  std::from_chars(text.begin(), text.end(), given);
  if (given > 0) number = given;
}

}  // namespace

MPI_Fint file_c2f(MPI_File fh) {
  return static_cast<MPI_Fint>(reinterpret_cast<std::uintptr_t>(fh));
}

MPI_File file_f2c(MPI_Fint fh) {
  return reinterpret_cast<MPI_File>(std::uintptr_t{static_cast<std::uint32_t>(fh)});
}

int handle_of(MPI_File file) { return file == MPI_FILE_NULL ? null_file_handle : file_c2f(file); }

bool has_file_type(int handle) { return (handle & 0x3c000000) == null_file_handle; }

File* find_file(int handle) {
  const auto* found = files.find(handle);
  return found != nullptr ? found->get() : nullptr;
}

File& to_file(MPI_File handle, const char* argument) {
  return *files.at(handle_of(handle), argument);
}

MPI_File add_file(std::unique_ptr<File> file, messaging::SessionId session) {
  file->comm->binding_state = std::make_unique<CommMetadata>();
  CommMetadata& own = metadata(*file->comm);
  own.name = fmt::format("MPI_File {}", file->path);
  own.errhandler = default_file_errhandler();
  own.session = session;
  own.handle = files.add(std::move(file));
  open_files().insert(find_file(own.handle));
  return file_f2c(own.handle);
}

std::unique_ptr<File> remove_file(MPI_File& handle) {
  int number = handle_of(handle);
  auto file = files.remove(number, "fh");
  handle = MPI_FILE_NULL;
  return file;
}

void note_closed_by_all(File& file) { open_files().erase(&file); }

void adapt_to_restore(File& file) {
  if (file.descriptor) file.is_cached_here |= io::write_through_if_cached(file.descriptor.get());
  if (file.comm->group()->nodes().size() > 1) file.locks->go_by_messages();
  file.shared_pointer.on_restored();
}

void adapt_files_to_restore() {
  for (File* file : open_files()) adapt_to_restore(*file);
}

Errhandler& default_file_errhandler() {
  static auto& handler = *new Errhandler(MPI_ERRORS_RETURN);  // Never destroyed, like the engine.
  return handler;
}

Failure file_system_failure(int error, std::string_view path) {
  return {.code = class_of(error),
          .detail = fmt::format("{}: {}", path, std::generic_category().message(error))};
}

Result outcome(const File& file, const io::Outcome& of_access) {
  if (!of_access.status.ok() || of_access.error == 0) return outcome(*file.comm, of_access.status);
  Failure failure = file_system_failure(of_access.error, file.path);
  failure.comm = file.comm;
  return failure;
}

void file_create_errhandler(MPI_File_errhandler_function* file_errhandler_fn,
                            MPI_Errhandler& errhandler) {
  comm_create_errhandler(reinterpret_cast<MPI_Comm_errhandler_function*>(
                             not_null(file_errhandler_fn, "file_errhandler_fn")),
                         errhandler);
}

// Returning errors is the default for files, so choosing it does not show that a death is handled.
void file_set_errhandler(MPI_File file, MPI_Errhandler errhandler) {
  errhandler_of(file) = Errhandler(errhandler);
}

void file_get_errhandler(MPI_File file, MPI_Errhandler& errhandler) {
  errhandler = errhandler_of(file).new_reference();
}

Result file_call_errhandler(MPI_File /*fh*/, int errorcode) {
  return Failure{.code = errorcode, .raised_by_program = true};
}

void file_revoke(File& fh) { fh.comm->revoke(); }

void file_get_group(File& fh, MPI_Group& group) {
  group = add_group(fh.comm->group(), metadata(*fh.comm).session);
}

void file_get_amode(File& fh, int& amode) { amode = fh.amode; }

void see_others_writes(const File& file) {
  if (file.is_cached_here && (file.amode & MPI_MODE_RDONLY) == 0) {
    io::drop_client_cache(file.descriptor.get());
  }
}

io::Outcome current_size(const File& file) {
  if (file.is_cached_here) io::revalidate_size(file.descriptor.get());
  return io::size_of(file.descriptor.get());
}

void apply_hints(File& file, const Info& info) {
  io::Buffering& buffering = file.buffering;
  const auto is_wanted = info.get("collective_buffering");
  if (is_wanted == "true" && buffering.aggregators_max == 0) {
    buffering.aggregators_max = io::Buffering().aggregators_max;
  }
  read_number(info, "cb_buffer_size", buffering.window_size);
  read_number(info, "cb_nodes", buffering.aggregators_max);
  if (is_wanted == "false") buffering.aggregators_max = 0;
}

void file_set_info(File& fh, const Info& info) { apply_hints(fh, info); }

void file_get_info(File& fh, MPI_Info& info_used) {
  const std::int64_t node_count = fh.comm->collectives().local().node_count();
  Info info;
  info.set("collective_buffering", fh.buffering.aggregators_max > 0 ? "true" : "false");
  info.set("cb_buffer_size", std::to_string(fh.buffering.window_size));
  info.set("cb_nodes", std::to_string(std::min(node_count, fh.buffering.aggregators_max)));
  info_used = add_info(std::move(info));
}

}  // namespace tocsin::mpi
