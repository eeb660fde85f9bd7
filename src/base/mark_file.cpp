#include "base/mark_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/checksum.hpp"
#include "base/descriptor.hpp"

namespace tocsin {
namespace {

std::string suffix_for(const std::string& text) {
  return fmt::format("{:016x}", checksum(std::as_bytes(std::span(text))));
}

std::string text_of(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

bool leave_file(const std::string& folder, const std::string& name, const std::string& text) {
  const Descriptor parent(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const Descriptor file(::openat(parent.get(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  return file &&
         (text.empty() || ::write(file.get(), text.data(), text.size()) == std::ssize(text)) &&
         ::fsync(file.get()) == 0 && ::fsync(parent.get()) == 0;
}

}  // namespace

bool leave_mark(const std::string& folder, const std::string& name) {
  return leave_file(folder, name, "");
}

bool remove_mark(const std::string& folder, const std::string& name) {
  const Descriptor parent(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return (::unlinkat(parent.get(), name.c_str(), 0) == 0 || errno == ENOENT) &&
         ::fsync(parent.get()) == 0;
}

std::string name_of_note(std::string_view prefix, const std::string& text) {
  return std::string(prefix) + suffix_for(text);
}

bool leave_note(const std::string& folder, std::string_view prefix, const std::string& text) {
  const std::string name = name_of_note(prefix, text);
  const bool is_there = !text.empty() && text_of(folder + '/' + name) == text;
  return leave_file(folder, name, is_there ? "" : text);
}

std::vector<std::string> read_notes(const std::string& folder, std::string_view prefix) {
  std::vector<std::string> texts;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(prefix)) continue;
    if (std::string text = text_of(entry->path()); name.ends_with(suffix_for(text)))
      texts.push_back(std::move(text));
  }
  return texts;
}

}  // namespace tocsin
