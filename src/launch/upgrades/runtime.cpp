#include "launch/upgrades/runtime.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <algorithm>
#include <regex>
#include <set>

#include "agent/code/code_keeper.hpp"
#include "base/build_id.hpp"
#include "base/checksum.hpp"
#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "launch/files.hpp"
#include "snapshot/image/kept_code.hpp"
#include "store/files.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view label_start = "Tocsin checkpoint folder, format ";
// The copy may take this share of the room that is left on its disk. The checkpoints matter more.
constexpr std::uint64_t room_divisor = 16;

Descriptor open_to_read(const fs::path& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

// For a link such as libmpich.so.12, the name of the library beside it. Empty for any other file.
fs::path alias_target(const fs::path& path) {
  std::error_code not_a_link;
  const fs::path target = fs::read_symlink(path, not_a_link);
  return target.has_parent_path() ? fs::path() : target;
}

bool has_room_for_copy(const fs::path& installation, const fs::path& folder) {
  rlimit file_size{};
  ::getrlimit(RLIMIT_FSIZE, &file_size);
  std::error_code error;
  std::uint64_t bytes = 0;
  for (const fs::path& file : files_of_runtime(installation)) {
    if (!alias_target(installation / file).empty()) continue;
    if (fs::file_size(installation / file, error) > file_size.rlim_cur) return false;
    bytes += loaded_size_of_file(open_to_read(installation / file).get());
  }
  return bytes <= fs::space(folder, error).available / room_divisor;
}

// Copies only what the dynamic linker maps, which leaves out symbols and debug information. A
// library gets a hole in their place, since an image knows a mapped file by its size too.
void copy_code(const fs::path& from, const fs::path& to, bool keeps_size) {
  const std::string action = "copy " + from.string();
  const Descriptor source = open_to_read(from);
  const Descriptor copy(
      checked(::open(to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRWXU), action));
  for (std::uint64_t left = loaded_size_of_file(source.get()); left > 0;) {
    const ssize_t sent = checked(::sendfile(copy.get(), source.get(), nullptr, left), action);
    if (sent == 0) throw Error("cannot " + action + ": it is being replaced");
    left -= sent;
  }
  if (keeps_size)
    checked(::ftruncate(copy.get(), static_cast<off_t>(store::size_of(source.get()))), action);
  checked(::fsync(copy.get()), action);
}

void copy_runtime(const fs::path& installation, const fs::path& copy) {
  std::set<fs::path> folders{copy};
  for (const fs::path& file : files_of_runtime(installation)) {
    fs::path folder = copy;
    for (const fs::path& step : file.parent_path()) {
      folder /= step;
      if (folders.insert(folder).second)
        checked(::mkdir(folder.c_str(), S_IRWXU), "make " + folder.string());
    }
    if (const fs::path target = alias_target(installation / file); !target.empty()) {
      fs::create_symlink(target, copy / file);
    } else {
      copy_code(installation / file, copy / file, /*keeps_size=*/file.parent_path() != "bin");
    }
  }
  for (const fs::path& folder : folders)
    checked(::fsync(open_to_read(folder).get()), "sync " + folder.string());
}

}  // namespace

std::set<fs::path> files_of_runtime(const fs::path& installation) {
  std::set<fs::path> files{"bin/tocsin", "bin/mpiexec"};
  for (const fs::path folder : {"lib", "lib/tocsin", "lib/tocsin/names"}) {
    std::error_code error;
    for (fs::directory_iterator entry(installation / folder, error), end; !error && entry != end;
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      const bool is_ours =
          folder != "lib" || name.starts_with("libmpi") || name.starts_with("libtocsin");
      if (is_ours && name.find(".so") != name.npos) files.insert(folder / name);
    }
  }
  return files;
}

const RuntimeLabel& RuntimeLabel::own() {
  static const RuntimeLabel label{current_format, TOCSIN_VERSION, build_of(installation_folder()),
                                  installation_folder()};
  return label;
}

RuntimeLabel RuntimeLabel::of_bare_copy(const fs::path& copy) {
  const std::string build = build_of(copy);
  if (build == own().build) return own();
  return {current_format, "0.3.0", build, own().installation};
}

RuntimeLabel RuntimeLabel::take_from(std::string& record) {
  // A loss of power may leave a file empty, or full of zeros.
  const bool is_blank = label_start.starts_with(record.c_str());
  if (!is_blank && !record.starts_with(label_start)) return {};
  const std::regex lines(std::string(label_start) +
                         "([0-9]{1,6})\nrelease (.*)\nbuild (.*)\ninstallation (.*)\n");
  std::smatch found;
  if (!std::regex_search(record, found, lines, std::regex_constants::match_continuous))
    throw Error("the record of the job in the --checkpoint-dir is damaged");
  RuntimeLabel label{std::stoi(found[1]), found[2], found[3], found[4].str()};
  record.erase(0, found.length());
  return label;
}

std::string RuntimeLabel::text() const {
  const std::string place = installation.string();
  return fmt::format("{}{}\nrelease {}\nbuild {}\ninstallation {}\n", label_start, format, release,
                     build, place.find_first_of("\n\r") == place.npos ? place : "");
}

bool RuntimeLabel::has_own_formats() const {
  return format == current_format && release == TOCSIN_VERSION;
}

std::string build_of(const fs::path& installation) {
  RunningChecksum hash;
  for (const fs::path& file : files_of_runtime(installation))
    hash.add(wire::encode(build_id_of_file(open_to_read(installation / file).get())));
  return fmt::format("{:016x}", hash.value());
}

bool have_same_sizes(const fs::path& one, const fs::path& other) {
  return std::ranges::all_of(files_of_runtime(one), [&](const fs::path& file) {
    std::error_code ignored;
    return file.parent_path() == "bin" ||
           fs::file_size(one / file, ignored) == fs::file_size(other / file, ignored);
  });
}

void keep_runtime_in(const fs::path& folder) {
  const RuntimeLabel& own = RuntimeLabel::own();
  const fs::path copy = folder / runtime_copy_name;
  std::error_code ignored;
  const bool was_there = fs::exists(copy, ignored);
  if (!agent::are_copies_wanted() || build_of(copy) == own.build ||
      !has_room_for_copy(own.installation, folder)) {
    return;
  }
  std::string draft = folder / fmt::format("{}.XXXXXX", runtime_copy_name);
  if (::mkdtemp(draft.data()) == nullptr) return;
  try {
    copy_runtime(own.installation, draft);
    // The installation may have been upgraded meanwhile, and another host may have been quicker.
    if (build_of(draft) == own.build) {
      if (was_there) fs::remove_all(copy, ignored);  // What a purge has left of it.
      fs::rename(draft, copy, ignored);
    }
  } catch (const std::runtime_error&) {
    // As under a quota. If the disk has failed, the first checkpoint says so.
  }
  fs::remove_all(draft, ignored);
}

void remove_runtime_from(const fs::path& folder) {
  std::error_code ignored;
  fs::remove_all(folder / image::kept_code_name, ignored);
  if (fs::equivalent(folder / runtime_copy_name, RuntimeLabel::own().installation, ignored)) return;
  // A host that was killed while it copied has left a draft.
  for (const std::string& name : store::names_in(open_to_read(folder).get())) {
    if (name.starts_with(runtime_copy_name)) fs::remove_all(folder / name, ignored);
  }
}

}  // namespace tocsin::launch
