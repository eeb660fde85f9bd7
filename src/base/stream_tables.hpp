// It needs no C++ library, since src/preload uses it.
#pragma once

#include <dlfcn.h>

#include <span>

#include "base/loaded_word.hpp"

namespace tocsin {

// stdio does not call `write` and `close` by their exported names, but _IO_file_write and
// _IO_file_close, which it finds in a table of functions: one table for byte streams, and one for
// wide ones. This puts `replacement` wherever those tables still have `original`.
template <typename Function>
void replace_in_stream_tables(Function* original, Function* replacement) {
  constexpr std::size_t table_size = 21;  // Entries of glibc's struct _IO_jump_t.
  struct Change {
    Function** entry;
    Function* replacement;
  };
  const auto patch = [](dl_phdr_info* object, std::size_t /*size*/, void* data) {
    const Change& change = *static_cast<Change*>(data);
    overwrite_loaded_word(object->dlpi_addr, {object->dlpi_phdr, object->dlpi_phnum},
                          reinterpret_cast<Elf64_Addr>(change.entry),
                          reinterpret_cast<Elf64_Addr>(change.replacement));
    return 0;
  };
  for (const char* name : {"_IO_file_jumps", "_IO_wfile_jumps"}) {
    auto* const table = static_cast<Function**>(::dlsym(RTLD_DEFAULT, name));
    if (table == nullptr || original == nullptr) continue;
    for (Function*& entry : std::span(table, table_size)) {
      Change change{&entry, replacement};
      if (entry == original) ::dl_iterate_phdr(patch, &change);
    }
  }
}

}  // namespace tocsin
