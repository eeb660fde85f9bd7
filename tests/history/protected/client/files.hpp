#pragma once

#include <mpi.h>

#include <cstdio>
#include <string>

#include "step.hpp"

namespace history {

// Changes files in the working folder in many ways. What it writes depends on what it reads back,
// so a change that was not undone, or was undone too far, shows at once.
class Files {
 public:
  explicit Files(int rank);

  std::uint64_t run(const Step& step);
  void finish();

 private:
  void update_in_place(int file, off_t offset, std::size_t count);
  void replace_restart_file(Random& plan);
  void rotate_folder();
  void append_or_truncate(Random& plan);
  void read_back(const std::string& path);
  [[nodiscard]] std::string own(const char* name) const;

  int rank_;
  Digest digest_;
  std::FILE* log_;
  std::FILE* scratch_;
  int common_lines_;
  int common_grid_;
  int tail_;
  std::uint64_t* mapped_;
  MPI_File collective_;
  int folder_count_ = 0;
};

}  // namespace history
