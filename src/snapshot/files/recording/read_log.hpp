#pragma once

#include <map>
#include <variant>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/messages.hpp"
#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// The inputs that each logical node has opened since a checkpoint, and the names that it has seen,
// in the home journal as reads.JOB-NODE/VERSION. If its host is lost, the host that takes the node
// over compares them, and so does a job that resumes (lost_work.hpp).
//
// The note of an open is sent to a file server at once, and others before the host's next change to
// a file, or after a second. No call waits for that. A restore that lacks a note ends as if the
// host had been lost just before that call. Notes that cannot be written stay in memory until they
// can.
class ReadLog {
 public:
  // Paths that a listing or a `stat` has shown to be there.
  using Seen = std::vector<std::string>;
  // The log's form of those of one folder. A reader gets it as a Seen.
  struct Names {
    std::string folder;  // With a slash at its end.
    std::string names;   // Likewise, each of them.

    static auto fields(auto& self) { return std::tie(self.folder, self.names); }
  };
  // Something that lost work had used, and that the job has yet to use again.
  struct Needed {
    std::string path;
    std::vector<std::string> places;  // Where it may be now.
    std::optional<Input> read;
    bool was_there = false;   // Since the last undo, or by the records, so an absence is a loss.
    bool must_recur = false;  // Otherwise it is one only if the job never uses it again.
    std::uint32_t review_count = 0;

    static auto fields(auto& self) {
      return std::tie(self.path, self.places, self.read, self.was_there, self.must_recur,
                      self.review_count);
    }
  };
  // An older file that the node has linked or renamed, so that any node may read it by a new name.
  struct Relabelled {
    Input file;

    static auto fields(auto& self) { return std::tie(self.file); }
  };
  using Subject =
      std::variant<Input, Alias, UsedSoftware, Seen, Names, std::vector<Needed>, Relabelled>;

  struct Note {
    NodeId host{};  // On whose disks the path was looked up.
    Subject subject;
    bool is_own = false;        // The node has made that file, on a local disk.
    bool is_older = false;      // That input was already there at the last checkpoint.
    std::uint64_t version = 0;  // That of its log.

    static auto fields(auto& self) {
      return std::tie(self.host, self.subject, self.is_own, self.is_older);
    }
  };

  // Throws Error.
  ReadLog(const Journal& home, const Settings& settings);

  void append(NodeId node, std::uint64_t version, Subject subject, bool is_own = false,
              bool is_older = false);
  // Notes each path once in a version, but none of the kernel's or of Python's. The note is
  // appended by the next `flush`.
  void note_seen(NodeId node, std::uint64_t version, const std::string& path);
  void flush();
  // Whether a note since the last `close` has that path.
  [[nodiscard]] bool has_noted(NodeId node, const std::string& path);
  // Before a change to the job's files, which may rest on what it has read: waits until the disk
  // has had room for all notes. Throws Error.
  void complete();
  // Starts to write all notes to the disk or the file server, if they must outlive this host.
  void write_back();
  [[nodiscard]] bool lags() const { return lags_; }  // Whether that has anything to do.
  // At the end of each version. A file server cannot remove a file that is open.
  void close();

  // For a rollback: what this job has noted for `node` after checkpoint `version`, oldest first. No
  // later rollback gets these notes, since an undo may have run by then. Throws Error.
  [[nodiscard]] std::vector<Note> take(NodeId node, std::uint64_t version);
  // The same, but the notes stay.
  [[nodiscard]] std::vector<Note> read(NodeId node, std::uint64_t version) const;
  // For a resume: the same of earlier jobs, taken or not. Throws Error.
  [[nodiscard]] std::vector<Note> read_earlier(NodeId node, std::uint64_t version) const;
  // It may run on another thread.
  void remove_before(NodeId node, std::uint64_t version) const;
  // After an undo to `version`. The older notes stay, since the job may yet go back further.
  void remove_after(NodeId node, std::uint64_t version);

 private:
  // With open addressing, since an allocation for each name would double the time of a listing.
  class Hashes {
   public:
    bool insert(std::uint64_t hash);  // False if it was there.
    [[nodiscard]] bool contains(std::uint64_t hash) const;

   private:
    [[nodiscard]] std::size_t slot_of(std::uint64_t hash) const;

    std::vector<std::uint64_t> slots_;
    std::size_t count_ = 0;
  };

  // Successive paths of one folder, as from one call of getdents64.
  struct Sight {
    NodeId node{};
    std::uint64_t version = 0;
    Names all;
  };

  struct File {
    Descriptor descriptor;
    Bytes unwritten;  // It may begin in the midst of a note.
  };
  using Key = std::pair<NodeId, std::uint64_t>;  // With the version.

  // False, with errno set, if some stay unwritten.
  bool write(const Key& key, File& file);
  [[nodiscard]] std::string folder_of(NodeId node) const;
  [[nodiscard]] std::vector<std::string> earlier_folders_of(NodeId node) const;
  void remove_if(NodeId node, const std::function<bool(std::uint64_t version)>& is_obsolete) const;

  const Journal& home_;
  JobId job_;
  NodeId host_;
  bool durable_;
  std::vector<std::string> earlier_names_;  // Of the folders that earlier jobs have left.
  std::map<Key, File> files_;
  bool lags_ = false;
  Hashes seen_;    // Of this version's paths and sights, with their nodes.
  Hashes opened_;  // Of the other paths in this version's notes.
  std::vector<Sight> unflushed_;
};

}  // namespace tocsin::snapshot::files
