#include "transport/fabric/provider_devices.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <string_view>
#include <utility>

#include "base/error.hpp"
#include "base/pipe.hpp"
#include "transport/fabric/library.hpp"
#include "transport/fabric/own_mappings.hpp"

namespace tocsin::transport {
namespace {

// `name` is as /proc shows it.
bool is_network_device(std::string_view name) {
  constexpr std::array<std::string_view, 4> prefixes{
      "/dev/infiniband/", "anon_inode:[infinibandevent]",  // InfiniBand, RoCE, iWARP and EFA.
      "/dev/cxi",                                          // Slingshot.
      "/dev/hfi1"};                                        // Omni-Path.
  return std::ranges::any_of(prefixes, [&](auto prefix) { return name.starts_with(prefix); });
}

std::set<int> open_network_devices() {
  std::set<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end;
       !error && entry != end; entry.increment(error)) {
    std::error_code closed_meanwhile;
    if (is_network_device(std::filesystem::read_symlink(*entry, closed_meanwhile).native()))
      numbers.insert(std::atoi(entry->path().filename().c_str()));
  }
  return numbers;
}

std::pair<dev_t, ino_t> inode_of(int descriptor) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return {status.st_dev, status.st_ino};
}

}  // namespace

ProviderDevices::Opening::Opening(ProviderDevices& devices)
    : devices_(devices), open_before_(open_network_devices()) {}

ProviderDevices::Opening::~Opening() {
  for (const int number : open_network_devices()) {
    if (!open_before_.contains(number)) devices_.descriptors_.insert(number);
  }
}

void ProviderDevices::forget_closed() {
  if (descriptors_.empty()) return;
  const std::set<int> open = open_network_devices();
  std::erase_if(descriptors_, [&](int number) { return !open.contains(number); });
}

// A driver maps pages at any time, so these are not noted as they appear. If any were the
// program's, it would have a descriptor of the device too, for which the checkpoint is refused.
std::vector<std::span<const std::byte>> ProviderDevices::mappings() const {
  std::vector<std::span<const std::byte>> found;
  if (descriptors_.empty()) return found;
  for (const auto& [range, path, is_private_memory] : own_mappings()) {
    if (is_network_device(path))
      found.emplace_back(reinterpret_cast<const std::byte*>(range.start), range.size());
  }
  return found;
}

// As it unloads, a provider may send commands to its devices and close them, and another thread may
// then reuse their numbers. So each placeholder becomes the reading end of one pipe. A command
// written to that fails, and its inode tells afterwards which numbers are still to be closed.
void ProviderDevices::discard_with_library() {
  const Pipe marker = make_pipe();
  const std::set<int> placeholders = std::exchange(descriptors_, {});
  for (const int number : placeholders)
    checked(::dup3(marker.reading.get(), number, O_CLOEXEC), "replace a network device");
  // A library that stays loaded still holds the numbers, and must never find a file under one.
  if (!unload_fabric_library()) return;
  for (const int number : placeholders) {
    if (inode_of(number) == inode_of(marker.reading.get())) ::close(number);
  }
}

}  // namespace tocsin::transport
