#pragma once

#include <algorithm>
#include <cmath>

namespace flood {

// What the air does to the water at one place.
struct Forcing {
  double stress_x = 0;  // Wind stress over the density of water.
  double stress_y = 0;
  double lift = 0;  // How far the low pressure would raise a sea at rest.
  double lift_slope_x = 0;
  double lift_slope_y = 0;
};

// A hurricane of the northern hemisphere that moves north, with Jelesnianski's wind profile and
// Fujita's pressure profile.
struct Storm {
  static constexpr double radius = 22e3;  // Of the strongest wind.
  static constexpr double wind_max = 62;
  static constexpr double lift_max = 0.7;
  static constexpr double speed = 3.5;
  static constexpr double spin_up_seconds = 1800;

  double start_x = 0;
  double start_y = 0;

  [[nodiscard]] Forcing forcing(double x, double y, double seconds) const {
    constexpr double drag = 0.0026 * 1.2 / 1025;
    const double strength = std::min(1.0, seconds / spin_up_seconds);
    const double east = (x - start_x) / radius;
    const double north = (y - start_y - speed * seconds) / radius;
    const double fade = 1 / (1 + east * east + north * north);

    // Anticlockwise, and turned 20 degrees inwards.
    const double swirl = 2 * wind_max * fade;
    const double wind_x = swirl * (-0.94 * north - 0.34 * east);
    const double wind_y = swirl * (0.94 * east - 0.34 * north);
    const double grip = strength * drag * std::sqrt(wind_x * wind_x + wind_y * wind_y);
    const double lift = strength * lift_max * std::sqrt(fade);
    const double slope = -lift * fade / radius;
    return {grip * wind_x, grip * wind_y, lift, slope * east, slope * north};
  }
};

}  // namespace flood
