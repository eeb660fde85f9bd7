#include "snapshot/files/undo/folder_steps.hpp"

#include <fmt/format.h>

#include <ranges>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

// A note is a symbolic link, which XFS keeps under 1,024 bytes.
constexpr std::size_t noted_path_max = 960;

[[noreturn]] void throw_folder_in_use(const std::string& entry) {
  throw Error(fmt::format("somebody else has made {}, in a folder that has to be removed", entry));
}

std::string any_entry_of(const std::string& folder) {
  const std::vector<std::string> names = list_folder(Place(folder).c_str());
  return join(folder, names.empty() ? "" : names.front());
}

void make_way(const std::string& path) {
  if (const auto in_use = left_folders().try_to_make_way(path))
    throw_folder_in_use(any_entry_of(*in_use));
}

// The paths at which a history removes or renames something.
std::set<std::string> find_disturbed(const History& history) {
  std::set<std::string> paths;
  for (const History::Step& step : history.steps) {
    if (step.outcome == History::Outcome::failed) continue;
    if (const auto* removed = std::get_if<Removed>(&step.entry)) paths.insert(removed->path);
    if (const auto* renamed = std::get_if<Renamed>(&step.entry))
      paths.insert({renamed->path, renamed->to});
  }
  return paths;
}

bool is_at_or_under_any(const std::string& path, const std::set<std::string>& folders) {
  for (std::size_t slash = 0; slash != path.npos;) {
    slash = path.find('/', slash + 1);
    if (folders.contains(path.substr(0, slash))) return true;
  }
  return false;
}

}  // namespace

bool FolderSteps::only_hides(const Created& created) const {
  return !made_anew_.contains(created.path) && created.path.size() <= noted_path_max &&
         Place(created.path).status().value_or(Status()).is_folder();
}

bool FolderSteps::only_reveals(const Removed& removed) {
  const std::string& path = removed.path;
  return left_folders().is_hidden(path) && left_folders().is_as_made(path) &&
         look_up(path).value_or(Status()).attributes == removed.attributes &&
         !has_access_lists(Place(path));
}

void FolderSteps::prepare(const Created& created) {
  const Place place(created.path);
  if (!place.status().value_or(Status()).is_folder()) return;
  if (::access(place.c_str(), R_OK) == 0) move_core_dumps_out_of(place);
  const bool can_be_noted = created.path.size() <= noted_path_max;
  if (made_anew_.erase(created.path) > 0 || !can_be_noted) {
    make_way(created.path);
    if (::rmdir(place.c_str()) == 0) return;
    if (!can_be_noted) throw_folder_in_use(any_entry_of(created.path));
  }
  left_folders().undo_creation(journal_, created.path);
}

void FolderSteps::prepare(const Removed& removed) {
  const Place place(removed.path);
  if (place.status()) return;  // The call never ran.
  if (!S_ISDIR(removed.attributes.mode)) return make_way(removed.path);
  if (left_folders().is_as_made(removed.path) && left_folders().undo_removal(removed.path))
    return drop_inherited_lists(place);
  make_way(removed.path);
  made_anew_.insert(removed.path);
}

void FolderSteps::prepare(const Renamed& renamed) {
  if (!Place(renamed.to).status() || Place(renamed.path).status()) return;  // The call never ran.
  if (made_anew_.erase(renamed.to) > 0) made_anew_.insert(renamed.path);
  make_way(renamed.path);
  make_way(renamed.to);
}

// The job may have made an entry by way of another mount, so only its last name counts.
void check_made_folders(const History& history, const Lineage& lineage) {
  const std::set<std::string> disturbed = find_disturbed(history);
  std::set<std::string_view> known;
  for (const std::string_view path : lineage.names() | std::views::keys)
    known.insert(path.substr(path.rfind('/') + 1));
  for (const auto& [path, name] : lineage.names()) {
    if (!name.is_sure || name.file == nullptr || name.file->is_old || name.file->is_untracked)
      continue;
    if (name.file->last.type() != S_IFDIR || !is_at_or_under_any(path, disturbed) ||
        ::access(path.c_str(), R_OK) != 0) {
      continue;
    }
    for (const std::string& entry : list_folder(path)) {
      const std::string inside = join(path, entry);
      if (!known.contains(entry) && !left_folders().is_hidden(inside) && !is_core_dump(inside))
        throw_folder_in_use(inside);
    }
  }
}

}  // namespace tocsin::snapshot::files
