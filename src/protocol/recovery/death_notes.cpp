#include "protocol/recovery/death_notes.hpp"

#include <algorithm>

namespace tocsin::protocol {
namespace {

struct DeathNote {
  ProcessId process;
  bool was_told = false;

  static auto fields(auto& self) { return std::tie(self.process, self.was_told); }
};

}  // namespace

std::vector<Bytes> as_notes(const KnownDeaths& deaths) {
  std::vector<Bytes> notes;
  notes.reserve(deaths.told.size());
  for (const ProcessId process : deaths.told)
    notes.push_back(wire::encode(DeathNote{process, true}));
  for (const ProcessId process : deaths.dead) {
    if (!deaths.told.contains(process)) notes.push_back(wire::encode(DeathNote{process, false}));
  }
  std::ranges::sort(notes);
  return notes;
}

std::optional<ProcessId> find_untold_death(std::span<const Bytes> notes) {
  KnownDeaths all;
  for (const Bytes& bytes : notes) {
    if (const auto note = wire::decode<DeathNote>(bytes)) {
      (note->was_told ? all.told : all.dead).insert(note->process);
    }
  }
  for (const ProcessId process : all.dead) {
    if (!all.told.contains(process)) return process;
  }
  return std::nullopt;
}

}  // namespace tocsin::protocol
