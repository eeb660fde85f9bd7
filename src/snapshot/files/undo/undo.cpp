#include "snapshot/files/undo/undo.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <ranges>

#include "base/overloaded.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/name_locks.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/aside.hpp"
#include "snapshot/files/undo/audit.hpp"
#include "snapshot/files/undo/cached_paths.hpp"
#include "snapshot/files/undo/claim.hpp"
#include "snapshot/files/undo/hidden_files.hpp"
#include "snapshot/files/undo/joint_folders.hpp"
#include "snapshot/files/undo/late_calls.hpp"
#include "snapshot/files/undo/others_times.hpp"
#include "snapshot/files/undo/pass.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/files/undo/reverse.hpp"
#include "snapshot/files/undo/taken_files.hpp"
#include "snapshot/files/undo/transit_folder.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view waiver_prefix = "waived.";

// Its text is the path of a file in a cache, which another program has changed after the job.
struct SharedCache : Error {
  using Error::Error;
};

bool claim(const Journal& journal, JobId job, std::uint64_t round, std::string_view part = "") {
  const std::string path = journal.path(fmt::format("claim.{}.{}{}", job_name(job), round, part));
  bool is_claimed = false;
  with_room(path, [&] { is_claimed = try_to_claim(journal, path); });
  if (!is_claimed) return false;
  for (const std::string& other : Journal::files_in(journal.path(), "claim.")) {
    if (other != path) ::unlink(other.c_str());
  }
  return true;
}

// Fences the lost hosts, and every host of an earlier job. Returns those that may wake.
std::set<std::string> fence(const Journal& journal, JobId job, const std::vector<LostHost>& lost) {
  std::set<std::string> may_wake = fence_hosts(journal, job, lost);
  const std::map<std::string, std::string> awake = journal.awake_marks();
  for (const std::string& writer : journal.writers()) {
    if (writer.starts_with(job_name(job))) continue;
    journal.fence(writer);
    if (!awake.contains(writer) && !journal.is_known_to_live(writer)) continue;
    may_wake.insert(writer);
    RemovalBin::close(journal, writer);
  }
  return may_wake;
}

// The files that the job has made, and that somebody else has since kept by a hard link.
std::set<FileId> find_kept_by_others(const Journal& journal, const Lineage& lineage) {
  std::set<FileId> kept;
  for (const Lineage::File& file : lineage.files()) {
    if (file.is_old || file.bursts.empty() || file.names.empty()) continue;
    const std::optional<Status> status = reachable_status_of(journal.reach(*file.names.begin()));
    if (status && status->links > file.names.size()) kept.insert(status->id);
  }
  return kept;
}

// A file may have two paths that the lineage takes for two files, so its inode has to agree. And
// the undo of a move into or out of an ignored folder needs each file as it was at that moment.
void link_runs(const Authorship& authorship, History& history) {
  std::map<std::uint64_t, const History::Step*> newest_by_inode;
  for (History::Step& step : history.steps) {
    const auto* renamed = std::get_if<Renamed>(&step.entry);
    if (std::holds_alternative<MovedByCopy>(step.entry) ||
        (renamed != nullptr && renamed->crosses_edge))
      newest_by_inode.clear();
    const Lineage::File* file = authorship.file_of(step);
    if (file == nullptr) continue;
    const Overloaded inode_of{
        [&](const Created&) { return step.made.value_or(Sighting()).inode; },
        [&](const auto& record) {
          if constexpr (requires { record.seen.inode; }) return record.seen.inode;
          return step.seen.inode;
        },
    };
    const History::Step*& newest = newest_by_inode[std::visit(inode_of, step.entry)];
    const bool is_on_contents = std::holds_alternative<BurstStart>(step.entry) ||
                                std::holds_alternative<OldBytes>(step.entry);
    if (is_on_contents && newest != nullptr && authorship.file_of(*newest) == file)
      step.older_in_run = newest;
    newest = is_on_contents ? &step : nullptr;
  }
}

void close_transit_folders(const Journal& journal, const History& history) {
  if (history.interruptions.empty()) return;
  KeptFolder kept(journal);
  Aside::put_back_all(journal, kept);
  for (const History::Interruption& interruption : history.interruptions) {
    if (interruption.transit) TransitFolder::close(*interruption.transit);
  }
}

std::string waiver_in(const Journal& journal, std::uint64_t version) {
  return journal.path(fmt::format("{}{}", waiver_prefix, version));
}

std::string describe_cure(const Journal& journal, std::uint64_t version) {
  return fmt::format(
      "\n  The job has run with another checkpoint folder: use that. Or put back all that it has "
      "changed on that file system since this checkpoint, and then run `touch {}`.",
      journal.name_of(waiver_in(journal, version)));
}

void drop_records(const Journal& journal, History history, const Undo& request) {
  history.steps.clear();
  const Lineage lineage(history, {});
  const Authorship authorship(history, lineage);
  Rescue rescue(journal, authorship, true);
  Pass(journal, history, rescue, request, {}).run();
  journal.begin_again_at(request.version);
}

// The user's word holds only until the job runs again.
void remove_waivers(const Journal& journal) {
  const std::vector<std::string> waivers = Journal::files_in(journal.path(), waiver_prefix);
  for (const std::string& path : waivers) checked(::unlink(path.c_str()), "remove " + shown(path));
  if (!waivers.empty()) sync_path(journal.path());
}

// Returns whether the user has waived the records.
bool check_reach(const Journal& journal, std::uint64_t version, bool has_strangers) {
  journal.check_fence();
  // In this order, since another node may be dropping the records.
  if (has_strangers && has_waiver(journal, version)) return true;
  if (!journal.has_forgotten(version)) return false;
  throw Error(fmt::format("{} no longer has the records of that checkpoint{}", journal.folder(),
                          has_strangers ? describe_cure(journal, version) : ""));
}

// Returns the stamps of the files that it has looked at.
std::map<FileId, Stamp> audit(const Journal& journal, const History& history,
                              const Lineage& lineage, const Authorship& authorship,
                              std::uint64_t version, bool has_strangers) {
  std::map<FileId, Stamp> stamps;
  auto change = find_foreign_change(journal, history, lineage, authorship, stamps);
  if (change && !has_strangers && put_back_files(journal, history, lineage, authorship))
    change = find_foreign_change(journal, history, lineage, authorship, stamps);
  if (!change) {
    put_back_folders(journal, history, lineage);
    return stamps;
  }
  if (is_in_cache(change->path) && !is_in_cache(resolve_path(".") + '/'))
    throw SharedCache(change->path);
  if (!has_strangers) throw_changed_by_others(change->path, change->sign);
  throw Error(fmt::format("{} is not as the job's last run left it{}", change->path,
                          describe_cure(journal, version)));
}

// A cache is no result, so such a file stays as it is, as if it and its drafts were ignored. An
// audit changes its history.
void audit_around_caches(std::optional<AuditedHistory>& audited, const Journal& journal,
                         History& history, const UndoPaths& paths,
                         const std::set<std::string>& may_wake, std::uint64_t version,
                         bool has_strangers) {
  for (std::set<std::string> shared; !audited;) {
    const auto is_ignored = [&paths, shared](const std::string& path) {
      return paths.is_ignored(path) || shared.contains(path);
    };
    try {
      audited.emplace(journal, history, is_ignored, may_wake, version, has_strangers);
    } catch (const SharedCache& file) {
      if (!shared.insert(file.what()).second)
        throw_changed_by_others(file.what(), "It is in a cache");
      for (const History::Step& step : history.steps | std::views::reverse) {
        const auto* renamed = std::get_if<Renamed>(&step.entry);
        if (renamed != nullptr && shared.contains(renamed->to) && is_in_cache(renamed->path))
          shared.insert(renamed->path);
      }
      history = read_history(journal, version);
      history.may_be_cleaned = paths.may_be_cleaned;
    }
  }
}

}  // namespace

AuditedHistory::AuditedHistory(const Journal& journal, History& history,
                               const IsIgnored& is_ignored, std::set<std::string> may_wake,
                               std::uint64_t version, bool has_strangers)
    : journal_(journal),
      history_(history),
      may_wake_(stop_late_calls(journal, history, std::move(may_wake))),
      lineage_(history, is_ignored),
      stamps_(audit(journal, history, lineage_, authorship_, version, has_strangers)) {
  if (history.interruptions.empty()) check_made_folders(history, lineage_);
}

std::vector<KeptFile> AuditedHistory::undo(const Undo& request) {
  for (History::Step& step : history_.steps) {
    step.is_stopped_by_fence =
        step.outcome == History::Outcome::unknown && authorship_.is_between_writes(step);
  }
  link_runs(authorship_, history_);
  Rescue rescue(journal_, authorship_, request.discards);
  rescue.folder().keep_times(mark_others_times(journal_, authorship_, history_));
  for (const Lineage::File& file : lineage_.files()) rescue.before_undo(file);
  Pass(journal_, history_, rescue, request,
       {std::move(may_wake_), std::move(stamps_), find_kept_by_others(journal_, lineage_),
        lineage_.is_ignored()})
      .run();
  rescue.after_undo(history_.share.has_value());
  return rescue.kept();
}

std::set<std::string> fence_hosts(const Journal& journal, JobId job,
                                  const std::vector<LostHost>& lost) {
  std::set<std::string> may_wake;
  for (const LostHost& host : lost) {
    const std::string writer = writer_name(job, host.host);
    journal.fence(writer);
    if (!host.may_wake) continue;
    may_wake.insert(writer);
    RemovalBin::close(journal, writer);
  }
  return may_wake;
}

bool has_waiver(const Journal& journal, std::uint64_t version) {
  return status_of(waiver_in(journal, version)).has_value();
}

void rehearse_undo(Journal& journal, JobId job, const Undo& request, const UndoPaths& paths,
                   bool has_strangers) {
  const bool is_waived =
      request.drops_records || check_reach(journal, request.version, has_strangers);
  if (is_waived || !claim(journal, job, request.round, ".rehearsal")) return;
  const std::set<std::string> may_wake = fence(journal, job, request.lost);
  History history = read_history(journal, request.version);
  history.may_be_cleaned = paths.may_be_cleaned;
  close_fenced_calls(journal, history);
  remove_hidden_files_of_lost_nodes(journal, history);
  if (!history.interruptions.empty()) return;  // The files are in between states already.
  std::optional<AuditedHistory> audited;
  audit_around_caches(audited, journal, history, paths, may_wake, request.version, has_strangers);
}

std::vector<KeptFile> undo(Journal& journal, JobId job, const Undo& request, const UndoPaths& paths,
                           bool has_strangers) {
  const bool is_waived =
      request.drops_records || check_reach(journal, request.version, has_strangers);
  if (request.only_checks || !claim(journal, job, request.round)) return {};
  const std::set<std::string> may_wake = fence(journal, job, request.lost);
  break_name_locks(journal);
  History history = read_history(journal, request.version);
  history.may_be_cleaned = paths.may_be_cleaned;
  journal.check_fence();  // A node that has slept may have read the history of a later rollback.
  close_fenced_calls(journal, history);
  remove_hidden_files_of_lost_nodes(journal, history);
  close_transit_folders(journal, history);
  if (is_waived) drop_records(journal, std::exchange(history, {}), request);
  if (has_strangers) remove_waivers(journal);
  if (history.logs.empty() && history.interruptions.empty() && history.finished_shares.empty() &&
      !JointFolders::are_stored(journal))
    return {};

  std::optional<AuditedHistory> audited;
  audit_around_caches(audited, journal, history, paths, may_wake, request.version, has_strangers);
  // A file server that is also a node sees its folder as local, while the others cache it.
  publish_paths(journal, history, request);
  return audited->undo(request);
}

}  // namespace tocsin::snapshot::files
