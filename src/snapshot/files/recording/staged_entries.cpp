#include "snapshot/files/recording/staged_entries.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/recording/input_reading.hpp"

namespace tocsin::snapshot::files {
namespace {

using State = StagedEntry::State;

constexpr std::string_view list_prefix = "staged.";
constexpr std::size_t list_size_max = 64 << 20;
// The ranks wait while the first survey reads so many bytes for their checksums.
constexpr std::uint64_t first_read_size = 64 << 20;
// So many other hosts stand for all.
constexpr std::size_t peers_max = 2;

std::vector<StagedEntry> entries_of(const Survey& survey) {
  const auto entries = survey | std::views::values;
  return {entries.begin(), entries.end()};
}

Survey survey_of(std::span<const StagedEntry> entries) {
  Survey survey;
  for (const StagedEntry& entry : entries) survey.emplace_hint(survey.end(), entry.path, entry);
  return survey;
}

std::optional<std::vector<StagedEntry>> read_list(const std::string& path) {
  const Descriptor list(open_undelegated(path, O_RDONLY));
  if (!list) return std::nullopt;
  const std::uint64_t size = status_of(list.get()).value_or(Status{}).stamp.size;
  return wire::decode<std::vector<StagedEntry>>(
      read_at(list.get(), 0, std::min(size, list_size_max), path));
}

// The innermost top at or above the entry `path`. A survey reads a top before the folder that it
// lies in.
const StagedEntry* top_above(const Survey& survey, const std::string& path) {
  for (auto folder = survey.find(path);;) {
    const auto above = survey.find(parent_of(folder->first));
    const std::int64_t read_ns = folder->second.as_of_ns;
    if (above == survey.end() || above == folder || above->second.as_of_ns == 0 ||
        (read_ns != 0 && read_ns < above->second.as_of_ns))
      return &folder->second;
    folder = above;
  }
}

// Where births are not known: a folder that is made anew changes the one that it lies in.
bool is_old_folder(const StagedEntry& top) {
  const std::optional<Status> now = status_of(top.path);
  const std::optional<Status> above = status_of(parent_of(top.path));
  if (!now || !above) return false;
  if (now->born_ns != 0) return now->born_ns == top.came_ns;
  return above->id.device == now->id.device && above->stamp.modified_ns < top.as_of_ns;
}

// A cleaner leaves nothing of the user's in `top`, under whatever name, that the survey could see.
// If the folder itself is the old one, a single entry is as likely to have been removed by hand.
bool has_been_cleaned(const StagedEntry& top, const NodeRecord& record,
                      const Exemptions& exemptions) {
  const auto has_gone = [&](const auto& entry) {
    return is_at_or_under(entry.path, top.path) && !status_of(entry.path);
  };
  const auto gone_count = std::ranges::count_if(record.staged, has_gone) +
                          std::ranges::count_if(record.local.owned, has_gone);
  const bool is_old = is_old_folder(top);
  if (is_old && gone_count == 1) return false;
  const auto is_left_out = [&](const std::string& path, bool) {
    return exemptions.covers(path) || exemptions.is_needed_by_run(path);
  };
  const auto is_shut = [&](const std::string& folder) { return folder != top.path; };
  const auto has_survived = [&](const StagedEntry& entry) {
    const Status status = status_of(entry.path).value_or(Status{});
    const std::int64_t came_ns = status.born_ns != 0 ? status.born_ns
                                 : is_old            ? entry.modified_ns  // A rename keeps that.
                                                     : status.changed_ns;
    return entry.attributes.owner == ::geteuid() && came_ns < top.as_of_ns;
  };
  const Survey now = take_survey({top.path}, {is_left_out, is_shut});
  return std::ranges::none_of(entries_under(now, top.path) | std::views::values, has_survived);
}

}  // namespace

std::string StagedEntries::list_of(NodeId host) const {
  return home_.path(std::string(list_prefix) + writer_name(job_, host));
}

Survey StagedEntries::look_at_disks() const {
  return take_survey(
      tops_,
      {.is_left_out =
           [this](const std::string& path, bool is_folder) {
             if (!residents_.disks().is_local(path) || exemptions_.covers(path)) return true;
             if (!is_folder) return owned_.has_owner(path);
             return left_folders().is_hidden(path) ||
                    (owned_.has_owner(path) && ledger_.origin_of(path) == Ledger::Origin::made);
           },
       .is_shut =
           [this](const std::string& folder) {
             return exemptions_.covers_folder(folder) ||
                    (!tops_.contains(folder) &&
                     exemptions_.holds_working_folders(parent_of(folder)));
           }});
}

// Some tools install into a `.cache` folder, whose other files need not be alike on two hosts.
void StagedEntries::look_into_caches(const std::function<bool(const std::string&)>& is_wanted) {
  std::set<std::string> caches;
  const char* home = std::getenv("HOME");
  if (home != nullptr && residents_.disks().is_local(home) && is_wanted(home))
    caches.insert(resolve_path(join(home, ".cache")));
  for (const std::string& path : at_start_ | std::views::keys) {
    if (path.ends_with("/.cache")) caches.insert(path);
  }
  const auto is_left_out = [this](const std::string& path, bool) {
    return !residents_.disks().is_local(path) || exemptions_.covers_software(path);
  };
  in_caches_ = take_survey(caches, {is_left_out, [](const std::string&) { return false; }});
  std::erase_if(in_caches_, [](const auto& each) { return !may_be_software(each.second); });
  read_newest_files(in_caches_, {}, first_read_size / 2);
  std::erase_if(in_caches_, [](const auto& each) {
    return each.second.checksum == 0 && each.second.build_id.empty();
  });
  for (StagedEntry& entry : in_caches_ | std::views::values) {
    entry.contents.reset();
    entry.as_of_ns = time_of_day_ns();
  }
}

// A full disk must not stop the job here, so the list may be missing.
void StagedEntries::survey(const std::function<bool(const std::string&)>& is_wanted) {
  const bool is_first = !unsurveyed_tops_;
  if (is_first) unsurveyed_tops_ = find_tops(residents_.disks());
  const std::size_t old_count = tops_.size();
  std::erase_if(*unsurveyed_tops_,
                [&](const std::string& top) { return is_wanted(top) && tops_.insert(top).second; });
  if (tops_.size() == old_count) return;
  at_start_ = look_at_disks();
  read_newest_files(at_start_, latest_, first_read_size);
  latest_ = at_start_;
  if (!is_first) return;
  look_into_caches(is_wanted);
  Survey all = in_caches_;
  all.insert(at_start_.begin(), at_start_.end());
  const Bytes list = wire::encode(entries_of(all));
  const std::string path = home_.path(std::string(list_prefix) + home_.writer());
  const Descriptor out(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = ::write(out.get(), list.data(), list.size());
}

SurveySummary StagedEntries::summary() const {
  SurveySummary summary = summarize(at_start_, tops_);
  summary.disks = residents_.disks();
  return summary;
}

std::vector<StagedEntry> StagedEntries::surveyed_by(NodeId host) const {
  const Disks disks = residents_.first_record_of(host).first_disks;
  if (!disks.differ_anywhere(residents_.disks())) return entries_of(at_start_);
  if (auto entries = read_list(list_of(host))) return std::move(*entries);
  if (const SurveySummary* told = residents_.summary_of(host))
    return entries_of(expand(*told, at_start_));
  std::vector<StagedEntry> unread;
  for (const std::string& top : tops_) {
    if (std::optional<StagedEntry> entry = describe_staged(top)) unread.push_back(*entry);
  }
  return unread;
}

const Survey& StagedEntries::of(NodeId node) const {
  static const Survey none;
  const auto found = of_nodes_.find(node);
  return found != of_nodes_.end() ? found->second : none;
}

const StagedEntry* StagedEntries::find(NodeId node, const std::string& path) const {
  const auto found = of(node).find(path);
  return found != of(node).end() ? &found->second : nullptr;
}

bool StagedEntries::is_copy(NodeId node, const std::string& path) const {
  const StagedEntry* there = find(node, path);
  const std::optional<StagedEntry> here = describe_staged(path);
  if (there == nullptr || !there->is_shown() || !here || !here->is_like(*there)) return false;
  const Descriptor file = open_to_read(path);
  return there->size == 0 || (file && there->checksum != 0 &&
                              image::FileChecksum::of(file.get(), there->size) == there->checksum);
}

const std::vector<Survey>& StagedEntries::surveys_of_peers() const {
  if (of_peers_) return *of_peers_;
  of_peers_.emplace();
  const std::string own = std::string(list_prefix) + home_.writer();
  for (const std::string& list : Journal::files_in(home_.path(), own.substr(0, own.find('-')))) {
    if (of_peers_->size() == peers_max) break;
    if (const auto entries = list.ends_with(own) ? std::nullopt : read_list(list))
      of_peers_->push_back(survey_of(*entries));
  }
  return *of_peers_;
}

// An undo moves a ctime, and so does a new entry in a folder. The first survey has the old one.
bool StagedEntries::is_leftover(const StagedEntry& here, std::int64_t since_ns) const {
  const auto noted = at_start_.find(here.path);
  const bool is_as_noted = noted != at_start_.end() && here.is_like(noted->second) &&
                           (here.is_folder() || here.has_stamp_of(noted->second));
  const std::int64_t came_ns = is_as_noted ? noted->second.came_ns : here.came_ns;
  if (came_ns < std::min(since_ns, restored_ns_)) return true;
  const auto lacks_it = [&](const Survey& peer) {
    const auto found = peer.find(here.path);
    return found != peer.end() ? !here.is_like(found->second)
                               : look_up_in(peer, here.path).kind == Finding::absent;
  };
  return came_ns < started_ns_ && std::ranges::any_of(surveys_of_peers(), lacks_it);
}

void StagedEntries::note(NodeId node, const StagedEntry& entry) {
  const StagedEntry copy = entry;  // The argument may be one of those that are replaced.
  for (const NodeId other : residents_.first_disks() | std::views::keys) {
    if (!residents_.are_apart(node, other, copy.path)) of_nodes_[other][copy.path] = copy;
  }
}

void StagedEntries::erase(NodeId node, const std::string& path) {
  for (auto& [other, survey] : of_nodes_) {
    if (!residents_.are_apart(node, other, path)) survey.erase(path);
  }
}

// The latest survey, and the old entries that this host's disks cannot tell.
Survey StagedEntries::renewed(NodeId node) const {
  Survey survey;
  for (const auto& [path, entry] : latest_) {
    if (!residents_.is_guest(node, path)) survey.emplace_hint(survey.end(), path, entry);
  }
  for (const auto& [path, entry] : in_caches_) {
    if (!residents_.is_guest(node, path)) survey.emplace(path, entry);
  }
  for (StagedEntry old : of(node) | std::views::values) {
    const std::string path = old.path;
    const bool is_guest = residents_.is_guest(node, path);
    old.is_away |= is_guest || owned_.belongs_to_stranger(path, node);
    const std::optional<StagedEntry> own =
        owned_.belongs_to(path, node) ? describe_staged(path) : std::nullopt;
    if (own && old.state != State::partial) {
      const bool is_same = own->is_like(old) && (own->is_folder() || own->has_stamp_of(old));
      if (!is_same || old.is_removed())
        old.state = is_same && own->is_folder() ? State::as_found : State::rewritten;
    }
    const auto fresh = survey.find(path);
    if (fresh == survey.end()) {
      if (old.is_removed() ? is_guest || status_of(path) : old.is_away || own) survey[path] = old;
    } else if (old.is_removed() || (old.state == State::moved && !old.is_folder())) {
      fresh->second = old;
    } else if (fresh->second.checksum == 0 && fresh->second.has_stamp_of(old) &&
               fresh->second.came_ns == old.came_ns) {
      fresh->second.checksum = old.checksum;
    }
  }
  return survey;
}

void StagedEntries::add_code(const std::string& path) {
  if (!tops_.empty() && residents_.disks().is_local(path)) code_.insert(path);
}

void StagedEntries::save(std::span<NodeRecord> records) {
  Survey survey = look_at_disks();
  std::erase_if(code_, [&](const std::string& given) {
    const std::string path = resolve_path(given);
    if (survey.contains(path)) return false;
    const bool is_wanted = residents_.disks().is_local(path) && !exemptions_.covers(path) &&
                           !owned_.has_owner(path) &&
                           look_up_in(survey, path).kind == Finding::outside;
    std::optional<StagedEntry> entry = is_wanted ? describe_staged(path) : std::nullopt;
    if (!entry || !entry->is_regular()) return true;
    entry->as_of_ns = time_of_day_ns();
    return !survey.emplace(path, *entry).second;
  });
  read_newest_files(survey, latest_, 0);
  latest_ = std::move(survey);
  for (NodeRecord& record : records)
    record.staged = entries_of(of_nodes_[record.node] = renewed(record.node));
}

std::vector<InputReading> StagedEntries::unread() const {
  std::vector<InputReading> readings;
  for (const StagedEntry& entry : latest_ | std::views::values) {
    if (!entry.is_regular() || entry.size == 0 || entry.checksum != 0 ||
        entry.attributes.owner != ::geteuid())
      continue;
    const auto has_it = [&](const Survey& peer) {
      return peer.contains(entry.path) && peer.at(entry.path).is_like(entry);
    };
    if (surveys_of_peers().empty() || !std::ranges::all_of(surveys_of_peers(), has_it)) continue;
    const std::optional<image::FileEdition> edition = edition_at(entry.path);
    if (!edition) continue;
    const auto begun = half_read_.find(entry.path);
    const bool goes_on =
        begun != half_read_.end() && begun->second.input.edition.has_stamp_of(*edition);
    readings.push_back(goes_on ? begun->second
                               : InputReading{.input = {.path = entry.path, .edition = *edition}});
  }
  return readings;
}

void StagedEntries::on_read(std::span<const InputReading> readings, std::span<NodeRecord> records) {
  half_read_.clear();
  for (const InputReading& reading : readings) {
    const std::string& path = reading.input.path;
    const image::FileEdition& edition = reading.input.edition;
    if (edition.checksum == 0) half_read_[path] = reading;
    const auto complete = [&](StagedEntry& entry) {
      if (entry.path == path && entry.checksum == 0 && entry.came_ns == edition.changed_ns)
        entry.checksum = edition.checksum;
    };
    if (const auto noted = latest_.find(path); noted != latest_.end()) complete(noted->second);
    for (NodeRecord& record : records) {
      const auto saved = std::ranges::lower_bound(record.staged, path, {}, &StagedEntry::path);
      if (saved != record.staged.end() && !residents_.is_guest(record.node, path)) complete(*saved);
    }
  }
}

// An empty file may be only a mark, which the user may well remove.
void StagedEntries::mark_cleaned(NodeRecord& record) const {
  const Survey survey = survey_of(record.staged);
  std::map<const StagedEntry*, bool> is_cleaned;  // By top.
  for (StagedEntry& entry : record.staged) {
    if (entry.is_away || !exemptions_.may_be_cleaned(entry.path) || status_of(entry.path) ||
        exemptions_.covers(entry.path))
      continue;
    const StagedEntry* top = top_above(survey, entry.path);
    if (!is_cleaned.contains(top)) is_cleaned[top] = has_been_cleaned(*top, record, exemptions_);
    if (!is_cleaned[top]) continue;
    entry.is_away = !entry.is_regular() || entry.size > 0 || !status_of(parent_of(entry.path));
  }
}

void StagedEntries::restore(std::span<const NodeRecord> records) {
  restored_ns_ = time_of_day_ns();
  of_nodes_.clear();
  for (const NodeRecord& record : records) {
    Survey& survey = of_nodes_[record.node] = survey_of(record.staged);
    // The disk may be the old one under a new host name. The node's files on it are no leftovers.
    for (const OwnedPath& owned : record.local.owned) {
      if (owned_.has_owner(owned.path)) continue;
      std::optional<StagedEntry> entry = describe_staged(owned.path);
      if (!entry) continue;
      entry->state = State::rewritten;
      survey.try_emplace(owned.path, std::move(*entry));
    }
  }
}

void StagedEntries::add_cleaned(StagedEntry file, std::span<const NodeId> nodes) {
  file.state = State::cleaned;
  file.is_away = true;
  StagedEntry folder{.attributes = {S_IFDIR | S_IRWXU, ::geteuid(), ::getegid()},
                     .modified_ns = file.modified_ns,
                     .names = StagedEntry::Names::listed,
                     .is_away = true};
  for (const NodeId node : residents_.first_disks() | std::views::keys) {
    if (!nodes.empty() && std::ranges::count(nodes, node) == 0) continue;
    const StagedEntry* known = find(node, file.path);
    if (known == nullptr || known->state != State::cleaned) note(node, file);
    for (folder.path = parent_of(file.path); !status_of(folder.path) && !find(node, folder.path);
         folder.path = parent_of(folder.path))
      note(node, folder);
  }
}

// If nobody has touched a file since the survey, only the node can have made its note differ.
void StagedEntries::catch_up_on_attributes() const {
  for (const auto& [node, survey] : of_nodes_) {
    for (const auto& [path, entry] : survey) {
      if (!entry.is_away || entry.state != State::as_found || !entry.is_regular() ||
          residents_.is_guest(node, path))
        continue;
      const std::optional<StagedEntry> found = describe_staged(path);
      const Attributes& wanted = entry.attributes;
      if (!found || !found->is_regular() || found->attributes == wanted ||
          found->came_ns != entry.came_ns ||
          (found->attributes.owner != ::geteuid() && ::geteuid() != 0))
        continue;
      checked(::lchown(path.c_str(), wanted.owner, wanted.group), "set the owner of " + path);
      checked(::chmod(path.c_str(), wanted.mode & ALLPERMS), "set the mode of " + path);
    }
  }
}

}  // namespace tocsin::snapshot::files
