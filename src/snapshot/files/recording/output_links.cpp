#include "snapshot/files/recording/output_links.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/utsname.h>

#include <filesystem>

#include "base/checksum.hpp"
#include "snapshot/files/journal/moved_folders.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view shared_prefix = "to.all.";

// Each host may have another link at one path of its own disk, and then notes that for itself.
std::string prefix_of_this_host() {
  utsname host{};
  ::uname(&host);
  return fmt::format("to.{:016x}.", checksum(wire::encode(std::string(&host.nodename[0]))));
}

// Whether `copy` has a namesake of something in `original` that the undo will change.
bool has_lost_work(const std::string& copy, const std::string& original, Forecast& forecast) {
  if (copy == original) return false;
  std::error_code error;
  if (fs::is_regular_file(copy, error)) return forecast.may_change(original);
  for (fs::recursive_directory_iterator each(copy, error), end; each != end;
       each.increment(error)) {
    if (forecast.may_change(original + each->path().string().substr(copy.size()))) return true;
  }
  return false;
}

}  // namespace

void OutputLinks::before(const change::Change& change, std::uint64_t version) {
  const auto mark = [this](const std::string& path) {
    if (!journals_.is_ignored(path)) moved_folders().mark_as_jobs(path);
  };
  if (const auto* create = std::get_if<change::Create>(&change)) {
    if (!create->folder_mode && (create->source.empty() || read_link(create->source)))
      mark(create->path);
  } else if (const auto* remove = std::get_if<change::Remove>(&change)) {
    if (!remove->needs_folder && read_link(remove->path)) mark(remove->path);
  } else if (const auto* rename = std::get_if<change::Rename>(&change)) {
    const bool is_link = read_link(rename->path).has_value();
    if (is_link || rename->exchanges) mark(rename->path);
    if (is_link || read_link(rename->to) ||
        cached_status_of(rename->path).value_or(Status()).is_folder())
      mark(rename->to);
  }
  const auto* open = std::get_if<change::Open>(&change);
  if (open == nullptr || (open->flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY ||
      (exemptions_.covers(open->file) && !exemptions_.is_vouched_for(open->file)) ||
      exemptions_.may_be_cleaned(open->file))
    return;
  const std::string given = open->as_given();
  if (!given.starts_with('/') || is_kernel_interface(given) ||
      fs::path(given).lexically_normal() == open->file)
    return;
  for (const std::string& entry : walk_path(given)) note(entry, version);
}

void OutputLinks::note(const std::string& link, std::uint64_t version) {
  const std::optional<std::string> text = read_link(link);
  if (!text || journals_.is_ignored(link)) return;
  // The text is relative to a real folder, so only the steps up with which it begins are plain.
  std::string target = text->starts_with('/') ? "/" : parent_of(link);
  for (const fs::path& name : fs::path(*text).relative_path()) {
    if (name.empty() || name == ".") continue;
    target = name == ".." && is_at_or_under(link, target) ? parent_of(target)
                                                          : join(target, name.string());
  }
  Note note = notes_[link];
  if (note.target == target) return;
  if (note.since < version || note.earlier.empty()) note.earlier = note.target;
  note = {link, target, note.earlier, version};

  const Journal& home = journals_.home();
  const auto device_of = [](const std::string& path) {
    return cached_status_of(path).value_or(Status()).id.device;
  };
  const bool is_shared =
      device_of(parent_of(link)) == device_of(home.path()) || is_networked(parent_of(link));
  const std::string folder = home.path(links_entry);
  const std::string draft = join(folder, "draft." + home.writer());
  make_private_folder(folder);
  write_at(open_file(draft, O_WRONLY | O_CREAT | O_TRUNC).get(), 0, wire::encode(note), draft);
  if (home.is_synchronous()) sync_path(draft);
  const std::string path =
      fmt::format("{}/{}{:016x}", folder, is_shared ? shared_prefix : prefix_of_this_host(),
                  checksum(wire::encode(link)));
  checked(::rename(draft.c_str(), path.c_str()), "write " + shown(path));
  if (home.is_synchronous()) sync_path(folder);
  notes_[link] = note;
}

std::optional<std::string> OutputLinks::check(std::uint64_t version, bool resumes,
                                              Forecast& forecast) {
  notes_.clear();
  const std::string folder = journals_.home().path(links_entry);
  for (const std::string& name :
       look_up(folder) ? list_folder(folder) : std::vector<std::string>()) {
    if (!name.starts_with(shared_prefix) && !name.starts_with(prefix_of_this_host())) continue;
    const std::string path = join(folder, name);
    const Descriptor file = open_file(path, O_RDONLY);
    const std::optional<Note> note = wire::decode<Note>(read_at(file.get(), 0, 1 << 16, path));
    if (!note) throw Error(fmt::format("{} is damaged", shown(path)));
    const std::string link =
        join(resolve_path(parent_of(note->link)), note->link.substr(note->link.rfind('/') + 1));
    if (moved_folders().is_jobs(note->link) || moved_folders().is_jobs(link)) continue;
    if (Note& newest = notes_[link]; note->since >= newest.since) newest = *note;
  }
  for (const auto& [link, note] : notes_) {
    const bool was_repointed = note.since >= version && !note.earlier.empty();
    const std::string old = resolve_path(was_repointed ? note.earlier : note.target);
    const std::string now = walk_path(link).back();
    if (now == old || !status_of(parent_of(link))) continue;
    if (resumes && !status_of(old)) {
      if (now != link || status_of(now)) moved_folders().add(old, now);
    } else if (exemptions_.covers(now) || exemptions_.covers(old)) {
      vouched_for_.push_back(link);
    } else if ((resumes && now != resolve_path(note.target)) || has_lost_work(now, old, forecast)) {
      return fmt::format(
          "{0} led to {1} when the job wrote there, and now leads to {2}\n"
          "  Put the old link back. If that is a copy of all its files, you may instead put a link "
          "to it in place of {1}.",
          link, old, now);
    }
  }
  return std::nullopt;
}

void OutputLinks::accept(std::uint64_t version) {
  for (const std::string& link : std::exchange(vouched_for_, {})) note(link, version);
}

void OutputLinks::forget() {
  notes_.clear();
  remove_folder(journals_.home().path(links_entry));
}

}  // namespace tocsin::snapshot::files
