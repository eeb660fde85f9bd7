// Prints a digest of the bits of many reductions whose results depend on their order. Runs with the
// same ranks and initial layout must print the same digests, whatever faults occur.
//
//   reduction_order repair|restart|spawn [CORES]
//
// The first argument says how the job goes on after a death: by tocsin_recover, by --max-restarts,
// or by ULFM's shrink, spawn and merge. CORES is how many the library is told that the host has.
// After each round of digests it waits for a fault, or for the file `stop`.
#include <tocsin/recovery.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "scenario.hpp"

namespace {

using namespace scenario;
using Values = std::vector<double>;

long pretended_cores = 0;

// Not associative or commutative, so that it shows every change of order or of operands.
void scramble(void* left, void* right, int* count, MPI_Datatype* /*type*/) {
  for (int index = 0; index < *count; ++index) {
    double& result = static_cast<double*>(right)[index];
    result = static_cast<double*>(left)[index] * 0.75 - result;
  }
}

void ok(int code) {
  if (code != MPI_SUCCESS) throw code;
}

class Digest {
 public:
  explicit Digest(int rank) : random_(rank) {
    MPI_Op_create(scramble, 1, &operations_[1]);
    MPI_Op_create(scramble, 0, &operations_[2]);
  }

  [[nodiscard]] std::uint64_t value() const { return value_; }

  void add_reductions(MPI_Comm comm) {
    // Shared-memory reduction starts partway through.
    for (int call = 0; call < 24; ++call) add_allreduce(comm, 8, MPI_SUM);
    for (const int count : {1, 100, 300, 700, 4100, 9000, 33000}) {
      for (const MPI_Op op : operations_) {
        add_allreduce(comm, count, op);
        add_others(comm, count, op);
      }
    }
  }

  void add_allreduce(MPI_Comm comm, int count, MPI_Op op) {
    add(count, [&](double* in, double* out) {
      return MPI_Allreduce(in, out, count, MPI_DOUBLE, op, comm);
    });
    add(count, [&](double* in, double* out) {
      MPI_Request request = MPI_REQUEST_NULL;
      ok(MPI_Iallreduce(in, out, count, MPI_DOUBLE, op, comm, &request));
      return MPI_Wait(&request, MPI_STATUS_IGNORE);
    });
  }

 private:
  void add_others(MPI_Comm comm, int count, MPI_Op op) {
    const int size = size_of(comm);
    add(count, [&](double* in, double* out) {
      return MPI_Reduce(in, out, count, MPI_DOUBLE, op, count % size, comm);
    });
    add(count, [&](double* in, double* out) {
      return MPI_Reduce_scatter_block(in, out, count / size, MPI_DOUBLE, op, comm);
    });
    for (const auto scan : {MPI_Scan, MPI_Exscan}) {
      add(count,
          [&](double* in, double* out) { return scan(in, out, count, MPI_DOUBLE, op, comm); });
    }
  }

  // The terms span many powers of two, so nearly every addition rounds.
  template <typename Call>
  void add(int count, Call call) {
    Values input(count);
    Values output(count);
    for (double& term : input) {
      const auto bits = static_cast<std::int64_t>(random_());
      term = std::ldexp(static_cast<double>(bits), static_cast<int>(bits & 15));
    }
    ok(call(input.data(), output.data()));
    for (const double each : output) {
      value_ = std::rotl(value_ * 0x9e3779b97f4a7c15, 29) ^ std::bit_cast<std::uint64_t>(each);
    }
  }

  std::mt19937_64 random_;
  MPI_Op operations_[3] = {MPI_SUM};
  std::uint64_t value_ = 0;
};

std::uint64_t digest_of_family(MPI_Comm comm) {
  const int rank = rank_in(comm);
  const int size = size_of(comm);
  Digest digest(rank);
  digest.add_reductions(comm);

  // Halves that each span few nodes, and thirds that span all nodes, in reverse order.
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm third = MPI_COMM_NULL;
  const bool upper = rank >= size / 2;
  ok(MPI_Comm_split(comm, upper, 0, &half));
  ok(MPI_Comm_split(comm, rank % 3, -rank, &third));
  digest.add_reductions(half);
  digest.add_reductions(third);

  MPI_Comm inter = MPI_COMM_NULL;
  MPI_Comm merged = MPI_COMM_NULL;
  MPI_Comm tied = MPI_COMM_NULL;
  MPI_Comm copy = MPI_COMM_NULL;
  ok(MPI_Intercomm_create(half, 0, comm, upper ? 0 : size / 2, 0, &inter));
  ok(MPI_Intercomm_merge(inter, !upper, &merged));
  ok(MPI_Intercomm_merge(inter, 0, &tied));
  CHECK_EQ(rank_in(tied), rank);
  ok(MPIX_Comm_shrink(comm, &copy));  // It uses shared-memory reduction from the start.
  for (const MPI_Comm each : {inter, merged, tied, copy}) {
    for (const int count : {8, 9000}) digest.add_allreduce(each, count, MPI_SUM);
  }
  for (MPI_Comm each : {half, third, inter, merged, tied, copy}) MPI_Comm_free(&each);
  return digest.value();
}

int run(MPI_Comm comm, int round) {
  try {
    const std::uint64_t digest = digest_of_family(comm);
    MPI_Comm node = MPI_COMM_NULL;
    ok(MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node));
    std::printf("digest round=%d rank=%d node=%s sharers=%d bits=x%016lx\n", round, rank_in(comm),
                std::getenv("TOCSIN_NODE"), size_of(node), digest);
    for (int stop = 0; stop == 0; usleep(2000)) {
      stop = access("stop", F_OK) == 0;
      ok(MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, comm));
    }
    return MPI_SUCCESS;
  } catch (int code) {
    return code;
  }
}

void run_with_repairs() {
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_OK(tocsin_start(TOCSIN_REPAIR, nullptr, &comm));
  tocsin_status status{};
  int result = TOCSIN_AGAIN;
  while (result == TOCSIN_AGAIN) {
    tocsin_get_status(&status);
    result = tocsin_recover(&comm, run(comm, status.recoveries));
  }
  CHECK_OK(result);
}

// `rank` is negative at a child. The children take the vacant ranks in order.
MPI_Comm merge_in_old_order(MPI_Comm family, int rank) {
  MPI_Comm merged = MPI_COMM_NULL;
  CHECK_OK(MPI_Intercomm_merge(family, rank < 0, &merged));
  std::vector<int> taken(size_of(merged));
  CHECK_OK(MPI_Allgather(&rank, 1, MPI_INT, taken.data(), 1, MPI_INT, merged));
  for (int before = rank < 0 ? rank_in(family) : -1; before >= 0;) {
    if (std::ranges::count(taken, ++rank) == 0) --before;
  }
  return split(merged, 0, rank);
}

// It survives one fault.
void run_with_a_spawn(const char* program) {
  MPI_Comm family = MPI_COMM_NULL;
  MPI_Comm_get_parent(&family);
  int rank = -1;
  if (family == MPI_COMM_NULL) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (run(MPI_COMM_WORLD, 0) == MPI_SUCCESS) return;
    rank = rank_in(MPI_COMM_WORLD);
    const MPI_Comm survivors = shrunk(MPI_COMM_WORLD);
    char* arguments[] = {const_cast<char*>("spawn"), nullptr};
    CHECK_OK(MPI_Comm_spawn(program, arguments, size_of(MPI_COMM_WORLD) - size_of(survivors),
                            MPI_INFO_NULL, 0, survivors, &family, MPI_ERRCODES_IGNORE));
  }
  CHECK_OK(run(merge_in_old_order(family, rank), 1));
}

// Under --protect the program sees no fault, so it keeps comparing with its first digest.
void run_protected() {
  const auto digest_of = [](MPI_Comm comm) {
    Digest digest(rank_in(comm));
    digest.add_reductions(comm);
    return digest.value();
  };
  const std::uint64_t first = digest_of(MPI_COMM_WORLD);
  std::printf("compares rank=%d\n", rank_in(MPI_COMM_WORLD));
  std::fflush(stdout);
  for (int stops = 0; stops == 0;) {
    stops = access("stop", F_OK) == 0;
    CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD));
    CHECK(digest_of(MPI_COMM_WORLD) == first);
  }
}

}  // namespace

extern "C" long __sysconf(int name);  // The C library's own.

// A sanitizer calls this too, before it is ready to check anything.
extern "C" [[gnu::visibility("default"), gnu::no_sanitize("address", "thread", "undefined")]] long
sysconf(int name) {
  if (name == _SC_NPROCESSORS_CONF && pretended_cores > 0) return pretended_cores;
  return __sysconf(name);
}

int main(int argc, char** argv) {
  const std::string way = argv[1];
  if (argc > 2) pretended_cores = std::atol(argv[2]);
  MPI_Init(&argc, &argv);
  if (way == "repair") run_with_repairs();
  if (way == "protect") run_protected();
  if (way == "spawn") run_with_a_spawn(argv[0]);
  if (way == "restart") CHECK_OK(run(MPI_COMM_WORLD, std::atoi(std::getenv("TOCSIN_ATTEMPT"))));
  return MPI_Finalize();
}
