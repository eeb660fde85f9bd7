// The last step for each member of a family that is being restored: it becomes its image.
#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "base/descriptor.hpp"
#include "snapshot/family/manifest.hpp"
#include "snapshot/family/restoring/process_tree.hpp"
#include "snapshot/family/restoring/shared_files.hpp"
#include "snapshot/image/description.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/loaded_regions.hpp"

namespace tocsin::snapshot::family {

// What a member holds for its descendants, until it has forked its children.
struct Estate {
  [[nodiscard]] std::vector<int> descriptors() const;  // But for the tree's.

  ProcessTree tree;
  FamilyFiles files;
  int reports = -1;  // See Assignment for this, and for what is passed.
  std::vector<int> passed_to_rank;
  std::vector<int> passed_to_relatives;
  std::vector<std::uint32_t> workers;  // The members that inherit the memory of their forker.

  static auto fields(auto& self) {
    return std::tie(self.tree, self.files, self.reports, self.passed_to_rank,
                    self.passed_to_relatives, self.workers);
  }
};

// All numbers are of descriptors, unless they say otherwise.
struct Assignment {
  struct Opened {
    int number = 0;  // In the image.
    int descriptor = 0;
    static auto fields(auto& self) { return std::tie(self.number, self.descriptor); }
  };

  struct Unverified {
    Digest shard;
    Digest still;
    static auto fields(auto& self) { return std::tie(self.shard, self.still); }
  };

  Manifest manifest;
  std::uint32_t member = 0;  // An index into the manifest.
  std::vector<int> pids;     // The new pid of each member.
  image::ClockValues clock_shifts{};
  int shard = -1;
  int still = -1;    // The rank's still segment.
  int orders = -1;   // The checkpoint channel, for reporting a failure.
  int reports = -1;  // For the rank: gives a byte for each relative that has been restored.
  std::vector<int> passed;
  std::vector<Opened> opened;
  std::vector<Opened> memories;  // Here `number` is an index among the image's mapped files.
  std::vector<Opened> origins;   // And here among its regions.
  // Set for a restorer that executes early (restorer.hpp): what it has yet to verify.
  // `passed` then holds only the channel to the agent.
  std::optional<Unverified> unverified;
  std::optional<Estate>
      estate;  // While it is set, the member has nothing of its own. See growth.hpp.

  [[nodiscard]] image::Source source() const { return {shard, still}; }
  [[nodiscard]] std::vector<int> descriptors() const;

  static auto fields(auto& self) {
    return std::tie(self.manifest, self.member, self.pids, self.clock_shifts, self.shard,
                    self.still, self.orders, self.reports, self.passed, self.opened, self.memories,
                    self.origins, self.unverified, self.estate);
  }
};

// Empty if the file had been removed before it was saved. Throws Error.
[[nodiscard]] Descriptor open_executable(const Member& member, const image::Description& image);

// Executes the member's own executable, none of which runs. Only execve can set /proc/self/exe, and
// leave as much room for the stack as its limit asks. Throws Error.
[[noreturn]] void execute(const Assignment& assignment, const Descriptor& executable);

// Whether this process runs that file already.
[[nodiscard]] bool has_executed(const Descriptor& executable);

// Empty unless the process has come from `execute`.
[[nodiscard]] std::optional<Assignment> inherited_assignment();

// Tells the agent if it fails. `staged` is what has been loaded of the image already.
[[noreturn]] void become_image(const Assignment& assignment,
                               const image::LoadedRegions* staged = nullptr);

// Tells the agent of the exception that is being handled, and waits to be killed. An exit would
// count as one more fault.
[[noreturn]] void report_failure(int orders, const std::string& preface = "");

// That preface, for one of the manifest's own members.
[[nodiscard]] std::string preface_for(const Manifest& manifest, const Member& member);

}  // namespace tocsin::snapshot::family
