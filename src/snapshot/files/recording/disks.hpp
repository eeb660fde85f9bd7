#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

namespace tocsin::snapshot::files {

// Which disk each path leads to on one host. Two hosts may each have their own disk at one path, as
// they do at /tmp. A rank that has moved is then a *guest* there: the files are not the ones that
// it would have found.
class Disks {
 public:
  // From this process's table of mounts. It touches no file server.
  [[nodiscard]] static Disks of_this_host();
  // These mounts, but with local disks that no other host has. `number` tells such hosts apart.
  [[nodiscard]] Disks of_unknown_host(std::uint64_t number) const;

  // Equal for the tables of one machine, whatever has been mounted there in between.
  [[nodiscard]] std::uint64_t machine() const;
  // Whether `path` is on a disk of that host, and not on a file server.
  [[nodiscard]] bool is_local(const std::string& path) const;
  [[nodiscard]] std::vector<std::string> local_points() const;
  // Whether `path` is local on both hosts, and on two different disks.
  [[nodiscard]] bool differ_at(const std::string& path, const Disks& other) const;
  // Whether that holds for any path.
  [[nodiscard]] bool differ_anywhere(const Disks& other) const;

  static auto fields(auto& self) { return std::tie(self.mounts_); }

 private:
  struct Mount {
    std::string point;
    // Two hashes, either of which identifies what is mounted. The first holds while the kernel
    // runs, even in a container with another host name. The second outlasts a reboot. Both are zero
    // for a file server.
    std::uint64_t by_kernel = 0;
    std::uint64_t by_host_name = 0;

    bool operator==(const Mount&) const = default;
    static auto fields(auto& self) {
      return std::tie(self.point, self.by_kernel, self.by_host_name);
    }
  };

  // Null unless `path` is local.
  [[nodiscard]] const Mount* local_mount_of(const std::string& path) const;

  std::vector<Mount> mounts_;  // Of two at one point, the later hides the earlier.
};

}  // namespace tocsin::snapshot::files
