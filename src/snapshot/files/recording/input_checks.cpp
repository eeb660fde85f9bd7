#include "snapshot/files/recording/input_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

using image::FileEdition;
using Use = Input::Use;
using Verdict = FileEdition::Verdict;

bool is_at_or_under_any(std::string path, const std::set<std::string>& places) {
  for (; path != "/"; path = parent_of(path)) {
    if (places.contains(path)) return true;
  }
  return false;
}

// What the job has written, the undo and the states of its outputs answer for. This only keeps a
// process from going on in another file that has taken the name.
Verdict compare(const Input& input, const FileEdition& found) {
  const FileEdition& old = input.edition;
  if (input.use != Use::updated) return old.compare(open_to_read(input.path).get());
  const bool has_old_time = found.size == old.size && found.modified_ns == old.modified_ns;
  return found.handle == old.handle || has_old_time ? Verdict::same : Verdict::different;
}

std::string describe(const Input& input, const FileEdition& found, Verdict verdict) {
  const char* const use = input.use == Use::closed ? "the run has read" : "the job was reading";
  if (verdict == Verdict::unknown) {
    return fmt::format(
        "{}, which {}, may have changed, and there is no checksum to tell by\n"
        "  If it holds the same bytes, name it with --same-files.",
        input.path, use);
  }
  return fmt::format(
      "somebody else has {} {}, which {}\n"
      "  Put the old contents back, or name it with --same-files to go on with the new.",
      verdict == Verdict::grown              ? "added to"
      : found.handle == input.edition.handle ? "overwritten"
                                             : "replaced",
      input.path, use);
}

}  // namespace

InputChecks::InputChecks(Journals& journals, const Exemptions& exemptions, const Disks& disks,
                         std::vector<NodeRecord> records, bool resumes,
                         const std::set<std::string>& outputs)
    : journals_(journals), disks_(disks), records_(std::move(records)), resumes_(resumes) {
  // A later run may have other flags.
  const auto is_left_out = [&](const Input& input) {
    if (input.use == Use::mapped) return exemptions.is_vouched_for(input.path);
    return exemptions.covers(input.path) ||
           (resumes && input.use == Use::closed && is_at_or_under_any(input.path, outputs));
  };
  const auto is_jobs_own = [&](const Alias& alias) {
    const std::vector<std::string> passed = walk_path(alias.path);
    return exemptions.covers_any(passed) ||
           std::ranges::any_of(passed, [&](const auto& entry) { return outputs.contains(entry); });
  };
  for (NodeRecord& record : records_) {
    std::erase_if(record.inputs, is_left_out);
    if (resumes) std::erase_if(record.aliases, is_jobs_own);
  }
}

std::optional<InputChecks::Objection> InputChecks::find_relinked(
    const MayBeUndone& may_be_undone) const {
  if (!resumes_) return std::nullopt;
  for (const NodeRecord& record : records_) {
    std::map<std::string_view, const Input*> inputs;
    for (const Input& input : record.inputs) inputs[input.path] = &input;
    for (const Alias& alias : record.aliases) {
      const auto input = inputs.find(alias.input);
      if (alias.is_live || input == inputs.end() ||
          record.first_disks.differ_at(alias.input, disks_))
        continue;
      const std::vector<std::string> passed = walk_path(alias.path);
      const std::string& found = passed.back();
      if (found == alias.input || !edition_at(found) ||
          input->second->edition.compare(open_to_read(found).get()) == Verdict::same ||
          std::ranges::any_of(passed, may_be_undone))
        continue;
      return Objection{fmt::format(
          "{} led to {} when the run read it, and now leads to {}\n"
          "  Put the old link back, or name it with --same-files to go on with the new.",
          alias.path, alias.input, found)};
    }
  }
  return std::nullopt;
}

std::optional<InputChecks::Objection> InputChecks::find_objection(const Excuse& is_excused) {
  std::optional<Objection> objection;
  for (NodeRecord& record : records_) {
    for (Input& input : record.inputs) {
      if (input.use == Use::closed &&
          (!resumes_ || input.is_live || record.first_disks.differ_at(input.path, disks_)))
        continue;
      // If an open file has gone, its process reports that.
      const std::optional<FileEdition> found = edition_at(input.path);
      if (!found) continue;
      const Verdict verdict = compare(input, *found);
      if (verdict == Verdict::same && input.use != Use::updated) {
        // From now on the new stamp stands for the checksum, and the file need not be read again.
        const std::uint64_t checksum = input.edition.checksum;
        input.edition = input.edition.has_stamp_of(*found) ? input.edition : *found;
        input.edition.checksum = checksum;
      }
      if (input.allows(verdict) || is_excused(input, *found) || objection) continue;
      objection = {describe(input, *found, verdict)};
      if (!record.present_disks.differ_at(input.path, disks_)) continue;
      objection = {fmt::format("{} here is another file than the one that the job was reading, or "
                               "may be (see --same-files)",
                               input.path),
                   true};
    }
  }
  return objection;
}

std::optional<InputChecks::Objection> InputChecks::check_ahead(const MayBeUndone& may_be_undone) {
  if (std::optional<Objection> relinked = find_relinked(may_be_undone)) return relinked;
  return find_objection([&](const Input& input, const FileEdition&) {
    if (may_be_undone(input.path)) undone_.insert(input.path);
    return undone_.contains(input.path);
  });
}

std::optional<InputChecks::Objection> InputChecks::check(std::span<const image::Renewal> renewals) {
  if (std::optional<Objection> relinked = find_relinked([](const std::string&) { return false; }))
    return relinked;
  return find_objection([&](const Input& input, const FileEdition& found) {
    const auto has_left_it = [&](const image::Renewal& renewal) {
      return renewal.after.number == found.inode && renewal.changed_after_ns == found.changed_ns;
    };
    return (undone_.contains(input.path) || std::ranges::any_of(renewals, has_left_it)) &&
           is_as_undo_left_it(input, found);
  });
}

// For a file that the job has changed since the checkpoint, and that the undo has put back. A sound
// checksum has the last word, since the undo may have put back only a mode or a name.
bool InputChecks::is_as_undo_left_it(const Input& input, const FileEdition& found) const {
  const FileEdition& old = input.edition;
  const auto has_mark = [&](const Journal& journal) {
    return status_of(journal.path(mapping_mark(old.inode))).has_value();
  };
  return input.use == Use::updated || input.may_be_ahead ||
         (old.checksum == 0 && found.size == old.size && found.modified_ns == old.modified_ns) ||
         std::ranges::any_of(journals_.opened() | std::views::values, has_mark);
}

std::optional<std::string> InputChecks::find_namesake() const {
  for (const NodeRecord& record : records_) {
    for (const Input& input : record.inputs) {
      if (input.use == Use::closed || !record.present_disks.differ_at(input.path, disks_)) continue;
      if (input.edition.compare(open_to_read(input.path).get()) != Verdict::same) return input.path;
    }
  }
  return std::nullopt;
}

std::string mapping_mark(std::uint64_t inode) { return fmt::format("mapped.{:x}", inode); }

}  // namespace tocsin::snapshot::files
