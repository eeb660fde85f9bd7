#include "agent/code/code_registry.hpp"

#include <algorithm>
#include <filesystem>
#include <utility>

#include "agent/topics.hpp"
#include "base/checksum.hpp"

namespace tocsin::agent {
namespace {

using board::CodeFile;
using Kind = CodeFile::Kind;

constexpr std::size_t files_per_announcement = 16;

// Nodes that loaded the same files make identical announcements, which cost only one flood.
protocol::Announcement announcement_of(const board::CodeLoaded& batch) {
  Bytes payload = wire::encode(batch);
  return {{static_cast<std::uint8_t>(Topic::loaded_code), checksum(payload)}, std::move(payload)};
}

std::string normal_path_of(const CodeFile& file) {
  return std::filesystem::path(file.path).lexically_normal();
}

// The C library loads such modules as it needs them, to convert text or to look up a user.
bool is_module_of_c_library(const CodeFile& file) {
  const std::filesystem::path path = file.path;
  const std::string name = path.filename();
  return path.parent_path().filename() == "gconv" || name.starts_with("libnss_") ||
         name.starts_with("libgcc_s.") || name.starts_with("libidn2.");
}

}  // namespace

void CodeRegistry::Record::insert(const CodeFile& file) {
  files.insert(&file);
  builds.insert(file);
  if (file.kind == Kind::generated) generated_paths.insert(file.path);
}

std::pair<const CodeFile*, bool> CodeRegistry::insert(CodeFile file) {
  const bool is_recent = std::exchange(file.is_recent, false);
  file.has_new_link = false;
  file.changed_length = 0;
  if (const auto known = files_.find(file); known != files_.end()) return {&*known, false};
  // A path in /proc, such as that of a pinned file, means nothing to any other process.
  if (file.path.starts_with("/proc/")) return {};
  if (file.kind == Kind::generated) {
    if (generated_count_ == generated_max) return {};
    ++generated_count_;
    generated_.insert(file);
  }
  const CodeFile& kept = *files_.insert(std::move(file)).first;
  if (!of_job_.generated_paths.contains(kept.path)) on_added_(kept);
  of_job_.insert(kept);
  libraries_.on_loaded(kept);
  if (is_recent) recent_.insert(&kept);
  by_path_.emplace(normal_path_of(kept), &kept);
  return {&kept, true};
}

void CodeRegistry::on_announced(const protocol::Announcement& announcement) {
  if (topic_of(announcement) == Topic::rank_programs) return programs_.on_announced(announcement);
  if (topic_of(announcement) == Topic::rank_builds) return libraries_.on_announced(announcement);
  const auto batch = wire::decode<board::CodeLoaded>(announcement.payload);
  if (!batch) return;
  search_paths_.insert(batch->search_paths);
  for (const CodeFile& file : batch->files) {
    insert(file);
    const bool is_original = batch->search_paths != 0;
    if (is_original && file.kind == Kind::executable) programs_.on_first_executable(file);
  }
}

void CodeRegistry::add(std::optional<std::uint32_t> rank, const board::CodeLoaded& loaded,
                       std::uint64_t search_paths) {
  board::CodeLoaded batch{.search_paths = search_paths};
  for (const CodeFile& file : loaded.files) {
    const auto [kept, is_new] = insert(file);
    if (rank && kept != nullptr) {
      of_ranks_[*rank].insert(*kept);
      libraries_.on_loaded_by(*rank, *kept);
    }
    if (rank && file.kind == Kind::executable) programs_.on_started(*rank, file);
    if (is_new) batch.files.emplace_back(*kept).is_recent = file.is_recent;
    if (batch.files.size() < files_per_announcement) continue;
    node_.announce(announcement_of(batch));
    batch.files.clear();
  }
  if (!batch.files.empty()) node_.announce(announcement_of(batch));
}

void CodeRegistry::add_original(std::optional<std::uint32_t> rank,
                                const board::CodeLoaded& loaded) {
  search_paths_.insert(loaded.search_paths);
  add(rank, loaded, loaded.search_paths);
  for (const CodeFile& file : loaded.files) {
    if (file.kind == Kind::executable) programs_.on_first_executable(file);
  }
}

const CodeFile* CodeRegistry::add_later(std::optional<std::uint32_t> rank, Role role,
                                        const board::CodeLoaded& loaded, BuildSet& of_process) {
  if (rank && !of_ranks_.contains(*rank)) of_ranks_[*rank] = assumed_record(*rank);
  const Record& record = rank ? of_ranks_[*rank] : of_job_;
  for (const CodeFile& file : loaded.files) {
    if (file.kind != Kind::generated || of_job_.builds.contains(file)) of_process.insert(file);
  }
  const bool has_other_search_paths = !search_paths_.contains(loaded.search_paths);
  for (const CodeFile& file : loaded.files) {
    if (record.builds.contains(file)) continue;
    // A build that no rank has had must not displace that of any.
    const Record& at_path = of_job_.builds.contains(file) ? record : of_job_;
    if (displaces_at_its_path(file, at_path, of_process) ||
        displaces_from_elsewhere(file, record, of_process, role, has_other_search_paths)) {
      return &file;
    }
  }
  add(rank, loaded, 0);
  return nullptr;
}

CodeRegistry::Record CodeRegistry::assumed_record(std::uint32_t rank) const {
  const std::optional<RankPrograms::Key> program = programs_.of(rank);
  Record record;
  if (program == RankPrograms::not_started) return record;
  for (const CodeFile* file : of_job_.files) {
    if (file->kind != Kind::executable ? libraries_.may_have_had(rank, *file)
                                       : !program || RankPrograms::key_of(*file) == *program)
      record.insert(*file);
  }
  return record;
}

bool CodeRegistry::may_be_generated_again(const CodeFile& file, const Record& record) const {
  return generated_.contains(file) || record.generated_paths.contains(file.path);
}

bool CodeRegistry::displaces_at_its_path(const CodeFile& file, const Record& record,
                                         const BuildSet& of_process) const {
  const bool is_generated = file.kind == Kind::generated || generated_.contains(file);
  const auto [first, last] = by_path_.equal_range(normal_path_of(file));
  return std::any_of(first, last, [&](const auto& entry) {
    const CodeFile& old = *entry.second;
    return record.files.contains(&old) && !of_process.contains(old) &&
           !(is_generated && may_be_generated_again(old, record));
  });
}

bool CodeRegistry::displaces_from_elsewhere(const CodeFile& file, const Record& record,
                                            const BuildSet& of_process, Role role,
                                            bool has_other_search_paths) const {
  if (file.kind == Kind::generated || generated_.contains(file)) return false;
  return std::ranges::any_of(record.files, [&](const CodeFile* old) {
    const bool is_new_way = file.is_recent || has_other_search_paths;
    const bool may_have_any_name = role == Role::replacement ? is_new_way : file.has_new_link;
    const bool has_way_changed = removed_.contains(old->path) ||
                                 (name_of_library(*old) == name_of_library(file) &&
                                  (is_new_way || !folder_changes_.prove_unmoved(file, *old))) ||
                                 (may_have_any_name && !is_module_of_c_library(*old));
    const bool may_stand_in =
        role == Role::replacement || (role == Role::repeated_worker && !recent_.contains(old));
    const bool could_be_found_for_it =
        (file.is_linked && old->is_linked) || (may_stand_in && has_way_changed);
    return could_be_found_for_it && !of_process.contains(*old) &&
           !may_be_generated_again(*old, record);
  });
}

}  // namespace tocsin::agent
