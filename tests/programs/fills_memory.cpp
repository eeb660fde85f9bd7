// An ordinary MPI program whose ranks hold as much memory as they are told, and keep changing it.
//
//   fills_memory FOLDER MEBIBYTES...
//
// It goes on to the size with index N, as fast as it can, once the file FOLDER/stage.N exists. It
// ends once FOLDER/stop exists, and then checks every word. If $POPULATES_AT_ONCE is set, it first
// takes all the new memory in one call.
#include <mpi.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string>
#include <vector>

namespace {

constexpr std::size_t block_size = 1 << 20;

void* map_populated(std::size_t size) {
  return ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE,
                -1, 0);
}

// Words that do not compress, and that all follow from a seed.
class Block {
 public:
  explicit Block(std::uint64_t seed)
      : words_(static_cast<std::uint64_t*>(map_populated(block_size)),
               block_size / sizeof(std::uint64_t)),
        seed_(seed) {
    change();
  }

  void change() {
    std::uint64_t value = ++seed_;
    for (std::uint64_t& word : words_) word = value = next(value);
  }

  [[nodiscard]] bool is_right() const {
    std::uint64_t value = seed_;
    for (const std::uint64_t word : words_) {
      value = next(value);
      if (word != value) return false;
    }
    return true;
  }

  void unmap() { ::munmap(words_.data(), block_size); }

 private:
  static std::uint64_t next(std::uint64_t value) { return value * 6364136223846793005U + 1; }

  std::span<std::uint64_t> words_;
  std::uint64_t seed_;
};

bool exists(const std::string& path, int rank) {
  int is_there = rank == 0 && ::access(path.c_str(), F_OK) == 0 ? 1 : 0;
  MPI_Allreduce(MPI_IN_PLACE, &is_there, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  return is_there != 0;
}

}  // namespace

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string folder = argv[1];

  std::vector<Block> blocks;
  int stage = 0;
  for (std::size_t step = 0; !exists(folder + "/stop", rank); ++step) {
    if (stage == 0 ||
        (stage + 2 < argc && exists(folder + "/stage." + std::to_string(stage), rank))) {
      const std::size_t size = std::stoul(argv[stage + 2]);
      if (stage > 0 && std::getenv("POPULATES_AT_ONCE") != nullptr && size > blocks.size()) {
        const std::size_t more = (size - blocks.size()) * block_size;
        ::munmap(map_populated(more), more);
      }
      while (blocks.size() < size) blocks.emplace_back((blocks.size() << 40) + (rank << 20));
      for (; blocks.size() > size; blocks.pop_back()) blocks.back().unmap();
      MPI_Barrier(MPI_COMM_WORLD);
      if (rank == 0) std::printf("holding stage=%d\n", stage);
      ++stage;
    }
    blocks[step % blocks.size()].change();
    ::usleep(20'000);
  }
  for (const Block& block : blocks) {
    if (!block.is_right()) MPI_Abort(MPI_COMM_WORLD, 3);
  }
  std::printf("passed rank=%d\n", rank);
  return MPI_Finalize();
}
