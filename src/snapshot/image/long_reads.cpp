#include "snapshot/image/long_reads.hpp"

#include <fcntl.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>
#include <sys/utsname.h>

#include <utility>

#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/range.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

bool is_name_of_endless_device(std::string_view path) {
  return path == "/dev/urandom" || path == "/dev/random" || path == "/dev/zero" ||
         path == "/dev/full";
}

std::uint32_t whole_read_size_max() {
  utsname kernel{};
  system_call(SYS_uname, &kernel);
  std::string_view release = kernel.release;
  const std::uint64_t major = take_number(release);
  return std::pair(major, take_number(release)) >= std::pair(5UL, 18UL) ? page_size : 256;
}

LongReadFilter long_read_filter(int descriptor) {
  // The places to which the code jumps.
  constexpr std::size_t check_size = 13;
  constexpr std::size_t check_descriptor = 17;
  constexpr std::size_t allow = 20;
  LongReadFilter code{};
  std::size_t size = 0;
  const auto add = [&](std::uint16_t operation, std::size_t value) {
    code.at(size++) = BPF_STMT(operation, static_cast<std::uint32_t>(value));
  };
  const auto load_argument = [&](std::size_t index, std::size_t half = 0) {
    add(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args) + 8 * index + 4 * half);
  };
  const auto jump = [&](std::uint16_t test, std::size_t value, std::size_t then,
                        std::size_t otherwise = 0) {
    add(BPF_JMP | test | BPF_K, value);
    code[size - 1].jt = then - size;
    code[size - 1].jf = otherwise != 0 ? otherwise - size : 0;
  };
  add(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr));
  for (const long call : {SYS_read, SYS_pread64}) jump(BPF_JEQ, call, check_size);
  for (const long call : {SYS_readv, SYS_preadv, SYS_preadv2, SYS_dup, SYS_dup2, SYS_dup3})
    jump(BPF_JEQ, call, check_descriptor);
  jump(BPF_JEQ, SYS_fcntl, size + 1, allow);
  load_argument(1);
  jump(BPF_JEQ, F_DUPFD, check_descriptor);
  jump(BPF_JEQ, F_DUPFD_CLOEXEC, check_descriptor, allow);
  TOCSIN_ASSERT(size == check_size);
  load_argument(2, 1);
  jump(BPF_JEQ, 0, size + 1, check_descriptor);
  load_argument(2);
  jump(BPF_JGT, whole_read_size_max(), check_descriptor, allow);
  TOCSIN_ASSERT(size == check_descriptor);
  load_argument(0);
  jump(BPF_JEQ, descriptor, size + 1, allow);
  add(BPF_RET | BPF_K, SECCOMP_RET_TRACE);
  add(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  return code;
}

void stop_long_reads(int descriptor) {
  LongReadFilter code = long_read_filter(descriptor);
  const sock_fprog filter{code.size(), code.data()};
  system_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter, 0,
              SECCOMP_SET_MODE_FILTER, unwatched_mark);
}

}  // namespace tocsin::image
