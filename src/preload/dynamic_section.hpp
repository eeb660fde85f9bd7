#pragma once

#include <elf.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "preload/kernel_calls.hpp"

namespace tocsin::preload {

// The dynamic section of a file that need not be loaded. It is empty if the file is no library or
// program for this machine, however damaged that is.
class DynamicSection {
 public:
  explicit DynamicSection(const char* path) : file_(kernel::map(path)) {
    const std::span<const Elf64_Ehdr> header = at<Elf64_Ehdr>(0, 1);
    if (header.empty() || std::memcmp(header[0].e_ident, ELFMAG, SELFMAG) != 0 ||
        header[0].e_machine != EM_X86_64) {
      return;
    }
    const std::span<const Elf64_Phdr> segments =
        at<Elf64_Phdr>(header[0].e_phoff, header[0].e_phnum);
    const auto dynamic = std::ranges::find(segments, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
    if (dynamic == segments.end()) return;
    entries_ = at<Elf64_Dyn>(dynamic->p_offset, dynamic->p_filesz / sizeof(Elf64_Dyn));
    entries_ = {entries_.begin(), find(DT_NULL)};
    if (find(DT_STRTAB) == entries_.end() || find(DT_STRSZ) == entries_.end()) return;
    const Elf64_Addr table = find(DT_STRTAB)->d_un.d_ptr;
    for (const Elf64_Phdr& segment : segments) {
      const Elf64_Addr offset = table - segment.p_vaddr;
      if (segment.p_type == PT_LOAD && offset < segment.p_filesz)
        strings_ = at<char>(segment.p_offset + offset, find(DT_STRSZ)->d_un.d_val);
    }
  }
  DynamicSection(const DynamicSection&) = delete;
  DynamicSection& operator=(const DynamicSection&) = delete;
  ~DynamicSection() { kernel::unmap(file_); }

  [[nodiscard]] std::span<const Elf64_Dyn> entries() const { return entries_; }

  // Null if it is out of bounds.
  [[nodiscard]] const char* text_of(const Elf64_Dyn& entry) const {
    const std::span<const char> rest =
        strings_.subspan(std::min(entry.d_un.d_val, strings_.size()));
    return std::ranges::find(rest, '\0') != rest.end() ? rest.data() : nullptr;
  }

  // Null if there is no such entry.
  [[nodiscard]] const char* text_of(Elf64_Sxword tag) const {
    return find(tag) != entries_.end() ? text_of(*find(tag)) : nullptr;
  }

 private:
  template <typename Item>
  [[nodiscard]] std::span<const Item> at(std::size_t offset, std::size_t count) const {
    if (offset > file_.size() || count > (file_.size() - offset) / sizeof(Item)) return {};
    return {reinterpret_cast<const Item*>(file_.data() + offset), count};
  }

  [[nodiscard]] std::span<const Elf64_Dyn>::iterator find(Elf64_Sxword tag) const {
    return std::ranges::find(entries_, tag, &Elf64_Dyn::d_tag);
  }

  std::span<char> file_;
  std::span<const Elf64_Dyn> entries_;
  std::span<const char> strings_;
};

}  // namespace tocsin::preload
