#include "snapshot/tracer/filter.hpp"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <vector>

#include "base/unwatched.hpp"
#include "snapshot/files/listed_folders.hpp"
#include "snapshot/image/call_timeout.hpp"
#include "snapshot/image/hidden_links.hpp"
#include "snapshot/image/long_reads.hpp"
#include "snapshot/image/lookup_calls.hpp"
#include "snapshot/image/mapping_origins.hpp"
#include "snapshot/image/offset_use.hpp"
#include "snapshot/image/write_lane.hpp"
#include "snapshot/tracer/calls.hpp"
#include "snapshot/tracer/change_times.hpp"
#include "snapshot/tracer/families/families.hpp"
#include "snapshot/tracer/families/sent_signals.hpp"
#include "snapshot/tracer/families/signal_descriptors.hpp"
#include "snapshot/tracer/families/unsaved_state.hpp"
#include "snapshot/tracer/writer_syncs.hpp"

namespace tocsin::snapshot::files {
namespace {

using Code = std::vector<sock_filter>;

constexpr sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
constexpr sock_filter trap = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE);

constexpr sock_filter load(std::uint32_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset);
}

// The lower half of it.
constexpr sock_filter load_argument(std::uint32_t index) {
  return load(offsetof(seccomp_data, args) + index * sizeof(std::uint64_t));
}

// Skips one of the two numbers of instructions.
constexpr sock_filter if_equal(std::uint32_t value, std::uint8_t then, std::uint8_t otherwise) {
  return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, then, otherwise);
}

Code verdict(WatchedCall::When when) {
  switch (when) {
    case WatchedCall::When::unless_marked:
      return {load_argument(5),
              if_equal(unwatched_mark, 0, 5),
              load_argument(4),
              BPF_STMT(BPF_MISC | BPF_TAX, 0),
              load_argument(0),
              BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_X, 0, 0, 1),
              allow,
              trap};
    case WatchedCall::When::unless_covered_pipe:
      return {load_argument(4),
              if_equal(unwatched_mark, 0, 3),
              load_argument(5),
              if_equal(image::WriteLane::pipe_flags, 0, 1),
              allow,
              trap};
    case WatchedCall::When::mapping_is_shared:
      return {load_argument(3),
              BPF_STMT(BPF_ALU | BPF_AND | BPF_K, unwatched_mapping_flags),
              if_equal(unwatched_mapping_flags, 0, 1),
              allow,
              load_argument(3),
              BPF_STMT(BPF_ALU | BPF_AND | BPF_K, image::probe_mapping_flags),
              if_equal(image::probe_mapping_flags, 0, 1),
              allow,
              load_argument(3),
              BPF_STMT(BPF_ALU | BPF_AND | BPF_K, MAP_SHARED | MAP_ANONYMOUS),
              if_equal(MAP_SHARED, 1, 0),
              allow,
              trap};
    case WatchedCall::When::makes_writable:
      return {load_argument(2), BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, PROT_WRITE, 1, 0), allow,
              trap};
    case WatchedCall::When::changes_file:
      return {load_argument(1),
              if_equal(FS_IOC_SETFLAGS, 3, 0),
              if_equal(FICLONE, 2, 0),
              if_equal(FICLONERANGE, 1, 0),
              allow,
              trap};
    case WatchedCall::When::lock_is_set:
      return {load_argument(1),
              if_equal(F_NOTIFY, 5, 0),  // See families/unsaved_state.hpp.
              if_equal(F_SETLK, 4, 0),
              if_equal(F_SETLKW, 3, 0),
              if_equal(F_OFD_SETLK, 2, 0),
              if_equal(F_OFD_SETLKW, 1, 0),
              allow,
              trap};
    case WatchedCall::When::always:
      break;
  }
  return {trap};
}

}  // namespace

Code seccomp_filter(const Settings& settings, ExtraTraps extra) {
  Code code{load(offsetof(seccomp_data, arch)), if_equal(AUDIT_ARCH_X86_64, 0, 2),
            load(offsetof(seccomp_data, nr)),
            BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, __X32_SYSCALL_BIT, 0, 1),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE | foreign_call)};
  if (const Code traps = image::descriptor_traps(settings.inherited); !traps.empty()) {
    code.insert(code.end(), traps.begin(), traps.end());
    code.push_back(load(offsetof(seccomp_data, nr)));
  }
  for (const WatchedCall& call : watched_calls()) {
    const Code body = verdict(call.when);
    code.push_back(if_equal(call.number, 0, body.size()));
    code.insert(code.end(), body.begin(), body.end());
  }
  for (const long number : std::to_array<long>({SYS_uname, SYS_socketpair, SYS_timer_create,
                                                SYS_rt_sigtimedwait, image::epoll_pwait2_number})) {
    code.insert(code.end(), {if_equal(number, 0, 1), trap});
  }
  // The `statx` of a covered write (image/covered_writes.cpp). It has no argument to spare for
  // repeating the descriptor, so its rare flags go with the mark instead.
  code.insert(code.end(),
              {if_equal(SYS_statx, 0, 6), load_argument(5), if_equal(unwatched_mark, 0, 3),
               load_argument(2), if_equal(AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, 1), allow,
               load(offsetof(seccomp_data, nr))});
  for (const image::LookupCall& call : image::lookup_calls) {
    if (extra.lookups && !call.opens) code.insert(code.end(), {if_equal(call.number, 0, 1), trap});
  }
  if (extra.status || extra.lookups) {
    for (const long number : status_calls) code.insert(code.end(), {if_equal(number, 0, 1), trap});
  }
  const Code unless_marked = verdict(WatchedCall::When::unless_marked);
  const auto trap_unless_marked = [&](std::initializer_list<long> numbers) {
    for (const long number : numbers) {
      code.push_back(if_equal(number, 0, unless_marked.size()));
      code.insert(code.end(), unless_marked.begin(), unless_marked.end());
    }
  };
  // These show where symbolic links lead (recording/lookup.hpp).
  trap_unless_marked({SYS_chdir, SYS_readlink, SYS_readlinkat});
  // On NFS, no look-up may be answered from a listing by the tracer (files/listed_folders.hpp).
  const bool may_use_nfs = has_nfs_client();
  // These also show which files are missing, which only a resume compares.
  if (settings.durable || may_use_nfs) {
    trap_unless_marked({SYS_execve, SYS_execveat});
    trap_unless_marked({SYS_stat, SYS_lstat, SYS_access, SYS_faccessat, image::faccessat2_number});
    // The C library makes its `fstat` from these two, with AT_EMPTY_PATH.
    for (const auto& [number, flags] : {std::pair{SYS_newfstatat, 3}, std::pair{SYS_statx, 2}}) {
      code.insert(code.end(),
                  {if_equal(number, 0, 4), load_argument(flags),
                   BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, AT_EMPTY_PATH, 0, 1), allow, trap});
    }
  }
  // Only with a timeout that is not zero.
  for (const long number : {SYS_epoll_wait, SYS_epoll_pwait}) {
    code.insert(code.end(), {if_equal(number, 0, 3 + unless_marked.size()), load_argument(3),
                             if_equal(0, 0, 1), allow});
    code.insert(code.end(), unless_marked.begin(), unless_marked.end());
  }
  // Only a send that may wait for room in a connection. The library's own never do.
  constexpr auto if_not_waiting = [](std::uint8_t then) -> sock_filter {
    return BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, MSG_DONTWAIT, then, 0);
  };
  code.insert(code.end(), {if_equal(SYS_sendto, 0, 6), load_argument(3), if_not_waiting(3),
                           load_argument(5), if_equal(0, 0, 1), trap, allow});
  code.insert(code.end(),
              {if_equal(SYS_sendmsg, 0, 4), load_argument(2), if_not_waiting(1), trap, allow});
  // Only a receive that must not return with a part.
  for (const auto& [number, flags] : {std::pair{SYS_recvfrom, 3}, std::pair{SYS_recvmsg, 2}}) {
    code.insert(code.end(), {if_equal(number, 0, 4), load_argument(flags),
                             BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, MSG_WAITALL, 0, 1), trap, allow});
  }
  // Only a request for random bytes that a signal could cut short.
  code.insert(code.end(), {if_equal(SYS_getrandom, 0, 4), load_argument(1),
                           BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, image::whole_read_size_max(), 0, 1),
                           trap, allow});
  // Nothing else tells who has sent a signal, if it is SIGKILL or its sender has ended.
  for (const long number : std::array<long, 2>{SYS_kill, family::pidfd_send_signal_number}) {
    code.insert(code.end(),
                {if_equal(number, 0, 4), load_argument(1), if_equal(0, 1, 0), trap, allow});
  }
  const auto trap_if_ending = [&](long number, std::uint32_t argument) {
    code.insert(code.end(), {if_equal(number, 0, 5), load_argument(argument),
                             if_equal(SIGKILL, 1, 0), if_equal(SIGTERM, 0, 1), trap, allow});
  };
  for (const long number : {SYS_tkill, SYS_rt_sigqueueinfo}) trap_if_ending(number, 1);
  for (const long number : {SYS_tgkill, SYS_rt_tgsigqueueinfo}) trap_if_ending(number, 2);
  code.insert(code.end(),
              {if_equal(SYS_prctl, 0, 4), load_argument(0), if_equal(PR_SET_PDEATHSIG, 0, 1), trap,
               load(offsetof(seccomp_data, nr))});
  for (const long number : WriterSyncs::trapped_calls) {
    if (WriterSyncs::are_needed()) code.insert(code.end(), {if_equal(number, 0, 1), trap});
  }
  // See Tracer::may_have_seen_sigterm, which has to know of a restored signalfd too.
  if (!family::can_hide_sigterm()) {
    for (const long number : {SYS_signalfd4, SYS_exit_group})
      code.insert(code.end(), {if_equal(number, 0, 1), trap});
  }
  trap_unless_marked({SYS_signalfd4, SYS_rt_sigpending, SYS_seccomp});
  for (const long number : {SYS_dup, SYS_dup2, SYS_dup3}) {
    trap_unless_marked({number});
    code.back().k |= plain_swap;
  }
  std::ranges::copy(family::unsaved_state_traps(), std::back_inserter(code));
  code.push_back(allow);
  return code;
}

Code unmapping_filter() {
  return {load(offsetof(seccomp_data, nr)), if_equal(SYS_munmap, 0, 1), trap, allow};
}

// The `statx` of a covered write passes.
Code open_status_filter() {
  constexpr sock_filter if_of_descriptor =
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, AT_EMPTY_PATH, 0, 1);
  constexpr sock_filter stop = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE | open_status);
  Code code{load(offsetof(seccomp_data, nr)), if_equal(SYS_fstat, 0, 1), stop};
  code.insert(code.end(),
              {if_equal(SYS_newfstatat, 0, 4), load_argument(3), if_of_descriptor, stop, allow});
  code.insert(code.end(),
              {if_equal(SYS_statx, 0, 5), load_argument(5), if_equal(unwatched_mark, 3, 0),
               load_argument(2), if_of_descriptor, stop, allow});
  return code;
}

Code translated_status_filter() {
  Code code{load_argument(5),
            if_equal(static_cast<std::uint32_t>(image::translated_status_mark), 1, 0), allow,
            load(offsetof(seccomp_data, nr))};
  for (const long number : status_calls) {
    code.insert(code.end(), {if_equal(number, 0, 1),
                             BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE | open_status)});
  }
  code.push_back(allow);
  return code;
}

Code private_mapping_filter() {
  return {load(offsetof(seccomp_data, nr)),
          if_equal(SYS_mmap, 0, 3),
          load_argument(3),
          BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, MAP_SHARED | MAP_ANONYMOUS, 1, 0),
          trap,
          allow};
}

}  // namespace tocsin::snapshot::files
