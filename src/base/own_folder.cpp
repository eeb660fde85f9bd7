#include "base/own_folder.hpp"

#include <fcntl.h>
#include <poll.h>

#include <cstdio>
#include <filesystem>

#include "base/own_entry.hpp"

namespace tocsin {

MappedText::MappedText(int file) {
  const auto size = static_cast<std::size_t>(checked(::lseek(file, 0, SEEK_END), "read a file"));
  mapping_ = Mapping::read_only(file, size);
  if (size > 0 && !mapping_) throw_system_error("map a file");
}

void write_whole(int file, std::string_view text, const std::string& what) {
  while (!text.empty()) {
    const ssize_t size = ::write(file, text.data(), text.size());
    pollfd writable{.fd = file, .events = POLLOUT};
    if (size < 0 && errno == EAGAIN) {
      ::poll(&writable, 1, -1);
    } else if (size >= 0 || errno != EINTR) {
      text.remove_prefix(checked(size, "write to " + what));
    }
  }
}

std::optional<OwnFolder> OwnFolder::open(const std::string& path) {
  Descriptor handle = open_own_entry(AT_FDCWD, path, O_RDONLY | O_DIRECTORY);
  if (!handle) return std::nullopt;
  return OwnFolder(path.ends_with("/.") ? path.substr(0, path.size() - 2) : path,
                   std::move(handle));
}

std::string OwnFolder::route() const { return "/proc/self/fd/" + std::to_string(get()); }

std::vector<std::string> OwnFolder::names(std::string_view prefix) const {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(route(), error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::string name = entry->path().filename(); name.starts_with(prefix))
      names.push_back(std::move(name));
  }
  if (error) throw Error("cannot list " + name_ + ": " + error.message());
  return names;
}

bool OwnFolder::has(const std::string& file) const {
  return static_cast<bool>(open_own_entry(get(), file, O_PATH));
}

std::optional<MappedText> OwnFolder::read(const std::string& file) const {
  const Descriptor opened = open_own_entry(get(), file, O_RDONLY);
  if (!opened && errno == ENOENT) return std::nullopt;
  return MappedText(checked(opened.get(), "read " + name_ + '/' + file));
}

void OwnFolder::replace(const std::string& file, const std::function<void(int)>& write) const {
  const std::string draft = ".tocsin-draft" + file;
  const std::string action = "write to " + name_;
  try {
    const Descriptor opened = open_own_entry(get(), draft, O_WRONLY | O_CREAT | O_TRUNC);
    write(checked(opened.get(), action));
    checked(::fsync(opened.get()), action);
    checked(::renameat(get(), draft.c_str(), get(), file.c_str()), action);
  } catch (const Error&) {
    ::unlinkat(get(), draft.c_str(), 0);
    throw;
  }
  ::fsync(get());
}

void OwnFolder::remove(const std::string& file) const {
  if (::unlinkat(get(), file.c_str(), 0) == 0) {
    ::fsync(get());
  } else if (errno != ENOENT) {
    throw_system_error("remove " + name_ + '/' + file);
  }
}

}  // namespace tocsin
