#include "snapshot/files/recording/output_states.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/aside_name.hpp"
#include "base/checksum.hpp"
#include "base/mark_file.hpp"
#include "base/time.hpp"
#include "snapshot/files/journal/finish_trace.hpp"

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

constexpr std::string_view since_doubted_checkpoint =
    "since the checkpoint, whose folder is a copy, is new, or may have missed a later run";

// `longer` is somebody else's addition, since the undo has taken back the job's own. But after a
// time of which there are no records it may be the work of a later run, which is `perhaps_ahead`.
enum class Difference : std::uint8_t { none, longer, perhaps_ahead, time, contents, gone };

Difference compare(const OutputState& state, const Preview& file,
                   const std::vector<TimeRange>& unrecorded) {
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
  if (stamp->size > size) {
    const auto is_later = [&](const TimeRange& gap) {
      return gap.first_ns > state.stamp.modified_ns;
    };
    return std::ranges::any_of(unrecorded, is_later) ? Difference::perhaps_ahead
                                                     : Difference::longer;
  }
  return size <= whole_size_max ? Difference::none : Difference::time;
}

Difference compare(const OutputState& state, const std::vector<TimeRange>& unrecorded) {
  return compare(state, Preview(state.path), unrecorded);
}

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
           compare(*each.second, file, {}) == Difference::none;
  });
}

bool may_go_on(const OutputState& state, Difference difference) {
  return (state.use == Use::closed ||
          (state.use == Use::appending && difference == Difference::longer)) &&
         Journal::is_signed_by(state.journal, state.writer);
}

[[noreturn]] void refuse(const OutputState& state, Difference difference) {
  if (difference == Difference::perhaps_ahead) {
    throw Error(fmt::format(
        "{} has grown {}\n  Cut it back with `truncate -s {}`, or name it with --protect-ignore.",
        state.path, since_doubted_checkpoint, state.stamp.size));
  }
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

// What a checkpoint holds of one host.
struct HostOutputs {
  std::string writer;
  std::int64_t cut_ns = 0;
  std::vector<OutputState> states;
  std::vector<TimeRange> unrecorded;
  std::vector<std::string> doubtful_inputs;
  RunRegister::Receipt receipt;
  std::int64_t mark_changed_ns = 0;  // Of its mark in the home journal, by that disk's clock.
  std::uint64_t home_identity = 0;

  // A mark that has changed later is a copy, even if a file server's clock is ahead.
  [[nodiscard]] std::int64_t last_ns() const { return std::max(cut_ns, mark_changed_ns); }

  static auto fields(auto& self) {
    return std::tie(self.writer, self.cut_ns, self.states, self.unrecorded, self.doubtful_inputs,
                    self.receipt, self.mark_changed_ns, self.home_identity);
  }
};

HostOutputs decode_host(const Bytes& part) {
  auto decoded = wire::decode<HostOutputs>(part);
  if (!decoded) throw Error("a checkpoint's list of files is damaged");
  for (OutputState& state : decoded->states)
    state.path = follow_brought_back(std::move(state.path));
  return std::move(*decoded);
}

// A run that finishes removes the register. A site that empties the folder takes the outputs too.
bool seems_finished(const HostOutputs& host) {
  const std::string& listed_in = host.receipt.folder;
  const auto is_beside = [&](const OutputState& state) {
    return is_at_or_under(state.path, parent_of(listed_in)) && status_of(state.path);
  };
  return !listed_in.empty() &&
         (std::ranges::any_of(host.states, is_beside) || has_finish_trace(listed_in, host.cut_ns));
}

std::vector<OutputState> decode(const std::vector<Bytes>& parts) {
  std::vector<OutputState> states;
  for (const Bytes& part : parts) {
    HostOutputs host = decode_host(part);
    std::ranges::move(host.states, std::back_inserter(states));
  }
  return states;
}

// All of them. The first so many are those of the ranks that now run here.
std::pair<std::vector<OutputState>, std::size_t> states_in(const Refresh& refresh) {
  std::vector<OutputState> states = decode(refresh.outputs);
  const auto others = std::ranges::stable_partition(states, [&](const OutputState& state) {
    return state.nodes.empty() || refresh.runs_any_of(state.nodes);
  });
  const std::size_t own_count = states.size() - others.size();
  std::ranges::move(decode(refresh.other_outputs), std::back_inserter(states));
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
    : journals_(journals),
      home_(settings.journal),
      register_(journals, settings),
      writer_(writer_name(settings.job, settings.host)),
      mark_changed_ns_(status_of(join(home_, "home." + writer_)).value_or(Status{}).changed_ns),
      home_identity_(journals.home().identity(writer_)),
      signs_other_registers_(settings.durable && index_of(settings.host) == 0) {}

void OutputStates::on_change(const Journal& journal, const std::string& path) {
  Known& known = known_[path];
  known = {.state = {path, journal.folder(), writer_, {}, {}, 0, std::move(known.state.nodes)},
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
    if (is_at_or_under(found->first, from)) moved.push_back(found->second);
  }
  for (Known& known : moved) {
    known.state.path.replace(0, from.size(), to);
    known.is_stale = true;
    known_[known.state.path] = known;
  }
}

bool OutputStates::Doubt::is_about(const std::optional<Status>& file) const {
  return found && file ? found->id == file->id && found->stamp == file->stamp : !found && !file;
}

bool OutputStates::is_unlisted(const std::string& path) const {
  return !knows(path) && !doubts_.contains(path) && !journals_.is_ignored(path);
}

// Null unless the file was last written in a time of which there are no records.
const TimeRange* OutputStates::gap_of(const std::string& path) const {
  const std::optional<Status> file = status_of(path);
  if (!file || !file->is_regular() || file->stamp.size == 0) return nullptr;
  const auto gap = std::ranges::find_if(
      unrecorded_, [&](const TimeRange& each) { return each.contains(file->stamp.modified_ns); });
  return gap == unrecorded_.end() ? nullptr : &*gap;
}

// A later run may also have written to files of which the checkpoint knows nothing.
void OutputStates::check_not_written_later(const std::string& path) const {
  const TimeRange* gap = gap_of(path);
  if (gap == nullptr) return;
  throw Error(
      fmt::format("{} has been written {}\n  Take out whatever a later run has added, and then "
                  "mark the file as right with `touch -d @{}`.",
                  path, since_doubted_checkpoint, gap->first_ns / 1'000'000'000 - 1));
}

void OutputStates::before_write(const std::string& descriptor) const {
  if (unrecorded_.empty()) return;
  const std::optional<std::string> path = read_link(descriptor);
  // To open a file with O_CREAT makes it known, with whatever it holds.
  if (path && (is_unlisted(*path) || doubtful_inputs_.contains(*path)))
    check_not_written_later(*path);
}

// The lost run will have done the same, so what the job has read was that run's work.
void OutputStates::before_replacing(const std::string& file) const {
  if (doubtful_inputs_.empty()) return;
  const std::string path = file.starts_with("/proc/") ? read_link(file).value_or("") : file;
  const TimeRange* gap = doubtful_inputs_.contains(path) ? gap_of(path) : nullptr;
  if (gap == nullptr) return;
  throw Error(fmt::format(
      "{} has been written {}, and the job has read it\n  If a later run wrote it, put back both "
      "the file and the folder as they were. Then mark the file as right with `touch -d @{}`.",
      path, since_doubted_checkpoint, gap->first_ns / 1'000'000'000 - 1));
}

// It may be a later run's, and would take the place of the right one.
void OutputStates::before_naming(const std::string& path) const {
  const auto doubt = unrecorded_.empty() ? doubts_.end() : doubts_.find(path);
  if (doubt == doubts_.end() || !doubt->second.found || !doubt->second.is_about(status_of(path)))
    return;
  const Difference difference = compare(doubt->second.state, unrecorded_);
  if (difference != Difference::none) refuse(doubt->second.state, difference);
}

void OutputStates::before_open(const change::Open& open) {
  if ((open.flags & O_TRUNC) != 0) {
    before_replacing(open.file);
  } else if (!unrecorded_.empty() && (open.flags & O_EXCL) == 0 && is_unlisted(open.file)) {
    // Any other file may be only read, since Fortran opens its inputs for writing too.
    if ((open.flags & O_APPEND) != 0) check_not_written_later(open.file);
    if (gap_of(open.file) != nullptr) doubtful_inputs_.insert(open.file);
  }
  if (!has_doubted_inode_ && !doubts_.contains(open.file)) return;
  if ((open.flags & (O_TRUNC | O_EXCL)) != 0 || journals_.is_ignored(open.file)) return;
  const std::optional<Status> file = status_of(open.file);
  if (!file && (open.flags & O_CREAT) == 0) return;  // The program sees that by itself.
  for (const auto& [path, doubt] : doubts_) {
    if (!doubt.is_about(file) || (!file && path != open.file)) continue;
    OutputState state = doubt.state;
    state.path = open.file;  // It may have been renamed.
    const Difference difference = compare(state, unrecorded_);
    const bool appends = difference == Difference::longer && (open.flags & O_APPEND) != 0;
    if (difference != Difference::none && !appends) refuse(state, difference);
  }
}

bool OutputStates::bring_up_to_date(Known& known) {
  OutputState& state = known.state;
  const std::optional<Status> status = status_of(state.path);
  if (!status || !status->is_regular()) return false;
  if (std::exchange(known.is_stale, false) || status->stamp != state.stamp) {
    state.stamp = status->stamp;
    state.fingerprint = fingerprint_of(Preview(state.path), state.stamp.size);
  }
  return true;
}

Bytes OutputStates::save(const std::map<std::string, int>& open_files,
                         const std::vector<FamilyNode>& families) {
  std::vector<OutputState> states;
  for (auto entry = known_.begin(); entry != known_.end();) {
    Known& known = entry->second;
    if (!bring_up_to_date(known)) {
      entry = known_.erase(entry);
      continue;
    }
    add_nodes(known.state, std::exchange(known.families, {}), families);
    const auto open = open_files.find(known.state.path);
    known.state.use = open == open_files.end()         ? Use::closed
                      : (open->second & O_APPEND) != 0 ? Use::appending
                                                       : Use::writing;
    states.push_back(known.state);
    ++entry;
  }
  // Every host passes on all of its doubts, since a rollback reads no other host's states.
  for (const auto& [path, doubt] : doubts_) {
    if (!known_.contains(path) && doubt.is_about(status_of(path))) states.push_back(doubt.state);
  }
  std::vector<std::string> inputs(doubtful_inputs_.begin(), doubtful_inputs_.end());
  return wire::encode(HostOutputs{writer_, wall_clock_ns(), std::move(states), unrecorded_,
                                  std::move(inputs), register_.sign(), mark_changed_ns_,
                                  home_identity_});
}

std::vector<ListEntry> OutputStates::journals_since(const Bytes& saved) {
  return RunRegister::entries_of(decode_host(saved).receipt);
}

// Where hosts share no home journal, the records lie beside the files, and do not go with the
// folder.
void OutputStates::check_no_lost_run(const Bytes& saved, std::uint64_t version) {
  if (std::exchange(has_checked_runs_, true) || !journals_.is_home_shared()) return;
  const Journal& home = journals_.home();
  const HostOutputs host = decode_host(saved);
  const std::optional<std::uint64_t> strangers = register_.strangers_since(host.receipt);
  const std::map<std::string, Journal::Reach> reaches = register_.reaches_in(host.receipt);
  std::string missed;
  for (const auto& [name, reach] : reaches) {
    if (reach.time > 0 && !home.has_reached(reach)) missed += name;
  }
  lacks_records_ = !missed.empty();
  // A mark that has been written may be a backup's, or have been touched to keep it from a purge.
  const Status mark = status_of(home.path("home." + host.writer)).value_or(Status{});
  const bool is_vouched_for =
      (strangers == 0 && !reaches.empty()) || mark.stamp.modified_ns <= host.last_ns();
  const bool may_be_copy = Journal::is_copy(home_, host.writer, host.last_ns());
  const bool is_copy =
      may_be_copy && !(is_vouched_for && home.is_original(host.writer, host.home_identity));
  if (may_be_copy || lacks_records_ || strangers > 0) register_.note_second_folder();
  const bool may_have_finished = !strangers && !register_.has_made_way() && seems_finished(host);
  if (!is_copy && !lacks_records_ && !may_have_finished && strangers.value_or(0) == 0) return;

  // The answer holds for this copy of the folder, and for the runs that there have been so far.
  std::int64_t copied_ns = 0;
  for (const std::string& label : Journal::files_in(home.path(), "name."))
    copied_ns = status_of(label).value_or(Status{}).changed_ns;
  const std::string lasting =
      fmt::format("accepted.{:x}.{:x}.{}", version, copied_ns, strangers.value_or(0));
  // The register forgets what was missed once this run has begun.
  const std::string consent =
      lacks_records_ ? fmt::format("{}.{:x}", lasting, checksum(wire::encode(missed))) : lasting;
  const bool is_whole = strangers == 0 && !lacks_records_ && journals_.have_earlier_runs_ended();
  if (is_whole || status_of(home.path(consent))) {
    std::ignore = leave_mark(home.path(), lasting);
  } else {
    has_checked_runs_ = false;
    throw Error(fmt::format(
        "the job {} since this checkpoint, and {} has no records of that\n"
        "  Use the folder that it last ran with. If it is this one, or once the files are back as "
        "they were at the checkpoint, run `touch {}`.",
        strangers > 0 || lacks_records_ ? "has run on" : "may have run on", parent_of(home_),
        join(home_, consent)));
  }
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
  const std::vector<TimeRange> unrecorded = unrecorded_times(refresh);
  for (const OutputState& state : states | std::views::take(own_count)) {
    if (state.use == Use::changed || journals_.is_ignored(state.path) ||
        may_go_on(state, Difference::gone)) {
      continue;
    }
    const auto will_do = [&](const Preview& file) {
      return is_as_left(by_path, state.path, file) ||
             may_go_on(state, compare(state, file, unrecorded));
    };
    if (will_do(Preview(state.path))) continue;
    const std::optional<Preview> undone = forecast.preview(state.path);
    if (undone && !will_do(*undone)) refuse(state, compare(state, *undone, unrecorded));
  }
}

std::vector<std::string> OutputStates::restore(const Refresh& refresh) {
  const auto [states, own_count] = states_in(refresh);
  const StatesByPath by_path = index_by_path(states);

  unrecorded_ = unrecorded_times(refresh);
  doubtful_inputs_.clear();
  for (const Bytes& part : refresh.outputs) {
    const HostOutputs host = decode_host(part);
    doubtful_inputs_.insert(host.doubtful_inputs.begin(), host.doubtful_inputs.end());
  }
  known_.clear();
  doubts_.clear();
  has_doubted_inode_ = false;
  std::vector<std::string> warnings;
  for (std::size_t index = states.size(); index-- > 0;) {
    const OutputState& state = states[index];
    const bool is_own = index < own_count;
    const bool is_open = state.use == Use::appending || state.use == Use::writing;
    const bool needs_look = refresh.resumes || state.use == Use::changed;
    if (journals_.is_ignored(state.path)) continue;
    // Another host's file matters only if this one shares its disk.
    if (!is_own && (is_open || !needs_look || !Journal::is_signed_by(state.journal, state.writer)))
      continue;
    const bool differs = needs_look && !is_as_left(by_path, state.path, Preview(state.path));
    if (differs && is_own && state.use != Use::changed) check(state, warnings);
    // An empty file may be only a mark, which the user may well remove.
    if (differs && !is_open &&
        (state.stamp.size > 0 || compare(state, unrecorded_) == Difference::perhaps_ahead)) {
      Doubt& doubt = doubts_[state.path] = {state, status_of(state.path)};
      doubt.state.use = Use::changed;
      has_doubted_inode_ |= doubt.found.has_value();
    } else if (is_own) {
      known_[state.path] = {state};
    }
  }
  if (refresh.has_outputs()) register_.sign(decode_host(refresh.first_outputs()).receipt.folder);
  if (refresh.resumes) on_run_begun();
  return warnings;
}

void OutputStates::on_run_begun() {
  if (!std::exchange(signs_other_registers_, false)) return;
  register_.sign_others();
  register_.drop_earlier_reaches();
}

// The job may come to a file from such a time only in a later run, or on another host.
std::vector<TimeRange> OutputStates::unrecorded_times(const Refresh& refresh) const {
  std::vector<TimeRange> gaps = unrecorded_;
  const auto add = [&](const TimeRange& gap) {
    if (std::ranges::count(gaps, gap) == 0) gaps.push_back(gap);
  };
  for (const Bytes& part : refresh.outputs) {
    const HostOutputs host = decode_host(part);
    std::ranges::for_each(host.unrecorded, add);
  }
  if (!refresh.resumes || !refresh.has_outputs()) return gaps;
  if (const std::optional<TimeRange> gap = unrecorded_time_before_run(refresh)) add(*gap);
  return gaps;
}

// A file server's clock may be ahead of the hosts', so the files' own times count too.
std::optional<TimeRange> OutputStates::unrecorded_time_before_run(const Refresh& refresh) const {
  const RunRegister::Receipt receipt = decode_host(refresh.first_outputs()).receipt;
  bool has_all_records = !lacks_records_;
  std::int64_t cut_ns = 0;
  for (const auto* parts : {&refresh.outputs, &refresh.other_outputs}) {
    for (const Bytes& part : *parts) {
      const HostOutputs host = decode_host(part);
      if (parts == &refresh.outputs && has_all_records) {
        has_all_records = !Journal::is_copy(home_, host.writer, host.last_ns()) &&
                          register_.strangers_since(host.receipt) == 0;
      }
      // A host whose disk is missing may have gone on, and made a journal that only it knows of.
      if (refresh.lacks_disks && has_all_records) {
        has_all_records = Journal::has_writer(home_, host.writer) ||
                          RunRegister::lists_journals_of(receipt, host.writer);
      }
      cut_ns = std::max(cut_ns, host.cut_ns);
      for (const OutputState& state : host.states)
        cut_ns = std::max(cut_ns, state.stamp.modified_ns);
    }
  }
  const std::optional<Status> began = status_of(join(home_, "home." + writer_));
  if (!began || has_all_records) return std::nullopt;
  return TimeRange{cut_ns + 1, began->stamp.modified_ns - 1};
}

// For a file that differs from `state`.
void OutputStates::check(const OutputState& state, std::vector<std::string>& warnings) const {
  const Difference difference = compare(state, unrecorded_);
  if (!may_go_on(state, difference)) refuse(state, difference);
  if (difference != Difference::longer) return;
  warnings.push_back(fmt::format("somebody else has added to {} since the checkpoint", state.path));
}

}  // namespace tocsin::snapshot::files
