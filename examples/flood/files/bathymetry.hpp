#pragma once

#include <string>

#include "physics/scenario.hpp"

namespace flood {

// The storm on the elevations of a netCDF file, such as a cut from GEBCO: a variable `elevation`,
// `z` or `Band1` in metres above sea level, over evenly spaced (y, x) in metres or (lat, lon).
[[nodiscard]] Scenario read_bathymetry(const std::string& path);

}  // namespace flood
