#include "snapshot/image/protection_keys.hpp"

#include <cpuid.h>

#include "snapshot/image/host.hpp"
#include "snapshot/image/range.hpp"
#include "snapshot/image/start.hpp"
#include "snapshot/image/system_call.hpp"

namespace tocsin::image {
namespace {

constexpr int key_count = 16;

// The kernel may save the register, and yet have the keys turned off.
bool has_keys() {
  constexpr int key_register_set = 9;
  if ((start.processor.register_sets >> key_register_set & 1) == 0) return false;
  std::array<unsigned, 4> words{};
  __cpuid_count(7, 0, words[0], words[1], words[2], words[3]);
  return (words[2] & bit_OSPKE) != 0;
}

}  // namespace

// The kernel checks the key before it finds that nothing is mapped at address zero.
std::uint64_t allocated_keys() {
  std::uint64_t keys = 0;
  for (int key = has_keys() ? 1 : key_count; key < key_count; ++key) {
    if (system_call(SYS_pkey_mprotect, 0, page_size, 0, key) == -ENOMEM) keys |= 1U << key;
  }
  return keys;
}

// The kernel gives out the lowest free key.
void allocate_keys(std::uint64_t keys) {
  if (keys == 0) return;
  while (system_call(SYS_pkey_alloc, 0, 0) > 0) continue;
  for (int key = 1; key < key_count; ++key) {
    if ((keys >> key & 1) == 0) system_call(SYS_pkey_free, key);
  }
  if (allocated_keys() != keys)
    throw HostMismatch("the saved process had protection keys that this host cannot give it");
}

std::uint32_t set_key_rights(std::uint32_t rights) {
  if (!has_keys()) return rights;
  std::uint32_t old = 0;
  asm volatile("rdpkru" : "=a"(old) : "c"(0) : "rdx");
  asm volatile("wrpkru" : : "a"(rights), "c"(0), "d"(0) : "memory");
  return old;
}

}  // namespace tocsin::image
