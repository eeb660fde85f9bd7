#include "snapshot/image/old_pids.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "snapshot/image/id_query.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

struct Alias {
  pid_t known = 0;
  pid_t real = 0;
};

// Keeps the tracer's newest answer, since programs ask for some pids in their inner loops.
class CachedPid {
 public:
  pid_t known_for(pid_t real) {
    Alias alias = alias_;
    if (alias.real != real) alias_ = alias = {known_pid_of(real), real};
    return alias.known;
  }
  void clear() { alias_ = Alias{}; }

 private:
  std::atomic<Alias> alias_ = Alias{};
};

pid_t saved_known_pid = 0;
Alias restored;
std::array<NewPid, relatives_max> new_pids;
constinit CachedPid own_pid;
constinit CachedPid parent_pid;

}  // namespace

pid_t new_pid_of(pid_t saved, std::span<const NewPid> relatives) {
  const auto relative = std::ranges::find(relatives, saved, &NewPid::saved);
  return relative != relatives.end() ? relative->restored : real_pid();
}

void save_known_pid() { saved_known_pid = ::getpid(); }

void renew_pids(NewPid own, std::span<const NewPid> relatives) {
  restored = {saved_known_pid, own.restored};
  new_pids = {own};
  std::ranges::copy(relatives, new_pids.begin() + 1);
  own_pid.clear();
  parent_pid.clear();
}

std::optional<pid_t> restored_pid_of(pid_t saved) {
  const auto found = std::ranges::find(new_pids, saved, &NewPid::saved);
  return found != new_pids.end() ? std::optional(found->restored) : std::nullopt;
}

bool is_fork() { return real_pid() != restored.real; }

pid_t own_known_pid() { return own_pid.known_for(real_pid()); }

pid_t known_parent_pid() {
  return parent_pid.known_for(static_cast<pid_t>(system_call(SYS_getppid)));
}

pid_t known_pid_of(pid_t real) {
  return real == restored.real ? restored.known : IdQuery::ask_by_real(real).known;
}

pid_t real_pid_of(pid_t known) {
  if (known < -1 && known != INT32_MIN) return -real_pid_of(-known);
  if (known <= 0) return known;
  return known == own_known_pid() ? real_pid() : IdQuery::ask(known).real;
}

}  // namespace tocsin::image
