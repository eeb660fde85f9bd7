// The map as a netCDF file that follows the CF conventions.
#include <algorithm>
#include <array>
#include <cstdlib>
#include <span>

#include "files/flood_map.hpp"
#include "files/netcdf_library.hpp"

namespace flood {
namespace {

using Attributes = std::initializer_list<std::pair<const char*, std::string_view>>;

void describe(int file, int variable, Attributes attributes) {
  for (const auto& [name, text] : attributes) {
    check_netcdf(NETCDF(nc_put_att_text)(file, variable, name, text.size(), text.data()));
  }
}

int define(int file, const char* name, nc_type type, std::span<const int> dimensions,
           Attributes attributes) {
  int variable = 0;
  check_netcdf(NETCDF(nc_def_var)(file, name, type, static_cast<int>(dimensions.size()),
                                  dimensions.data(), &variable));
  describe(file, variable, attributes);
  return variable;
}

void put_centres(int file, int variable, int count, double extent) {
  std::vector<double> centres(count);
  for (int cell = 0; cell < count; ++cell) centres[cell] = (cell + 0.5) * extent / count;
  check_netcdf(NETCDF(nc_put_var_double)(file, variable, centres.data()));
}

void put_field(int file, int variable, const FloodMap& map, float MapPoint::*field) {
  std::vector<float> values(map.points.size());
  std::ranges::transform(map.points, values.begin(), field);
  check_netcdf(NETCDF(nc_put_var_float)(file, variable, values.data()));
}

}  // namespace

std::string encode_netcdf(const FloodMap& map) {
  int file = 0;
  check_netcdf(NETCDF(nc_create_mem)("flood.nc", NC_64BIT_OFFSET, 0, &file));
  describe(file, NC_GLOBAL,
           {{"Conventions", "CF-1.8"},
            {"title", "Flooding by a storm surge"},
            {"source", "Tocsin's flood model"}});
  std::array<int, 2> plane{};
  check_netcdf(NETCDF(nc_def_dim)(file, "y", map.rows, &plane[0]));
  check_netcdf(NETCDF(nc_def_dim)(file, "x", map.columns, &plane[1]));

  const int y =
      define(file, "y", NC_DOUBLE, std::span(plane).first(1),
             {{"standard_name", "projection_y_coordinate"}, {"units", "m"}, {"axis", "Y"}});
  const int x =
      define(file, "x", NC_DOUBLE, std::span(plane).last(1),
             {{"standard_name", "projection_x_coordinate"}, {"units", "m"}, {"axis", "X"}});
  const int time =
      define(file, "time", NC_DOUBLE, {}, {{"standard_name", "forecast_period"}, {"units", "s"}});
  const int bed = define(file, "elevation", NC_FLOAT, plane,
                         {{"standard_name", "height_above_mean_sea_level"},
                          {"long_name", "ground or sea bed"},
                          {"units", "m"}});
  const int depth = define(file, "depth", NC_FLOAT, plane,
                           {{"standard_name", "sea_floor_depth_below_sea_surface"},
                            {"units", "m"},
                            {"coordinates", "time"}});
  const int peak = define(file, "peak_depth", NC_FLOAT, plane,
                          {{"long_name", "greatest depth of water during the run"},
                           {"units", "m"},
                           {"coordinates", "time"},
                           {"cell_methods", "time: maximum"}});
  check_netcdf(NETCDF(nc_enddef)(file));

  put_centres(file, y, map.rows, map.height);
  put_centres(file, x, map.columns, map.width);
  check_netcdf(NETCDF(nc_put_var_double)(file, time, &map.seconds));
  put_field(file, bed, map, &MapPoint::bed);
  put_field(file, depth, map, &MapPoint::depth);
  put_field(file, peak, map, &MapPoint::peak_depth);

  NC_memio memory{};
  check_netcdf(NETCDF(nc_close_memio)(file, &memory));
  std::string bytes(static_cast<const char*>(memory.memory), memory.size);
  std::free(memory.memory);
  return bytes;
}

}  // namespace flood
