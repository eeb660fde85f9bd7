// An ordinary program that leaves a record of its input in its output and in its files.
// Usage: ledger-client STOP_FILE [STEPS]. Rank 0 reads one byte of standard input for each step.

#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

void require(bool condition, const char* what) {
  if (condition) return;
  std::perror(what);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

// The files that a model keeps: a log, a restart file, a field that all share, and recent frames.
class Files {
 public:
  explicit Files(int rank)
      : rank_(rank),
        suffix_("." + std::to_string(rank)),
        log_("log" + suffix_),
        field_(open("field", O_RDWR | O_CREAT, 0644)) {}

  void write(long step, std::uint64_t sum) {
    log_ << step << ' ' << sum << '\n';
    if (step % 3 == 0) log_.flush();

    std::uint64_t total = 0;
    const off_t offset = rank_ * off_t{sizeof total};
    require(pread(field_, &total, sizeof total, offset) >= 0, "field");
    total += sum;
    require(pwrite(field_, &total, sizeof total, offset) == sizeof total, "field");

    if (step % 5 != 0) return;
    std::ofstream("draft" + suffix_) << step << ' ' << total << '\n';
    std::filesystem::rename("draft" + suffix_, "restart" + suffix_);
    std::ofstream(frame(step), std::ios::app) << sum << '\n';
    if (step >= 15) require(std::filesystem::remove(frame(step - 15)), "frame");
  }

 private:
  [[nodiscard]] std::string frame(long step) const {
    return "frame" + std::to_string(step) + suffix_;
  }

  int rank_;
  std::string suffix_;
  std::ofstream log_;
  int field_;
};

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const long steps = argc > 2 ? std::atol(argv[2]) : -1;

  Files files(rank);
  long step = 0;
  for (std::uint64_t sum = 0;; ++step) {
    unsigned char input = 0;
    if (rank == 0) require(read(STDIN_FILENO, &input, 1) == 1, "standard input");
    const bool stops = steps < 0 ? access(argv[1], F_OK) == 0 : step == steps;
    std::array<std::uint64_t, 2> terms{sum * 31 + input + rank, stops};
    MPI_Allreduce(MPI_IN_PLACE, terms.data(), 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (terms[1] != 0) break;
    sum = terms[0];
    files.write(step, sum);
    std::printf("step %d %ld\n", rank, step);
    std::fflush(stdout);
    if (steps < 0) usleep(20'000);
  }
  MPI_Finalize();
  std::ofstream("result." + std::to_string(rank)) << step << '\n';
}
