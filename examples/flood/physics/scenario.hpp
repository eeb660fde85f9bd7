// The physics uses only arithmetic and square roots, which IEEE 754 fixes to the bit. Functions
// such as exp() differ between processors, and a rank may be restarted on another one.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "physics/storm.hpp"

namespace flood {

inline constexpr double gravity = 9.81;

struct Water {
  double depth = 0;
  double flow_x = 0;  // Depth times velocity.
  double flow_y = 0;
};

// What is simulated. Lengths are in metres, east and north of the south-west corner.
struct Scenario {
  double width = 0;
  double height = 0;
  std::function<double(double x, double y)> bed;  // Above sea level.
  std::function<Water(double x, double y, double bed)> initial_water;
  std::uint64_t coast = 0;  // Tells one `bed` that was read from a file from another.
  bool friction = false;
  // With a storm, the edges that lie below sea level are open to the ocean. All others are walls.
  std::optional<Storm> storm;
};

// A storm that comes in from the south over `bed`, onto a sea at rest.
[[nodiscard]] Scenario storm_surge(double width, double height,
                                   std::function<double(double, double)> bed);

// A storm on a made-up coast, 60 km wide: a shelf, barrier islands, a bay, marshes and hills.
[[nodiscard]] Scenario built_in_coast();

}  // namespace flood
