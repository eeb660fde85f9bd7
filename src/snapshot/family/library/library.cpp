// libtocsin-family.so, which brings the code for images into programs that were not linked with it.
// The tracer has a rank's relative load it at its first checkpoint. And a restore has the dynamic
// linker load it as an audit library, whose constructor runs before any code of the program.
#include <sys/mman.h>

#include <cstdlib>

#include "snapshot/family/exchange.hpp"
#include "snapshot/family/relative.hpp"
#include "snapshot/family/restoring/assignment.hpp"

namespace tocsin::snapshot::family {
namespace {

std::array<std::byte, 32 << 10> stack_for_arming;

[[gnu::constructor]] void on_loaded() {
  take_assignment_if_any();
  image::note_start();
  auto* wanted = reinterpret_cast<void*>(Doorplate::address);
  void* page =
      ::mmap(wanted, image::page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page != wanted) return;
  *static_cast<Doorplate*>(page) = {Doorplate::valid, reinterpret_cast<std::uint64_t>(arm),
                                    reinterpret_cast<std::uint64_t>(stack_for_arming.end())};
}

}  // namespace
}  // namespace tocsin::snapshot::family
