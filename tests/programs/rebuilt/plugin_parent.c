/* Opens ./plugin.so, and spawns a child that opens package/plugin.so. */
#include <dlfcn.h>
#include <mpi.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm other;
  MPI_Comm_get_parent(&other);
  const int is_child = other != MPI_COMM_NULL;
  if (dlopen(is_child ? "package/plugin.so" : "./plugin.so", RTLD_NOW) == NULL) return 1;
  usleep(20000); /* Into the next tick of the clock by which the library looks for plugins. */
  if (!is_child) {
    MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other,
                   MPI_ERRCODES_IGNORE);
  }
  MPI_Barrier(other);
  return MPI_Finalize();
}
