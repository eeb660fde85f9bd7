#include "snapshot/files/journal/moved_folders.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/checksum.hpp"
#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

MovedFolders& moved_folders() {
  static MovedFolders folders;
  return folders;
}

std::string MovedFolders::mark_of(const std::string& path) const {
  return home_->path(
      fmt::format("{}/own/{:016x}", links_entry, checksum(std::as_bytes(std::span(path)))));
}

void MovedFolders::mark_as_jobs(const std::string& path) const {
  const std::string mark = mark_of(path);
  if (cached_status_of(mark)) return;
  if (!cached_status_of(parent_of(mark))) {
    make_private_folder(home_->path(links_entry));
    make_private_folder(parent_of(mark));
  }
  open_file(mark, O_WRONLY | O_CREAT).reset();
  if (home_->is_synchronous() && !home_->is_networked()) sync_path(parent_of(mark));
}

bool MovedFolders::is_jobs(std::string path) const {
  while (path != "/" && !look_up(mark_of(path))) path = parent_of(path);
  return path != "/";
}

void MovedFolders::add(const std::string& from, const std::string& to) {
  std::erase_if(places_, [&](const auto& each) { return is_at_or_under(each.second, from); });
  places_[from] = to;
}

void MovedFolders::follow_file(std::string& path) {
  if (home_ == nullptr || !path.starts_with('/') || path == "/") return;
  const std::string folder = parent_of(path);
  if (!places_.contains(folder)) places_[folder] = now_at(folder);
  path = join(places_[folder], path.substr(path.rfind('/') + 1));
  if (const auto known = places_.find(path); known != places_.end()) path = known->second;
}

std::string MovedFolders::now_at(const std::string& path) {
  if (home_ == nullptr || !path.starts_with('/') || is_kernel_interface(path)) return path;
  std::string place = path;
  follow_file(place);
  const bool is_moved = !places_.contains(path) && read_link(place) &&
                        cached_status_of(place).value_or(Status()).is_folder() && !is_jobs(path) &&
                        !is_jobs(place);
  return is_moved ? resolve_path(place) : place;
}

}  // namespace tocsin::snapshot::files
