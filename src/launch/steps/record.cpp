#include "launch/steps/record.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "agent/protect_settings.hpp"
#include "base/mark_file.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

// Any other error leaves open whether a step is there, and so whether another is stale.
bool means_no_step(int error) {
  return std::ranges::count(std::array{ENOENT, ENOTDIR, EACCES, EPERM, ELOOP}, error) > 0;
}

// Release 0.4.0-rc ordered steps by the times of their marks.
struct OldMarks {
  std::uint64_t started_ns = 0;  // Serves as the step's id.
  std::uint64_t finished_ns = 0;
  std::set<fs::path> predecessors;

  explicit OldMarks(const OwnFolder& folder)
      : started_ns(FileState::glance_at(folder.route() + "/.tocsin-step-started").modified_ns),
        finished_ns(FileState::glance_at(folder.route() + '/' + agent::finished_mark).modified_ns) {
    if (started_ns == 0) return;
    for (const fs::path names : read_notes(folder.route(), ".tocsin-step-after."))
      predecessors.insert(names.begin(), names.end());
  }
};

std::vector<StepRecord::Seen> seen_by_old_step(const OldMarks& own, const StepRecords& records,
                                               const std::map<std::string, OldMarks>& marks) {
  std::vector<StepRecord::Seen> saw;
  for (const auto& [name, other] : marks) {
    if (!records.contains(name) || &other == &own) continue;
    const bool had_finished = other.finished_ns != 0 && other.finished_ns <= own.started_ns;
    const bool has_run_since = other.started_ns > std::max(own.finished_ns, own.started_ns);
    if (had_finished || own.predecessors.contains(name))
      saw.push_back({name, has_run_since ? 0 : other.started_ns});
  }
  return saw;
}

}  // namespace

const StepRecord::Seen* StepRecord::find_seen(const std::string& name) const {
  const auto found = std::ranges::find(saw, name, &Seen::name);
  return found != saw.end() ? &*found : nullptr;
}

std::string name_of_step_record(std::uint32_t host) {
  return fmt::format(".tocsin-step-record.{}", host);
}

std::optional<OwnFolder> open_step_folder(const std::string& path) {
  struct stat entry {};
  const bool is_there = ::lstat(path.c_str(), &entry) == 0;
  if (is_there && entry.st_uid != ::geteuid()) return std::nullopt;
  std::optional<OwnFolder> folder;
  if (is_there) folder = OwnFolder::open(S_ISLNK(entry.st_mode) ? path + "/." : path);
  if (!folder && !means_no_step(errno)) throw_system_error("open " + path);
  return folder;
}

StepRecords read_step_records(const std::string& parent, std::uint32_t host) {
  StepRecords records;
  std::map<std::string, OldMarks> marks;
  std::vector<std::string> old;
  std::error_code error;
  for (fs::directory_iterator entry(parent, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::optional<OwnFolder> folder = open_step_folder(entry->path());
    if (!folder) continue;
    const std::string name = entry->path().filename();
    const OldMarks& found = marks.try_emplace(name, *folder).first->second;
    std::optional<StepRecord> record = folder->load<StepRecord>(name_of_step_record(host));
    if (!record && found.started_ns == 0) continue;
    if (!record) old.push_back(name);
    StepRecord& known = records[name] = record.value_or(StepRecord{.id = found.started_ns});
    // The hosts may have finished the step after its mpiexec was lost.
    if (found.finished_ns != 0) known.status = EXIT_SUCCESS;
  }
  if (error && !means_no_step(error.value()))
    throw Error(fmt::format("cannot list {}: {}", parent, error.message()));
  for (const std::string& name : old)
    records[name].saw = seen_by_old_step(marks.at(name), records, marks);
  return records;
}

}  // namespace tocsin::launch
