#include "launch/cores/binding.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <map>

#include "base/error.hpp"

namespace tocsin::launch {

Level parse_level(std::string_view word) {
  static const std::map<std::string_view, Level> levels{
      {"none", Level::none},       {"share", Level::share},  {"hwthread", Level::hwthread},
      {"core", Level::core},       {"l1cache", Level::core}, {"l2cache", Level::l2cache},
      {"l3cache", Level::l3cache}, {"numa", Level::numa},    {"socket", Level::socket},
      {"package", Level::socket},  {"board", Level::none}};
  if (const auto found = levels.find(word); found != levels.end()) return found->second;
  throw Error(fmt::format(
      "`{}` is not one of none, share, hwthread, core, l2cache, l3cache, numa and socket", word));
}

Level Binding::level() const {
  if (bind_to) return *bind_to;
  if (cores_per_rank) return Level::core;
  if (map_by) return *map_by;
  // A bound rank cannot migrate away from another process on its core, and the whole job then waits
  // for it: 28 ranks beside 2 busy processes took 53 us for an allreduce, against 2.2 unbound. So
  // binding is the default only on NUMA machines, where it keeps ranks near their memory. That gain
  // was not measured. Elsewhere, bind only if the job has its cores to itself. See
  // journal/placement.md and journal/waiting.md.
  const bool has_several_memories = ::access("/sys/devices/system/node/node1", F_OK) == 0;
  return has_several_memories ? Level::share : Level::none;
}

}  // namespace tocsin::launch
