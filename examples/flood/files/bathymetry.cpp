#include "files/bathymetry.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>
#include <vector>

#include "files/netcdf_library.hpp"
#include "physics/scramble.hpp"

namespace flood {
namespace {

constexpr double metres_per_degree = 111'195;
constexpr std::size_t points_max = std::size_t{1} << 26;

struct Axis {
  std::size_t count = 0;
  double first = 0;
  double last = 0;
  bool in_degrees = false;

  // Each point stands for a cell, so the map reaches half a spacing beyond the outer ones.
  [[nodiscard]] double extent() const { return std::abs(last - first) / (count - 1) * count; }

  // Where a share of the way along the map, from the low end, falls among the points.
  [[nodiscard]] double position(double share) const {
    return std::clamp((last > first ? share : 1 - share) * count - 0.5, 0.0, count - 1.0);
  }
};

struct Raster {
  Axis y;
  Axis x;
  std::vector<float> elevations;

  [[nodiscard]] double interpolate(double share_x, double share_y) const {
    const double across = x.position(share_x);
    const double up = y.position(share_y);
    const std::size_t column = std::min(static_cast<std::size_t>(across), x.count - 2);
    const std::size_t row = std::min(static_cast<std::size_t>(up), y.count - 2);
    const auto along = [&](std::size_t line) {
      const float* pair = &elevations[line * x.count + column];
      return std::lerp(double{pair[0]}, double{pair[1]}, across - column);
    };
    return std::lerp(along(row), along(row + 1), up - row);
  }
};

Axis read_axis(int file, int dimension) {
  Axis axis;
  std::array<char, NC_MAX_NAME + 1> name{};
  check_netcdf(NETCDF(nc_inq_dim)(file, dimension, name.data(), &axis.count));
  int variable = 0;
  if (axis.count < 2 || NETCDF(nc_inq_varid)(file, name.data(), &variable) != NC_NOERR) {
    throw std::runtime_error(std::string("it lacks coordinates for ") + name.data());
  }
  const std::array<std::size_t, 2> ends{0, axis.count - 1};
  check_netcdf(NETCDF(nc_get_var1_double)(file, variable, &ends[0], &axis.first));
  check_netcdf(NETCDF(nc_get_var1_double)(file, variable, &ends[1], &axis.last));
  if (!(axis.extent() > 0)) throw std::runtime_error("its coordinates span no distance");
  const std::string_view label = name.data();
  axis.in_degrees = label.starts_with("lat") || label.starts_with("lon");
  return axis;
}

double attribute_or(int file, int variable, const char* name, double fallback) {
  std::size_t length = 0;
  if (NETCDF(nc_inq_attlen)(file, variable, name, &length) == NC_NOERR && length == 1) {
    check_netcdf(NETCDF(nc_get_att_double)(file, variable, name, &fallback));
  }
  return fallback;
}

Raster read_raster(int file) {
  int variable = 0;
  const auto find = [&](const char* name) {
    return NETCDF(nc_inq_varid)(file, name, &variable) == NC_NOERR;
  };
  int dimension_count = 0;
  if (find("elevation") || find("z") || find("Band1")) {
    check_netcdf(NETCDF(nc_inq_varndims)(file, variable, &dimension_count));
  }
  if (dimension_count != 2) {
    throw std::runtime_error("it has no two-dimensional variable named elevation, z or Band1");
  }
  std::array<int, 2> dimensions{};
  check_netcdf(NETCDF(nc_inq_vardimid)(file, variable, dimensions.data()));

  Raster raster{.y = read_axis(file, dimensions[0]), .x = read_axis(file, dimensions[1])};
  if (raster.x.count > points_max / raster.y.count) {
    throw std::runtime_error("every rank reads it, and it is too large; cut out the coast first");
  }
  raster.elevations.resize(raster.x.count * raster.y.count);
  check_netcdf(NETCDF(nc_get_var_float)(file, variable, raster.elevations.data()));

  const auto missing =
      static_cast<float>(attribute_or(file, variable, "_FillValue", NC_FILL_FLOAT));
  const double scale = attribute_or(file, variable, "scale_factor", 1);
  const double offset = attribute_or(file, variable, "add_offset", 0);
  for (float& elevation : raster.elevations) {
    if (elevation == missing || !std::isfinite(elevation)) {
      throw std::runtime_error("some of its elevations are missing; fill the gaps first");
    }
    elevation = static_cast<float>(elevation * scale + offset);
  }
  return raster;
}

}  // namespace

Scenario read_bathymetry(const std::string& path) try {
  int file = 0;
  check_netcdf(NETCDF(nc_open)(path.c_str(), NC_NOWRITE, &file));
  Raster raster = read_raster(file);
  NETCDF(nc_close)(file);

  double width = raster.x.extent();
  double height = raster.y.extent();
  if (raster.x.in_degrees) {
    // Whole metres, so that the last bit of a cosine does not reach the answer.
    const double latitude = (raster.y.first + raster.y.last) / 2 * std::numbers::pi / 180;
    width *= std::round(metres_per_degree * std::cos(latitude));
    height *= metres_per_degree;
  }
  std::uint64_t coast = raster.x.count;
  const auto add = [&](double number) {
    coast = scramble(coast + std::bit_cast<std::uint64_t>(number));
  };
  for (const double number :
       {width, height, raster.x.last - raster.x.first, raster.y.last - raster.y.first})
    add(number);
  for (const float elevation : raster.elevations) add(elevation);

  Scenario scenario =
      storm_surge(width, height, [raster = std::move(raster), width, height](double x, double y) {
        return raster.interpolate(x / width, y / height);
      });
  scenario.coast = coast;
  return scenario;
} catch (const std::runtime_error& error) {
  throw std::runtime_error("cannot use the bathymetry in " + path + ": " + error.what());
}

}  // namespace flood
