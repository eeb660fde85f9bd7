#include "snapshot/files/recording/shared_renames.hpp"

#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/carried_entry.hpp"

namespace tocsin::snapshot::files {

bool SharedRename::stands_in_for(const change::Rename& rename) {
  if (!views_.is_shared_folder(rename.path, node_) && !views_.is_shared_folder(rename.to, node_))
    return false;
  check(rename);
  if (rename.path == rename.to) return true;
  left_folders().make_way(rename.path);
  left_folders().make_way(rename.to);
  move_apart(rename.path, rename.to);
  return true;
}

// The errors of rename(2), by what the node sees.
void SharedRename::check(const change::Rename& rename) const {
  const auto fail_if = [&](bool condition, int number) {
    if (condition) throw LookupError(rename.path, number);
  };
  const Status moved = status_of(rename.path).value_or(Status{});
  const Status above = status_of(parent_of(rename.to)).value_or(Status{});
  fail_if(moved.links == 0 || above.links == 0 || left_folders().is_hidden(rename.path), ENOENT);
  fail_if(moved.id.device != above.id.device, EXDEV);
  if (rename.exchanges)
    refuse_contested(views_.is_shared_folder(rename.path, node_) ? rename.path : rename.to);
  const std::optional<Status> replaced =
      left_folders().is_hidden(rename.to) ? std::nullopt : status_of(rename.to);
  const bool is_seen = replaced && !views_.is_hidden(rename.to, node_);
  fail_if(is_seen && !rename.may_replace, EEXIST);
  if (rename.path == rename.to) return;
  fail_if(is_at_or_under(rename.to, rename.path), EINVAL);
  for (const std::string& path : {rename.path, rename.to})
    fail_if(::access(parent_of(path).c_str(), W_OK) != 0, EACCES);
  if (!replaced) return;
  if (moved.is_folder() != replaced->is_folder()) {
    fail_if(is_seen, moved.is_folder() ? ENOTDIR : EISDIR);
    refuse_contested(rename.to);
  }
  fail_if(is_seen && !views_.visible_names(rename.to, node_).empty(), ENOTEMPTY);
}

bool SharedRename::is_held(const std::string& folder, bool by_stranger) const {
  return std::ranges::any_of(list_held_(), [&](const HeldFile& held) {
    return held.path == folder && residents_.are_apart(node_, held.node, folder) == by_stranger;
  });
}

void SharedRename::move_apart(const std::string& from, const std::string& to) {
  const std::vector<std::string> names = views_.visible_names(from, node_);
  // A process that works in the folder has to go with it, so the stranger gets a new one.
  if (is_held(from, false)) {
    if (is_held(from, true) || names.size() != list_folder(from).size() ||
        views_.is_shared_folder(to, node_))
      refuse_contested(from);
    std::vector<NodeId> strangers;
    for (const NodeId other : residents_.first_disks() | std::views::keys) {
      if (residents_.are_apart(node_, other, from) && !views_.is_hidden(from, other))
        strangers.push_back(other);
    }
    move_whole(from, to);
    make_folder_like(to, from);
    for (const NodeId other : strangers) views_.share_folder(from, other);
    return remove_folder(from);
  }
  if (!views_.makes_folder(to, node_) && !status_of(to)) make_folder_like(from, to);
  for (const std::string& name : names) {
    const std::string entry = join(from, name);
    const std::string place = join(to, name);
    const bool is_shared =
        views_.is_shared_folder(entry, node_) || views_.is_shared_folder(place, node_);
    if (is_shared) check({entry, place});
    is_shared ? move_apart(entry, place) : move_whole(entry, place);
  }
  views_.on_contents_moved(from, to, node_);
  remove_folder(from);
}

void SharedRename::move_whole(const std::string& from, const std::string& to) {
  perform_(change::Rename{from, to}, [&] { return ::rename(from.c_str(), to.c_str()); });
}

void SharedRename::make_folder_like(const std::string& model, const std::string& path) {
  CarriedEntry folder = describe_entry(model, status_of(model).value_or(Status{}));
  folder.path = path;
  perform_(change::Create{.path = path, .folder_mode = folder.attributes.mode & ALLPERMS}, [&] {
    const int result = ::mkdir(path.c_str(), S_IRWXU);
    if (result == 0) restore_traits(folder);
    return result;
  });
}

void SharedRename::remove_folder(const std::string& path) {
  const change::Remove removal{.path = path, .needs_folder = true};
  if (!views_.removes_folder(path, node_)) perform_(removal, [&] { return ::rmdir(path.c_str()); });
}

}  // namespace tocsin::snapshot::files
