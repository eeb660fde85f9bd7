#include "mpi/environment/fortran_units.hpp"

#include <dlfcn.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>

namespace tocsin::mpi {
namespace {

// What gfortran passes to its library for INQUIRE(FILE=file, NUMBER=number, IOSTAT=status).
// Compiled programs depend on this layout, so it is fixed. The library reads only the fields that
// `flags` names.
struct Inquiry {
  static constexpr std::int32_t has_status = 1 << 5;
  static constexpr std::int32_t has_number = 1 << 9;
  static constexpr std::int32_t has_file = 1 << 14;

  std::int32_t flags = has_status | has_number | has_file;
  std::array<std::byte, 36> unit_and_source_line{};
  std::int32_t* status = nullptr;
  std::array<void*, 2> exist_and_opened{};
  std::int32_t* number = nullptr;
  std::array<void*, 4> name_and_positions{};
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::array<std::byte, 512> other_specifiers{};
};

template <typename Argument>
auto find_function(const char* name) {
  return reinterpret_cast<void (*)(Argument*)>(::dlsym(RTLD_DEFAULT, name));
}

auto find_flush() { return find_function<std::int32_t>("_gfortran_flush_i4"); }
auto find_inquire() { return find_function<Inquiry>("_gfortran_st_inquire"); }

// -1 if no unit is connected to the file.
std::int32_t unit_of(const std::string& path) {
  std::int32_t status = 0;
  std::int32_t unit = -1;
  Inquiry inquiry{
      .status = &status, .number = &unit, .file = path.data(), .file_length = path.size()};
  find_inquire()(&inquiry);
  return unit;
}

}  // namespace

bool has_fortran_units() { return find_flush() != nullptr && find_inquire() != nullptr; }

void flush_fortran_units() {
  const auto flush = find_flush();
  flush(nullptr);

  // That skipped the negative units, which NEWUNIT= gives. Their numbers cannot simply be tried:
  // a write to a string also leaves a negative unit behind, and flushing that one crashes.
  std::error_code error;
  std::filesystem::directory_iterator open_file("/proc/self/fd", error);
  for (; open_file != std::filesystem::directory_iterator(); open_file.increment(error)) {
    if (std::int32_t unit = unit_of(open_file->path()); unit < -1) flush(&unit);
  }
}

}  // namespace tocsin::mpi
