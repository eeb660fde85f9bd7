#include "snapshot/files/recording/claims.hpp"

#include <fcntl.h>

#include "base/overloaded.hpp"

namespace tocsin::snapshot::files {
namespace {

using Claim = NameLocks::Claim;

// The record of its removal depends on other names too, or other records on this one.
bool involves_others(const Status& status) {
  return status.is_folder() || status.is_symbolic_link() || status.links > 1;
}

Status require(const std::string& path) {
  const std::optional<Status> status = look_up(path);
  if (!status) throw LookupError(path, errno);
  return *status;
}

Claim claim_new(const std::string& path, int error_if_taken, Journals& journals) {
  if (journals.is_ignored(path)) return {};
  if (look_up(path)) throw LookupError(path, error_if_taken);
  return {journals.journal_for(path), {path}};
}

Claim claim_created(const change::Create& create, Journals& journals) {
  if (!create.source.empty()) check_link_source(create.source);
  Claim claim = claim_new(create.path, create.error_if_taken, journals);
  if (claim.journal != nullptr && !journals.is_ignored(create.source)) {
    claim.paths.insert(create.source);
  }
  return claim;
}

Claim claim_existing(const std::string& file, Journals& journals) {
  if (journals.is_ignored(file)) return {};  // So is any descriptor.
  require(file);
  return {journals.journal_for(file), {file}};
}

// This and `claim_renamed` fail the calls that cannot remove their file, since the link that would
// keep it for an undo moves its ctime.
Claim claim_removed(const change::Remove& remove, Journals& journals) {
  if (journals.is_ignored(remove.path)) return {};
  const Status status = require(remove.path);
  if (remove.needs_folder && !status.is_folder()) throw LookupError(remove.path, ENOTDIR);
  return {journals.journal_for(remove.path), {remove.path}, involves_others(status)};
}

Claim claim_opened(const change::Open& open, Journals& journals) {
  if ((open.flags & (O_CREAT | O_TRUNC)) == 0 || journals.is_ignored(open.file)) return {};
  if ((open.flags & O_EXCL) != 0) return claim_new(open.file, EEXIST, journals);
  const std::optional<Status> found =
      (open.flags & O_CREAT) != 0 ? look_up(open.file) : require(open.file);
  if (found && !found->is_regular()) return {};  // To open a pipe may take for ever.
  return {journals.journal_for(open.file), {open.file}};
}

Claim claim_renamed(const change::Rename& rename, Journals& journals) {
  if (journals.is_ignored(rename.path) && journals.is_ignored(rename.to)) return {};
  const Status moved = require(rename.path);
  const std::optional<Status> replaced = look_up(rename.to);
  if (replaced && !replaced->is_folder() && replaced->id.device == moved.id.device) {
    if (!rename.may_replace) throw LookupError(rename.to, EEXIST);
    // The kernel first refuses to move a folder into itself.
    if (moved.is_folder() && !rename.exchanges)
      throw LookupError(rename.to, rename.to.starts_with(rename.path + '/') ? EINVAL : ENOTDIR);
  }
  Journal* journal = journals.journal_for(rename.to);
  return {journal != nullptr ? journal : journals.journal_for(rename.path),
          {rename.path, rename.to},
          involves_others(moved) || (replaced && involves_others(*replaced))};
}

}  // namespace

void check_link_source(const std::string& source) {
  if (!source.starts_with("/proc/") && !look_up(source)) throw LookupError(source, ENOENT);
}

Claim find_claim(const change::Change& change, Journals& journals) {
  using namespace change;
  return std::visit(Overloaded{
                        [](const Write&) { return Claim(); },
                        [](const Unprotect&) { return Claim(); },
                        [&](const Open& open) { return claim_opened(open, journals); },
                        [&](const Create& made) { return claim_created(made, journals); },
                        [&](const Remove& remove) { return claim_removed(remove, journals); },
                        [&](const Rename& rename) { return claim_renamed(rename, journals); },
                        [&](const auto& other) { return claim_existing(other.file, journals); },
                    },
                    change);
}

}  // namespace tocsin::snapshot::files
