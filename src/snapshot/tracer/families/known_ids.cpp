#include "snapshot/tracer/families/known_ids.hpp"

#include <unistd.h>

#include <algorithm>

#include "snapshot/family/stopped_call.hpp"
#include "snapshot/family/survey.hpp"
#include "snapshot/image/id_query.hpp"
#include "snapshot/image/tracer_hooks.hpp"

namespace tocsin::snapshot::family {
namespace {

std::optional<pid_t> look_up(const std::map<pid_t, pid_t>& ids, pid_t id) {
  const auto found = ids.find(id);
  return found != ids.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace

KnownIds::KnownIds(NodeId logical_node, const Succession& succession)
    : node_(logical_node), clock_shifts_(succession.clock_shifts) {
  for (const pid_t known : succession.manifest.retired_ids) real_ids_[known] = image::unused_pid;
  for (const pid_t process : succession.pids) {
    for (const auto& [known, real] : image::thread_aliases_of(process)) {
      if (real != process) rename(real, known);
    }
  }
  const std::vector<Member>& members = succession.manifest.members;
  for (std::size_t index = 0; index < std::min(members.size(), succession.pids.size()); ++index) {
    rename(succession.pids[index], members[index].identity.pid);
    restored_[succession.pids[index]] = members[index].identity;
    if (executable_of(succession.pids[index]) == executable_of(::getpid()))
      executables_[succession.pids[index]] = members[index].executable;
  }
}

void KnownIds::rename(pid_t real, pid_t known) {
  real_ids_[known] = real;
  known_pids_[real] = known;
}

void KnownIds::on_reused(pid_t real) {
  restored_.erase(real);
  executables_.erase(real);
  const auto entry = known_pids_.extract(real);
  if (!entry || real_id(entry.mapped()) != real) return;
  // An id that was made from the real one is free again with that.
  if (entry.mapped() % image::id_limit == real) {
    real_ids_.erase(entry.mapped());
  } else {
    real_ids_[entry.mapped()] = image::unused_pid;
  }
}

void KnownIds::on_forked(pid_t parent, pid_t child) {
  if (executables_.contains(parent)) executables_[child] = executables_[parent];
}

std::string KnownIds::old_executable(pid_t process) const {
  const auto found = executables_.find(process);
  return found != executables_.end() ? found->second : "";
}

image::Ticks KnownIds::on_reaped(pid_t parent, pid_t child) {
  const auto entry = restored_.extract(child);
  const auto heir = restored_.find(parent);
  if (!entry || heir == restored_.end()) return {};
  const image::Ticks used = entry.mapped().own + entry.mapped().children;
  heir->second.children = heir->second.children + used;
  if (image::translates_its_calls(parent)) {
    edit_result<image::Ticks>(parent,
                              image::Mailbox::address + offsetof(image::Mailbox, reaped_children),
                              [&](image::Ticks& sum) { sum = sum + used; });
  }
  return used;
}

Identity KnownIds::known_identity(const Identity& real) const {
  const auto found = restored_.find(real.pid);
  if (found == restored_.end()) {
    const std::int64_t shift = image::shift_of(CLOCK_BOOTTIME, clock_shifts_) / image::tick_ns;
    return {known_pid(real.pid).value_or(real.pid), real.start_time + shift, real.own,
            real.children};
  }
  const Identity& saved = found->second;
  return {saved.pid, saved.start_time, saved.own + real.own, saved.children + real.children};
}

ClockLeads KnownIds::leads_of(pid_t process) const {
  const Identity identity = known_identity({process});
  return {clock_shifts_, identity.own, identity.children};
}

void KnownIds::hand_down(Manifest& manifest) const {
  for (Member& member : manifest.members) {
    member.identity = known_identity(member.identity);
    if (executables_.contains(member.pid)) member.executable = old_executable(member.pid);
  }
  // The next restore gives its own entries to those that are still in use.
  for (const auto& [known, real] : real_ids_) {
    if (manifest.retired_ids.size() == 2 * image::relatives_max) break;
    if (std::ranges::count(manifest.members, real, &Member::pid) == 0)
      manifest.retired_ids.push_back(known);
  }
}

std::optional<pid_t> KnownIds::real_id(pid_t known) const { return look_up(real_ids_, known); }

std::optional<pid_t> KnownIds::known_pid(pid_t real) const { return look_up(known_pids_, real); }

}  // namespace tocsin::snapshot::family
