#include "base/build_id.hpp"

#include <elf.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <sstream>
#include <string_view>
#include <vector>

#include "base/checksum.hpp"

namespace tocsin {
namespace {

constexpr std::size_t notes_size_max = 64 << 10;
constexpr std::size_t table_size_max = 256 << 20;  // A larger size means a damaged file.
constexpr std::size_t block_size = 64 << 10;
constexpr std::string_view gnu_name(ELF_NOTE_GNU, sizeof ELF_NOTE_GNU);

std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <typename Item>
bool read_at(int file, std::span<Item> items, std::size_t offset) {
  return ::pread(file, items.data(), items.size_bytes(), static_cast<off_t>(offset)) ==
         static_cast<ssize_t>(items.size_bytes());
}

// Empty unless it is an ELF file.
std::vector<Elf64_Phdr> read_segments(int file) {
  Elf64_Ehdr header{};
  if (!read_at(file, std::span(&header, 1), 0) ||
      std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_ident[EI_CLASS] != ELFCLASS64) {
    return {};
  }
  std::vector<Elf64_Phdr> segments(header.e_phnum);
  if (!read_at(file, std::span(segments), header.e_phoff)) segments.clear();
  return segments;
}

// Stops early at the end of the file. False if it cannot be read.
bool add_range(int file, std::uint64_t offset, std::uint64_t end, RunningChecksum& hash) {
  Bytes block(block_size);
  while (offset < end) {
    const ssize_t size = ::pread(file, block.data(), std::min(block.size(), end - offset),
                                 static_cast<off_t>(offset));
    if (size <= 0) return size == 0;
    hash.add(ByteView(block).first(size));
    offset += size;
  }
  return true;
}

}  // namespace

std::string find_build_id(ByteView notes, std::size_t alignment) {
  const std::size_t mask = alignment == 8 ? 7 : 3;
  const auto aligned = [mask](std::size_t size) { return (size + mask) & ~mask; };
  for (Elf64_Nhdr note{}; notes.size() >= sizeof note;) {
    std::memcpy(&note, notes.data(), sizeof note);
    const std::size_t value_offset = aligned(sizeof note + note.n_namesz);
    if (value_offset + note.n_descsz > notes.size()) break;
    if (note.n_type == NT_GNU_BUILD_ID &&
        as_text(notes.subspan(sizeof note, note.n_namesz)) == gnu_name) {
      return std::string(as_text(notes.subspan(value_offset, note.n_descsz)));
    }
    notes = notes.subspan(std::min(notes.size(), aligned(value_offset + note.n_descsz)));
  }
  return {};
}

std::string build_id_of_file(int file) {
  for (const Elf64_Phdr& segment : read_segments(file)) {
    if (segment.p_type != PT_NOTE || segment.p_filesz > notes_size_max) continue;
    Bytes notes(segment.p_filesz);
    if (!read_at(file, std::span(notes), segment.p_offset)) return {};
    if (std::string id = find_build_id(notes, segment.p_align); !id.empty()) return id;
  }
  return {};
}

std::uint64_t checksum_of_code(int file) {
  RunningChecksum hash;
  const std::vector<Elf64_Phdr> segments = read_segments(file);
  if (segments.empty() && !add_range(file, 0, UINT64_MAX, hash)) return 0;
  for (const Elf64_Phdr& segment : segments) {
    // strip(1) changes the file's header, and none of its code.
    const std::uint64_t start = std::max(segment.p_offset, sizeof(Elf64_Ehdr));
    if (segment.p_type == PT_LOAD &&
        !add_range(file, start, segment.p_offset + segment.p_filesz, hash))
      return 0;
  }
  return hash.finish() | 1;
}

std::uint64_t loaded_size_of_file(int file) {
  struct stat status {};
  if (::fstat(file, &status) != 0) return 0;
  const auto size = static_cast<std::uint64_t>(status.st_size);
  const auto page = static_cast<std::uint64_t>(::getpagesize());
  std::uint64_t end = 0;
  for (const Elf64_Phdr& segment : read_segments(file))
    end = std::max(end, segment.p_offset + segment.p_filesz);
  return end == 0 ? size : std::min(size, (end + page - 1) / page * page);
}

bool is_elf_file(int file) { return !read_segments(file).empty(); }

std::vector<std::string> dynamic_names_of_file(int file) {
  const std::vector<Elf64_Phdr> segments = read_segments(file);
  const auto dynamic = std::ranges::find(segments, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (dynamic == segments.end() || dynamic->p_filesz > table_size_max) return {};
  std::vector<Elf64_Dyn> entries(dynamic->p_filesz / sizeof(Elf64_Dyn));
  if (!read_at(file, std::span(entries), dynamic->p_offset)) return {};
  const auto value_of = [&](Elf64_Sxword tag) {
    const auto entry = std::ranges::find(entries, tag, &Elf64_Dyn::d_tag);
    return entry != entries.end() ? entry->d_un.d_val : 0;
  };
  const Elf64_Addr address = value_of(DT_STRTAB);
  const auto holder = std::ranges::find_if(segments, [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD && address - segment.p_vaddr < segment.p_filesz;
  });
  if (holder == segments.end() || value_of(DT_STRSZ) > table_size_max) return {};
  std::string table(value_of(DT_STRSZ), '\0');
  if (!read_at(file, std::span(table), holder->p_offset + address - holder->p_vaddr)) return {};
  std::vector<std::string> names;
  std::istringstream text(table);
  for (std::string name; std::getline(text, name, '\0');) {
    if (!name.empty()) names.push_back(name);
  }
  return names;
}

std::size_t tls_size_of_file(int file) {
  for (const Elf64_Phdr& segment : read_segments(file)) {
    if (segment.p_type == PT_TLS) return segment.p_memsz + segment.p_align;
  }
  return 0;
}

}  // namespace tocsin
