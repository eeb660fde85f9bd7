#include "snapshot/files/recording/outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <ranges>

namespace tocsin::snapshot::files {
namespace {

struct ManifestEntry {
  std::string writer;
  std::string journal;
  std::string file;  // Empty if none is left.

  static auto fields(auto& self) { return std::tie(self.writer, self.journal, self.file); }
};

bool has_gone(const std::string& path) { return !cached_status_of(path) && !read_link(path); }

std::vector<ManifestEntry> entries_of(ByteView manifest) {
  auto entries = wire::decode<std::vector<ManifestEntry>>(manifest);
  if (!entries) throw Error("a checkpoint's list of files is damaged");
  return std::move(*entries);
}

std::optional<FileId> id_if_last_name(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status || (status->links > 1 && !status->is_folder())) return std::nullopt;
  return status->id;
}

}  // namespace

void Outputs::before_recording(const change::Change& change) {
  changed_.clear();
  if (const auto* open = std::get_if<change::Open>(&change)) states_.before_open(*open);
}

bool Outputs::is_only_synced(const std::string& path) const {
  return durable_ && path.starts_with('/') && !is_kernel_interface(path) &&
         journals_.is_ignored(path);
}

void Outputs::sync_if_ignored(const std::string& path) {
  if (is_only_synced(path)) unsynced_.add_ignored(path);
}

// What has been written at an ignored path is known only by the name that it had then.
void Outputs::on_moved(const std::string& from, const std::string& to) {
  if (!is_only_synced(from) && !is_only_synced(to)) return;
  sync_if_ignored(from);
  unsynced_.add_ignored(to);
  unsynced_.add_moved_in(to);
}

std::optional<FileId> Outputs::after_recording(const change::Change& change,
                                               const std::function<pid_t()>& find_family) {
  std::optional<FileId> doomed;
  if (const auto* remove = std::get_if<change::Remove>(&change); remove != nullptr && durable_) {
    doomed = id_if_last_name(remove->path);
  }
  const auto* open = std::get_if<change::Open>(&change);
  if (open != nullptr && (open->flags & (O_ACCMODE | O_CREAT | O_TRUNC)) != O_RDONLY) {
    sync_if_ignored(open->file);
    // Its writes may fall within another family's burst.
    if (states_.knows(open->file)) changed_.push_back(open->file);
  }
  const pid_t family = changed_.empty() ? 0 : find_family();
  for (const std::string& path : changed_) states_.on_used(path, family);
  if (const auto* create = std::get_if<change::Create>(&change)) {
    sync_if_ignored(create->path);
    states_.on_new_name(create->path);
  }
  const auto* rename = std::get_if<change::Rename>(&change);
  if (rename == nullptr) return doomed;
  on_rename(rename->path, rename->to);
  if (rename->exchanges) {
    on_rename(rename->to, rename->path);
  } else if (durable_) {
    doomed = id_if_last_name(rename->to);
    if (doomed == id_if_last_name(rename->path)) doomed.reset();
  }
  return doomed;
}

// A file keeps its old name here too, since the call may fail.
void Outputs::on_rename(const std::string& from, const std::string& to) {
  states_.on_rename(from, to);
  on_moved(from, to);
  for (Samples& samples : samples_ | std::views::values) {
    std::set<std::string>& others = samples.others;
    for (const OutputState& state : samples.packed.take(key_below(from))) others.insert(state.path);
    std::vector<std::string> moved;
    if (!samples.packed.find({key_of_path(from)}).empty()) moved.push_back(from);
    if (is_at_or_under(samples.named, from)) moved.push_back(samples.named);
    for (auto path = others.lower_bound(from); path != others.end() && path->starts_with(from);
         ++path) {
      if (is_at_or_under(*path, from)) moved.push_back(*path);
    }
    for (std::string& path : moved) others.insert(path.replace(0, from.size(), to));
  }
}

void Outputs::on_change(const Journal& journal, const std::string& path) {
  if (durable_) states_.on_change(journal, path);
  if (durable_) changed_.push_back(path);
  if (durable_ && !journal.is_networked()) unsynced_.add(path);
  add_sample(journal.folder(), path);
}

std::vector<std::string> Outputs::restore(const Refresh& refresh, std::uint64_t version,
                                          std::span<const image::Renewal> renewals,
                                          Journals& journals) {
  std::vector<std::string> warnings = states_.restore(renewals);
  for (const std::string& path : carried_.held()) {
    if (const Journal* journal = journals.find_for(path)) add_sample(journal->folder(), path);
  }
  for (const auto& [journal, samples] : samples_) {
    for (const auto& [path, last] : std::map(samples.gone)) {
      if (last >= version) add_sample(journal, path);
    }
  }
  bool has_others_files = refresh.resumes;
  for (const Bytes& manifest : refresh.manifests) {
    for (const auto& [writer, journal, file] : entries_of(manifest)) {
      has_others_files |= writer != journals.home().writer();
      if (file.empty()) continue;
      add_sample(journal, file);  // The undo may have brought it back.
      if (writer != journals.home().writer()) samples_[journal].inherited = file;
    }
  }
  if (!has_others_files) return warnings;
  states_.for_each([&](const OutputState& state) {
    if (state.use != OutputState::Use::removed && journals.opened().contains(state.journal))
      add_sample(state.journal, state.path);
  });
  return warnings;
}

void Outputs::add_sample(const std::string& journal, const std::string& path) {
  constexpr std::size_t unpacked_max = 1024;
  Samples& samples = samples_[journal];
  std::set<std::string>& others = samples.others;
  if (others.size() >= samples.room) {
    for (auto each = others.begin(); each != others.end();)
      has_gone(*each) ? samples.drop(each++) : void(++each);
    if (others.size() >= unpacked_max) {
      OutputPages::States states;
      for (const std::string& each : std::exchange(others, {})) states.push_back({each});
      samples.packed.add(std::move(states));
    }
    samples.room = std::max(samples.room, 2 * others.size());
  }
  if (samples.packed.find({key_of_path(path)}).empty()) others.insert(path);
}

void Outputs::Samples::drop(std::set<std::string>::iterator path) {
  if (version != 0) gone[*path] = version;
  others.erase(path);
}

std::string Outputs::Samples::find_file(const CarriedFiles& carried) {
  if (carried.leaves_behind(named)) return named;
  if (!named.empty()) others.insert(std::exchange(named, {}));
  const auto examine = [&](std::set<std::string>::iterator path) {
    if (carried.leaves_behind(*path)) {
      named = others.extract(path).value();
    } else if (!carried.held().contains(*path)) {
      drop(path);
    }
  };
  for (auto path = others.begin(); path != others.end() && named.empty();) examine(path++);
  while (named.empty() && !packed.is_empty()) {
    for (const OutputState& state : packed.take_one()) {
      const auto path = others.insert(state.path).first;
      if (named.empty()) examine(path);
    }
  }
  return named.empty() ? inherited : named;
}

Bytes Outputs::manifest(const std::string& writer) {
  std::vector<ManifestEntry> entries;
  entries.reserve(samples_.size());
  for (auto& [journal, samples] : samples_)
    entries.push_back({writer, journal, samples.find_file(carried_)});
  return wire::encode(entries);
}

void Outputs::note_version(std::uint64_t version) {
  for (Samples& samples : samples_ | std::views::values) samples.version = version;
}

void Outputs::forget_before(std::uint64_t version) {
  for (Samples& samples : samples_ | std::views::values)
    std::erase_if(samples.gone, [&](const auto& entry) { return entry.second < version; });
}

std::optional<std::string> open_journals_of(ByteView manifest, Journals& journals) {
  for (const auto& [writer, journal, file] : entries_of(manifest)) {
    if (writer == journals.home().writer()) continue;
    const bool is_reached =
        Journal::is_signed_by(journal, writer) && journals.open(journal) != nullptr;
    if (!is_reached && !file.empty()) return file;
  }
  return std::nullopt;
}

void take_over(ByteView manifest, Journals& journals) {
  if (const std::optional<std::string> file = open_journals_of(manifest, journals)) {
    throw Error(fmt::format(
        "a lost node held the only copy of {}\n"
        "  Write to a file system that all nodes share, or name it with --protect-ignore.",
        *file));
  }
}

std::optional<std::string> find_out_of_reach(ByteView manifest, Journals& journals, JobId job,
                                             std::span<const NodeId> others, NodeId leaver) {
  for (const ManifestEntry& entry : entries_of(manifest)) {
    const Journal* journal = entry.file.empty() ? nullptr : journals.open(entry.journal);
    if (journal == nullptr || journal->is_networked() ||
        !Journal::is_signed_by(entry.journal, writer_name(job, leaver)))
      continue;
    const std::vector<std::string> listed = journal->writers();
    const std::set<std::string> writers(listed.begin(), listed.end());
    const auto has_signed = [&](NodeId node) {
      const std::string writer = writer_name(job, node);
      return writers.contains(writer) && !journal->is_fenced(writer);
    };
    if (!std::ranges::all_of(others, has_signed)) return entry.file;
  }
  return std::nullopt;
}

}  // namespace tocsin::snapshot::files
