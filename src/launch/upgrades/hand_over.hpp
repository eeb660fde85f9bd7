// Lets the runtime that began a run go on with it (runtime.hpp).
#pragma once

#include "launch/flags.hpp"
#include "launch/upgrades/runtime.hpp"

namespace tocsin::launch {

struct RunOptions;

// `folder` leads to a checkpoint folder whose unfinished run has that label, and which nobody else
// can write. `words` is mpiexec's command line. The first of these that applies happens:
//
//   this program is the build that began the run    it returns
//   the folder has a copy of that build             it executes the copy
//   the build is still where it was installed       it executes that
//   this program is another build of that release   it returns, and the restore judges the images
//   otherwise                                       it throws Error, naming the release to install
//
// It runs nothing that another user could replace (trust.hpp). A build that has been stripped since
// counts as another. It changes no file.
void hand_over(const std::filesystem::path& folder, RuntimeLabel label, const RunOptions& options,
               Words words);

// For a folder that this program must not touch, and could not hand over. `name` is its path.
[[nodiscard]] std::string describe_other_release(const std::string& name,
                                                 const RuntimeLabel& label);

}  // namespace tocsin::launch
