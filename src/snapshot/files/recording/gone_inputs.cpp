#include "snapshot/files/recording/gone_inputs.hpp"

#include <fmt/format.h>

#include <ranges>

#include "snapshot/files/recording/path_walk.hpp"
#include "snapshot/files/undo/kept_folder.hpp"

namespace tocsin::snapshot::files {
namespace {

// For more names than these, one listing of their folder is cheaper than a look at each.
constexpr std::size_t single_looks_max = 16;

bool is_absent(const std::string& path) { return !status_of(path) && is_absence(errno); }

// Leaves out the paths that a listing of their `folder` shows to be there.
void drop_listed(const std::string& folder, std::map<std::string, NodeId>& paths) try {
  for (const std::string& name : list_folder(folder)) paths.erase(join(folder, name));
} catch (const Error&) {
  // Each gets its own look.
}

}  // namespace

bool GoneInputs::is_taken_away(const std::string& path, Forecast& forecast) const {
  if (exemptions_.covers(path) || !is_absent(path)) return false;
  const std::vector<std::string> passed = walk_path(path);
  return !exemptions_.covers_any(passed) && !exemptions_.covers_folder(parent_of(passed.back())) &&
         !forecast.explains_absence(path);
}

std::optional<std::string> GoneInputs::find_read(std::span<const ReadLog::Note> notes,
                                                 const IsExcused& is_excused,
                                                 Forecast& forecast) const {
  for (const ReadLog::Note& note : notes) {
    const auto* input = std::get_if<Input>(&note.subject);
    if (input != nullptr && note.is_older && !is_excused(note.host, input->path) &&
        is_taken_away(input->path, forecast))
      return input->path;
  }
  return find_read_in_renamed(notes, is_excused, forecast);
}

// If somebody has taken away the folder too, the path is the one that the job has read.
std::optional<std::string> GoneInputs::find_in_renamed(const Input& input,
                                                       Forecast& forecast) const {
  if (exemptions_.covers(input.path) ||
      cached_status_of(input.path).value_or(Status{}).changed_ns == input.edition.changed_ns)
    return std::nullopt;
  const Forecast::Places& places = forecast.places_of(parent_of(input.path));
  const auto path_in = [&](const auto& place) {
    return place.first + input.path.substr(input.path.rfind('/'));
  };
  const auto may_have_it = [&](const auto& place) {
    return exemptions_.covers(path_in(place)) || (place.second != 0 && !is_absent(path_in(place)));
  };
  const auto found =
      std::ranges::find(places, input.folder_inode, &Forecast::Places::value_type::second);
  if (places.empty() || input.folder_inode == 0 ||
      (found != places.end() ? may_have_it(*found) : std::ranges::any_of(places, may_have_it)) ||
      forecast.may_change_entry(input.path, input.folder_inode, input.edition))
    return std::nullopt;
  return found != places.end() ? path_in(*found) : input.path;
}

std::optional<std::string> GoneInputs::find_read_in_renamed(std::span<const ReadLog::Note> notes,
                                                            const IsExcused& is_excused,
                                                            Forecast& forecast) const try {
  for (const ReadLog::Note& note : notes) {
    const auto* input = std::get_if<Input>(&note.subject);
    if (input == nullptr || !note.is_older || is_excused(note.host, input->path) ||
        !find_in_renamed(*input, forecast))
      continue;
    // Another host's ranks may have run on since the journals were read, and have taken it.
    forecast.forget();
    if (std::optional<std::string> path = find_in_renamed(*input, forecast)) return path;
  }
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // The undo will say what is wrong.
}

void GoneInputs::check_seen(std::span<const ReadLog::Note> notes, const IsExcused& is_excused,
                            Forecast& forecast) {
  std::map<std::string, std::map<std::string, NodeId>> by_folder;  // Each path with its host.
  for (const ReadLog::Note& note : notes) {
    const auto add = [&](const std::string& path) { by_folder[parent_of(path)][path] = note.host; };
    if (const auto* alias = std::get_if<Alias>(&note.subject)) add(alias->path);
    if (const auto* seen = std::get_if<ReadLog::Seen>(&note.subject))
      std::ranges::for_each(*seen, add);
  }
  for (auto& [folder, paths] : by_folder) {
    if (paths.size() > single_looks_max) drop_listed(folder, paths);
    for (const auto& [path, host] : paths) {
      if (is_excused(host, path) || !is_taken_away(path, forecast)) continue;
      has_asked_ = true;
      for (const Journal& journal : journals_.opened() | std::views::values)
        KeptFolder(journal).ask_to_keep_results(path);
      return;
    }
  }
}

std::optional<std::string> GoneInputs::after_undo(bool leads) {
  if (!std::exchange(has_asked_, false) && !leads) return std::nullopt;
  std::optional<std::string> warning;
  for (const Journal& journal : journals_.opened() | std::views::values) {
    const std::optional<std::string> missed = KeptFolder(journal).take_missed();
    if (!missed || &journal != &journals_.home() || !is_absent(*missed)) continue;
    warning = fmt::format(
        "somebody else has removed {}, which the job had seen since its checkpoint\n"
        "  It does that work again without it. Earlier results that differ are kept, if there is "
        "room.",
        *missed);
  }
  return warning;
}

}  // namespace tocsin::snapshot::files
