#include "snapshot/files/recording/read_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <ranges>

#include "base/checksum.hpp"
#include "snapshot/files/journal/moved_folders.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view folder_prefix = "reads.";
constexpr std::string_view taken_infix = ".taken";

// Precedes each note.
struct Header {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

// Takes the first note off `rest`. Empty if a crash or a file server has torn it. A whole note may
// follow at any byte then, so only one is taken.
std::optional<ReadLog::Note> take_note(ByteView& rest) {
  Header header;
  std::memcpy(&header, rest.data(), sizeof header);
  const ByteView tail = rest.subspan(sizeof header);
  const bool is_whole =
      header.size <= tail.size() && checksum(tail.first(header.size)) == header.checksum;
  rest = is_whole ? tail.subspan(header.size) : rest.subspan(1);
  return is_whole ? wire::decode<ReadLog::Note>(tail.first(header.size)) : std::nullopt;
}

// The paths of the logs in `folder`, by version.
std::multimap<std::uint64_t, std::string> logs_in(const std::string& folder) {
  std::multimap<std::uint64_t, std::string> logs;
  for (const std::string& name : list_folder(folder))
    logs.emplace(std::strtoull(name.c_str(), nullptr, 10), join(folder, name));
  return logs;
}

void for_each_name(const ReadLog::Names& listed, const auto& visit) {
  const std::string_view names = listed.names;
  for (std::size_t at = 0, end = 0; (end = names.find('/', at)) != names.npos; at = end + 1)
    visit(names.substr(at, end - at));
}

Bytes contents_of(const std::string& path) {
  const std::optional<Status> status = look_up(path);
  return status ? read_at(open_file(path, O_RDONLY).get(), 0, status->stamp.size, path) : Bytes();
}

void add_notes(ByteView log, std::uint64_t version, std::vector<ReadLog::Note>& notes) {
  while (log.size() >= sizeof(Header)) {
    std::optional<ReadLog::Note> note = take_note(log);
    if (!note) continue;
    note->version = version;
    if (const auto* listed = std::get_if<ReadLog::Names>(&note->subject)) {
      ReadLog::Seen paths;
      for_each_name(*listed, [&](auto name) { paths.emplace_back(listed->folder).append(name); });
      note->subject = std::move(paths);
    }
    notes.push_back(std::move(*note));
  }
}

std::uint64_t hash_of(std::string_view text) { return checksum(std::as_bytes(std::span(text))); }

std::uint64_t hash_of(NodeId node, std::string_view path) {
  const std::size_t name = path.rfind('/') + 1;
  return hash_of(path.substr(0, name)) + index_of(node) + hash_of(path.substr(name));
}

}  // namespace

ReadLog::ReadLog(const Journal& home, const Settings& settings)
    : home_(home), job_(settings.job), host_(settings.host), durable_(settings.durable) {
  if (!durable_) return;
  earlier_names_ = list_folder(home.path());
  std::erase_if(earlier_names_, [this](const std::string& name) {
    return !name.starts_with(folder_prefix) || name.find(job_name(job_)) != std::string::npos;
  });
}

std::string ReadLog::folder_of(NodeId node) const {
  return home_.path(std::string(folder_prefix) + writer_name(job_, node));
}

std::vector<std::string> ReadLog::earlier_folders_of(NodeId node) const {
  std::vector<std::string> folders;
  for (const std::string& name : earlier_names_) {
    if (name.ends_with('-' + std::to_string(index_of(node)))) folders.push_back(home_.path(name));
  }
  return folders;
}

bool ReadLog::write(const Key& key, File& file) {
  if (!file.descriptor) {
    if (::mkdir(folder_of(key.first).c_str(), S_IRWXU) != 0 && errno != EEXIST) return false;
    const std::string path = join(folder_of(key.first), std::to_string(key.second));
    std::ignore = status_of(path);  // Another host may have taken the one that this has cached.
    file.descriptor.reset(
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  }
  while (file.descriptor && !file.unwritten.empty()) {
    const ssize_t count =
        ::write(file.descriptor.get(), file.unwritten.data(), file.unwritten.size());
    if (count <= 0) break;
    file.unwritten.erase(file.unwritten.begin(), file.unwritten.begin() + count);
    lags_ = home_.is_synchronous();
  }
  if (file.unwritten.empty()) return true;
  const int error = errno;
  file.descriptor.reset();  // A stale handle stays so.
  errno = error;
  return false;
}

void ReadLog::append(NodeId node, std::uint64_t version, Subject subject, bool is_own,
                     bool is_older) {
  if (const auto* input = std::get_if<Input>(&subject)) opened_.insert(hash_of(node, input->path));
  if (const auto* alias = std::get_if<Alias>(&subject)) opened_.insert(hash_of(node, alias->path));
  const bool is_urgent = home_.is_networked() && !std::holds_alternative<Names>(subject);
  const Bytes body = wire::encode(Note{host_, std::move(subject), is_own, is_older});
  const Header header{body.size(), checksum(body)};
  File& file = files_[{node, version}];
  std::ranges::copy(std::as_bytes(std::span(&header, 1)), std::back_inserter(file.unwritten));
  std::ranges::copy(body, std::back_inserter(file.unwritten));
  write({node, version}, file);
  if (is_urgent) write_back();
}

// After any other error this host still has its notes, and tries again at its next change.
void ReadLog::complete() {
  flush();
  for (auto& entry : files_) {
    if (entry.second.unwritten.empty()) continue;
    const std::string folder = folder_of(entry.first.first);
    with_room(folder, [&] {
      if (!write(entry.first, entry.second) && (errno == ENOSPC || errno == EDQUOT))
        throw_system_error("write " + shown(folder));
    });
  }
  write_back();
}

bool ReadLog::has_noted(NodeId node, const std::string& path) {
  flush();
  return seen_.contains(hash_of(node, path)) || opened_.contains(hash_of(node, path));
}

std::size_t ReadLog::Hashes::slot_of(std::uint64_t hash) const {
  const std::size_t mask = slots_.size() - 1;
  std::size_t index = hash & mask;
  while (slots_[index] != 0 && slots_[index] != hash) index = (index + 1) & mask;
  return index;
}

bool ReadLog::Hashes::contains(std::uint64_t hash) const {
  return count_ > 0 && slots_[slot_of(hash)] == hash;
}

bool ReadLog::Hashes::insert(std::uint64_t hash) {
  constexpr std::size_t slots_min = 1024;
  if (2 * count_ >= slots_.size()) {
    count_ = 0;
    const std::size_t size = std::max(slots_min, 4 * slots_.size());
    for (const std::uint64_t old : std::exchange(slots_, std::vector<std::uint64_t>(size))) {
      if (old != 0) insert(old);
    }
  }
  if (std::exchange(slots_[slot_of(hash)], hash) == hash) return false;
  ++count_;
  return true;
}

void ReadLog::note_seen(NodeId node, std::uint64_t version, const std::string& path) {
  const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  const std::string_view folder(path.data(), name.data());
  if (unflushed_.empty() || unflushed_.back().node != node ||
      unflushed_.back().version != version || unflushed_.back().all.folder != folder)
    unflushed_.push_back({node, version, {std::string(folder)}});
  unflushed_.back().all.names.append(name).push_back('/');
}

// Each look-up misses the processor's cache, so a listing that repeats gets one for all its names.
void ReadLog::flush() {
  for (const auto& [node, version, all] : std::exchange(unflushed_, {})) {
    const std::uint64_t seed = hash_of(all.folder) + index_of(node);
    if (is_kernel_interface(all.folder) || is_in_python(all.folder) ||
        !seen_.insert(seed + hash_of(all.names)))
      continue;
    Names fresh{all.folder};
    for_each_name(all, [&](std::string_view name) {
      if (seen_.insert(seed + hash_of(name))) fresh.names.append(name).push_back('/');
    });
    if (fresh.names.empty()) continue;
    append(node, version, fresh);
    // The job may remove or repoint a link on the way.
    fresh.folder = join(resolve_path(all.folder), "");
    if (fresh.folder == all.folder) continue;
    for_each_name(
        fresh, [&](auto name) { opened_.insert(hash_of(node, fresh.folder + std::string(name))); });
    append(node, version, fresh);
  }
}

void ReadLog::write_back() {
  if (!std::exchange(lags_, false)) return;
  for (const File& file : files_ | std::views::values)
    ::sync_file_range(file.descriptor.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

void ReadLog::close() {
  flush();
  write_back();
  for (File& file : files_ | std::views::values) file.descriptor.reset();
  std::erase_if(files_, [](const auto& entry) { return entry.second.unwritten.empty(); });
  seen_ = opened_ = {};
}

std::vector<ReadLog::Note> ReadLog::read(NodeId node, std::uint64_t version) const {
  std::map<std::uint64_t, Bytes> logs;
  for (const auto& [number, path] : logs_in(folder_of(node))) {
    if (number >= version && path.find(taken_infix, path.rfind('/')) == path.npos)
      logs[number] = contents_of(path);
  }
  for (const auto& [key, file] : files_) {
    if (key.first == node && key.second >= version)
      std::ranges::copy(file.unwritten, std::back_inserter(logs[key.second]));
  }
  std::vector<Note> notes;
  for (const auto& [number, log] : logs) add_notes(log, number, notes);
  return notes;
}

// If the job ends before its undo, a resume still needs them.
std::vector<ReadLog::Note> ReadLog::take(NodeId node, std::uint64_t version) {
  std::vector<Note> notes = read(node, version);
  const std::multimap<std::uint64_t, std::string> logs = logs_in(folder_of(node));
  for (const auto& [number, path] : logs) {
    if (number < version || path.find(taken_infix, path.rfind('/')) != path.npos) continue;
    const std::string taken = fmt::format("{}{}{}", path, taken_infix, logs.size());
    if (!durable_ || ::rename(path.c_str(), taken.c_str()) != 0) ::unlink(path.c_str());
  }
  files_.erase(files_.lower_bound({node, version}), files_.upper_bound({node, UINT64_MAX}));
  return notes;
}

std::vector<ReadLog::Note> ReadLog::read_earlier(NodeId node, std::uint64_t version) const {
  std::vector<Note> notes;
  for (const std::string& folder : earlier_folders_of(node)) {
    for (const auto& [number, path] : logs_in(folder)) {
      if (number >= version) add_notes(contents_of(path), number, notes);
    }
  }
  for (Note& note : notes) {
    if (auto* input = std::get_if<Input>(&note.subject)) moved_folders().follow_file(input->path);
    if (auto* alias = std::get_if<Alias>(&note.subject)) moved_folders().follow(alias->input);
  }
  return notes;
}

void ReadLog::remove_if(NodeId node, const std::function<bool(std::uint64_t)>& is_obsolete) const {
  const auto remove_in = [&](const std::string& folder) {
    for (const auto& [number, path] : logs_in(folder)) {
      if (is_obsolete(number)) ::unlink(path.c_str());
    }
  };
  remove_in(folder_of(node));
  for (const std::string& folder : earlier_folders_of(node)) {
    remove_in(folder);
    ::rmdir(folder.c_str());
  }
}

void ReadLog::remove_before(NodeId node, std::uint64_t version) const {
  remove_if(node, [&](std::uint64_t number) { return number < version; });
}

void ReadLog::remove_after(NodeId node, std::uint64_t version) {
  files_.erase(files_.lower_bound({node, version}), files_.upper_bound({node, UINT64_MAX}));
  remove_if(node, [&](std::uint64_t number) { return number >= version; });
}

}  // namespace tocsin::snapshot::files
