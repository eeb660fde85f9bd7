// One line of the --events log. docs/events.md lists the kinds and their details.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <variant>
#include <vector>

namespace tocsin {

struct Event {
  using Value = std::variant<std::int64_t, std::string, std::vector<std::int64_t>>;

  std::string kind;
  std::string cause;  // In plain words.
  std::vector<std::pair<std::string, Value>> details;
};

}  // namespace tocsin
