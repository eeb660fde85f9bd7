#include "fortran/known_compiler.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>

#include <algorithm>
#include <cstring>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "base/build_id.hpp"
#include "base/descriptor.hpp"

namespace tocsin::fortran {
namespace {

// Empty if the file has no such section, or it is a long one.
std::string section_of_file(int file, std::string_view name) {
  const auto read = [file](void* place, std::size_t size, std::size_t offset) {
    return ::pread(file, place, size, static_cast<off_t>(offset)) == static_cast<ssize_t>(size);
  };
  const auto contents_of = [&](const Elf64_Shdr& section) {
    constexpr std::size_t size_max = 1 << 20;
    std::string text(section.sh_size <= size_max ? section.sh_size : 0, '\0');
    return read(text.data(), text.size(), section.sh_offset) ? text : "";
  };
  Elf64_Ehdr header{};
  if (!read(&header, sizeof header, 0) || header.e_shstrndx >= header.e_shnum) return "";
  std::vector<Elf64_Shdr> sections(header.e_shnum);
  if (!read(sections.data(), sections.size() * sizeof(Elf64_Shdr), header.e_shoff)) return "";
  const std::string names = contents_of(sections[header.e_shstrndx]);
  const auto found = std::ranges::find_if(sections, [&](const Elf64_Shdr& section) {
    return section.sh_name < names.size() && &names[section.sh_name] == name;
  });
  return found != sections.end() ? contents_of(*found) : "";
}

// Its lines are like "GCC: (Debian 12.2.0-14) 12.2.0", one for each compiler that had a part.
bool is_from_gcc_12(int file) {
  std::istringstream comment(section_of_file(file, ".comment"));
  bool is_found = false;
  for (std::string line; std::getline(comment, line, '\0');) {
    if (!line.starts_with("GCC: ")) continue;
    if (line.find(") 12.") == line.npos) return false;
    is_found = true;
  }
  return is_found;
}

// Only such code can have an intrinsic allocate an array, or pass one to us.
bool has_fortran(int file) {
  return std::ranges::any_of(dynamic_names_of_file(file), [](const std::string& name) {
    return name.starts_with("_gfortran_") || name.find("_f08ts_") != name.npos;
  });
}

bool examine_objects() {
  std::vector<std::string> paths{"/proc/self/exe"};
  const auto add = [](dl_phdr_info* object, std::size_t, void* all) {
    if (std::strchr(object->dlpi_name, '/') != nullptr)
      static_cast<std::vector<std::string>*>(all)->emplace_back(object->dlpi_name);
    return 0;
  };
  ::dl_iterate_phdr(add, &paths);
  Dl_info own{};
  ::dladdr(reinterpret_cast<void*>(&examine_objects), &own);
  bool is_found = false;
  for (const std::string& path : paths) {
    if (path == own.dli_fname || path.find("/libgfortran") != path.npos) continue;
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (file && !has_fortran(file.get())) continue;
    if (!is_from_gcc_12(file.get())) return false;
    is_found = true;
  }
  return is_found;
}

unsigned long long count_loads() {
  unsigned long long count = 0;
  const auto note = [](dl_phdr_info* object, std::size_t, void* result) {
    *static_cast<unsigned long long*>(result) = object->dlpi_adds;
    return 1;
  };
  ::dl_iterate_phdr(note, &count);
  return count;
}

}  // namespace

bool is_all_from_gfortran_12() {
  thread_local unsigned long long loads_seen = 0;
  thread_local bool answer = false;
  const unsigned long long loads = count_loads();
  if (std::exchange(loads_seen, loads) != loads) answer = examine_objects();
  return answer;
}

}  // namespace tocsin::fortran
