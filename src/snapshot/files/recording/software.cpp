#include "snapshot/files/recording/software.hpp"

#include "base/build_id.hpp"
#include "snapshot/files/recording/staged_view.hpp"
#include "snapshot/image/exempt_paths.hpp"

namespace tocsin::snapshot::files {

// A site updates the system's files on all of its hosts, as between two runs.
UsedSoftware Software::describe(const std::string& path, const StagedEntry& here, int file) {
  constexpr std::uint64_t bytes_read_max = 64 << 20;  // The program waits for each checksum.
  const bool is_systems = image::is_system_file(here.path);
  UsedSoftware used{.path = path, .as_of_ns = is_systems ? time_of_day_ns() : INT64_MAX};
  if (is_systems || bytes_read_ + here.size > bytes_read_max)
    used.build_id = build_id_of_file(file);
  if (!used.build_id.empty()) return used;
  used.checksum = checksum_of_code(file);
  bytes_read_ += here.size;
  return used;
}

void Software::before_use(const std::string& file, const std::function<std::string()>& as_given,
                          NodeId node, std::uint64_t version) {
  if (const std::string source = source_of_bytecode(file); !source.empty())
    return before_use(
        source, [&] { return source_of_bytecode(as_given()); }, node, version);
  if (!residents_.disks().is_local(file) || exemptions_.covers_software(file)) return;
  const std::optional<StagedEntry> here = describe_staged(file);
  if (!here || !may_be_software(*here) || owned_.has_owner(file)) return;
  const std::string given = as_given();
  const std::string path = given.starts_with('/') && !is_kernel_interface(given) ? given : file;
  const auto known = entries_[node].find(path);
  Entry entry = known != entries_[node].end() ? known->second : Entry();
  if (entry.came_ns != here->came_ns) {
    const Descriptor opened = open_to_read(file);
    if (!opened || !(exemptions_.covers(file) || is_elf_file(opened.get()))) return;
    const auto& [old_path, checksum, build_id, as_of_ns] = entry.used;
    if (!old_path.empty() && entry.came_ns == 0 && residents_.is_guest(node, file) &&
        staged_.is_leftover(*here, as_of_ns) &&
        (checksum != 0 ? checksum_of_code(opened.get()) != checksum
                       : build_id_of_file(opened.get()) != build_id))
      refuse_missing({path});
    entry = {describe(path, *here, opened.get()), here->came_ns};
  }
  if (!std::exchange(entry.is_logged, true)) log_.append(node, version, entry.used);
  entries_[node][path] = std::move(entry);
}

void Software::adopt(std::span<const ReadLog::Note> notes, NodeId node) {
  for (const ReadLog::Note& note : notes) {
    if (const auto* used = std::get_if<UsedSoftware>(&note.subject))
      entries_[node][used->path] = {*used};
  }
}

void Software::save(NodeRecord& record) {
  for (const auto& [path, entry] : entries_[record.node]) record.software.push_back(entry.used);
}

void Software::restore(const NodeRecord& record) {
  for (auto& [path, entry] : entries_[record.node]) entry.is_logged = false;
  for (const UsedSoftware& used : record.software)
    entries_[record.node].try_emplace(used.path, used);
}

}  // namespace tocsin::snapshot::files
