#include "snapshot/tracer/left_folder_calls.hpp"

#include <fcntl.h>
#include <sys/xattr.h>

#include <algorithm>

#include "base/overloaded.hpp"
#include "snapshot/family/stopped_call.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/image/hidden_links.hpp"
#include "snapshot/image/lookup_calls.hpp"
#include "snapshot/tracer/change_times.hpp"
#include "snapshot/tracer/lookups.hpp"

namespace tocsin::snapshot::files {
namespace {

using enum LeftFolderCall::Kind;
using Found = std::optional<LeftFolderCall>;

bool is_out_of_sight(const std::string& path) {
  return left_folders().is_in_hidden(path) || left_folders().is_hidden(path);
}

void require_visible(const std::string& path) {
  if (is_out_of_sight(path)) throw LookupError(path, ENOENT);
}

// For a call that makes something at `path`.
Found for_new_name(const std::string& path, std::optional<mode_t> folder_mode = {}) {
  const LeftFolders& folders = left_folders();
  if (folders.is_in_hidden(path)) throw LookupError(path, ENOENT);
  if (!folders.has_any_at_or_under(path)) return std::nullopt;
  if (!folders.is_hidden(path)) {
    // If somebody has removed the folder, its note must not hide what the job now makes.
    return look_up(path) ? Found() : LeftFolderCall{needs_way, path};
  }
  if (::access(parent_of(path).c_str(), W_OK | X_OK) != 0) throw LookupError(path, errno);
  const bool can_serve =
      folder_mode && (folders.is_as_made(path) || !folders.holds_only_hidden(path));
  return LeftFolderCall{can_serve ? reveals : needs_way, path, folder_mode.value_or(0)};
}

Found for_removal(const change::Remove& remove) {
  require_visible(remove.path);
  const LeftFolders& folders = left_folders();
  if (!remove.needs_folder || !folders.has_any_at_or_under(remove.path) ||
      !folders.holds_only_hidden(remove.path)) {
    return std::nullopt;
  }
  const bool is_allowed = ::access(parent_of(remove.path).c_str(), W_OK) == 0;
  return LeftFolderCall{is_allowed && folders.is_spared(remove.path) ? hides : needs_way,
                        remove.path};
}

// A note has its folder's path, so none may be left under either name.
Found for_rename(const change::Rename& rename) {
  require_visible(rename.path);
  if (rename.exchanges) require_visible(rename.to);
  if (left_folders().is_in_hidden(rename.to)) throw LookupError(rename.to, ENOENT);
  for (const std::string& path : {rename.path, rename.to}) {
    if (left_folders().has_any_at_or_under(path)) return LeftFolderCall{needs_way, path};
  }
  return std::nullopt;
}

// As mkdir(2) would set it. A default access control list takes the place of the umask.
mode_t mode_for_new(const Place& folder, mode_t asked, pid_t thread) {
  const mode_t now = folder.status().value_or(Status()).attributes.mode;
  const auto umask = std::strtoul(proc_field(thread, "status", "Umask").c_str(), nullptr, 8);
  const bool has_list = ::getxattr(folder.c_str(), "system.posix_acl_default", nullptr, 0) > 0;
  return (asked & (has_list ? now : ~umask) & ACCESSPERMS) | (asked & S_ISVTX) | (now & S_ISGID);
}

void count_hidden_links(image::HiddenLinksQuery& query) {
  query.count = left_folders().count_hidden_in({query.device, query.inode});
}

}  // namespace

Found find_left_folder_call(const change::Change& change) {
  using namespace change;
  if (left_folders().is_empty()) return std::nullopt;
  const auto if_visible = [](const std::string& file) {
    require_visible(file);
    return Found();
  };
  return std::visit(Overloaded{
                        [](const Write&) { return Found(); },
                        [](const Unprotect&) { return Found(); },
                        [&](const Open& open) {
                          return (open.flags & O_CREAT) != 0 ? for_new_name(open.file)
                                                             : if_visible(open.file);
                        },
                        [](const Create& create) {
                          require_visible(create.source);
                          return for_new_name(create.path, create.folder_mode);
                        },
                        [](const Remove& remove) { return for_removal(remove); },
                        [](const Rename& rename) { return for_rename(rename); },
                        [&](const auto& other) { return if_visible(other.file); },
                    },
                    change);
}

void stand_in_for(const LeftFolderCall& call, pid_t thread) {
  const auto touch = [](const std::string& path) {
    ::utimensat(AT_FDCWD, path.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  };
  if (call.kind == hides) {
    left_folders().hide_spared(call.path);
  } else {
    left_folders().reveal(call.path);
    const Place folder(call.path);
    ::chmod(path_through(folder.handle().get()).c_str(), mode_for_new(folder, call.mode, thread));
    touch(call.path);
  }
  touch(parent_of(call.path));
}

bool looks_up_hidden_path(long number, const Tracee& call) {
  const auto lookup = std::ranges::find(image::lookup_calls, number, &image::LookupCall::number);
  if (lookup == image::lookup_calls.end()) return false;
  const int flags = flags_of(*lookup, call);
  // The tracer decodes any other open as a change.
  if (lookup->opens && (flags & (O_PATH | O_DIRECTORY)) == 0) return false;
  const bool follows =
      lookup->follows && (flags & (lookup->opens ? O_NOFOLLOW : AT_SYMLINK_NOFOLLOW)) == 0;
  try {
    const std::optional<std::string> text = call.read_string(call.argument(lookup->path_index));
    if (!text || (left_folders().is_empty() && !call.may_be_stale(*text))) return false;
    const std::optional<std::string> path = call.resolve(
        folder_of(*lookup, call), *text,
        follows || text->ends_with('/') ? Tracee::LastLink::follow : Tracee::LastLink::keep);
    if (path && !follows) std::ignore = read_link(*path) || call.is_worth_retrying(*path);
    return path && is_out_of_sight(*path);
  } catch (const LookupError&) {
    return false;  // The call fails by itself, and changes nothing if it does not.
  }
}

void show_visible_links(pid_t thread, const user_regs_struct& call) {
  if (left_folders().is_empty() || call.r9 == image::translated_status_mark) return;
  edit_returned_status(thread, call, [](auto& status) {
    return image::leave_out_hidden_links(status, count_hidden_links);
  });
}

void answer_hidden_links_query(pid_t thread, std::uint64_t address) {
  family::edit_result<image::HiddenLinksQuery>(thread, address, count_hidden_links);
}

}  // namespace tocsin::snapshot::files
