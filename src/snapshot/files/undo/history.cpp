#include "snapshot/files/undo/history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/overloaded.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/journal/moved_folders.hpp"

namespace tocsin::snapshot::files {
namespace {

using Outcome = History::Outcome;

// How far earlier undos have come in one log.
struct Undone {
  std::uint64_t from = UINT64_MAX;  // Every step from this offset on has been undone.
  // If a node has had a share of the log:
  std::size_t share = 0;                  // See History::Step.
  std::vector<std::uint64_t> left;        // See Share::Left.
  std::uint64_t share_from = UINT64_MAX;  // As `from`, for the steps of the share.
};

using UndoneByLog = std::map<std::string, Undone>;  // By `key_of_log`.

void for_each_path(Entry& entry, const auto& follow) {
  std::visit(
      [&](auto& kind) {
        if constexpr (requires { follow(kind.place); }) follow(kind.place);
        if constexpr (requires { follow(kind.copy); }) follow(kind.copy);
        if constexpr (requires { follow(kind.source); }) follow(kind.source);
        if constexpr (requires { kind.path; }) follow(kind.path);
        if constexpr (requires { kind.to; }) follow(kind.to);
      },
      entry);
  auto* removed = std::get_if<Removed>(&entry);
  if (removed != nullptr && removed->kept) follow(*removed->kept);
  if (removed != nullptr && removed->spare) follow(*removed->spare);
}

// That undo may have been to an older version, if its host was lost and the job has gone on without
// this disk. An undo that gives up a checkpoint first removes its mark (journal/run_marks.hpp).
void read_progress(const std::string& log, History& history, UndoneByLog& undone) {
  History::Interruption interruption{.log = log};
  bool is_finished = false;
  const auto on_share = [&](const Share& share) {
    interruption.share = 1 + history.interruptions.size() + history.finished_shares.size();
    is_finished = share.is_undone;
    for (const auto& [key, offsets] : share.left) undone[key].left = offsets;
  };
  const auto on_progress = [&](const Progress& progress) {
    interruption.path.reset();
    interruption.resetting.reset();
    for (const auto& [path, size] : progress.remainders) {
      Undone& state = undone[key_of_log(path)];
      if (interruption.share != 0) state.share = interruption.share;
      std::uint64_t& least = interruption.share != 0 ? state.share_from : state.from;
      least = std::min(least, size);
    }
  };
  const Overloaded on_entry{
      on_share,
      on_progress,
      [&](const CallStart& call) { interruption.path = call.path; },
      [&](const Copying& copy) { interruption.copy = copy; },
      [&](const Transit& transit) { interruption.transit = transit; },
      [&](const Resetting& file) { interruption.resetting = file.path; },
      [&](const Restoring& file) { interruption.restoring.insert(file.inode); },
      [](const auto&) {},
  };
  LogReader(log).for_each(
      [&](const Record& record, std::uint64_t) { std::visit(on_entry, record.entry); });
  if (is_finished) return history.finished_shares.push_back(log);
  history.interruptions.push_back(std::move(interruption));
}

void read_log(const std::string& log, std::uint64_t remainder, History& history) {
  std::vector<History::Step>& steps = history.steps;
  // The steps that wait for an end, by call and by inode.
  std::multimap<std::uint64_t, std::size_t> in_calls;
  std::multimap<std::uint64_t, std::size_t> in_bursts;
  std::size_t first_untimed = steps.size();
  const std::uint64_t committed = read_log_size(Journal::sibling_of(log, "size"));
  const auto on_record = [&](Record record, std::uint64_t offset) {
    if (const auto* end = std::get_if<CallEnd>(&record.entry)) {
      while (const auto found = in_calls.extract(record.call)) {
        steps[found.mapped()].outcome = end->failed ? Outcome::failed : Outcome::succeeded;
        steps[found.mapped()].made = end->made;
        steps[found.mapped()].left = end->left;
        steps[found.mapped()].folders_left_ns = end->folders_left_ns;
      }
      return;
    }
    if (const auto* left = std::get_if<BurstLeft>(&record.entry)) {
      for (auto [each, end] = in_bursts.equal_range(left->state.inode); each != end; ++each)
        steps[each->second].burst_left = left->state;
      return;
    }
    if (const auto* source = std::get_if<LinkSource>(&record.entry)) {
      for (auto [each, end] = in_calls.equal_range(record.call); each != end; ++each) {
        if (std::holds_alternative<Created>(steps[each->second].entry))
          steps[each->second].link_source = source->file;
      }
      return;
    }
    if (const auto* old = std::get_if<OldChecksum>(&record.entry)) {
      for (auto [each, end] = in_bursts.equal_range(old->inode); each != end; ++each)
        steps[each->second].old_checksum = old->checksum;
      return;
    }
    if (const auto* end = std::get_if<BurstEnd>(&record.entry)) {
      while (const auto found = in_bursts.extract(end->inode)) {
        steps[found.mapped()].outcome = Outcome::succeeded;
        steps[found.mapped()].may_have_written = end->may_have_written;
        steps[found.mapped()].size_left = end->size;
      }
      return;
    }
    if (const auto* file = std::get_if<MayBeHidden>(&record.entry))
      return history.may_be_hidden[Journal::writer_of(log)].push_back(*file);
    if (const auto* use = std::get_if<Usage>(&record.entry)) {
      const std::uint64_t number = std::strtoull(&log[log.rfind('.') + 1], nullptr, 10);
      if (history.uses) (*history.uses)[{Journal::writer_of(log), number}].push_back(*use);
      return;
    }
    if (offset >= remainder) return;
    if (const auto* saved = std::get_if<SavedAt>(&record.entry)) {
      for (; first_untimed < steps.size(); ++first_untimed) {
        steps[first_untimed].saved_ns = saved->time_ns;
        steps[first_untimed].follows_others_write = saved->follows_others_write;
      }
      return;
    }

    if (const auto* transit = std::get_if<Transit>(&record.entry)) {
      if (in_calls.contains(record.call))
        steps[in_calls.lower_bound(record.call)->second].transit = *transit;
      return;
    }
    const auto* hole = std::get_if<OldHole>(&record.entry);
    const std::uint64_t hole_size =
        hole != nullptr ? std::min<std::uint64_t>(hole->size, old_bytes_max) : 0;
    if (hole != nullptr) record.entry = OldBytes{hole->path, hole->inode, hole->offset};
    History::Step step{std::move(record.entry), record.time, history.logs.size(), offset,
                       Outcome::unknown,        record.call};
    if (const auto* burst = std::get_if<BurstStart>(&step.entry)) {
      step.seen = burst->seen();
      step.is_cached = burst->is_cached;
      in_bursts.emplace(burst->inode, steps.size());
    } else if (auto* old = std::get_if<OldBytes>(&step.entry)) {
      step.old_size = std::exchange(old->bytes, {}).size() + hole_size;
      step.was_hole = hole_size > 0;
      const auto earlier = in_bursts.find(old->inode);
      if (earlier != in_bursts.end()) step.seen = steps[earlier->second].seen;
      in_bursts.emplace(old->inode, steps.size());
    } else if (record.call != 0) {
      in_calls.emplace(record.call, steps.size());
    } else {
      step.outcome = Outcome::succeeded;
    }
    steps.push_back(std::move(step));
  };
  LogReader(log).for_each(on_record, committed);
  history.logs.push_back(log);
}

History empty_history(const Journal& journal) {
  History history{.is_networked = journal.is_networked(),
                  .this_job = journal.writer().substr(0, journal.writer().find('-'))};
  if (const auto own = cached_status_of(journal.path())) history.user = own->attributes.owner;
  left_folders().read_notes_of(journal);
  return history;
}

void add_logs(const Journal& journal, const std::vector<std::string>& logs, UndoneByLog undone,
              History& history) {
  std::vector<History::Step>& steps = history.steps;
  for (const std::string& log : logs) {
    const Undone& state = undone[key_of_log(log)];
    const std::size_t first = steps.size();
    read_log(log, state.from, history);
    const std::string place = journal.folder_as_named_by(Journal::writer_of(log));
    const bool is_earlier = !Journal::writer_of(log).starts_with(history.this_job);
    // Records name the files that the journal keeps by the place that it had then.
    const auto follow_move = [&](std::string& path) {
      if (is_at_or_under(path, place)) {
        path.replace(0, place.size(), journal.folder());
      } else if (is_earlier) {
        moved_folders().follow(path);
      }
    };
    for (History::Step& step : steps | std::views::drop(first)) {
      for_each_path(step.entry, follow_move);
      if (!std::ranges::binary_search(state.left, step.offset)) step.share = state.share;
    }
    const auto is_undone = [&](const History::Step& step) {
      return step.share != 0 && step.offset >= state.share_from;
    };
    steps.erase(std::remove_if(steps.begin() + first, steps.end(), is_undone), steps.end());
  }
  std::ranges::stable_sort(steps, {}, &History::Step::time);
}

// An undo removes a log's mark and the note of its size before the log. So either without its log
// shows that the log has been lost, unless an undo `was_interrupted`, maybe by a loss of power.
std::vector<std::string> find_logs(const Journal& journal, std::uint64_t version,
                                   bool was_interrupted) {
  std::vector<std::string> logs;
  for (const std::string& folder : journal.versions(version)) {
    const std::vector<std::string> names = list_folder(folder);
    const std::set<std::string_view> present(names.begin(), names.end());
    for (const std::string& name : names) {
      if (name.starts_with("log.")) logs.push_back(join(folder, name));
      if (was_interrupted || !name.starts_with("size.")) continue;
      const std::string note = join(folder, name);
      const std::string log = Journal::sibling_of(note, "log");
      if (!present.contains(log.substr(folder.size() + 1)) && !look_up(log) &&
          read_log_size(note) > 0)
        throw Error(fmt::format("the undo log {} is missing", shown(log)));
    }
  }
  std::set<std::string> marks;
  for (const std::string& log : logs) marks.insert(Journal::mark_of(log));
  for (const std::string& mark : was_interrupted ? std::vector<std::string>()
                                                 : Journal::files_in(journal.path(), "logged.")) {
    char* rest = nullptr;
    const std::uint64_t number =
        std::strtoull(&mark[mark.find('.', mark.rfind('/')) + 1], &rest, 10);
    const std::string log = journal.path(fmt::format("{}/log{}", number, rest));
    if (number >= version && !marks.contains(mark) && !look_up(log) && look_up(mark) &&
        !journal.has_forgotten(number))
      throw Error(fmt::format("the undo log {} is missing", shown(log)));
  }
  return logs;
}

}  // namespace

History read_history(const Journal& journal, std::uint64_t version) {
  History history = empty_history(journal);
  history.uses.emplace();
  UndoneByLog undone;
  for (const std::string& log : Journal::files_in(journal.path(), "progress."))
    read_progress(log, history, undone);
  add_logs(journal, find_logs(journal, version, !history.interruptions.empty()), std::move(undone),
           history);
  return history;
}

History read_logs(const Journal& journal, const std::vector<std::string>& logs) {
  History history = empty_history(journal);
  add_logs(journal, logs, {}, history);
  return history;
}

std::vector<std::string> list_logs(const Journal& journal, std::uint64_t version) {
  return find_logs(journal, version, false);
}

std::string key_of_log(const std::string& log) {
  return log.substr(parent_of(parent_of(log)).size());
}

OldBytes read_old_bytes(const History& history, const History::Step& step) {
  Record record = LogReader(history.logs[step.log]).record_at(step.offset);
  if (const auto* hole = std::get_if<OldHole>(&record.entry))
    return {hole->path, hole->inode, hole->offset, Bytes(step.old_size)};
  auto* old = std::get_if<OldBytes>(&record.entry);
  if (old == nullptr || old->bytes.size() != step.old_size)
    throw Error(shown(history.logs[step.log]) + " has changed");
  return std::move(*old);
}

std::string path_of(const Entry& entry) {
  return std::visit(
      [](const auto& kind) {
        if constexpr (requires { kind.path; }) {
          return kind.path;
        } else {
          return std::string();
        }
      },
      entry);
}

void add_changed_paths(const History::Step& step, std::set<std::string>& paths) {
  const Entry& entry = step.entry;
  if (std::holds_alternative<CallStart>(entry) || std::holds_alternative<OldOrder>(entry) ||
      std::holds_alternative<MadeIgnored>(entry) || std::holds_alternative<LeftIgnored>(entry) ||
      std::holds_alternative<ReadIgnored>(entry) || std::holds_alternative<MovedByCopy>(entry) ||
      std::holds_alternative<RemovedIgnored>(entry))
    return;
  paths.insert(path_of(entry));
  if (const auto* renamed = std::get_if<Renamed>(&entry)) paths.insert(renamed->to);
}

}  // namespace tocsin::snapshot::files
