// An image leaves out the pages of programs and libraries. A checkpoint folder therefore keeps a
// copy of each such file (agent/code/code_keeper.hpp), which a restore maps if the original has
// changed or gone. See journal/kept-code.md.
#pragma once

#include <span>
#include <string>

#include "base/descriptor.hpp"
#include "snapshot/image/file_edition.hpp"

namespace tocsin::image {

inline constexpr const char* kept_code_name = ".tocsin-code";  // In the checkpoint folder.

// Made of the checksum and the size.
[[nodiscard]] std::string name_of_copy(const FileEdition& code);
// Whether a process that maps `path` has been restored from a copy before.
[[nodiscard]] bool is_path_of_copy(const std::string& path, const FileEdition& code);

// NAME=VALUE, for a restorer. `folder` leads to the checkpoint folder that mpiexec has checked.
// `job` tells this job from the run's others, and `same_paths` are those of --same-files.
[[nodiscard]] std::string kept_code_variable(const std::string& folder, const std::string& job,
                                             std::span<const std::string> same_paths);

// The rest are for a restorer.

// Holds nothing unless there is a sound copy. `fault` then says why, if the job has a folder.
[[nodiscard]] Descriptor open_copy(const FileEdition& code, std::string& fault);
// Whether --same-files names `path`.
[[nodiscard]] bool is_vouched_for(const std::string& path);
// Says that the copy stands in for `path`, unless another process of the job has said so.
void tell_of_copy(const std::string& path, const FileEdition& code);

}  // namespace tocsin::image
