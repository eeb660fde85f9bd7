// A descriptor, a mapping and a working folder each hold an inode, but an image has only their
// names. Somebody may have moved one aside since the checkpoint and put another in its place, as
// logrotate or an editor does. A restored process must not write into that one. So after an undo:
//
//   The name leads to                                The process
//   the same inode, or to Tocsin's copy of it        opens that name
//   another or none, and the inode has a new name    opens the new name
//   another, and the inode is not found              is not restored, and the job ends
//
// What a process only reads is compared by its contents (input_checks.hpp). So are the outputs of a
// job that resumes (output_states.hpp), whose files may all be copies.
#pragma once

#include <map>
#include <span>

#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/held_file.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

class HeldInodes {
 public:
  HeldInodes(Journals& journals, const Exemptions& exemptions, JobId job)
      : journals_(journals), exemptions_(exemptions), job_(job) {}

  // At a cut, notes what the record's node has of `held`.
  void save(std::span<const HeldFile> held, NodeRecord& record) const;
  // After the undo to `version`. `disks` are this host's. Throws Error.
  void find_again(std::span<const NodeRecord> records, std::uint64_t version, const Disks& disks);
  // Where a restored process finds what it held at `path`.
  [[nodiscard]] std::string place_of(const std::string& path) const;

 private:
  void find_again(const HeldInode& old, const std::optional<HeldInode>& present,
                  std::uint64_t version);
  [[nodiscard]] bool is_made_by_undo(const HeldInode& present, std::uint64_t version);
  [[nodiscard]] bool may_be_old_folder(const HeldInode& old) const;

  Journals& journals_;
  const Exemptions& exemptions_;
  JobId job_;
  std::map<std::string, std::string> places_;  // Of those that have moved.
  std::optional<std::set<std::uint64_t>> made_by_undos_;
  // What the last restore of that version has given the processes, by their paths at the
  // checkpoint.
  std::uint64_t restored_version_ = 0;
  std::map<std::string, HeldInode> restored_;
};

}  // namespace tocsin::snapshot::files
