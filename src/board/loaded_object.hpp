#pragma once

#include <link.h>

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tocsin::board {

// The executable or a library, as it lies in this process's memory.
class LoadedObject {
 public:
  // Begins with the executable. No object is unloaded meanwhile.
  static void for_each(const std::function<void(const LoadedObject&)>& visit);

  // As the dynamic linker has it: empty for the executable, and with no slash for the vDSO.
  [[nodiscard]] const char* path() const { return path_; }
  [[nodiscard]] Elf64_Addr base() const { return base_; }
  [[nodiscard]] Elf64_Addr first_address() const;
  [[nodiscard]] bool contains(Elf64_Addr address) const { return segment_at(address) != nullptr; }
  // Empty if it has none.
  [[nodiscard]] std::string gnu_build_id() const;
  [[nodiscard]] std::string hash_of_constant_parts() const;
  // The values of its entries that are strings, such as DT_NEEDED.
  [[nodiscard]] std::vector<std::string> names(Elf64_Sxword tag) const;
  // Whether it calls a function of that name which it does not define.
  [[nodiscard]] bool imports(std::string_view name) const;
  // The symbols that it reaches through the global offset table, which may be its own.
  [[nodiscard]] std::vector<std::string> names_of_slots() const;

  // Sets each slot of the global offset table through which the object calls `name`.
  void redirect_calls(std::string_view name, Elf64_Addr target) const;
  // Changes the symbol, for all that look it up from now on. False if it is not defined here.
  [[nodiscard]] bool redirect_definition(std::string_view name, Elf64_Addr target) const;
  // Stores a word at an address within the object, even on a page that is read-only.
  void overwrite(Elf64_Addr address, Elf64_Addr value) const;

 private:
  explicit LoadedObject(const dl_phdr_info& info)
      : path_(info.dlpi_name), base_(info.dlpi_addr), segments_(info.dlpi_phdr, info.dlpi_phnum) {}

  [[nodiscard]] const Elf64_Phdr* find_segment(Elf64_Word type) const;
  [[nodiscard]] const Elf64_Phdr* segment_at(Elf64_Addr address) const;
  [[nodiscard]] std::span<const Elf64_Dyn> dynamic_section() const;
  // Zero if the dynamic section has no such entry.
  [[nodiscard]] Elf64_Xword dynamic_entry(Elf64_Sxword tag) const;
  template <typename Row>
  [[nodiscard]] const Row* table(Elf64_Sxword tag) const;
  // Calls `visit` with each relocation that fills a slot of the global offset table, and its
  // symbol.
  void for_each_slot(auto visit) const;
  // Those that fill one with the address of `name`.
  [[nodiscard]] std::vector<Elf64_Rela> relocations_for(std::string_view name) const;

  const char* path_;
  Elf64_Addr base_;
  std::span<const Elf64_Phdr> segments_;
};

}  // namespace tocsin::board
