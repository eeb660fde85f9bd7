// The ranks of a machine have one offset in a file that mpiexec was started with, as by `3>result`.
// A restored rank takes it from its agent if that has the same. Otherwise, as after a move, each
// restorer opens the file and offers it to the agent, which gives all of them the first.
#pragma once

#include <set>
#include <vector>

#include "board/checkpoint_channel.hpp"
#include "snapshot/family/restoring/shared_files.hpp"
#include "snapshot/image/description.hpp"
#include "snapshot/image/offset_use.hpp"

namespace tocsin::snapshot::family {

class InheritedFiles {
 public:
  // Throws Error if the ranks that have used one offset are no longer on one machine.
  static void check_can_share(const image::Description& image,
                              const board::CheckpointMessage& order);

  // Make it before any file is opened again. It takes those files' locks out of `images`, since
  // only the description that is shared in the end may hold them. Throws Error.
  InheritedFiles(std::vector<image::Description>& images, const board::CheckpointMessage& order);

  // Replaces such descriptors among `opened`, and adds those that it lacks. Throws Error.
  void share(int shard, const board::CheckpointChannel& agent,
             std::vector<OpenedFile>& opened) const;
  // Has the tracer see their use under the other numbers that the images have too. Throws Error.
  void trap_copies() const;

 private:
  struct File {
    std::uint32_t member = 0;
    image::OpenFile saved;
    image::Slice locks;
    image::Parting parting = image::Parting::none;
  };

  const std::vector<image::Description>& images_;
  std::vector<File> files_;  // That the agent's own descriptors will not do for.
  std::set<int> copies_;
};

}  // namespace tocsin::snapshot::family
