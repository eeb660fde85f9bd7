// The vDSO is code that the kernel maps into each process, for reading clocks. The C library keeps
// the addresses of its functions, so a restored process needs them where they were.
//
// Under the same kernel, the new process's vDSO is moved there. Under another, the saved code stays
// there, and each of its functions is overwritten with a jump into the new vDSO. So it is
// too on a host whose clocks have to be shifted.
#pragma once

#include <elf.h>

#include <vector>

#include "snapshot/image/description.hpp"
#include "snapshot/image/script.hpp"

namespace tocsin::image {

// The symbols of a vDSO, which is mapped whole, with its section headers.
struct VdsoSymbols {
  explicit VdsoSymbols(char* base);
  [[nodiscard]] std::string_view name_of(const Elf64_Sym& symbol) const {
    return names + symbol.st_name;
  }

  std::span<Elf64_Sym> entries;
  const char* names = nullptr;
};

// Where another process has the code. Empty if it has none.
[[nodiscard]] Range vdso_of(pid_t process);

// The calling process's vDSO and its data.
class Vdso {
 public:
  Vdso();

  [[nodiscard]] std::uint64_t size() const { return extent_.size(); }

  // Where to move it so that it takes the place of the image's. Empty if the two differ.
  [[nodiscard]] std::optional<std::uint64_t> place_in(const Description& image,
                                                      int image_file) const;

  // The old and the new place must not overlap.
  void add_move_steps(Script& script, std::uint64_t address);

  // Where the code is after the steps so far. Empty if the kernel provides none.
  [[nodiscard]] Range code() const;

 private:
  std::vector<Region> regions_;
  Range extent_;
};

// Overwrites the functions of the saved code at `old_code`. No thread may be inside them.
void redirect_vdso(Range old_code, Range new_code);

}  // namespace tocsin::image
