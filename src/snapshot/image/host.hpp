// Whether a host can save processes, and whether it can run one that another host saved.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "base/error.hpp"

namespace tocsin::image {

// What a running process has come to rely on. The C library, BLAS and others choose their code
// once, by the processor's features, and a parked thread's registers are in the processor's format.
struct Processor {
  std::uint64_t features = 0;         // A bit for each row of the table in host.cpp.
  std::uint64_t register_sets = 0;    // XCR0.
  std::uint64_t register_layout = 0;  // A hash of where XSAVE puts each set.
  static auto fields(auto& self) {
    return std::tie(self.features, self.register_sets, self.register_layout);
  }
};

// The bit of XCR0 for the tiles of AMX, which a process must ask the kernel for.
inline constexpr int amx_register_set = 18;

[[nodiscard]] Processor this_processor();

// Why `host` cannot run what was saved on `origin`. The text follows the words "the processor ".
[[nodiscard]] std::optional<std::string> mismatch(const Processor& origin, const Processor& host);

// What this kernel lacks for saving and restoring processes, and on a second line the cure.
[[nodiscard]] std::optional<std::string> check_kernel();

// An image does not fit this host's processor or files, but may fit another's.
class HostMismatch : public Error {
 public:
  using Error::Error;
};

}  // namespace tocsin::image
