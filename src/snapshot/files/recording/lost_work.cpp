#include "snapshot/files/recording/lost_work.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <ranges>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/recording/path_walk.hpp"
#include "snapshot/files/undo/earlier_results.hpp"

namespace tocsin::snapshot::files {
namespace {

using Verdict = image::FileEdition::Verdict;

// For more names than these, one listing of their folder is cheaper than a look at each.
constexpr std::size_t single_looks_max = 16;
// Lost work spans a few checkpoints at most. A name that the job has not used again after so many
// was used by chance, or by a rank whose share of the work has gone to another.
constexpr std::uint32_t reviews_max = 32;
// In the home journal's folder of a version. Some paths of then may not be those of its checkpoint.
constexpr std::string_view ways_mark = "ways";

// The user knows a file by the folder that it is in now.
std::string name_for_user(const ReadLog::Needed& needed) {
  const auto found = std::ranges::find_if(needed.places, [&](const std::string& place) {
    const std::optional<Status> folder = cached_status_of(parent_of(place));
    return folder && (!needed.read || folder->id.inode == needed.read->folder_inode);
  });
  return found != needed.places.end() ? *found : needed.path;
}

// What has been accepted at `place` may be another file that the job had moved to the same name.
// Only the job's changes to that file can explain a later miss, so it becomes the one to follow.
void follow(ReadLog::Needed& needed, const std::string& place) {
  if (needed.read && place != needed.places.front()) {
    if (const auto file = cached_status_of(place)) needed.read->edition.inode = file->id.inode;
    if (const auto folder = cached_status_of(parent_of(place)))
      needed.read->folder_inode = folder->id.inode;
  }
  needed.places = {place};
}

std::string describe_miss(const std::string& path) {
  return fmt::format(
      "somebody else has {} {}, which the job had seen since its checkpoint\n"
      "  It does that work again all the same. Earlier results that differ are kept, if there was "
      "room.",
      status_of(path) ? "changed" : "removed", path);
}

}  // namespace

void LostWork::before(const change::Change& change, std::uint64_t version) {
  const auto* rename = std::get_if<change::Rename>(&change);
  if (rename == nullptr || marked_version_ == version || !journals_.has_other_hosts() ||
      !cached_status_of(rename->path).value_or(Status()).is_folder())
    return;
  open_file(join(journals_.home().make_version_folder(version), ways_mark), O_WRONLY | O_CREAT)
      .reset();
  marked_version_ = version;
}

void LostWork::reset(std::uint64_t version, std::set<NodeId> nodes) {
  nodes_ = std::move(nodes);
  askers_.clear();
  version_ = version;
  needs_.clear();
  is_undoing_ = true;
}

void LostWork::add(std::span<const ReadLog::Note> notes, NodeId node, const IsExcused& is_excused) {
  std::map<std::string, Need> fresh;
  std::map<std::string, Alias> aliases;
  std::map<std::string, ReadLog::Needed> earlier;
  for (const ReadLog::Note& note : notes) {
    const auto is_due = [&](const std::string& path) {
      return !is_excused(note.host, path) && !exemptions_.covers(path);
    };
    if (const auto* seen = std::get_if<ReadLog::Seen>(&note.subject)) {
      for (const std::string& path : *seen | std::views::filter(is_due))
        fresh[path].is_watched = true;
    } else if (const auto* needed = std::get_if<std::vector<ReadLog::Needed>>(&note.subject)) {
      for (const ReadLog::Needed& each : *needed) {
        if (is_due(each.path)) earlier[each.path] = each;
      }
    } else if (const auto* named = std::get_if<ReadLog::Relabelled>(&note.subject)) {
      if (is_due(named->file.path) && !fresh[named->file.path].read)
        fresh[named->file.path].read = named->file;
    } else if (const auto* alias = std::get_if<Alias>(&note.subject)) {
      if (!is_due(alias->path)) continue;
      aliases[alias->path] = *alias;
      fresh[alias->path].is_watched = true;
    } else if (const auto* input = std::get_if<Input>(&note.subject);
               input && is_due(input->path)) {
      Need& need = fresh[input->path];
      need.read = *input;
      need.is_read = true;
      need.is_older = note.is_older;
      need.is_watched |= note.is_older;
      need.must_recur |= note.is_older && note.version == version_;
    }
  }
  const std::size_t first = needs_.size();
  const auto add_fresh = [&](const std::string& path, Need need) {
    need.path = path;
    need.places = {path};
    need.is_fresh = true;
    needs_.push_back(std::move(need));
  };
  for (const auto& [path, need] : fresh) add_fresh(path, need);
  for (const Alias& alias : aliases | std::views::values) {
    for (auto each = fresh.lower_bound(alias.input);
         !alias.is_live && each != fresh.end() && each->first.starts_with(alias.input); ++each) {
      if (!each->second.read || !is_at_or_under(each->first, alias.input)) continue;
      add_fresh(alias.path + each->first.substr(alias.input.size()), each->second);
      needs_.back().is_alias = true;
      needs_.back().must_recur = false;
    }
  }
  for (const ReadLog::Needed& needed : earlier | std::views::values) {
    needs_.push_back({needed});
    needs_.back().is_watched = true;
  }
  for (Need& need : needs_ | std::views::drop(first)) need.node = node;
}

bool LostWork::is_there(const std::string& path) {
  if (const std::string folder = parent_of(path); ++look_counts_[folder] == single_looks_max) {
    for (const std::string& name : list_folder(folder)) listed_.insert(join(folder, name));
  }
  if (listed_.contains(path) || status_of(path)) return !left_folders().is_hidden(path);
  if (!is_absence(errno)) throw LookupError(path, errno);
  return false;
}

// Once the job or an undo has moved the ctime of a file without a checksum, only its size and its
// time of modification are left to go by.
LostWork::Finding LostWork::look_for(Need& need, bool trusts_time) try {
  Finding finding = Finding::gone;
  const bool compares = need.read && !need.read->is_live;
  for (const std::string& place : need.places) {
    need.found_at = place;
    if (!compares && is_there(place)) return Finding::intact;
    if (!compares) continue;
    if (!status_of(place) && !is_absence(errno)) return Finding::unknown;
    const std::optional<image::FileEdition> found = edition_at(place);
    if (!found && !cached_status_of(place) && !is_absence(errno)) return Finding::unknown;
    if (!found) continue;
    // An edit in the very tick of the open is one that the first reading could have met too.
    const image::FileEdition& old = need.read->edition;
    if (found->has_stamp_of(old)) return Finding::intact;
    const Descriptor file = open_to_read(place);
    const Verdict verdict = file ? old.compare(file.get()) : Verdict::unknown;
    if (need.read->allows(verdict) ||
        (verdict == Verdict::unknown && trusts_time && found->size == old.size &&
         found->modified_ns == old.modified_ns))
      return Finding::intact;
    finding = std::max(finding, found->handle == old.handle ? Finding::changed : Finding::replaced);
  }
  return finding;
} catch (const Error&) {
  return Finding::unknown;
}

// The job's rename, link or mode excuses a name. Only its own writes excuse other contents.
LostWork::Finding LostWork::judge(Need& need, NameHistory& history, Forecast& forecast) {
  NameHistory::Trace trace = history.trace(need.places, need.read);
  trace.places.erase(need.places.front());
  need.places.resize(1);
  std::ranges::copy(trace.places, std::back_inserter(need.places));
  if (trace.is_written && need.read) need.read->is_live = true;
  need.may_be_new = trace.may_be_new;
  const Finding finding = need.finding == Finding::intact
                              ? Finding::intact
                              : look_for(need, trace.has_new_ctime || !need.is_fresh);
  if (finding < Finding::gone) return finding;
  const bool is_unrecorded = std::ranges::any_of(need.places, [&](const std::string& place) {
    const std::vector<std::string> way = walk_path(place);
    return exemptions_.covers_any(way) || exemptions_.covers_folder(parent_of(way.back())) ||
           forecast.lacks_records_of(way.back());
  });
  need.may_be_new |= is_unrecorded;
  const bool is_explained = finding == Finding::gone ? trace.may_be_gone
                                                     : finding == Finding::replaced &&
                                                           (trace.may_be_new || trace.is_removed);
  return is_unrecorded || is_explained ? Finding::by_job : finding;
}

// The records of all nodes are read only if something is amiss. Other hosts' ranks may run on
// meanwhile, so a miss has to show twice.
void LostWork::judge_all(Forecast& forecast, bool needs_records) {
  look_afresh();
  for (Need& need : needs_) need.finding = look_for(need, !need.is_fresh);
  const auto is_missed = [](const Need& need) { return need.finding >= Finding::gone; };
  try {
    for (const bool is_first : {true, false}) {
      if (std::ranges::none_of(needs_, is_missed) && !(is_first && needs_records)) return;
      if (!is_first) forecast.forget();
      NameHistory history(forecast.histories());
      look_afresh();
      for (Need& need : needs_) {
        if (is_first || is_missed(need)) need.finding = judge(need, history, forecast);
      }
    }
  } catch (const Error&) {
    for (Need& need : needs_ | std::views::filter(is_missed)) {
      need.finding = Finding::unknown;
      need.must_recur = need.is_watched = true;
    }
  }
}

void LostWork::look_afresh() {
  look_counts_.clear();
  listed_.clear();
}

std::optional<std::string> LostWork::before_undo(Forecast& forecast, Restore restore) {
  const bool resumes = restore == Restore::resume;
  // An earlier job's notes say nothing once an undo has begun, nor if it had no result to lose.
  if (resumes && std::ranges::any_of(needs_, &Need::is_fresh) && !forecast.has_untouched_work())
    std::erase_if(needs_, [](const Need& need) { return need.is_fresh; });
  if (needs_.empty()) return std::nullopt;
  const auto has_mark = [](const std::string& folder) {
    return look_up(join(folder, ways_mark)).has_value();
  };
  judge_all(forecast, resumes || !journals_.has_other_hosts() ||
                          std::ranges::any_of(journals_.home().versions(version_), has_mark));
  std::optional<std::string> missed;
  for (const Need& need : needs_) {
    if (need.finding < Finding::gone || (!need.is_fresh && !need.was_there)) continue;
    const std::string path = name_for_user(need);
    const bool is_changed = need.finding != Finding::gone && status_of(path);
    // The user may have mended the input that crashed the job, so a resume accepts other contents.
    if (need.is_fresh && need.is_read && (is_changed ? !resumes : need.is_older) &&
        !(resumes && need.is_alias)) {
      return fmt::format(
          "somebody else has {} {} since the job read it, and the job would now read it again\n"
          "  Put it back, or name it with --same-files to do that work with the files as they are.",
          is_changed ? "changed" : "removed", path);
    }
    if (!missed && (need.is_watched || is_changed)) missed = path;
  }
  std::erase_if(needs_, [&](const Need& need) {
    return missed || !need.is_watched || !nodes_.contains(need.node);
  });
  for (Need& need : needs_) {
    if (std::exchange(need.is_fresh, false)) need.was_there = !need.may_be_new;
    askers_.insert(need.node);
  }
  if (missed || !needs_.empty()) journals_.open_listed();
  for (const Journal& journal : journals_.opened() | std::views::values) {
    if (missed) {
      KeptFolder(journal).ask_to_keep_results(*missed);
      EarlierResults(journal).keep();
    } else if (&journal == &journals_.home() || !journal.is_in_memory()) {
      for (const NodeId node : askers_) EarlierResults(journal).ask_for(node);
    }
  }
  has_missed_ |= missed.has_value();
  save();
  return std::nullopt;
}

std::vector<std::string> LostWork::after_undo(bool leads) {
  for (const NodeId node : nodes_) log_.remove_after(node, version_);
  look_afresh();
  for (Need& need : needs_) {
    need.finding = look_for(need, true);
    need.was_there |= need.finding == Finding::intact;
  }
  std::erase_if(needs_, [](const Need& need) {
    return need.finding >= Finding::gone && !need.was_there && !need.must_recur;
  });
  is_undoing_ = false;
  askers_ = nodes_;
  std::vector<std::string> warnings = settle();
  if (!std::exchange(has_missed_, false) && !leads) return warnings;
  for (const Journal& journal : journals_.opened() | std::views::values) {
    const std::optional<std::string> missed = KeptFolder(journal).take_missed();
    if (missed && &journal == &journals_.home()) warnings.push_back(describe_miss(*missed));
  }
  return warnings;
}

std::vector<std::string> LostWork::review(std::optional<std::uint64_t> next_version) {
  Forecast forecast(journals_, job_, version_, {});
  version_ = next_version.value_or(version_);
  if (needs_.empty()) return {};
  judge_all(forecast, false);
  std::erase_if(needs_, [&](Need& need) {
    const bool is_used = log_.has_noted(need.node, need.path);
    const bool is_last = !next_version || ++need.review_count > reviews_max;
    need.was_there |= need.finding == Finding::intact;
    if (need.finding >= Finding::gone && need.was_there) return false;
    if (need.finding == Finding::by_job || is_used) return true;
    if (!is_last || need.finding == Finding::intact) return is_last;
    // Nothing has shown that it is there, and the job has gone on without it.
    need.finding = Finding::gone;
    need.was_there |= need.must_recur;
    return !need.was_there;
  });
  return settle();
}

std::vector<std::string> LostWork::review_for_all(const IsExcused& is_excused, bool is_final) {
  if (is_undoing_) return {};
  for (const NodeId node :
       is_final ? EarlierResults(journals_.home()).askers() : std::vector<NodeId>()) {
    if (!nodes_.contains(node)) add(log_.read(node, version_), node, is_excused);
  }
  std::erase_if(needs_, [](const Need& need) { return need.is_fresh; });
  return review(version_);
}

std::vector<std::string> LostWork::settle() {
  const auto missed = std::ranges::find_if(
      needs_, [](const Need& need) { return need.finding >= Finding::gone && need.was_there; });
  std::vector<std::string> warnings;
  if (missed != needs_.end()) {
    for (const Journal& journal : journals_.opened() | std::views::values) {
      if (EarlierResults(journal).keep() && &journal == &journals_.home())
        warnings.push_back(describe_miss(name_for_user(*missed)));
    }
    needs_.clear();
  }
  for (Need& need : needs_) {
    if (need.finding == Finding::intact) follow(need, need.found_at);
  }
  std::erase_if(askers_, [this](NodeId node) {
    if (std::ranges::count(needs_, node, &Need::node) > 0) return false;
    for (const Journal& journal : journals_.opened() | std::views::values)
      EarlierResults(journal).release(node);
    return true;
  });
  save();
  return warnings;
}

// A later restore finds these among the notes, on whichever host it runs the node.
void LostWork::save() const {
  std::map<NodeId, std::vector<ReadLog::Needed>> by_node;
  for (const Need& need : needs_) by_node[need.node].push_back(need);
  for (auto& [node, needed] : by_node) log_.append(node, version_, std::move(needed));
}

}  // namespace tocsin::snapshot::files
