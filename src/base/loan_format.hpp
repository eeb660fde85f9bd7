// How a parked rank lends its memory to the checkpoint store, instead of copying it.
//
// The rank writes its image with holes where most of its pages belong. It then starts a keeper: a
// process that shares its address space and does nothing, so that the memory stays if the rank is
// killed. The store reads the missing bytes from the keeper with process_vm_readv. The keeper exits
// when the store shuts down the socket between them (journal/one-copy.md).
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace tocsin {

// As /proc/PID/comm shows it. A rollback spares processes of this name.
inline constexpr const char* keeper_name = "tocsin-keeper";

// One hole in the image, and where in the keeper's memory its bytes are.
struct LentRun {
  std::uint64_t offset = 0;
  std::uint64_t address = 0;
  std::uint64_t size = 0;
  // If that is more than `size`, the hole is for what Packer makes of one block.
  std::uint64_t memory_size = 0;

  [[nodiscard]] std::uint64_t end() const { return offset + size; }
  [[nodiscard]] bool is_packed() const { return size != memory_size; }
};

// The only message on the keeper's socket. The rank sends it.
struct LoanOffer {
  pid_t rank = 0;                  // As the rank's own pid namespace numbers it.
  pid_t keeper = 0;                // A thread's id, or minus an error number.
  std::uint64_t runs_address = 0;  // Of an array of LentRun in the keeper, in order of offset.
  std::uint64_t run_count = 0;
};

}  // namespace tocsin
