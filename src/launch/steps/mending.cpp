#include "launch/steps/mending.hpp"

#include <algorithm>
#include <cerrno>
#include <unordered_map>

namespace tocsin::launch {
namespace {

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
  text.remove_prefix(line.size());
  return line;
}

bool begins_message(std::string_view line) {
  return line.starts_with("mpiexec: ") ||
         line.starts_with(std::string(program_invocation_short_name) + ": ");
}

// mpiexec's copy lacks the messages that it prints before and after a job.
bool is_all_written(std::string_view found, std::string_view written) {
  for (bool is_in_message = false; !written.starts_with(found);) {
    const std::string_view line = take_line(found);
    if (written.starts_with(line)) {
      written.remove_prefix(line.size());
      is_in_message = false;
      continue;
    }
    is_in_message = begins_message(line) || (is_in_message && line.starts_with("  "));
    if (!is_in_message) return false;
  }
  return true;
}

// The usual case for a log, which takes no memory however long that is.
bool has_lines_in_order(std::string_view found, std::string_view wanted) {
  while (!found.empty() && !wanted.empty()) {
    const std::string_view line = take_line(found);
    if (wanted.starts_with(line)) wanted.remove_prefix(line.size());
  }
  return wanted.empty();
}

// Lines are counted, and not compared in order, since those of different nodes may pass each other.
std::string lines_missing_from(std::string_view found, std::string_view wanted) {
  const auto without_end = [](std::string_view line) { return line.substr(0, line.find('\n')); };
  std::unordered_map<std::string_view, std::ptrdiff_t> counts;
  while (!found.empty()) ++counts[without_end(take_line(found))];
  std::string missing;
  while (!wanted.empty()) {
    const std::string_view line = take_line(wanted);
    if (counts[without_end(line)]-- <= 0) missing += line;
  }
  return missing;
}

}  // namespace

std::string_view without_last_messages(std::string_view text) {
  for (std::string_view rest = text; rest.size() > 1 && rest.ends_with('\n');) {
    const std::string_view line = rest.substr(rest.rfind('\n', rest.size() - 2) + 1);
    rest.remove_suffix(line.size());
    // These mark the lines that are repeated after them.
    if (line.find(": rollback to ") != line.npos || line.starts_with("  Rolling ")) break;
    if (begins_message(line)) {
      text = rest;
    } else if (!line.starts_with("  ")) {
      break;
    }
  }
  return text;
}

Mending plan_mending(const PartOfFile& part, std::string_view wanted) {
  using enum Mending::Kind;
  const std::string_view found = part.found;
  if (wanted.starts_with(found)) return {go_on, wanted.substr(found.size())};
  if (part.may_be_cut && !part.is_complete && is_all_written(found, part.written))
    return {cut_back};
  if (found.starts_with(wanted) || has_lines_in_order(found, wanted)) return {add_lines};
  std::string missing = lines_missing_from(found, wanted);
  if (part.is_complete && !missing.empty()) return {begin_anew};
  // A full disk may have torn the last line.
  const std::string_view torn = found.substr(found.rfind('\n') + 1);
  if (missing.starts_with(torn)) {
    missing.erase(0, torn.size());
  } else if (!missing.empty()) {
    missing.insert(0, "\n");
  }
  return {add_lines, {}, std::move(missing)};
}

}  // namespace tocsin::launch
