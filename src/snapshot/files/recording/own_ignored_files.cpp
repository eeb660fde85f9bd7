#include "snapshot/files/recording/own_ignored_files.hpp"

#include <utility>

#include "base/image_folder.hpp"

namespace tocsin::snapshot::files {

void OwnIgnoredFiles::on_made(const std::string& path, const Status& status) {
  if (status.is_regular())
    files_[status.id] = {status, caching_of(path, status.id.device) != Caching::none};
}

std::optional<FileId> OwnIgnoredFiles::before_change(const std::string& file,
                                                     const Journals& journals) {
  const std::optional<Status> now = cached_status_of(file);
  if (!now || !now->is_regular() || now->links == 0) return std::nullopt;
  if (!files_.contains(now->id)) {
    const std::string path = last_name_of(file);
    if (!journals.is_ignored(path) || is_kernel_interface(path) || is_in_image_folder(path))
      return std::nullopt;
    on_made(file, *now);
    files_.at(now->id).found = now->stamp;
  }
  if (files_.at(now->id).calls_under_way++ > 0 || find_as_left(*now) != nullptr) return now->id;
  files_.erase(now->id);
  return std::nullopt;
}

void OwnIgnoredFiles::after_change(FileId id, const std::string& file) {
  const auto found = files_.find(id);
  if (found == files_.end() || found->second.calls_under_way == 0) return;
  --found->second.calls_under_way;
  if (const auto now = cached_status_of(file); now && now->id == id) found->second.left = *now;
}

const OwnIgnoredFiles::File* OwnIgnoredFiles::find_as_left(const Status& now) const {
  const auto found = files_.find(now.id);
  if (found == files_.end()) return nullptr;
  const Status& left = found->second.left;
  const bool is_same = now.is_regular() && now.born_ns == left.born_ns &&
                       now.stamp.size == left.stamp.size &&
                       (found->second.is_cached || now.stamp == left.stamp);
  return is_same ? &found->second : nullptr;
}

bool OwnIgnoredFiles::is_as_left(const Status& now) const {
  const File* file = find_as_left(now);
  return file != nullptr && !file->found;
}

std::map<FileId, OwnIgnoredFiles::File> OwnIgnoredFiles::take_all() {
  return std::exchange(files_, {});
}

}  // namespace tocsin::snapshot::files
