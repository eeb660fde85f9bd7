#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "board/code_file.hpp"
#include "board/file_ages.hpp"

namespace tocsin::board {

// Lists the executable and the libraries of this process, also those that it has closed again.
class LoadedCode {
 public:
  // The files that no earlier call returned, with those of the same names that one did, which the
  // agent needs in order to judge them. It takes some tens of nanoseconds if there are none.
  [[nodiscard]] std::vector<CodeFile> take_new();

 private:
  [[nodiscard]] bool is_generated(const CodeFile& file);

  FileAges ages_;
  std::optional<std::uint64_t> change_count_;            // The dynamic linker's, at the last call.
  std::set<CodeFile> loaded_;                            // As they were listed at the last call.
  std::map<std::string, std::set<CodeFile>> installed_;  // By name: all but the generated files.
};

}  // namespace tocsin::board
