// A *survey* notes what is on a host's own disks, other than the job's files. Once the host is
// lost, nothing else could tell what its ranks would have found there.
//
// It starts from a few *tops*, such as /tmp, and reads the shallowest folders first. Its limits
// never turn a name into an absent one: of a folder that does not fit it keeps a hash of each name,
// and beyond that it says that it does not know.
#pragma once

#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "snapshot/files/recording/disks.hpp"
#include "snapshot/files/recording/staged_entry.hpp"

namespace tocsin::snapshot::files {

using Survey = std::map<std::string, StagedEntry>;  // By path.

// What a survey knows of one path.
struct Finding {
  enum Kind : std::uint8_t {
    noted,    // It has an entry.
    named,    // Something had that name, and no more is known.
    absent,   // Nothing had that name at `as_of_ns`, or the node has removed it then.
    unknown,  // It lies in a folder that was not read.
    outside,  // It lies under no top.
  };

  Kind kind = outside;
  std::int64_t as_of_ns = 0;

  [[nodiscard]] bool is_unsure() const { return kind == named || kind == unknown; }
};

// The places on local disks where users stage files: $TMPDIR, the working folder, /tmp and its kin,
// all local mounts but the root, and the user's folders near the root, other than $HOME.
[[nodiscard]] std::set<std::string> find_tops(const Disks& disks);
// It passes over the paths that are `left_out`, and does not read the folders that are `shut`.
struct SurveyFilter {
  std::function<bool(const std::string& path, bool is_folder)> is_left_out;
  std::function<bool(const std::string& folder)> is_shut;
};
[[nodiscard]] Survey take_survey(const std::set<std::string>& tops, const SurveyFilter& filter);
// Adds the bytes of the user's newest small files, and checksums of `budget` bytes of larger ones.
// Of further programs and libraries it adds the build IDs. It reads no file that is still as
// `earlier` has it.
void read_newest_files(Survey& survey, const Survey& earlier, std::uint64_t budget);

[[nodiscard]] SurveySummary summarize(const Survey& survey, const std::set<std::string>& tops);
// As much of the summarized survey as `own` proves. All else under the tops is unknown.
[[nodiscard]] Survey expand(const SurveySummary& summary, const Survey& own);

[[nodiscard]] Finding look_up_in(const Survey& survey, const std::string& path);
// The entries below `folder`, at any depth.
[[nodiscard]] auto entries_under(auto& survey, const std::string& folder) {
  constexpr char after_slash = '/' + 1;
  return std::ranges::subrange(survey.lower_bound(folder + '/'),
                               survey.lower_bound(folder + after_slash));
}
// By its name and mode: a program, a library, a script or a module.
[[nodiscard]] bool may_be_software(const StagedEntry& entry);
// For StagedEntry::name_hashes.
[[nodiscard]] std::uint64_t hash_of_name(const std::string& path);
// As it is now. Empty for a socket or a device, which belong to their host.
[[nodiscard]] std::optional<StagedEntry> describe_staged(const std::string& path);
[[nodiscard]] std::int64_t time_of_day_ns();

}  // namespace tocsin::snapshot::files
