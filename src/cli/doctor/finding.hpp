#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>

namespace tocsin::cli {

struct Finding {
  enum class Grade : std::uint8_t {
    fine,
    doubtful,  // The job will start, but may be slow or come to grief later.
    fatal,
  };

  Grade grade = Grade::fine;
  std::string text;  // Further lines give the cure.

  auto operator<=>(const Finding&) const = default;
  static auto fields(auto& self) { return std::tie(self.grade, self.text); }
};

}  // namespace tocsin::cli
