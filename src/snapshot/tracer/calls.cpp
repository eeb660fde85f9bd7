#include "snapshot/tracer/calls.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <climits>
#include <cstdio>
#include <set>
#include <vector>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/recording/claims.hpp"
#include "snapshot/files/recording/sources.hpp"
#include "snapshot/image/lookup_calls.hpp"
#include "snapshot/tracer/removal_rights.hpp"
#include "snapshot/tracer/tool_wrappers.hpp"

namespace tocsin::snapshot::files {
namespace {

using namespace change;
using Decoded = std::optional<Change>;
using Path = std::optional<std::string>;
using enum Tracee::LastLink;
using enum WatchedCall::When;

// Calls that are newer than the oldest headers that we build with.
constexpr long io_uring_setup = 425;
constexpr long fsopen = 430;
constexpr long memfd_secret = 447;
constexpr long fchmodat2 = 452;
constexpr long setxattrat = 463;
constexpr long removexattrat = 466;
constexpr int append_flag = 0x10;     // RWF_APPEND
constexpr int no_append_flag = 0x20;  // RWF_NOAPPEND

// The path in argument `index`.
Path path(const Tracee& t, std::size_t index, Tracee::LastLink last, int folder = AT_FDCWD) {
  const Path text = t.read_string(t.argument(index));
  return text ? t.resolve(folder, *text, last) : std::nullopt;
}

// A folder's descriptor in argument `index`, and a path in the next.
Path path_at(const Tracee& t, std::size_t index, Tracee::LastLink last) {
  return path(t, index + 1, last, t.integer(index));
}

// The same in the first two arguments, where no path means the descriptor itself.
Path file_at(const Tracee& t, int flags) {
  const Path text = t.argument(1) == 0 ? "" : t.read_string(t.argument(1));
  if (!text) return std::nullopt;
  if (text->empty()) return t.descriptor(t.integer(0));
  return t.resolve(t.integer(0), *text, (flags & AT_SYMLINK_NOFOLLOW) != 0 ? keep : follow);
}

Path descriptor(const Tracee& t) { return t.descriptor(t.integer(0)); }

template <typename Kind, typename... Rest>
Decoded make(const Path& file, Rest... rest) {
  if (!file) return std::nullopt;
  return Kind{*file, rest...};
}

Decoded set_mode(const Tracee& t, const Path& file, int mode_index) {
  return make<SetAttributes>(file, static_cast<mode_t>(t.integer(mode_index)));
}

Decoded set_owner(const Tracee& t, const Path& file, int owner_index) {
  return make<SetAttributes>(file, std::nullopt, static_cast<uid_t>(t.integer(owner_index)),
                             static_cast<gid_t>(t.integer(owner_index + 1)));
}

// Without an offset, the write goes to the descriptor's own.
Write write_to(const Tracee& t, int file, std::uint64_t size, Source source,
               std::optional<std::uint64_t> offset = {}, int flags = 0) {
  const auto find_offset = [=] {
    const Tracee::Position position = t.position_of(file);
    const bool appends = (flags & append_flag) != 0 ||
                         ((position.flags & O_APPEND) != 0 && (flags & no_append_flag) == 0);
    return appends ? to_the_end : offset.value_or(position.offset);
  };
  return Write{t.descriptor(file),    find_offset,       size,
               Write::Effect::copies, std::move(source), !offset};
}

Decoded write_buffer(const Tracee& t, std::optional<std::uint64_t> offset = {}) {
  const iovec buffer{reinterpret_cast<void*>(t.argument(1)), t.argument(2)};
  return write_to(t, t.integer(0), buffer.iov_len, source_in_memory(t, {buffer}), offset);
}

Decoded write_pieces(const Tracee& t, std::optional<std::uint64_t> offset = {}, int flags = 0) {
  if (t.argument(2) > IOV_MAX) return std::nullopt;
  std::vector<iovec> pieces(t.argument(2));
  if (!t.read(t.argument(1), std::as_writable_bytes(std::span(pieces)))) return std::nullopt;
  std::uint64_t size = 0;
  for (const iovec& piece : pieces) size += std::min<std::uint64_t>(piece.iov_len, INT_MAX);
  return write_to(t, t.integer(0), size, source_in_memory(t, std::move(pieces)),
                  offset == UINT64_MAX ? std::nullopt : offset, flags);
}

Decoded transfer_to(const Tracee& t, int file, std::uint64_t size, Source source,
                    std::optional<std::uint64_t> offset = {}) {
  Write write = write_to(t, file, size, std::move(source), offset);
  write.is_transfer = true;
  return write;
}

// splice and copy_file_range.
Decoded copy(const Tracee& t) {
  return transfer_to(t, t.integer(2), t.argument(4), source_in_file(t, t.integer(0), t.argument(1)),
                     t.argument(3) == 0 ? std::nullopt : t.read<std::uint64_t>(t.argument(3)));
}

Decoded allocate(const Tracee& t) {
  const int mode = t.integer(1);
  const bool keeps_bytes = (mode & ~FALLOC_FL_KEEP_SIZE) == 0;
  const bool shifts = (mode & (FALLOC_FL_COLLAPSE_RANGE | FALLOC_FL_INSERT_RANGE)) != 0;
  const std::uint64_t offset = keeps_bytes ? to_the_end : t.argument(2);
  if (shifts)
    return Write{*descriptor(t), [=] { return offset; }, to_the_end, Write::Effect::shifts};
  return Write{*descriptor(t), [=] { return offset; }, t.argument(3),
               keeps_bytes ? Write::Effect::none : Write::Effect::zeroes};
}

// A mapping that is read-only counts too, since mprotect can change that.
Decoded map(const Tracee& t) {
  if ((t.integer(3) & MAP_SHARED) == 0) return std::nullopt;  // Trapped for an inherited file.
  if ((t.position_of(t.integer(4)).flags & O_ACCMODE) != O_RDWR) return std::nullopt;
  return Map{t.descriptor(t.integer(4)), (t.integer(2) & PROT_WRITE) != 0};
}

Decoded unprotect(const Tracee& t) {
  return Unprotect{[=] { return t.has_shared_mapping(t.argument(0), t.argument(1)); }};
}

Decoded lock_whole(const Tracee& t) {
  if ((t.integer(1) & (LOCK_EX | LOCK_SH)) == 0) return std::nullopt;
  return make<Lock>(descriptor(t), (t.integer(1) & LOCK_EX) == 0);
}

Decoded lock_part(const Tracee& t) {
  const auto lock = t.read<struct flock>(t.argument(2));
  if (!lock || lock->l_type == F_UNLCK) return std::nullopt;
  return make<Lock>(descriptor(t), lock->l_type == F_RDLCK);
}

Decoded open(const Tracee& t, int folder, std::size_t index, int flags) {
  if ((flags & (O_PATH | O_DIRECTORY)) != 0) return std::nullopt;  // Includes O_TMPFILE.
  if ((flags & O_CREAT) == 0) flags &= ~O_EXCL;
  const bool follows = (flags & (O_NOFOLLOW | O_EXCL)) == 0;
  try {
    const Path file = path(t, index, follows ? follow : keep, folder);
    if (file) check_opened_library(*file);
    const auto as_given = [t, folder, index, given = Path()]() mutable {
      return given ? *given : given.emplace(t.path_as_given(folder, index));
    };
    return make<Open>(file, flags, as_given);
  } catch (const LookupError&) {
    if ((flags & (O_CREAT | O_TRUNC)) != 0) throw;
    return std::nullopt;
  }
}

Decoded open_with_options(const Tracee& t) {
  constexpr std::uint64_t in_root = 0x10;  // RESOLVE_IN_ROOT
  const auto options = t.read<std::array<std::uint64_t, 3>>(t.argument(2));
  if (!options) return std::nullopt;
  const auto [flags, mode, resolution] = *options;
  if ((resolution & in_root) != 0 && (flags & (O_CREAT | O_TRUNC)) != 0) {
    throw Error("it is creating a file by openat2 with RESOLVE_IN_ROOT");
  }
  return open(t, t.integer(0), 1, static_cast<int>(flags));
}

bool ends_with_slash(const Tracee& t, std::size_t index) {
  return t.read_string(t.argument(index)).value_or("").ends_with('/');
}

Decoded remove(const Tracee& t, bool at, int flags) {
  const Path file = at ? path_at(t, 0, keep) : path(t, 0, keep);
  if (file) check_may_unlink(t, *file);
  return make<Remove>(file, flags == AT_REMOVEDIR, flags == 0 && !ends_with_slash(t, at ? 1 : 0));
}

// With `at`, each of the two paths comes after a folder's descriptor.
Decoded rename(const Tracee& t, bool at, int flags = 0) {
  const Path from = at ? path_at(t, 0, keep) : path(t, 0, keep);
  if (!from) return std::nullopt;
  const Path to = at ? path_at(t, 2, keep) : path(t, 1, keep);
  if (!to) return std::nullopt;
  check_on_one_mount(t, *from, *to);
  if (flags == 0) check_may_rename_over(t, *from, *to);
  return Rename{*from, *to, (flags & RENAME_EXCHANGE) != 0, flags != RENAME_NOREPLACE,
                flags == 0 && !ends_with_slash(t, at ? 1 : 0) && !ends_with_slash(t, at ? 3 : 1)};
}

Decoded link(const Tracee& t, bool at) {
  const bool follows = at && (t.integer(4) & AT_SYMLINK_FOLLOW) != 0;
  const Path source = at ? file_at(t, follows ? 0 : AT_SYMLINK_NOFOLLOW) : path(t, 0, keep);
  if (!source) return std::nullopt;
  try {
    return make<Create>(at ? path_at(t, 2, keep) : path(t, 1, keep), EEXIST, *source);
  } catch (const LookupError&) {
    check_link_source(*source);
    throw;
  }
}

Decoded set_extended_attribute(const Tracee& t, const Path& file, std::size_t name_index = 1) {
  const std::optional<std::string> name = t.read_string(t.argument(name_index));
  return name ? make<SetExtendedAttribute>(file, *name) : std::nullopt;
}

// Any other request clones a file into this one.
Decoded control(const Tracee& t) {
  if (static_cast<std::uint32_t>(t.argument(1)) == FS_IOC_SETFLAGS)
    return make<SetExtendedAttribute>(descriptor(t), std::string(flags_attribute));
  return make<Truncate>(descriptor(t), 0UL, true);
}

// A local socket's address is a new file.
Decoded bind(const Tracee& t) {
  sockaddr_un address{};
  const auto bytes = std::as_writable_bytes(std::span(&address, 1));
  if (t.argument(2) > bytes.size() || !t.read(t.argument(1), bytes.first(t.argument(2))) ||
      address.sun_family != AF_UNIX) {
    return std::nullopt;
  }
  const std::string_view name(address.sun_path, sizeof address.sun_path);
  return make<Create>(t.resolve(AT_FDCWD, std::string(name.substr(0, name.find('\0'))), keep),
                      EADDRINUSE);
}

Decoded submit(const Tracee& t) {
  for (std::uint64_t index = 0; index < t.argument(1); ++index) {
    const auto address = t.read<std::uint64_t>(t.argument(2) + index * sizeof(std::uint64_t));
    const std::optional<iocb> block = address ? t.read<iocb>(*address) : std::nullopt;
    if (!block) break;
    if (block->aio_lio_opcode == IOCB_CMD_PWRITE || block->aio_lio_opcode == IOCB_CMD_PWRITEV) {
      throw Error("it writes by the kernel's asynchronous I/O (io_submit)");
    }
  }
  return std::nullopt;
}

// The tracer's look at a path there would wait for the server, whose answer waits for the tracer.
Decoded refuse_fuse(const Tracee& t, std::size_t type_index) {
  if (t.read_string(t.argument(type_index)).value_or("").starts_with("fuse")) {
    throw Error(
        "it is mounting a FUSE file system\n"
        "  Mount that before the job, or start mpiexec inside the container.");
  }
  return std::nullopt;
}

// For a facility that no checkpoint can hold, and that many kernels lack or forbid. Programs that
// ask for one can usually do without.
Decoded withhold(std::string_view facility, bool is_news = true) {
  static std::set<std::string_view> withheld;
  if (is_news && withheld.insert(facility).second) {
    fmt::print(stderr,
               "tocsin: --protect cannot save {}, so the program is told that this kernel has none "
               "(ENOSYS)\n",
               facility);
  }
  throw LookupError(facility, ENOSYS);
}

// Those of another process are a tool's, which ends the job or is soon gone.
Decoded open_counter(const Tracee& t) {
  check_perf_event_open(t);
  const pid_t target = t.integer(1);
  return target == 0 || t.is_thread_of(target) ? withhold("performance counters") : Decoded();
}

Decoded refuse_semaphore(const Tracee&) {
  throw Error("it uses a System V semaphore, which no checkpoint holds; use MPI instead");
}

Decoded refuse_queue(const Tracee&) {
  throw Error("it uses a System V message queue, which no checkpoint holds; use MPI instead");
}

Decoded refuse_setting_semaphore(const Tracee& t) {
  return t.integer(2) == SETVAL || t.integer(2) == SETALL ? refuse_semaphore(t) : Decoded();
}

// A process may use a segment of its own making that has no key, as UCX does when it is loaded.
// After a rollback it has another pid, so it cannot come back to one that holds changes from after
// the checkpoint. And one with a key may be read, since the job cannot have written to that.
Decoded refuse_foreign_segment(const Tracee& t) {
  shmid_ds segment{};
  const bool only_reads = (t.integer(2) & SHM_RDONLY) != 0;
  if (only_reads && t.integer(0) < 0) return {};
  if (::shmctl(t.integer(0), IPC_STAT, &segment) == 0 &&
      (segment.shm_perm.__key == IPC_PRIVATE ? t.is_thread_of(segment.shm_cpid) : only_reads))
    return {};
  throw Error("it uses System V shared memory, which no checkpoint holds; use MPI instead");
}

Decoded refuse_posix_queue(const Tracee&) {
  throw Error("it uses a POSIX message queue, which no checkpoint holds; use MPI instead");
}

#define DECODE(expression) [](const Tracee& t) -> Decoded { return expression; }

// The most frequent come first, since older kernels run the filter from the top for every call.
constexpr auto calls = std::to_array<WatchedCall>({
    {SYS_write, DECODE(write_buffer(t)), unless_marked},
    {SYS_mmap, map, mapping_is_shared},
    {SYS_mprotect, unprotect, makes_writable},
    {SYS_pwrite64, DECODE(write_buffer(t, t.argument(3))), unless_marked},
    {SYS_writev, DECODE(write_pieces(t)), unless_marked},
    {SYS_pwritev, DECODE(write_pieces(t, t.argument(3))), unless_marked},
    {SYS_pwritev2, DECODE(write_pieces(t, t.argument(3), t.integer(5))), unless_covered_pipe},
    {SYS_sendfile, DECODE(transfer_to(t, t.integer(0), t.argument(3),
                                      source_in_file(t, t.integer(1), t.argument(2))))},
    {SYS_splice, copy},
    {SYS_copy_file_range, copy},
    {SYS_fallocate, allocate},
    {SYS_ioctl, control, changes_file},
    {SYS_pkey_mprotect, unprotect, makes_writable},
    {SYS_flock, lock_whole},
    {SYS_fcntl, lock_part, lock_is_set},
    {SYS_fsync, DECODE(make<SyncFile>(descriptor(t)))},
    {SYS_fdatasync, DECODE(make<SyncFile>(descriptor(t)))},
    {SYS_ftruncate, DECODE(make<Truncate>(descriptor(t), t.argument(1))), unless_marked},
    {SYS_truncate, DECODE(make<Truncate>(path(t, 0, follow), t.argument(1)))},

    {SYS_openat, DECODE(open(t, t.integer(0), 1, t.integer(2)))},
    {SYS_open, DECODE(open(t, AT_FDCWD, 0, t.integer(1))), unless_marked},
    {SYS_creat, DECODE(open(t, AT_FDCWD, 0, O_WRONLY | O_CREAT | O_TRUNC))},
    {image::openat2_number, open_with_options},
    {SYS_mkdir, DECODE(make<Create>(path(t, 0, keep), EEXIST, "", mode_t(t.integer(1))))},
    {SYS_mkdirat, DECODE(make<Create>(path_at(t, 0, keep), EEXIST, "", mode_t(t.integer(2))))},
    {SYS_mknod, DECODE(make<Create>(path(t, 0, keep)))},
    {SYS_mknodat, DECODE(make<Create>(path_at(t, 0, keep)))},
    {SYS_symlink, DECODE(make<Create>(path(t, 1, keep)))},
    {SYS_symlinkat, DECODE(make<Create>(path_at(t, 1, keep)))},
    {SYS_link, DECODE(link(t, false))},
    {SYS_linkat, DECODE(link(t, true))},
    {SYS_bind, bind},
    {SYS_unlink, DECODE(remove(t, false, 0))},
    {SYS_unlinkat, DECODE(remove(t, true, t.integer(2)))},
    {SYS_rmdir, DECODE(remove(t, false, AT_REMOVEDIR))},
    {SYS_rename, DECODE(rename(t, false))},
    {SYS_renameat, DECODE(rename(t, true))},
    {SYS_renameat2, DECODE(rename(t, true, t.integer(4)))},

    {SYS_chmod, DECODE(set_mode(t, path(t, 0, follow), 1))},
    {SYS_fchmod, DECODE(set_mode(t, descriptor(t), 1))},
    {SYS_fchmodat, DECODE(set_mode(t, file_at(t, 0), 2))},
    {fchmodat2, DECODE(set_mode(t, file_at(t, t.integer(3)), 2))},
    {SYS_chown, DECODE(set_owner(t, path(t, 0, follow), 1))},
    {SYS_lchown, DECODE(set_owner(t, path(t, 0, keep), 1))},
    {SYS_fchown, DECODE(set_owner(t, descriptor(t), 1))},
    {SYS_fchownat, DECODE(set_owner(t, file_at(t, t.integer(4)), 2))},
    {SYS_utime, DECODE(make<SetTimes>(path(t, 0, follow)))},
    {SYS_utimes, DECODE(make<SetTimes>(path(t, 0, follow)))},
    {SYS_futimesat, DECODE(make<SetTimes>(file_at(t, 0)))},
    {SYS_utimensat, DECODE(make<SetTimes>(file_at(t, t.integer(3))))},
    {SYS_setxattr, DECODE(set_extended_attribute(t, path(t, 0, follow)))},
    {SYS_lsetxattr, DECODE(set_extended_attribute(t, path(t, 0, keep)))},
    {SYS_fsetxattr, DECODE(set_extended_attribute(t, descriptor(t)))},
    {setxattrat, DECODE(set_extended_attribute(t, file_at(t, t.integer(2)), 3))},
    {SYS_removexattr, DECODE(set_extended_attribute(t, path(t, 0, follow)))},
    {SYS_lremovexattr, DECODE(set_extended_attribute(t, path(t, 0, keep)))},
    {SYS_fremovexattr, DECODE(set_extended_attribute(t, descriptor(t)))},
    {removexattrat, DECODE(set_extended_attribute(t, file_at(t, t.integer(2)), 3))},

    {SYS_getdents64, [](const Tracee&) { return Decoded(); }, unless_marked},  // See listings.hpp.
    {SYS_mount, DECODE(refuse_fuse(t, 2))},
    {fsopen, DECODE(refuse_fuse(t, 0))},
    {SYS_ptrace, DECODE((check_ptrace(t), std::nullopt))},
    {SYS_perf_event_open, open_counter},
    {SYS_io_submit, submit},
    {io_uring_setup, [](const Tracee&) { return withhold("io_uring"); }},
    {memfd_secret, [](const Tracee&) { return withhold("memfd_secret"); }},
    // libfabric asks for it in ordinary jobs, and most kernels refuse it to an ordinary user.
    {SYS_userfaultfd, [](const Tracee&) { return withhold("userfaultfd", false); }, unless_marked},
    // These have no descriptor or mapping by which a checkpoint would notice them, or not for long.
    {SYS_shmat, refuse_foreign_segment},
    {SYS_mq_open, refuse_posix_queue},
    {SYS_semctl, refuse_setting_semaphore},
    {SYS_semop, refuse_semaphore},
    {SYS_semtimedop, refuse_semaphore},
    {SYS_msgsnd, refuse_queue},
    {SYS_msgrcv, refuse_queue},
});

#undef DECODE

}  // namespace

std::span<const WatchedCall> watched_calls() { return calls; }

}  // namespace tocsin::snapshot::files
