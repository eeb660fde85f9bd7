#include "snapshot/files/journal/store_entries.hpp"

#include <fnmatch.h>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

std::string checkpoint_folder;
bool is_working_folder = false;

}  // namespace

void hide_store_entries_of(const std::string& folder) {
  if (folder.empty()) return;
  checkpoint_folder = resolve_path(folder);
  is_working_folder = checkpoint_folder == resolve_path(".");
}

bool is_hidden_store_entry(const std::string& folder, std::string_view name) {
  if (folder.empty() || folder != checkpoint_folder) return false;
  // A program that prunes empty folders would fail at one that only seemed to be empty.
  if (name == ".tocsin-job") return is_working_folder;
  return name.starts_with(".tocsin-") ||
         ::fnmatch("version-*.ranks-*.*.*.*", std::string(name).c_str(), 0) == 0;
}

}  // namespace tocsin::snapshot::files
