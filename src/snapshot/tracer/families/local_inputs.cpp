#include "snapshot/tracer/families/local_inputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <ranges>

#include "base/checksum.hpp"
#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/script_name.hpp"

namespace tocsin::snapshot::family {
namespace {

// With paths of up to this size, the list fits in a Manifest.
constexpr std::size_t inputs_max = 256;
constexpr std::size_t path_size_max = 1024;
constexpr std::size_t samples_max = 1 << 16;
// For each family and checkpoint, during which the job is paused.
constexpr std::uint64_t digested_max = 8 << 20;

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

std::uint64_t file_system_of(const std::string& path) {
  struct statvfs system {};
  ::statvfs(path.c_str(), &system);
  return system.f_fsid;
}

// It must not wait for the lease of a process that is parked.
Descriptor open_to_sample(const std::string& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

image::InputDigest digest_of(int file, const FileState& state) {
  Bytes bytes(state.size);
  if (::pread(file, bytes.data(), bytes.size(), 0) != state.size) return {};
  RunningChecksum sum;
  sum.add(bytes);
  return {bytes.size(), sum.finish(), state.modified_ns};
}

bool is_no_input_by_name(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return path.find("/.") != path.npos || path.find("-packages/") != path.npos ||
         is_name_of_script(name) || name.ends_with(".pyc") || name.ends_with(".so") ||
         name.find(".so.") != name.npos || name.starts_with("krb5cc_") ||
         name.starts_with("x509up_");
}

// The user may edit an input between two runs. A reboot may number the devices anew.
bool is_on_same_disk(const LocalInput& input, const std::optional<FileState>& found) {
  return input.host == host_name() &&
         (input.boot != boot_id() || (found && found->device == input.device &&
                                      file_system_of(input.path) == input.file_system));
}

// Through a file server it may be the very same file, which others may change.
bool is_namesake(const LocalInput& input) {
  const Descriptor file = open_to_sample(input.path);
  const image::LocalFileSample found = image::LocalFileSample::of(file.get());
  const image::LocalFileSample& old = input.sample;
  if (found.place == 0 ||
      (found.place == old.place && file_system_of(input.path) == input.file_system))
    return false;
  return found.size != old.size || found.checksum != old.checksum ||
         (old.digest.covered > 0 && !image::starts_with(file.get(), old.digest));
}

}  // namespace

std::optional<FileState> FileState::of(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) < 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return FileState{status.st_dev, status.st_ino, status.st_size,
                   status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

// This comes with every open, so it asks a file server nothing but once.
bool LocalSamples::is_local_input(const std::string& path) {
  struct statx status {};
  if (path.size() > path_size_max || is_no_input_by_name(path) ||
      ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_UID, &status) < 0 ||
      !S_ISREG(status.stx_mode) || (status.stx_uid == 0 && ::geteuid() != 0)) {
    return false;
  }
  const auto [disk, is_new] = is_local_.try_emplace({status.stx_dev_major, status.stx_dev_minor});
  if (is_new) disk->second = image::is_on_local_disk(path);
  return disk->second && !image::is_system_file(path);
}

std::optional<LocalInput> LocalSamples::of(const std::string& path, std::uint64_t& budget) {
  const std::optional<FileState> state = FileState::of(path);
  if (!state) return std::nullopt;
  if (by_path_.size() == samples_max) by_path_.clear();
  Known& known = by_path_[path];
  image::LocalFileSample& sample = known.input.sample;
  if (known.state != *state) {
    known = {*state,
             {path, image::LocalFileSample::of(open_to_sample(path).get()), host_name(), boot_id(),
              state->device, file_system_of(path)}};
  }
  if (sample.place == 0) return std::nullopt;
  if (sample.digest.covered < sample.size && std::cmp_less_equal(state->size, budget)) {
    budget -= state->size;
    sample.digest = digest_of(open_to_sample(path).get(), *state);
  }
  return known.input;
}

void LocalInputs::before_open(const std::string& path) {
  const auto entry = std::ranges::find(entries_, path, &Entry::path);
  if (entry != entries_.end()) {
    const std::optional<Doubt>& doubt = entry->doubt;
    if (doubt && doubt->found == FileState::of(path) && is_namesake(doubt->input)) {
      throw Error(fmt::format("{} here is another file than the one that it has read on {}", path,
                              doubt->input.host));
    }
    entries_.erase(entry);
  }
  if (entries_.size() >= inputs_max) entries_.erase(entries_.begin());
  entries_.push_back({path});
}

std::vector<LocalInput> LocalInputs::save() {
  std::vector<LocalInput> saved;
  std::uint64_t budget = digested_max;
  for (const auto& [path, doubt] : entries_) {
    if (doubt && doubt->found == FileState::of(path)) {
      saved.push_back(doubt->input);
    } else if (std::optional<LocalInput> input = samples_.of(path, budget)) {
      saved.push_back(std::move(*input));
    }
  }
  return saved;
}

void LocalInputs::restore(std::vector<LocalInput> saved) {
  entries_.clear();
  for (LocalInput& input : saved) {
    Entry& entry = entries_.emplace_back(Entry{input.path});
    const std::optional<FileState> found = FileState::of(input.path);
    if (!is_on_same_disk(input, found)) entry.doubt = {std::move(input), found};
  }
}

}  // namespace tocsin::snapshot::family
