// The input and the result of an agreement (MPIX_Comm_agree or MPIX_Comm_shrink).
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tocsin {

// All members give a group's agreements the same sequence numbers, because they call them in the
// same order. A revoke may make a member skip an agreement that the library started internally, so
// those are numbered in a separate series.
enum class AgreementSeries : std::uint8_t { program, library };

struct AgreementKey {
  ContextId group;
  AgreementSeries series = AgreementSeries::program;
  std::uint64_t sequence = 0;  // Counts from 0.

  friend auto operator<=>(const AgreementKey&, const AgreementKey&) = default;
  static auto fields(auto& self) { return std::tie(self.group, self.series, self.sequence); }
};

struct Vote {
  std::uint64_t flags = ~std::uint64_t{0};
  std::vector<ProcessId> acknowledged;  // Failures that the program has acknowledged. Sorted.
  bool wants_group = false;             // A shrink: the decision must include a new context id.
  std::vector<ProcessId> newcomers;     // Also to be members of that new group. Sorted.
  std::vector<Bytes> notes;             // Opaque to the agreement. Sorted.

  static auto fields(auto& self) {
    return std::tie(self.flags, self.acknowledged, self.wants_group, self.newcomers, self.notes);
  }
};

struct Decision {
  std::uint64_t flags = 0;  // The bitwise AND of the votes.
  // Every member that cast no vote, and every one whose death a voter knew of. Sorted.
  std::vector<ProcessId> dead;
  bool all_acknowledged = true;  // Every voter had acknowledged all of `dead`.
  std::optional<ContextId> new_group;
  std::vector<Bytes> notes;  // Those of all the votes, each once. Sorted.

  friend bool operator==(const Decision&, const Decision&) = default;
  static auto fields(auto& self) {
    return std::tie(self.flags, self.dead, self.all_acknowledged, self.new_group, self.notes);
  }
};

}  // namespace tocsin
