// For scenarios about transfers: messages whose every byte follows from a seed.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstdint>
#include <fstream>
#include <span>

#include "scenario.hpp"

namespace scenario {

inline const MPI_Comm world = MPI_COMM_WORLD;
inline constexpr int mebibyte = 1 << 20;

inline int next_rank() { return (world_rank + 1) % world_size; }
inline int previous_rank() { return (world_rank + world_size - 1) % world_size; }

inline int count_of(const MPI_Status& status, MPI_Datatype type = MPI_BYTE) {
  int count = 0;
  MPI_Get_count(&status, type, &count);
  return count;
}

// The pattern does not repeat at any power of two, so a misplaced fragment is detected.
inline std::uint8_t byte_at(std::size_t seed, std::size_t index) {
  return (seed * 977 + index) * 0x9e3779b97f4a7c15 >> 56;
}

inline void fill(std::span<std::uint8_t> bytes, std::size_t seed) {
  for (std::size_t index = 0; index < bytes.size(); ++index) bytes[index] = byte_at(seed, index);
}

inline bool holds(std::span<const std::uint8_t> bytes, std::size_t seed) {
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (bytes[index] != byte_at(seed, index)) return false;
  }
  return true;
}

inline std::vector<std::uint8_t> message(std::size_t length, std::size_t seed) {
  std::vector<std::uint8_t> bytes(length);
  fill(bytes, seed);
  return bytes;
}

inline void send_message(int to, int tag, int length, std::size_t seed, MPI_Comm comm = world) {
  CHECK_OK(MPI_Send(message(length, seed).data(), length, MPI_BYTE, to, tag, comm));
}

inline void expect_message(int from, int tag, int length, std::size_t seed, MPI_Comm comm = world) {
  std::vector<std::uint8_t> bytes(length + 1);
  MPI_Status status;
  const int code = MPI_Recv(bytes.data(), length + 1, MPI_BYTE, from, tag, comm, &status);
  CHECK(code == MPI_SUCCESS && count_of(status) == length);
  CHECK(holds(std::span(bytes).first(length), seed) && bytes.back() == 0);
}

// Forbids single-copy transfers, as a container may. Long messages then move only while their
// senders are in MPI.
inline void forbid_access_to_peers() {
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0);
}

inline bool file_exists(const std::string& name) { return access(name.c_str(), F_OK) == 0; }

// A field of /proc/self/status, in KiB.
inline long memory_use(const std::string& field) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    if (long kibibytes = 0; word == field + ":" && status >> kibibytes) return kibibytes;
  }
  return 0;
}

inline bool anybody_sees(const std::string& name, MPI_Comm comm = world) {
  int exists = file_exists(name) ? 1 : 0;
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &exists, 1, MPI_INT, MPI_MAX, comm));
  return exists != 0;
}

}  // namespace scenario
