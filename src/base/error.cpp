#include "base/error.hpp"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace tocsin {

void throw_system_error(std::string_view action) {
  const int code = errno;
  std::string text = "cannot " + std::string(action) + ": " + std::generic_category().message(code);
  if (code == EMFILE)
    throw OutOfDescriptors(text + "\n  Raise the limit on file descriptors with `ulimit -n`.");
  if (code == ENOSPC || code == EDQUOT) throw NoRoom(text);
  if (code == ESTALE) throw StaleHandle(text);
  if (code == EFBIG) text += "\n  Raise the limit on the size of files with `ulimit -f`.";
  throw Error(text);
}

void assertion_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "tocsin: internal error at %s:%d: `%s` does not hold\n", file, line,
               condition);
  std::abort();
}

}  // namespace tocsin
