#pragma once

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/messages.hpp"
#include "snapshot/files/undo/authorship.hpp"

namespace tocsin::snapshot::files {

// A history that may be undone, as far as can be told before any file is touched.
class AuditedHistory {
 public:
  // Throws Error if a writer that `may_wake` has a call under way, or if somebody else has changed
  // one of the files. The first two arguments have to outlive this object.
  AuditedHistory(const Journal& journal, History& history, const IsIgnored& is_ignored,
                 std::set<std::string> may_wake, std::uint64_t version, bool has_strangers = false);
  AuditedHistory(const AuditedHistory&) = delete;

  // Call it once. Returns the bytes that it has kept. Throws Error.
  std::vector<KeptFile> undo(const Undo& request);

 private:
  const Journal& journal_;
  History& history_;
  std::set<std::string> may_wake_;
  Lineage lineage_;
  Authorship authorship_{history_, lineage_};
  std::map<FileId, Stamp> stamps_;
};

// Returns the writers of those that may wake. Throws Error.
std::set<std::string> fence_hosts(const Journal& journal, JobId job,
                                  const std::vector<LostHost>& lost);

struct UndoPaths {
  IsIgnored is_ignored = [](const std::string&) { return false; };
  decltype(History::may_be_cleaned) may_be_cleaned = History().may_be_cleaned;
};

// Undoes what any node has recorded in `journal` since the request's version, newest first, and
// removes those records. Of the nodes that share the journal, the first to arrive does it all, and
// the others return at once. The nodes may have undone most of it by then (sharing.hpp). Returns
// the bytes that it has kept. Throws Error.
//
// A backup of the job's folders leaves out the journals that lie elsewhere, which then tell of runs
// that its checkpoint folder does not know. Only the user can say whether the files of those runs
// have all been put back. So if the journal `has_strangers`, its records are dropped on that word.
std::vector<KeptFile> undo(Journal& journal, JobId job, const Undo& request, const UndoPaths& paths,
                           bool has_strangers = false);

// Throws as `undo` would, but changes none of the job's files. A refusal in one journal must not
// come after another has been undone.
void rehearse_undo(Journal& journal, JobId job, const Undo& request, const UndoPaths& paths,
                   bool has_strangers);

// Whether the user has given that word.
[[nodiscard]] bool has_waiver(const Journal& journal, std::uint64_t version);

}  // namespace tocsin::snapshot::files
