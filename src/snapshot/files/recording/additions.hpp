#pragma once

#include <cstdint>
#include <string>

#include "base/ids.hpp"
#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// Something that was added while the job was stopped, of which only the rest of the run can tell
// whether it was a missed input. The job goes on, and fails at its end unless this proves harmless.
struct Addition {
  enum class Kind : std::uint8_t {
    // Such as STOP or USE_TIDES. It is harmless if the node looks for it again.
    empty_file,
    // A rank has listed that folder three times. It is harmless if the node does so again.
    in_polled_folder,
    // The node had read nothing there. It has to list that again, or the folder has to change, as
    // one for results does. And as for the next kind.
    in_listed_folder,
    // Another host has listed it. This one must not use an old file there without the new one.
    in_others_folder,
  };

  Kind kind = Kind::empty_file;
  NodeId node{};
  std::string path;
  std::string sought;  // The path that the node had missed, or the folder that it had listed.
  std::int64_t folder_modified_ns = 0;  // At the resume.
  bool has_used_old = false;
  bool has_used_new = false;

  // This host is about to read `file`, or to give it another name.
  void before_use(const std::string& file) {
    if (is_at_or_under(file, path)) {
      has_used_new = true;
    } else if (!has_used_old && is_at_or_under(file, sought)) {
      const Status status = cached_status_of(file).value_or(Status{});
      has_used_old = status.is_regular() && status.stamp.modified_ns <= folder_modified_ns;
    }
  }
};

}  // namespace tocsin::snapshot::files
