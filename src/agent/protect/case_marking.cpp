#include "agent/protect/case_marking.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/image/kept_code.hpp"
#include "store/files.hpp"

namespace tocsin::agent {
namespace {

constexpr std::string_view marker_prefix = ".tocsin-marked-by.";
// A note's name has the checksum of its text, which the record itself lacks.
constexpr std::string_view record_copy_prefix = ".tocsin-record.";

std::set<std::string> names_in(const std::string& folder) {
  const Descriptor handle(::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  const std::vector<std::string> names = store::names_in(handle.get());
  return {names.begin(), names.end()};
}

std::string marker_of(JobId job) {
  return fmt::format("{}{:016x}", marker_prefix, static_cast<std::uint64_t>(job));
}

// The record comes first, since a folder with marks and no record would be taken for a new one.
void leave_all(const ProtectSettings& settings, JobId job) {
  const std::string& folder = settings.checked_folder;
  const auto leave = [&](const std::string& mark) { return leave_mark(folder, mark); };
  if (keep_young(folder + '/' + job_record) == Age::gone) {
    errno = publish_file(folder, job_record, settings.record);
    if (errno != 0 && errno != EEXIST) throw_system_error("write there");
  }
  if (!leave(marker_of(job)) || !std::ranges::all_of(settings.case_marks, leave) ||
      !leave_note(folder, record_copy_prefix, settings.record) ||
      !leave_note(folder, working_folder_prefix, settings.working_folder) ||
      !leave_note(folder, settings.variables_prefix, settings.variables)) {
    throw_system_error("write there");
  }
}

// The time of a lock tells whether its job is alive, so locks are left alone.
void keep_all_young(const std::string& folder) {
  namespace fs = std::filesystem;
  for (const std::string& name : names_in(folder)) {
    if (name.starts_with(".tocsin-") && !name.starts_with(".tocsin-lock."))
      keep_young(fs::path(folder) / name);
  }
  for (const char* name :
       {runtime_copy_name, image::kept_code_name, snapshot::files::list_copy_name}) {
    std::error_code error;
    for (fs::recursive_directory_iterator entry(fs::path(folder) / name, error), end;
         !error && entry != end; entry.increment(error))
      keep_young(entry->path());
  }
}

}  // namespace

std::set<std::string> list_markers(const std::string& folder) {
  std::set<std::string> names = names_in(folder);
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(marker_prefix); });
  return names;
}

void mend_job_record(const std::string& folder) {
  const std::vector<std::string> copies = read_notes(folder, record_copy_prefix);
  if (!copies.empty() && std::ranges::count(copies, read_mark(folder, job_record)) == 0)
    replace_job_record(folder, copies.front());
}

// Other nodes may be doing the same.
void replace_job_record(const std::string& folder, const std::string& record) {
  const std::string draft = fmt::format("{}.{:x}", job_record, std::random_device()());
  errno = publish_file(folder, draft, record);
  if (errno != 0 || !leave_note(folder, record_copy_prefix, record) ||
      ::rename((folder + '/' + draft).c_str(), (folder + '/' + job_record).c_str()) != 0)
    throw_system_error(fmt::format("write {} in the --checkpoint-dir", job_record));
}

// The marks cannot simply be compared again, since this job's other hosts may have left theirs.
std::string mark_case(const ProtectSettings& settings, JobId job) {
  const std::string& folder = settings.checked_folder;
  const std::string own = marker_of(job);
  for (const std::string& marker : list_markers(folder)) {
    if (marker != own && !settings.markers_at_launch.contains(marker))
      return "was held by a job that started at the same time";
  }
  const std::set<std::string> present = names_in(folder);
  if (present.contains(stopped_mark) && !remove_mark(folder, stopped_mark))
    throw_system_error("write there");
  const auto is_present = [&](const std::string& mark) { return present.contains(mark); };
  const bool has_all =
      is_present(job_record) && std::ranges::all_of(settings.case_marks, is_present) &&
      is_present(name_of_note(record_copy_prefix, settings.record)) &&
      std::ranges::count(read_notes(folder, settings.variables_prefix), settings.variables) > 0 &&
      std::ranges::count(read_notes(folder, working_folder_prefix), settings.working_folder) > 0;
  if (!has_all) leave_all(settings, job);
  return "";
}

// A purge by the time of access may spare the record, which each launch reads, but not a mark.
void renew_case(const ProtectSettings& settings, JobId job) {
  const std::string& folder = settings.checked_folder;
  const Age age = std::max(keep_young(folder + '/' + job_record),
                           keep_young(folder + '/' + settings.case_marks.at(0)));
  if (age == Age::gone) leave_all(settings, job);
  if (age != Age::young) keep_all_young(folder);
}

}  // namespace tocsin::agent
