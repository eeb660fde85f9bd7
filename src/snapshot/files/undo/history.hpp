#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// What all nodes have recorded in one journal since a version, and has not been undone yet.
struct History {
  enum class Outcome { succeeded, failed, unknown };

  struct Step {
    Entry entry;  // OldBytes comes without its bytes, which are read again when they are needed.
    std::uint64_t time = 0;
    std::size_t log = 0;  // An index into `logs`.
    std::uint64_t offset = 0;
    // Of its call by path. For a record of a burst, `unknown` means that the burst has no end.
    Outcome outcome = Outcome::succeeded;
    std::uint64_t call = 0;
    std::optional<Sighting> made;                 // By its call.
    std::optional<InodeState> left;               // The same.
    std::optional<std::int64_t> folders_left_ns;  // The same.
    std::optional<Sighting> link_source;          // Of a Created. See LinkSource.
    std::optional<Transit> transit;               // Of a CallStart, if the fence can stop its call.
    bool leaves_ignored = false;  // It is a rename from a place that does not go back.
    bool spares_twin = false;  // It is a removal that can be undone without the file's other name.
    bool removes_written = false;  // The job has changed the contents of the file that it removes.
    bool removes_new = false;      // The job has made that file within this history.
    std::uint64_t old_size = 0;    // How many bytes its OldBytes record has.
    std::int64_t saved_ns = INT64_MAX;  // They were read by then. See SavedAt.
    bool follows_others_write = false;  // The same.
    bool was_hole = false;              // The log has an OldHole in place of that record.
    std::size_t share = 0;  // Numbers the interrupted share that it is in. Zero if there is none.
    // Of its burst.
    Sighting seen;
    bool may_have_new_owner = false;  // Since then.
    bool is_cached = false;
    bool may_have_written = true;
    bool is_stopped_by_fence = false;            // It has no end, but its node can write no more.
    std::uint64_t size_left = 0;                 // Only if it has an end.
    std::optional<InodeState> burst_left;        // See BurstLeft.
    std::optional<std::uint64_t> old_checksum;   // See OldChecksum.
    std::optional<std::int64_t> others_time_ns;  // See others_times.hpp.
    // A *run* is one file's steps on its contents, with no other step on that file between them.
    const Step* older_in_run = nullptr;
    bool is_in_joint_folder = false;  // A later pass restores that folder (joint_folders.hpp).
  };

  // An undo that did not finish.
  struct Interruption {
    std::string log;
    std::size_t share = 0;                 // As in its steps. Zero if it was to undo all steps.
    std::optional<std::string> path;       // If it was in the midst of a call by path.
    std::optional<Copying> copy;           // A temporary file that it may have left.
    std::optional<Transit> transit;        // A temporary folder that it may have left.
    std::optional<std::string> resetting;  // If it was in the midst of setting a file's attributes.
    std::set<std::uint64_t> restoring;     // The inodes of the files whose contents it has changed.
  };

  std::uint32_t user = 0;  // Owns the files that we make, as this file system has it.
  bool is_networked = false;
  std::string this_job;  // Starts the names of its writers.
  std::vector<std::string> logs;
  std::vector<Step> steps;  // Oldest first. BurstEnd and CallEnd are folded into their starts.
  std::vector<Interruption> interruptions;
  std::vector<std::string> finished_shares;  // Their progress logs, which say what they have left.
  std::optional<Share> share;  // Set if `steps` are only this node's share (sharing.hpp).
  std::map<std::string, std::vector<MayBeHidden>> may_be_hidden;  // By writer. These are no steps.
  // By writer, and by the number of its log. Empty unless the history has all logs.
  std::optional<std::map<std::pair<std::string, std::uint64_t>, std::vector<Usage>>> uses;
  // For a resume: whether a boot or a scheduler may have emptied the place that has this path.
  std::function<bool(const std::string&)> may_be_cleaned = [](const std::string&) { return false; };

  [[nodiscard]] std::string writer_of(const Step& step) const {
    return Journal::writer_of(logs[step.log]);
  }
  // Such a job may have lost power, and its last changes with it.
  [[nodiscard]] bool is_of_earlier_job(const Step& step) const {
    return !writer_of(step).starts_with(this_job);
  }
};

// These three throw Error. The second pays no heed to what undos have done of those logs.
[[nodiscard]] History read_history(const Journal& journal, std::uint64_t version);
[[nodiscard]] History read_logs(const Journal& journal, const std::vector<std::string>& logs);
[[nodiscard]] std::vector<std::string> list_logs(const Journal& journal, std::uint64_t version);

// A log's path within its journal, as in "/3/log.WRITER.0", which is the same on every node.
[[nodiscard]] std::string key_of_log(const std::string& log);

// The whole record of a step that has OldBytes. Throws Error.
[[nodiscard]] OldBytes read_old_bytes(const History& history, const History::Step& step);

// Empty for an entry that is about no one file.
[[nodiscard]] std::string path_of(const Entry& entry);
// Adds the paths at which undoing `step` may change something.
void add_changed_paths(const History::Step& step, std::set<std::string>& paths);

}  // namespace tocsin::snapshot::files
