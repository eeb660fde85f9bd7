// A *joint folder* is one in which several nodes undo their shares at once (sharing.hpp). None of
// them can set its time back, or note the old order of its entries, while the others still change
// it. So each reports what its records say of the folder, the lead merges the reports and stores
// the result in the journal, and the pass that follows the shares acts on it.
#pragma once

#include "snapshot/files/undo/history.hpp"
#include "snapshot/files/undo/removal_bin.hpp"
#include "snapshot/files/undo/renewals.hpp"

namespace tocsin::snapshot::files {

// What some steps say of one folder.
struct FolderReport {
  // Where to find a record.
  struct Source {
    std::uint64_t time = 0;
    std::string log;  // See `key_of_log`.
    std::uint64_t offset = 0;

    static auto fields(auto& self) { return std::tie(self.time, self.log, self.offset); }
  };

  std::string path;
  std::optional<Sighting> found;  // By the earliest call in it.
  std::uint64_t found_time = 0;   // Of that call's record.
  std::optional<TimeRange> left;  // The times that the calls gave it.
  bool has_unended_call = false;  // Which may have given it any time.
  bool may_get_copy = false;      // The undo may replace a file in it, or move one aside.
  std::optional<Source> names;    // The earliest OldNames.
  std::optional<Source> order;    // The earliest OldOrder.

  static auto fields(auto& self) {
    return std::tie(self.path, self.found, self.found_time, self.left, self.has_unended_call,
                    self.may_get_copy, self.names, self.order);
  }
};

// Members throw Error.
class JointFolders {
 public:
  using IsJoint = std::function<bool(const std::string& folder)>;

  // Moves what the steps say of joint folders out of `history`, so that a pass leaves those alone.
  void take_from(History& history, const IsJoint& is_joint);
  void add(const FolderReport& report);
  [[nodiscard]] bool has(const std::string& folder) const { return by_path_.contains(folder); }
  [[nodiscard]] std::vector<FolderReport> reports() const;
  // Before any share is undone, decides what each folder is to be left with, and stores that.
  void store(const Journal& journal, std::uint64_t version) const;

  // Whether shares may have been undone, and the pass that follows them has yet to finish.
  [[nodiscard]] static bool are_stored(const Journal& journal);
  // These two are for that pass, after its last step.
  static void restore(const Journal& journal, std::uint64_t version, Renewals& renewals);
  static void remove_stored(const Journal& journal, const RemovalBin& bin);

 private:
  std::map<std::string, FolderReport> by_path_;
};

}  // namespace tocsin::snapshot::files
