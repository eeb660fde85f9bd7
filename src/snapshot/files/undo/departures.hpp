// What the job has renamed to an ignored path may have been changed or removed there, with no
// record. So the call has also logged all that it took along, as if that had been removed
// (recording/renames.cpp). An undo takes away whatever those records do not account for, and
// renames the rest back. The records then make anew what is missing, and restore the contents.
#pragma once

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class Departure {
 public:
  // Empty unless `step`, which is one of the history's and has a Renamed record, is such a rename.
  [[nodiscard]] static std::optional<Departure> of(const History& history,
                                                   const History::Step& step);

  // Whether the new name still leads to what was moved.
  [[nodiscard]] bool is_in_place() const;
  // What has been added below the new name, each entry before its folder.
  [[nodiscard]] std::vector<std::string> find_additions() const;
  // A record that makes an empty one under the old name.
  [[nodiscard]] const Removed& as_removal() const { return removal_; }

 private:
  [[nodiscard]] bool is_as_moved(const std::string& path, const Status& status) const;
  void add_additions_in(const std::string& folder, std::vector<std::string>& additions) const;

  Removed removal_;
  std::string new_name_;
  std::map<std::string, Sighting> moved_;  // By the paths that they were given.
  bool has_lasting_inodes_ = false;
};

}  // namespace tocsin::snapshot::files
