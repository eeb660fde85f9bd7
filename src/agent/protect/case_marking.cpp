#include "agent/protect/case_marking.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "store/files.hpp"

namespace tocsin::agent {
namespace {

constexpr std::string_view marker_prefix = ".tocsin-marked-by.";

std::set<std::string> names_in(const std::string& folder) {
  const Descriptor handle(::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  const std::vector<std::string> names = store::names_in(handle.get());
  return {names.begin(), names.end()};
}

}  // namespace

std::set<std::string> list_markers(const std::string& folder) {
  std::set<std::string> names = names_in(folder);
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(marker_prefix); });
  return names;
}

// The marks cannot simply be compared again, since this job's other hosts may have left theirs.
std::string mark_case(const ProtectSettings& settings, JobId job) {
  const std::string& folder = settings.checked_folder;
  const std::string own = fmt::format("{}{:016x}", marker_prefix, static_cast<std::uint64_t>(job));
  for (const std::string& marker : list_markers(folder)) {
    if (marker != own && !settings.markers_at_launch.contains(marker))
      return "was held by a job that started at the same time";
  }
  const std::set<std::string> present = names_in(folder);
  if (present.contains(stopped_mark) && !remove_mark(folder, stopped_mark))
    throw_system_error("write there");
  const auto is_present = [&](const std::string& mark) { return present.contains(mark); };
  const auto leave = [&](const std::string& mark) { return leave_mark(folder, mark); };
  const bool has_all =
      std::ranges::all_of(settings.case_marks, is_present) &&
      std::ranges::count(read_notes(folder, settings.variables_prefix), settings.variables) > 0 &&
      std::ranges::count(read_notes(folder, working_folder_prefix), settings.working_folder) > 0;
  if (has_all) return "";
  if (!leave(own) || !std::ranges::all_of(settings.case_marks, leave) ||
      !leave_note(folder, working_folder_prefix, settings.working_folder) ||
      !leave_note(folder, settings.variables_prefix, settings.variables)) {
    throw_system_error("write there");
  }
  return "";
}

}  // namespace tocsin::agent
