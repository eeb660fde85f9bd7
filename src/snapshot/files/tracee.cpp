#include "snapshot/files/tracee.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/error.hpp"
#include "snapshot/files/file_system.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/known_folders.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t page_size = 4096;
constexpr int links_max = 40;  // As in the kernel.

// Names that mean something else to the tracer than to the tracee, and where they are in /proc/TID.
constexpr auto own_names = std::to_array<std::pair<std::string_view, std::string_view>>(
    {{"/proc/self", ""}, {"/proc/thread-self", ""}, {"/dev/fd", "/fd"}});

// The folder's path, with no link in it. If only the thread sees it there, as in a container, the
// path leads through the thread's root. Empty, with errno set, if there is no way to it.
std::optional<std::string> real_folder(pid_t thread, const std::string& folder) {
  const ShortPath way(folder);
  const Descriptor handle(
      with_retries([&] { return ::open(way.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC); }));
  if (!handle && (errno == EMFILE || errno == ENFILE)) throw_system_error("open " + folder);
  if (!handle && !is_lasting(errno)) throw LookupError(folder, errno);
  if (!handle) return std::nullopt;
  const std::optional<Status> opened = cached_status_of(handle.get());
  if (!opened) throw LookupError(folder, errno);
  for (std::optional<std::string> earlier;;) {
    std::optional<std::string> path = read_link(path_through(handle.get()));
    if (!path) throw_system_error("find the name of " + folder);
    const std::optional<Status> named = cached_status_of(*path);
    if (named && opened->id == named->id) {
      KnownFolders::note(*path, named->id.device);
      return path;
    }
    if (!named && !is_lasting(errno)) throw LookupError(*path, errno);
    if (std::exchange(earlier, path) != path) continue;  // Another node may just have renamed it.
    if (!path->ends_with(" (deleted)")) return fmt::format("/proc/{}/root{}", thread, *path);
    errno = ENOENT;
    return std::nullopt;
  }
}

// The kernel would follow "hidden/../data" out of a folder that is hidden from the job. For such a
// path this gives the part up to the "..", which lies in that folder and so counts as missing.
std::optional<std::string> find_way_through_hidden(pid_t thread, const std::string& path) {
  if (left_folders().is_empty()) return std::nullopt;
  const std::string parts = path + '/';
  for (std::size_t at = parts.find("/../"); at != parts.npos; at = parts.find("/../", at + 1)) {
    const std::optional<std::string> folder = real_folder(thread, parts.substr(0, at));
    if (folder && left_folders().is_hidden(*folder)) return join(*folder, "..");
  }
  return std::nullopt;
}

// Whether an entry in /proc, such as "root", leads to the same for the thread as for the tracer.
bool shares_with_us(pid_t thread, const std::string& entry) {
  const auto find = [&](const auto& process) {
    return cached_status_of(fmt::format("/proc/{}/{}", process, entry)).value_or(Status()).id;
  };
  thread_local std::map<std::string, FileId> ours;
  FileId& own = ours[entry];
  if (own == FileId()) own = find("self");
  return own != FileId() && find(thread) == own;
}

std::string read_proc(pid_t thread, std::string_view file) {
  const std::string path = fmt::format("/proc/{}/{}", thread, file);
  const Descriptor source(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!source && errno != ENOENT && errno != ESRCH) throw_system_error("open " + path);
  std::string text(page_size, '\0');
  text.resize(std::max<ssize_t>(::read(source.get(), text.data(), text.size()), 0));
  return '\n' + text;
}

std::string field_of(const std::string& text, std::string_view name) {
  const std::size_t line = text.find(fmt::format("\n{}:\t", name));
  if (line == std::string::npos) return "";
  const std::size_t value = line + name.size() + 3;
  return text.substr(value, text.find('\n', value) - value);
}

}  // namespace

bool Tracee::is_thread_of(pid_t process) const {
  return ::syscall(SYS_tgkill, process, thread_, 0) == 0;
}

bool Tracee::has_our_rights() const {
  static const std::string ours = read_proc(::getpid(), "status");
  const std::string its = read_proc(thread_, "status");
  const auto is_same = [&](const char* name) {
    return field_of(its, name) == field_of(ours, name);
  };
  return std::ranges::all_of(std::array{"Uid", "Gid", "Groups", "CapEff"}, is_same) &&
         shares_with_us(thread_, "ns/user") && shares_with_us(thread_, "ns/mnt");
}

bool Tracee::read(std::uint64_t address, std::span<std::byte> out) const {
  const iovec local{out.data(), out.size()};
  const iovec remote{reinterpret_cast<void*>(address), out.size()};
  const ssize_t size = ::process_vm_readv(thread_, &local, 1, &remote, 1, 0);
  if (size < 0 && errno != EFAULT && errno != ESRCH) throw_system_error("read its memory");
  return size == static_cast<ssize_t>(out.size());
}

std::optional<std::string> Tracee::read_string(std::uint64_t address) const {
  if (last_string_ && last_string_->first == address) return last_string_->second;
  std::string text;
  while (text.size() < PATH_MAX) {
    std::array<char, 256> buffer;
    // The page after the string's last may not be mapped.
    const std::span piece = std::span(buffer).first(
        std::min(buffer.size(), page_size - (address + text.size()) % page_size));
    if (!read(address + text.size(), std::as_writable_bytes(piece))) break;
    const auto end = std::ranges::find(piece, '\0');
    text.append(piece.begin(), end);
    if (end != piece.end()) return last_string_.emplace(address, std::move(text)).second;
  }
  return std::nullopt;
}

std::string Tracee::path_as_given(int folder, std::size_t index) const {
  std::string text = read_string(argument(index)).value_or("");
  if (text.empty() || text.starts_with('/')) return text;
  const std::optional<std::string> start = read_link(descriptor(folder));
  return start ? join(*start, text) : "";
}

std::string Tracee::descriptor(int number) const {
  if (number == AT_FDCWD) return fmt::format("/proc/{}/cwd", thread_);
  return fmt::format("/proc/{}/fd/{}", thread_, number);
}

std::string Tracee::from_outside(int folder, const std::string& path) const {
  if (!path.starts_with('/')) return join(descriptor(folder), path);
  for (const auto& [name, place] : own_names) {
    if (!is_at_or_under(path, name)) continue;
    return fmt::format("/proc/{}{}{}", thread_, place, path.substr(name.size()));
  }
  return fmt::format("/proc/{}/root{}", thread_, path);
}

bool Tracee::resolves_as_we_do(int folder, const std::string& path) const {
  const bool is_anchored = path.starts_with('/')
                               ? !is_at_or_under(path, "/proc") && !is_at_or_under(path, "/dev/fd")
                               : cached_status_of(descriptor(folder)).has_value();
  return is_anchored && shares_with_us(thread_, "root") && shares_with_us(thread_, "ns/mnt");
}

bool Tracee::may_be_stale(const std::string& path) const {
  return missing_ != nullptr && missing_->is_any_in(path);
}

bool Tracee::is_worth_retrying(const std::string& path) const {
  return errno == ENOENT && missing_ != nullptr && missing_->look_again(path);
}

std::optional<std::string> Tracee::resolve(int folder, std::string path, LastLink last) const {
  for (int link_count = 0; link_count <= links_max && !path.empty(); ++link_count) {
    std::string outside = from_outside(folder, path);
    while (outside.ends_with('/')) outside.pop_back();
    if (missing_ != nullptr) missing_->refresh(outside);
    if (auto hidden = find_way_through_hidden(thread_, outside)) return hidden;
    const std::string name = outside.substr(outside.rfind('/') + 1);
    if (name == "." || name == ".." || path == "/") return real_folder(thread_, outside);
    const std::string above = parent_of(outside);
    std::optional<std::string> parent = real_folder(thread_, above);
    if (!parent && is_worth_retrying(above)) parent = real_folder(thread_, above);
    if (!parent) {
      // Another process may make the folder before the call runs.
      const int error = errno;
      if (is_absence(error) && resolves_as_we_do(folder, path)) throw LookupError(path, error);
      return std::nullopt;
    }

    std::string entry = join(*parent, name);
    // A link in /proc leads to an open file, and not to the name that it shows.
    if (last == LastLink::keep || entry.starts_with("/proc/")) return entry;
    std::optional<std::string> target = read_link(entry);
    if (!target && is_worth_retrying(entry)) target = read_link(entry);
    if (!target && !is_lasting(errno)) throw LookupError(entry, errno);
    if (!target) return entry;
    path = target->starts_with('/') ? *target : join(*parent, *target);
  }
  return std::nullopt;
}

Tracee::Position Tracee::position_of(int number) const {
  const std::string text = read_proc(thread_, fmt::format("fdinfo/{}", number));
  return {std::strtoull(field_of(text, "pos").c_str(), nullptr, 10),
          static_cast<int>(std::strtol(field_of(text, "flags").c_str(), nullptr, 8))};
}

bool Tracee::has_shared_mapping(std::uint64_t address, std::uint64_t size) const {
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_));
  if (!maps) return true;
  for (std::string line; std::getline(maps, line);) {
    char* rest = nullptr;
    const std::uint64_t start = std::strtoull(line.c_str(), &rest, 16);
    const std::uint64_t end = std::strtoull(rest + 1, &rest, 16);
    const bool is_shared = std::string_view(rest).substr(0, std::size(" rwx")).ends_with('s');
    if (is_shared && end > address && (start <= address || start - address < size)) return true;
  }
  return false;
}

std::string proc_field(pid_t thread, std::string_view file, std::string_view name) {
  return field_of(read_proc(thread, file), name);
}

pid_t process_of(pid_t thread) {
  if (Tracee(thread, {}).is_thread_of(thread)) return thread;
  return std::atoi(proc_field(thread, "status", "Tgid").c_str());
}

std::vector<std::string> descriptors_of(pid_t thread) {
  const std::string folder = fmt::format("/proc/{}/fd", thread);
  std::vector<std::string> descriptors;
  std::error_code gone;  // A process that is exiting refuses to be listed.
  for (std::filesystem::directory_iterator entry(folder, gone), end; !gone && entry != end;
       entry.increment(gone)) {
    descriptors.push_back(entry->path());
  }
  return descriptors;
}

HeldLock lock_held_by(pid_t thread, std::string_view descriptor) {
  const std::string_view number = descriptor.substr(descriptor.rfind('/') + 1);
  const std::string text = read_proc(thread, fmt::format("fdinfo/{}", number));
  if (text.find(" WRITE ") != std::string::npos) return HeldLock::exclusive;
  return text.find(" READ ") != std::string::npos ? HeldLock::shared : HeldLock::none;
}

}  // namespace tocsin::snapshot::files
