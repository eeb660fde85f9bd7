#include "snapshot/image/failing_calls.hpp"

#include <pthread.h>

#include <cerrno>
#include <string_view>
#include <utility>

#include "base/unwatched.hpp"
#include "snapshot/image/signals.hpp"

namespace tocsin::image {
namespace {

using enum MissQuery::State;

constinit MissQuery query;
pthread_t owner{};
// Hashes of the folders in which a call has failed after a stop. On NFS the tracer has then renewed
// whatever its own listings had cached of the way there (files/listed_folders.hpp).
std::array<std::size_t, 16> walked_folders{};

// `link` looks for its new name exactly as `mkdir` does, and can never make one for a folder.
bool probe(long number, const char* path) {
  const char* const folder = "/proc";
  char byte = 0;
  return number == SYS_mkdir
             ? system_call(SYS_link, folder, path, 0, 0, folder, unwatched_mark) == -EEXIST
             : system_call(SYS_readlink, path, &byte, 1, 0, path, unwatched_mark) == -ENOENT;
}

bool fails(long number, const char* given) {
  if (query.state == unasked || query.count == query.misses.size()) {
    query.state = refused;
    system_call(SYS_write, MissQuery::address, &query, sizeof query);
  }
  if (query.state == refused || !probe(number, given)) return false;

  auto& [time, call, is_relative, text] = query.misses[query.count];
  call = static_cast<std::int16_t>(number);
  is_relative = *given != '/';
  const long start = is_relative ? system_call(SYS_getcwd, text.data(), text.size()) : 0;
  if (start < 0 || *given == '\0' || start + std::strlen(given) >= text.size()) return false;
  if (is_relative) text[start - 1] = '/';
  std::memcpy(&text[start], given, std::strlen(given) + 1);
  const std::string_view path = text.data();
  const std::size_t folder = std::hash<std::string_view>()(path.substr(0, path.rfind('/')));
  // The tracer may have to translate a pid in /proc.
  if (std::exchange(walked_folders[folder % walked_folders.size()], folder) != folder ||
      path.starts_with("/proc/"))
    return false;
  if (number == SYS_mkdir || query.state != noting) return true;
  system_call(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  ++query.count;
  return true;
}

}  // namespace

// Neither a checkpoint nor a handler may come between the tracer's leave and the note. The second
// mask also clears the mark from the registers, where it would let a later call pass.
bool fails_without_stop(long number, const char* path) {
  if (::pthread_self() != owner || query.state == refused) return false;
  const SignalSet blocked = set_blocked(all_signals);
  const bool has_failed = fails(number, path);
  set_blocked(blocked);
  if (has_failed) errno = number == SYS_mkdir ? EEXIST : ENOENT;
  return has_failed;
}

void enable_failing_calls() {
  if (::pthread_atfork(nullptr, nullptr, [] { owner = {}; }) == 0) owner = ::pthread_self();
}

void reset_failing_calls() {
  query.state = unasked;
  walked_folders = {};
}

}  // namespace tocsin::image
