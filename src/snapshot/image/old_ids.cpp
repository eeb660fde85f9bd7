#include "snapshot/image/old_ids.hpp"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "snapshot/image/image.hpp"
#include "snapshot/image/parking.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/tracer_hooks.hpp"

namespace tocsin::image {
namespace {

// What a system call does with ids, and at which argument.
enum class Use : std::uint8_t {
  returns_pid,
  returns_thread_id,
  takes_pid,
  takes_thread_id,
  takes_both,
  takes_clock,  // The clock of a thread's processor time is named after its id.
  takes_event,
  takes_path,
  starts_thread,
};

struct Rule {
  long number;
  Use use;
  std::size_t index = 0;
};

constexpr auto rules = std::to_array<Rule>({
    {SYS_getpid, Use::returns_pid},
    {SYS_gettid, Use::returns_thread_id},
    {SYS_kill, Use::takes_pid},
    {SYS_rt_sigqueueinfo, Use::takes_pid},
    {SYS_prlimit64, Use::takes_pid},
    {SYS_getpgid, Use::takes_pid},
    {SYS_getsid, Use::takes_pid},
    {SYS_tgkill, Use::takes_both},
    {SYS_rt_tgsigqueueinfo, Use::takes_both},
    {SYS_tkill, Use::takes_thread_id},
    {SYS_sched_getaffinity, Use::takes_thread_id},
    {SYS_sched_setaffinity, Use::takes_thread_id},
    {SYS_sched_getparam, Use::takes_thread_id},
    {SYS_sched_setparam, Use::takes_thread_id},
    {SYS_sched_getscheduler, Use::takes_thread_id},
    {SYS_sched_setscheduler, Use::takes_thread_id},
    {SYS_getpriority, Use::takes_thread_id, 1},
    {SYS_setpriority, Use::takes_thread_id, 1},
    {SYS_clock_gettime, Use::takes_clock},
    {SYS_clock_getres, Use::takes_clock},
    {SYS_timer_create, Use::takes_event, 1},
    {SYS_open, Use::takes_path},
    {SYS_openat, Use::takes_path, 1},
    {SYS_set_robust_list, Use::starts_thread},
});

struct Alias {
  pid_t known = 0;
  pid_t real = 0;
};
std::array<Alias, thread_count_max> alias_table;
std::span<Alias> aliases;

// Real ids are below this. A new thread whose id is some restored thread's old one would pass for
// the owner of its locks, so it goes by its id plus a multiple of this, which each restore changes.
constexpr pid_t id_limit = 1 << 22;
pid_t restore_count = 0;

Mailbox& mailbox() { return *reinterpret_cast<Mailbox*>(Mailbox::address); }

pid_t real_thread_id(std::uint64_t argument) {
  const auto id = static_cast<pid_t>(argument);
  const auto alias = std::ranges::find(aliases, id, &Alias::known);
  return alias != aliases.end() ? alias->real : id < 0 ? id : id % id_limit;
}

void translate_pid(std::uint64_t& argument) {
  if (static_cast<pid_t>(argument) == mailbox().first_pid) argument = mailbox().real_pid;
}

pid_t& own_known_id() {
  pid_t* address = nullptr;
  system_call(SYS_prctl, PR_GET_TID_ADDRESS, &address);
  return *address;
}

// Opens /proc/self/… in place of /proc/<first pid>/….
long open_translated(SystemCall call, std::size_t index) {
  const ShortText prefix("/proc/{}/", mailbox().first_pid);
  const long result = tocsin_system_call(&call);
  if (result == -EFAULT) return result;
  std::string_view path = reinterpret_cast<const char*>(call.arguments[index]);
  if (!path.starts_with(prefix.c_str())) return result;
  if (result >= 0) system_call(SYS_close, result);
  path.remove_prefix(std::strlen(prefix.c_str()));
  const ShortText own_path("/proc/self/{}", path);
  call.arguments[index] = as_argument(own_path.c_str());
  return tocsin_system_call(&call);
}

long translate(SystemCall call, const Rule& rule) {
  std::uint64_t& argument = call.arguments[rule.index];
  sigevent event{};
  switch (rule.use) {
    case Use::returns_pid:
      return mailbox().first_pid;
    case Use::returns_thread_id:
      return own_known_id();
    case Use::takes_both:
      if (static_cast<pid_t>(argument) == mailbox().first_pid) {
        call.arguments[1] = real_thread_id(call.arguments[1]);
      }
      [[fallthrough]];
    case Use::takes_pid:
      translate_pid(argument);
      break;
    case Use::takes_thread_id:
      argument = real_thread_id(argument);
      break;
    case Use::takes_clock:
      if (const auto clock = static_cast<clockid_t>(argument); clock < 0) {
        argument = as_argument(~real_thread_id(~(clock >> 3)) * 8 | (clock & 7));
      }
      break;
    case Use::takes_event:
      event = *reinterpret_cast<const sigevent*>(argument);
      event._sigev_un._tid = real_thread_id(event._sigev_un._tid);
      argument = as_argument(&event);
      break;
    case Use::takes_path:
      return open_translated(call, rule.index);
    case Use::starts_thread:
      // Before glibc 2.32 a thread can be saved before it makes this call. It is then no new
      // thread.
      if (pid_t& id = own_known_id(); id == system_call(SYS_gettid) && real_thread_id(id) != id) {
        id += (restore_count % 63 + 1) * id_limit;
      }
      break;
  }
  return tocsin_system_call(&call);
}

void install_filter() {
  boost::container::static_vector<sock_filter, 8 + 7 * rules.size()> program;
  const auto load = [&](std::size_t offset) {
    program.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(offset)));
  };
  const auto skip = [&](std::uint64_t value, std::uint8_t if_equal, std::uint8_t otherwise) {
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(value),
                               if_equal, otherwise));
  };
  const auto decide = [&](std::uint32_t action) {
    program.push_back(BPF_STMT(BPF_RET | BPF_K, action));
  };
  load(offsetof(seccomp_data, arch));
  skip(AUDIT_ARCH_X86_64, 1, 0);
  decide(SECCOMP_RET_ALLOW);
  // The call's number comes first, so that the kernel can cache the decision for all the others.
  load(offsetof(seccomp_data, nr));
  for (const Rule& rule : rules) {
    // Zero means the caller itself, or the default.
    const bool has_argument = rule.use != Use::returns_pid && rule.use != Use::returns_thread_id;
    skip(rule.number, 0, has_argument ? 6 : 4);
    if (has_argument) {
      load(offsetof(seccomp_data, args) + 8 * rule.index);
      skip(0, 3, 0);
    }
    load(offsetof(seccomp_data, instruction_pointer));
    skip(as_argument(tocsin_system_call_return), 1, 0);
    decide(SECCOMP_RET_TRACE | divert_flag);
    decide(SECCOMP_RET_ALLOW);
  }
  decide(SECCOMP_RET_ALLOW);

  const sock_fprog filter{static_cast<unsigned short>(program.size()), program.data()};
  system_call(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  require_success(
      system_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter),
      "install a seccomp filter");
}

}  // namespace

// A child that was forked inherits the filter and the translator, but its ids are its own.
extern "C" [[gnu::used]] long tocsin_translate(const SystemCall* call) {
  if (real_pid() != mailbox().real_pid) return tocsin_system_call(call);
  return translate(*call, *std::ranges::find(rules, call->number, &Rule::number));
}

// Like the kernel, it changes only rax, rcx and r11, and leaves the stack's red zone alone.
extern "C" void tocsin_translator();
asm(R"(
    .pushsection .text
    .hidden tocsin_translator
tocsin_translator:
    lea -128(%rsp), %rsp
    pushfq
    .irp register, rcx, rbp, r9, r8, r10, rdx, rsi, rdi, rax
    push %\register
    .endr
    mov %rsp, %rbp
    mov %rsp, %rdi
    sub $512, %rsp
    and $-16, %rsp
    fxsave (%rsp)
    call tocsin_translate
    fxrstor (%rsp)
    lea 8(%rbp), %rsp
    .irp register, rdi, rsi, rdx, r10, r8, r9, rbp, rcx
    pop %\register
    .endr
    popfq
    lea 128(%rsp), %rsp
    jmp *%rcx
    .popsection
)");

void begin_translating_ids(pid_t saved_pid) {
  if (restore_count++ == 0) {
    const long address = system_call(SYS_mmap, Mailbox::address, page_size, PROT_READ | PROT_WRITE,
                                     MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (as_argument(address) != Mailbox::address) require_success(-EEXIST, "map a page for ids");
    mailbox() = {Mailbox::valid, as_argument(tocsin_translator), saved_pid};
  }
  mailbox().real_pid = real_pid();
  aliases = {};
  if (read_field("/proc/self/status", "TracerPid:") > 0U) install_filter();
}

void add_old_id(const Thread& thread) {
  alias_table[aliases.size()] = {thread.known_id(), thread.restored_id};
  aliases = std::span(alias_table).first(aliases.size() + 1);
}

}  // namespace tocsin::image
