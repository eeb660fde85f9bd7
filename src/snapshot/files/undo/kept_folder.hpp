// What undos have taken out of the job's files without proof that it was the job's. It lies in the
// folder `kept` of their journal, and moves out of there as `tocsin-kept-JOB` when the job is over.
//
//   NAME.TAG            Bytes of the file NAME, at their old offsets, with holes between them.
//   NAME.earlier-TAG    The same, of a result that the job may not make alike again.
//   NAME.replaced-INODE The file itself, whose place a copy has taken. Somebody may have it open.
//   .removed/INODE      A file that an undo has emptied and removed, and that somebody may have
//   open.
//                       `INODE.path` is a symbolic link to its old path. If it has been written to
//                       by the end of the run, or still may be, it becomes NAME.replaced-INODE.
//   .removed/HASH.name  On a file server, a symbolic link that gives the INODE by the hash of the
//                       path at which the job had made it.
//   .times.WRITER       Times that the undos of that writer have taken back (others_times.hpp).
//   .ENTRY.note         What one of those is, and what would show that it is not needed.
//   .claim.OCCASION     Whoever creates it looks through the folder on that occasion.
//   .hold               The resume that is under way may be refused after its undo.
//   .missed             A symbolic link to something that the job has seen since the checkpoint,
//                       and that has gone or changed (recording/lost_work.hpp).
//
// Most of it is the job's after all. So bytes are dropped once their file has them again, and a
// replaced file is dropped at the end if nobody else has written to it, or has it open for
// that. The rest is the user's.
#pragma once

#include "snapshot/files/extents.hpp"
#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/messages.hpp"
#include "snapshot/files/undo/other_writers.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class KeptFolder {
 public:
  // The names that a file has had. The user is told the first.
  using Names = std::vector<std::string>;

  enum class Reason : std::uint8_t {
    unproven,  // The bytes may be somebody else's.
    held,      // They are the job's, and go as soon as it has got to a checkpoint.
    result,    // They are the job's, but it will make them again without a file that it had.
  };

  // A file whose time an undo sets back, though somebody else may have edited it.
  struct Time {
    std::string path;
    Stamp restored;
    std::int64_t later_ns = 0;

    static auto fields(auto& self) { return std::tie(self.path, self.restored, self.later_ns); }
  };

  explicit KeptFolder(const Journal& journal);
  // One at another `path`, whose bytes need not outlast a loss of power (earlier_results.hpp).
  KeptFolder(const Journal& journal, std::string path)
      : journal_(journal), path_(std::move(path)), is_synced_(journal.is_networked()) {}
  // Moves the entries of such a one here.
  void take_over(const KeptFolder& other) const;

  // Copies those bytes of `file`, and syncs them.
  KeptFile keep_bytes(int file, const Extents& extents, const Names& names,
                      Reason reason = Reason::unproven);
  // Gives `file` a name here, before a copy takes its own. `writes` are the job's, of which a lost
  // node's may yet arrive. Returns the entry, or nothing if the file system has no links.
  std::optional<std::string> keep_file(int file, const std::vector<const Written*>& writes,
                                       const Names& names);
  // Follows that, once the copy is in place.
  void seal(const std::string& entry) const;
  // Gives `file`, which is empty, a name here before it loses its last one.
  void keep_emptied(int file, const std::string& name);
  // Follows that, if the job had made the file at `path`, and so is likely to make it again.
  void offer_last_emptied(const std::string& path) const;
  // A file server does not say whether another host has an emptied file open, so a write to it
  // could come at any time. The job therefore goes on in the same inode, as if it had only been
  // truncated. `draft` is the new file for `path`. If the emptied one is just like it, that takes
  // the draft's place.
  [[nodiscard]] bool has_offer(const std::string& path) const;
  void take_offer(const std::string& path, const std::string& draft) const;
  // On a full disk it may do nothing.
  void keep_times(const std::vector<Time>& times) const;
  // Lets go of those that provably nobody has open. After a share, other nodes may still be at
  // work.
  void after_undo(bool is_share) const;
  void drop(const std::string& entry) const;

  // Asks the next undo to hold what it destroys, though that be the job's.
  void ask_to_hold() const;
  // Asks it to keep that until the job has written it again, since `missed` has gone.
  void ask_to_keep_results(const std::string& missed) const;
  // What either asks for, if anything.
  [[nodiscard]] std::optional<Reason> reason_to_keep_all() const;
  // Withdraws the second request after the undo. Returns its path, to only one of the nodes.
  [[nodiscard]] std::optional<std::string> take_missed() const;

  // Drops what is no longer needed, now that the job has confirmed `version`. It may run on another
  // thread, beside anything but an undo.
  void on_checkpoint(std::uint64_t version) const;
  // The same at the end of a run. One of the nodes that share the journal reports what is left, and
  // before that, once a second, that it is still reading.
  void on_end(const ListKept& end, bool has_had_checkpoint,
              const std::function<void(const Kept&)>& report);

 private:
  struct Note;

  void make() const;
  [[nodiscard]] bool claim(std::string_view occasion) const;
  [[nodiscard]] bool may_yet_be_written(const std::string& link, const std::string& old_path) const;
  void review_emptied(const std::vector<std::string>& inodes, bool is_final) const;
  [[nodiscard]] std::string offer_for(const std::string& path) const;
  void give_times_back() const;
  void move_out(Descriptor folder);
  void tidy_up(const Kept& kept) const;
  [[nodiscard]] std::vector<std::string> entries() const;
  [[nodiscard]] std::string note_path(const std::string& entry) const;
  [[nodiscard]] std::optional<Note> read_note(const std::string& entry) const;
  void write_note(const std::string& entry, const Note& note) const;
  void drop_rewritten(bool drops_held, const std::function<void()>& on_progress) const;
  void drop_if_unwritten(const std::string& entry, const std::function<void()>& on_progress) const;
  [[nodiscard]] KeptFile describe(const std::string& entry, const std::optional<Note>& note) const;

  const Journal& journal_;
  std::string path_;
  bool is_synced_ = true;             // A file server tells only at a sync that it has no room.
  std::vector<std::string> emptied_;  // The inodes that this object has kept by `keep_emptied`.
  mutable std::optional<LateWriters> late_writers_;
  Descriptor moved_;  // `path_` leads through it once the folder has left the journal.
};

}  // namespace tocsin::snapshot::files
