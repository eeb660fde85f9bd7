// src/preload includes this too, so it needs no C++ library.
#pragma once

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <span>

namespace tocsin {

// Stores a word at an address within a loaded ELF object, even on a page that is read-only. Does
// nothing if the object has no such address.
inline void overwrite_loaded_word(Elf64_Addr base, std::span<const Elf64_Phdr> segments,
                                  Elf64_Addr address, Elf64_Addr value) {
  const auto page_size = static_cast<Elf64_Addr>(::getpagesize());
  const auto page_of = [&](Elf64_Addr place) { return place / page_size * page_size; };
  const Elf64_Phdr* holder = nullptr;
  bool is_relro = false;
  for (const Elf64_Phdr& segment : segments) {
    const Elf64_Addr begin = base + segment.p_vaddr;
    const Elf64_Addr end = begin + segment.p_memsz;
    if (segment.p_type == PT_LOAD && address >= begin && address < end) holder = &segment;
    if (segment.p_type == PT_GNU_RELRO)
      is_relro = address >= page_of(begin) && address < page_of(end);
  }
  if (holder == nullptr) return;

  const bool is_read_only = is_relro || (holder->p_flags & PF_W) == 0;
  const int protection = PROT_READ | ((holder->p_flags & PF_X) != 0 ? PROT_EXEC : 0);
  auto* const page = reinterpret_cast<void*>(page_of(address));
  if (is_read_only && ::mprotect(page, page_size, protection | PROT_WRITE) < 0) return;
  *reinterpret_cast<Elf64_Addr*>(address) = value;
  if (is_read_only) ::mprotect(page, page_size, protection);
}

}  // namespace tocsin
