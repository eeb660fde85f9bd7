#include "snapshot/files/recording/input_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/build_id.hpp"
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

// Whether `path` is a file that holds data: it is not empty, and is no program, script or library.
bool holds_data(const std::string& path) {
  const std::optional<Status> status = cached_status_of(path);
  if (!status || !status->is_regular() || status->stamp.size == 0) return false;
  const Descriptor file = open_to_read(path);
  if (!file || is_elf_file(file.get())) return false;
  const bool is_executable = (status->attributes.mode & S_IXUSR) != 0;
  return !is_executable || read_at(file.get(), 0, 2, path) != Bytes{std::byte{'#'}, std::byte{'!'}};
}

// For an alias that now leads to `found`: whether that will do in place of what it had led to. Each
// input that was read there has to be copied or gone. A process that had only entered a folder may
// yet read anything in it, so it needs that very folder.
bool leads_to_copy(const Alias& alias, const std::string& found, std::span<const Input> inputs) {
  bool has_copy = false;
  for (const Input& input : inputs) {
    if (!is_at_or_under(input.path, alias.input)) continue;
    const std::string path = found + input.path.substr(alias.input.size());
    if (!edition_at(path)) continue;
    if (input.edition.compare(open_to_read(path).get()) != Verdict::same) return false;
    has_copy = true;
  }
  return has_copy || !alias.is_entered || !cached_status_of(alias.input) ||
         !cached_status_of(found);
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
  const auto is_exempt_or_own = [&](const std::string& path) {
    const std::vector<std::string> passed = walk_path(path);
    return exemptions.covers_any(passed) ||
           std::ranges::any_of(passed, [&](const auto& entry) { return outputs.contains(entry); });
  };
  for (NodeRecord& record : records_) {
    std::erase_if(record.inputs, is_left_out);
    if (!resumes) continue;
    std::erase_if(record.aliases, [&](const Alias& alias) { return is_exempt_or_own(alias.path); });
    std::erase_if(record.absences,
                  [&](const Absence& absence) { return is_exempt_or_own(absence.path); });
  }
}

std::optional<InputChecks::Objection> InputChecks::find_relinked(
    const MayBeUndone& may_be_undone) const {
  if (!resumes_) return std::nullopt;
  for (const NodeRecord& record : records_) {
    for (const Alias& alias : record.aliases) {
      if (alias.is_live || record.first_disks.differ_at(alias.input, disks_)) continue;
      const std::vector<std::string> passed = walk_path(alias.path);
      const std::string& found = passed.back();
      // The user may have moved a folder, and left a link under its old name.
      if (found == resolve_path(alias.input) && !edition_at(found)) continue;
      if (found == alias.input || leads_to_copy(alias, found, record.inputs) ||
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

std::optional<InputChecks::Objection> InputChecks::find_added(
    const MayBeUndone& may_be_undone) const {
  if (!resumes_) return std::nullopt;
  for (const NodeRecord& record : records_) {
    for (const Absence& absence : record.absences) {
      if (absence.is_polled || !holds_data(absence.path)) continue;
      const std::vector<std::string> passed = walk_path(absence.path);
      if (record.first_disks.differ_at(passed.back(), disks_) ||
          std::ranges::any_of(passed, may_be_undone))
        continue;
      return Objection{fmt::format(
          "somebody else has added {}, which the run had looked for and gone on without\n"
          "  Remove it, or name it with --same-files to go on all the same.",
          absence.path)};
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
  if (std::optional<Objection> added = find_added(may_be_undone)) return added;
  return find_objection([&](const Input& input, const FileEdition&) {
    if (may_be_undone(input.path)) undone_.insert(input.path);
    return undone_.contains(input.path);
  });
}

std::optional<InputChecks::Objection> InputChecks::check(std::span<const image::Renewal> renewals) {
  const auto is_still_to_undo = [](const std::string&) { return false; };
  if (std::optional<Objection> relinked = find_relinked(is_still_to_undo)) return relinked;
  if (std::optional<Objection> added = find_added(is_still_to_undo)) return added;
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
