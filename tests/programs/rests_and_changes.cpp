// An ordinary MPI program whose memory is partly like a model's, and changes only when it is told.
//
//   rests_and_changes FOLDER
//
// Each rank has a row of fields of 4 MiB. Once the file FOLDER/stage.N exists, it rewrites the row
// as that file says, with a letter for each field:
//
//   r random bits    s smooth numbers    z zeros    . as it is    - unmapped    f given up by
//   MADV_FREE
//
// It checks every word before each stage, and when FOLDER/stop tells it to end.
#include <mpi.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <span>
#include <string>
#include <vector>

namespace {

constexpr std::size_t field_size = 4 << 20;
constexpr std::size_t field_count_max = 32;

struct Field {
  std::span<std::uint64_t> words;
  char kind = 'z';
  std::uint64_t seed = 0;

  [[nodiscard]] std::uint64_t word_at(std::size_t index) const {
    const std::uint64_t mixed = (seed + index) * 0x9e3779b97f4a7c15U;
    if (kind == 'r') return (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9U;
    if (kind != 's') return 0;
    return std::bit_cast<std::uint64_t>(
        static_cast<double>(seed % 1000 + index * 8 + (mixed >> 61)));
  }

  void rewrite(char new_kind, std::uint64_t new_seed) {
    if (new_kind == '.') return;
    kind = new_kind;
    seed = new_seed;
    if (kind == 'f') return void(::madvise(words.data(), field_size, MADV_FREE));
    if (kind == '-') return void(::madvise(words.data(), field_size, MADV_DONTNEED));
    for (std::size_t index = 0; index < words.size(); ++index) words[index] = word_at(index);
  }

  void check() const {
    if (kind == 'f') return;
    for (std::size_t index = 0; index < words.size(); ++index) {
      if (words[index] != word_at(index)) MPI_Abort(MPI_COMM_WORLD, 3);
    }
  }
};

bool all_see(const std::string& path) {
  int is_there = ::access(path.c_str(), F_OK) == 0 ? 1 : 0;
  MPI_Allreduce(MPI_IN_PLACE, &is_there, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  return is_there != 0;
}

}  // namespace

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string folder = argv[1];

  auto* next = static_cast<std::uint64_t*>(::mmap(nullptr, field_count_max * field_size,
                                                  PROT_READ | PROT_WRITE,
                                                  MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::vector<Field> fields;
  for (std::uint64_t stage = 0; !all_see(folder + "/stop"); ::usleep(10'000)) {
    const std::string path = folder + "/stage." + std::to_string(stage);
    if (!all_see(path)) continue;
    for (const Field& field : fields) field.check();
    std::string kinds;
    std::ifstream(path) >> kinds;
    for (std::size_t index = 0; index < kinds.size(); ++index) {
      if (index == fields.size()) {
        fields.push_back({{next, field_size / sizeof *next}});
        next += field_size / sizeof *next;
      }
      fields[index].rewrite(kinds[index], ((stage * 100 + index) * 100 + rank) << 24 | stage);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) std::printf("holding stage=%lu\n", stage);
    ++stage;
  }
  for (const Field& field : fields) field.check();
  std::printf("passed rank=%d\n", rank);
  return MPI_Finalize();
}
