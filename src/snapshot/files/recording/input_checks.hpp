#pragma once

#include <functional>
#include <set>

#include "snapshot/files/recording/additions.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/jobs_entries.hpp"
#include "snapshot/files/recording/node_record.hpp"
#include "snapshot/files/undo/forecast.hpp"
#include "snapshot/image/renewals.hpp"

namespace tocsin::snapshot::files {

// Compares the inputs that a checkpoint has noted with the files that are there at its restore. One
// that is not proved to be the same (image/file_edition.hpp) keeps the processes from being
// restored:
//
//                     at a rollback               at a resume
//   open or mapped    has to be the same          has to be the same
//   closed            see inputs.hpp              has to be the same, or gone
//
// An open file may have grown. At a resume, the symbolic links by which the node has opened them
// must still lead to them, or to copies, unless the job has made those links. A closed one is not
// compared if it is the job's own (jobs_entries.hpp), if the job has seen it change, or is now a
// guest on its disk; inputs.hpp checks the last kind when it is opened.
//
// A resume is also refused for an entry that somebody has added where the node had found none
// (absences.hpp), or to a folder that it had listed (input_listings.hpp).
class InputChecks {
 public:
  struct Objection {
    std::string reason;
    bool is_about_host = false;  // Another host's disk may have the right file.
  };
  using MayBeUndone = std::function<bool(const std::string& path)>;

  InputChecks(Journals& journals, const Exemptions& exemptions, const Disks& disks,
              std::vector<NodeRecord> records, bool resumes, JobsEntries own);

  // At a resume, once the hosts have conferred after the undo (inquiry.hpp).
  void learn(JobsEntries own, std::vector<NodeRecord> listed_elsewhere) {
    own_ = std::move(own);
    listed_elsewhere_ = std::move(listed_elsewhere);
  }
  // Before the undo. A file that the undo may change is left for afterwards.
  [[nodiscard]] std::optional<Objection> check_ahead(Forecast& forecast);
  // After it. `renewals` lists the files that it has touched, up to a limit.
  [[nodiscard]] std::optional<Objection> check(std::span<const image::Renewal> renewals);
  // For a host that is about to leave: an open input that this host has no copy of, if any.
  [[nodiscard]] std::optional<std::string> find_namesake() const;

  // Without the inputs that no longer matter.
  [[nodiscard]] const std::vector<NodeRecord>& records() const { return records_; }
  // After `check`: what the job goes on with for now.
  [[nodiscard]] const std::vector<Addition>& additions() const { return additions_; }
  // After `check`: warnings that name those, and all else that is new in a listed folder.
  [[nodiscard]] std::vector<std::string> describe_additions() const;

 private:
  using Excuse = std::function<bool(const Input&, const image::FileEdition& found)>;

  [[nodiscard]] std::optional<Objection> find_objection(const Excuse& is_excused);
  [[nodiscard]] std::optional<Objection> find_relinked(const MayBeUndone& may_be_undone) const;
  [[nodiscard]] std::optional<Objection> find_added(const MayBeUndone& may_be_undone);
  [[nodiscard]] std::set<std::string> paths_read() const;
  // Whether a new entry at `path` is the job's own, is exempt, or is on another disk than it saw.
  [[nodiscard]] bool is_expected(const NodeRecord& record, const std::string& path) const;
  [[nodiscard]] std::optional<std::string> place_of(const Absence& absence) const;
  [[nodiscard]] bool is_as_undo_left_it(const Input& input, const image::FileEdition& found) const;

  Journals& journals_;
  const Exemptions& exemptions_;
  const Disks& disks_;
  std::vector<NodeRecord> records_;
  bool resumes_;
  JobsEntries own_;
  std::vector<NodeRecord> listed_elsewhere_;
  std::set<std::string> undone_;    // The paths that `check_ahead` has left for afterwards.
  std::set<std::string> unproved_;  // Those whose ctimes somebody else has moved after the job did.
  std::vector<Addition> additions_;
};

// A store through a shared mapping need not move the file's ctime, so another node's checksum of
// that file may be stale. A node that has one at a cut leaves this mark in the file's journal.
[[nodiscard]] std::string mapping_mark(std::uint64_t inode);

}  // namespace tocsin::snapshot::files
