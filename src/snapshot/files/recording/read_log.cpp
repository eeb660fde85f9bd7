#include "snapshot/files/recording/read_log.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <ranges>

#include "base/checksum.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view folder_prefix = "reads.";
constexpr const char* taken_suffix = ".taken";

// Precedes each note. One that has another release's format ends the log.
struct Header {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

// Takes the first note off `rest`. Empty at the log's end, or where a crash has torn it.
std::optional<ReadLog::Note> take_note(ByteView& rest) {
  Header header;
  if (rest.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, rest.data(), sizeof header);
  if (header.size > rest.size() - sizeof header) return std::nullopt;
  const ByteView body = rest.subspan(sizeof header, header.size);
  rest = rest.subspan(sizeof header + header.size);
  return checksum(body) == header.checksum ? wire::decode<ReadLog::Note>(body) : std::nullopt;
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

void read_notes(const std::string& path, std::vector<ReadLog::Note>& notes) {
  const std::optional<Status> status = status_of(path);
  if (!status) return;
  const Bytes log = read_at(open_file(path, O_RDONLY).get(), 0, status->stamp.size, path);
  ByteView rest(log);
  while (std::optional<ReadLog::Note> note = take_note(rest)) {
    if (const auto* listed = std::get_if<ReadLog::Names>(&note->subject)) {
      ReadLog::Seen paths;
      for_each_name(*listed, [&](auto name) { paths.emplace_back(listed->folder).append(name); });
      note->subject = std::move(paths);
    }
    notes.push_back(std::move(*note));
  }
}

std::uint64_t hash_of(std::string_view text) { return checksum(std::as_bytes(std::span(text))); }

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

void ReadLog::append(NodeId node, std::uint64_t version, Subject subject, bool is_own,
                     bool is_older) {
  Descriptor& file = files_[node];
  if (!file) {
    ::mkdir(folder_of(node).c_str(), S_IRWXU);
    const std::string path = join(folder_of(node), std::to_string(version));
    file = Descriptor(
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  }
  const bool is_urgent = home_.is_networked() && !std::holds_alternative<Names>(subject);
  Bytes frame(sizeof(Header));
  wire::Writer(frame).put(Note{host_, std::move(subject), is_own, is_older});
  const ByteView body = ByteView(frame).subspan(sizeof(Header));
  const Header header{body.size(), checksum(body)};
  std::memcpy(frame.data(), &header, sizeof header);
  if (::write(file.get(), frame.data(), frame.size()) > 0) lags_ = home_.is_synchronous();
  if (is_urgent) write_back();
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
  const std::size_t mask = slots_.size() - 1;
  std::size_t index = hash & mask;
  while (slots_[index] != 0 && slots_[index] != hash) index = (index + 1) & mask;
  if (std::exchange(slots_[index], hash) == hash) return false;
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
    if (!fresh.names.empty()) append(node, version, std::move(fresh));
  }
}

void ReadLog::write_back() {
  if (!std::exchange(lags_, false)) return;
  for (const Descriptor& file : files_ | std::views::values)
    ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

void ReadLog::close() {
  flush();
  write_back();
  files_.clear();
  seen_ = {};
}

// If the job ends before its undo, a resume still needs them.
std::vector<ReadLog::Note> ReadLog::take(NodeId node, std::uint64_t version) const {
  std::vector<Note> notes;
  for (const auto& [number, path] : logs_in(folder_of(node))) {
    if (number < version || path.ends_with(taken_suffix)) continue;
    read_notes(path, notes);
    if (!durable_ || ::rename(path.c_str(), (path + taken_suffix).c_str()) != 0)
      ::unlink(path.c_str());
  }
  return notes;
}

std::vector<ReadLog::Note> ReadLog::read_earlier(NodeId node, std::uint64_t version) const {
  std::vector<Note> notes;
  for (const std::string& folder : earlier_folders_of(node)) {
    for (const auto& [number, path] : logs_in(folder)) {
      if (number >= version) read_notes(path, notes);
    }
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

void ReadLog::remove_after(NodeId node, std::uint64_t version) const {
  if (durable_) remove_if(node, [&](std::uint64_t number) { return number >= version; });
}

}  // namespace tocsin::snapshot::files
