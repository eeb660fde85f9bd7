// Restores a table through tocsin/recovery.h, and saves more versions of it. Only its first word
// changes. Each version is awaited on disk, the restored one too.
//
//   saves_table FOLDER VERSIONS
#include <mpi.h>
#include <tocsin/recovery.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <string>
#include <vector>

namespace {

std::vector<std::int64_t> table_of(int rank, std::int64_t version) {
  std::vector<std::int64_t> table((9 << 20) / 8);
  for (std::int64_t index = 0; index < std::ssize(table); ++index)
    table[index] = index / 10'000 * 2 + rank;
  table[0] = version;
  return table;
}

void require(bool condition) {
  if (condition) return;
  std::fprintf(stderr, "%s\n", tocsin_error_text());
  MPI_Abort(MPI_COMM_WORLD, 3);
}

}  // namespace

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Init(&argc, &argv);
  tocsin_start(TOCSIN_REPAIR, argv[1], &comm);
  MPI_Comm_rank(comm, &rank);

  std::int64_t version = 0;
  std::vector<std::int64_t> table(table_of(rank, 0).size());
  tocsin_protect(rank, table.data(), table.size() * sizeof table[0]);
  require(tocsin_restore(comm, &version) == MPI_SUCCESS);
  if (version == TOCSIN_NO_VERSION) {
    std::ranges::copy(table_of(rank, 0), table.begin());
  } else {
    require(table == table_of(rank, version) && tocsin_wait(comm, TOCSIN_ON_DISK) == MPI_SUCCESS);
    std::printf("restored rank=%d version=%ld\n", rank, version);
  }
  for (int left = std::stoi(argv[2]); left > 0; --left) {
    require(tocsin_checkpoint(comm, ++table[0]) == MPI_SUCCESS);
    require(tocsin_wait(comm, TOCSIN_ON_DISK) == MPI_SUCCESS);
  }
  require(tocsin_recover(&comm, MPI_SUCCESS) == MPI_SUCCESS);
  return MPI_Finalize();
}
