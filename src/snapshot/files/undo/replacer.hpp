// A lost node may still change the files that it was in the midst of writing, or had mapped, when
// it wakes or from its cache. Each of those is replaced by a copy, which leaves the node writing to
// a file in the kept folder. So is each that it had locked exclusively, or still has a shared lock
// on. A named pipe that it had open is made anew. A file is also replaced for the sake of somebody
// who reads it (readers.hpp).
#pragma once

#include "snapshot/files/undo/other_writers.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/files/undo/progress_log.hpp"
#include "snapshot/files/undo/readers.hpp"
#include "snapshot/files/undo/renewals.hpp"
#include "snapshot/files/undo/rescue.hpp"

namespace tocsin::snapshot::files {

// Follows the steps of one pass. Members throw Error. A copy may leave out the bytes beyond
// `size_needed`.
class Replacer {
 public:
  // `audited` has the stamp that the audit saw on each file.
  Replacer(const Journal& journal, const History& history, const std::set<std::string>& may_wake,
           std::map<FileId, Stamp> audited, Rescue& rescue, ProgressLog& progress,
           Renewals& renewals)
      : journal_(journal),
        history_(history),
        may_wake_(may_wake),
        audited_(std::move(audited)),
        rescue_(rescue),
        progress_(progress),
        renewals_(renewals) {}

  // For a step whose burst has no end, or that an interrupted undo may have been in.
  void replace_if_exposed(const History::Step& step, const std::string& path,
                          std::uint64_t size_needed, bool undoer_may_wake);
  // For the newest step of a run that changes the file. It stays in place if it cannot be copied,
  // or if somebody has it open for writing.
  void leave_to_readers(const History::Step& newest, const std::string& path,
                        std::uint64_t size_needed);
  void free_lock(const History::Step& step, const Locked& locked);
  void replace(const History::Step& step, const std::string& path, std::uint64_t size_needed);
  // Moves the folder's entries into a new one, which takes its place.
  void replace_folder(const std::string& path);
  // Puts a copy of the file behind the handle `kept` at `path`.
  void copy_to(int kept, const std::string& path);
  // Whether this pass has put it in place.
  [[nodiscard]] bool is_copy(const std::string& path) const;
  [[nodiscard]] bool is_copy(FileId id) const { return copies_.contains(id); }

  // Before the pass first touches a file. These throw if somebody has changed it since the audit.
  void check_as_audited(const Status& status, const std::string& path);
  void check_as_audited(const std::string& path);
  // The regular file of `step`, opened with O_PATH.
  [[nodiscard]] Descriptor hold(const History::Step& step, const std::string& path) const;

 private:
  void replace_if_possible(const History::Step& step, const std::string& path,
                           std::uint64_t size_needed);
  void replace_at_all_names(const History::Step& step, const std::string& path,
                            std::uint64_t size_needed);
  void relink_in_other_versions(const std::string& path, FileId replaced);
  void free_pipe(const Locked& locked, const Status& status);
  void put_in_place(const std::string& path, const std::function<FileId(const Place&)>& make,
                    const std::function<bool()>& is_up_to_date);
  [[nodiscard]] bool is_written_by_lost_node(FileId id, const std::string& path) const;
  void check_no_other_writer(const std::string& path);

  const Journal& journal_;
  const History& history_;
  const std::set<std::string>& may_wake_;
  std::map<FileId, Stamp> audited_;  // The files that the pass has yet to touch.
  Rescue& rescue_;
  ProgressLog& progress_;
  Renewals& renewals_;
  Readers readers_{journal_};
  std::set<FileId> copies_;
  std::optional<std::multimap<std::string, OtherWriter>> other_writers_;
};

}  // namespace tocsin::snapshot::files
