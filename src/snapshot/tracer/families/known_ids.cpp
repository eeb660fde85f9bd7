#include "snapshot/tracer/families/known_ids.hpp"

#include "snapshot/image/tracer_hooks.hpp"

namespace tocsin::snapshot::family {
namespace {

std::optional<pid_t> look_up(const std::map<pid_t, pid_t>& ids, pid_t id) {
  const auto found = ids.find(id);
  return found != ids.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace

void KnownIds::add(pid_t process) {
  const std::optional<image::PidAliases> aliases = image::pid_aliases_of(process);
  if (!aliases) return;
  for (const auto& [known, real] : image::thread_aliases_of(process)) real_ids_[known] = real;
  // Members may know each other by different ids. A process's own word counts most.
  known_pids_[process] = aliases->table[0].known;
  for (const image::PidAliases::Alias& alias : aliases->table) {
    if (alias.real != 0) {
      real_ids_[alias.known] = alias.real;
      known_pids_.emplace(alias.real, alias.known);
    } else if (alias.known != 0) {
      real_ids_.emplace(alias.known, image::unused_pid);
    }
  }
}

void KnownIds::on_reused(pid_t real) {
  const auto entry = known_pids_.extract(real);
  if (entry) real_ids_[entry.mapped()] = image::unused_pid;
}

std::optional<pid_t> KnownIds::real_id(pid_t known) const { return look_up(real_ids_, known); }

std::optional<pid_t> KnownIds::known_pid(pid_t real) const { return look_up(known_pids_, real); }

}  // namespace tocsin::snapshot::family
