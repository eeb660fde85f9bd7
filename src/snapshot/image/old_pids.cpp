#include "snapshot/image/old_pids.hpp"

#include <sys/wait.h>

#include <algorithm>

#include "snapshot/image/id_query.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

using Alias = PidAliases::Alias;

PidAliases aliases;

// A child that was forked has the table, but not the children.
bool is_child(const PidAliases& of, const Alias& alias) {
  return alias.is_child && alias.real != 0 && of.table[0].real == real_pid();
}

// The kernel may give an old id to a process that is forked later.
bool is_forked_since(pid_t id) {
  if (std::ranges::count(aliases.table, id, &Alias::real) > 0) return false;
  siginfo_t info{};
  return id == real_pid() ||
         system_call(SYS_waitid, P_PID, id, &info, WEXITED | WNOHANG | WNOWAIT, 0) == 0;
}

}  // namespace

pid_t PidAliases::known_id(pid_t real) const {
  const auto alias = std::ranges::find(table, real, &Alias::real);
  return real > 0 && alias != table.end() ? alias->known : real;
}

pid_t PidAliases::known_child(pid_t real) const {
  const auto alias = std::ranges::find(table, real, &Alias::real);
  return alias != table.end() && is_child(*this, *alias) ? alias->known : real;
}

std::optional<std::size_t> PidAliases::rename_if_taken(pid_t child) {
  const auto is_taken = [this](pid_t id) {
    return std::ranges::any_of(table, [id](const Alias& alias) {
      return alias.known == id && alias.is_child && alias.real != 0;
    });
  };
  if (!is_taken(child)) return std::nullopt;
  pid_t known = child;
  while (is_taken(known)) known += id_limit;
  auto place = std::ranges::find(table, known, &Alias::known);
  if (place == table.end()) place = std::ranges::find(table, 0, &Alias::real);
  if (place == table.end()) return std::nullopt;
  *place = {known, child, true};
  return place - table.begin();
}

void renew_pids(NewPid own, std::span<const NewPid> relatives) {
  const PidAliases before = std::exchange(aliases, {});
  auto next = aliases.table.begin();
  *next++ = {before.known_id(own.saved), own.restored};
  for (const NewPid& pid : relatives) {
    *next++ = {before.known_id(pid.saved), pid.restored, pid.is_child};
  }
  for (const Alias& old : before.table) {
    const bool is_gone = std::ranges::count(aliases.table, old.known, &Alias::known) == 0;
    if (is_gone && next != aliases.table.end()) *next++ = {old.known};
  }
}

const PidAliases& pid_aliases() { return aliases; }

pid_t first_pid() { return aliases.table[0].known; }

bool is_fork() { return real_pid() != aliases.table[0].real; }

bool has_relatives() { return aliases.table[1].known != 0; }

pid_t real_pid_of(pid_t known) {
  if (known < -1 && known != INT32_MIN) return -real_pid_of(-known);
  const auto alias = std::ranges::find(aliases.table, known, &Alias::known);
  if (known <= 0) return known;
  if (alias == aliases.table.end())
    return is_forked_since(known) ? known : IdQuery::ask(known).real;
  if (!is_child(aliases, *alias) && is_forked_since(known)) return known;
  return alias->real != 0 ? alias->real : unused_pid;
}

void on_child_reaped(pid_t known) {
  const auto alias = std::ranges::find(aliases.table, known, &Alias::known);
  if (alias != aliases.table.end() && is_child(aliases, *alias)) alias->real = 0;
}

}  // namespace tocsin::image
