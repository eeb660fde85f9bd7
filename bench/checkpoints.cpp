// Saves state that does not compress, and says what each checkpoint cost. It survives faults, and
// every version depends on the last, so the final checksum shows whether each restore was right.
//
//   checkpoints MEBIBYTES VERSIONS [NAME=VALUE...]
//
//   folder=PATH   Also wait for each version to reach the disk.
//   memcpy=1      Time a memcpy of the state by all ranks at once, and a restore. Doubles the
//   memory. hold=VERSION  After that version, and each later one but the last, wait for a fault.
//
// Times are those of the slowest rank. `processor` is the sum over all ranks and their agents, and
// `store` is the most that any agent holds, in files in memory and in its heap.
#include <mpi.h>
#include <sys/stat.h>
#include <tocsin/recovery.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <map>
#include <string>
#include <vector>

namespace {

struct Interrupted {
  int error;
};

void check(int error) {
  if (error != MPI_SUCCESS) throw Interrupted{error};
}

double seconds_of(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

double agent_seconds() {
  clockid_t clock{};
  return ::clock_getcpuclockid(::getppid(), &clock) == 0 ? seconds_of(clock) : 0;
}

double agent_mebibytes() {
  const std::string agent = "/proc/" + std::to_string(::getppid());
  double bytes = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(agent + "/fd", error)) {
    struct stat status {};
    if (read_symlink(entry, error).string().starts_with("/memfd:tocsin-checkpoint") &&
        ::stat(entry.path().c_str(), &status) == 0) {
      bytes += 512.0 * static_cast<double>(status.st_blocks);
    }
  }
  std::ifstream status(agent + "/status");
  double kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "RssAnon:") status >> kibibytes;
  }
  return (bytes / 1024 + kibibytes) / 1024;
}

class Model {
 public:
  Model(std::size_t mebibytes, std::int64_t versions, std::map<std::string, std::string> options)
      : versions_(versions),
        options_(std::move(options)),
        state_(mebibytes << 17),
        spare_(options_.contains("memcpy") ? state_.size() : 0, 1) {}

  void run(MPI_Comm comm) {
    comm_ = comm;
    MPI_Comm_rank(comm, &rank_);
    MPI_Comm node = MPI_COMM_NULL;
    check(MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node));
    MPI_Comm_rank(node, &local_rank_);
    MPI_Comm_free(&node);
    tocsin_protect(rank_, state_.data(), state_.size() * sizeof state_[0]);

    const double restore = timed([&] { check(tocsin_restore(comm, &version_)); }).elapsed;
    if (rank_ == 0) std::printf("began version=%ld restore=%.4f\n", version_, restore);
    if (version_ == TOCSIN_NO_VERSION) state_.assign(state_.size(), version_ = 0);
    while (version_ < versions_) {
      advance();
      save();
      if (version_ < versions_ && options_.contains("hold") &&
          version_ >= std::stol(options_["hold"]))
        hold();
    }
    if (!spare_.empty()) measure_restore();
    std::uint64_t sum = 0;
    for (const std::uint64_t word : state_) sum = sum * 31 + word;
    check(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_UINT64_T, MPI_SUM, comm));
    if (rank_ == 0) std::printf("ended checksum=%016lx\n", sum);
  }

 private:
  struct Times {
    double elapsed;
    double processor;  // Of one rank. On a busy machine it is the steadier figure.
  };

  double reduce(double value, MPI_Op operation) const {
    check(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, operation, comm_));
    return value;
  }

  static Times time(const auto& action) {
    const Times before{MPI_Wtime(), seconds_of(CLOCK_PROCESS_CPUTIME_ID)};
    action();
    return {MPI_Wtime() - before.elapsed, seconds_of(CLOCK_PROCESS_CPUTIME_ID) - before.processor};
  }

  // The slowest rank's elapsed time, and the sum of all ranks' processor time.
  [[nodiscard]] Times combine(Times own) const {
    return {reduce(own.elapsed, MPI_MAX), reduce(own.processor, MPI_SUM)};
  }

  Times timed(const auto& action) const {
    check(MPI_Barrier(comm_));
    return combine(time(action));
  }

  Times time_memcpy() {
    if (spare_.empty()) return {};
    return timed(
        [&] { std::memcpy(spare_.data(), state_.data(), state_.size() * sizeof state_[0]); });
  }

  void advance() {
    std::uint64_t carry = rank_;
    for (std::uint64_t& word : state_) {
      carry = (carry + word + 1) * 0x9e3779b97f4a7c15;
      word = carry ^= carry >> 29;
    }
    ++version_;
  }

  void save() {
    const Times copy = time_memcpy();
    check(MPI_Barrier(comm_));
    const double agent_before = agent_seconds();
    const Times own_pause = time([&] { check(tocsin_checkpoint(comm_, version_)); });
    const Times own_wait = time([&] { check(tocsin_wait(comm_, TOCSIN_IN_MEMORY)); });
    const double confirm = reduce(own_pause.elapsed + own_wait.elapsed, MPI_MAX);
    const double agents = reduce(local_rank_ == 0 ? agent_seconds() - agent_before : 0, MPI_SUM);
    const double store = reduce(local_rank_ == 0 ? agent_mebibytes() : 0, MPI_MAX);
    const Times pause = combine(own_pause);
    const double disk = options_["folder"].empty()
                            ? 0
                            : timed([&] { check(tocsin_wait(comm_, TOCSIN_ON_DISK)); }).elapsed;
    if (rank_ != 0) return;
    std::printf(
        "saved version=%ld pause=%.4f confirm=%.4f disk=%.4f store=%.0f processor=%.4f "
        "pause_processor=%.4f memcpy=%.4f memcpy_processor=%.4f\n",
        version_, pause.elapsed, confirm, disk, store, pause.processor + agents, pause.processor,
        copy.elapsed, copy.processor);
  }

  void measure_restore() {
    const Times copy = time_memcpy();
    const Times restore = timed([&] { check(tocsin_restore(comm_, &version_)); });
    if (rank_ != 0) return;
    std::printf("restored restore=%.4f restore_processor=%.4f memcpy=%.4f memcpy_processor=%.4f\n",
                restore.elapsed, restore.processor, copy.elapsed, copy.processor);
  }

  void hold() const {
    for (;; ::usleep(20'000)) check(MPI_Barrier(comm_));
  }

  std::int64_t versions_;
  std::map<std::string, std::string> options_;
  std::vector<std::uint64_t> state_;
  std::vector<std::uint64_t> spare_;
  MPI_Comm comm_ = MPI_COMM_NULL;
  std::int64_t version_ = 0;
  int rank_ = 0;
  int local_rank_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  std::map<std::string, std::string> options;
  for (const std::string option : std::vector<const char*>(argv + 3, argv + argc)) {
    options[option.substr(0, option.find('='))] = option.substr(option.find('=') + 1);
  }
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm comm = MPI_COMM_NULL;
  tocsin_start(TOCSIN_REPAIR, options["folder"].c_str(), &comm);
  Model model(std::stoul(argv[1]), std::stol(argv[2]), options);
  int result = TOCSIN_AGAIN;
  while (result == TOCSIN_AGAIN) {
    int error = MPI_SUCCESS;
    try {
      model.run(comm);
    } catch (const Interrupted& interrupted) {
      error = interrupted.error;
    }
    result = tocsin_recover(&comm, error);
  }
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  if (result != MPI_SUCCESS && rank == 0) std::fprintf(stderr, "%s\n", tocsin_error_text());
  MPI_Finalize();
  return result == MPI_SUCCESS ? 0 : 1;
}
