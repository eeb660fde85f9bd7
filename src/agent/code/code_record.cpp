#include "agent/code/code_record.hpp"

#include <algorithm>
#include <fstream>

#include "base/mark_file.hpp"
#include "base/script_name.hpp"

namespace tocsin::agent {
namespace {

// Each note is a file, and few of the modules that a script imports look at any variable.
bool is_worth_a_note(const std::string& path) {
  if (!is_installed_module(path)) return true;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find("environ") != line.npos || line.find("getenv") != line.npos) return true;
  }
  return false;
}

bool note(const std::string& folder, const std::string& path) {
  return !is_worth_a_note(path) || leave_note(folder, CodeRecord::prefix, path);
}

}  // namespace

void CodeRecord::add(const std::string& path) {
  unsaved_.insert(path);
  if (!thread_) thread_.emplace(context_.loop, "code");
  thread_->submit("record a program", [this, folder = context_.settings.protect->checked_folder,
                                       path](const store::DiskThread::Context& task) {
    if (note(folder, path)) task.post([this, path] { unsaved_.erase(path); });
  });
}

bool CodeRecord::sync() const {
  return std::ranges::all_of(unsaved_, [this](const std::string& path) {
    return note(context_.settings.protect->checked_folder, path);
  });
}

}  // namespace tocsin::agent
