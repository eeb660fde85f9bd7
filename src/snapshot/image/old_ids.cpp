#include "snapshot/image/old_ids.hpp"

#include <sys/prctl.h>

#include <algorithm>

#include "base/robust_list.hpp"
#include "snapshot/image/id_query.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/parking.hpp"

namespace tocsin::image {
namespace {

std::array<ThreadAlias, thread_count_max> alias_table;
std::span<ThreadAlias> aliases;

// A thread's id has 28 bits in the name of its clock.
constexpr pid_t renamed_id_limit = 1 << 28;

}  // namespace

void reset_old_ids() { aliases = {}; }

const std::span<ThreadAlias>& thread_aliases() { return aliases; }

void add_old_id(const Thread& thread) {
  alias_table[aliases.size()] = {thread.known_id(), thread.restored_id};
  aliases = std::span(alias_table).first(aliases.size() + 1);
}

pid_t real_thread_id(pid_t known) {
  if (known <= 0) return known;
  if (known == own_known_pid()) return real_pid();
  if (is_fork() && known % id_limit != real_pid() &&
      system_call(SYS_tgkill, real_pid(), known % id_limit, 0) == 0)
    return known % id_limit;
  const auto alias = std::ranges::find(aliases, known, &ThreadAlias::known);
  return alias != aliases.end() ? alias->real : IdQuery::ask(known).real;
}

pid_t& own_known_id() {
  pid_t* address = nullptr;
  system_call(SYS_prctl, PR_GET_TID_ADDRESS, &address);
  return *address;
}

std::optional<ShortText> real_path(std::string_view path) {
  // The tracer has the old pids to put in a list of children.
  if (path.ends_with("/children") && !path.starts_with("/proc/self/")) return std::nullopt;
  if (!take_prefix(path, "/proc/")) return std::nullopt;
  const bool names_pid = take_prefix(path, ShortText("{}/", own_known_pid()).c_str());
  if (!names_pid && !take_prefix(path, "self/")) return std::nullopt;
  const bool names_thread = path != "task/" && take_prefix(path, "task/");
  const auto known_id = static_cast<pid_t>(names_thread ? take_number(path) : 0);
  const pid_t id = real_thread_id(known_id);
  // The first attempt has reached such a file, since the tracer translates any path with a pid. It
  // must not be opened twice.
  const bool leaves_proc =
      path.starts_with("cwd/") || path.starts_with("root/") || path.starts_with("fd/");
  if (leaves_proc && (names_pid || id == known_id)) return std::nullopt;
  if (names_thread) return ShortText("/proc/self/task/{}/{}", id, path);
  return names_pid ? std::optional(ShortText("/proc/self/{}", path)) : std::nullopt;
}

void avoid_old_ids() {
  pid_t& id = own_known_id();
  // Before glibc 2.32 a thread can be saved before it gets here. It is then no new thread.
  if (id != system_call(SYS_gettid)) return;
  if (id == real_pid()) {  // The tracer has chosen a fork's id.
    id = own_known_pid();
    return;
  }
  const auto is_taken = [](pid_t wanted) {
    return std::ranges::count(aliases, wanted, &ThreadAlias::known) > 0 ||
           IdQuery::ask(wanted).is_taken;
  };
  while (id + id_limit < renamed_id_limit && is_taken(id)) id += id_limit;
}

void put_real_id_in_robust_mutexes() {
  const auto real = static_cast<std::uint32_t>(system_call(SYS_gettid));
  for_each_own_robust_lock([&](std::atomic<std::uint32_t>& word) {
    const auto known = static_cast<std::uint32_t>(own_known_id());
    if ((word & FUTEX_TID_MASK) == known) word ^= known ^ real;
  });
}

}  // namespace tocsin::image
