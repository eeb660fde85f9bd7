#include "snapshot/files/recording/output_states.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <ranges>

#include "snapshot/files/journal/moved_folders.hpp"
#include "snapshot/files/recording/path_list.hpp"

namespace tocsin::snapshot::files {
namespace {

using States = OutputStates::States;
using Use = OutputState::Use;

// Hosts that share a file on a server each read their own part of it. But if no more than this has
// been added by others, a host reads that too, since it may not be the job's.
constexpr std::uint64_t others_bytes_max = 16 << 20;

// `longer` is somebody else's addition, since the undo has taken back the job's own.
enum class Difference : std::uint8_t { none, longer, unknown, contents, gone };

Difference compare(const OutputState& state, const Preview& file) {
  using enum BlockChecksums::Verdict;
  const std::optional<Stamp>& stamp = file.stamp();
  if (!stamp) return Difference::gone;
  const std::uint64_t size = state.stamp.size;
  if (stamp->size < size) return Difference::contents;
  // The size and the time may be right only because an undo has set them.
  const bool has_stamp = *stamp == state.stamp;
  if (has_stamp && file.is_untouched_since(state.inode, state.changed_ns)) return Difference::none;
  const BlockChecksums::Verdict verdict = state.all_checksums->compare(file, size);
  if (verdict == unknown) return Difference::unknown;
  if (verdict == different || (verdict == unreadable && !has_stamp)) return Difference::contents;
  return stamp->size > size ? Difference::longer : Difference::none;
}

Difference compare(const OutputState& state) { return compare(state, Preview(state.path)); }

using StatesByPath = std::multimap<std::string_view, const OutputState*>;

StatesByPath index_by_path(const std::vector<OutputState>& states) {
  StatesByPath by_path;
  for (const OutputState& state : states) by_path.emplace(state.path, &state);
  return by_path;
}

// Hosts that write one file each see it at their cut, and only the last sees its final size.
bool is_as_left(const StatesByPath& by_path, const OutputState& one, const Preview& file,
                const Exemptions& exemptions) {
  const auto [first, last] = by_path.equal_range(one.path);
  const std::optional<Stamp>& stamp = file.stamp();
  const OutputState* latest = nullptr;
  for (const OutputState* state : std::ranges::subrange(first, last) | std::views::values) {
    if (state->all_checksums != one.all_checksums) continue;  // It is on another host's own disk.
    if (!stamp || state->stamp.size != stamp->size) continue;
    if (latest == nullptr || state->changed_ns > latest->changed_ns) latest = state;
  }
  if (latest == nullptr) return false;
  const Difference difference = compare(*latest, file);
  return difference == Difference::none ||
         (difference == Difference::unknown && exemptions.is_vouched_for(one.path));
}

// An output that cannot be compared with checksums is known by its ctime, which the undo will move.
bool may_hide_edit(const StatesByPath& by_path, const OutputState& one, Forecast& forecast) {
  if (one.use == Use::changed || one.stamp.size == 0 ||
      (::access(one.path.c_str(), R_OK) == 0 ? !one.all_checksums->is_empty() : errno != EACCES))
    return false;
  const auto [first, last] = by_path.equal_range(one.path);
  const OutputState& latest = *std::ranges::max(
      std::ranges::subrange(first, last) | std::views::values, {}, &OutputState::changed_ns);
  image::FileEdition noted;
  noted.inode = latest.inode;
  noted.size = latest.stamp.size;
  noted.modified_ns = latest.stamp.modified_ns;
  noted.changed_ns = latest.changed_ns;
  return latest.changed_ns != 0 && forecast.has_others_change_of_output(one.path, noted);
}

bool may_go_on(const OutputState& state, Difference difference) {
  return (state.use == Use::closed ||
          (state.use == Use::appending && difference == Difference::longer)) &&
         Journal::is_signed_by(state.journal, state.writer);
}

[[noreturn]] void refuse(const OutputState& state, Difference difference) {
  if (difference == Difference::unknown) {
    throw Error(fmt::format(
        "{} has bytes that the job did not write, and they may have changed since the checkpoint\n"
        "  If they have not, name it with --same-files.",
        state.path));
  }
  // A process cannot be restored without a file that it had open, ignored or not.
  const bool has_gone = difference == Difference::gone;
  throw Error(
      fmt::format("{} {} since the checkpoint, which stands on it\n  Put it back as it was{}.",
                  state.path, has_gone ? "has gone" : "has been changed",
                  has_gone && state.is_open() ? "" : ", or name it with --protect-ignore"));
}

// For all hosts' states of one file. An outdated state may have the only checksums of some blocks,
// so the others inherit those.
void share_checksums(const std::vector<OutputState*>& states, const auto& is_outdated) {
  std::vector<const BlockChecksums*> all;
  std::vector<const BlockChecksums*> outdated;
  for (const OutputState* state : states) {
    all.push_back(&state->checksums);
    if (is_outdated(*state)) outdated.push_back(&state->checksums);
  }
  const auto merged = std::make_shared<BlockChecksums>(BlockChecksums::merge(all));
  const BlockChecksums inherited = BlockChecksums::merge(outdated);
  for (OutputState* state : states) {
    state->all_checksums = merged;
    if (!is_outdated(*state))
      state->checksums = BlockChecksums::merge({&state->checksums, &inherited});
  }
}

bool are_one_file(const std::string& first, const std::string& second) {
  const std::optional<Status> status = status_of(first);
  return status && status->id == status_of(second).value_or(Status()).id;
}

// A host notes a closed file only when it changes it. So where hosts share a disk, the newest word
// on a path holds, be that a state under any of the file's names, or the removal of the file or of
// a folder above it.
void drop_outdated(std::vector<OutputState>& own, std::vector<OutputState>& others) {
  std::map<std::pair<std::string, std::string>, bool> is_signed;
  const auto is_on_our_disk = [&](const OutputState& state) {
    const auto [known, is_new] = is_signed.try_emplace({state.journal, state.writer});
    if (is_new) known->second = Journal::is_signed_by(state.journal, state.writer);
    return known->second;
  };
  std::map<std::string, std::uint64_t> newest;
  std::map<std::pair<std::string, std::uint64_t>, const OutputState*> newest_by_inode;
  for (const auto* states : {&own, &others}) {
    for (const OutputState& state : *states) {
      if (!is_on_our_disk(state)) continue;
      newest[state.path] = std::max(newest[state.path], state.version);
      const OutputState*& of_inode = newest_by_inode[{state.journal, state.inode}];
      if (of_inode == nullptr ||
          std::tie(state.version, state.path) > std::tie(of_inode->version, of_inode->path))
        of_inode = &state;
    }
  }
  // If the name by which the file was last written has gone, its other names inherit that state.
  std::set<std::pair<std::string, std::uint64_t>> with_newer_twin;  // Paths and versions.
  for (auto* states : {&own, &others}) {
    for (OutputState& state : *states) {
      if (state.use == Use::removed || !is_on_our_disk(state)) continue;
      const OutputState& twin = *newest_by_inode.at({state.journal, state.inode});
      if (twin.version == state.version || twin.path == state.path) continue;
      if (are_one_file(twin.path, state.path)) {
        with_newer_twin.emplace(state.path, state.version);
      } else if (!status_of(twin.path) &&
                 status_of(state.path).value_or(Status()).id.inode == state.inode) {
        state.stamp = twin.stamp;
        state.checksums = BlockChecksums::merge({&state.checksums, &twin.checksums});
      }
    }
  }
  const auto is_outdated = [&](const OutputState& state) {
    if (state.use == Use::removed ||
        (is_on_our_disk(state) && with_newer_twin.contains({state.path, state.version})))
      return true;
    for (std::string path = state.path; path.size() > 1 && is_on_our_disk(state);
         path = parent_of(path)) {
      const auto found = newest.find(path);
      if (found != newest.end() && found->second > state.version) return true;
    }
    return false;
  };
  std::map<std::string_view, std::vector<OutputState*>> shared;
  for (auto* states : {&own, &others}) {
    for (OutputState& state : *states) {
      if (is_on_our_disk(state)) {
        shared[state.path].push_back(&state);
      } else {
        state.all_checksums = std::make_shared<BlockChecksums>(state.checksums);
      }
    }
  }
  for (const auto& states : shared | std::views::values) share_checksums(states, is_outdated);
  std::erase_if(own, is_outdated);
  std::erase_if(others, is_outdated);
}

bool is_touched(const OutputState& state) {
  if (state.use == Use::removed) return false;
  const Preview file(state.path);
  return file.stamp() != state.stamp || !file.is_untouched_since(state.inode, state.changed_ns);
}

// It has all hosts' checksums, so that any host can judge the file by it alone.
OutputState as_doubt(OutputState state) {
  state.checksums = *state.all_checksums;
  state.use = Use::changed;
  return state;
}

// A family that has ended may have been of any node.
void add_nodes(OutputState& state, const std::set<pid_t>& users,
               const std::vector<FamilyNode>& families) {
  const bool are_all_there = std::ranges::all_of(users, [&](pid_t user) {
    return std::ranges::count(families, user, &FamilyNode::first) > 0;
  });
  for (const auto& [first, node] : families) {
    if ((!are_all_there || users.contains(first)) && std::ranges::count(state.nodes, node) == 0)
      state.nodes.push_back(node);
  }
}

}  // namespace

OutputStates::OutputStates(const Journals& journals, const Settings& settings)
    : journals_(journals),
      exemptions_(journals, settings),
      writer_(writer_name(settings.job, settings.host)),
      started_ns_(std::chrono::system_clock::now().time_since_epoch() / 1ns) {}

void OutputStates::unpack(OutputKey key) {
  if (expected_.is_due) return;  // The call is a restorer's.
  for (const OutputState& state : missed_.take(key)) doubts_[state.path] = {state};
  for (const OutputState& state : settled_.take(key)) {
    if (state.use == Use::removed) {
      removed_[state.path] = state;
    } else {
      known_[state.path] = {
          .state = state, .is_stale = false, .predates_job = state.checksums.is_empty()};
    }
  }
}

bool OutputStates::knows(const std::string& path) {
  unpack(key_of_path(path));
  return known_.contains(path);
}

void OutputStates::on_change(const Journal& journal, const std::string& path) {
  unpack(key_of_path(path));
  const auto [entry, is_new] = known_.try_emplace(path);
  Known& known = entry->second;
  if (is_new) {
    const Status found = cached_status_of(path).value_or(Status{});
    known.was_there = found.is_regular();
    known.predates_job = known.was_there && found.stamp.modified_ns < started_ns_;
  }
  known.was_there |= !std::exchange(known.is_stale, true);
  known.state.path = path;
  known.state.journal = journal.folder();
  known.state.writer = writer_;
  // The job has made it anew, and may yet remove it.
  if (const auto doubt = doubts_.find(path); doubt != doubts_.end() && !doubt->second.found)
    doubts_.erase(doubt);
}

void OutputStates::on_stores(const std::string& path) {
  if (knows(path)) known_[path].was_there |= !std::exchange(known_[path].is_stale, true);
}

void OutputStates::on_used(const std::string& path, pid_t family) {
  if (knows(path)) known_[path].families.insert(family);
}

// The call may yet fail, so the old names stay until `save` finds them gone.
void OutputStates::on_rename(const std::string& from, const std::string& to) {
  for (const OutputKey key : {key_of_path(from), key_below(from), key_of_path(to), key_below(to)})
    unpack(key);
  std::vector<Known> moved;
  for (auto found = known_.lower_bound(from);
       found != known_.end() && found->first.starts_with(from); ++found) {
    if (!is_at_or_under(found->first, from)) continue;
    found->second.is_stale = true;
    moved.push_back(found->second);
  }
  const auto source = known_.find(from);
  if (source != known_.end() && cached_status_of(from).value_or(Status{}).is_folder())
    removed_[from] = {from, source->second.state.journal, writer_, Use::removed};
  for (Known& known : moved) {
    known.state.path.replace(0, from.size(), to);
    known.has_new_name = true;
    Known& replaced = known_[known.state.path];
    known.was_there |= replaced.was_there;
    replaced = known;
  }
  on_new_name(to);
}

void OutputStates::on_new_name(const std::string& path) {
  if (knows(path)) known_[path].has_new_name = true;
}

bool OutputStates::Doubt::is_about(const std::optional<Status>& file) const {
  return found && file ? found->id == file->id && found->stamp == file->stamp : !found && !file;
}

void OutputStates::before_open(const change::Open& open) {
  if (!missed_.is_empty()) unpack(key_of_path(open.file));
  if (!has_doubted_inode_ && !doubts_.contains(open.file)) return;
  if ((open.flags & (O_TRUNC | O_EXCL)) != 0 || journals_.is_ignored(open.file)) return;
  const std::optional<Status> file = status_of(open.file);
  // The program sees by itself that a result has been moved away.
  if (!file && (open.flags & O_CREAT) == 0) return;
  for (const auto& [path, doubt] : doubts_) {
    if (!doubt.is_about(file) || (!file && path != open.file)) continue;
    OutputState state = doubt.state;
    state.path = open.file;  // It may have been renamed.
    const Difference difference = compare(state);
    const bool appends = difference == Difference::longer && (open.flags & O_APPEND) != 0;
    if (difference != Difference::none && !appends) refuse(state, difference);
  }
}

States OutputStates::cleaned() const {
  States states;
  for (const auto& [path, doubt] : doubts_) {
    if (doubt.is_own && !doubt.found && exemptions_.may_be_cleaned(path) &&
        !exemptions_.covers(path))
      states.push_back(doubt.state);
  }
  return states;
}

void OutputStates::on_cleaned_removed(const std::string& path) {
  unpack(key_of_path(path));
  doubts_.erase(path);
}

// Otherwise every checkpoint would pass the doubt on, whatever that node does to the file.
void OutputStates::on_taken_away(const std::string& path) {
  const auto doubt = doubts_.find(path);
  if (doubt != doubts_.end() && !doubt->second.is_own && !doubt->second.found) doubts_.erase(doubt);
}

bool OutputStates::may_have_written(const std::string& path) const {
  return may_have_written(cached_status_of(path).value_or(Status{}));
}

bool OutputStates::may_have_written(const Status& file) const {
  const auto found = changed_.find(file.id);
  return file.stamp.size == 0 ||
         (found != changed_.end() && (found->second.first_size != file.stamp.size ||
                                      !found->second.overwritten.runs().empty()));
}

bool OutputStates::bring_up_to_date(Known& known, std::uint64_t version) {
  OutputState& state = known.state;
  const std::optional<Status> status = status_of(state.path);
  if (!status || !status->is_regular()) {
    if (known.was_there) removed_[state.path] = {state.path, state.journal, writer_, Use::removed};
    return false;
  }
  removed_.erase(state.path);
  state.is_written |= may_have_written(*status);
  if (known.is_stale && status->links == 1) sole_names_.insert(status->id.inode);
  if (known.is_stale && status->links > 1) linked_inodes_.insert(status->id.inode);
  if (std::exchange(known.is_stale, false) || status->stamp != state.stamp)
    update_checksums(known, *status, version);
  state.version = version;
  state.stamp = status->stamp;
  state.attributes = status->attributes;
  state.inode = status->id.inode;
  state.changed_ns = status->changed_ns;
  return true;
}

// `known` is still as the last cut has left it, and `status` is the file's now.
void OutputStates::update_checksums(Known& known, const Status& status, std::uint64_t version) {
  constexpr Extent whole{0, UINT64_MAX};
  OutputState& state = known.state;
  const ChangedRanges& changed = changed_[status.id];
  const std::uint64_t size = status.stamp.size;
  // Other hosts' checksums of a renamed file are filed under its old name.
  const bool is_unknown = std::exchange(known.has_new_name, false) &&
                          (journals_.has_other_hosts() || state.inode != status.id.inode);
  const bool reads_all =
      std::exchange(known.predates_job, false) || is_unknown || size <= BlockChecksums::block_size;
  const Descriptor file(open_undelegated(state.path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  if (!file) {
    state.checksums = {};
    known.predates_job = true;  // So it is read whole once it can be.
    return;
  }
  std::uint64_t noted_size = std::min(state.stamp.size, size);
  if (changed.first_size == 0) {
    state.checksums.clear(version);
    noted_size = known.own_size = 0;
  }

  Extents to_read = changed.overwritten;
  if (reads_all) to_read.add(whole);
  const Journal* journal = journals_.find(state.journal);
  Extents cached;
  if (!journals_.has_other_hosts() || journal == nullptr || !journal->is_networked()) {
    cached.add(whole);
    to_read.add({std::min(noted_size, changed.first_size), UINT64_MAX});
    return state.checksums.update(file.get(), size, to_read, cached, version);
  }
  cached = changed.written.value_or(Extents());
  for (const Extent run : cached.runs()) to_read.add(run);
  if (!changed.written) to_read.add({changed.first_size, UINT64_MAX});
  cached.add({0, known.own_size});
  known.own_size = cached.contains({0, 1}) ? cached.first_from(0).end : 0;
  if (size_of(Extents(to_read).add({noted_size, size})) <= others_bytes_max)
    to_read.add({noted_size, UINT64_MAX});
  state.checksums.update(file.get(), size, to_read, cached, version);
}

std::vector<OutputPages::Page> OutputStates::save(const std::map<std::string, int>& open_files,
                                                  const std::vector<FamilyNode>& families,
                                                  std::uint64_t version) {
  const auto look_at = [&](const auto& is_due) {
    for (auto entry = known_.begin(); entry != known_.end();) {
      const bool stays = !is_due(entry->second) || bring_up_to_date(entry->second, version);
      entry = stays ? std::next(entry) : known_.erase(entry);
    }
  };
  look_at([&](const Known& known) {
    return known.is_stale || known.state.use != Use::closed ||
           open_files.contains(known.state.path);
  });
  // A write by one name changes the file under its others too, even if that name has since gone.
  for (const FileId& id : changed_ | std::views::keys) {
    if (!sole_names_.contains(id.inode)) linked_inodes_.insert(id.inode);
  }
  for (const std::uint64_t inode : linked_inodes_) unpack(key_of_inode(inode));
  look_at([&](Known& known) {
    known.is_stale = known.state.version != version && linked_inodes_.contains(known.state.inode);
    return known.is_stale;
  });
  linked_inodes_.clear();
  sole_names_.clear();
  changed_.clear();

  constexpr std::size_t packed_at_once_max = 4096;
  States closed;
  States unsettled;
  States missed;
  for (const auto& [path, doubt] : doubts_) {
    if (doubt.found) unpack(key_of_path(path));
  }
  // Every host passes on all of its doubts, since a rollback reads no other host's states.
  std::erase_if(doubts_, [&](const auto& entry) {
    const auto& [path, doubt] = entry;
    if (!known_.contains(path) && (!doubt.found || doubt.is_about(status_of(path))))
      (doubt.found ? unsettled : missed).push_back(doubt.state);
    return !doubt.found;
  });
  for (auto entry = known_.begin(); entry != known_.end();) {
    OutputState& state = entry->second.state;
    add_nodes(state, std::exchange(entry->second.families, {}), families);
    const auto open = open_files.find(state.path);
    state.use = open == open_files.end()         ? Use::closed
                : (open->second & O_APPEND) != 0 ? Use::appending
                                                 : Use::writing;
    (state.is_open() ? unsettled : closed).push_back(state);
    entry = state.is_open() ? std::next(entry) : known_.erase(entry);
    if (closed.size() == packed_at_once_max) settled_.add(std::exchange(closed, {}));
  }
  for (auto& [path, removal] : std::exchange(removed_, {})) {
    if (removal.version == 0) removal.version = version;
    closed.push_back(std::move(removal));
  }
  OutputPages of_this_cut;
  of_this_cut.add(std::move(unsettled));
  settled_.add(std::move(closed));
  missed_.add(std::move(missed));
  std::vector<OutputPages::Page> pages;
  for (const OutputPages* some : {&of_this_cut, &settled_, &missed_}) some->append_to(pages);
  return pages;
}

bool OutputStates::is_own(const OutputState& state) const {
  return state.nodes.empty() || std::ranges::find_first_of(nodes_, state.nodes) != nodes_.end();
}

void OutputStates::expect(const std::vector<Bytes>& pages, const std::vector<NodeId>& nodes,
                          bool resumes) {
  if (resumes || !std::ranges::includes(nodes, nodes_)) settled_ = {};
  nodes_ = nodes;
  expected_ = {.is_due = true, .resumes = resumes};
  for (const ByteView page : settled_.keep_only(pages)) {
    States states = OutputPages::unpack(page);
    // At a resume, a doubt comes anew from the host of the ranks that wrote the file.
    std::erase_if(states, [&](const OutputState& state) {
      return !is_own(state) && (resumes || state.use != Use::changed);
    });
    std::set<OutputKey> keys;
    bool is_plain = true;
    for (OutputState& state : states) {
      if (resumes) moved_folders().follow_file(state.path);
      if (resumes) moved_folders().follow_file(state.journal);
      expected_.journals.insert(state.journal);
      keys.insert(key_of_path(state.path));
      is_plain &=
          !state.is_open() && state.use != Use::changed && !journals_.is_ignored(state.path);
    }
    // The ranks of two hosts that wrote one file may now run here.
    is_plain &= find(keys).empty();
    for (const OutputKey key : is_plain ? std::set<OutputKey>() : keys) unsettle(key);
    (is_plain ? settled_ : expected_.unsettled).add(std::move(states));
  }
}

void OutputStates::for_each(const std::function<void(const OutputState&)>& visit) const {
  for (const Known& known : known_ | std::views::values) visit(known.state);
  settled_.for_each(visit);
  expected_.unsettled.for_each(visit);
}

States OutputStates::find(const std::set<OutputKey>& keys) const {
  States states = settled_.find(keys);
  std::ranges::move(expected_.unsettled.find(keys), std::back_inserter(states));
  return states;
}

States OutputStates::find_touched() {
  expected_.unsettled.add(settled_.take_if_any(is_touched));
  States touched;
  expected_.unsettled.for_each([&](const OutputState& state) {
    if (is_touched(state)) touched.push_back(state);
  });
  for (const OutputState& state : touched) unsettle_around(state.path, state.inode);
  return touched;
}

void OutputStates::unsettle_around(std::string path, std::uint64_t inode) {
  if (inode != 0) unsettle(key_of_inode(inode));
  for (; path.size() > 1; path = parent_of(path)) unsettle(key_of_path(path));
}

void OutputStates::learn(const OutputState& state) {
  unsettle_around(state.path, state.inode);
  expected_.learned.insert(wire::encode(state));
}

std::pair<States, std::size_t> OutputStates::resolve() const {
  States states;
  States learned;
  expected_.unsettled.for_each([&](const OutputState& state) { states.push_back(state); });
  for (const Bytes& state : expected_.learned)
    learned.push_back(wire::decode<OutputState>(state).value());
  drop_outdated(states, learned);
  const auto others =
      std::ranges::stable_partition(states, std::bind_front(&OutputStates::is_own, this));
  const std::size_t own_count = states.size() - others.size();
  std::ranges::move(learned, std::back_inserter(states));
  return {std::move(states), own_count};
}

States OutputStates::select(const std::set<OutputKey>& keys) const {
  States states = resolve().first;
  std::ranges::copy_if(settled_.find(keys), std::back_inserter(states),
                       [](const OutputState& state) { return state.use != Use::removed; });
  return states;
}

bool OutputStates::has_changed(const StatesByPath& by_path, const OutputState& state) {
  const Status before = status_of(state.path).value_or(Status{});
  const std::pair edition(before.id.inode, before.changed_ns);
  const auto proved = expected_.proved.find({state.path, state.writer});
  if (proved != expected_.proved.end() && proved->second == edition) return false;
  if (!is_as_left(by_path, state, Preview(state.path), exemptions_)) return true;
  expected_.proved[{state.path, state.writer}] = edition;
  return false;
}

States OutputStates::find_doubts() {
  const auto [states, own_count] = resolve();
  const StatesByPath by_path = index_by_path(states);
  States doubts;
  for (const OutputState& state : states | std::views::take(own_count)) {
    if (!state.is_open() && state.stamp.size > 0 && !journals_.is_ignored(state.path) &&
        has_changed(by_path, state))
      doubts.push_back(as_doubt(state));
  }
  return doubts;
}

void OutputStates::check_ahead(Forecast& forecast) {
  const auto [states, own_count] = resolve();
  const StatesByPath by_path = index_by_path(states);
  for (const OutputState& state : states | std::views::take(own_count)) {
    if (journals_.is_ignored(state.path) || exemptions_.is_vouched_for(state.path) ||
        !may_hide_edit(by_path, state, forecast))
      continue;
    if (state.is_open()) {
      throw Error(
          fmt::format("{} cannot be read, and may have been changed since the checkpoint\n"
                      "  If it has not, name it with --same-files.",
                      state.path));
    }
    expected_.unproved.insert(state.path);
  }
  for (const OutputState& state : states | std::views::take(own_count)) {
    if (state.use == Use::changed || journals_.is_ignored(state.path) ||
        may_go_on(state, Difference::gone)) {
      continue;
    }
    const auto will_do = [&](const Preview& file) {
      return is_as_left(by_path, state, file, exemptions_) ||
             may_go_on(state, compare(state, file));
    };
    if (will_do(Preview(state.path))) continue;
    const std::optional<Preview> undone = forecast.preview(state.path);
    if (undone && !will_do(*undone)) refuse(state, compare(state, *undone));
  }
}

void OutputStates::check_used_since(const std::set<std::string>& read, Forecast& forecast) {
  std::ignore = find_touched();  // Within one job, no inquiry has.
  const auto [states, own_count] = resolve();
  const StatesByPath by_path = index_by_path(states);
  for (const OutputState& state : states) {
    const bool is_read = read.contains(state.path);
    if (state.is_open() || state.stamp.size == 0 || journals_.is_ignored(state.path) ||
        (!is_read && &state >= states.data() + own_count) ||
        is_as_left(by_path, state, Preview(state.path), exemptions_))
      continue;
    if ((!is_read && !forecast.may_change(state.path)) ||
        !Journal::is_signed_by(state.journal, state.writer))
      continue;
    const std::optional<Preview> undone = forecast.preview(state.path);
    if (!undone || is_as_left(by_path, state, *undone, exemptions_)) continue;
    const Difference difference = compare(state, *undone);
    if (difference != Difference::none && difference != Difference::gone &&
        (is_read || difference != Difference::longer))
      refuse(state, difference);
  }
}

std::vector<std::string> OutputStates::restore(std::span<const image::Renewal> renewals) {
  for (const image::Renewal& renewal : renewals) {
    if (renewal.has_new_inode()) unsettle(key_of_inode(renewal.before.number));
  }
  const auto [states, own_count] = resolve();
  const StatesByPath by_path = index_by_path(states);
  const bool resumes = expected_.resumes;

  known_.clear();
  removed_.clear();
  expected_.unsettled.for_each([this](const OutputState& state) {
    if (state.use == Use::removed) removed_[state.path] = state;
  });
  doubts_.clear();
  missed_ = {};
  has_doubted_inode_ = false;
  std::vector<std::string> warnings;
  for (std::size_t index = states.size(); index-- > 0;) {
    const OutputState& state = states[index];
    const bool is_own = index < own_count;
    const bool is_doubted = state.use == Use::changed;
    if (journals_.is_ignored(state.path)) continue;
    // Another host has made it anew.
    if (state.was_gone && !resumes && status_of(state.path)) continue;
    // Another host's file matters only if this one shares its disk.
    if (!is_own && (!is_doubted || !Journal::is_signed_by(state.journal, state.writer))) continue;
    const bool is_unproved = resumes && expected_.unproved.contains(state.path);
    const bool differs = is_unproved || ((resumes || is_doubted) && has_changed(by_path, state));
    if (differs && is_own && !is_doubted) check(state, warnings);
    // An empty file may be only a mark, which the user may well remove.
    if (differs && !state.is_open() && state.stamp.size > 0) {
      Doubt& doubt = doubts_[state.path] = {as_doubt(state), status_of(state.path), is_own};
      if (is_unproved) doubt.state.stamp.modified_ns = 0;  // Its time must not vouch for it.
      doubt.state.was_gone = !doubt.found;
      has_doubted_inode_ |= doubt.found.has_value();
    } else if (is_own) {
      take_over(state, differs);
    }
  }
  if (resumes) name_doubts(warnings);
  expected_ = {};
  return warnings;
}

// A copy or an undo may have given the file another inode and ctime. If its checksums have just
// been compared, the new ones spare later resumes the reading.
void OutputStates::take_over(OutputState state, bool differs) {
  const Status found = cached_status_of(state.path).value_or(Status{});
  const auto proved = expected_.proved.find({state.path, state.writer});
  if (!differs && found.stamp == state.stamp) {
    state.inode = found.id.inode;
    if (proved != expected_.proved.end() && !state.all_checksums->is_empty() &&
        !exemptions_.is_vouched_for(state.path) && ::access(state.path.c_str(), R_OK) == 0)
      std::tie(state.inode, state.changed_ns) = proved->second;
  }
  Known& known = known_[state.path];  // The ranks of two hosts that wrote it may now run here.
  state.checksums = BlockChecksums::merge({&known.state.checksums, &state.checksums});
  state.all_checksums.reset();
  state.was_gone = false;
  known = {.state = std::move(state), .is_stale = differs};
}

// Where all hosts see the same files, one speaks for them.
void OutputStates::name_doubts(std::vector<std::string>& warnings) const {
  const bool is_home_shared = !doubts_.empty() && journals_.is_home_shared();
  const bool leads = std::ranges::count(nodes_, node_at(0)) > 0;
  std::set<std::string> gone;
  std::set<std::string> changed;
  for (const auto& [path, doubt] : doubts_) {
    const bool is_shared = is_home_shared && doubt.state.journal == journals_.home().folder();
    if ((is_shared ? leads : doubt.is_own) && !exemptions_.covers(path))
      (doubt.found ? changed : gone).insert(path);
  }
  const auto name = [&](const std::set<std::string>& paths, std::string_view fate) {
    if (paths.empty()) return;
    warnings.push_back(
        fmt::format("outputs of this run that have {} ({}): {}\n  It goes on after them, and does "
                    "not repeat the "
                    "work that made them.",
                    fate, paths.size(), list_paths(paths)));
  };
  name(gone, "gone");
  name(changed, "been changed");
}

// For a file that differs from `state`.
void OutputStates::check(const OutputState& state, std::vector<std::string>& warnings) const {
  const Difference difference = compare(state);
  if (!may_go_on(state, difference)) refuse(state, difference);
  if (difference != Difference::longer) return;
  warnings.push_back(fmt::format("somebody else has added to {} since the checkpoint", state.path));
}

}  // namespace tocsin::snapshot::files
