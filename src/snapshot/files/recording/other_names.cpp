#include "snapshot/files/recording/other_names.hpp"

#include <dirent.h>

#include <algorithm>
#include <deque>
#include <ranges>

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t entries_searched_max = 1 << 20;
constexpr std::size_t entries_nearby_max = 1 << 14;  // This search may come with every removal.
constexpr ino_t unknown_inode = 0xffff'ffff;         // As FUSE lists it.
constexpr std::size_t names_noted_max = 1 << 14;

// Empty for a file that was searched for in vain.
std::map<FileId, std::string>& noted_names() {
  static std::map<FileId, std::string> names;
  return names;
}

bool leads_to(const std::string& path, FileId id) {
  const std::optional<Status> status = status_of(path);
  return status && status->id == id;
}

class Searcher {
 public:
  // It goes on until it has found `id` and the `others` on that device.
  explicit Searcher(FileId id, std::set<std::uint64_t> others = {})
      : id_(id), wanted_(std::move(others)) {
    wanted_.insert(id.inode);
  }

  [[nodiscard]] const std::map<std::uint64_t, std::string>& found() const { return found_; }

  std::optional<std::string> search_around(std::string searched, const std::string& highest = "/") {
    while (searched != highest && budget_ > 0) {
      const std::string top = parent_of(searched);
      const std::optional<Status> status = cached_status_of(top);
      if (status && status->id.device != id_.device) break;
      for (folders_ = {top}; !folders_.empty() && budget_ > 0; folders_.pop_front()) {
        if (auto path = search_in(folders_.front(), searched)) return path;
      }
      searched = top;
    }
    return std::nullopt;
  }

  // Looks in the working folder, and then near `path`, but at no path that `is_left_out`.
  std::optional<std::string> search_apart_from(
      const std::string& path, std::function<bool(const std::string&)> is_left_out) {
    is_left_out_ = std::move(is_left_out);
    const std::string working = read_link("/proc/self/cwd").value_or("/");
    budget_ = entries_nearby_max;
    if (auto found = search_around(join(working, journal_prefix), working)) return found;
    if (is_at_or_under(path, working)) return std::nullopt;
    std::string edge = path;
    while (edge != "/" && is_left_out_(parent_of(edge))) edge = parent_of(edge);
    budget_ = entries_nearby_max;
    return search_around(edge, parent_of(edge));
  }

  std::optional<std::string> search_apart_from(const std::string& path,
                                               const std::set<std::string>& known) {
    is_left_out_ = [&](const std::string& each) { return known.contains(each); };
    return search_around(path);
  }

  std::optional<std::string> search_nearby(const std::string& path) {
    budget_ = entries_nearby_max;
    const std::string working = read_link("/proc/self/cwd").value_or(path);
    if (is_at_or_under(parent_of(path), working)) return search_around(path, working);
    return search_in(parent_of(path), path);
  }

 private:
  std::optional<std::string> search_in(const std::string& folder, const std::string& searched) {
    const std::optional<Status> status = status_of(folder);
    if (!status || !status->is_folder() || status->id.device != id_.device) return std::nullopt;
    const FolderStream stream = open_to_list(folder);
    for (const dirent* entry = nullptr;
         stream && budget_ > 0 && (entry = ::readdir(stream.get())) != nullptr; --budget_) {
      const std::string_view name = entry->d_name;
      if (name == "." || name == ".." || name.starts_with(journal_prefix)) continue;
      std::string path = join(folder, name);
      if (is_left_out_ && is_left_out_(path)) continue;
      const bool may_be_wanted = wanted_.contains(entry->d_ino) || entry->d_ino == unknown_inode;
      if (may_be_wanted && path != searched && !is_hidden_until_closed(path)) note(path);
      if (wanted_.empty()) return found_.at(id_.inode);
      const bool may_be_folder = entry->d_type == DT_DIR || entry->d_type == DT_UNKNOWN;
      if (may_be_folder && path != searched) folders_.push_back(std::move(path));
    }
    return std::nullopt;
  }

  void note(const std::string& path) {
    const FileId id = status_of(path).value_or(Status()).id;
    const bool is_kept = path == Journal::kept_path(parent_of(path), id.inode);
    if (id.device == id_.device && !is_kept && wanted_.erase(id.inode) > 0) found_[id.inode] = path;
  }

  FileId id_;
  std::set<std::uint64_t> wanted_;
  std::map<std::uint64_t, std::string> found_;
  std::size_t budget_ = entries_searched_max;
  std::deque<std::string> folders_;
  std::function<bool(const std::string&)> is_left_out_;
};

bool is_numbered(std::string_view name, std::string_view prefix) {
  constexpr std::size_t digits_min = 16;
  return name.starts_with(prefix) && name.size() >= prefix.size() + digits_min &&
         name.find_first_not_of("0123456789abcdef", prefix.size()) == name.npos;
}

}  // namespace

std::uint64_t count_kept(FileId id, Journals& journals) {
  std::uint64_t count = 0;
  for (const Journal& journal : journals.opened() | std::views::values) {
    for (const std::string& name : list_folder(journal.path())) {
      const bool is_version = name.starts_with("removed.") || std::isdigit(name.front()) != 0;
      count += is_version && leads_to(Journal::kept_path(journal.path(name), id.inode), id) ? 1 : 0;
    }
  }
  return count;
}

bool is_hidden_by_fuse(std::string_view name) { return is_numbered(name, ".fuse_hidden"); }

bool is_hidden_until_closed(const std::string& path) {
  const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  return (is_numbered(name, ".nfs") || is_hidden_by_fuse(name)) && is_networked(parent_of(path));
}

bool has_own_name(FileId id, std::uint64_t links, const std::string& old_path, Journals& journals) {
  const std::uint64_t hidden = is_hidden_until_closed(old_path) ? 1 : 0;
  if (links <= hidden || links <= hidden + count_kept(id, journals)) return false;
  journals.open_listed();  // Another node may have removed it.
  return links > hidden + count_kept(id, journals);
}

std::optional<std::string> find_other_name(FileId id, const std::string& old_path, Search search) {
  const auto noted = noted_names().find(id);
  const bool was_tried = noted != noted_names().end() && noted->second.empty();
  if (was_tried && search == Search::unless_tried) return std::nullopt;
  const std::string last = noted == noted_names().end() || was_tried ? old_path : noted->second;
  if (last != old_path && leads_to(last, id)) return last;
  std::optional<std::string> found = Searcher(id).search_around(last);
  note_other_name(id, found.value_or(""));
  return found;
}

std::map<std::uint64_t, std::string> find_other_names(FileId first, std::set<std::uint64_t> inodes,
                                                      const std::string& old_path) {
  Searcher searcher(first, std::move(inodes));
  searcher.search_around(old_path);
  return searcher.found();
}

std::optional<std::string> find_twin(FileId id, const std::string& path) {
  const auto noted = noted_names().find(id);
  if (noted != noted_names().end() && noted->second != path && leads_to(noted->second, id)) {
    return noted->second;
  }
  return Searcher(id).search_nearby(path);
}

std::set<std::string> find_all_twins(const Status& status, const std::string& path) {
  std::set<std::string> twins;
  while (twins.size() + 1 < status.links) {
    const std::optional<std::string> twin = Searcher(status.id).search_apart_from(path, twins);
    if (!twin) break;
    twins.insert(*twin);
  }
  return twins;
}

std::optional<std::string> find_watched_twin(const Status& status, const std::string& path,
                                             const Journals& journals) {
  static std::map<FileId, std::uint32_t> links_at_vain_search;
  const auto is_ignored = std::bind_front(&Journals::is_ignored, &journals);
  const auto noted = noted_names().find(status.id);
  if (noted != noted_names().end() && !is_ignored(noted->second) &&
      leads_to(noted->second, status.id))
    return noted->second;
  if (links_at_vain_search.size() == names_noted_max) links_at_vain_search.clear();
  std::uint32_t& links = links_at_vain_search[status.id];
  if (links == status.links) return std::nullopt;
  std::optional<std::string> found = Searcher(status.id).search_apart_from(path, is_ignored);
  links = found ? 0 : status.links;
  if (found) note_other_name(status.id, *found);
  return found;
}

void note_other_name(FileId id, const std::string& path) {
  if (noted_names().size() == names_noted_max) noted_names().clear();
  noted_names()[id] = path;
}

}  // namespace tocsin::snapshot::files
