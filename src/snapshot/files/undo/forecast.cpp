#include "snapshot/files/undo/forecast.hpp"

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "snapshot/files/undo/foreign_changes.hpp"

namespace tocsin::snapshot::files {
namespace {

// The job may have reached the file, or a folder above it, by way of another mount.
bool has_moved_a_namesake(const History& history, const std::string& path) {
  return std::ranges::any_of(history.steps, [&](const History::Step& step) {
    const auto is_on_path = [&](const std::string& moved) {
      return (path + "/").find(moved.substr(moved.rfind('/') + 1).insert(0, "/") + "/") !=
             path.npos;
    };
    if (const auto* renamed = std::get_if<Renamed>(&step.entry))
      return is_on_path(renamed->path) || is_on_path(renamed->to);
    const auto* removed = std::get_if<Removed>(&step.entry);
    return removed != nullptr && is_on_path(removed->path);
  });
}

}  // namespace

bool Forecast::may_change(const std::string& path) {
  try {
    if (!histories_) {
      // A host with an empty disk may have yet to learn of the journals from the others.
      const auto is_savers = [this](const std::string& writer) {
        return writer.starts_with(job_name(saver_));
      };
      if (std::ranges::none_of(journals_.home().writers(), is_savers)) return true;
      journals_.listing().add(later_);
      journals_.open_listed();
      std::vector<History> histories;
      for (const Journal& journal : journals_.opened() | std::views::values)
        histories.push_back(read_history(journal, version_));
      histories_ = std::move(histories);
    }
    // The user may have moved a folder since, and left a link to it.
    std::error_code error;
    const std::string real = std::filesystem::weakly_canonical(path, error);
    return error || std::ranges::any_of(*histories_, [&](const History& history) {
             return is_changed_by_job(history, path) || is_changed_by_job(history, real) ||
                    has_moved_a_namesake(history, real);
           });
  } catch (const Error&) {
    return true;  // The undo will say what is wrong.
  }
}

}  // namespace tocsin::snapshot::files
