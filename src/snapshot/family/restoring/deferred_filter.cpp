#include "snapshot/family/restoring/deferred_filter.hpp"

#include <fmt/format.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>

#include <bit>
#include <cstdlib>
#include <vector>

#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "snapshot/image/proc.hpp"

namespace tocsin::snapshot::family {
namespace {

constexpr const char* filter_variable = "TOCSIN_FILTER";

}  // namespace

std::string defer_filter(std::span<const sock_filter> code) {
  std::string entry = fmt::format("{}=", filter_variable);
  for (const sock_filter& instruction : code)
    entry += fmt::format("{:x},", std::bit_cast<std::uint64_t>(instruction));
  return entry;
}

void install_deferred_filter() {
  const char* variable = std::getenv(filter_variable);
  if (variable == nullptr) return;
  std::vector<sock_filter> code;
  for (std::string_view rest = variable; !rest.empty();)
    code.push_back(std::bit_cast<sock_filter>(image::take_number(rest, 16)));
  install_filter(code);
  ::unsetenv(filter_variable);
}

void install_filter(std::span<sock_filter> code) {
  const sock_fprog filter{static_cast<unsigned short>(code.size()), code.data()};
  checked(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &filter,
                    0, SECCOMP_SET_MODE_FILTER, unwatched_mark),
          "install a seccomp filter");
}

}  // namespace tocsin::snapshot::family
