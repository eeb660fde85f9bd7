// Command-line flags, each described once: one row gives the parser, the help and the suggestions.
//
// Every name is taken with one dash or two, because scripts written for other launchers say both
// `-np` and `--np`.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace tocsin::launch {

using Words = std::span<const std::string>;

struct Flag {
  std::vector<std::string_view> names;      // With their dashes. The help shows the first.
  std::vector<std::string_view> values;     // What the help calls each value that follows.
  std::string_view help;                    // Empty for a flag that the help leaves out.
  std::function<void(Words values)> apply;  // May throw Error. Empty for a flag that is ignored.
  bool is_refused = false;                  // `apply` says why, whatever value the flag is given.
};

// Applies the flags that `words` begins with, and returns the rest. Throws Error.
[[nodiscard]] Words parse_flags(std::span<const Flag> flags, Words words);
[[nodiscard]] std::string describe_flags(std::span<const Flag> flags);

// " Did you mean X?" if one of `names` is close to `word`, or else nothing.
[[nodiscard]] std::string suggestion(std::string_view word,
                                     std::span<const std::string_view> names);

// These throw Error.
[[nodiscard]] std::uint32_t parse_number(std::string_view text, std::uint32_t least,
                                         std::uint32_t most);
[[nodiscard]] std::vector<std::string> split_command(const std::string& text);  // At white space.
[[nodiscard]] Duration parse_duration(std::string_view text);
[[nodiscard]] std::uint64_t parse_size(std::string_view text);

// Actions for `Flag::apply` that store the flag's value in `target`.
template <typename Target>
auto number_into(Target& target, std::uint32_t least, std::uint32_t most) {
  return [&target, least, most](Words values) { target = parse_number(values[0], least, most); };
}

inline auto duration_into(Duration& target) {
  return [&target](Words values) { target = parse_duration(values[0]); };
}

inline auto text_into(std::string& target) {
  return [&target](Words values) { target = values[0]; };
}

}  // namespace tocsin::launch
