// Takes step N once the file gates/step.N exists. Each step checks every word of a rank's state,
// and changes PERCENT of them. It ends at gates/stop, and fails with status 7 at gates/fail.
//
//   steps_on_demand MEBIBYTES PERCENT
//
// If $SAVES_TO is set, it saves each step through tocsin/recovery.h, to that folder unless it is
// empty.
#include <mpi.h>
#include <tocsin/recovery.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

namespace {

enum Order : int { rest, step, stop, fail };

class State {
 public:
  State(int rank, std::size_t mebibytes, std::size_t percent)
      : rank_(rank), words_(mebibytes << 17), changing_(words_.size() * percent / 100) {
    set(0);
  }

  void set(std::int64_t step) {
    for (std::size_t index = 0; index < words_.size(); ++index) words_[index] = word(index, step);
  }

  void check(std::int64_t step) const {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      if (words_[index] == word(index, step)) continue;
      std::fprintf(stderr, "rank %lu has a wrong word %zu at step %ld\n", rank_, index, step);
      MPI_Abort(MPI_COMM_WORLD, 3);
    }
  }

  void protect() { tocsin_protect(static_cast<int>(rank_), words_.data(), words_.size() * 8); }

 private:
  // They do not compress.
  [[nodiscard]] std::uint64_t word(std::uint64_t index, std::uint64_t step) const {
    std::uint64_t value = (rank_ << 48) + (index < changing_ ? step << 32 : 0) + index;
    for (int round = 0; round < 2; ++round) value = (value ^ value >> 31) * 6364136223846793005U;
    return value;
  }

  std::uint64_t rank_;
  std::vector<std::uint64_t> words_;
  std::size_t changing_;
};

Order read_order(std::int64_t next) {
  const auto exists = [](const std::string& name) {
    return ::access(("gates/" + name).c_str(), F_OK) == 0;
  };
  if (exists("fail")) return fail;
  if (exists("step." + std::to_string(next))) return step;
  return exists("stop") ? stop : rest;
}

int run(MPI_Comm comm, int rank, State& state, std::int64_t done, bool saves) {
  for (;; ::usleep(10'000)) {
    int order = rank == 0 ? read_order(done + 1) : rest;
    if (const int error = MPI_Allreduce(MPI_IN_PLACE, &order, 1, MPI_INT, MPI_MAX, comm))
      return error;
    if (order == rest) continue;
    state.check(done);
    if (order == stop) return MPI_SUCCESS;
    if (order == fail) MPI_Abort(comm, 7);
    state.set(++done);
    if (rank == 0) std::printf("at step=%ld\n", done);
    if (!saves) continue;
    if (const int error = tocsin_checkpoint(comm, done)) return error;
    tocsin_wait(comm, TOCSIN_ON_DISK);  // A death shows again in the next call.
  }
}

}  // namespace

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Comm comm = MPI_COMM_WORLD;
  MPI_Init(&argc, &argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const char* folder = std::getenv("SAVES_TO");
  if (folder != nullptr) tocsin_start(TOCSIN_REPAIR, *folder != 0 ? folder : nullptr, &comm);
  MPI_Comm_rank(comm, &rank);
  State state(rank, std::stoul(argv[1]), std::stoul(argv[2]));

  int error = MPI_SUCCESS;
  if (folder == nullptr) {
    error = run(comm, rank, state, 0, false);
  } else {
    do {
      std::int64_t version = TOCSIN_NO_VERSION;
      state.protect();
      error = tocsin_restore(comm, &version);
      if (error != MPI_SUCCESS) continue;
      version == TOCSIN_NO_VERSION ? state.set(version = 0) : state.check(version);
      if (rank == 0) std::printf("restored version=%ld\n", version);
      error = run(comm, rank, state, version, true);
    } while ((error = tocsin_recover(&comm, error)) == TOCSIN_AGAIN);
  }
  if (error != MPI_SUCCESS) {
    std::fprintf(stderr, "%s\n", tocsin_error_text());
    MPI_Abort(MPI_COMM_WORLD, 3);
  }
  std::printf("passed rank=%d\n", rank);
  return MPI_Finalize();
}
