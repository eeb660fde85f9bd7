#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "snapshot/image/local_file_sample.hpp"

namespace tocsin::snapshot::family {

// A file on a host's own disk that a family has read, as it was at a checkpoint.
struct LocalInput {
  std::string path;
  image::LocalFileSample sample;
  std::string host;
  std::string boot;  // The id of that host's running kernel.
  std::uint64_t device = 0;
  std::uint64_t file_system = 0;  // Its id. A new one may get the device number of an old one.

  static auto fields(auto& self) {
    return std::tie(self.path, self.sample, self.host, self.boot, self.device, self.file_system);
  }
};

}  // namespace tocsin::snapshot::family
