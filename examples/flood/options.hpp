#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <variant>

#include "physics/tile.hpp"

namespace flood {

struct Options {
  Patch grid;
  int tile_side = 32;
  std::int64_t steps = 4000;
  std::string bathymetry;

  // Going on without the dead needs no replacement; that gain was not measured. It is off because
  // each survivor then has more work. Turn it on if there is no room to start replacements. See
  // journal/flood-model.md and journal/repair.md.
  bool shrink = false;
  std::int64_t checkpoint_every = 100;
  // Lets a run resume after all its nodes are lost; the work that this saves was not measured. It
  // is off because it needs a folder, and a flushed checkpoint took 5.5 s of processor time against
  // 2.5. Set it for a run that is too dear to repeat. See journal/checkpoints.md.
  std::string checkpoint_folder;

  double step_ms = 0;
  std::size_t halo_bytes = 0;

  std::string output = "flood";  // Empty for none.
};

// The options, or else the status to exit with. Help and errors are printed if `prints_errors`.
[[nodiscard]] std::variant<Options, int> parse_options(int argc, char** argv, bool prints_errors);

}  // namespace flood
