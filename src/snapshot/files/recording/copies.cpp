#include "snapshot/files/recording/copies.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/checksum.hpp"

namespace tocsin::snapshot::files {
namespace {

bool has_bytes(const Status& status) { return status.is_regular() && status.stamp.size > 0; }

std::string name_in(const std::string& path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

std::optional<std::uint64_t> fingerprint_of(const std::string& path, const Status& status) {
  if (!has_bytes(status)) {
    const std::string traits = fmt::format(
        "{} {} {}", name_in(path), status.attributes.mode & S_IFMT, status.stamp.modified_ns);
    return checksum(std::as_bytes(std::span(traits)));
  }
  const Descriptor file(open_undelegated(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  RunningChecksum sum;
  for (Bytes block(256 << 10);;) {
    const ssize_t size = ::read(file.get(), block.data(), block.size());
    if (size <= 0) return size == 0 ? std::optional(sum.finish()) : std::nullopt;
    sum.add(ByteView(block).first(size));
  }
}

void Copies::on_change(const std::string& path) {
  paths_.insert(path);
  changed_.insert(path);
}

void Copies::on_folder_renamed(const std::string& from, const std::string& to) {
  const std::vector<std::string> moved(paths_.lower_bound(from + '/'),
                                       paths_.lower_bound(from + static_cast<char>('/' + 1)));
  for (const std::string& path : moved) {
    if (status_of(path)) on_change(to + path.substr(from.size()));
  }
}

Copies::Outline Copies::outline_of(const std::string& path, const Status& status) {
  return has_bytes(status) ? Outline(status.stamp.size) : name_in(path);
}

void Copies::sort_changed(const std::function<bool(FileId)>& is_being_written) {
  std::erase_if(changed_, [&](const std::string& path) {
    const Descriptor entry(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    const std::optional<Status> status = cached_status_of(entry.get());
    if (status) by_outline_[outline_of(path, *status)].insert(path);
    return !status || !is_being_written(status->id);
  });
}

std::optional<Copies::Copy> Copies::find(const std::string& source, const Status& status,
                                         const std::function<bool(FileId)>& is_being_written) {
  sort_changed(is_being_written);
  const Outline outline = outline_of(source, status);
  const auto wanted = by_outline_.contains(outline) ? fingerprint_of(source, status) : std::nullopt;
  return wanted ? find_sorted(outline, *wanted) : std::nullopt;
}

std::optional<Copies::Copy> Copies::find(std::uint64_t size, std::uint64_t fingerprint) {
  sort_changed([](FileId) { return false; });
  return find_sorted(size, fingerprint);
}

std::optional<Copies::Copy> Copies::find_sorted(const Outline& outline, std::uint64_t wanted) {
  for (const std::string& path : std::exchange(by_outline_[outline], {})) {
    if (const auto entry = read(path, outline)) by_fingerprint_[entry->fingerprint].insert(path);
  }
  std::set<std::string>& alike = by_fingerprint_[wanted];
  for (auto path = alike.begin(); path != alike.end(); path = alike.erase(path)) {
    if (auto entry = read(*path, outline); entry && entry->fingerprint == wanted) return entry;
  }
  return std::nullopt;
}

std::optional<Copies::Copy> Copies::read(const std::string& path, const Outline& outline) {
  const std::optional<Status> status = status_of(path);
  if (!status || outline_of(path, *status) != outline) return std::nullopt;
  std::optional<std::uint64_t>& known = fingerprints_[{path, status->stamp, status->changed_ns}];
  if (!known) known = fingerprint_of(path, *status);
  return known ? std::optional(Copy{path, status->id, *known}) : std::nullopt;
}

}  // namespace tocsin::snapshot::files
