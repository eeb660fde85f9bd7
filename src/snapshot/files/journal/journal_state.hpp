#pragma once

#include <cstdint>
#include <set>
#include <string>

namespace tocsin::snapshot::files {

// What a job learns from the marks in its home journal (run_marks.hpp) before it starts.
struct JournalState {
  std::set<std::uint64_t> versions;  // Empty if there is no journal, or no job has run with it.
  bool is_unclean_copy = false;
  // If the journal is a copy from a clean stop: a file beside it that was made after that stop, and
  // before the copy was put here. A later run may have left it.
  std::string later_file;
  bool is_folder_renamed = false;
  bool is_shared = false;  // By all hosts, in the last job that had several.
  // It is shared, or is new and lies beside one that is. A new host may name its journal otherwise.
  bool is_in_shared_folder = false;
  std::int64_t last_saved_ns = 0;  // When the newest of `versions` was marked.
};

}  // namespace tocsin::snapshot::files
