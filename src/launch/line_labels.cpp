#include "launch/line_labels.hpp"

#include <fmt/format.h>

#include "base/error.hpp"

namespace tocsin::launch {
namespace {

std::string fill_in(std::string_view pattern, std::string_view rank, std::string_view host) {
  std::string label;
  for (std::size_t at = 0; at < pattern.size(); ++at) {
    if (pattern[at] != '%') {
      label += pattern[at];
      continue;
    }
    const std::string_view escape = pattern.substr(at++, 2);
    if (escape != "%r" && escape != "%h" && escape != "%%")
      throw Error(fmt::format("`{}` is none of %r, %h and %%", escape));
    label += escape == "%r" ? rank : escape == "%h" ? host : "%";
  }
  return label;
}

}  // namespace

agent::OutputStyle fill_in_labels(agent::OutputStyle patterns, std::optional<std::uint32_t> rank,
                                  std::string_view host) {
  for (std::string* label : {&patterns.output_label, &patterns.error_label})
    *label = fill_in(*label, rank ? std::to_string(*rank) : "-", host);
  return patterns;
}

}  // namespace tocsin::launch
