#include "fortran/sentinel_copies.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <mutex>
#include <set>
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
                                 "mpifcmba_",
                                 "mpi_fortran_bottom_",
                                 "mpi_fortran_in_place_",
                                 "mpi_fortran_errcodes_ignore_",
                                 "mpi_fortran_unweighted_",
                                 "mpi_fortran_weights_empty_",
                                 "mpi_fortran_status_ignore_",
                                 "mpi_fortran_statuses_ignore_"};

struct LoadedObject {
  std::string path;  // Empty for the program itself.
  Elf64_Addr base;
  std::vector<Elf64_Phdr> segments;
  bool uses_mpichs_f08;  // Whose sentinels are not in common blocks.
};

std::uint64_t count_loads_and_unloads() {
  std::uint64_t count = 0;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* result) {
        *static_cast<std::uint64_t*>(result) = object->dlpi_adds + object->dlpi_subs;
        return 1;
      },
      &count);
  return count;
}

// The names of the object's dynamic symbols, each followed by a null.
std::string_view dynamic_strings(const dl_phdr_info& object) {
  Elf64_Addr address = 0;
  std::size_t size = 0;
  for (const Elf64_Phdr& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(object.dlpi_addr + segment.p_vaddr);
    for (; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_STRTAB) address = entry->d_un.d_ptr;
      if (entry->d_tag == DT_STRSZ) size = entry->d_un.d_val;
    }
  }
  // The dynamic linker does not relocate a read-only dynamic section, such as the vDSO's.
  if (address < object.dlpi_addr) address += object.dlpi_addr;
  return {reinterpret_cast<const char*>(address), size};
}

// Whether the object imports or exports a name such as `mpi_send_` or `mpipriv1_`. The calls of
// Open MPI's mpi_f08 do not count, since its sentinels are not in common blocks.
bool uses_mpi_from_fortran(const dl_phdr_info& object) {
  const std::string_view strings = dynamic_strings(object);
  const bool is_for_open_mpi = strings.find("libmpi_usempif08") != std::string_view::npos;
  for (std::size_t at = strings.find("mpi"); at != std::string_view::npos;
       at = strings.find("mpi", at + 1)) {
    const std::string_view name = strings.data() + at;
    if (is_for_open_mpi && (name.ends_with("_f08_") || name.starts_with("mpi_fortran_"))) continue;
    const bool is_whole_name = strings[at - 1] == '\0' || strings[at - 1] == 'p';
    if (is_whole_name && name.ends_with('_') &&
        (name.starts_with("mpi_") || name.starts_with("mpipriv"))) {
      return true;
    }
  }
  return false;
}

std::vector<LoadedObject> objects_that_use_mpi_from_fortran() {
  std::vector<LoadedObject> objects;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* result) {
        if (uses_mpi_from_fortran(*object)) {
          static_cast<std::vector<LoadedObject>*>(result)->push_back(
              {object->dlpi_name,
               object->dlpi_addr,
               {object->dlpi_phdr, object->dlpi_phdr + object->dlpi_phnum},
               dynamic_strings(*object).find("_f08ts_") != std::string_view::npos});
        }
        return 0;
      },
      &objects);
  return objects;
}

void add_copy(const char* name, std::uintptr_t begin, std::size_t size,
              std::vector<SentinelCopy>& copies) {
  const auto shared = reinterpret_cast<std::uintptr_t>(::dlsym(RTLD_DEFAULT, name));
  if (shared != 0 && shared != begin) copies.push_back({begin, size, shared});
}

// Returns whether the object itself exports any block.
bool add_exported_copies(const LoadedObject& object, std::vector<SentinelCopy>& copies) {
  const char* path = object.path.empty() ? nullptr : object.path.c_str();
  void* const library = ::dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return false;
  bool exports_any = false;
  for (const char* name : block_names) {
    const void* address = ::dlsym(library, name);
    Dl_info ignored{};
    void* owner = nullptr;
    void* symbol = nullptr;
    if (address == nullptr || ::dladdr1(address, &ignored, &owner, RTLD_DL_LINKMAP) == 0 ||
        static_cast<link_map*>(owner)->l_addr != object.base) {
      continue;
    }
    ::dladdr1(address, &ignored, &symbol, RTLD_DL_SYMENT);
    add_copy(name, reinterpret_cast<std::uintptr_t>(address),
             static_cast<Elf64_Sym*>(symbol)->st_size, copies);
    exports_any = true;
  }
  ::dlclose(library);
  return exports_any;
}

// The items in `size` bytes at `offset`, or none if the file is shorter.
template <typename Item>
std::vector<Item> read_items(std::ifstream& file, std::size_t offset, std::size_t size) {
  const auto file_size = static_cast<std::streamoff>(file.seekg(0, std::ios::end).tellg());
  if (!file || size > std::size_t(file_size) || offset > file_size - size) return {};
  std::vector<Item> items(size / sizeof(Item));
  file.seekg(static_cast<std::streamoff>(offset))
      .read(reinterpret_cast<char*>(items.data()), std::ssize(items) * sizeof(Item));
  return items;
}

// A hidden block is named only in the file's symbol table, which is not loaded. Returns whether
// that table could be read.
bool add_hidden_copies(const LoadedObject& object, std::vector<SentinelCopy>& copies) {
  std::ifstream file(object.path.empty() ? "/proc/self/exe" : object.path, std::ios::binary);
  const auto header = read_items<Elf64_Ehdr>(file, 0, sizeof(Elf64_Ehdr));
  if (header.empty()) return false;
  // The path may lead to another build by now, whose addresses would mean nothing.
  const auto loaded = std::as_bytes(std::span(object.segments));
  if (!std::ranges::equal(read_items<std::byte>(file, header[0].e_phoff, loaded.size()), loaded))
    return false;
  const auto sections =
      read_items<Elf64_Shdr>(file, header[0].e_shoff, header[0].e_shnum * sizeof(Elf64_Shdr));
  const auto table = std::ranges::find(sections, Elf64_Word{SHT_SYMTAB}, &Elf64_Shdr::sh_type);
  if (table == sections.end() || table->sh_link >= sections.size()) return false;
  const Elf64_Shdr& strings = sections[table->sh_link];
  auto names = read_items<char>(file, strings.sh_offset, strings.sh_size);
  names.push_back('\0');
  for (const Elf64_Sym& symbol : read_items<Elf64_Sym>(file, table->sh_offset, table->sh_size)) {
    if (symbol.st_shndx == SHN_UNDEF || symbol.st_name >= names.size()) continue;
    // Link-time optimization adds a suffix, as in `mpipriv1_.lto_priv.0`.
    const char* name = &names[symbol.st_name];
    const auto* block = std::ranges::find(block_names, std::string_view(name, strcspn(name, ".")));
    if (block != block_names.end())
      add_copy(*block, object.base + symbol.st_value, symbol.st_size, copies);
  }
  return true;
}

void add_unnamed_data(const LoadedObject& object, std::vector<UnnamedData>& unnamed) {
  for (const Elf64_Phdr& segment : object.segments) {
    if (segment.p_type != PT_LOAD || segment.p_memsz == segment.p_filesz) continue;
    const std::uintptr_t start = object.base + segment.p_vaddr;
    unnamed.push_back({start + segment.p_filesz, start + segment.p_memsz,
                       object.path.empty() ? program_invocation_name : object.path});
  }
}

constinit std::atomic<bool> has_absolute_datatype = false;

// The possible blocks, with their sizes, that no longer hold zeros since a call has put a status
// there.
std::set<std::pair<const char*, std::size_t>>& written_blocks() {
  static auto& blocks =
      *new std::set<std::pair<const char*, std::size_t>>;  // For exit handlers too.
  return blocks;
}
constinit std::mutex written_blocks_mutex;

// The stripped object whose sentinel `argument` may be, or null.
const UnnamedData* possible_owner(const Sentinel& sentinel, const void* argument) {
  const std::uintptr_t begin = reinterpret_cast<std::uintptr_t>(argument) - sentinel.offset;
  const std::size_t size = sentinel.block_size;
  for (const UnnamedData& data : known_sentinel_copies.load()->unnamed) {
    if (begin < data.begin || begin > data.end - size ||
        begin % std::min<std::size_t>(std::bit_floor(size), 16) != 0) {
      continue;
    }
    const std::span block(reinterpret_cast<const char*>(begin), size);
    const std::scoped_lock lock(written_blocks_mutex);
    if (std::ranges::none_of(block, std::identity()) ||
        written_blocks().contains({block.data(), size}))
      return &data;
  }
  return nullptr;
}

}  // namespace

const SentinelCopies& update_sentinel_copies() {
  const std::uint64_t count = count_loads_and_unloads();
  const SentinelCopies* known = known_sentinel_copies.load(std::memory_order_acquire);
  if (known != nullptr && known->loads_and_unloads == count) [[likely]] {
    return *known;
  }
  auto* fresh = new SentinelCopies{.previous = known, .loads_and_unloads = count};
  for (const LoadedObject& object : objects_that_use_mpi_from_fortran()) {
    if (!add_exported_copies(object, fresh->copies) && !add_hidden_copies(object, fresh->copies) &&
        !object.uses_mpichs_f08) {
      add_unnamed_data(object, fresh->unnamed);
    }
  }
  ::dlerror();  // The program would take a missing name for an error of its own.
  // Another thread may have stored a newer list meanwhile, which must not be replaced.
  while (!known_sentinel_copies.compare_exchange_weak(fresh->previous, fresh)) {
    if (fresh->previous != nullptr && fresh->previous->loads_and_unloads >= count) {
      known = fresh->previous;
      delete fresh;
      return *known;
    }
  }
  return *fresh;
}

void refuse_possible(const Sentinel& sentinel, const void* argument) {
  const UnnamedData* data = possible_owner(sentinel, argument);
  if (data == nullptr) return;
  std::fprintf(stderr,
               "tocsin: cannot tell a variable that holds zeros from %s, because %s hides its "
               "common blocks and has no symbol table.\n"
               "  Do not strip it, or build it without -fwhole-program or a version script.\n",
               sentinel.name, data->path.c_str());
  ::_exit(127);
}

void refuse_possible_output(const Sentinel& sentinel, const void* argument, int count) {
  if (count > 1) return refuse_possible(sentinel, argument);
  if (possible_owner(sentinel, argument) == nullptr) return;
  const std::scoped_lock lock(written_blocks_mutex);
  written_blocks().emplace(static_cast<const char*>(argument) - sentinel.offset,
                           sentinel.block_size);
}

void refuse_possible_bottom(const Sentinel& bottom, const void* buffer) {
  if (has_absolute_datatype) refuse_possible(bottom, buffer);
}

void note_lower_bound(std::intptr_t true_lower_bound) {
  const std::intptr_t page = true_lower_bound & -::sysconf(_SC_PAGESIZE);
  unsigned char is_resident = 0;
  if (page > 0 && ::mincore(reinterpret_cast<void*>(page), 1, &is_resident) == 0)
    has_absolute_datatype = true;
}

}  // namespace tocsin::fortran
