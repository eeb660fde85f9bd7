#include "fortran/symbolic_copies.hpp"

#include <dlfcn.h>
#include <link.h>

#include <array>
#include <span>
#include <string>
#include <string_view>

namespace tocsin::fortran {
namespace {

constexpr std::array block_names{"mpipriv1_",
                                 "mpipriv2_",
                                 "mpiprivc_",
                                 "mpifcmb5_",
                                 "mpifcmb9_",
                                 "mpi_fortran_bottom_",
                                 "mpi_fortran_in_place_",
                                 "mpi_fortran_errcodes_ignore_",
                                 "mpi_fortran_unweighted_",
                                 "mpi_fortran_weights_empty_",
                                 "mpi_fortran_status_ignore_",
                                 "mpi_fortran_statuses_ignore_"};

int list_if_symbolic(dl_phdr_info* object, std::size_t /*size*/, void* paths) {
  for (const Elf64_Phdr& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(object->dlpi_addr + segment.p_vaddr);
    for (; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_SYMBOLIC ||
          (entry->d_tag == DT_FLAGS && (entry->d_un.d_val & DF_SYMBOLIC) != 0)) {
        static_cast<std::vector<std::string>*>(paths)->emplace_back(object->dlpi_name);
        break;
      }
    }
  }
  return 0;
}

}  // namespace

bool SymbolicCopy::is_still_there() const {
  Dl_info found{};
  return ::dladdr(reinterpret_cast<const void*>(begin), &found) != 0 &&
         found.dli_sname != nullptr && std::string_view(found.dli_sname) == name;
}

std::vector<SymbolicCopy> find_symbolic_copies() {
  std::vector<std::string> paths;
  ::dl_iterate_phdr(list_if_symbolic, &paths);
  std::vector<SymbolicCopy> copies;
  for (const std::string& path : paths) {
    void* const library = ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    for (const char* name : block_names) {
      const void* own = ::dlsym(library, name);
      const void* shared = ::dlsym(RTLD_DEFAULT, name);
      Dl_info ignored{};
      void* symbol = nullptr;
      if (own == nullptr || shared == nullptr ||
          ::dladdr1(own, &ignored, &symbol, RTLD_DL_SYMENT) == 0)
        continue;
      copies.push_back({reinterpret_cast<std::uintptr_t>(own),
                        static_cast<Elf64_Sym*>(symbol)->st_size,
                        reinterpret_cast<std::uintptr_t>(shared), name});
    }
    ::dlclose(library);
    ::dlerror();  // The program would take a missing name for an error of its own.
  }
  return copies;
}

}  // namespace tocsin::fortran
