#include "agent/code/rank_builds.hpp"

#include <filesystem>
#include <ranges>

#include "agent/topics.hpp"
#include "base/checksum.hpp"

namespace tocsin::agent {
namespace {

using board::CodeFile;

// The ranks of a host load a library at about the same time, and share an announcement.
constexpr Duration settling_time = 20ms;

struct Users {
  CodeFile file;
  std::vector<std::uint32_t> ranks;
  static auto fields(auto& self) { return std::tie(self.file, self.ranks); }
};

bool is_library(const CodeFile& file) {
  return file.kind != CodeFile::Kind::executable && file.kind != CodeFile::Kind::generated;
}

}  // namespace

std::string name_of_library(const CodeFile& file) {
  const std::string name = std::filesystem::path(file.path).filename();
  return name.substr(0, name.find(".so"));
}

void RankBuilds::on_loaded(const CodeFile& file) {
  if (!is_library(file)) return;
  Library& library = libraries_[name_of_library(file)];
  if (library.builds.contains(file)) return;
  library.builds.insert(file);
  if (++library.build_count == 2 && !timer_.running()) timer_.start(settling_time);
}

void RankBuilds::on_loaded_by(std::uint32_t rank, const CodeFile& file) {
  if (!is_library(file)) return;
  Library& library = libraries_[name_of_library(file)];
  if (library.told.contains(rank) && library.told[rank].contains(file)) return;
  library.untold[&file].insert(rank);
  if (library.build_count > 1 && !timer_.running()) timer_.start(settling_time);
}

void RankBuilds::announce() {
  for (Library& library : libraries_ | std::views::values) {
    if (library.build_count < 2) continue;
    for (const auto& [file, ranks] : std::exchange(library.untold, {})) {
      Bytes payload = wire::encode(Users{*file, {ranks.begin(), ranks.end()}});
      context_.node.announce(
          {{static_cast<std::uint8_t>(Topic::rank_builds), checksum(payload)}, std::move(payload)});
    }
  }
}

void RankBuilds::on_announced(const protocol::Announcement& announcement) {
  const Users users = wire::decode<Users>(announcement.payload).value_or(Users{});
  for (const std::uint32_t rank : users.ranks)
    libraries_[name_of_library(users.file)].told[rank].insert(users.file);
}

bool RankBuilds::may_have_had(std::uint32_t rank, const CodeFile& file) const {
  const auto library = libraries_.find(name_of_library(file));
  return !is_library(file) || library == libraries_.end() || !library->second.told.contains(rank) ||
         library->second.told.at(rank).contains(file);
}

}  // namespace tocsin::agent
