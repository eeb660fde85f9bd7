#include "snapshot/files/recording/scratch_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "snapshot/files/journal/names.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t files_max = 8192;

}  // namespace

void ScratchFiles::before(const change::Change& change, const FindOrigin& find_origin) {
  if (const auto* open = std::get_if<change::Open>(&change)) return before_open(*open, find_origin);
  if (files_.empty()) return;
  if (const auto* gone = std::get_if<change::Remove>(&change))
    before_removal(gone->path, find_origin);
  if (const auto* move = std::get_if<change::Rename>(&change)) {
    before_removal(move->path, find_origin);
    files_.erase(move->to);  // That is how caches are filled, and there any edition will do.
  }
  if (const auto* lock = std::get_if<change::Lock>(&change)) {
    const auto file = files_.find(read_link(lock->file).value_or(""));
    if (file != files_.end()) file->second.is_locked = true;
  }
}

void ScratchFiles::on_rollback(std::uint64_t version) {
  std::erase_if(files_, [version](const auto& entry) {
    return !entry.second.taken.empty() && entry.second.version >= version;
  });
  version_ = version;
}

void ScratchFiles::before_open(const change::Open& open, const FindOrigin& find_origin) {
  const std::string& path = open.file;
  const int access = open.flags & O_ACCMODE;
  if ((open.flags & (O_PATH | O_DIRECTORY | O_APPEND)) != 0) return;
  const auto known = files_.find(path);
  if (access == O_RDONLY && (known == files_.end() || known->second.taken.empty())) return;
  // Hidden files are the caches and settings of libraries.
  if (journals_.is_ignored(path) || path.find("/.") != path.npos) return;
  const bool is_exclusive = (open.flags & O_EXCL) != 0;
  if (is_exclusive && known != files_.end() && cached_status_of(path)) return;
  const std::string origin = find_origin();
  if (origin.empty()) return;
  if (known == files_.end() && files_.size() >= files_max) files_.clear();

  File& file = files_[path];
  const auto left = file.taken.find(origin);
  const bool may_read = access != O_WRONLY && (open.flags & O_TRUNC) == 0 && !is_exclusive;
  if (may_read && left != file.taken.end() && !file.is_locked &&
      left->second != fingerprint_of(path)) {
    throw Error(
        fmt::format("it is opening {} again, but a rank that had another host's disk has taken "
                    "that name since the two came to share one",
                    path));
  }
  if (access != O_RDONLY) take(path, file, origin);
}

void ScratchFiles::before_removal(const std::string& path, const FindOrigin& find_origin) {
  const auto known = files_.find(path);
  const std::string origin = known == files_.end() ? "" : find_origin();
  if (origin.empty()) return;
  take(path, known->second, origin);
  if (known->second.taken.empty()) files_.erase(known);
}

void ScratchFiles::take(const std::string& path, File& file, const std::string& origin) {
  file.version = version_;
  file.taken.erase(origin);
  const std::string last = std::exchange(file.author, origin);
  if (last.empty() || last == origin) return;
  const std::optional<Status> status = cached_status_of(path);
  if (status && status->is_regular() && is_own_disk(status->id.device))
    file.taken[last] = fingerprint_of(path);
}

// A disk that is local here may be a file server's to the others.
bool ScratchFiles::is_own_disk(std::uint64_t device) const {
  bool has_journal = false;
  for (const Journal& journal : journals_.opened() | std::views::values) {
    if (journal.is_networked() ||
        cached_status_of(journal.path()).value_or(Status{}).id.device != device)
      continue;
    const auto shares_it = [&](const std::string& writer) {
      return writer != journal.writer() && writer.starts_with(job_name(job_)) &&
             Journal::is_signed_by(journal.path(), writer);
    };
    if (std::ranges::any_of(journal.writers(), shares_it)) return false;
    has_journal = true;
  }
  return has_journal;
}

ScratchFiles::Fingerprint ScratchFiles::fingerprint_of(const std::string& path) {
  const std::optional<Status> status = cached_status_of(path);
  if (!status || !status->is_regular()) return std::nullopt;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const std::uint64_t size = status->stamp.size;
  return std::pair(size, image::checksum_of_pieces(file.get(), size).value_or(0));
}

}  // namespace tocsin::snapshot::files
