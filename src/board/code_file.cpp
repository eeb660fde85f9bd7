#include "board/code_file.hpp"

#include <link.h>
#include <sys/auxv.h>

#include <algorithm>
#include <span>

#include "base/build_id.hpp"

namespace tocsin::board {
namespace {

using Kind = CodeFile::Kind;

// Reads the mapped notes, since the file at the object's path may have been replaced.
std::string build_id_of(const dl_phdr_info& object) {
  for (const Elf64_Phdr& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    const auto* notes = reinterpret_cast<const std::byte*>(object.dlpi_addr + segment.p_vaddr);
    std::string id = find_build_id({notes, segment.p_memsz}, segment.p_align);
    if (!id.empty()) return id;
  }
  return {};
}

}  // namespace

std::string CodeFile::name() const {
  if (kind == Kind::executable) return "";
  std::string name = path.substr(path.rfind('/') + 1);
  name.resize(std::min(name.size(), name.rfind(".so")));
  // A version has a dot. A number without one, as in "stage_2", tells libraries apart.
  const std::size_t version = name.find_last_not_of("0123456789.-") + 1;
  if (version > 0 && name.find('.', version) != std::string::npos) name.resize(version);
  return name;
}

std::vector<CodeFile> list_loaded_objects() {
  std::vector<CodeFile> files;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* result) {
        auto& listed = *static_cast<std::vector<CodeFile>*>(result);
        const std::string name = object->dlpi_name;
        if (listed.empty()) {
          listed.push_back({Kind::executable, "/proc/self/exe", build_id_of(*object)});
        } else if (name.find('/') != std::string::npos) {  // Skips the vDSO.
          const bool is_linker = object->dlpi_addr == ::getauxval(AT_BASE);
          listed.push_back(
              {is_linker ? Kind::dynamic_linker : Kind::library, name, build_id_of(*object)});
        }
        return 0;
      },
      &files);
  return files;
}

}  // namespace tocsin::board
