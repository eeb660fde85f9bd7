#pragma once

#include <mpi.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tocsin::mpi {

// Keys and values, in the order in which the keys were first set.
class Info {
 public:
  using Entry = std::pair<std::string, std::string>;

  [[nodiscard]] std::optional<std::string_view> get(std::string_view key) const;
  void set(std::string_view key, std::string_view value);
  // False if there was no such key.
  bool erase(std::string_view key);

  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
};

[[nodiscard]] Info& to_info(MPI_Info handle, const char* argument);
// MPI_INFO_NULL stands for no hints.
[[nodiscard]] const Info& to_hints(MPI_Info handle, const char* argument);
[[nodiscard]] MPI_Info add_info(Info info);
// For a call that hands out memory: `usual`, or more if `mpi_minimum_memory_alignment` asks for it.
[[nodiscard]] std::size_t alignment_for(const Info& info, std::size_t usual);

}  // namespace tocsin::mpi
