#include "agent/protect/journal_verdict.hpp"

#include <fmt/format.h>

namespace tocsin::agent {

JournalFinding JournalFinding::of(const ProtectSettings& settings, std::uint64_t version,
                                  const std::string& host) {
  return {
      .has_begun = settings.has_begun,
      .has_journal = !settings.journal_state.versions.empty(),
      .reaches_version = settings.journal_state.versions.contains(version),
      .is_unclean_copy = settings.journal_state.is_unclean_copy,
      .is_folder_renamed = settings.journal_state.is_folder_renamed || !settings.renamed_to.empty(),
      .has_later_file = !settings.journal_state.later_file.empty(),
      .is_shared = settings.journal_state.is_shared,
      .lacking_host = settings.journal_state.is_in_shared_folder ? "" : host,
      .saved_on = settings.saved_on,
      .was_saved_here = settings.was_saved_here};
}

void JournalFinding::add(const JournalFinding& other) {
  has_begun |= other.has_begun;
  has_journal |= other.has_journal;
  reaches_version |= other.reaches_version;
  is_unclean_copy |= other.is_unclean_copy;
  is_folder_renamed |= other.is_folder_renamed;
  has_later_file |= other.has_later_file;
  is_shared |= other.is_shared;
  if (lacking_host.empty()) lacking_host = other.lacking_host;
  if (saved_on.empty()) saved_on = other.saved_on;
  was_saved_here |= other.was_saved_here;
}

JournalVerdict judge_journals(const JournalFinding& all_hosts, std::uint64_t version,
                              const ProtectSettings& settings) {
  if (all_hosts.is_shared && !all_hosts.lacking_host.empty() && !settings.adopts_files)
    return {fmt::format("on {}, {}", all_hosts.lacking_host, unshared_folder_refusal)};
  if (version == 0 && !all_hosts.has_begun) {
    if (settings.is_restart && all_hosts.has_journal)
      return {"no host has the run in its --checkpoint-dir any more"};
    if (!all_hosts.saved_on.empty() && !all_hosts.was_saved_here && !settings.adopts_files) {
      return {
          fmt::format("the run was saved to {} on the disks of other hosts, such as {}\n"
                      "Give the job those hosts. To start afresh, add --adopt-files.",
                      settings.folder, all_hosts.saved_on)};
    }
    if (!all_hosts.is_folder_renamed || settings.adopts_files)
      return {.drops_records = true, .abandons_run = all_hosts.has_journal};
    return {fmt::format(
        "{} was renamed while the job ran, or after it had crashed{}\n"
        "Give its new name{} to --checkpoint-dir. To start afresh, add --adopt-files.",
        settings.folder, settings.renamed_to.empty() ? ", or has been lost or removed" : "",
        settings.renamed_to.empty() ? "" : ", " + settings.renamed_to + ",")};
  }
  const bool has_gone_on = all_hosts.has_journal && !all_hosts.reaches_version;
  if (settings.adopts_files) return {.drops_records = has_gone_on};

  const auto refuse = [&](std::string_view state, std::string_view cure) {
    return JournalVerdict{fmt::format(
        "its undo records, in {}, {}\n{} If the files are as they were at {}, add --adopt-files.",
        settings.journal, state, cure, version != 0 ? "the checkpoint" : "the run's start")};
  };
  if (has_gone_on && version == 0) {
    return {
        fmt::format("{} has lost the run's checkpoints, and its files cannot go back to the start\n"
                    "To start afresh with the files as they are, add --adopt-files, or remove "
                    "`.tocsin-*` from that folder too.",
                    settings.folder)};
  }
  if (has_gone_on) {
    return refuse("no longer reach back that far, since the run has gone on or has begun afresh",
                  "Use the --checkpoint-dir that it last ran with.");
  }
  if (all_hosts.is_unclean_copy) {
    return {fmt::format(
        "its undo records, in {}, are a copy that was made before the job had stopped cleanly\n"
        "If they and the files were copied together while no job ran, as after a crash, add "
        "--adopt-files.",
        settings.journal)};
  }
  if (all_hosts.has_later_file) {
    const std::string& file = settings.journal_state.later_file;
    return refuse("are a backup that was put among newer files" +
                      (file.empty() ? " on another host" : ", such as " + file),
                  "A later run may have left those, so move their folders aside and unpack the "
                  "backup again.");
  }
  if (version != 0 && !all_hosts.has_journal) {
    return refuse(
        "are missing, as they are once the run has finished from another --checkpoint-dir",
        "If they have been moved, put them back in place of what is there.");
  }
  return {};
}

}  // namespace tocsin::agent
