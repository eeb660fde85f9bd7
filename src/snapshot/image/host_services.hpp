// What the C library leaves behind after it has looked up a user or written to the system log. On
// many clusters any program that calls getpwuid() has these, and knows nothing of them.
#pragma once

#include <cstdint>
#include <string_view>

namespace tocsin::image {

// A connection to this comes back broken, and its client then makes a new one.
[[nodiscard]] inline bool is_socket_of_host_service(std::string_view path) {
  return path.ends_with("/sss/pipes/nss") || path.ends_with("/dev/log") ||
         path.ends_with("/journal/dev-log");
}

// A mapping of this comes back as a copy, since the daemon keeps changing the file.
[[nodiscard]] inline bool is_cache_of_host_service(std::string_view path) {
  return path.find("/sss/mc/") != std::string_view::npos ||
         path.find("/nscd/") != std::string_view::npos;
}

// Locales, messages and the list of character sets are updated together with the C library, so a
// mapping of one counts as code. Each process reads its code whole once, which would take too long
// for an archive of all locales.
[[nodiscard]] inline bool is_table_of_c_library(std::string_view path, std::uint64_t size) {
  return size <= (16 << 20) &&
         (path.find("/lib/locale/") != path.npos || path.find("/share/locale/") != path.npos ||
          path.ends_with("/gconv-modules.cache"));
}

}  // namespace tocsin::image
