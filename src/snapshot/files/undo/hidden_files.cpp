#include "snapshot/files/undo/hidden_files.hpp"

#include <unistd.h>

#include "snapshot/files/recording/other_names.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

using Identity = std::pair<std::uint64_t, std::uint64_t>;  // An inode and its generation.

// Adds the names that the job has given to any of `folders`, or to a folder above it.
void add_later_names(std::set<std::string>& folders, const History& history) {
  for (const History::Step& step : history.steps) {
    const auto* renamed = std::get_if<Renamed>(&step.entry);
    if (renamed == nullptr || renamed->seen.type() != S_IFDIR) continue;
    std::set<std::string> moved;
    for (const std::string& folder : folders) {
      if (is_at_or_under(folder, renamed->path))
        moved.insert(renamed->to + folder.substr(renamed->path.size()));
    }
    folders.merge(moved);
  }
}

void remove_if_among(const std::string& path, const std::set<Identity>& own) {
  const Place place(path);
  Descriptor handle = place.handle();
  const std::optional<Status> status = handle ? status_of(handle.get()) : std::nullopt;
  if (!status || !own.contains({status->id.inode, generation_of(handle.get(), *status)})) return;
  handle.reset();  // This client would only hide the file again.
  ::unlink(place.c_str());
}

}  // namespace

void remove_hidden_files_of_lost_nodes(const Journal& journal, const History& history) {
  std::set<std::string> folders;
  std::set<Identity> own;
  for (const auto& [writer, files] : history.may_be_hidden) {
    if (!journal.is_fenced(writer)) continue;
    for (const MayBeHidden& file : files) {
      if (file.generation == 0) continue;
      folders.insert(file.folder);
      own.emplace(file.inode, file.generation);
    }
  }
  add_later_names(folders, history);
  for (const std::string& folder : folders) {
    if (::access(folder.c_str(), R_OK) != 0) continue;
    for (const std::string& name : list_folder(folder)) {
      if (const std::string path = join(folder, name); is_hidden_until_closed(path))
        remove_if_among(path, own);
    }
  }
}

}  // namespace tocsin::snapshot::files
