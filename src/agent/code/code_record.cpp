#include "agent/code/code_record.hpp"

#include <algorithm>
#include <fstream>

#include "base/mark_file.hpp"
#include "base/script_name.hpp"

namespace tocsin::agent {
namespace {

bool has_quoted_capitals(std::string_view line) {
  constexpr std::string_view quotes = "\"'";
  constexpr std::size_t size_min = 3;
  for (std::size_t start = 0; (start = line.find_first_of(quotes, start)) != line.npos;) {
    const std::size_t end =
        line.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_", ++start);
    if (end != line.npos && end - start >= size_min && line[end] == line[start - 1]) return true;
  }
  return false;
}

// Each note is a file, and few of the modules that a script imports read or name any variable.
bool is_worth_a_note(const std::string& path) {
  if (!is_installed_module(path)) return true;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find("environ") != line.npos || line.find("getenv") != line.npos ||
        has_quoted_capitals(line))
      return true;
  }
  return false;
}

bool note(const std::string& folder, const snapshot::files::CodeUsed& used) {
  if (used.path.empty()) return leave_note(folder, CodeRecord::variables_prefix, used.variables);
  return !is_worth_a_note(used.path) || leave_note(folder, CodeRecord::prefix, used.path);
}

}  // namespace

void CodeRecord::add(const snapshot::files::CodeUsed& used) {
  unsaved_.insert(used);
  if (!thread_) thread_.emplace(context_.loop, "code");
  thread_->submit("record a program", [this, folder = context_.settings.protect->checked_folder,
                                       used](const store::DiskThread::Context& task) {
    if (note(folder, used)) task.post([this, used] { unsaved_.erase(used); });
  });
}

bool CodeRecord::sync() const {
  return std::ranges::all_of(unsaved_, [this](const snapshot::files::CodeUsed& used) {
    return note(context_.settings.protect->checked_folder, used);
  });
}

}  // namespace tocsin::agent
