// What the programs that test point-to-point transfers share. Each holds several scenarios, runs
// the one that its first argument names, and prints `passed` at every rank that got through it.
#pragma once

#include <mpi.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <fstream>
#include <map>
#include <source_location>
#include <span>
#include <string>
#include <vector>

namespace checks {

inline constexpr MPI_Comm world = MPI_COMM_WORLD;
inline constexpr int mebibyte = 1 << 20;
inline int rank = 0;
inline int size = 0;

inline void expect(bool condition, std::source_location where = std::source_location::current()) {
  if (condition) return;
  std::printf("wrong rank=%d line=%u\n", rank, where.line());
  MPI_Abort(world, 99);
}

inline int class_of(int code) {
  MPI_Error_class(code, &code);
  return code;
}

inline int count_of(const MPI_Status& status, MPI_Datatype type = MPI_BYTE) {
  int count = 0;
  MPI_Get_count(&status, type, &count);
  return count;
}

// The pattern does not repeat at any power of two, so a piece in the wrong place is seen.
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
  expect(MPI_Send(message(length, seed).data(), length, MPI_BYTE, to, tag, comm) == MPI_SUCCESS);
}

inline void expect_message(int from, int tag, int length, std::size_t seed, MPI_Comm comm = world,
                           std::source_location where = std::source_location::current()) {
  std::vector<std::uint8_t> bytes(length + 1);
  MPI_Status status;
  const int code = MPI_Recv(bytes.data(), length + 1, MPI_BYTE, from, tag, comm, &status);
  expect(code == MPI_SUCCESS && count_of(status) == length, where);
  expect(holds(std::span(bytes).first(length), seed) && bytes.back() == 0, where);
}

// Files in the working directory order the steps of ranks that must stay out of MPI meanwhile.
inline void announce(const std::string& name) { std::ofstream{name}; }
inline bool announced(const std::string& name) { return access(name.c_str(), F_OK) == 0; }
inline void await(const std::string& name) {
  while (!announced(name)) usleep(1000);
}

// A field of /proc/self/status, in KiB.
inline long memory_use(const std::string& field) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    if (long kibibytes = 0; word == field + ":" && status >> kibibytes) return kibibytes;
  }
  return 0;
}

inline int run(int argc, char** argv, const std::map<std::string, void (*)()>& scenarios,
               int threads = MPI_THREAD_SINGLE) {
  int provided = 0;
  MPI_Init_thread(&argc, &argv, threads, &provided);
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &size);
  expect(argc == 2 && scenarios.contains(argv[1]) && provided == threads);
  scenarios.at(argv[1])();
  std::printf("passed rank=%d\n", rank);
  return MPI_Finalize();
}

}  // namespace checks
