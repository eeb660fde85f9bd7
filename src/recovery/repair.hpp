// Mends a communicator. A shrink is one agreement; a repair adds a broadcast and a second one.
//
//   1. The members agree on who is left, and on whether anything needs mending.
//   2. The first survivor sponsors the replacements: it has them started, borrows a key for the
//      full group, and broadcasts both.
//   3. The survivors agree that all of them have heard. If not, those left go back to 2.
//   4. Everyone builds the communicator, and the sponsor welcomes the replacements into it.
//
// Nobody waits to hear from a replacement. One that dies, or whose sponsor dies before the welcome,
// is just a dead member of the new communicator, and the program's next call fails as usual.
#pragma once

#include <cstdint>
#include <vector>

#include "recovery/exchange.hpp"

namespace tocsin::recovery {

enum class Policy : std::uint8_t { repair, shrink };

enum class Outcome : std::uint8_t {
  finished,
  interrupted,  // By a death or a revoke.
  gave_up,
};

struct Mending {
  Outcome outcome =
      Outcome::finished;              // The worst of the members'. A death interrupts in any case.
  messaging::CommunicatorRef mended;  // Unless finished.
  std::vector<std::int64_t> dead_ranks;
  bool first_survivor = false;  // True at one rank, which speaks for all.
};

// Collective. Replacements get `note` in their greeting. Throws Trouble at every rank alike.
[[nodiscard]] Mending mend(Communicator& comm, Policy policy, Outcome own, const Bytes& note);

}  // namespace tocsin::recovery
