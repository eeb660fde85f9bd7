// At a resume a host has only the notes of the logical nodes that run on it. Wherever the disk does
// not bear those out, another host's notes may explain why. So it asks all, by the hash of a path
// or of an inode (conference.hpp), and keeps only the answers that concern it:
//
//   It finds                                      It may learn that
//   an output with another inode or ctime         another host has since written or removed it
//   a changed input, or a new name where it       the job has made that (jobs_entries.hpp)
//   had looked
//   another node's entry in its disk's ledger     the checkpoint needs that (reconciler.hpp)
//
// The hosts confer before the undo, and again after it. Then each also tells all of what is still
// unexplained, since any of them may come upon it: a closed output that has changed or gone, or a
// listed folder with new entries. See journal/closed-outputs.md.
#pragma once

#include "snapshot/files/journal/ledger.hpp"
#include "snapshot/files/recording/conference.hpp"
#include "snapshot/files/recording/jobs_entries.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class Inquiry {
 public:
  // The job is to go back past the reading of the files at `read`.
  Inquiry(OutputStates& outputs, const Ledger& ledger, Conference conference,
          std::vector<NodeRecord> records, std::set<std::string> read)
      : outputs_(outputs),
        ledger_(ledger),
        conference_(std::move(conference)),
        records_(std::move(records)),
        read_(std::move(read)) {}

  // Returns this host's speech for the next round. There is none once all hosts have finished.
  [[nodiscard]] std::optional<Bytes> take_part(const Confer& round);

  [[nodiscard]] const std::vector<NodeRecord>& records() const { return records_; }
  // All that bears on those records.
  [[nodiscard]] JobsEntries jobs_entries() const;
  [[nodiscard]] const std::vector<LocalEntries>& of_other_nodes() const { return of_other_nodes_; }
  // Of other hosts' nodes. Each has only the first disks and one listing.
  [[nodiscard]] std::vector<NodeRecord> listed_elsewhere() const;

 private:
  struct Doubt {
    OutputState state;

    static auto fields(auto& self) { return std::tie(self.state); }
  };
  using Remark = std::variant<OutputState, Doubt, MadeName, LocalEntries, NodeRecord>;

  void ask(OutputKey key);
  // Also about the folders above it, which another host may have renamed.
  void ask_about(std::string path, std::uint64_t inode = 0);
  void ask_about_walk(const std::string& path);
  // Only about those that this host's own notes lack.
  void ask_who_made(const std::vector<std::string>& paths);
  void ask_first_questions();
  // Once all questions so far have been answered.
  void follow_up();
  void tell_once(const Remark& remark);
  void answer(std::set<OutputKey> keys);
  void take_in(Remark remark);

  OutputStates& outputs_;
  const Ledger& ledger_;
  Conference conference_;
  std::vector<NodeRecord> records_;
  std::set<std::string> read_;
  bool is_after_undo_ = false;
  bool has_followed_up_ = false;  // All hosts have, and nothing has been heard since.
  std::set<OutputKey> asked_;
  std::set<OutputKey> answered_;   // Since the last quiet round.
  std::set<OutputKey> own_names_;  // That needed no question.
  std::set<std::uint64_t> told_;   // The checksums of remarks.
  std::vector<MadeName> names_;
  std::vector<LocalEntries> of_other_nodes_;
  std::map<std::string, NodeRecord> listed_elsewhere_;  // By folder, of the first node.
};

}  // namespace tocsin::snapshot::files
