#include "snapshot/family/proc_text.hpp"

#include <fcntl.h>

#include <array>
#include <charconv>

#include "base/descriptor.hpp"

namespace tocsin::snapshot::family {
namespace {

// Replaces up to `count` pids, each of which is followed by a space. Returns whether any differed.
bool replace_pids(std::string& text, std::size_t place, std::size_t count,
                  const std::function<pid_t(pid_t)>& known_pid) {
  bool has_changed = false;
  for (pid_t real = 0; count > 0 && place < text.size(); --count) {
    const auto [end, error] = std::from_chars(&text[place], text.data() + text.size(), real);
    if (error != std::errc()) break;
    const std::string known = std::to_string(known_pid(real));
    has_changed |= known != std::to_string(real);
    text.replace(place, end - &text[place], known);
    place += known.size() + 1;
  }
  return has_changed;
}

}  // namespace

std::string read_with_known_pids(const std::string& path,
                                 const std::function<pid_t(pid_t)>& known_pid) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> piece;
  for (ssize_t size = 0; (size = ::read(file.get(), piece.data(), piece.size())) > 0;) {
    text.append(piece.data(), size);
  }

  bool has_changed = false;
  if (path.ends_with("/children")) {
    has_changed = replace_pids(text, 0, text.size(), known_pid);
  } else if (path.ends_with("/stat")) {
    // Such as "12 (name) S 11 10 9 ...": the process, and then its parent, group and session.
    has_changed = replace_pids(text, 0, 1, known_pid);
    has_changed |= replace_pids(text, text.rfind(')') + 4, 3, known_pid);
  } else {
    for (const std::string_view key : {"\nTgid:\t", "\nPid:\t", "\nPPid:\t", "\nNStgid:\t",
                                       "\nNSpid:\t", "\nNSpgid:\t", "\nNSsid:\t"}) {
      const std::size_t line = text.find(key);
      if (line != std::string::npos)
        has_changed |= replace_pids(text, line + key.size(), 1, known_pid);
    }
  }
  return has_changed ? text : "";
}

}  // namespace tocsin::snapshot::family
