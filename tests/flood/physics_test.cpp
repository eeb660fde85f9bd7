// The solver against exact solutions of the shallow water equations.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "physics/tile.hpp"

namespace flood {
namespace {

using Field = std::function<double(double x, double y)>;

// The whole grid as one tile.
class Basin {
 public:
  Basin(Scenario scenario, int columns, int rows)
      : scenario_(std::move(scenario)), grid_{0, 0, columns, rows}, tile_(scenario_, grid_, grid_) {
    tile_.set_initial_water();
  }

  void run_until(double end) {
    for (double seconds = 0; seconds < end;) {
      const double step = std::min(tile_.step_limit(), end - seconds);
      for (const Edge edge : edges) tile_.fill_rim_as_boundary(edge, seconds);
      tile_.advance(seconds, step);
      seconds += step;
    }
  }

  [[nodiscard]] double mean(const std::function<double(const Water&, int, int)>& of) const {
    double sum = 0;
    for (int row = 0; row < grid_.rows; ++row) {
      for (int column = 0; column < grid_.columns; ++column)
        sum += of(tile_.cell(column, row).water, column, row);
    }
    return sum / grid_.columns / grid_.rows;
  }
  [[nodiscard]] double mean_depth() const {
    return mean([](const Water& water, int, int) { return water.depth; });
  }
  // The L1 error, as a share of all the water.
  [[nodiscard]] double error_from(const Field& depth) const {
    return mean([&](const Water& water, int column, int row) {
             return std::abs(water.depth - depth(tile_.x(column), tile_.y(row)));
           }) /
           mean_depth();
  }

 private:
  Scenario scenario_;
  Patch grid_;
  Tile tile_;
};

// The scheme is of first order, and a little less at a moving shore.
void expect_convergence(const std::function<double(int cells)>& error_at, int coarsest,
                        double finest_error_max) {
  double error = error_at(coarsest);
  for (int cells = 2 * coarsest; cells <= 8 * coarsest; cells *= 2) {
    const double finer = error_at(cells);
    std::printf("%d cells: error %.5f, order %.2f\n", cells, finer, std::log2(error / finer));
    EXPECT_GT(std::log2(error / finer), 0.65) << cells;
    error = finer;
  }
  EXPECT_LT(error, finest_error_max);
}

// Ritter (1892): a metre of water is let go onto a dry bed.
double dam_break_error(int cells, bool northwards) {
  constexpr double end = 6;
  const auto along = [=](double x, double y) { return (northwards ? y : x) - 50; };
  Basin basin({.width = 100,
               .height = 100,
               .bed = [](double, double) { return 0.0; },
               .initial_water = [&](double x, double y,
                                    double) { return Water{along(x, y) < 0 ? 1.0 : 0.0}; }},
              northwards ? 1 : cells, northwards ? cells : 1);
  basin.run_until(end);
  return basin.error_from([&](double x, double y) {
    const double wave = std::sqrt(gravity);
    const double local_wave = std::clamp((2 * wave - along(x, y) / end) / 3, 0.0, wave);
    return local_wave * local_wave / gravity;
  });
}

TEST(Physics, ADamBreakConvergesOnRittersSolution) {
  expect_convergence([](int cells) { return dam_break_error(cells, false); }, 200, 0.005);
  EXPECT_EQ(dam_break_error(200, false), dam_break_error(200, true));
}

// Thacker (1981): a tilted plane of water circles in a paraboloid, wetting and drying its sides.
TEST(Physics, ThackersBowlConvergesOnItsExactSolution) {
  constexpr double rest_depth = 0.1;
  constexpr double orbit = 0.5;
  const double frequency = std::sqrt(2 * gravity * rest_depth);
  const auto square = [](double x, double y) { return (x - 2) * (x - 2) + (y - 2) * (y - 2); };
  const auto depth = [&](double x, double y, double angle) {
    return std::max(
        0.0, rest_depth * (1 - square(x - orbit * std::cos(angle), y - orbit * std::sin(angle))));
  };
  const Scenario bowl{.width = 4,
                      .height = 4,
                      .bed = [&](double x, double y) { return rest_depth * (square(x, y) - 1); },
                      .initial_water =
                          [&](double x, double y, double) {
                            return Water{depth(x, y, 0), 0, depth(x, y, 0) * orbit * frequency};
                          }};

  expect_convergence(
      [&](int cells) {
        constexpr double angle = 1.5 * std::numbers::pi;
        Basin basin(bowl, cells, cells);
        const double before = basin.mean_depth();
        basin.run_until(angle / frequency);
        EXPECT_NEAR(basin.mean_depth() / before, 1, 1e-12);
        return basin.error_from([&](double x, double y) { return depth(x, y, angle); });
      },
      32, 0.07);
}

Scenario calm_coast() {
  Scenario scenario = built_in_coast();
  scenario.storm.reset();
  return scenario;
}

TEST(Physics, ALakeAtRestStaysAtRest) {
  const Scenario lake = calm_coast();
  Basin basin(lake, 96, 80);
  basin.run_until(4 * 3600);
  EXPECT_LT(basin.error_from([&](double x, double y) { return std::max(0.0, -lake.bed(x, y)); }),
            1e-13);
  EXPECT_LT(basin.mean([](const Water& water, int, int) {
    return std::hypot(water.flow_x, water.flow_y);
  }),
            1e-11);
}

TEST(Physics, MassIsConservedWhileAWaveFloodsTheLand) {
  Scenario scenario = calm_coast();
  scenario.initial_water = [](double x, double y, double bed) {
    return Water{std::max(0.0, (x + y < 40e3 ? 12 : 0) - bed)};
  };
  Basin basin(scenario, 96, 80);
  const auto wet_share = [&] {
    return basin.mean([](const Water& water, int, int) { return water.depth > 0.05; });
  };
  const double depth_before = basin.mean_depth();
  const double wet_before = wet_share();
  basin.run_until(4 * 3600);
  ASSERT_GT(wet_share(), wet_before + 0.05);
  EXPECT_NEAR(basin.mean_depth() / depth_before, 1, 1e-12);
}

}  // namespace
}  // namespace flood
