#pragma once

#include <functional>
#include <map>

#include "snapshot/files/journal/listing.hpp"

namespace tocsin::snapshot::files {

// Throws Error if the run's home journal is there, but is no longer private.
void check_not_exposed(const std::string& journal);

// Whether `path` is in /proc, /sys or /dev, where files are not data.
[[nodiscard]] bool is_kernel_interface(const std::string& path);

// A change must wait, since the other hosts have yet to learn of its journal.
class JournalUnknown : public Error {
 public:
  using Error::Error;
};

// The journals that this node uses, one for each file system. The *home* journal is the one in the
// settings. It lists the others, so that nodes agree on them and find those of a lost node.
//
// If all hosts share one home, that list is enough, and the home also serves its own file system.
// Otherwise each has a copy of the list, and no journal is used before other hosts have learned of
// it. Members throw Error.
class Journals {
 public:
  Journals(const Settings& settings, std::function<void(const NewJournal&)> on_new);

  // The journal for the file at `path`, which need not exist. Null if that is not rolled back.
  // Throws JournalUnknown until `on_known`.
  [[nodiscard]] Journal* journal_for(const std::string& path);
  // The same, for a change that needs no undo record, and so need not wait.
  [[nodiscard]] Journal* choose_journal(const std::string& path);
  // Only among the journals that are open. Null if none is on that disk.
  [[nodiscard]] const Journal* find_for(const std::string& path) const;
  void on_known(const std::string& folder) { unknown_.erase(folder); }
  // Throws if this node is fenced in the journal that it uses for `path`. It touches no other disk.
  void check_fence_at(const std::string& path) const;
  [[nodiscard]] bool is_ignored(const std::string& path) const;
  [[nodiscard]] bool is_ignored_by_flag(const std::string& path) const;
  [[nodiscard]] Journal& home() { return *home_; }
  [[nodiscard]] const Journal& home() const { return *home_; }
  [[nodiscard]] Listing listing() const {
    return {*home_, durable_, list_copy_ ? &*list_copy_ : nullptr};
  }
  // Whether all hosts that the job began with have this home. Until that is settled, one that has
  // yet to start counts against it.
  [[nodiscard]] bool is_home_shared() const;
  // Call it once those have all started or been fenced. Returns the verdict, which never changes.
  bool settle_sharing();
  // A host that joins takes the job's verdict. False if that is untrue of this host.
  [[nodiscard]] bool adopt_sharing(bool shares_home);
  // Whether the job has ever had more than one host.
  [[nodiscard]] bool has_other_hosts() const { return has_other_hosts_; }
  [[nodiscard]] bool is_only_host() const { return founder_count_ == 1 && !has_other_hosts_; }
  void on_other_hosts();
  [[nodiscard]] std::map<std::string, Journal>& opened() { return by_folder_; }
  // Among those.
  [[nodiscard]] const Journal* find(const std::string& folder) const {
    const auto found = by_folder_.find(folder);
    return found != by_folder_.end() ? &found->second : nullptr;
  }

  // Null if this host sees no journal of this user there.
  Journal* open(const std::string& folder);
  // Opens those in the home journal's list that this host can see.
  void open_listed();
  // The same, and returns the one on that device, or null.
  [[nodiscard]] Journal* find_on(std::uint64_t device);
  // Opens them too, but throws if one that matters to `version`, which `saver` saved, has been
  // removed.
  void open_for_undo(JobId saver, std::uint64_t version);
  // From now on, the journals that are missing from this host's local disks are not missed.
  void accept_emptied_disks();
  void start_logs(std::uint64_t version);
  // Fences this node. The last to leave removes the journals, unless they are durable.
  void leave();
  void remove_all();

  // The rest is for a job with --checkpoint-dir.

  // Returns the entries that hosts with other homes must learn before an undo.
  [[nodiscard]] std::vector<ListEntry> gather_entries();
  // The user has said that the files beside a journal that is missing need not go back.
  void accept_losses();
  // Leaves the copy of the list in the checkpoint folder, which also says that the run has begun.
  void copy_list();
  // Moves the home journal out of `folder`, if it would keep the job from removing that, or would
  // be moved with it to where no later job looks.
  void make_way(const std::string& folder, bool is_moved) const;
  // Since `copy_list`. It may run on another thread, beside anything but that.
  [[nodiscard]] bool is_checkpoint_folder_renamed() const;
  [[nodiscard]] const std::string& checkpoint_folder() const { return checkpoint_folder_; }
  // A folder on each file system that has the run's checkpoints, records or ignored files.
  [[nodiscard]] std::vector<std::string> folders_of_run() const;

 private:
  // Where hosts have folders of their own, one mount of a device may be shared and another not.
  struct Disk {
    std::uint64_t device = 0;
    std::uint64_t mount = 0;

    friend auto operator<=>(const Disk&, const Disk&) = default;
  };

  Journal& adopt(JournalFolder folder);
  // Null if something else has that name.
  Journal* make(const std::string& folder);
  Journal* open_afresh(const std::string& folder);
  Journal* open_unless_removed(const std::string& folder, JobId saver, std::uint64_t version);
  Journal& make_in(const std::string& parent);
  Journal& open_home(const Settings& settings);
  Journal& choose_for(const std::string& path, const std::string& folder, const Disk& disk);
  Journal& find_or_make(const std::string& root, const std::string& highest, const Disk& disk);
  void check_none_missed_in(const std::string& parent);
  // The homes of this run's other hosts, where these lie beside this one.
  [[nodiscard]] std::vector<JournalFolder> neighboring_homes() const;
  [[nodiscard]] std::optional<Disk> disk_of(const std::string& folder) const;

  std::function<void(const NewJournal&)> on_new_;
  std::size_t founder_count_;
  bool has_other_hosts_ = founder_count_ > 1;
  JobId job_;
  Bytes naming_key_;
  std::string writer_;
  bool durable_;
  std::string working_folder_;     // As it was at the start.
  std::string checkpoint_folder_;  // Empty if there is none.
  std::optional<JournalFolder> list_copy_;
  std::optional<std::string> list_copy_place_;  // Its real path when the job began.
  std::optional<JobId> resumed_;  // The job that saved the checkpoint which this one began from.
  std::vector<std::string> ignored_;
  std::uint64_t version_ = 0;
  std::map<std::string, Journal> by_folder_;
  std::map<Disk, Journal*> by_disk_;
  std::set<std::string> unknown_;
  std::optional<bool> shares_home_;  // Empty until it is settled.
  Journal* home_;
};

}  // namespace tocsin::snapshot::files
