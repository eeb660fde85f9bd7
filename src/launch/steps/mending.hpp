// How to make a run's part of a file hold `wanted`. The part begins where the run first wrote, and
// `found` is all that the file holds from there on. These functions do no I/O.
//
//   `found` is                          The file
//   `wanted`, or a prefix of it         gets the rest
//   only what the run has written       is cut back, and gets `wanted`
//   mixed with somebody else's output   gets the lines that it lacks, and keeps any repeats
//
// A part that was complete is never cut. If it lacks lines, the file has been made anew since, and
// what it holds there is somebody else's.
#pragma once

#include <string>
#include <string_view>

namespace tocsin::launch {

struct Mending {
  enum class Kind : std::uint8_t { go_on, cut_back, add_lines, begin_anew };

  Kind kind = Kind::go_on;
  std::string_view rest;  // For `go_on`.
  std::string lines;      // For `add_lines`.
};

struct PartOfFile {
  std::string_view found;
  std::string_view written;  // The run's own copy, which may be ahead of the file.
  bool is_complete = false;
  bool may_be_cut = false;
};

[[nodiscard]] Mending plan_mending(const PartOfFile& part, std::string_view wanted);

// `text` without the messages of mpiexec's with which it ends.
[[nodiscard]] std::string_view without_last_messages(std::string_view text);

}  // namespace tocsin::launch
