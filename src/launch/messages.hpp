// The command's own messages on standard error.
#pragma once

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <string>

namespace tocsin::launch {

// Prefixes `text` with the name that this program was invoked by, and appends a newline.
[[nodiscard]] inline std::string as_message(const std::string& text) {
  return std::string(program_invocation_short_name) + ": " + text + "\n";
}

inline void say(const std::string& text) { std::fputs(as_message(text).c_str(), stderr); }

// Returns the exit status that `body` returns; or prints what it throws, and returns failure.
template <typename Body>
[[nodiscard]] int report_errors(const Body& body) {
  try {
    return body();
  } catch (const std::exception& error) {
    say(error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace tocsin::launch
