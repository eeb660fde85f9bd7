#include "snapshot/tracer/link_counts.hpp"

#include <linux/seccomp.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "snapshot/family/remote.hpp"
#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/tracer/change_times.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t opened_max = 1 << 14;
// A file server's clock may be behind.
constexpr std::int64_t clock_slack_ns = 60'000'000'000;

FileId id_of(const struct stat& status) { return {status.st_dev, status.st_ino}; }
FileId id_of(const struct statx& status) {
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

template <typename Result, typename Count>
void edit_result(pid_t thread, std::uint64_t address, Count Result::*links, const auto& own_links) {
  std::optional<Result> status = family::read_remote<Result>(thread, address);
  if (!status || (*status).*links < 2) return;
  const std::optional<std::uint32_t> own = own_links(id_of(*status));
  if (!own) return;
  (*status).*links = *own;
  family::write_remote(thread, address, &*status, sizeof *status);
}

}  // namespace

std::vector<sock_filter> LinkCounts::filter() {
  std::vector<sock_filter> code{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const long number : status_calls) {
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<std::uint32_t>(number), 0, 1));
    code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  return code;
}

// Whole installations consist of hard links. Their ctimes spare them the search of the journals.
bool LinkCounts::on_open(pid_t thread, const std::string& path) {
  const std::optional<Status> status = cached_status_of(path);
  if (!status || !status->is_regular() || status->links < 2 ||
      status->changed_ns < began_ns_ - clock_slack_ns || path.starts_with("/proc/")) {
    return false;
  }
  if (opened_.size() == opened_max) opened_.clear();
  opened_[status->id] = path;
  if (own_links_of(status->id).value_or(status->links) >= status->links) {
    opened_.erase(status->id);
    return false;
  }
  opening_.insert(thread);
  return true;
}

bool LinkCounts::is_watched(const user_regs_struct& call) const {
  return !opened_.empty() && std::ranges::count(status_calls, static_cast<long>(call.orig_rax)) > 0;
}

void LinkCounts::on_returned(pid_t thread, const user_regs_struct& call) const {
  const auto own_links = std::bind_front(&LinkCounts::own_links_of, this);
  if (call.orig_rax == SYS_statx) return edit_result(thread, call.r8, &statx::stx_nlink, own_links);
  edit_result(thread, call.orig_rax == SYS_newfstatat ? call.rdx : call.rsi, &stat::st_nlink,
              own_links);
}

// Older versions may be removed meanwhile, with their links.
std::optional<std::uint32_t> LinkCounts::own_links_of(FileId id) const {
  const auto name = opened_.find(id);
  if (name == opened_.end()) return std::nullopt;
  try {
    for (int attempt = 0; attempt < 3; ++attempt) {
      const std::optional<Status> before = status_of(name->second);
      const std::uint64_t kept = count_kept(id, journals_);
      const std::optional<Status> after = status_of(name->second);
      if (!before || !after || after->id != id) break;
      if (before->links == after->links && kept < after->links) return after->links - kept;
    }
  } catch (const Error&) {
    // The call then has the kernel's count.
  }
  return std::nullopt;
}

}  // namespace tocsin::snapshot::files
