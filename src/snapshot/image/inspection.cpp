#include "snapshot/image/inspection.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/error.hpp"
#include "snapshot/image/mapped_files.hpp"
#include "snapshot/image/open_again.hpp"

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

int look_for(const std::string& path) {
  return look_up_afresh(path, [&] { return ::access(path.c_str(), F_OK); });
}

void check_open_file(const std::string& path) {
  checked(look_for(path), fmt::format("open {} again", path));
}

// One that is inherited may be the new job's to give.
bool is_opened_again(const OpenFile& file, const std::string& path) {
  return file.kind == OpenFile::Kind::named && file.other == -1 && !path.starts_with("/proc/");
}

void check_folder(const std::string& path) {
  checked(look_for(path), fmt::format("work in {} again", path));
}

}  // namespace

void check_processor(const Description& image, const Processor& present) {
  if (const auto reason = mismatch(image.header.processor, present)) {
    throw HostMismatch(fmt::format(
        "the processor {}, unlike the one that the process was saved on; use hosts of one kind",
        *reason));
  }
}

void inspect(const Description& image, const std::string& program) {
  check_processor(image, this_processor());
  const std::vector<bool> is_written = find_written_mappings(image);
  for (std::size_t index = 0; index < image.mapped_files.size(); ++index) {
    const MappedFile& file = image.mapped_files[index];
    if (file.is_nameless()) continue;
    const std::string path = image.text(file.path);
    check_unless_undone(path, [&] {
      if (is_written[index]) {
        check_open_file(path);
      } else {
        std::ignore = open_unchanged(path, file.code);
        if (path == program) check_not_rebuilt(path, file.code);
      }
    });
  }
  for (const OpenFile& file : image.open_files) {
    const std::string path = image.text(file.path);
    if (is_opened_again(file, path)) check_unless_undone(path, [&] { check_open_file(path); });
  }
  const std::string folder = image.text(image.header.working_folder);
  check_unless_undone(folder, [&] { check_folder(folder); });
}

}  // namespace tocsin::image
