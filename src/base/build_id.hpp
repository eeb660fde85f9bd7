// Identifies the build of a program, library or script, so that nodes can compare their copies.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/wire.hpp"

namespace tocsin {

// The GNU build ID among the notes of one ELF segment. Empty if there is none.
[[nodiscard]] std::string find_build_id(ByteView notes, std::size_t alignment);

// Empty if the file has none, or cannot be read.
[[nodiscard]] std::string build_id_of_file(int file);

// Of the parts of an ELF file that are loaded, or of all of another. Zero if it cannot be read.
[[nodiscard]] std::uint64_t checksum_of_code(int file);

// How many bytes from the file's start the dynamic linker maps, in whole pages as far as the file
// goes. Symbols and debug information come after them. All of a file that is not ELF.
[[nodiscard]] std::uint64_t loaded_size_of_file(int file);

[[nodiscard]] bool is_elf_file(int file);

// The names in an ELF file's dynamic string table: of the libraries that it needs, and of the
// symbols that it imports or exports. Empty if the file is linked statically.
[[nodiscard]] std::vector<std::string> dynamic_names_of_file(int file);

// An upper bound on the thread-local storage that the ELF file needs, with alignment padding.
[[nodiscard]] std::size_t tls_size_of_file(int file);

}  // namespace tocsin
