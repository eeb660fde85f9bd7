// A death is handled only if a survivor was told of it. No one host knows whether that is so: the
// dead process's own host knows of the death, and the survivor's host of the telling. So the hosts
// add what they know to their last votes, and all draw the same conclusion.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tocsin::protocol {

struct KnownDeaths {
  std::set<ProcessId> dead;
  std::set<ProcessId> told;  // Some survivor has been told that these are dead.
};

// One note for each process, since an agreement keeps a single copy of equal notes. Sorted.
[[nodiscard]] std::vector<Bytes> as_notes(const KnownDeaths& deaths);
// The first process of whose death nobody was told.
[[nodiscard]] std::optional<ProcessId> find_untold_death(std::span<const Bytes> notes);

}  // namespace tocsin::protocol
