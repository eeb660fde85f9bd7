// Writes a file a day into the folder `out`, as a model does through HDF5: each is locked while it
// is open, and has a header that is rewritten. At a gate it prints `at NAME`, and waits until the
// file NAME exists. Day 0 lasts across the gate `a`, day 1 lies between `a` and `b`, and day 2
// follows.
//
// The first argument says what becomes of day 0 after `a`: it is `written`, closed `unchanged`,
// `reopened`, `renamed` from a draft, or written and left `open` or `mapped` until after `b`. With
// `inside` it is written by a rank that works in `out`. The second is the kind of lock: `flock`,
// `posix` or `ofd`. A third names the folder of the gates.
#include <fcntl.h>
#include <mpi.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <string>
#include <string_view>

namespace {

int rank = 0;
std::string_view lock_kind;
std::string gates;
bool is_inside = false;

void require(bool has_succeeded) {
  if (!has_succeeded) MPI_Abort(MPI_COMM_WORLD, 3);
}

void pass_gate(const char* name) {
  if (rank == 0) dprintf(STDOUT_FILENO, "at %s\n", name);
  while (rank == 0 && access((gates + name).c_str(), F_OK) != 0) usleep(5000);
  MPI_Barrier(MPI_COMM_WORLD);
}

int open_locked(const char* path) {
  const int file = open(is_inside ? path + std::size("out") : path, O_RDWR | O_CREAT, 0644);
  struct flock whole {};
  whole.l_type = F_WRLCK;
  require((lock_kind == "flock"
               ? flock(file, LOCK_EX | LOCK_NB)
               : fcntl(file, lock_kind == "ofd" ? F_OFD_SETLK : F_SETLK, &whole)) == 0);
  return file;
}

int begin_day(const char* path) {
  const int file = open_locked(path);
  require(pwrite(file, "records 1\nmorning\n", 18, 0) == 18);
  return file;
}

int end_day(int file) {
  require(pwrite(file, "evening\n", 8, 18) == 8 && pwrite(file, "2", 1, 8) == 1);
  return file;
}

}  // namespace

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const std::string_view fate = arguments[1];
  lock_kind = arguments[2];
  if (count > 3) gates = std::string(arguments[3]) + '/';
  int file = -1;
  is_inside = fate == "inside";
  require(!is_inside || chdir("out") == 0);
  if (rank == 0) {
    file = begin_day(fate == "renamed" ? "out/draft" : "out/day0");
    if (fate == "unchanged" || fate == "renamed") end_day(file);
    if (fate == "reopened" || fate == "renamed") close(file);
  }
  pass_gate("a");
  if (rank == 0) {
    if (fate == "mapped") require(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, file, 0) != MAP_FAILED);
    if (fate == "written" || fate == "mapped" || is_inside) close(end_day(file));
    if (fate == "open") end_day(file);
    if (fate == "unchanged") close(file);
    if (fate == "reopened") close(end_day(open_locked("out/day0")));
    if (fate == "renamed") require(rename("out/draft", "out/day0") == 0);
    close(end_day(begin_day("out/day1")));
  }
  pass_gate("b");
  if (rank == 0) close(end_day(begin_day("out/day2")));
  return MPI_Finalize();
}
