#pragma once

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/undo/preview.hpp"
#include "snapshot/image/file_edition.hpp"

namespace tocsin::snapshot::files {

// What an undo that is still to come will do. The journals are read only at the first question,
// which most jobs never ask.
class Forecast {
 public:
  // What the checkpoint and the register of runs know of the journals.
  struct Hints {
    std::set<std::string> of_outputs;
    std::set<std::string> arriving;  // The carried files that the restore will make.
    bool drops_records = false;      // The undo will change nothing.
  };

  Forecast(Journals& journals, JobId saver, std::uint64_t version, Hints hints)
      : journals_(journals), saver_(saver), version_(version), hints_(std::move(hints)) {}

  // True when in doubt.
  [[nodiscard]] bool may_change(const std::string& path);
  // The same, but quick for the many paths that a job may have made or removed.
  [[nodiscard]] bool explains_absence(const std::string& path);
  // The paths that `folder` may have now, each with the inode that is there, or zero. Empty unless
  // the job has renamed it or one above. Throws Error.
  using Places = std::map<std::string, std::uint64_t>;
  [[nodiscard]] const Places& places_of(const std::string& folder);
  // Whether the job has changed the name of `path` in the folder with that inode, wherever that
  // was, or the file that it had `read` there. Throws Error.
  [[nodiscard]] bool may_change_entry(const std::string& path, std::uint64_t folder_inode,
                                      const image::FileEdition& read);
  // The next question reads the journals anew.
  void forget();
  // Whether there is anything to undo, and no earlier undo has begun with it. False when in doubt.
  [[nodiscard]] bool has_untouched_work();
  // See masked_changes.hpp. `is_as_at_checkpoint` says that no call of the job's has moved the
  // file's ctime between `noted` and the checkpoint. False when in doubt.
  [[nodiscard]] bool has_others_change(const std::string& path, const image::FileEdition& noted,
                                       bool is_as_at_checkpoint);
  // The same for an output, which the job may have written since. `noted` is its last state.
  [[nodiscard]] bool has_others_change_of_output(const std::string& path,
                                                 const image::FileEdition& noted);
  // For an output of the checkpoint. Empty when in doubt. The resume may then be refused after its
  // undo, so that is asked to hold what the last run has written (kept_folder.hpp).
  [[nodiscard]] std::optional<Preview> preview(const std::string& path);

 private:
  // These throw Error.
  const std::vector<History>& histories();
  [[nodiscard]] std::optional<Preview> preview_if_sure(const std::string& path);
  [[nodiscard]] bool may_be_of_undo(std::uint64_t inode, std::int64_t changed_ns) const;
  [[nodiscard]] bool is_arriving(const std::string& path) const;
  [[nodiscard]] bool lacks_list() const;
  [[nodiscard]] bool has_journal_for(const std::string& path) const;

  Journals& journals_;
  JobId saver_;
  std::uint64_t version_;
  Hints hints_;
  std::optional<std::vector<History>> histories_;
  std::optional<std::set<std::string>> changed_paths_;  // Those that the histories name.
  std::map<std::string, Places> places_;
  InodeCache inodes_;
  bool has_asked_to_hold_ = false;
};

}  // namespace tocsin::snapshot::files
