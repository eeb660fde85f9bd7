#include "agent/code/code_record.hpp"

#include <algorithm>

#include "base/mark_file.hpp"

namespace tocsin::agent {

void CodeRecord::add(const std::string& path) {
  unsaved_.insert(path);
  if (!thread_) thread_.emplace(context_.loop, "code");
  thread_->submit("record a program", [this, folder = context_.settings.protect->checked_folder,
                                       path](const store::DiskThread::Context& task) {
    if (leave_note(folder, prefix, path)) task.post([this, path] { unsaved_.erase(path); });
  });
}

bool CodeRecord::sync() const {
  return std::ranges::all_of(unsaved_, [this](const std::string& path) {
    return leave_note(context_.settings.protect->checked_folder, prefix, path);
  });
}

}  // namespace tocsin::agent
