#pragma once

#include <cstdint>
#include <string>

namespace tocsin::agent {

// Why a checkpoint was not taken.
struct Obstacle {
  // What had no room for the images. `folder` stands for any failure of a shared one.
  enum class Lack : std::uint8_t { none, memory, folder };

  bool may_pass = false;
  std::string text;  // A whole message for the user.
  // If it is in a process: a number that changes as that process makes MPI calls.
  std::uint64_t activity = 0;
  std::uint64_t subject = 0;  // Tells apart the things that one text may name, such as files.
  Lack lack = Lack::none;
};

}  // namespace tocsin::agent
