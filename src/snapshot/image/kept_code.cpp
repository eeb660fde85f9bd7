#include "snapshot/image/kept_code.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <filesystem>
#include <sstream>
#include <vector>

#include "base/error.hpp"
#include "snapshot/image/open_again.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::image {
namespace {

constexpr const char* variable_name = "TOCSIN_KEPT_CODE";

struct Settings {
  std::string folder;  // Of the copies. Empty if the job has no checkpoint folder.
  std::string job;
  std::vector<std::string> same_paths;

  Settings() {
    const char* variable = std::getenv(variable_name);
    std::istringstream lines(variable != nullptr ? variable : "");
    std::getline(std::getline(lines, folder), job);
    for (std::string path; std::getline(lines, path);) same_paths.push_back(path);
  }
};

// For a file system that is mounted with `noexec`. Later images hold all of these pages.
Descriptor copy_to_memory(int file, std::uint64_t size) {
  constexpr std::string_view action = "copy a library from the --checkpoint-dir";
  Descriptor memory(checked(::memfd_create(kept_code_name, MFD_CLOEXEC), action));
  for (std::uint64_t offset = 0; offset < size;) {
    if (checked(raw::sendfile(memory.get(), file, &offset, size - offset), action) == 0) return {};
  }
  return memory;
}

}  // namespace

std::string name_of_copy(const FileEdition& code) {
  return fmt::format("{:016x}-{}", code.checksum, code.size);
}

bool is_path_of_copy(const std::string& path, const FileEdition& code) {
  return path.ends_with(fmt::format("/{}/{}", kept_code_name, name_of_copy(code)));
}

std::string kept_code_variable(const std::string& folder, const std::string& job,
                               std::span<const std::string> same_paths) {
  std::string text = fmt::format("{}={}/{}\n{}", variable_name, folder, kept_code_name, job);
  std::error_code ignored;
  for (const std::string& path : same_paths)
    text += '\n' + std::filesystem::absolute(path, ignored).string();
  return text;
}

// The checksum shows damage, and not forgery. So only a file that nobody else can write will do.
Descriptor open_copy(const FileEdition& code, std::string& fault) {
  const std::string folder = Settings().folder;
  if (folder.empty()) return {};
  const std::string name = name_of_copy(code);
  const std::string path = folder + '/' + name;
  constexpr int flags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  Descriptor file(look_up_afresh(path, [&] { return raw::open(path.c_str(), flags); }));
  struct stat status {};
  const char* flaw = nullptr;
  if (raw::fstat(file.get(), &status) != 0) {
    flaw = "is missing on this host";
  } else if (status.st_uid != ::geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    flaw = "must be yours, and writable by nobody else";
  } else if (code.compare(file.get()) != FileEdition::Verdict::same) {
    flaw = "is damaged";
  }
  if (flaw != nullptr) {
    fault =
        fmt::format(". Its copy in the --checkpoint-dir, {}/{}, {}", kept_code_name, name, flaw);
    return {};
  }
  struct statvfs system {};
  if (::fstatvfs(file.get(), &system) == 0 && (system.f_flag & ST_NOEXEC) != 0)
    return copy_to_memory(file.get(), code.size);
  return file;
}

bool is_vouched_for(const std::string& path) {
  return std::ranges::any_of(Settings().same_paths, [&](const std::string& same) {
    std::error_code ignored;
    const std::string real = std::filesystem::canonical(same, ignored);
    return !real.empty() && (real == "/" || (path + '/').starts_with(real + '/'));
  });
}

void tell_of_copy(const std::string& path, const FileEdition& code) {
  const Settings settings;
  const std::string mark =
      fmt::format("{}/{}.{}.told", settings.folder, name_of_copy(code), settings.job);
  constexpr int flags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
  if (!Descriptor(::open(mark.c_str(), flags, S_IRUSR)) && errno == EEXIST) return;
  fmt::print(stderr,
             "tocsin: {} has changed or gone since the run loaded it, so the run goes on with the "
             "old one, from its --checkpoint-dir\n",
             path);
}

}  // namespace tocsin::image
