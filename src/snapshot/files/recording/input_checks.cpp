#include "snapshot/files/recording/input_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/build_id.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/input_listings.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/recording/path_list.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

using image::FileEdition;
using Use = Input::Use;
using Verdict = FileEdition::Verdict;

// What the job has written, the undo and the states of its outputs answer for. This only keeps a
// process from going on in another file that has taken the name. If the job itself
// `has_moved_ctime` of a closed file that has no checksum, only the size and the time are left to
// go by.
Verdict compare(const Input& input, const FileEdition& found, bool has_moved_ctime) {
  const FileEdition& old = input.edition;
  const bool has_old_time = found.size == old.size && found.modified_ns == old.modified_ns;
  if (input.use == Use::updated)
    return found.handle == old.handle || has_old_time ? Verdict::same : Verdict::different;
  const Verdict verdict = old.compare(open_to_read(input.path).get());
  const bool goes_by_time =
      verdict == Verdict::unknown && has_moved_ctime && input.use == Use::closed;
  return goes_by_time && has_old_time ? Verdict::same : verdict;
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

// Whether `path` is a program, a script or a library.
bool is_code(const std::string& path, const Status& status) {
  const Descriptor file = open_to_read(path);
  if (!file || is_elf_file(file.get())) return bool(file);
  const bool is_executable = (status.attributes.mode & S_IXUSR) != 0;
  return is_executable && read_at(file.get(), 0, 2, path) == Bytes{std::byte{'#'}, std::byte{'!'}};
}

bool is_empty_file(const std::string& path) {
  const Status status = cached_status_of(path).value_or(Status{});
  return status.is_regular() && status.stamp.size == 0;
}

// Whether something is at `path` that the job would have taken for an input. An empty file has
// nothing to read, or may be a signal that it waits for. A new program on a search path is no data.
bool is_filled(const Absence& absence, const std::string& path) {
  const std::optional<Status> status = cached_status_of(path);
  if (!status || absence.is_polled || (is_empty_file(path) && absence.was_opened)) return false;
  if (!status->is_regular() || status->stamp.size == 0) return !absence.may_be_awaited;
  return !absence.is_of_search || !is_code(path, *status);
}

// Whether `found` is another edition of the library that the alias led to, as libf.so.1.1 is of
// libf.so.1.0: their names agree up to ".so", or both have the alias's name, as a soname.
bool is_update_of_library(const Alias& alias, const std::string& found) {
  const auto name_of = [](const std::string& path) { return path.substr(path.rfind('/') + 1); };
  const auto has_soname = [&](const std::string& path) {
    return std::ranges::count(dynamic_names_of_file(open_to_read(path).get()),
                              name_of(alias.path)) > 0;
  };
  const std::size_t end = name_of(alias.input).find(".so");
  return end != std::string::npos && is_elf_file(open_to_read(alias.input).get()) &&
         (name_of(found).starts_with(name_of(alias.input).substr(0, end + 3)) ||
          (has_soname(alias.input) && has_soname(found)));
}

// For an alias that now leads to `found`: whether that will do in place of what it had led to. Each
// input that was read there has to be copied or gone. A process that had only entered a folder may
// yet read anything in it, so it needs that very folder.
bool leads_to_copy(const Alias& alias, const std::string& found, std::span<const Input> inputs) {
  // Programs and libraries are not among the inputs. A site may update its own.
  if (const Descriptor old = open_to_read(alias.input); is_elf_file(old.get())) {
    return is_installed(alias.input) || !edition_at(found) || is_update_of_library(alias, found) ||
           checksum_of_code(old.get()) == checksum_of_code(open_to_read(found).get());
  }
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
                         std::vector<NodeRecord> records, bool resumes, JobsEntries own)
    : journals_(journals),
      exemptions_(exemptions),
      disks_(disks),
      records_(std::move(records)),
      resumes_(resumes),
      own_(std::move(own)) {
  // A later job may have other flags, so the notes that still hold are kept for it.
  const auto is_exempt = [&](const std::string& path) {
    return exemptions.covers_any(walk_path(path));
  };
  for (NodeRecord& record : records_) {
    std::erase_if(record.inputs, [&](const Input& input) {
      return input.use == Use::mapped ? exemptions.is_vouched_for(input.path)
                                      : exemptions.covers(input.path);
    });
    if (!resumes) continue;
    std::erase_if(record.aliases, [&](const Alias& alias) {
      const std::vector<std::string> passed = walk_path(alias.path);
      return (passed.back() != alias.input && is_exempt(alias.path)) || own_.diverts_any(passed) ||
             own_.contains(passed.back());
    });
    std::erase_if(record.absences, [&](const Absence& absence) {
      // What was missing of out/../defaults may have been a folder that the job has made since.
      const std::vector<std::string> passed = walk_path(absence.path);
      return (is_exempt(absence.path) && cached_status_of(absence.path)) ||
             std::ranges::any_of(passed, [&](const std::string& entry) {
               return !is_at_or_under(parent_of(passed.back()), entry) && own_.contains(entry) &&
                      (entry == passed.back() || !read_link(entry));
             });
    });
    std::erase_if(record.listings, [&](const InputListing& each) {
      return is_exempt(each.folder) && !find_new_entries(each, own_).empty();
    });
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

// The job may have repointed a link of its own since it looked, so the old target counts then.
std::optional<std::string> InputChecks::place_of(const Absence& absence) const {
  for (const std::string& path : {absence.path, absence.real}) {
    if (!path.empty() && !own_.diverts_any(walk_path(path))) return path;
  }
  return std::nullopt;
}

std::set<std::string> InputChecks::paths_read() const {
  std::set<std::string> read;
  for (const NodeRecord& record : records_) {
    for (const Input& input : record.inputs) read.insert(input.path);
    for (const Alias& alias : record.aliases) read.insert(alias.path);
  }
  return read;
}

bool InputChecks::is_expected(const NodeRecord& record, const std::string& path) const {
  const std::vector<std::string> passed = walk_path(path);
  // A node that has listed the folder on another host was shown this one's entries.
  const auto staged =
      std::ranges::lower_bound(record.staged, passed.back(), {}, &StagedEntry::path);
  if (staged != record.staged.end() && staged->path == passed.back() && staged->is_away)
    return true;
  return own_.contains(passed.back()) || record.first_disks.differ_at(passed.back(), disks_) ||
         exemptions_.covers_any(passed) || exemptions_.covers_folder(passed.back());
}

std::vector<std::string> InputChecks::describe_additions() const {
  std::vector<std::string> warnings;
  if (!resumes_) return warnings;
  // Of the hosts that have listed a folder, that of the first node speaks for all.
  std::map<std::string, NodeId> first_elsewhere;
  for (const NodeRecord& record : listed_elsewhere_) {
    const std::string& folder = record.listings.at(0).folder;
    if (!record.first_disks.differ_at(folder, disks_)) first_elsewhere.emplace(folder, record.node);
  }
  const std::set<std::string> read = paths_read();
  std::set<std::string> entries;
  std::set<std::string> updated;
  for (const NodeRecord& record : records_) {
    for (const Alias& alias : record.aliases) {
      if (alias.input.find(".so") == std::string::npos) continue;
      const std::string found = resolve_path(alias.path);
      if (found != alias.input && edition_at(found) && is_update_of_library(alias, found))
        updated.insert(alias.path);
    }
    for (const InputListing& listing : record.listings) {
      const auto other = first_elsewhere.find(listing.folder);
      if (other != first_elsewhere.end() && other->second < record.node) continue;
      for (const std::string& path : find_new_entries(listing, own_)) {
        if (!read.contains(path) && !is_expected(record, path)) entries.insert(path);
      }
    }
  }
  if (!additions_.empty() && additions_.front().kind != Addition::Kind::in_others_folder) {
    entries.erase(additions_.front().path);
    warnings.push_back(fmt::format(
        "somebody else has added {}, where the run had already looked\n"
        "  It goes on, but will fail at its end if it turns out to have missed that as an input.",
        additions_.front().path));
  }
  if (!updated.empty()) {
    warnings.push_back(fmt::format(
        "now leading to other editions of their libraries: {}\n"
        "  The run goes on with those that it had loaded. To use the new ones, start afresh.",
        list_paths(updated)));
  }
  if (!entries.empty()) {
    warnings.push_back(
        fmt::format("new in folders that the run has listed ({}): {}\n"
                    "  It goes on, and sees them only if it looks again.",
                    entries.size(), list_paths(entries)));
  }
  return warnings;
}

std::optional<InputChecks::Objection> InputChecks::find_added(const MayBeUndone& may_be_undone) {
  if (!resumes_) return std::nullopt;
  using enum Addition::Kind;
  additions_.clear();
  const auto object = [](const std::string& path, std::string_view why) {
    return Objection{
        fmt::format("somebody else has added {}{}\n"
                    "  Remove it, or name it with --same-files to go on all the same.",
                    path, why)};
  };
  const std::set<std::string> read = paths_read();
  std::set<std::string> listed;
  for (const NodeRecord& record : records_) {
    for (const InputListing& listing : record.listings) listed.insert(listing.folder);
  }
  const auto is_explained = [&](const NodeRecord& record, const std::string& path) {
    return is_expected(record, path) || std::ranges::any_of(walk_path(path), may_be_undone);
  };
  const auto has_read_in = [&](const std::string& folder) {
    const auto first = read.lower_bound(folder + '/');
    return first != read.end() && is_at_or_under(*first, folder);
  };
  const auto go_on_with = [&](Addition::Kind kind, NodeId node, const std::string& path) {
    const std::string folder = parent_of(path);
    const Status status = cached_status_of(folder).value_or(Status{});
    additions_.push_back({kind, node, path, folder, status.stamp.modified_ns, has_read_in(folder)});
  };
  for (const NodeRecord& record : records_) {
    for (const Absence& absence : record.absences) {
      const std::optional<std::string> path = place_of(absence);
      if (!path || !is_filled(absence, *path) || is_explained(record, *path) ||
          std::ranges::any_of(walk_path(*path),
                              [](const auto& entry) { return left_folders().is_hidden(entry); }))
        continue;
      if (!is_empty_file(*path))
        return object(*path, ", which the run had looked for and gone on without");
      additions_.push_back({empty_file, record.node, *path, absence.path});
    }
    for (const InputListing& listing : record.listings) {
      const bool has_read = has_read_in(listing.folder);
      for (const std::string& path : find_new_inputs(listing, own_, read, listed)) {
        if (is_explained(record, path) || (listing.is_repeated && !has_read)) continue;
        if (has_read && !listing.is_repeated)
          return object(path, " to a folder that the run had listed");
        go_on_with(has_read ? in_polled_folder : in_listed_folder, record.node, path);
      }
    }
  }
  const std::set<std::string> listed_here = listed;
  for (const NodeRecord& record : listed_elsewhere_) listed.insert(record.listings.at(0).folder);
  for (const NodeRecord& record : listed_elsewhere_) {
    if (listed_here.contains(record.listings.at(0).folder)) continue;
    for (const std::string& path : find_new_inputs(record.listings.at(0), own_, {}, listed)) {
      if (!is_explained(record, path)) go_on_with(in_others_folder, record.node, path);
    }
  }
  return std::nullopt;
}

std::optional<InputChecks::Objection> InputChecks::find_objection(const Excuse& is_excused) {
  std::optional<Objection> objection;
  for (NodeRecord& record : records_) {
    for (Input& input : record.inputs) {
      if (input.use == Use::closed && (!resumes_ || input.is_live || own_.owns(input) ||
                                       record.first_disks.differ_at(input.path, disks_)))
        continue;
      // A copy of it has another handle and time. The states of the outputs compare its bytes.
      if (input.use == Use::updated && resumes_ && own_.contains(input.path)) continue;
      // If an open file has gone, its process reports that.
      const std::optional<FileEdition> found = edition_at(input.path);
      if (!found) continue;
      const bool is_unproved = unproved_.contains(input.path);
      const Verdict verdict =
          is_unproved ? Verdict::unknown
                      : compare(input, *found, input.is_touched || own_.contains(input.path));
      if (verdict == Verdict::same && input.use != Use::updated) {
        // From now on the new stamp stands for the checksum, and the file need not be read again.
        const std::uint64_t checksum = input.edition.checksum;
        input.edition = input.edition.has_stamp_of(*found) ? input.edition : *found;
        input.edition.checksum = checksum;
      }
      if (input.allows(verdict) || (!is_unproved && is_excused(input, *found)) || objection)
        continue;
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

std::optional<InputChecks::Objection> InputChecks::check_ahead(Forecast& forecast) {
  const MayBeUndone may_be_undone = std::bind_front(&Forecast::may_change, &forecast);
  // The undo will move their ctimes, which are all that such files have to go by.
  for (const NodeRecord& record : records_) {
    for (const Input& input : record.inputs) {
      const FileEdition& old = input.edition;
      if (old.checksum != 0 || input.use == Use::updated ||
          (input.use == Use::closed && !resumes_) ||
          old.has_stamp_of(edition_at(input.path).value_or(FileEdition())))
        continue;
      // A file that a process holds is noted anew at each checkpoint.
      const bool is_as_at_checkpoint =
          !input.may_be_ahead &&
          (input.use != Use::closed || (!input.is_touched && !own_.contains(input.path)));
      if (forecast.has_others_change(input.path, old, is_as_at_checkpoint))
        unproved_.insert(input.path);
    }
  }
  if (std::optional<Objection> relinked = find_relinked(may_be_undone)) return relinked;
  if (std::optional<Objection> added = find_added(may_be_undone)) return added;
  return find_objection([&](const Input& input, const FileEdition& found) {
    if (may_be_undone(input.path)) undone_.insert(input.path);
    return undone_.contains(input.path) ||
           (is_as_undo_left_it(input, found) && forecast.is_left_by_undo(found));
  });
}

std::optional<InputChecks::Objection> InputChecks::check(std::span<const image::Renewal> renewals) {
  // Only now are the folders that the job has renamed back in their places.
  for (NodeRecord& record : records_)
    std::erase_if(record.inputs, [this](const Input& input) {
      return input.use == Use::closed && own_.owns(input);
    });
  // Later checkpoints must know the ctime that the undo has given a file with no checksum.
  for (NodeRecord& record : records_) {
    for (Input& input : record.inputs) {
      const auto is_its = [&](const auto& renewal) {
        return renewal.before.number == input.edition.inode &&
               renewal.changed_before_ns == input.edition.changed_ns;
      };
      if (input.use != Use::closed || input.edition.checksum != 0 ||
          std::ranges::none_of(renewals, is_its))
        continue;
      const std::optional<FileEdition> found = edition_at(input.path);
      if (found && is_left_by(renewals, *found) && is_as_undo_left_it(input, *found))
        input.edition = *found;
    }
  }
  const auto is_still_to_undo = [](const std::string&) { return false; };
  if (std::optional<Objection> relinked = find_relinked(is_still_to_undo)) return relinked;
  if (std::optional<Objection> added = find_added(is_still_to_undo)) return added;
  return find_objection([&](const Input& input, const FileEdition& found) {
    return (undone_.contains(input.path) || is_left_by(renewals, found)) &&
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
