#include "snapshot/files/undo/division.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"
#include "base/overloaded.hpp"

namespace tocsin::snapshot::files {

using Step = History::Step;

// With an inode, the key that leaves the MadeIgnored and LeftIgnored records to the node that
// undoes their file's rename.
constexpr std::string_view made_ignored = "made ignored";
// The key that leaves all written files to the node that looks for a copy among them.
constexpr std::string_view any_written = "any written";

Division::Division(const History& history, std::string_view scope,
                   const std::set<std::string>& may_wake)
    : scope_(scope), is_common_(history.steps.size()) {
  for (const Step& step : history.steps) {
    if (step.made) made_inodes_.insert(step.made->inode);
    const auto* removed = std::get_if<Removed>(&step.entry);
    if (removed != nullptr && removed->kept && !removed->seen.has_other_names)
      kept_inodes_.insert(removed->seen.inode);
  }
  std::map<std::pair<std::size_t, std::uint64_t>, std::size_t> first_of_call;
  for (const Step& step : history.steps) {
    const std::size_t index = uses_by_step_.size();
    uses_by_step_.emplace_back();
    next_in_call_.push_back(index);
    if (step.call != 0) {
      const std::size_t first =
          first_of_call.try_emplace({step.log, step.call}, index).first->second;
      std::swap(next_in_call_[index], next_in_call_[first]);
    }
    if (const auto* made = std::get_if<MadeIgnored>(&step.entry))
      add(hash_of(made->file.inode, made_ignored), KeyUse::passes);
    if (const auto* read = std::get_if<ReadIgnored>(&step.entry))
      add(hash_of(read->file.inode, made_ignored), KeyUse::passes);
    if (const auto* left = std::get_if<LeftIgnored>(&step.entry))
      add(hash_of(left->file.inode, made_ignored), KeyUse::passes);
    if (const auto* moved = std::get_if<MovedByCopy>(&step.entry)) {
      always_common_.push_back(index);
      add_name(moved->copy, KeyUse::changes);
      if (moved->copy.empty()) add(hash_of(0, any_written), KeyUse::changes);
      add(hash_of(moved->file.inode, made_ignored), KeyUse::changes);
    }
    if (step.outcome == History::Outcome::failed) continue;
    add_keys(step, !may_wake.empty() && may_wake.contains(history.writer_of(step)));
  }
}

void Division::add_keys(const Step& step, bool is_lock_held) {
  const auto change = [this](const std::string& path, const Sighting& seen) {
    add_name(path, KeyUse::changes);
    add_file(path, seen);
  };
  std::visit(Overloaded{
                 [&](const BurstStart& burst) {
                   // The burst that identifies a file before its removal has counted the journal's
                   // link.
                   Sighting seen = step.seen;
                   seen.has_other_names &= !kept_inodes_.contains(seen.inode);
                   change(burst.path, seen);
                   add(hash_of(0, any_written), KeyUse::passes);
                 },
                 [&](const OldBytes& old) { change(old.path, step.seen); },
                 [&](const OldOrder& old) { add_name(old.path, KeyUse::passes); },
                 [&](const OldNames& old) { add_name(old.path, KeyUse::passes); },
                 [&](const OldExtendedAttribute& old) { add_name(old.path, KeyUse::changes); },
                 [&](const Locked& locked) {
                   // No step of a share may name a folder that the common pass renames.
                   add_name(parent_of(locked.path), KeyUse::passes);
                   if (is_lock_held || !locked.is_shared)
                     change(locked.path, {.inode = locked.inode});
                 },
                 [&](const Created& created) {
                   add_name(created.path, KeyUse::makes);
                   if (step.made) add_file(created.path, *step.made);
                 },
                 [&](const Removed& removed) {
                   change(removed.path, removed.seen);
                   if (removed.kept) change(*removed.kept, removed.seen);
                 },
                 [&](const Renamed& renamed) {
                   change(renamed.path, renamed.seen);
                   add_name(renamed.to, KeyUse::changes);
                   if (!renamed.crosses_edge) return;
                   always_common_.push_back(uses_by_step_.size() - 1);
                   add(hash_of(renamed.seen.inode, made_ignored), KeyUse::changes);
                 },
                 [&](const auto& record) {
                   if constexpr (requires { record.seen; }) change(record.path, record.seen);
                 },
             },
             step.entry);
}

void Division::add_name(const std::string& path, std::uint8_t way) {
  for (std::string name = path; name.starts_with('/'); name = parent_of(name)) {
    for (const std::uint64_t key : keys_of(name)) add(key, name == path ? way : KeyUse::passes);
    if (name == "/") break;
  }
}

// A file system gives the number of one node's removed file to another node's new one. So two nodes
// that have each made a file with that number only pass it, and need not wait for each other.
void Division::add_file(const std::string& path, const Sighting& seen) {
  if (seen.inode == 0 || seen.type() == S_IFDIR) return;
  // The undo of a hard link may look for the file's other names anywhere.
  if (seen.has_other_names) always_common_.push_back(uses_by_step_.size() - 1);
  const bool is_own = made_inodes_.contains(seen.inode) && !seen.has_other_names &&
                      path != Journal::kept_path(parent_of(path), seen.inode);
  add(hash_of(seen.inode, ""), is_own ? KeyUse::passes : KeyUse::changes);
}

void Division::add(std::uint64_t key, std::uint8_t way) {
  keys_[key].users.emplace_back(uses_by_step_.size() - 1, way);
  uses_by_step_.back().push_back({key, way});
}

// The second key is the same for each path that leads to the name, as through a bind mount.
const std::vector<std::uint64_t>& Division::keys_of(const std::string& path) {
  std::vector<std::uint64_t>& keys = keys_by_path_[path];
  if (!keys.empty()) return keys;
  keys.push_back(hash_of(0, path));
  const auto [folder, is_new] = folder_inodes_.try_emplace(parent_of(path));
  if (is_new) folder->second = cached_status_of(folder->first).value_or(Status()).id.inode;
  if (folder->second != 0) keys.push_back(hash_of(folder->second, path.substr(path.rfind('/'))));
  return keys;
}

std::uint64_t Division::hash_of(std::uint64_t inode, std::string_view name) const {
  const std::string text = fmt::format("{} {} {}", scope_, inode, name);
  return checksum(std::as_bytes(std::span(text)));
}

std::vector<KeyUse> Division::uses() const {
  std::vector<KeyUse> uses;
  for (const auto& [key, state] : keys_) {
    KeyUse& use = uses.emplace_back(KeyUse{key});
    for (const std::uint8_t way : state.users | std::views::values) use.ways |= way;
  }
  return uses;
}

// One exchange between the nodes is enough: each was told of all of this node's uses, whether or
// not their steps turn out to be common.
void Division::divide(std::span<const KeyUse> others) {
  std::vector<std::size_t> pending = always_common_;
  const auto use_from_outside = [&](const KeyUse& use) {
    const auto found = keys_.find(use.key);
    if (found == keys_.end() || (use.ways & ~found->second.outside) == 0) return;
    found->second.outside |= use.ways;
    for (const auto& [step, way] : found->second.users) {
      if (way != KeyUse::passes || (use.ways & KeyUse::changes) != 0) pending.push_back(step);
    }
  };
  std::ranges::for_each(others, use_from_outside);
  while (!pending.empty()) {
    const std::size_t step = pending.back();
    pending.pop_back();
    if (is_common_[step]) continue;
    is_common_[step] = true;
    pending.push_back(next_in_call_[step]);
    std::ranges::for_each(uses_by_step_[step], use_from_outside);
  }
}

bool Division::is_joint(const std::string& folder) {
  return std::ranges::any_of(keys_of(folder), [this](std::uint64_t key) {
    const auto found = keys_.find(key);
    return found != keys_.end() && (found->second.outside & KeyUse::passes) != 0;
  });
}

}  // namespace tocsin::snapshot::files
