// What --map-by and --bind-to ask for within a machine.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace tocsin::launch {

// The parts of a machine, from the smallest up. `share` is an equal part of all its cores.
enum class Level { none, share, hwthread, core, l2cache, l3cache, numa, socket };

// Takes the words of Open MPI and of MPICH. Throws Error.
[[nodiscard]] Level parse_level(std::string_view word);

struct Binding {
  std::optional<Level> bind_to;
  std::optional<Level> map_by;  // Ranks are dealt to the parts of this level in turn.
  // If set, each part of `map_by` takes this many ranks before the next takes any: ppr:N:socket.
  std::optional<std::uint32_t> ranks_per_part;
  std::optional<std::uint32_t> cores_per_rank;  // PE=N.
  bool counts_hwthreads = false;                // A hardware thread counts as a core.
  bool ranks_in_core_order = false;  // The shares are sorted before ranks get them: --rank-by core.
  std::vector<std::uint32_t> cpu_set;  // If not empty, the only cores to use, by position from 0.

  // What each rank is bound to: `bind_to`, or what the other members imply, or the default.
  [[nodiscard]] Level level() const;

  friend bool operator==(const Binding&, const Binding&) = default;
};

}  // namespace tocsin::launch
