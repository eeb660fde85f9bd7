// An NFS server that stalls holds each call on its files. One that withdraws an export, as in a
// failover, fails the call, and a read of a mapping gets SIGBUS. All nodes depend on that server,
// so this file turns the second fault into the first. The agent names a store that is held, and
// leaves at --outage-timeout (agent/checkpoint_server_host.cpp). See
// journal/bugs/withdrawn-export-kills-agents.md.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace tocsin::store {

constexpr Duration export_retry_interval = 100ms;

// `route` is the link in /proc/self/fd of a folder. False if the folder has only been removed.
[[nodiscard]] bool is_export_missing(const std::string& route);

// A buffer's file on NFS. It has been removed, so the client keeps it under a hidden name. A client
// never again uses an inode that it has once found stale, but a look-up of that name gives a new
// one. While this object lives, a read of the mapping waits for the export.
class HiddenFile {
 public:
  // Null for any other file. The descriptor and the mapping must outlive the result.
  [[nodiscard]] static std::unique_ptr<HiddenFile> of(int file, std::span<std::byte> mapping);

  HiddenFile(const HiddenFile&) = delete;
  ~HiddenFile();

  // Gives `action` a new descriptor, and repeats that for as long as it throws Error because the
  // export is missing.
  void use(int access, const std::function<void(Descriptor file)>& action) const;

 private:
  HiddenFile(std::string route, std::string name, std::span<std::byte> mapping);

  [[nodiscard]] static bool map_again(const std::byte* address);

  std::string route_;
  std::string name_;
  std::span<std::byte> mapping_;
};

}  // namespace tocsin::store
