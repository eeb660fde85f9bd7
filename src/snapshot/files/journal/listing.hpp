// A home journal's list of the job's journals. Each entry is a symbolic link, since one call makes
// that whole or finds that another node was first.
//
//   other.KEY         Names a journal. KEY is a hash of its path, or of its file system's root.
//   used.KEY.PLACE.JOB.VERSION
//                     That job has used that journal from that version on, on the disk that PLACE
//                     identifies. It leads to the first thing beside it that the job changed.
//
// A job with --checkpoint-dir keeps a *copy* of the list there. It leads to the records on other
// file systems if the working folder has been emptied, or was on the disk of a host that has gone.
#pragma once

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::snapshot::files {

// Of the list in the folder that `path` leads to. Throws Error.
[[nodiscard]] std::vector<ListEntry> entries_in(const std::string& path);

// Its members throw Error.
class Listing {
 public:
  // `copy` may be null.
  Listing(const Journal& home, bool durable, const JournalFolder* copy)
      : home_(home), durable_(durable), copy_(copy) {}

  // Returns the journal that was proposed first for the file system at `root`.
  [[nodiscard]] std::string agree(const std::string& root, const std::string& journal) const;
  // Before `journal` gets its first record, of the file at `path`. Returns its entries.
  std::vector<ListEntry> note_use(const std::string& journal, JobId job, std::uint64_t version,
                                  const std::string& path) const;
  // For one that has records of an earlier job.
  void add_journal(const std::string& journal) const;
  // Adds those of another host's list.
  void add(const std::vector<ListEntry>& entries) const;

  [[nodiscard]] std::vector<ListEntry> entries() const { return entries_in(home_.path()); }
  [[nodiscard]] std::set<std::string> journals() const;
  // For a journal that this host does not find. That is harmless if it has no records after
  // `version`, which `saver` saved, or was on another host's own disk, or went together with its
  // files. Otherwise this gives a message.
  [[nodiscard]] std::optional<std::string> find_loss(const std::string& journal, JobId saver,
                                                     std::uint64_t version) const;
  // Accepts that loss, if there is one.
  void forget_uses(const std::string& journal) const;

 private:
  [[nodiscard]] std::optional<std::string> read(const std::string& name) const;

  const Journal& home_;
  bool durable_;
  const JournalFolder* copy_;
};

}  // namespace tocsin::snapshot::files
