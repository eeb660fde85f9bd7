#include "snapshot/files/undo/forecast.hpp"

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "snapshot/files/undo/audit.hpp"
#include "snapshot/files/undo/kept_folder.hpp"
#include "snapshot/files/undo/masked_changes.hpp"
#include "snapshot/files/undo/renewals.hpp"
#include "snapshot/files/undo/undo.hpp"

namespace tocsin::snapshot::files {
namespace {

// The user may have moved a folder since, and left a link to it.
std::string real_path_of(const std::string& path) {
  std::error_code error;
  std::string real = std::filesystem::weakly_canonical(path, error);
  if (error) throw LookupError(path, error.value());
  return real;
}

bool may_touch(const History& history, const std::string& path, const std::string& real,
               InodeCache& cache) {
  return is_changed_by_job(history, path) || is_changed_by_job(history, real) ||
         std::ranges::any_of(history.steps, [&](const History::Step& step) {
           const auto* removed = std::get_if<RemovedIgnored>(&step.entry);
           return moves_a_namesake(step, real, cache) ||
                  (removed != nullptr && is_at_or_under(removed->place, real));
         });
}

}  // namespace

// A host with an empty disk may have yet to learn of the journals from the others.
bool Forecast::lacks_list() const {
  const auto is_savers = [this](const std::string& writer) {
    return writer.starts_with(job_name(saver_));
  };
  return !journals_.is_home_shared() && std::ranges::none_of(journals_.home().writers(), is_savers);
}

bool Forecast::has_journal_for(const std::string& path) const {
  std::string folder = parent_of(path);
  std::optional<Status> status;
  while (!(status = cached_status_of(folder)) && folder != "/") folder = parent_of(folder);
  const Journal* journal = status ? journals_.find_on(status->id.device) : nullptr;
  return journal != nullptr && journal != &journals_.home();
}

// Other hosts may still be adding records, or be removing those of an earlier undo.
const std::vector<History>& Forecast::histories() {
  constexpr int tries_max = 3;
  for (int tries = 1; !histories_; ++tries) {
    try {
      histories_ = read_histories();
    } catch (const Error&) {
      if (tries == tries_max) throw;
    }
  }
  return *histories_;
}

std::vector<History> Forecast::read_histories() {
  journals_.open_listed();
  if (lacks_list()) {
    for (const std::string& folder : hints_.of_outputs) journals_.open(folder);
  }
  std::vector<History> histories;
  for (const Journal& journal : journals_.opened() | std::views::values) {
    if (hints_.drops_records || has_waiver(journal, version_)) continue;
    histories.push_back(read_history(journal, version_));
    // This corrects the paths of the steps, and marks as failed those at paths that are now
    // ignored.
    std::ignore = Lineage(histories.back(), std::bind_front(&Journals::is_ignored, &journals_));
    std::erase_if(histories.back().steps, [this](const History::Step& step) {
      const std::string path = path_of(step.entry);
      return step.outcome == History::Outcome::failed && !path.empty() &&
             journals_.is_ignored(path);
    });
  }
  return histories;
}

// So is a folder above such a file.
bool Forecast::is_arriving(const std::string& path) const {
  const auto below = hints_.arriving.lower_bound(path + '/');
  return hints_.arriving.contains(path) ||
         (below != hints_.arriving.end() && is_at_or_under(*below, path));
}

bool Forecast::lacks_records_of(const std::string& path) const {
  return is_arriving(path) || (lacks_list() && !has_journal_for(path));
}

bool Forecast::may_change(const std::string& path) try {
  const std::string real = real_path_of(path);
  const auto touches = [&](const History& history) {
    return may_touch(history, path, real, inodes_);
  };
  return is_arriving(path) || std::ranges::any_of(histories(), touches) || lacks_records_of(real);
} catch (const Error&) {
  return true;  // The file is checked again after the undo.
}

bool Forecast::has_untouched_work() {
  const auto has_steps = [](const History& history) { return !history.steps.empty(); };
  const auto is_begun = [](const History& history) { return !history.interruptions.empty(); };
  return std::ranges::any_of(histories(), has_steps) && std::ranges::none_of(histories(), is_begun);
}

bool Forecast::has_others_change(const std::string& path, const image::FileEdition& noted,
                                 bool is_as_at_checkpoint) try {
  if (std::ranges::any_of(histories(),
                          [](const History& each) { return !each.interruptions.empty(); }))
    return false;
  return has_change_after_calls(histories(), path, noted.inode) ||
         (is_as_at_checkpoint && std::ranges::any_of(histories(), [&](const History& history) {
            return has_change_before_call(history, noted, [&](std::int64_t changed_ns) {
              return may_be_of_undo(noted.inode, changed_ns);
            });
          }));
} catch (const Error&) {
  return true;
}

// A write leaves the ctime equal to the time, and an edit that sets the time back does not.
bool Forecast::has_others_change_of_output(const std::string& path,
                                           const image::FileEdition& noted) {
  std::ignore = histories();  // An error is reported as such.
  if (has_others_change(path, noted, true)) return true;
  const Status now = status_of(path).value_or(Status());
  const auto is_unexplained = [&](std::int64_t changed_ns, std::int64_t known_ns) {
    return changed_ns > known_ns && !may_be_of_undo(now.id.inode, changed_ns);
  };
  std::optional<std::int64_t> found_ns;
  std::int64_t left_ns = noted.changed_ns;
  for (const History& history : histories()) {
    if (!history.interruptions.empty() || has_call_on(history, now.id.inode)) return false;
    for (const History::Step& step : history.steps) {
      const auto* burst = std::get_if<BurstStart>(&step.entry);
      if (burst == nullptr || burst->inode != now.id.inode) continue;
      found_ns = std::min(found_ns.value_or(INT64_MAX), burst->seen().changed_ns);
      left_ns = std::max({left_ns, now.stamp.modified_ns, step.left ? step.left->changed_ns : 0});
    }
  }
  if (may_change(path) && (!found_ns || now.id.inode != noted.inode)) return false;
  return is_unexplained(found_ns.value_or(0), noted.changed_ns) ||
         is_unexplained(now.changed_ns, left_ns);
}

bool is_left_by(std::span<const image::Renewal> renewals, const image::FileEdition& found) {
  return std::ranges::any_of(renewals, [&](const image::Renewal& renewal) {
    return renewal.after.number == found.inode && renewal.changed_after_ns == found.changed_ns;
  });
}

bool Forecast::is_left_by_undo(const image::FileEdition& found) const {
  return std::ranges::any_of(journals_.opened() | std::views::values, [&](const Journal& journal) {
    return is_left_by(read_renewals(journal, version_), found);
  });
}

bool Forecast::may_be_of_undo(std::uint64_t inode, std::int64_t changed_ns) const {
  const auto has_left_it = [&](const image::Renewal& renewal) {
    // An undo that removes a link lists only the folder, whose ctime it moves no earlier.
    return renewal.after.number == inode ? renewal.changed_after_ns == changed_ns
                                         : renewal.changed_after_ns >= changed_ns;
  };
  return std::ranges::any_of(journals_.opened() | std::views::values, [&](const Journal& journal) {
    const std::vector<image::Renewal> renewals = read_renewals(journal, version_);
    return renewals.size() >= image::renewals_max || std::ranges::any_of(renewals, has_left_it);
  });
}

std::optional<Preview> Forecast::preview_if_sure(const std::string& path) {
  const std::string real = real_path_of(path);
  const std::optional<Status> status = look_up(path);
  const History* found = nullptr;
  for (const History& history : histories()) {
    const auto is_twin = [&](const History::Step& step) {
      return may_write_twin(step, *status, inodes_);
    };
    if (status && std::ranges::any_of(history.steps, is_twin)) return std::nullopt;
    if (!may_touch(history, path, real, inodes_)) continue;
    if (std::exchange(found, &history) != nullptr || real != path) return std::nullopt;
  }
  return found == nullptr ? Preview(path) : Preview::after_undo(*found, path, inodes_);
}

std::optional<Preview> Forecast::preview(const std::string& path) {
  if (is_arriving(path)) return std::nullopt;
  try {
    if (std::optional<Preview> preview = preview_if_sure(path)) return preview;
  } catch (const Error&) {
    // That is a doubt like any other.
  }
  if (std::exchange(has_asked_to_hold_, true)) return std::nullopt;
  for (const Journal& journal : journals_.opened() | std::views::values)
    KeptFolder(journal).ask_to_hold();
  return std::nullopt;
}

}  // namespace tocsin::snapshot::files
