// An undo removes what the job has written since its checkpoint, which nothing makes again if the
// processes then cannot be restored. So a job that resumes first looks for the usual reasons: a
// program that has been rebuilt, or an input that has gone.
#pragma once

#include <array>
#include <climits>

#include "snapshot/image/description.hpp"
#include "snapshot/image/query_addresses.hpp"

namespace tocsin::image {

// The process writes this to a descriptor that cannot exist, and the tracer answers in place.
struct ChangeQuery {
  static constexpr int address = change_query_address;

  std::array<char, PATH_MAX> path{};
  bool may_be_undone = true;  // The job may itself have changed it since the checkpoint.
};

// Throws HostMismatch.
void check_processor(const Description& image, const Processor& present);

// Throws as restore() would, but only for what the coming undo cannot cure. It changes nothing.
// `program` is the path of the process's executable if it is a rank, and otherwise empty.
void inspect(const Description& image, const std::string& program);

}  // namespace tocsin::image
