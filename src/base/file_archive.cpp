#include "base/file_archive.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/trusted_links.hpp"

namespace tocsin {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t contents_max = 1 << 30;

std::string present_temporary_folder() {
  const char* folder = std::getenv("TMPDIR");
  std::error_code ignored;
  return folder != nullptr ? fs::canonical(folder, ignored) : "";
}

// Empty if the file cannot be read.
std::optional<MappedText> contents_of(const std::string& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  return file ? std::optional(MappedText(file.get())) : std::nullopt;
}

// In a place such as /tmp, another user may have taken a folder's name since it was cleaned.
Descriptor make_folder_for(const fs::path& path) {
  const std::string action = "put back " + path.string();
  Descriptor folder = open_folder_by_trusted_links(path.parent_path().string());
  if (!folder && errno == ENOENT) {
    const Descriptor above = make_folder_for(path.parent_path());
    ::mkdirat(above.get(), path.parent_path().filename().c_str(), S_IRWXU);
    folder = open_folder_by_trusted_links(path.parent_path().string());
  }
  checked(folder.get(), action);
  return folder;
}

}  // namespace

FileState FileState::glance_at(const std::string& path) {
  FileState state{path};
  // A file server's client asks for fresh attributes when a file is opened for reading.
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0) return state;
  if (S_ISREG(status.st_mode)) {
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (file) ::fstat(file.get(), &status);
    state.digest.size = status.st_size;
  }
  std::error_code ignored;
  if (S_ISLNK(status.st_mode)) state.target = fs::read_symlink(path, ignored);
  state.mode = status.st_mode;
  state.modified_ns = status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
  return state;
}

FileState FileState::of(const std::string& path) {
  FileState state = glance_at(path);
  if (const auto contents = S_ISREG(state.mode) ? contents_of(path) : std::nullopt)
    state.digest = {contents->text().size(), checksum(bytes_of(contents->text()))};
  return state;
}

bool FileState::looks_like(const FileState& other) const {
  return mode == other.mode && digest.size == other.digest.size && modified_ns == other.modified_ns;
}

bool FileState::has_contents_of(const FileState& other) const {
  return (mode & S_IFMT) == (other.mode & S_IFMT) && digest.size == other.digest.size &&
         digest.checksum == other.digest.checksum && target == other.target;
}

void FileArchive::make(const OwnFolder& folder, const std::string& name,
                       const std::set<std::string>& paths) {
  const std::string list = std::string(archive_prefix) + name;
  const std::string contents = std::string(archive_contents_prefix) + name;
  folder.remove(list);
  if (paths.empty()) return folder.remove(contents);
  FileArchive archive{name, present_temporary_folder()};
  for (const std::string& path : paths) {
    const FileState state = FileState::glance_at(path);
    if (state.mode == 0 || S_ISREG(state.mode) || S_ISDIR(state.mode) || S_ISLNK(state.mode))
      archive.entries.push_back({state});
  }
  try {
    folder.replace(contents, [&](int file) {
      std::uint64_t size = 0;
      for (auto& [state, offset] : archive.entries) {
        const bool fits = S_ISREG(state.mode) && size + state.digest.size <= contents_max;
        const std::optional<MappedText> copy = fits ? contents_of(state.path) : std::nullopt;
        if (!copy) continue;
        state.digest = {copy->text().size(), checksum(bytes_of(copy->text()))};
        write_whole(file, copy->text(), folder.name());
        offset = std::exchange(size, size + state.digest.size);
      }
    });
  } catch (const NoRoom&) {
    for (Entry& entry : archive.entries) entry.offset.reset();
  }
  folder.store(list, archive);
}

std::string FileArchive::place_of(const Entry& entry) const {
  const std::string& path = entry.state.path;
  const std::string now = present_temporary_folder();
  const bool is_moved = !temporary_folder.empty() && !now.empty() &&
                        path.starts_with(temporary_folder + '/') &&
                        FileState::glance_at(temporary_folder).mode == 0;
  return is_moved ? now + path.substr(temporary_folder.size()) : path;
}

bool FileArchive::put_back(const OwnFolder& folder, const Entry& entry) const {
  const FileState& state = entry.state;
  const std::string path = place_of(entry);
  const std::string action = "put back " + path;
  if (state.mode == 0) return ::remove(path.c_str()) == 0 || errno == ENOENT || errno == ENOTEMPTY;
  const auto contents = folder.read(std::string(archive_contents_prefix) + name);
  std::string_view text;
  if (S_ISREG(state.mode)) {
    if (!entry.offset || !contents || *entry.offset > contents->text().size()) return false;
    text = contents->text().substr(*entry.offset, state.digest.size);
    if (checksum(bytes_of(text)) != state.digest.checksum) return false;
  }
  const Descriptor above = make_folder_for(path);
  const std::string last = fs::path(path).filename();
  if (S_ISDIR(state.mode)) {
    ::unlinkat(above.get(), last.c_str(), 0);
    checked(::mkdirat(above.get(), last.c_str(), state.mode | S_IRWXU), action);
    return true;
  }
  const std::string draft = ".tocsin-draft." + std::to_string(checksum(bytes_of(last)));
  ::unlinkat(above.get(), draft.c_str(), 0);
  if (S_ISLNK(state.mode)) {
    checked(::symlinkat(state.target.c_str(), above.get(), draft.c_str()), action);
  } else {
    const Descriptor file(
        checked(::openat(above.get(), draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600),
                action));
    write_whole(file.get(), text, path);
    ::fchmod(file.get(), state.mode);
    const timespec times[] = {
        {.tv_nsec = UTIME_OMIT},
        {state.modified_ns / 1'000'000'000, state.modified_ns % 1'000'000'000}};
    ::futimens(file.get(), times);
    checked(::fsync(file.get()), action);
  }
  checked(::renameat(above.get(), draft.c_str(), above.get(), last.c_str()), action);
  return true;
}

}  // namespace tocsin
