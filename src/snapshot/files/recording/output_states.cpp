#include "snapshot/files/recording/output_states.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

using Use = OutputState::Use;

constexpr std::uint64_t sample_count = 8;
constexpr std::uint64_t sample_size = 8 << 10;
constexpr std::uint64_t whole_size_max = sample_count * sample_size;

// Of the file's first `size` bytes: all of them, or samples from the first to the last. Zero if it
// cannot be read.
std::uint64_t fingerprint_of(const Preview& file, std::uint64_t size) {
  if (size <= whole_size_max) {
    const std::optional<Bytes> bytes = file.read(0, size);
    return bytes ? checksum(*bytes) : 0;
  }
  RunningChecksum sum;
  const std::uint64_t stride = (size - sample_size) / (sample_count - 1);
  for (std::uint64_t index = 0; index < sample_count; ++index) {
    const std::optional<Bytes> bytes = file.read(index * stride, sample_size);
    if (!bytes) return 0;
    sum.add(*bytes);
  }
  return sum.finish();
}

// `longer` is somebody else's addition, since the undo has taken back the job's own.
enum class Difference : std::uint8_t { none, longer, time, contents, gone };

Difference compare(const OutputState& state, const Preview& file) {
  const std::optional<Stamp>& stamp = file.stamp();
  if (!stamp) return Difference::gone;
  const std::uint64_t size = state.stamp.size;
  if (stamp->size < size) return Difference::contents;
  // The size and the time may be right only because an undo has set them.
  const bool has_stamp = *stamp == state.stamp;
  const std::uint64_t fingerprint = fingerprint_of(file, size);
  const bool is_unreadable = fingerprint == 0 || state.fingerprint == 0;
  if (is_unreadable ? !has_stamp : fingerprint != state.fingerprint) return Difference::contents;
  if (has_stamp) return Difference::none;
  if (stamp->size > size) return Difference::longer;
  return size <= whole_size_max ? Difference::none : Difference::time;
}

Difference compare(const OutputState& state) { return compare(state, Preview(state.path)); }

using StatesByPath = std::multimap<std::string_view, const OutputState*>;

StatesByPath index_by_path(const std::vector<OutputState>& states) {
  StatesByPath by_path;
  for (const OutputState& state : states) by_path.emplace(state.path, &state);
  return by_path;
}

// Hosts that write one file each see it at their cut. Only the last sees all of the writes, and
// even its cache may have old bytes.
bool is_as_left(const StatesByPath& by_path, const std::string& path, const Preview& file) {
  const auto [first, last] = by_path.equal_range(path);
  const bool has_many_writers = std::count_if(first, last, [](const auto& each) {
                                  return each.second->use != Use::changed;
                                }) > 1;
  return std::any_of(first, last, [&](const auto& each) {
    return (has_many_writers && file.stamp() == each.second->stamp) ||
           compare(*each.second, file) == Difference::none;
  });
}

bool may_go_on(const OutputState& state, Difference difference) {
  return (state.use == Use::closed ||
          (state.use == Use::appending && difference == Difference::longer)) &&
         Journal::is_signed_by(state.journal, state.writer);
}

[[noreturn]] void refuse(const OutputState& state, Difference difference) {
  constexpr std::int64_t second = 1'000'000'000;
  const std::int64_t time_ns = state.stamp.modified_ns;
  throw Error(fmt::format(
      "{} {} since the checkpoint, which stands on it\n  {}, or name it with --protect-ignore.",
      state.path, difference == Difference::gone ? "has gone" : "has been changed",
      difference == Difference::time
          ? fmt::format("If only its time has, set that back with `touch -d @{}.{:09}`",
                        time_ns / second, time_ns % second)
          : "Put it back as it was"));
}

std::vector<OutputState> decode(const std::vector<Bytes>& parts) {
  std::vector<OutputState> states;
  for (const Bytes& part : parts) {
    auto decoded = wire::decode<std::vector<OutputState>>(part);
    if (!decoded) throw Error("a checkpoint's list of files is damaged");
    std::ranges::move(*decoded, std::back_inserter(states));
  }
  return states;
}

// A host notes a closed file only when it changes it. So where hosts share a disk, the newest word
// on a path holds, be that a state or the removal of the file or of a folder above it.
void drop_outdated(std::vector<OutputState>& own, std::vector<OutputState>& others) {
  std::map<std::pair<std::string, std::string>, bool> is_signed;
  const auto is_on_our_disk = [&](const OutputState& state) {
    const auto [known, is_new] = is_signed.try_emplace({state.journal, state.writer});
    if (is_new) known->second = Journal::is_signed_by(state.journal, state.writer);
    return known->second;
  };
  std::map<std::string, std::uint64_t> newest;
  for (const auto* states : {&own, &others}) {
    for (const OutputState& state : *states) {
      if (is_on_our_disk(state)) newest[state.path] = std::max(newest[state.path], state.version);
    }
  }
  const auto is_outdated = [&](const OutputState& state) {
    if (state.use == Use::removed) return true;
    for (std::string path = state.path; path.size() > 1 && is_on_our_disk(state);
         path = parent_of(path)) {
      const auto found = newest.find(path);
      if (found != newest.end() && found->second > state.version) return true;
    }
    return false;
  };
  std::erase_if(own, is_outdated);
  std::erase_if(others, is_outdated);
}

// All that still hold. The first so many are those of the ranks that now run here.
std::pair<std::vector<OutputState>, std::size_t> states_in(const Refresh& refresh) {
  std::vector<OutputState> states = decode(refresh.outputs);
  std::vector<OutputState> of_other_hosts = decode(refresh.other_outputs);
  drop_outdated(states, of_other_hosts);
  const auto others = std::ranges::stable_partition(states, [&](const OutputState& state) {
    return state.nodes.empty() || refresh.runs_any_of(state.nodes);
  });
  const std::size_t own_count = states.size() - others.size();
  std::ranges::move(of_other_hosts, std::back_inserter(states));
  return {std::move(states), own_count};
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
    : journals_(journals), writer_(writer_name(settings.job, settings.host)) {}

void OutputStates::on_change(const Journal& journal, const std::string& path) {
  const auto [entry, is_new] = known_.try_emplace(path);
  Known& known = entry->second;
  const bool was_there = is_new ? cached_status_of(path).value_or(Status{}).is_regular()
                                : known.was_there || !known.is_stale;
  known = {.state = {path, journal.folder(), writer_, {}, {}, 0, std::move(known.state.nodes)},
           .was_there = was_there,
           .families = std::move(known.families)};
  // The job has made it anew, and may yet remove it.
  if (const auto doubt = doubts_.find(path); doubt != doubts_.end() && !doubt->second.found)
    doubts_.erase(doubt);
}

void OutputStates::on_used(const std::string& path, pid_t family) {
  if (const auto known = known_.find(path); known != known_.end())
    known->second.families.insert(family);
}

// The call may yet fail, so the old names stay until `save` finds them gone.
void OutputStates::on_rename(const std::string& from, const std::string& to) {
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
    known_[known.state.path] = known;
  }
}

bool OutputStates::Doubt::is_about(const std::optional<Status>& file) const {
  return found && file ? found->id == file->id && found->stamp == file->stamp : !found && !file;
}

void OutputStates::before_open(const change::Open& open) {
  if (!has_doubted_inode_ && !doubts_.contains(open.file)) return;
  if ((open.flags & (O_TRUNC | O_EXCL)) != 0 || journals_.is_ignored(open.file)) return;
  const std::optional<Status> file = status_of(open.file);
  if (!file && (open.flags & O_CREAT) == 0) return;  // The program sees that by itself.
  for (const auto& [path, doubt] : doubts_) {
    if (!doubt.is_about(file) || (!file && path != open.file)) continue;
    OutputState state = doubt.state;
    state.path = open.file;  // It may have been renamed.
    const Difference difference = compare(state);
    const bool appends = difference == Difference::longer && (open.flags & O_APPEND) != 0;
    if (difference != Difference::none && !appends) refuse(state, difference);
  }
}

bool OutputStates::bring_up_to_date(Known& known, std::uint64_t version) {
  OutputState& state = known.state;
  const std::optional<Status> status = status_of(state.path);
  if (!status || !status->is_regular()) {
    if (known.was_there) removed_[state.path] = {state.path, state.journal, writer_, Use::removed};
    return false;
  }
  removed_.erase(state.path);
  // An output whose inode is not known, and so zero, may be one of those names too.
  if (known.is_stale && status->links > 1) linked_inodes_.insert({status->id.inode, 0});
  known.inode = status->id.inode;
  state.version = version;
  if (std::exchange(known.is_stale, false) || status->stamp != state.stamp) {
    state.stamp = status->stamp;
    state.fingerprint = fingerprint_of(Preview(state.path), state.stamp.size);
  }
  return true;
}

Bytes OutputStates::save(const std::map<std::string, int>& open_files,
                         const std::vector<FamilyNode>& families, std::uint64_t version) {
  std::vector<OutputState> states;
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
  // A write by one name changes the file under its others too.
  look_at([&](const Known& known) { return linked_inodes_.contains(known.inode); });
  linked_inodes_.clear();
  for (Known& known : known_ | std::views::values) {
    add_nodes(known.state, std::exchange(known.families, {}), families);
    const auto open = open_files.find(known.state.path);
    known.state.use = open == open_files.end()         ? Use::closed
                      : (open->second & O_APPEND) != 0 ? Use::appending
                                                       : Use::writing;
    states.push_back(known.state);
  }
  for (OutputState& removal : removed_ | std::views::values) {
    if (removal.version == 0) removal.version = version;
    states.push_back(removal);
  }
  // Every host passes on all of its doubts, since a rollback reads no other host's states.
  for (const auto& [path, doubt] : doubts_) {
    if (!known_.contains(path) && (!doubt.found || doubt.is_about(status_of(path))))
      states.push_back(doubt.state);
  }
  return wire::encode(states);
}

std::set<std::string> OutputStates::paths_of(const Refresh& refresh) {
  std::set<std::string> paths;
  for (OutputState& state : states_in(refresh).first) paths.insert(std::move(state.path));
  return paths;
}

std::set<std::string> OutputStates::journals_of(const Refresh& refresh) {
  std::set<std::string> journals;
  for (const auto* parts : {&refresh.outputs, &refresh.other_outputs}) {
    for (OutputState& state : decode(*parts)) journals.insert(std::move(state.journal));
  }
  return journals;
}

void OutputStates::check_ahead(const Refresh& refresh, Forecast& forecast) const {
  const auto [states, own_count] = states_in(refresh);
  const StatesByPath by_path = index_by_path(states);
  for (const OutputState& state : states | std::views::take(own_count)) {
    if (state.use == Use::changed || journals_.is_ignored(state.path) ||
        may_go_on(state, Difference::gone)) {
      continue;
    }
    const auto will_do = [&](const Preview& file) {
      return is_as_left(by_path, state.path, file) || may_go_on(state, compare(state, file));
    };
    if (will_do(Preview(state.path))) continue;
    const std::optional<Preview> undone = forecast.preview(state.path);
    if (undone && !will_do(*undone)) refuse(state, compare(state, *undone));
  }
}

std::vector<std::string> OutputStates::restore(const Refresh& refresh) {
  const auto [states, own_count] = states_in(refresh);
  const StatesByPath by_path = index_by_path(states);

  known_.clear();
  removed_.clear();
  for (const OutputState& state : decode(refresh.outputs)) {
    if (state.use == Use::removed) removed_[state.path] = state;
  }
  doubts_.clear();
  has_doubted_inode_ = false;
  std::vector<std::string> warnings;
  for (std::size_t index = states.size(); index-- > 0;) {
    const OutputState& state = states[index];
    const bool is_own = index < own_count;
    const bool is_open = state.use == Use::appending || state.use == Use::writing;
    const bool needs_look = refresh.resumes || state.use == Use::changed;
    if (journals_.is_ignored(state.path)) continue;
    // Another host has made it anew.
    if (state.was_gone && !refresh.resumes && status_of(state.path)) continue;
    // Another host's file matters only if this one shares its disk.
    if (!is_own && (is_open || !needs_look || !Journal::is_signed_by(state.journal, state.writer)))
      continue;
    const bool differs = needs_look && !is_as_left(by_path, state.path, Preview(state.path));
    if (differs && is_own && state.use != Use::changed) check(state, warnings);
    // An empty file may be only a mark, which the user may well remove.
    if (differs && !is_open && state.stamp.size > 0) {
      Doubt& doubt = doubts_[state.path] = {state, status_of(state.path)};
      doubt.state.use = Use::changed;
      doubt.state.was_gone = !doubt.found;
      has_doubted_inode_ |= doubt.found.has_value();
    } else if (is_own) {
      known_[state.path] = {.state = state, .is_stale = differs};
      known_[state.path].state.was_gone = false;
    }
  }
  return warnings;
}

// For a file that differs from `state`.
void OutputStates::check(const OutputState& state, std::vector<std::string>& warnings) const {
  const Difference difference = compare(state);
  if (!may_go_on(state, difference)) refuse(state, difference);
  if (difference != Difference::longer) return;
  warnings.push_back(fmt::format("somebody else has added to {} since the checkpoint", state.path));
}

}  // namespace tocsin::snapshot::files
