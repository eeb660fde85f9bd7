#include "snapshot/image/inspection.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/error.hpp"
#include "snapshot/image/mapped_files.hpp"

namespace tocsin::image {
namespace {

bool may_be_undone(const std::string& path) {
  // The job may have closed a folder on the way.
  if (::access(path.c_str(), F_OK) != 0 && errno != ENOENT) return true;
  ChangeQuery query;
  if (path.size() >= query.path.size()) return true;
  path.copy(query.path.data(), path.size());
  std::ignore = ::write(ChangeQuery::address, &query, sizeof query);
  return query.may_be_undone;
}

void check_unless_undone(const std::string& path, const auto& check) {
  try {
    check();
  } catch (const Error&) {
    if (!may_be_undone(path)) throw;
  }
}

// A rollback does not ask this: the process would have seen an edit of that time without a fault.
// But nobody means an edit between two runs for a reader that is half way through the file.
void check_not_overwritten(const OpenFile& saved, const std::string& path, int file) {
  if (is_system_file(path) || is_ignored(path) || !saved.edition.is_overwritten_in(file)) return;
  throw Error(
      fmt::format("somebody else has overwritten {}, which it was reading; put the old contents "
                  "back{}, or name it with --protect-ignore to read on in the new",
                  path, saved.edition.needs_its_time ? " with their time, as by `cp -p`" : ""));
}

void check_open_file(const OpenFile& file, const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) throw_system_error(fmt::format("open {} again", path));
  if (!S_ISREG(status.st_mode)) return;
  const Descriptor opened(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!opened) return;
  check_for_namesake(file.sample, path, opened.get());
  check_edition(file, path, opened.get());
  check_not_overwritten(file, path, opened.get());
}

// One that is inherited may be the new job's to give.
bool is_opened_again(const OpenFile& file, const std::string& path) {
  return file.kind == OpenFile::Kind::named && file.other == -1 && !path.starts_with("/proc/");
}

void check_folder(const std::string& path) {
  checked(::access(path.c_str(), F_OK), fmt::format("work in {} again", path));
}

}  // namespace

void check_processor(const Description& image, const Processor& present) {
  if (const auto reason = mismatch(image.header.processor, present)) {
    throw HostMismatch(fmt::format(
        "the processor {}, unlike the one that the process was saved on; use hosts of one kind",
        *reason));
  }
}

void inspect(const Description& image) {
  check_processor(image, this_processor());
  const std::vector<bool> is_written = find_written_mappings(image);
  for (std::size_t index = 0; index < image.mapped_files.size(); ++index) {
    const MappedFile& file = image.mapped_files[index];
    const std::string path = image.text(file.path);
    check_unless_undone(path, [&] {
      if (is_written[index]) {
        checked(::access(path.c_str(), F_OK), fmt::format("open {} again", path));
      } else {
        std::ignore = open_unchanged(path, file.identity);
      }
    });
  }
  for (const OpenFile& file : image.open_files) {
    const std::string path = image.text(file.path);
    if (is_opened_again(file, path))
      check_unless_undone(path, [&] { check_open_file(file, path); });
  }
  const std::string folder = image.text(image.header.working_folder);
  check_unless_undone(folder, [&] { check_folder(folder); });
}

}  // namespace tocsin::image
