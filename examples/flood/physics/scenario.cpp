#include "physics/scenario.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "physics/scramble.hpp"

namespace flood {
namespace {

double lattice_value(double column, double row) {
  const auto key = static_cast<std::int64_t>(column) * 65537 + static_cast<std::int64_t>(row);
  return static_cast<double>(scramble(key + 1) >> 11) * 0x1p-52 - 1;
}

// Smooth bumps between -1 and 1, about one unit across.
double noise(double x, double y) {
  const auto ease = [](double part) { return part * part * (3 - 2 * part); };
  const double column = std::floor(x);
  const double row = std::floor(y);
  const auto along = [&](double line) {
    return std::lerp(lattice_value(column, line), lattice_value(column + 1, line),
                     ease(x - column));
  };
  return std::lerp(along(row), along(row + 1), ease(y - row));
}

double rough_noise(double x, double y) {
  double sum = 0;
  for (int scale = 1; scale <= 16; scale *= 2)
    sum += noise(x * scale + 31 * scale, y * scale) / scale;
  return sum;
}

double bump(double distance) {
  const double spread = 1 + distance * distance;
  return 1 / (spread * spread);
}

// In kilometres, but the result is in metres.
double coast_elevation(double x, double y) {
  const double bay = 19 * bump((x - 36 + 0.25 * (y - 32)) / 8);
  const double inland = y - 30 - bay + 2.5 * rough_noise(x / 11, y / 11);
  const double plain = inland < 0 ? 0.42 * inland : 0.22 * inland + 0.012 * inland * inland;
  const double hills = std::max(0.0, inland - 6) * 0.3 * (1 + rough_noise(x / 5 + 90, y / 5));

  const double offshore = y - 25.5 - 1.5 * noise(x / 14, 7);
  const double gaps = std::clamp(0.9 + 2 * noise(x / 4.5, 19), 0.0, 1.0);
  const double barrier = (1.8 - plain) * gaps * bump(offshore / 1.3);
  return plain + hills + barrier + 0.35 * rough_noise(x / 2.5, y / 2.5 + 50);
}

}  // namespace

Scenario storm_surge(double width, double height, std::function<double(double, double)> bed) {
  return {
      .width = width,
      .height = height,
      .bed = std::move(bed),
      .initial_water = [](double, double, double level) { return Water{std::max(0.0, -level)}; },
      .friction = true,
      // Its strongest onshore winds, east of the eye, cross the middle of the map.
      .storm = Storm{.start_x = width / 2 - Storm::radius, .start_y = -height / 10}};
}

Scenario built_in_coast() {
  return storm_surge(60e3, 60e3,
                     [](double x, double y) { return coast_elevation(x / 1e3, y / 1e3); });
}

}  // namespace flood
