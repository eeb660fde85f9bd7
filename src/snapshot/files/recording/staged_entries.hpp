#pragma once

#include <span>

#include "snapshot/files/journal/ledger.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/recording/owned_paths.hpp"
#include "snapshot/files/recording/survey.hpp"

namespace tocsin::snapshot::files {

// For each logical node, what is *staged* on its first host's own disks: all that the job has not
// made, such as what a prolog has put in $TMPDIR. While the node runs there, each checkpoint holds
// a new survey. While it runs elsewhere, only its own calls change the list (staged_view.hpp).
class StagedEntries {
 public:
  StagedEntries(const Journal& home, const Residents& residents, const Exemptions& exemptions,
                const Ledger& ledger, const OwnedPaths& owned, JobId job)
      : home_(home),
        residents_(residents),
        exemptions_(exemptions),
        ledger_(ledger),
        owned_(owned),
        job_(job) {}

  // Surveys the tops that are `wanted`, unless it has already. A new survey is left in `home`, for
  // a rollback to the job's start.
  void survey(const std::function<bool(const std::string& top)>& is_wanted);
  // Later surveys note that program or library too, wherever it is.
  void add_code(const std::string& path);
  [[nodiscard]] bool has_no_survey() const { return tops_.empty(); }
  // For hosts that cannot see this one's home.
  [[nodiscard]] SurveySummary summary() const;
  // From either. If that host has left none, all tops are unknown.
  [[nodiscard]] std::vector<StagedEntry> surveyed_by(NodeId host) const;

  [[nodiscard]] const Survey& of(NodeId node) const;
  // Null unless the path has an entry, which may be a removed one.
  [[nodiscard]] const StagedEntry* find(NodeId node, const std::string& path) const;
  // Whether the file here is known to have the bytes that it had on the first host of `node`.
  [[nodiscard]] bool is_copy(NodeId node, const std::string& path) const;
  // Whether `here` is what this host happened to have, and not something that the job was given
  // after `since_ns`: neither during this run, nor on all hosts before it.
  [[nodiscard]] bool is_leftover(const StagedEntry& here, std::int64_t since_ns) const;
  [[nodiscard]] bool was_here_at_start(const std::string& path) const {
    return at_start_.contains(path);
  }

  // These hold for all nodes that began on the same disk as `node`.
  void note(NodeId node, const StagedEntry& entry);
  void erase(NodeId node, const std::string& path);

  // At a cut, once the owned paths have been pruned.
  void save(std::span<NodeRecord> records);
  // Follows that. The files that all hosts seem to have, as from `sbcast`, and that still lack a
  // checksum. Reading them is left to another thread.
  [[nodiscard]] std::vector<InputReading> unread() const;
  void on_read(std::span<const InputReading> readings, std::span<NodeRecord> records);
  // At a resume. A scheduler may have cleaned $TMPDIR, and the node must not miss what was there.
  void mark_cleaned(NodeRecord& record) const;
  void restore(std::span<const NodeRecord> records);
  // Follows that, for a scratch file of those nodes that has gone. None stands for all.
  void add_cleaned(StagedEntry file, std::span<const NodeId> nodes);
  // Follows that. Gives the files of a node's first host the modes and owners that the node has set
  // as a guest, where the files were missing. Throws Error.
  void catch_up_on_attributes() const;

 private:
  [[nodiscard]] Survey look_at_disks() const;
  void look_into_caches(const std::function<bool(const std::string&)>& is_wanted);
  [[nodiscard]] std::string list_of(NodeId host) const;
  [[nodiscard]] const std::vector<Survey>& surveys_of_peers() const;
  [[nodiscard]] Survey renewed(NodeId node) const;

  const Journal& home_;
  const Residents& residents_;
  const Exemptions& exemptions_;
  const Ledger& ledger_;
  const OwnedPaths& owned_;
  JobId job_;
  std::optional<std::set<std::string>> unsurveyed_tops_;
  std::set<std::string> tops_;
  std::set<std::string> code_;
  Survey at_start_;
  Survey latest_;
  Survey in_caches_;  // Only software, and as it was at the start.
  std::int64_t started_ns_ = time_of_day_ns();
  std::int64_t restored_ns_ = 0;
  mutable std::optional<std::vector<Survey>> of_peers_;
  std::map<std::string, InputReading> half_read_;
  std::map<NodeId, Survey> of_nodes_;
};

}  // namespace tocsin::snapshot::files
