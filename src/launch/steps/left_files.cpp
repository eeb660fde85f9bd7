#include "launch/steps/left_files.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/mark_file.hpp"
#include "launch/steps/callers.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view changed_prefix = ".tocsin-step-changed.";

// A node's archive is named by its number alone.
std::string archive_of_host(std::uint32_t host) { return fmt::format("host-{}", host); }

std::optional<FileArchive> load_archive(const OwnFolder& folder, const std::string& name) {
  return folder.load<FileArchive>(std::string(archive_prefix) + name);
}

std::vector<FileArchive> archives_in(const OwnFolder& folder) {
  std::vector<FileArchive> archives;
  for (const std::string& name : folder.names(archive_prefix)) {
    if (auto archive = folder.load<FileArchive>(name)) archives.push_back(std::move(*archive));
  }
  return archives;
}

bool is_of_node(const FileArchive& archive) { return !archive.name.starts_with("host-"); }

// Shows `take` each entry that the steps before this one have archived, with its present path.
void for_each_earlier_entry(
    const std::string& folder, const StepRecord& own,
    const std::function<void(const FileArchive::Entry&, bool is_temporary)>& take) {
  for (const StepRecord::Seen& seen : own.saw) {
    const auto other = open_step_folder(fs::path(folder).parent_path() / seen.name);
    for (const FileArchive& archive : other ? archives_in(*other) : std::vector<FileArchive>()) {
      for (FileArchive::Entry entry : archive.entries) {
        entry.state.path = archive.place_of(entry);
        take(entry, is_of_node(archive));
      }
    }
  }
}

void note_if_changed(const std::string& folder, const FileState& earlier) {
  if (!FileState::glance_at(earlier.path).looks_like(earlier))
    std::ignore = leave_note(folder, changed_prefix, earlier.path);
}

bool has_state(const std::multimap<std::string, FileState>& states, const FileState& state) {
  const auto [first, last] = states.equal_range(state.path);
  return std::any_of(first, last, [&](auto& each) { return each.second.has_contents_of(state); });
}

void refuse(const RunOptions& options, const std::string& path, std::string_view reason) {
  if (options.skips_if_finished.value_or(false)) return;
  throw Error(fmt::format(
      "{} is not as the step in {} had left it, {}\n  Put it right, or remove the folders of that "
      "step and the later ones. To go on with it as it is, add `--if-finished skip`.",
      path, options.job.protect->folder, reason));
}

}  // namespace

LeftFiles::LeftFiles(const OwnFolder& folder, const RunOptions& options, const StepRecords& records,
                     StepRecord& own)
    : folder_(folder), options_(options), own_(own) {
  for (const StepRecord::Seen& seen : own.saw) {
    if (!records.contains(seen.name)) continue;
    for (const auto& [path, is_emptied] : records.at(seen.name).captured) captured_.insert(path);
    for (const FileState& state : records.at(seen.name).states) known_.emplace(state.path, state);
  }
  for (const FileState& state : own.states) known_.emplace(state.path, state);
  for_each_earlier_entry(folder.name(), own, [&](const auto& entry, bool is_temporary) {
    known_.emplace(entry.state.path, entry.state);
    if (is_temporary) temporary_.entries.push_back(entry);
  });
}

void LeftFiles::put_back(const OtherUses& uses) const {
  const auto archive = load_archive(folder_, archive_of_host(options_.host_index.value_or(0)));
  if (!archive) {
    for (const std::string& path : read_notes(folder_.route(), changed_prefix)) {
      if (uses.written_from.contains(path) && has_state(known_, FileState::of(path)))
        refuse(options_, path, "and a crash has left no copy of that");
    }
    return;
  }
  // A folder can be removed only after its files.
  std::vector<FileArchive::Entry> entries = archive->entries;
  std::ranges::reverse(entries);
  for (const FileArchive::Entry& entry : entries) {
    const FileState now = FileState::of(archive->place_of(entry));
    if (now.has_contents_of(entry.state)) continue;
    // `>>` makes a file that is missing.
    const bool is_made_again = entry.state.mode == 0 && S_ISREG(now.mode) && now.digest.size == 0;
    if (!is_made_again && !has_state(known_, now)) {
      if (uses.written_from.contains(now.path))
        refuse(options_, now.path, "nor as it had found it");
    } else if (!archive->put_back(folder_, entry)) {
      refuse(options_, now.path, "and there was no room for a copy");
    }
  }
}

std::vector<std::string> LeftFiles::begin() {
  folder_.remove(std::string(archive_prefix) + archive_of_host(options_.host_index.value_or(0)));
  std::vector<std::string> paths;
  for (const std::string& path : captured_) {
    if (std::ranges::count(own_.captured, path, &StepRecord::Captured::path) > 0) continue;
    // The script's own log changes all the time, also while a step prints elsewhere.
    if (is_scripts_log(path)) continue;
    paths.push_back(path);
    const FileState& state = at_begin_.emplace_back(FileState::glance_at(path));
    const auto [first, last] = known_.equal_range(path);
    if (std::none_of(first, last, [&](auto& each) { return each.second.looks_like(state); }))
      own_.states.push_back(FileState::of(path));
  }
  std::erase_if(temporary_.entries,
                [](const auto& entry) { return S_ISREG(entry.state.mode) && !entry.offset; });
  if (!temporary_.entries.empty()) folder_.store(earlier_files_list, temporary_);
  std::erase_if(temporary_.entries,
                [](const auto& entry) { return FileState::glance_at(entry.state.path).mode == 0; });
  return paths;
}

void LeftFiles::end() {
  std::ranges::for_each(at_begin_, std::bind_front(note_if_changed, folder_.route()));
  // The nodes make no archives if the step stops or fails.
  for (const auto& [state, offset] : temporary_.entries) {
    if (FileState::glance_at(state.path).mode == 0) note_if_changed(folder_.route(), state);
  }
  const std::vector<std::string> changed = read_notes(folder_.route(), changed_prefix);
  const std::set<std::string> paths(changed.begin(), changed.end());
  FileArchive::make(folder_, archive_of_host(options_.host_index.value_or(0)), paths);
}

std::multimap<std::string, Digest> changes_by_step(const OwnFolder& folder, std::uint32_t host) {
  std::multimap<std::string, Digest> changes;
  if (const auto archive = load_archive(folder, archive_of_host(host))) {
    for (const auto& [state, offset] : archive->entries)
      changes.emplace(state.path, offset ? state.digest : Digest{});
  } else {
    for (const std::string& path : read_notes(folder.route(), changed_prefix))
      changes.emplace(path, Digest{});
  }
  for (const std::string& name : folder.names(FileUse::prefix))
    changes.emplace(folder.load<FileUse>(name).value_or(FileUse{}).rewritten, Digest{});
  return changes;
}

std::function<void()> watch_for_changes(const std::string& folder,
                                        const std::vector<std::string>& paths) {
  std::vector<FileState> states;
  std::ranges::transform(paths, std::back_inserter(states), FileState::glance_at);
  return
      [folder, states] { std::ranges::for_each(states, std::bind_front(note_if_changed, folder)); };
}

void put_back_temporary_files(const RunOptions& options, std::optional<std::size_t> host) {
  const std::optional<OwnFolder> folder = OwnFolder::open(options.job.protect->folder + "/.");
  if (!options.is_step || !folder) return;
  const auto own = folder->load<StepRecord>(name_of_step_record(options.host_index.value_or(0)));
  std::multimap<std::string, FileState> earlier;
  for_each_earlier_entry(folder->name(), own.value_or(StepRecord{}), [&](const auto& entry, bool) {
    earlier.emplace(entry.state.path, entry.state);
  });
  for (const FileArchive& archive : archives_in(*folder)) {
    const std::size_t node = std::strtoul(archive.name.c_str(), nullptr, 10) % options.node_count();
    if (!is_of_node(archive) || (host && node / options.local_nodes != host)) continue;
    // A folder can be removed only after its files.
    std::vector<FileArchive::Entry> entries = archive.entries;
    const auto is_kept = [](const FileArchive::Entry& entry) { return entry.state.mode != 0; };
    std::ranges::reverse(std::ranges::stable_partition(entries, is_kept));
    for (const FileArchive::Entry& entry : entries) {
      const FileState now = FileState::of(archive.place_of(entry));
      if (now.has_contents_of(entry.state) || (now.mode != 0 && !has_state(earlier, now))) continue;
      if (!archive.put_back(*folder, entry))
        refuse(options, now.path, "and there was no room for a copy");
    }
  }
}

}  // namespace tocsin::launch
