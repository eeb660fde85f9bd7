// Opening, closing, resizing and syncing files.
#include <fcntl.h>
#include <sys/stat.h>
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
#include "mpi/environment/process.hpp"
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
  if (file.is_cached_here) io::revalidate_names(file.path);
  if (file.is_cached_here) flags |= O_DSYNC;
  // This node may remember that the name was missing, which only a creation looks past.
  if (file.is_cached_here && has(MPI_MODE_CREATE)) flags |= O_CREAT;
  file.descriptor.reset(::open(file.path.c_str(), flags | O_CLOEXEC, 0666));
  if (!file.descriptor) return errno;
  if (file.is_cached_here) io::drop_client_cache(file.descriptor.get());
  return 0;
}

// Collective. The file system may be mounted differently on each node. `is_restored` says whether
// this process was restored since it opened the file, and on return whether any was.
// `doubts_folder` likewise.
messaging::Status examine_file_system(File& file, std::uint64_t deaths, bool& is_restored,
                                      bool& doubts_folder) {
  constexpr std::int64_t cached = 1;
  constexpr std::int64_t locks_are_local = 2;
  constexpr std::int64_t restored = 4;
  constexpr std::int64_t doubting = 8;
  const bool spans_nodes = file.comm->group()->nodes().size() > 1;
  std::int64_t traits = file.is_cached_here ? cached : 0;
  if (spans_nodes && io::may_keep_locks_local(file.descriptor.get())) traits |= locks_are_local;
  if (is_restored) traits |= restored;
  if (doubts_folder && file.comm->size() > 1) traits |= doubting;
  const messaging::Status status = allreduce_bits(*file.comm, traits);
  if (!status.ok()) return status;
  // A restore may move ranks to hosts that cache it, and this cannot change within a collective.
  const bool may_move = file.comm->engine().agent_client().startup_info().is_protected;
  file.is_cached_anywhere = (traits & cached) != 0 || (may_move && spans_nodes);
  file.locks = std::make_unique<io::Locks>(*file.comm, (traits & locks_are_local) != 0, deaths);
  is_restored = (traits & restored) != 0;
  doubts_folder = (traits & doubting) != 0;
  return status;
}

// The name beside which the shared pointer is kept. A link may lie in a folder that only one node
// has, so it is followed, unless it leads to a device or to a folder that we may not write to.
std::string home_of_pointer(const std::string& path) {
  std::error_code error;
  if (!fs::is_symlink(path, error) || !fs::is_regular_file(path, error)) return path;
  const fs::path target = fs::canonical(path, error);
  return !error && ::access(target.parent_path().c_str(), W_OK) == 0 ? target.string() : path;
}

// A shared file may be linked or mounted into a folder that each node has for itself.
bool is_foreign_to_folder(const File& file, const fs::path& name) {
  struct stat data {};
  struct stat folder {};
  return ::fstat(file.descriptor.get(), &data) == 0 && S_ISREG(data.st_mode) &&
         ::stat(name.parent_path().c_str(), &folder) == 0 && folder.st_dev != data.st_dev;
}

// Collective. The ranks may know the file by names in different folders, so rank 0's counts
// wherever it leads to the same file. `doubts_folder` is set if the folder may not be rank 0's.
messaging::Status agree_on_home_of_pointer(File& file, std::string& home, bool& doubts_folder) {
  const std::string own = home_of_pointer(file.path);
  home = own;
  const messaging::Status status = broadcast_value(*file.comm, 0, home);
  std::error_code ignored;
  const bool is_elsewhere = home != own && !fs::equivalent(home, own, ignored);
  if (is_elsewhere) home = own;
  doubts_folder = is_elsewhere || fs::is_symlink(home, ignored) || is_foreign_to_folder(file, home);
  return status;
}

// Collective. A restored rank cannot tell the pointer's folder from a new one of the same name,
// since inode numbers may differ between hosts. So in a protected job the pointer's file exists
// from the start, and a rank that does not find it fails instead of counting from 0 again. The file
// also shows whether the ranks share its folder.
messaging::Status create_pointer_if_needed(File& file, bool doubts_folder) {
  messaging::Communicator& comm = *file.comm;
  const bool is_protected = comm.engine().agent_client().startup_info().is_protected;
  if (comm.size() == 1 || (!is_protected && !doubts_folder)) return {};
  const io::Outcome created =
      io::share_error(comm, comm.rank() == 0 ? file.shared_pointer.create_file() : 0);
  file.shared_pointer.note_creation(created.error);
  return created.ok() && doubts_folder ? file.shared_pointer.check_sharing(comm) : created.status;
}

// What rank 0 tells the others, once it has opened the file.
struct Opening {
  int amode = 0;
  int error = 0;
  std::int64_t size = 0;
  std::uint64_t nonce = 0;  // Names the file of the shared pointer.
  std::uint64_t deaths = 0;
  std::uint64_t inode = 0;  // See `inode_on_server`.
};

// For the other ranks. A folder's time is too coarse to show every rename, so this node may still
// have found an older file. Returns an errno value.
int open_as_rank_0_has(File& file, const Opening& opening) {
  if (const int error = open_here(file, false); error != 0 || opening.inode == 0) return error;
  const std::uint64_t inode = io::inode_on_server(file.descriptor.get());
  return inode == 0 || inode == opening.inode ? 0 : ESTALE;
}

bool still_has_its_name(const File& file) {
  if (file.is_cached_here) io::revalidate_names(file.path);
  std::error_code is_gone;
  return fs::equivalent(file.path, fmt::format("/proc/thread-self/fd/{}", file.descriptor.get()),
                        is_gone);
}

// The ranks then wait for each other, so that a slow one's earlier write cannot undo a truncation.
io::Outcome begin_resizing(File& file, MPI_Offset size) {
  if (size < 0) reject(MPI_ERR_ARG, "size is {}, but must not be negative", size);
  require_writable(file);
  return io::share_error(*file.comm, 0);
}

// `Outcome::size` is the greatest size that any rank finds, which a writer's own node never
// understates.
io::Outcome size_at_any_rank(File& file) {
  io::Outcome size = current_size(file);
  size.status = allreduce_maximum(*file.comm, size.size);
  if (!size.status.ok()) return size;
  const io::Outcome all = io::share_error(*file.comm, size.error);
  return {size.size, all.error, all.status};
}

// Where the file system cannot allocate, the C library writes a zero in each block that seems to be
// empty. It may do that only from `first_writable` on. Returns an errno value.
int allocate(int file, MPI_Offset size, MPI_Offset first_writable) {
  if (size == 0 || ::fallocate(file, 0, 0, size) == 0) return 0;
  if (errno != EOPNOTSUPP) return errno;
  return size > first_writable ? ::posix_fallocate(file, first_writable, size - first_writable) : 0;
}

// Returns an errno value.
int sync_here(File& file) {
  int error = (file.amode & MPI_MODE_RDONLY) != 0 ? 0 : error_of(::fsync(file.descriptor.get()));
  if (error == EINVAL) error = 0;  // A device, such as /dev/null.
  if (std::exchange(file.has_unsynced_name, false)) {
    // Not every folder can be opened, nor can every file system sync one.
    const Descriptor folder(
        ::open(fs::path(file.path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    if (folder && ::fsync(folder.get()) < 0 && errno != EINVAL) error = std::max(error, errno);
  }
  return error;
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

  const std::uint64_t restores = comm.engine().restore_count();
  Opening opening{.amode = amode};
  if (comm.rank() == 0) {
    opening.error = open_here(*file, true);
    opening.size = io::size_of(file->descriptor.get()).size;
    opening.inode = io::inode_on_server(file->descriptor.get());
    opening.deaths = comm.engine().agent_client().board().failures().size();
    std::random_device random;
    opening.nonce = std::uniform_int_distribution<std::uint64_t>()(random);
  }
  status = broadcast_bytes(*file->comm, 0, std::as_writable_bytes(std::span(&opening, 1)));
  if (!status.ok()) return outcome(*file->comm, status);
  if (opening.error == 0 && comm.rank() != 0) opening.error = open_as_rank_0_has(*file, opening);
  constexpr int other_mode = INT32_MAX;  // Outranks every errno value.
  const io::Outcome opened =
      io::share_error(*file->comm, opening.amode == amode ? opening.error : other_mode);
  if (opened.error == other_mode) reject(MPI_ERR_NOT_SAME, "the ranks gave different amodes");
  if (!opened.ok()) return outcome(*file, opened);
  std::string home;
  bool doubts_folder = false;
  status = agree_on_home_of_pointer(*file, home, doubts_folder);
  bool is_restored = comm.engine().restore_count() != restores;
  if (status.ok()) status = examine_file_system(*file, opening.deaths, is_restored, doubts_folder);
  if (!status.ok()) return outcome(*file->comm, status);

  file->shared_pointer = io::SharedPointer(file->comm->engine().agent_client(), *file->locks,
                                           file->descriptor.get(), home, opening.nonce);
  status = create_pointer_if_needed(*file, doubts_folder);
  if (!status.ok()) return outcome(*file->comm, status);
  file->individual_pointer = (amode & MPI_MODE_APPEND) != 0 ? opening.size : 0;
  file->shared_pointer.reset(file->individual_pointer);
  apply_hints(*file, info);
  // Nothing waits from here on, so a later restore finds the file among the open ones.
  if (is_restored || comm.engine().restore_count() != restores) adapt_to_restore(*file);
  fh = add_file(std::move(file), metadata(comm).session);
  return {};
}

// The file is synced and closed even if a member has died. Then every survivor removes it, if it
// is to go, since rank 0 may be the dead one. A faster survivor may have made a new file of that
// name by then.
Result file_close(MPI_File& fh) {
  const std::unique_ptr<File> file = remove_file(fh);
  const bool is_deleted = (file->amode & MPI_MODE_DELETE_ON_CLOSE) != 0;
  const int sync_error = is_deleted ? 0 : sync_here(*file);
  file->shared_pointer.follow_folder();
  const bool may_unlink = is_deleted && still_has_its_name(*file);
  const int close_error = error_of(::close(file->descriptor.release()));
  io::Outcome result = io::share_error(*file->comm, std::max(sync_error, close_error));
  note_closed_by_all(*file);
  file->comm->engine().agent_client().await_lease();
  const bool removes = file->comm->rank() == 0 || !result.status.ok();
  if (result.status.ok()) {
    file->shared_pointer.close(removes);
  } else {
    file->shared_pointer.abandon(*file->comm);
  }
  if (removes && may_unlink) ::unlink(file->path.c_str());
  if (is_deleted && result.status.ok()) result.status = synchronize(*file->comm);
  return outcome(*file, result);
}

Result file_delete(std::string_view filename, const Info& /*info*/) {
  const std::string path = path_of(filename);
  if (io::may_cache_old_bytes(path)) io::revalidate_names(path);
  engine().agent_client().await_lease();
  if (::unlink(path.c_str()) < 0) return file_system_failure(errno, path);
  return {};
}

Result file_set_size(File& fh, MPI_Offset size) {
  const io::Outcome begun = begin_resizing(fh, size);
  if (!begun.ok()) return outcome(fh, begun);
  see_others_writes(fh);
  fh.comm->engine().agent_client().await_lease();
  const int error = fh.comm->rank() == 0 ? error_of(::ftruncate(fh.descriptor.get(), size)) : 0;
  return outcome(fh, io::share_error(*fh.comm, error));
}

// A node that caches the file may take another's data for a hole, or for the end.
Result file_preallocate(File& fh, MPI_Offset size) {
  io::Outcome kept = begin_resizing(fh, size);
  if (kept.ok() && fh.is_cached_anywhere) kept = size_at_any_rank(fh);
  if (!kept.ok()) return outcome(fh, kept);
  fh.comm->engine().agent_client().await_lease();
  const int error = fh.comm->rank() == 0 ? allocate(fh.descriptor.get(), size, kept.size) : 0;
  return outcome(fh, io::share_error(*fh.comm, error));
}

Result file_get_size(File& fh, MPI_Offset& size) {
  const io::Outcome result = current_size(fh);
  size = result.size;
  return outcome(fh, result);
}

// It waits for all ranks, because an aggregator may hold this rank's bytes.
Result file_sync(File& fh) {
  const io::Outcome synced = io::share_error(*fh.comm, sync_here(fh));
  if (fh.is_cached_here) io::drop_client_cache(fh.descriptor.get());
  fh.read_ahead = {};
  return outcome(fh, synced);
}

// The kernel frees a dead writer's fcntl lock before anybody has heard of the death, and the next
// reader would succeed with half of its write. In a protected job the rollback makes up for that.
Result file_set_atomicity(File& fh, int flag) {
  fh.is_atomic = flag != 0;
  const bool is_protected = fh.comm->engine().agent_client().startup_info().is_protected;
  if (fh.is_atomic && fh.comm->size() > 1 && !is_protected) fh.locks->guard_data_against_deaths();
  return outcome(fh, io::share_error(*fh.comm, 0));
}

void file_get_atomicity(File& fh, int& flag) { flag = fh.is_atomic; }

}  // namespace tocsin::mpi
