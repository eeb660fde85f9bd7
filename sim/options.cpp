#include "sim/options.hpp"

#include <cstdlib>
#include <string>

namespace tocsin::sim {

std::uint64_t test_seed() {
  const char* text = std::getenv("TOCSIN_SEED");
  return text != nullptr ? std::stoull(text) : 1;
}

}  // namespace tocsin::sim
