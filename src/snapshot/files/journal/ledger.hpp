// A host's own disk outlasts the agents and the runs that have used it. Its *ledger* tells the next
// one which entries there are the job's, and of which logical node (recording/reconciler.hpp).
//
// Each note is a symbolic link in the disk's journal, which is made before the entry. File systems
// keep changes of names in order, so no crash leaves an entry without its note, and no note needs a
// sync.
#pragma once

#include <map>
#include <span>

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class Ledger {
 public:
  enum class Origin : std::uint8_t {
    made,     // By the job, or by a restore.
    adopted,  // It was there before, and the node has renamed it, or had it in a checkpoint.
    found,    // It was there before, and the node has only changed it.
    removed,  // A restore has taken it away, so whatever has that name is not this node's.
  };

  struct Note {
    // As `since`, for an entry that the tracer has made with no undo record.
    static constexpr std::uint64_t unrecorded = UINT64_MAX;

    std::string path;
    NodeId node{};
    Origin origin = Origin::made;
    std::uint64_t since = 0;        // The node first changed it after this version.
    std::uint64_t restored_at = 0;  // The version for which a restore last made or removed it.
    const Journal* journal = nullptr;
    std::uint64_t given_up_at = 0;  // The first version in which the node no longer has it.
    // If a restore has let what it found stand for the node's entry: the checksum of its contents.
    std::optional<std::uint64_t> borrowed;
  };

  explicit Ledger(Journals& journals);

  // For the calls of the job that have yet to run.
  void before_change(const Journal& journal, const std::string& path, NodeId node);
  void before_rename(const std::string& from, const std::string& to, NodeId node);
  // That node now has the folder at `path` too, which another has made.
  void share(const std::string& path, NodeId node);
  // The tracer is about to make an entry for that node, which no undo will take back.
  void before_unrecorded_creation(const std::string& path, NodeId node);
  // Brings the notes in line with what the nodes own in that version.
  void on_cut(std::uint64_t version, std::span<const NodeRecord> records);
  void forget_before(std::uint64_t version);

  // The rest is for a restore.

  // Of what is at `path` now, or of what will be made there.
  [[nodiscard]] Origin origin_of(const std::string& path) const;
  // From the journals that are open, whichever tracer has written them. Sorted by path.
  [[nodiscard]] std::vector<Note> read_all() const;
  // The time after which the nodes of earlier tracers have changed nothing on that disk.
  [[nodiscard]] std::int64_t left_at_ns(const Journal& journal) const;
  [[nodiscard]] bool answers_for(const Note& note) const {
    return kept_.contains({note.path, note.node});
  }
  // This tracer then answers for no note, until it is given it by one of the next two.
  void start_at(std::uint64_t version);
  void keep(const Note& note);
  // Does nothing for a journal that has no ledger, since it is on no host's own disk.
  void write(const Note& note);
  static void erase(const Note& note);

 private:
  using Key = std::pair<std::string, NodeId>;
  struct Kept {
    Note note;
    std::optional<std::uint64_t> gone_at;  // The first version without the entry.
    bool seems_gone = false;               // At the last sweep.
  };

  [[nodiscard]] bool has_ledger(const Journal* journal) const;
  [[nodiscard]] bool is_in_no_version(const Note& note) const;
  void enter(const Journal& journal, const Key& key, Origin origin);
  void sweep();
  void write_given_up(const Note& note);

  Journals& journals_;
  std::int64_t started_ns_;
  std::uint64_t version_ = 0;
  std::map<Key, Kept> kept_;
  std::size_t room_ = 64;  // For notes, before those of entries that have gone are swept out.
};

}  // namespace tocsin::snapshot::files
