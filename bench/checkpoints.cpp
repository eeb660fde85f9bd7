// Saves state that does not compress, and says what each checkpoint cost. It survives faults, and
// every version depends on the last, so the final checksum shows whether each restore was right.
//
//   checkpoints MEBIBYTES VERSIONS [NAME=VALUE...]
//
//   folder=PATH      Also wait for each version to reach the disk.
//   floors=1         Time two floors, with all ranks at once: a memcpy of the state, and a send of
//                    it to the next rank over plain TCP on loopback. Also time a restore.
//   busy=1           Keep every core computing, in coupled steps, until a version is confirmed.
//   uneven=1         Give the ranks from a half to one and a half times MEBIBYTES.
//   changed=PERCENT  Rewrite only this much of the state for each version after the first.
//   hold=VERSION     After that version, and each later one but the last, wait for a fault.
//
// Times are those of the slowest rank. `processor` is the sum over all ranks and their agents, and
// `store` is the most that any agent holds, in files in memory and in its heap. `wire` is the
// traffic on this machine's loopback, in states. `lost` is the time by which the steps fell behind.
#include <arpa/inet.h>
#include <mpi.h>
#include <poll.h>
#include <sys/socket.h>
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
#include <span>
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

double loopback_bytes() {
  std::ifstream devices("/proc/net/dev");
  double bytes = 0;
  for (std::string word; devices >> word;) {
    if (word == "lo:") devices >> bytes;
  }
  return bytes;
}

// A TCP connection from each rank to the next.
class TcpRing {
 public:
  explicit TcpRing(MPI_Comm comm) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* name = reinterpret_cast<sockaddr*>(&address);
    socklen_t length = sizeof address;
    const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
    require(::bind(listener, name, length) == 0 && ::listen(listener, 1) == 0 &&
            ::getsockname(listener, name, &length) == 0);
    int rank = 0;
    int size = 0;
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    check(MPI_Sendrecv_replace(&address.sin_port, 1, MPI_UINT16_T, (rank + size - 1) % size, 0,
                               (rank + 1) % size, 0, comm, MPI_STATUS_IGNORE));
    require(::connect(outbound_, name, length) == 0);
    inbound_ = ::accept(listener, nullptr, nullptr);
    ::close(listener);
  }
  TcpRing(const TcpRing&) = delete;
  ~TcpRing() {
    ::close(outbound_);
    ::close(inbound_);
  }

  void exchange(std::span<const std::byte> source, std::span<std::byte> target) const {
    while (!source.empty() || !target.empty()) {
      pollfd ready[]{{source.empty() ? -1 : outbound_, POLLOUT},
                     {target.empty() ? -1 : inbound_, POLLIN}};
      ::poll(ready, 2, -1);
      if (ready[0].revents != 0)
        advance(source, ::send(outbound_, source.data(), source.size(), MSG_DONTWAIT));
      if (ready[1].revents != 0)
        advance(target, ::recv(inbound_, target.data(), target.size(), MSG_DONTWAIT));
    }
  }

 private:
  static void require(bool has_worked) {
    if (!has_worked) throw std::system_error(errno, std::generic_category(), "plain TCP");
  }
  static void advance(auto& bytes, ssize_t count) {
    require(count > 0 || errno == EAGAIN);
    if (count > 0) bytes = bytes.subspan(count);
  }

  int outbound_ = ::socket(AF_INET, SOCK_STREAM, 0);
  int inbound_ = -1;
};

void scramble(std::span<std::uint64_t> words, std::uint64_t carry) {
  for (std::uint64_t& word : words) {
    carry = (carry + word + 1) * 0x9e3779b97f4a7c15;
    word = carry ^= carry >> 29;
  }
}

class Model {
 public:
  Model(std::size_t mebibytes, std::int64_t versions, std::map<std::string, std::string> options)
      : mean_words_(mebibytes << 17), versions_(versions), options_(std::move(options)) {}

  void run(MPI_Comm comm) {
    comm_ = comm;
    MPI_Comm_rank(comm, &rank_);
    MPI_Comm node = MPI_COMM_NULL;
    check(MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node));
    MPI_Comm_rank(node, &local_rank_);
    MPI_Comm_free(&node);
    const std::size_t sixths = options_.contains("uneven") ? 3 + 2 * (rank_ % 4) : 6;
    state_.resize(mean_words_ * sixths / 6);
    spare_.resize(options_.contains("floors") ? mean_words_ * 3 / 2 : 0, 1);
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

  double time_send() {
    if (spare_.empty()) return 0;
    int size = 0;
    MPI_Comm_size(comm_, &size);
    std::uint64_t words = state_.size();
    check(MPI_Sendrecv_replace(&words, 1, MPI_UINT64_T, (rank_ + 1) % size, 0,
                               (rank_ + size - 1) % size, 0, comm_, MPI_STATUS_IGNORE));
    const TcpRing ring(comm_);
    const auto target = std::as_writable_bytes(std::span(spare_).first(words));
    return timed([&] { ring.exchange(std::as_bytes(std::span(state_)), target); }).elapsed;
  }

  void advance() {
    const bool is_partial = version_ > 0 && options_.contains("changed");
    const std::size_t percent = is_partial ? std::stoul(options_["changed"]) : 100;
    scramble(std::span(state_).first(state_.size() * percent / 100), rank_);
    ++version_;
  }

  // Some milliseconds of work, after which all ranks meet. Returns whether the version is
  // confirmed.
  bool step() {
    for (int pass = 0; pass < 16; ++pass) scramble(scratch_, pass);
    tocsin_status status{};
    if (rank_ == 0) check(tocsin_get_status(&status));
    return reduce(rank_ == 0 && status.in_memory == version_, MPI_MAX) != 0;
  }

  double time_step() {
    constexpr int count = 30;
    if (!options_.contains("busy")) return 0;
    const auto take_steps = [&] {
      for (int done = 0; done < count; ++done) step();
    };
    return timed(take_steps).elapsed / count;
  }

  void save() {
    const Times copy = time_memcpy();
    const double send = time_send();
    const double step_time = time_step();
    const double wire_before = loopback_bytes();
    check(MPI_Barrier(comm_));
    const double agent_before = agent_seconds();
    const Times own_pause = time([&] { check(tocsin_checkpoint(comm_, version_)); });
    int steps = 1;
    const Times own_wait = time([&] {
      while (step_time > 0 && !step()) ++steps;
      check(tocsin_wait(comm_, TOCSIN_IN_MEMORY));
    });
    const double confirm = reduce(own_pause.elapsed + own_wait.elapsed, MPI_MAX);
    const double agents = reduce(local_rank_ == 0 ? agent_seconds() - agent_before : 0, MPI_SUM);
    const double store = reduce(local_rank_ == 0 ? agent_mebibytes() : 0, MPI_MAX);
    const double wire = (loopback_bytes() - wire_before) /
                        reduce(static_cast<double>(std::span(state_).size_bytes()), MPI_SUM);
    const Times pause = combine(own_pause);
    const double disk = options_["folder"].empty()
                            ? 0
                            : timed([&] { check(tocsin_wait(comm_, TOCSIN_ON_DISK)); }).elapsed;
    if (rank_ != 0) return;
    std::printf(
        "saved version=%ld pause=%.4f confirm=%.4f disk=%.4f store=%.0f processor=%.4f "
        "pause_processor=%.4f memcpy=%.4f memcpy_processor=%.4f send=%.4f wire=%.3f lost=%.4f\n",
        version_, pause.elapsed, confirm, disk, store, pause.processor + agents, pause.processor,
        copy.elapsed, copy.processor, send, wire, confirm - steps * step_time);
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

  std::size_t mean_words_;
  std::int64_t versions_;
  std::map<std::string, std::string> options_;
  std::vector<std::uint64_t> state_;
  std::vector<std::uint64_t> spare_;
  std::vector<std::uint64_t> scratch_ = std::vector<std::uint64_t>(1 << 18);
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
