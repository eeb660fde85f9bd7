#include "base/mark_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <ctime>
#include <filesystem>

#include "base/checksum.hpp"
#include "base/descriptor.hpp"
#include "base/own_entry.hpp"

namespace tocsin {
namespace {

std::string suffix_for(const std::string& text) {
  return fmt::format("{:016x}", checksum(std::as_bytes(std::span(text))));
}

Descriptor open_parent(const std::string& folder) {
  return Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

std::string text_of(const Descriptor& parent, const std::string& name) {
  const Descriptor file = open_own_entry(parent.get(), name, O_RDONLY);
  std::string text;
  std::array<char, 4096> block{};
  for (ssize_t size = 0; (size = ::read(file.get(), block.data(), block.size())) > 0;)
    text.append(block.data(), size);
  return text;
}

bool leave_file(const Descriptor& parent, const std::string& name, const std::string& text) {
  const Descriptor file = open_own_entry(parent.get(), name, O_WRONLY | O_CREAT);
  return file &&
         (text.empty() || ::write(file.get(), text.data(), text.size()) == std::ssize(text)) &&
         ::fsync(file.get()) == 0 && ::fsync(parent.get()) == 0;
}

}  // namespace

bool leave_mark(const std::string& folder, const std::string& name) {
  return leave_file(open_parent(folder), name, "");
}

std::string read_mark(const std::string& folder, const std::string& name) {
  return text_of(open_parent(folder), name);
}

bool remove_mark(const std::string& folder, const std::string& name) {
  const Descriptor parent = open_parent(folder);
  return (::unlinkat(parent.get(), name.c_str(), 0) == 0 || errno == ENOENT) &&
         ::fsync(parent.get()) == 0;
}

std::string name_of_note(std::string_view prefix, const std::string& text) {
  return std::string(prefix) + suffix_for(text);
}

bool leave_note(const std::string& folder, std::string_view prefix, const std::string& text) {
  const std::string name = name_of_note(prefix, text);
  const Descriptor parent = open_parent(folder);
  const bool is_there = !text.empty() && text_of(parent, name) == text;
  return leave_file(parent, name, is_there ? "" : text);
}

std::vector<std::string> read_notes(const std::string& folder, std::string_view prefix) {
  std::vector<std::string> texts;
  const Descriptor parent = open_parent(folder);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(prefix)) continue;
    if (std::string text = text_of(parent, name); name.ends_with(suffix_for(text)))
      texts.push_back(std::move(text));
  }
  return texts;
}

int publish_file(const std::string& folder, const std::string& name, const std::string& text) {
  const std::string path = folder + '/' + name;
  std::string draft = path + ".XXXXXX";
  const Descriptor file(::mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return errno;
  errno = ENOSPC;  // For a short write.
  const bool is_made = ::write(file.get(), text.data(), text.size()) == std::ssize(text) &&
                       ::fsync(file.get()) == 0 &&
                       (::link(draft.c_str(), path.c_str()) == 0 ||
                        // For a file system without links.
                        (errno != EEXIST && ::rename(draft.c_str(), path.c_str()) == 0));
  const int error = is_made ? 0 : errno;
  ::unlink(draft.c_str());
  return error;
}

Age keep_young(const std::string& path) {
  constexpr std::time_t age_max_seconds = 3600;
  struct stat status {};
  if (::lstat(path.c_str(), &status) < 0) return Age::gone;
  if (std::time(nullptr) - status.st_mtime < age_max_seconds) return Age::young;
  ::utimensat(AT_FDCWD, path.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  return Age::old;
}

}  // namespace tocsin
