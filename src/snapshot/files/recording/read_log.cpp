#include "snapshot/files/recording/read_log.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

// Precedes each note. Only the job that wrote a log reads it, so it needs no format number.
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

}  // namespace

std::string ReadLog::folder_of(NodeId node) const {
  return home_.path("reads." + writer_name(job_, node));
}

std::map<std::uint64_t, std::string> ReadLog::files_of(NodeId node) const {
  std::map<std::uint64_t, std::string> files;
  for (const std::string& name : list_folder(folder_of(node)))
    files[std::strtoull(name.c_str(), nullptr, 10)] = join(folder_of(node), name);
  return files;
}

void ReadLog::append(NodeId node, std::uint64_t version, Subject subject, bool is_own) {
  Descriptor& file = files_[node];
  if (!file) {
    ::mkdir(folder_of(node).c_str(), S_IRWXU);
    const std::string path = join(folder_of(node), std::to_string(version));
    file = Descriptor(
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  }
  Bytes frame(sizeof(Header));
  wire::Writer(frame).put(Note{host_, std::move(subject), is_own});
  const ByteView body = ByteView(frame).subspan(sizeof(Header));
  const Header header{body.size(), checksum(body)};
  std::memcpy(frame.data(), &header, sizeof header);
  if (::write(file.get(), frame.data(), frame.size()) > 0 && home_.is_networked())
    ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

std::vector<ReadLog::Note> ReadLog::read_foreign(NodeId node, std::uint64_t version) const {
  std::vector<Note> notes;
  for (const auto& [number, path] : files_of(node)) {
    const std::optional<Status> status = number >= version ? status_of(path) : std::nullopt;
    if (!status) continue;
    const Bytes log = read_at(open_file(path, O_RDONLY).get(), 0, status->stamp.size, path);
    ByteView rest(log);
    while (std::optional<Note> note = take_note(rest)) {
      if (note->host != host_) notes.push_back(std::move(*note));
    }
  }
  return notes;
}

void ReadLog::remove_before(NodeId node, std::uint64_t version) const {
  for (const auto& [number, path] : files_of(node)) {
    if (number < version) ::unlink(path.c_str());
  }
}

void ReadLog::remove_after(NodeId node, std::uint64_t version) const {
  for (const auto& [number, path] : files_of(node)) {
    if (number >= version) ::unlink(path.c_str());
  }
}

}  // namespace tocsin::snapshot::files
