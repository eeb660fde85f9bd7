#include "board/loaded_object.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/build_id.hpp"
#include "base/checksum.hpp"
#include "base/loaded_word.hpp"

namespace tocsin::board {
namespace {

// A sanitizer forbids the gaps between constants, but does not see this copy.
void add_unchecked(RunningChecksum& hash, Elf64_Addr start, std::size_t size) {
  std::array<std::byte, 4096> block;
  for (std::size_t done = 0; done < size; done += block.size()) {
    const std::size_t count = std::min(block.size(), size - done);
    void* target = block.data();
    Elf64_Addr source = start + done;
    std::size_t left = count;
    asm volatile("rep movsb" : "+D"(target), "+S"(source), "+c"(left) : : "memory");
    hash.add(std::span(block).first(count));
  }
}

}  // namespace

void LoadedObject::for_each(const std::function<void(const LoadedObject&)>& visit) {
  ::dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void* function) {
        (*static_cast<decltype(&visit)>(function))(LoadedObject(*info));
        return 0;
      },
      const_cast<void*>(static_cast<const void*>(&visit)));
}

Elf64_Addr LoadedObject::first_address() const { return base_ + find_segment(PT_LOAD)->p_vaddr; }

std::string LoadedObject::gnu_build_id() const {
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type != PT_NOTE) continue;
    const auto* notes = reinterpret_cast<const std::byte*>(base_ + segment.p_vaddr);
    std::string id = find_build_id({notes, segment.p_memsz}, segment.p_align);
    if (!id.empty()) return id;
  }
  return {};
}

std::string LoadedObject::hash_of_constant_parts() const {
  RunningChecksum hash;
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & (PF_R | PF_W)) == PF_R)
      add_unchecked(hash, base_ + segment.p_vaddr, segment.p_filesz);
  }
  return std::to_string(hash.finish());
}

const Elf64_Phdr* LoadedObject::find_segment(Elf64_Word type) const {
  const auto found = std::ranges::find(segments_, type, &Elf64_Phdr::p_type);
  return found != segments_.end() ? &*found : nullptr;
}

const Elf64_Phdr* LoadedObject::segment_at(Elf64_Addr address) const {
  const auto found = std::ranges::find_if(segments_, [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD && address - base_ - segment.p_vaddr < segment.p_memsz;
  });
  return found != segments_.end() ? &*found : nullptr;
}

std::span<const Elf64_Dyn> LoadedObject::dynamic_section() const {
  const Elf64_Phdr* segment = find_segment(PT_DYNAMIC);
  if (segment == nullptr) return {};
  const auto* first = reinterpret_cast<const Elf64_Dyn*>(base_ + segment->p_vaddr);
  const Elf64_Dyn* end = first;
  while (end->d_tag != DT_NULL) ++end;
  return {first, end};
}

Elf64_Xword LoadedObject::dynamic_entry(Elf64_Sxword tag) const {
  const std::span<const Elf64_Dyn> entries = dynamic_section();
  const auto found = std::ranges::find(entries, tag, &Elf64_Dyn::d_tag);
  return found != entries.end() ? found->d_un.d_val : 0;
}

// The dynamic linker has added the base to an address only if the section is writable.
template <typename Row>
const Row* LoadedObject::table(Elf64_Sxword tag) const {
  const Elf64_Addr address = dynamic_entry(tag);
  return reinterpret_cast<const Row*>(contains(address) ? address : base_ + address);
}

std::vector<std::string> LoadedObject::names(Elf64_Sxword tag) const {
  std::vector<std::string> found;
  for (const Elf64_Dyn& entry : dynamic_section()) {
    if (entry.d_tag == tag) found.emplace_back(table<char>(DT_STRTAB) + entry.d_un.d_val);
  }
  return found;
}

void LoadedObject::for_each_slot(auto visit) const {
  for (const auto& [start, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), {DT_RELA, DT_RELASZ}}) {
    for (const Elf64_Rela& relocation :
         std::span(table<Elf64_Rela>(start), dynamic_entry(size) / sizeof(Elf64_Rela))) {
      const auto type = ELF64_R_TYPE(relocation.r_info);
      if (type != R_X86_64_JUMP_SLOT && type != R_X86_64_GLOB_DAT) continue;
      visit(relocation, table<Elf64_Sym>(DT_SYMTAB)[ELF64_R_SYM(relocation.r_info)]);
    }
  }
}

std::vector<Elf64_Rela> LoadedObject::relocations_for(std::string_view name) const {
  std::vector<Elf64_Rela> found;
  for_each_slot([&](const Elf64_Rela& relocation, const Elf64_Sym& symbol) {
    if (name == table<char>(DT_STRTAB) + symbol.st_name) found.push_back(relocation);
  });
  return found;
}

std::vector<std::string> LoadedObject::names_of_slots() const {
  std::vector<std::string> found;
  for_each_slot([&](const Elf64_Rela& /*relocation*/, const Elf64_Sym& symbol) {
    found.emplace_back(table<char>(DT_STRTAB) + symbol.st_name);
  });
  return found;
}

bool LoadedObject::imports(std::string_view name) const {
  return std::ranges::any_of(relocations_for(name), [this](const Elf64_Rela& relocation) {
    return table<Elf64_Sym>(DT_SYMTAB)[ELF64_R_SYM(relocation.r_info)].st_shndx == SHN_UNDEF;
  });
}

void LoadedObject::redirect_calls(std::string_view name, Elf64_Addr target) const {
  for (const Elf64_Rela& relocation : relocations_for(name))
    overwrite(base_ + relocation.r_offset, target);
}

// Follows the name's chain in DT_GNU_HASH, which has a symbol for each of its versions.
bool LoadedObject::redirect_definition(std::string_view name, Elf64_Addr target) const {
  if (dynamic_entry(DT_GNU_HASH) == 0) return false;
  const auto* header = table<Elf64_Word>(DT_GNU_HASH);
  const auto [bucket_count, first_hashed, bloom_size] = std::tie(header[0], header[1], header[2]);
  const Elf64_Word* buckets = header + 4 + std::size_t{2} * bloom_size;
  const Elf64_Word* chain = buckets + bucket_count;
  Elf64_Word hash = 5381;
  for (const unsigned char letter : name) hash = hash * 33 + letter;

  bool is_defined = false;
  for (Elf64_Word index = buckets[hash % bucket_count]; index != 0; ++index) {
    const Elf64_Sym& symbol = table<Elf64_Sym>(DT_SYMTAB)[index];
    if (symbol.st_shndx != SHN_UNDEF && name == table<char>(DT_STRTAB) + symbol.st_name) {
      overwrite(reinterpret_cast<Elf64_Addr>(&symbol.st_value), target - base_);
      is_defined = true;
    }
    if ((chain[index - first_hashed] & 1) != 0) break;
  }
  return is_defined;
}

// After relocation, the dynamic linker has made the whole pages of PT_GNU_RELRO read-only.
void LoadedObject::overwrite(Elf64_Addr address, Elf64_Addr value) const {
  overwrite_loaded_word(base_, segments_, address, value);
}

}  // namespace tocsin::board
