#include "agent/code/code_registry.hpp"

#include <algorithm>
#include <string_view>

#include "agent/topics.hpp"

namespace tocsin::agent {
namespace {

using board::CodeFile;

constexpr std::size_t files_per_announcement = 16;

// Nodes that loaded the same files make identical announcements, which cost only one flood.
protocol::Announcement announcement_of(const std::vector<CodeFile>& files) {
  Bytes payload = wire::encode(files);
  const std::string_view text(reinterpret_cast<const char*>(payload.data()), payload.size());
  return {{static_cast<std::uint8_t>(Topic::loaded_code), std::hash<std::string_view>{}(text)},
          std::move(payload)};
}

}  // namespace

void CodeRegistry::add(std::span<const CodeFile> files) {
  std::vector<CodeFile> batch;
  for (const CodeFile& file : files) {
    if (insert(file)) batch.push_back(file);
    if (batch.size() == files_per_announcement) {
      node_.announce(announcement_of(std::exchange(batch, {})));
    }
  }
  if (!batch.empty()) node_.announce(announcement_of(batch));
}

void CodeRegistry::on_announced(const protocol::Announcement& announcement) {
  const auto files = wire::decode<std::vector<CodeFile>>(announcement.payload);
  if (!files) return;
  for (const CodeFile& file : *files) insert(file);
}

bool CodeRegistry::insert(const CodeFile& file) {
  // A path in /proc, such as that of a pinned file, means nothing to any other process.
  if (file.path.starts_with("/proc/") || generated_paths_.contains(file.path)) return false;
  if (file.kind == CodeFile::Kind::generated) {
    // Generated files have a limit of their own, so that they cannot crowd out the others.
    if (generated_paths_.size() >= files_max) return false;
    generated_paths_.insert(file.path);
    std::erase_if(installed_, [&](const Build& build) { return build.path == file.path; });
  } else if (installed_.size() >= files_max ||
             !installed_.insert({file.name(), file.build_id, file.path}).second) {
    return false;
  }
  on_added_(file);
  return true;
}

const CodeFile* CodeRegistry::find_mismatch(std::span<const CodeFile> files,
                                            bool may_replace) const {
  const auto is_missing = [&](const Build& build) {
    return std::ranges::find(files, build.build_id, &CodeFile::build_id) == files.end();
  };
  for (const CodeFile& file : files) {
    const auto is_this = [&](const Build& build) { return build.build_id == file.build_id; };
    if (generated_paths_.contains(file.path) || std::ranges::any_of(installed_, is_this)) continue;
    // A compiler's cache has many files of one name, so a generated file displaces only its path.
    const bool is_known_by_path = file.kind == CodeFile::Kind::generated ||
                                  (file.kind == CodeFile::Kind::plugin && !may_replace);
    const auto namesakes = std::ranges::equal_range(installed_, file.name(), {}, &Build::name);
    for (const Build& build : namesakes) {
      const bool competes = !is_known_by_path || file.path == build.path;
      if (competes && is_missing(build)) return &file;
    }
  }
  return nullptr;
}

}  // namespace tocsin::agent
