#include "snapshot/files/journal/noted_folders.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view listed_prefix = "listed.";
constexpr Duration listing_time_max = 1s;

std::uint64_t hash_of(const std::string& text) { return checksum(std::as_bytes(std::span(text))); }

std::string path_of_list(const std::string& folder, const std::string& journal) {
  return fmt::format("{}/{}{:016x}", journal, listed_prefix, hash_of(folder));
}

void write_list(NotedFolder listed, const std::string& draft, const std::string& path) {
  for (const std::string& name : list_folder(listed.path))
    listed.name_hashes.push_back(hash_of(name));
  std::ranges::sort(listed.name_hashes);
  write_at(open_file(draft, O_WRONLY | O_CREAT | O_TRUNC).get(), 0, wire::encode(listed), draft);
  checked(::rename(draft.c_str(), path.c_str()), "rename " + draft);
}

}  // namespace

bool NotedFolder::has(const std::string& name) const {
  return std::ranges::binary_search(name_hashes, hash_of(name));
}

void note_names_in(const std::set<std::string>& folders, const std::string& journal,
                   const std::string& writer, std::int64_t time_ns) {
  const Instant deadline = Clock::now() + listing_time_max;
  const std::string draft = join(journal, "draft.listed." + writer);
  for (const std::string& folder : folders) {
    if (Clock::now() > deadline) return;
    const std::string path = path_of_list(folder, journal);
    try {
      const std::optional<Status> status = status_of(folder);
      // In a sticky folder, such as /tmp, new files say nothing about the run.
      if (!status || (status->attributes.mode & S_ISVTX) != 0) continue;
      const bool is_current =
          status_of(path).value_or(Status{}).stamp.modified_ns > status->changed_ns;
      if (!is_current) write_list({.path = folder, .time_ns = time_ns}, draft, path);
    } catch (const Error&) {
      ::unlink(draft.c_str());
    }
  }
}

std::vector<NotedFolder> read_noted_folders(const std::string& journal) {
  std::vector<NotedFolder> all;
  for (const std::string& path : Journal::files_in(journal, listed_prefix)) {
    const Descriptor file = open_file(path, O_RDONLY);
    const std::uint64_t size = status_of(file.get()).value_or(Status{}).stamp.size;
    if (auto listed = wire::decode<NotedFolder>(read_at(file.get(), 0, size, path)))
      all.push_back(std::move(*listed));
  }
  return all;
}

void remove_lists_of(const std::set<std::string>& folders, const std::string& journal) {
  for (const std::string& folder : folders) ::unlink(path_of_list(folder, journal).c_str());
}

}  // namespace tocsin::snapshot::files
