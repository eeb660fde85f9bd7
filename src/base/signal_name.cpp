#include "base/signal_name.hpp"

#include <fmt/format.h>

#include <array>

namespace tocsin {

// glibc has sigabbrev_np only from 2.32.
std::string signal_name(int signal) {
  static constexpr std::array names{
      "HUP",  "INT",  "QUIT", "ILL",    "TRAP",   "ABRT",  "BUS",  "FPE",  "KILL", "USR1", "SEGV",
      "USR2", "PIPE", "ALRM", "TERM",   "STKFLT", "CHLD",  "CONT", "STOP", "TSTP", "TTIN", "TTOU",
      "URG",  "XCPU", "XFSZ", "VTALRM", "PROF",   "WINCH", "POLL", "PWR",  "SYS"};
  if (signal < 1 || signal > std::ssize(names)) return fmt::format("signal {}", signal);
  return fmt::format("SIG{}", names.at(signal - 1));
}

}  // namespace tocsin
