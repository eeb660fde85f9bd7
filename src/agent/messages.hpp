// What one agent sends to another through `protocol::Node::send`.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <variant>

#include "board/messages.hpp"

namespace tocsin::agent {

struct SpawnWanted {
  ProcessId sponsor;
  board::Spawn request;
  static auto fields(auto& self) { return std::tie(self.sponsor, self.request); }
};

struct SpawnDone {
  ProcessId sponsor;
  board::Spawned reply;
  static auto fields(auto& self) { return std::tie(self.sponsor, self.reply); }
};

// How the job ended. To send it is to say goodbye.
struct Verdict {
  std::uint8_t status = 0;
  std::string explanation;  // Empty if the job succeeded.
  NodeId speaker{};         // The one node that prints it.
  static auto fields(auto& self) { return std::tie(self.status, self.explanation, self.speaker); }
};

using Message = std::variant<SpawnWanted, SpawnDone, Verdict>;

}  // namespace tocsin::agent
