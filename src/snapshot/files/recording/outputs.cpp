#include "snapshot/files/recording/outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t samples_max = 64;

struct ManifestEntry {
  std::string writer;
  std::string journal;
  std::string file;  // Empty if none is left.

  static auto fields(auto& self) { return std::tie(self.writer, self.journal, self.file); }
};

bool is_no_file(const std::string& path) {
  const std::optional<Status> status = cached_status_of(path);
  return !status || !status->is_regular();
}

}  // namespace

void Outputs::on_change(const Journal& journal, const std::string& path) {
  if (durable_ && !journal.is_networked()) unsynced_.insert({path, parent_of(path)});
  std::set<std::string>& samples = samples_[journal.folder()].others;
  if (samples.size() >= samples_max) {
    std::erase_if(samples, is_no_file);
    while (samples.size() > samples_max / 2) samples.erase(std::prev(samples.end()));
  }
  samples.insert(path);
}

Bytes Outputs::manifest(const std::string& writer) {
  std::vector<ManifestEntry> entries;
  for (auto& [journal, samples] : samples_) {
    auto& [named, others] = samples;
    while (is_no_file(named) && !others.empty()) named = others.extract(others.begin()).value();
    entries.push_back({writer, journal, is_no_file(named) ? "" : named});
  }
  return wire::encode(entries);
}

void sync_outputs(const std::set<std::string>& paths) {
  for (const std::string& path : paths) {
    sync_path(path);
    // A file that is gone was removed, or renamed to another of the paths. But if its folder is
    // gone too, it may be anywhere on that file system.
    std::string folder = parent_of(path);
    if (cached_status_of(folder)) continue;
    while (!cached_status_of(folder) && folder != "/") folder = parent_of(folder);
    checked(::syncfs(open_file(folder, O_RDONLY).get()), "sync the file system of " + folder);
  }
}

void take_over(ByteView manifest, Journals& journals) {
  const auto entries = wire::decode<std::vector<ManifestEntry>>(manifest);
  if (!entries) throw Error("a checkpoint's list of files is damaged");
  for (const auto& [writer, journal, file] : *entries) {
    const bool is_reached =
        Journal::has_writer(journal, writer) && journals.open(journal) != nullptr;
    if (!is_reached && !file.empty()) {
      throw Error(fmt::format(
          "a lost node held the only copy of {}\n"
          "  Write to a file system that all nodes share, or name it with --protect-ignore.",
          file));
    }
  }
}

}  // namespace tocsin::snapshot::files
