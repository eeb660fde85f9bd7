#include "snapshot/files/recording/output_states.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

using Use = OutputState::Use;

// The states pass through an agreement while the ranks are parked, so the hosts share a budget.
constexpr std::size_t open_per_job = 8192;
constexpr std::size_t open_per_host_min = 16;
constexpr std::size_t closed_per_job = 1024;
constexpr std::size_t closed_per_host_min = 4;
constexpr std::size_t closed_per_host_max = 128;

constexpr std::uint64_t sample_count = 8;
constexpr std::uint64_t sample_size = 8 << 10;
constexpr std::uint64_t whole_size_max = sample_count * sample_size;

// Of the file's first `size` bytes: all of them, or samples from the first to the last.
std::uint64_t fingerprint_of(const std::string& path, std::uint64_t size) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file) return 0;
  if (size <= whole_size_max) return checksum(read_at(file.get(), 0, size, path));
  RunningChecksum sum;
  const std::uint64_t stride = (size - sample_size) / (sample_count - 1);
  for (std::uint64_t index = 0; index < sample_count; ++index) {
    sum.add(read_at(file.get(), index * stride, sample_size, path));
  }
  return sum.finish();
}

enum class Difference : std::uint8_t { none, longer, time, contents, gone };

Difference compare(const OutputState& state) {
  const std::optional<Status> status = status_of(state.path);
  if (!status || !status->is_regular()) return Difference::gone;
  const std::uint64_t size = state.stamp.size;
  if (status->stamp == state.stamp) return Difference::none;
  if (status->stamp.size < size || fingerprint_of(state.path, size) != state.fingerprint) {
    return Difference::contents;
  }
  if (status->stamp.size > size) return Difference::longer;
  return size <= whole_size_max ? Difference::none : Difference::time;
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
    const auto decoded = wire::decode<std::vector<OutputState>>(part);
    if (!decoded) throw Error("a checkpoint's list of files is damaged");
    states.insert(states.end(), decoded->begin(), decoded->end());
  }
  return states;
}

}  // namespace

OutputStates::OutputStates(const Journals& journals, const Settings& settings)
    : journals_(journals),
      writer_(writer_name(settings.job, settings.host)),
      open_max_(std::max(open_per_job / settings.host_count, open_per_host_min)),
      closed_max_(std::clamp(closed_per_job / settings.host_count, closed_per_host_min,
                             closed_per_host_max)) {}

void OutputStates::on_change(const Journal& journal, const std::string& path) {
  known_[path] = {{path, journal.folder(), writer_}, ++change_count_};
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
  changed_.erase(from);
}

void OutputStates::before_open(const change::Open& open) {
  const auto found = changed_.find(open.file);
  if (found == changed_.end()) return;
  const Difference difference = compare(found->second);
  const bool only_reads = (open.flags & O_ACCMODE) == O_RDONLY;
  if (only_reads && difference == Difference::gone) return;  // The program sees that by itself.
  const bool is_harmless = (open.flags & (O_TRUNC | O_EXCL)) != 0 ||
                           difference == Difference::none ||
                           (difference == Difference::longer && (open.flags & O_APPEND) != 0);
  if (!is_harmless) refuse(found->second, difference);
  changed_.erase(found);
}

bool OutputStates::bring_up_to_date(Known& known) {
  OutputState& state = known.state;
  const std::optional<Status> status = status_of(state.path);
  if (!status || !status->is_regular()) return false;
  if (std::exchange(known.is_stale, false) || status->stamp != state.stamp) {
    state.stamp = status->stamp;
    state.fingerprint = fingerprint_of(state.path, state.stamp.size);
  }
  return true;
}

Bytes OutputStates::save(const std::map<std::string, int>& open_files) {
  std::vector<Known> newest_first;
  for (Known& known : known_ | std::views::values) newest_first.push_back(std::move(known));
  std::ranges::sort(newest_first, std::greater(), &Known::order);
  known_.clear();

  std::vector<OutputState> states;
  std::size_t open_count = 0;
  std::size_t closed_count = 0;
  for (Known& known : newest_first) {
    const auto open = open_files.find(known.state.path);
    const bool is_open = open != open_files.end();
    std::size_t& count = is_open ? open_count : closed_count;
    if (count == (is_open ? open_max_ : closed_max_) || !bring_up_to_date(known)) continue;
    ++count;
    known.state.use = !is_open                         ? Use::closed
                      : (open->second & O_APPEND) != 0 ? Use::appending
                                                       : Use::writing;
    states.push_back(known.state);
    known_[known.state.path] = known;
  }
  for (const OutputState& state : changed_ | std::views::values | std::views::take(closed_max_)) {
    states.push_back(state);
  }
  return wire::encode(states);
}

std::vector<std::string> OutputStates::restore(const Refresh& refresh) {
  const std::vector<OutputState> others = decode(refresh.other_outputs);
  // Hosts that write one file each see it at their cut, and only the last sees all of the writes.
  const auto is_as_left = [&](const OutputState& state) {
    return compare(state) == Difference::none ||
           std::ranges::any_of(others, [&](const OutputState& other) {
             return other.path == state.path && compare(other) == Difference::none;
           });
  };
  known_.clear();
  changed_.clear();
  std::vector<std::string> warnings;
  const std::vector<OutputState> states = decode(refresh.outputs);
  for (const OutputState& state : states | std::views::reverse) {
    if (journals_.is_ignored(state.path)) continue;
    if (state.use == Use::changed) {
      changed_[state.path] = state;
      continue;
    }
    known_[state.path] = {state, ++change_count_};
    const auto is_same_and_as_left = [&](const OutputState& each) {
      return each.path == state.path && is_as_left(each);
    };
    if (refresh.resumes && std::ranges::none_of(states, is_same_and_as_left)) {
      on_difference(state, warnings);
    }
  }
  return warnings;
}

void OutputStates::on_difference(const OutputState& state, std::vector<std::string>& warnings) {
  const Difference difference = compare(state);
  if (!Journal::has_writer(state.journal, state.writer)) refuse(state, difference);
  if (state.use != Use::closed && (state.use != Use::appending || difference != Difference::longer))
    refuse(state, difference);
  if (difference == Difference::longer) {
    warnings.push_back(
        fmt::format("somebody else has added to {} since the checkpoint", state.path));
  }
  // An empty file is only a mark, which the user may well remove.
  if (state.use != Use::closed || state.stamp.size == 0) return;
  known_.erase(state.path);
  (changed_[state.path] = state).use = Use::changed;
}

}  // namespace tocsin::snapshot::files
