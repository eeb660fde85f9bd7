#include "board/closed_libraries.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <span>
#include <string_view>
#include <utility>

namespace tocsin::board {
namespace {

struct Closed {
  std::mutex mutex;
  std::set<CodeFile> files;
};

// Never destroyed, since programs close libraries as they exit.
Closed& closed() {
  static auto* const instance = new Closed;
  return *instance;
}

int close_and_record(void* handle) {
  std::vector<CodeFile> before = list_loaded_objects();
  const int result = ::dlclose(handle);
  const std::vector<CodeFile> after = list_loaded_objects();
  const std::scoped_lock lock(closed().mutex);
  for (CodeFile& file : before) {
    if (std::ranges::find(after, file) == after.end()) closed().files.insert(std::move(file));
  }
  return result;
}

class LoadedObject {
 public:
  explicit LoadedObject(const dl_phdr_info& info)
      : base_(info.dlpi_addr), segments_(info.dlpi_phdr, info.dlpi_phnum) {}

  [[nodiscard]] bool contains(Elf64_Addr address) const {
    return std::ranges::any_of(segments_, [&](const Elf64_Phdr& segment) {
      return segment.p_type == PT_LOAD && address - base_ - segment.p_vaddr < segment.p_memsz;
    });
  }

  // Sets each slot of the global offset table through which the object calls `name`.
  void redirect(std::string_view name, Elf64_Addr target) const {
    for (const auto& [start, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), {DT_RELA, DT_RELASZ}}) {
      for (const Elf64_Rela& relocation :
           std::span(table<Elf64_Rela>(start), dynamic_entry(size) / sizeof(Elf64_Rela))) {
        const auto type = ELF64_R_TYPE(relocation.r_info);
        if (type != R_X86_64_JUMP_SLOT && type != R_X86_64_GLOB_DAT) continue;
        const Elf64_Sym& symbol = table<Elf64_Sym>(DT_SYMTAB)[ELF64_R_SYM(relocation.r_info)];
        if (name == table<char>(DT_STRTAB) + symbol.st_name) {
          write_slot(base_ + relocation.r_offset, target);
        }
      }
    }
  }

 private:
  [[nodiscard]] const Elf64_Phdr* find_segment(Elf64_Word type) const {
    const auto found = std::ranges::find(segments_, type, &Elf64_Phdr::p_type);
    return found != segments_.end() ? &*found : nullptr;
  }

  // Zero if the dynamic section has no such entry.
  [[nodiscard]] Elf64_Xword dynamic_entry(Elf64_Sxword tag) const {
    const Elf64_Phdr* segment = find_segment(PT_DYNAMIC);
    if (segment == nullptr) return 0;
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(base_ + segment->p_vaddr);
    while (entry->d_tag != DT_NULL && entry->d_tag != tag) ++entry;
    return entry->d_tag == tag ? entry->d_un.d_val : 0;
  }

  // The dynamic linker has added the base to an address only if the section is writable.
  template <typename Row>
  [[nodiscard]] const Row* table(Elf64_Sxword tag) const {
    const Elf64_Addr address = dynamic_entry(tag);
    return reinterpret_cast<const Row*>(contains(address) ? address : base_ + address);
  }

  // After relocation, the dynamic linker has made the whole pages of PT_GNU_RELRO read-only.
  void write_slot(Elf64_Addr slot, Elf64_Addr value) const {
    const auto page_size = static_cast<Elf64_Addr>(::getpagesize());
    const auto page_of = [&](Elf64_Addr address) { return address / page_size * page_size; };
    const Elf64_Phdr* relro = find_segment(PT_GNU_RELRO);
    const bool is_read_only = relro != nullptr && slot >= page_of(base_ + relro->p_vaddr) &&
                              slot < page_of(base_ + relro->p_vaddr + relro->p_memsz);
    auto* const page = reinterpret_cast<void*>(page_of(slot));
    if (is_read_only && ::mprotect(page, page_size, PROT_READ | PROT_WRITE) < 0) return;
    *reinterpret_cast<Elf64_Addr*>(slot) = value;
    if (is_read_only) ::mprotect(page, page_size, PROT_READ);
  }

  Elf64_Addr base_;
  std::span<const Elf64_Phdr> segments_;
};

// Points the dlclose slot of every loaded object at our function. Exporting our own dlclose would
// lose to the C library's wherever that comes first, as it does in Python. Objects that are loaded
// later are not watched: only during a constructor can no other object be half relocated.
[[gnu::constructor]] void watch_closed_libraries() {
  ::dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void*) {
        const LoadedObject object(*info);
        const auto ours = reinterpret_cast<Elf64_Addr>(&close_and_record);
        // Our own slot has to lead to the real function.
        if (!object.contains(ours)) object.redirect("dlclose", ours);
        return 0;
      },
      nullptr);
}

}  // namespace

std::vector<CodeFile> take_closed_libraries() {
  const std::scoped_lock lock(closed().mutex);
  const std::set<CodeFile> files = std::exchange(closed().files, {});
  return {files.begin(), files.end()};
}

}  // namespace tocsin::board
