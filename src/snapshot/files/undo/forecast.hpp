#pragma once

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/undo/preview.hpp"
#include "snapshot/image/file_edition.hpp"
#include "snapshot/image/renewals.hpp"

namespace tocsin::snapshot::files {

[[nodiscard]] bool is_left_by(std::span<const image::Renewal> renewals,
                              const image::FileEdition& found);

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
  // Whether the restore may change `path` though `histories` do not show that.
  [[nodiscard]] bool lacks_records_of(const std::string& path) const;
  // Throws Error.
  const std::vector<History>& histories();
  // The next question reads the journals anew.
  void forget() { histories_.reset(); }
  // Whether there is anything to undo, and no earlier undo has begun with it. Throws Error.
  [[nodiscard]] bool has_untouched_work();
  // See masked_changes.hpp. `is_as_at_checkpoint` says that no call of the job's has moved the
  // file's ctime between `noted` and the checkpoint. True after an error.
  [[nodiscard]] bool has_others_change(const std::string& path, const image::FileEdition& noted,
                                       bool is_as_at_checkpoint);
  // The same for an output, which the job may have written since. `noted` is its last state.
  [[nodiscard]] bool has_others_change_of_output(const std::string& path,
                                                 const image::FileEdition& noted);
  // Whether an earlier undo to this version was the last to move the file's ctime. Throws Error.
  [[nodiscard]] bool is_left_by_undo(const image::FileEdition& found) const;
  // For an output of the checkpoint. Empty when in doubt. The resume may then be refused after its
  // undo, so that is asked to hold what the last run has written (kept_folder.hpp).
  [[nodiscard]] std::optional<Preview> preview(const std::string& path);

 private:
  // The first three throw Error.
  [[nodiscard]] std::vector<History> read_histories();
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
  InodeCache inodes_;
  bool has_asked_to_hold_ = false;
};

}  // namespace tocsin::snapshot::files
