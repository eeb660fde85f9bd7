#pragma once

#include "snapshot/files/recording/changes.hpp"
#include "snapshot/files/recording/claims.hpp"
#include "snapshot/files/recording/contents.hpp"
#include "snapshot/files/recording/copies.hpp"
#include "snapshot/files/recording/held_file.hpp"
#include "snapshot/files/recording/own_ignored_files.hpp"
#include "snapshot/files/recording/vacancies.hpp"
#include "snapshot/files/undo/folder_orders.hpp"

namespace tocsin::snapshot::files {

// Logs how to undo each change before it happens. Members throw Error if they cannot, and then the
// change must not happen. After a LookupError its call may be failed, and the job go on.
class Recorder {
 public:
  // What has to be completed once a call has returned.
  struct Call {
    std::optional<Contents::Writing> written;
    std::optional<std::string> makes_ignored;
    std::optional<std::pair<FileId, std::string>> changes_ignored;
    // The rest is for calls by path.
    Journal* journal = nullptr;
    std::uint64_t number = 0;
    std::optional<std::string> may_create;
    std::optional<FileId> found;  // What was at `may_create` before the call.
    std::string link_source;      // If it makes a hard link.
    bool opens = false;
    bool only_creates = false;  // A file or a folder, and on the job's only host.
    std::optional<std::pair<std::string, FileId>> takes;  // A name, from the file that has it.
    std::optional<std::string> subject;  // Where the file that it renames or changes is afterwards.
    std::optional<std::string> kept;     // A link in the journal that no other call's record needs.
    std::optional<std::string> arrival;  // Where it may put a file that has had no watched name.
    std::vector<std::string> folders;    // Whose entries or time it changes.

    [[nodiscard]] bool is_empty() const {
      return !written && !makes_ignored && !changes_ignored && journal == nullptr;
    }
  };

  // `on_change` gets each path at which the job changes something, though not for each change.
  Recorder(Journals& journals, std::function<void(Journal&, const std::string& path)> on_change);

  // The names that have to be locked from `before` until `after`.
  [[nodiscard]] NameLocks::Claim claim_of(const change::Change& change) {
    return find_claim(change, journals_);
  }
  // Unless the result is empty, pass it to `commit`, and then to `after`.
  [[nodiscard]] Call before(const change::Change& change);
  // After this the calls may run. If it throws, none may, and they need no `after`.
  void commit(std::span<const Call* const> calls);
  // All calls by path so far have returned.
  void end_turn() { call_count_ = (turn_of(call_count_) + 1) * calls_per_turn_max; }
  // There is no result if the process died before its call was seen to return. Other hosts learn
  // that a call by path is over only by `Journal::sync_outcomes`.
  void after(const Call& call, std::optional<long> result);

  // Returns the files that have been locked since the last call.
  std::set<FileId> end_version();
  // After a cut.
  void note_held(std::span<const HeldFile> held);
  void record_lock(const change::Lock& lock);
  [[nodiscard]] Journals& journals() { return journals_; }
  [[nodiscard]] FolderOrders& orders() { return orders_; }
  [[nodiscard]] Vacancies& vacancies() { return vacancies_; }
  [[nodiscard]] Contents& contents() { return contents_; }

 private:
  // How a removed file is kept. A copy is also made where a link cannot be.
  enum class Keep { a_link, a_copy };

  void record(const change::Write& write, Call& call);
  void record(const change::Truncate& truncate, Call& call);
  void record(const change::SyncFile& sync, Call&) { contents_.before_sync(sync.file); }
  void record(const change::Map& map, Call& call);
  void record(const change::Unprotect& unprotect, Call& call);
  void record(const change::Lock& lock, Call& call);
  void record(const change::Open& open, Call& call);
  void record(const change::Create& create, Call& call);
  void record(const change::Remove& remove, Call& call);
  void record(const change::Rename& rename, Call& call);
  void record(const change::SetAttributes& set, Call& call);
  void record(const change::SetTimes& set, Call& call);
  void record(const change::SetExtendedAttribute& set, Call& call);

  [[nodiscard]] bool is_unwatched(const std::string& path) const;
  // For a call that is about to change `path`: how the folder above is now. Logs its OldNames.
  [[nodiscard]] std::optional<Sighting> folder_of(const std::string& path, Journal& journal);
  bool start_call(const std::string& path, Call& call);
  void start_call(Journal& journal, const std::string& path, Call& call);
  void start_call_if_by_path(const std::string& file, Call& call);
  void note_plain_creation(const std::string& path, Call& call);
  void record_removal(const std::string& path, Call& call, Keep keep);
  void before_ignored_creation(const std::string& path, Call& call);
  void after_ignored_creation(const std::string& path);
  void note_ignored_read(const std::string& path);
  void tell_of_reads(Journal& journal);
  void note_if_ignored(const std::string& file, Call& call);
  [[nodiscard]] const std::set<Journal*>& journals_in_reach_of(std::uint64_t device);
  void log_ignored_files();
  void log_additions_to(const Status& moved, Journal& journal);
  void log_possible_move(const std::string& path, const Status& status);
  void record_if_copied(const std::string& path, const Status& status, bool is_own);
  void keep_held_file(const std::string& path, const Status& status);
  void record_ignored_removal(const std::string& path, Call& call);
  // For what is about to be renamed to an ignored path.
  void record_departure(const std::string& path, const Status& status, Call& call);
  // Logs all that `folder` holds as removed.
  void record_emptying(const std::string& folder, Call& call);
  static void record_extended_attributes(const std::string& path, Call& call);
  void record_order(const std::string& path, Journal& journal);
  void keep_file(const Target& target, Removed& removed, Call& call);
  [[nodiscard]] std::optional<std::string> spare_of(const Target& target, Journal& journal);
  // Returns the path that the record has, if the file is rolled back.
  std::optional<std::string> record_attributes(const std::string& file, Call& call);
  [[nodiscard]] std::optional<Sighting> after_creation(const Call& call);

  Journals& journals_;
  std::function<void(Journal&, const std::string&)> on_change_;
  Contents contents_;
  FolderOrders orders_;
  Vacancies vacancies_{journals_};
  std::set<FileId> locked_;
  std::set<FileId> locked_exclusively_;
  std::set<FileId> ordered_;  // Folders that need no further OldOrder in this version.
  std::set<FileId> hashed_;   // The same for OldNames.
  std::map<std::pair<FileId, std::string>, std::string> links_made_;  // Each with its source.
  std::map<std::pair<FileId, std::uint64_t>, std::optional<std::string>> spares_;  // By generation.
  std::set<std::string>
      own_ignored_;  // Ignored paths whose files a restored job would put there again.
  OwnIgnoredFiles own_ignored_files_;
  Copies copies_;
  std::set<std::string> held_ignored_;  // At some cut, which a rollback may go back to.
  std::map<std::uint64_t, std::set<Journal*>> journals_by_device_;  // Found once in each version.
  std::uint64_t call_count_ = 0;
  std::set<FileKey> ignored_reads_;   // Of this version.
  std::set<Journal*> told_of_reads_;  // These have a record of each.
};

}  // namespace tocsin::snapshot::files
