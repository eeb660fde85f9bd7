// The map as a PNG: the sea in blue, dry land in shaded green, and flooded land from yellow
// through orange (1.5 m of water at the peak) to dark red (3 m).
#include <png.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>

#include "files/flood_map.hpp"

namespace flood {
namespace {

using Colour = std::array<double, 3>;
using Ramp = std::array<Colour, 3>;

constexpr Ramp sea{{{158, 202, 225}, {66, 146, 198}, {8, 69, 148}}};
constexpr Ramp land{{{190, 214, 168}, {140, 173, 124}, {168, 156, 128}}};
constexpr Ramp flooded{{{255, 237, 160}, {253, 141, 60}, {152, 0, 38}}};
constexpr double flood_depth_min = 0.05;

Colour pick(const Ramp& ramp, double share, double light = 1) {
  const double position = 2 * std::clamp(share, 0.0, 1.0);
  const int low = position < 1 ? 0 : 1;
  Colour colour{};
  for (std::size_t part = 0; part < colour.size(); ++part) {
    colour[part] =
        std::min(255.0, light * std::lerp(ramp[low][part], ramp[low + 1][part], position - low));
  }
  return colour;
}

}  // namespace

std::string encode_picture(const FloodMap& map) {
  const auto [lowest, highest] = std::ranges::minmax(map.points, {}, &MapPoint::bed);
  const auto colour_at = [&, deepest = lowest.bed, top = std::max(highest.bed, 1.0F)](int column,
                                                                                      int row) {
    const MapPoint& point = map.points[row * map.columns + column];
    if (point.bed < 0) return pick(sea, point.bed / deepest);
    if (point.peak_depth > flood_depth_min) return pick(flooded, point.peak_depth / 3);
    const float west = map.points[row * map.columns + std::max(column - 1, 0)].bed;
    const double slope = (point.bed - west) / top * map.columns;
    return pick(land, point.bed / top, 1 + std::clamp(slope / 60, -0.2, 0.2));
  };

  std::vector<png_byte> pixels;
  pixels.reserve(3 * map.points.size());
  for (int row = map.rows - 1; row >= 0; --row) {
    for (int column = 0; column < map.columns; ++column) {
      for (const double part : colour_at(column, row))
        pixels.push_back(static_cast<png_byte>(part));
    }
  }

  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = static_cast<png_uint_32>(map.columns),
                  .height = static_cast<png_uint_32>(map.rows),
                  .format = PNG_FORMAT_RGB};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::string bytes(size, '\0');
  if (png_image_write_to_memory(&image, bytes.data(), &size, 0, pixels.data(), 0, nullptr) == 0) {
    throw std::runtime_error(std::string("cannot draw the map: ") + image.message);
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace flood
