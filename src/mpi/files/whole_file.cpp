// Opening, closing, resizing and syncing files.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <filesystem>
#include <random>

#include "messaging/groups/creation.hpp"
#include "messaging/groups/plain_collectives.hpp"
#include "messaging/io/client_cache.hpp"
#include "mpi/calls/files.hpp"
#include "mpi/errors/outcome.hpp"
#include "mpi/files/access.hpp"

namespace tocsin::mpi {
namespace {

namespace fs = std::filesystem;

int error_of(int result) { return result < 0 ? errno : 0; }

// Programs written for ROMIO may name the kind of file system before the path.
std::string path_of(std::string_view name) {
  for (const std::string_view prefix : {"ufs:", "nfs:", "lustre:", "gpfs:"}) {
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  }
  if (name.empty()) reject(MPI_ERR_BAD_FILE, "filename is empty");
  std::error_code ignored;
  return fs::absolute(name, ignored);
}

void check_mode(int amode) {
  const unsigned access = amode & (MPI_MODE_RDONLY | MPI_MODE_WRONLY | MPI_MODE_RDWR);
  if (!std::has_single_bit(access)) {
    reject(MPI_ERR_AMODE, "amode must have just one of MPI_MODE_RDONLY, _WRONLY and _RDWR");
  }
  if (access == MPI_MODE_RDONLY && (amode & (MPI_MODE_CREATE | MPI_MODE_EXCL)) != 0) {
    reject(MPI_ERR_AMODE, "amode has MPI_MODE_RDONLY, and so cannot create the file");
  }
  if (access == MPI_MODE_RDWR && (amode & MPI_MODE_SEQUENTIAL) != 0) {
    reject(MPI_ERR_AMODE, "amode has both MPI_MODE_RDWR and MPI_MODE_SEQUENTIAL");
  }
}

// Returns an errno value.
int open_here(File& file, bool may_create) {
  const auto has = [&](int mode) { return (file.amode & mode) != 0; };
  int flags = has(MPI_MODE_RDONLY) ? O_RDONLY : has(MPI_MODE_WRONLY) ? O_WRONLY : O_RDWR;
  if (may_create && has(MPI_MODE_CREATE)) {
    flags |= O_CREAT | (has(MPI_MODE_EXCL) ? O_EXCL : 0);
    file.has_unsynced_name = true;
  }
  file.is_cached_here = io::may_cache_old_bytes(file.path);
  if (file.is_cached_here && !has(MPI_MODE_RDONLY)) flags |= O_DSYNC;
  // This node may remember that the name was missing, which only a creation looks past.
  if (file.is_cached_here && has(MPI_MODE_CREATE)) flags |= O_CREAT;
  file.descriptor.reset(::open(file.path.c_str(), flags | O_CLOEXEC, 0666));
  if (!file.descriptor) return errno;
  if (file.is_cached_here) io::drop_client_cache(file.descriptor.get());
  return 0;
}

// What rank 0 tells the others, once it has opened the file.
struct Opening {
  int amode = 0;
  int error = 0;
  std::int64_t size = 0;
  std::uint64_t nonce = 0;  // Names the file of the shared pointer.
};

Result resize(File& file, MPI_Offset size, int (*call)(int descriptor, MPI_Offset size)) {
  if (size < 0) reject(MPI_ERR_ARG, "size is {}, but must not be negative", size);
  require_writable(file);
  // Waiting first keeps a slow rank's earlier write from undoing a truncation.
  io::Outcome result = io::share_error(*file.comm, 0);
  if (result.ok()) {
    see_others_writes(file);  // The C library may preallocate by writing what it takes for zeros.
    result =
        io::share_error(*file.comm, file.comm->rank() == 0 ? call(file.descriptor.get(), size) : 0);
  }
  return outcome(file, result);
}

}  // namespace

Result file_open(messaging::Communicator& comm, std::string_view filename, int amode,
                 const Info& info, MPI_File& fh) {
  fh = MPI_FILE_NULL;
  require_intra(comm, "comm");
  check_mode(amode);
  auto file = std::make_unique<File>(File{.path = path_of(filename), .amode = amode});
  messaging::Status status = create(comm, messaging::CreationSpec::duplicate(comm), file->comm);
  if (!status.ok()) return outcome(comm, status);

  Opening opening{.amode = amode};
  if (comm.rank() == 0) {
    opening.error = open_here(*file, true);
    opening.size = io::size_of(file->descriptor.get()).size;
    std::random_device random;
    opening.nonce = std::uniform_int_distribution<std::uint64_t>()(random);
  }
  status = broadcast_bytes(*file->comm, 0, std::as_writable_bytes(std::span(&opening, 1)));
  if (!status.ok()) return outcome(*file->comm, status);
  if (opening.error == 0 && comm.rank() != 0) opening.error = open_here(*file, false);
  constexpr int other_mode = INT32_MAX;  // Outranks every errno value.
  const io::Outcome opened =
      io::share_error(*file->comm, opening.amode == amode ? opening.error : other_mode);
  if (opened.error == other_mode) reject(MPI_ERR_NOT_SAME, "the ranks gave different amodes");
  if (!opened.ok()) return outcome(*file, opened);
  std::int64_t is_cached = file->is_cached_here ? 1 : 0;
  status = allreduce_maximum(*file->comm, is_cached);
  if (!status.ok()) return outcome(*file->comm, status);
  file->is_cached_anywhere = is_cached != 0;

  file->shared_pointer = io::SharedPointer(
      *file->comm,
      fs::path(file->path).replace_filename(fmt::format(".tocsin-pointer-{:016x}", opening.nonce)));
  file->individual_pointer = (amode & MPI_MODE_APPEND) != 0 ? opening.size : 0;
  file->shared_pointer.reset(file->individual_pointer);
  apply_hints(*file, info);
  fh = add_file(std::move(file));
  return {};
}

// The file is closed even if a member has died. Then every survivor removes the files that are to
// go, since rank 0 may be the dead one.
Result file_close(MPI_File& fh) {
  const std::unique_ptr<File> file = remove_file(fh);
  io::Outcome result = io::share_error(*file->comm, error_of(::close(file->descriptor.release())));
  const bool is_deleted = (file->amode & MPI_MODE_DELETE_ON_CLOSE) != 0;
  if (file->comm->rank() == 0 || !result.status.ok()) {
    file->shared_pointer.remove_file();
    if (is_deleted) ::unlink(file->path.c_str());
  }
  if (is_deleted && result.status.ok()) result.status = synchronize(*file->comm);
  return outcome(*file, result);
}

Result file_delete(std::string_view filename, const Info& /*info*/) {
  const std::string path = path_of(filename);
  if (::unlink(path.c_str()) < 0) return file_system_failure(errno, path);
  return {};
}

Result file_set_size(File& fh, MPI_Offset size) {
  return resize(fh, size, [](int file, MPI_Offset to) { return error_of(::ftruncate(file, to)); });
}

Result file_preallocate(File& fh, MPI_Offset size) {
  return resize(fh, size, [](int file, MPI_Offset to) {
    return to > 0 ? ::posix_fallocate(file, 0, to) : 0;
  });
}

Result file_get_size(File& fh, MPI_Offset& size) {
  see_others_writes(fh);
  const io::Outcome result = io::size_of(fh.descriptor.get());
  size = result.size;
  return outcome(fh, result);
}

// It waits for all ranks, because an aggregator may hold this rank's bytes.
Result file_sync(File& fh) {
  int error = (fh.amode & MPI_MODE_RDONLY) != 0 ? 0 : error_of(::fsync(fh.descriptor.get()));
  if (error == EINVAL) error = 0;  // A device, such as /dev/null.
  if (std::exchange(fh.has_unsynced_name, false)) {
    // Not every folder can be opened, nor can every file system sync one.
    const Descriptor folder(::open(fs::path(fh.path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    if (folder && ::fsync(folder.get()) < 0 && errno != EINVAL) error = std::max(error, errno);
  }
  const io::Outcome synced = io::share_error(*fh.comm, error);
  if (fh.is_cached_here) io::drop_client_cache(fh.descriptor.get());
  return outcome(fh, synced);
}

Result file_set_atomicity(File& fh, int flag) {
  fh.is_atomic = flag != 0;
  return outcome(fh, io::share_error(*fh.comm, 0));
}

void file_get_atomicity(File& fh, int& flag) { flag = fh.is_atomic; }

}  // namespace tocsin::mpi
