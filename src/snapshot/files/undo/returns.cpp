#include "snapshot/files/undo/returns.hpp"

#include <sys/utsname.h>

#include "snapshot/files/recording/copies.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

std::string this_host() {
  utsname names{};
  ::uname(&names);
  return &names.nodename[0];
}

// Makes the folders above `path` that are missing. False unless the disk's top folder is the old
// one.
bool make_way_to(const std::string& path, std::span<const Sighting> folders) {
  if (folders.empty()) return false;
  const std::string folder = parent_of(path);
  const Sighting& old = folders.front();
  if (const std::optional<Status> now = status_of(folder)) {
    const std::optional<Status> above = status_of(parent_of(folder));
    if (folder != "/" && above && above->id.device == now->id.device)
      return now->is_folder() && make_way_to(folder, folders.subspan(1));
    return now->id.inode == old.inode && !old.has_other_birth_than(sighting_of(*now));
  }
  if (!make_way_to(folder, folders.subspan(1))) return false;
  const Place place(folder);
  if (::mkdir(place.c_str(), S_IRWXU) != 0) return false;
  ::chmod(path_through(place.handle().get()).c_str(), (old.mode & ALLPERMS) | S_IRWXU);
  sync_path(parent_of(folder));
  return true;
}

bool attempt(const std::function<bool()>& action) try { return action(); } catch (const Error&) {
  return false;
}

}  // namespace

void note_place_of_source(MovedByCopy& moved) {
  for (std::string path = moved.source; path != "/"; path = parent_of(path))
    moved.folders.push_back(sighting_of(cached_status_of(parent_of(path)).value_or(Status())));
  if (!is_networked(moved.source)) moved.host = this_host();
}

bool return_to_source(const MovedByCopy& moved, int copy, ProgressLog& progress) {
  if ((!moved.host.empty() && moved.host != this_host()) ||
      !attempt([&] { return make_way_to(moved.source, moved.folders); }))
    return false;
  if (const std::optional<Status> present = status_of(moved.source))
    return fingerprint_of(moved.source, *present) == moved.fingerprint;
  if (!S_ISREG(moved.file.mode)) {
    return attempt([&] {
      make_anew(Place(moved.source), {.path = moved.source,
                                      .attributes = status_through(copy, moved.copy).attributes,
                                      .target = read_link(moved.copy).value_or(""),
                                      .seen = moved.file});
      return true;
    });
  }

  const Place draft(temporary_beside(moved.source));
  progress.announce(Copying{draft.name()});
  const bool has_draft = attempt([&] {
    Attributes attributes = make_copy(copy, draft, UINT64_MAX).attributes;
    attributes.mode =
        moved.file.mode & (attributes.owner == moved.file.owner ? ~0 : ~(S_ISUID | S_ISGID));
    reverse(OldAttributes{draft.name(), attributes});
    reverse(OldTime{draft.name(), moved.file});
    return true;
  });
  // The next undo begins by removing the draft, so this link cannot land late.
  progress.commit();
  const bool is_back = has_draft && attempt([&] {
                         if (::link(draft.c_str(), Place(moved.source).c_str()) != 0) return false;
                         sync_path(parent_of(moved.source));
                         return true;
                       });
  ::unlink(draft.c_str());
  return is_back;
}

}  // namespace tocsin::snapshot::files
