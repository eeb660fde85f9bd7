#include "snapshot/image/offset_use.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>

#include <array>

#include "base/unwatched.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

// A jump reaches only so far. With more descriptors than this, all are trapped.
constexpr std::size_t compared_max = 200;

constexpr sock_filter load(std::uint32_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset);
}

constexpr sock_filter load_argument(std::uint32_t index) {
  return load(offsetof(seccomp_data, args) + index * sizeof(std::uint64_t));
}

constexpr sock_filter if_equal(std::uint32_t value, std::uint8_t then, std::uint8_t otherwise) {
  return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, then, otherwise);
}

}  // namespace

OffsetQuery ask_about_offset(int descriptor) {
  OffsetQuery query{.descriptor = descriptor};
  std::ignore = raw::write(OffsetQuery::address, &query, sizeof query);
  return query;
}

void announce_restored_offset(int descriptor, std::uint64_t last_use, Parting parting) {
  const OffsetQuery query{
      .descriptor = descriptor, .last_use = last_use, .is_restoring = true, .parting = parting};
  std::ignore = raw::write(OffsetQuery::address, &query, sizeof query);
}

std::string explain_parted_offset(const std::string& path, Parting parting) {
  if (parting == Parting::from_caller) {
    return fmt::format(
        "it writes to {} through a descriptor on which mpiexec now has another file; give it that "
        "one again, or close the descriptor, as by `3>&-`",
        path);
  }
  return fmt::format(
      "it shares an offset in {} with ranks that are on another machine now; name it with "
      "--protect-ignore, or start afresh and do not pass it to mpiexec as a descriptor",
      path);
}

std::vector<sock_filter> descriptor_traps(std::span<const int> descriptors) {
  if (descriptors.empty()) return {};
  std::vector<sock_filter> body{load_argument(0)};  // mmap comes in after this, with its own.
  const std::array<sock_filter, 6> unless_marked{sock_filter BPF_STMT(BPF_MISC | BPF_TAX, 0),
                                                 load_argument(5),
                                                 if_equal(unwatched_mark, 0, 2),
                                                 load_argument(4),
                                                 BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_X, 0, 1, 0),
                                                 BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE)};
  for (std::size_t left = descriptors.size(); left > 0 && descriptors.size() <= compared_max;) {
    --left;
    body.push_back(if_equal(descriptors[left], left, left == 0 ? unless_marked.size() : 0));
  }
  body.insert(body.end(), unless_marked.begin(), unless_marked.end());

  constexpr auto calls = std::to_array<long>({SYS_read, SYS_readv, SYS_pread64, SYS_preadv,
                                              SYS_preadv2, SYS_lseek, SYS_dup, SYS_dup2, SYS_dup3});
  const std::array<sock_filter, 4> if_duplicating{if_equal(SYS_fcntl, 0, 3 + body.size()),
                                                  load_argument(1), if_equal(F_DUPFD, 1, 0),
                                                  if_equal(F_DUPFD_CLOEXEC, 0, body.size())};
  std::uint32_t left = calls.size() + if_duplicating.size();
  std::vector<sock_filter> code{load(offsetof(seccomp_data, nr)), if_equal(SYS_mmap, 0, 2),
                                load_argument(4), BPF_STMT(BPF_JMP | BPF_JA, left + 1)};
  for (const long call : calls) code.push_back(if_equal(call, --left, 0));
  code.insert(code.end(), if_duplicating.begin(), if_duplicating.end());
  code.insert(code.end(), body.begin(), body.end());
  return code;
}

std::vector<sock_filter> descriptor_filter(std::span<const int> descriptors) {
  std::vector<sock_filter> code = descriptor_traps(descriptors);
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  return code;
}

}  // namespace tocsin::image
