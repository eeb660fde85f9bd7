#include "snapshot/image/vdso.hpp"

#include <elf.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/error.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

bool is_of_vdso(const Region& region) {
  return region.kind == Region::Kind::vdso || region.kind == Region::Kind::vdso_data;
}

// Calls `visit(name, address)` for each function.
template <typename Visitor>
void for_each_function(Range code, Visitor visit) {
  if (code.size() == 0) return;
  const VdsoSymbols symbols(static_cast<char*>(code.pointer()));
  for (const Elf64_Sym& symbol : symbols.entries) {
    const std::string_view name = symbols.name_of(symbol);
    if (ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && name.starts_with("__vdso_"))
      visit(name, code.start + symbol.st_value);
  }
}

// Stand-ins for the functions that the new kernel lacks.
template <long number>
long as_system_call(long first, long second, long third) {
  return system_call(number, first, second, third);
}
long unsupported() { return -ENOSYS; }

std::uint64_t stand_in_for(std::string_view name) {
  const std::pair<std::string_view, long (*)(long, long, long)> calls[] = {
      {"__vdso_clock_gettime", as_system_call<SYS_clock_gettime>},
      {"__vdso_clock_getres", as_system_call<SYS_clock_getres>},
      {"__vdso_gettimeofday", as_system_call<SYS_gettimeofday>},
      {"__vdso_time", as_system_call<SYS_time>},
      {"__vdso_getcpu", as_system_call<SYS_getcpu>},
      {"__vdso_getrandom", as_system_call<SYS_getrandom>}};
  for (const auto& [known, function] : calls) {
    if (known == name) return reinterpret_cast<std::uint64_t>(function);
  }
  return reinterpret_cast<std::uint64_t>(&unsupported);
}

// Twelve bytes, which fit because functions start at multiples of sixteen.
void write_jump(std::uint64_t from, std::uint64_t to) {
  std::array<unsigned char, 12> code{0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0,  // movabs $to, %rax
                                     0xff, 0xe0};                         // jmp *%rax
  std::memcpy(&code[2], &to, sizeof to);
  std::memcpy(reinterpret_cast<void*>(from), code.data(), code.size());
}

}  // namespace

VdsoSymbols::VdsoSymbols(char* base) {
  const auto* header = reinterpret_cast<const Elf64_Ehdr*>(base);
  const std::span sections(reinterpret_cast<const Elf64_Shdr*>(base + header->e_shoff),
                           header->e_shnum);
  const auto table = std::ranges::find(sections, SHT_DYNSYM, &Elf64_Shdr::sh_type);
  if (table == sections.end()) return;
  entries = {reinterpret_cast<Elf64_Sym*>(base + table->sh_offset),
             table->sh_size / sizeof(Elf64_Sym)};
  names = base + sections[table->sh_link].sh_offset;
}

Range vdso_of(pid_t process) {
  LineReader lines(ShortText("/proc/{}/maps", process).c_str());
  while (const auto line = lines.next()) {
    if (line->ends_with("[vdso]")) return parse_maps_line(*line).region.range;
  }
  return {};
}

Vdso::Vdso() {
  LineReader lines("/proc/self/maps");
  while (const auto line = lines.next()) {
    const Region region = parse_maps_line(*line).region;
    if (is_of_vdso(region)) regions_.push_back(region);
  }
  if (lines.failed()) throw_system_error("read /proc/self/maps");
  if (!regions_.empty()) extent_ = {regions_.front().range.start, regions_.back().range.end};
}

std::optional<std::uint64_t> Vdso::place_in(const Description& image, int image_file) const {
  std::optional<std::uint64_t> place;
  auto own = regions_.begin();
  std::size_t run = 0;
  for (const Region& saved : image.regions) {
    if (is_of_vdso(saved)) {
      if (!place) place = saved.range.start;
      if (own == regions_.end() || own->kind != saved.kind ||
          own->range.size() != saved.range.size() ||
          own->range.start - extent_.start != saved.range.start - *place) {
        return std::nullopt;
      }
      Bytes bytes(saved.kind == Region::Kind::vdso ? saved.range.size() : 0);
      const std::uint64_t offset = saved.run_count > 0 ? image.run_offsets[run] : 0;
      if (::pread(image_file, bytes.data(), bytes.size(), static_cast<off_t>(offset)) < 0 ||
          !std::equal(bytes.begin(), bytes.end(), static_cast<std::byte*>(own->range.pointer()))) {
        return std::nullopt;
      }
      ++own;
    }
    run += saved.run_count;
  }
  return own == regions_.end() ? place : std::nullopt;
}

void Vdso::add_move_steps(Script& script, std::uint64_t address) {
  script.begin("move the vDSO");
  for (Region& region : regions_) {
    const std::uint64_t size = region.range.size();
    const std::uint64_t target = address + (region.range.start - extent_.start);
    script.call(SYS_mremap, {region.range.start, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, target},
                target);
    region.range = {target, target + size};
  }
  extent_ = {address, address + extent_.size()};
}

Range Vdso::code() const {
  const auto found = std::ranges::find(regions_, Region::Kind::vdso, &Region::kind);
  return found != regions_.end() ? found->range : Range{};
}

void redirect_vdso(Range old_code, Range new_code) {
  ::mprotect(old_code.pointer(), old_code.size(), PROT_READ | PROT_WRITE);
  for_each_function(old_code, [&](std::string_view name, std::uint64_t old_address) {
    std::uint64_t target = stand_in_for(name);
    for_each_function(new_code, [&](std::string_view new_name, std::uint64_t new_address) {
      // The state that getrandom keeps in the process is in the old kernel's format.
      if (new_name == name && name != "__vdso_getrandom") target = new_address;
    });
    if (name == "__vdso_clock_gettime") {
      host_clock_gettime = reinterpret_cast<decltype(host_clock_gettime)>(target);
      target = reinterpret_cast<std::uint64_t>(&shifted_clock_gettime);
    }
    write_jump(old_address, target);
  });
  ::mprotect(old_code.pointer(), old_code.size(), PROT_READ | PROT_EXEC);
}

}  // namespace tocsin::image
