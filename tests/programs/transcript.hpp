// What one rank saw, a line for each observation, and typed memory to observe.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <cstring>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

#include "random_types.hpp"

class Transcript {
 public:
  explicit Transcript(const std::string& path) : file_(path) {}

  template <typename Number = long>
  void note(const std::string& what, const std::vector<Number>& numbers) {
    file_ << ++line_ << ' ' << what;
    for (const Number number : numbers) file_ << ' ' << number;
    file_ << std::endl;
  }
  void note_bytes(const std::string& what, const std::vector<char>& bytes) {
    const std::string_view all(bytes.data(), bytes.size());
    note<std::size_t>(what, {all.size(), std::hash<std::string_view>()(all)});
  }

 private:
  std::ofstream file_;
  int line_ = 0;
};

// Room for `count` items, all of it filled from `seed`, so that a write into a gap shows.
struct Memory {
  Memory(MPI_Datatype type, long count, unsigned seed) {
    MPI_Aint lower = 0;
    MPI_Aint span = 0;
    MPI_Type_get_true_extent(type, &lower, &span);
    bytes.resize(span + count * extent_of(type) + 32);
    std::minstd_rand random(seed + 1);
    for (char& byte : bytes) byte = static_cast<char>(random() >> 8);
    base = reinterpret_cast<char*>(reinterpret_cast<std::uintptr_t>(bytes.data()) - (lower & -16));
  }

  std::vector<char> bytes;
  char* base;
};
