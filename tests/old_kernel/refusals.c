// With libold_kernel.so in LD_PRELOAD, this kernel answers as Linux 4.18 does. This part installs a
// seccomp filter, which every descendant inherits, that refuses each newer call, flag and request.
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { last_call = SYS_rseq, close_range_call = 436 };

// A test of the low 32 bits of one argument. All zeros is no test.
struct Test {
  unsigned short comparison;
  unsigned argument, value;
};
#define IS(argument, value) \
  { BPF_JEQ, argument, value }
#define ABOVE(argument, value) \
  { BPF_JGT, argument, value }
#define ANY_BIT(argument, bits) \
  { BPF_JSET, argument, bits }

// The call fails with `error` if all its tests hold. An `error` of 0 lets it through.
static const struct Rule {
  unsigned call, error;
  struct Test tests[2];
} rules[] = {
    {SYS_arch_prctl, 0, {IS(0, 0x2003)}},                   // ARCH_MAP_VDSO_64 is old.
    {SYS_arch_prctl, EINVAL, {ABOVE(0, 0x1012)}},           // After ARCH_SET_CPUID.
    {SYS_clone, EINVAL, {ANY_BIT(0, 0x1000)}},              // CLONE_PIDFD.
    {SYS_fallocate, EOPNOTSUPP, {ANY_BIT(1, ~0x7fu)}},      // After FALLOC_FL_UNSHARE_RANGE.
    {SYS_fcntl, EINVAL, {IS(1, 1033), ANY_BIT(2, ~0xfu)}},  // F_ADD_SEALS, after F_SEAL_WRITE.
    {SYS_fcntl, EINVAL, {IS(1, 1027)}},                     // F_DUPFD_QUERY.
    {SYS_fcntl, EINVAL, {IS(1, 1028)}},                     // F_CREATED_QUERY.
    {SYS_futex, ENOSYS, {IS(1, 13)}},                       // FUTEX_LOCK_PI2.
    {SYS_futex, ENOSYS, {IS(1, 128 + 13)}},                 // FUTEX_LOCK_PI2_PRIVATE.
    {SYS_getrandom, EINVAL, {ANY_BIT(2, ~3u)}},             // After GRND_RANDOM.
    {SYS_getsockopt, ENOPROTOOPT, {IS(1, SOL_SOCKET), ABOVE(2, 60)}},   // After SO_ZEROCOPY.
    {SYS_getsockopt, ENOPROTOOPT, {IS(1, IPPROTO_TCP), ABOVE(2, 36)}},  // After TCP_INQ.
    {SYS_ioctl, ENOTTY, {IS(1, 0xc0606610)}},                           // PAGEMAP_SCAN.
    {SYS_ioctl, ENOTTY, {IS(1, 0xc0686611)}},                           // PROCMAP_QUERY.
    {SYS_ioctl, EINVAL, {IS(1, 0xc018aa06)}},                           // UFFDIO_WRITEPROTECT.
    {SYS_madvise, EINVAL, {ABOVE(2, 19)}},                              // After MADV_KEEPONFORK.
    {SYS_memfd_create, EINVAL, {ANY_BIT(1, 0x18)}},  // MFD_NOEXEC_SEAL and MFD_EXEC.
    {SYS_mmap, EINVAL, {ANY_BIT(3, 0x8)}},           // MAP_DROPPABLE.
    {SYS_mremap, EINVAL, {ANY_BIT(3, ~3u)}},         // After MREMAP_FIXED.
    {SYS_prctl, 0, {IS(0, PR_SET_PTRACER)}},
    {SYS_prctl, EINVAL, {ABOVE(0, 53)}},              // After PR_SET_SPECULATION_CTRL.
    {SYS_preadv2, EOPNOTSUPP, {ANY_BIT(5, ~0x1fu)}},  // After RWF_APPEND.
    {SYS_ptrace, EIO, {ABOVE(0, 0x420d)}},            // After PTRACE_SECCOMP_GET_METADATA.
    {SYS_pwritev2, EOPNOTSUPP, {ANY_BIT(5, ~0x1fu)}},
    {SYS_sched_getattr,
     ENOSYS},  // It is old, but a filter cannot hide the time slice that it reports.
    {SYS_seccomp, EINVAL, {ABOVE(0, SECCOMP_GET_ACTION_AVAIL)}},
    {SYS_seccomp, EINVAL, {ANY_BIT(1, ~7u)}},  // After SECCOMP_FILTER_FLAG_SPEC_ALLOW.
    {SYS_setsockopt, ENOPROTOOPT, {IS(1, SOL_SOCKET), ABOVE(2, 60)}},
    {SYS_setsockopt, ENOPROTOOPT, {IS(1, IPPROTO_TCP), ABOVE(2, 36)}},
    {SYS_setsockopt, ENOPROTOOPT, {IS(1, IPPROTO_UDP), ABOVE(2, 103)}},  // After UDP_SEGMENT.
    {SYS_setsockopt, ENOPROTOOPT, {IS(1, IPPROTO_IP), ABOVE(2, 50)}},    // After IP_UNICAST_IF.
    {SYS_unshare, EINVAL, {ANY_BIT(0, 0x80)}},                           // CLONE_NEWTIME.
    {SYS_userfaultfd, EINVAL, {ANY_BIT(0, 1)}},                          // UFFD_USER_MODE_ONLY.
    {SYS_waitid, EINVAL, {IS(0, 3)}},                                    // P_PIDFD.
    // The tests mount their stalled file systems with these. The runtime mounts nothing.
    {SYS_fsopen},
    {SYS_fsconfig},
    {SYS_fsmount},
};

static void emit(struct sock_fprog* filter, unsigned short code, unsigned value, unsigned skip) {
  filter->filter[filter->len++] = (struct sock_filter){.code = code, .jf = skip, .k = value};
}

// Goes on if the word at `offset` passes the test, and otherwise skips `skip` instructions.
static void emit_test(struct sock_fprog* filter, size_t offset, unsigned short comparison,
                      unsigned value, unsigned skip) {
  emit(filter, BPF_LD | BPF_W | BPF_ABS, offset, 0);
  emit(filter, BPF_JMP | comparison | BPF_K, value, skip);
}

static void emit_rule(struct sock_fprog* filter, const struct Rule* rule) {
  unsigned left = (rule->tests[0].comparison != 0) + (rule->tests[1].comparison != 0);
  emit_test(filter, offsetof(struct seccomp_data, nr), BPF_JEQ, rule->call, 2 * left + 1);
  for (const struct Test* test = rule->tests; left > 0; ++test) {
    emit_test(filter, offsetof(struct seccomp_data, args[test->argument]), test->comparison,
              test->value, 2 * --left + 1);
  }
  emit(filter, BPF_RET, rule->error ? SECCOMP_RET_ERRNO | rule->error : SECCOMP_RET_ALLOW, 0);
}

__attribute__((constructor)) static void refuse_what_is_newer(void) {
  // An empty range is invalid, so any other answer comes from a filter that was inherited.
  if (syscall(close_range_call, 1, 0, 0) < 0 && errno == ENOSYS) return;

  struct sock_filter instructions[BPF_MAXINSNS];
  struct sock_fprog filter = {.filter = instructions};
  for (size_t index = 0; index < sizeof rules / sizeof *rules; ++index) {
    emit_rule(&filter, &rules[index]);
  }
  emit_test(&filter, offsetof(struct seccomp_data, nr), BPF_JGT, last_call, 1);
  emit(&filter, BPF_RET, SECCOMP_RET_ERRNO | ENOSYS, 0);
  emit(&filter, BPF_RET, SECCOMP_RET_ALLOW, 0);

  if (geteuid() != 0) prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter) < 0) {
    perror("cannot imitate an old kernel");
    abort();
  }
}
