#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/residents.hpp"

namespace tocsin::snapshot::files {

// What the user had put on each host's own disks before the job, as a prolog does in $TMPDIR. Once
// a host is lost, nothing else could tell what its ranks would have found there.
//
// A host looks once, before its first rank runs. It reads only so many folders, the shallowest
// first, so a path may be neither known to have been there, nor known not to.
class StagedEntries {
 public:
  StagedEntries(const Journal& home, const Residents& residents, const Exemptions& exemptions,
                JobId job)
      : home_(home), residents_(residents), exemptions_(exemptions), job_(job) {}

  // Only the first call counts. It leaves a list in `home`, for a rollback to the job's start.
  // A host that `is_alone` has no other to show which of its disks are its own, and looks at all.
  void survey(bool is_alone);
  // For a job that has begun on one host, which had nothing to compare with. Gives its nodes what
  // a later survey has found, except for the entries that `is_jobs`.
  void adopt_survey(const std::function<bool(const std::string&)>& is_jobs);
  [[nodiscard]] bool has_surveyed() const { return has_surveyed_; }
  // From such a list.
  [[nodiscard]] std::vector<StagedEntry> surveyed_by(NodeId host) const;

  // These five are about the first host of `node`.
  [[nodiscard]] const StagedEntry* find(NodeId node, const std::string& path) const;
  [[nodiscard]] bool was_absent(NodeId node, const std::string& path) const;
  [[nodiscard]] bool has_file_under(NodeId node, const std::string& folder) const;
  [[nodiscard]] std::vector<StagedEntry> entries_in(NodeId node, const std::string& folder) const;
  [[nodiscard]] std::int64_t surveyed_ns(NodeId node) const;
  [[nodiscard]] const StagedEntry* find_here(const std::string& path) const;
  // Whether any file or link is known to be another here than on that node's first host.
  [[nodiscard]] bool differ_for(const NodeRecord& record) const;

  // Whether the file here is known to have the bytes that it had on the first host of `node`.
  [[nodiscard]] bool is_copy(NodeId node, const std::string& path) const;
  // A file is *back* if the node has removed it as a guest, and now runs on its first host again.
  [[nodiscard]] const std::set<std::string>& back_for(NodeId node) const;
  void on_removed_again(const std::string& path);

  // The node is about to replace or remove what is at or under `path`.
  void forget(NodeId node, const std::string& path);
  // Follows that for a call that removes or renames `path`. No other costs the first host its file,
  // since an open that was to replace it may fail.
  void on_removal(NodeId node, const std::string& path);
  void move(NodeId node, const std::string& from, const std::string& to);
  void note(NodeId node, const StagedEntry& entry);
  void save(NodeRecord& record);
  void restore(std::span<const NodeRecord> records);
  // Follows that. Gives the files of a node's first host the modes and owners that the node has set
  // as a guest, where the files were missing. Throws Error.
  void catch_up_on_attributes() const;

 private:
  using Entries = std::map<std::string, StagedEntry>;

  [[nodiscard]] std::string list_of(NodeId host) const;
  void survey_from(const std::string& top);
  void read_newest_files();
  [[nodiscard]] bool is_back_for(const NodeRecord& record, const StagedEntry& entry) const;

  const Journal& home_;
  const Residents& residents_;
  const Exemptions& exemptions_;
  JobId job_;
  bool has_surveyed_ = false;
  Entries here_;
  std::map<NodeId, Entries> of_first_hosts_;
  std::map<NodeId, Entries> forgotten_as_guest_;  // Since the last restore.
  std::map<NodeId, Entries> removed_as_guest_;
  std::map<NodeId, std::set<std::string>> back_;
};

// As it is now. Empty for any other kind of entry.
[[nodiscard]] std::optional<StagedEntry> describe_staged(const std::string& path);

}  // namespace tocsin::snapshot::files
