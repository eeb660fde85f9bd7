// Decides whether the files can be taken back to the checkpoint that a job has found on disk, from
// what each host's launcher saw of the run's journal (snapshot/files/journal/run_marks.hpp). Hosts
// may have working folders of their own, and a new host's is empty, so one journal speaks for all.
//
//   the hosts have                              the job              with --adopt-files
//   no checkpoint, and no job has run           drops old records    the same
//   the same, as the folder has been renamed    is refused           drops old records
//   the same, as other hosts' disks have it     is refused           drops old records
//   the same, as --readmit starts it again      is refused
//   a shared journal, which some host lacks     is refused           as below
//   no checkpoint                               undoes to the start  the same
//   a journal that reaches back to it           undoes               the same
//   the same, but an unclean copy of it         is refused           undoes what the copy has
//   a clean copy, unpacked over later files     is refused           undoes what the copy has
//   a journal that does not reach back to it    is refused           drops the records
//   no journal                                  is refused           undoes on other file systems
#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "agent/protect_settings.hpp"

namespace tocsin::agent {

// One host's vote.
struct JournalFinding {
  bool has_begun = false;  // An earlier job has run with this host's checkpoint folder.
  bool has_journal = false;
  bool reaches_version = false;
  bool is_unclean_copy = false;
  bool is_folder_renamed = false;
  bool has_later_file = false;
  bool is_shared = false;    // The journal says that the hosts of the last job all saw it.
  std::string lacking_host;  // One whose working folder has no such journal.
  std::string saved_on;      // This and the next are as in ProtectSettings.
  bool was_saved_here = false;

  [[nodiscard]] static JournalFinding of(const ProtectSettings& settings, std::uint64_t version,
                                         const std::string& host);
  // Each of these holds for the job if it holds for any host.
  void add(const JournalFinding& other);

  static auto fields(auto& self) {
    return std::tie(self.has_begun, self.has_journal, self.reaches_version, self.is_unclean_copy,
                    self.is_folder_renamed, self.has_later_file, self.is_shared, self.lacking_host,
                    self.saved_on, self.was_saved_here);
  }
};

// For a host that lacks the mount, say. Its ranks would write beneath the mount point.
inline constexpr const char* unshared_folder_refusal =
    "the working folder is not the one that the run's other hosts share\n"
    "  Mount that folder there, or leave that host out.";

struct JournalVerdict {
  std::string refusal;
  bool drops_records = false;  // The files stay as they are, and count as the version's.
  bool abandons_run = false;   // The job begins afresh, where a run had not finished.
};

// `version` is zero if no checkpoint was found.
[[nodiscard]] JournalVerdict judge_journals(const JournalFinding& all_hosts, std::uint64_t version,
                                            const ProtectSettings& settings);

}  // namespace tocsin::agent
