// What the job itself has done to a name since a checkpoint, by the undo records of all nodes.
#pragma once

#include <span>

#include "snapshot/files/recording/node_record.hpp"
#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

class NameHistory {
 public:
  struct Trace {
    // Each path that the job's renames may have given the entry, before or after it was used. After
    // `mv out done`, both out/day1 and done/day1 have these two.
    std::set<std::string> places;
    bool may_be_gone = false;  // The job has changed the entry itself, or a link on the way to it.
    bool may_be_new = false;   // It need not have been there at the checkpoint.
    bool is_removed = false;
    bool is_written = false;
    bool has_new_ctime = false;
  };

  // `histories` has to outlive this object.
  explicit NameHistory(std::span<const History> histories);

  // `paths` are all that are known of one entry. `read` is set if the job has read a file there.
  [[nodiscard]] Trace trace(std::span<const std::string> paths, const std::optional<Input>& read);

 private:
  using Step = History::Step;
  // The renames, by their two paths. Each has a number, which grows in the direction of the search.
  using Moves = std::map<std::string, std::map<std::string, std::set<std::int64_t>>>;

  void add(const Step& step, std::int64_t number);
  [[nodiscard]] std::vector<std::string> way_to(const std::string& path, bool follows);
  [[nodiscard]] std::vector<const Step*> steps_at(const std::string& path);
  void look_at_way(const std::string& entry, Trace& trace);

  Moves forward_;
  Moves backward_;
  // By path, and again by the folder's inode and the name, since a folder may have two mounts.
  std::multimap<std::string, const Step*> by_name_;
  std::multimap<std::uint64_t, const Step*> by_inode_;
  std::map<std::string, std::vector<std::string>> ways_;  // To folders.
  std::map<std::string, std::uint64_t> folder_inodes_;
};

}  // namespace tocsin::snapshot::files
