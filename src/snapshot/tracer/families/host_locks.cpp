#include "snapshot/tracer/families/host_locks.hpp"

#include <fcntl.h>

#include <sstream>
#include <vector>

#include "base/descriptor.hpp"
#include "base/error.hpp"

namespace tocsin::snapshot::family {
namespace {

std::string read_at(int file, off_t offset) {
  std::string text(64 << 10, '\0');
  text.resize(checked(::pread(file, text.data(), text.size(), offset), "read /proc/locks"));
  return text;
}

std::vector<std::string> lines_of(const std::string& text, bool begins_in_a_line) {
  std::vector<std::string> lines;
  std::istringstream stream(text);
  std::string line;
  if (begins_in_a_line) std::getline(stream, line);
  while (std::getline(stream, line) && !stream.eof())
    lines.push_back(line.erase(0, line.find(':')));
  return lines;
}

}  // namespace

// One read gives a page of the kernel's list as it is at one moment, and the next goes on by a
// count of lines. If earlier locks have gone in between, that skips some. Lasting locks keep their
// order, so each read here begins among lines that have been seen.
std::set<std::string> read_host_locks() {
  constexpr off_t step = 2048;
  constexpr int setbacks_max = 1000;
  std::set<std::string> seen;
  const Descriptor file(::open("/proc/locks", O_RDONLY | O_CLOEXEC));
  if (!file) return seen;  // A sandbox may hide it.
  bool must_overlap = false;
  int setback_count = 0;
  for (off_t offset = 0; setback_count < setbacks_max;) {
    const std::string text = read_at(file.get(), offset);
    const std::vector<std::string> lines = lines_of(text, must_overlap);
    if (must_overlap && (text.empty() || (!lines.empty() && !seen.contains(lines[0])))) {
      offset = std::max<off_t>(offset - step, 0);
      must_overlap = offset > 0;
      ++setback_count;
      continue;
    }
    if (text.empty()) return seen;
    seen.insert(lines.begin(), lines.end());
    // A shorter piece is the last, or comes before a lock with many waiters.
    must_overlap = std::ssize(text) > step + step / 2;
    offset += std::ssize(text) - (must_overlap ? step : 0);
  }
  throw Error("cannot tell which files it has locked, since /proc/locks keeps changing");
}

}  // namespace tocsin::snapshot::family
