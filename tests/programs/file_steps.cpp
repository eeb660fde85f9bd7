// Takes its arguments in turn, with a barrier after each:
//
//   @NAME        Prints `at NAME`, and waits until the file NAME exists.
//   R:COMMAND    Rank R runs a shell command.
//   R>PATH       Rank R opens a file for writing, and keeps it open. R+PATH opens it to append.
//   R*PATH       Rank R maps a file of one page, and closes it. R! adds 1 to its first byte.
//   R=TEXT       Rank R writes a line to that file.
//   R^STEP       Rank R spawns this program with that one step, and waits for it.
//   R~           Rank R opens a socket, which no checkpoint can hold.
#include <fcntl.h>
#include <mpi.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int file = -1;
  char* mapped = nullptr;
  for (int index = 1; index < count; ++index) {
    const char* step = arguments[index];
    const char kind = step[0] == '0' + rank ? step[1] : '\0';
    if (step[0] == '@' && rank == 0) {
      dprintf(STDOUT_FILENO, "at %s\n", step + 1);
      while (access(step + 1, F_OK) != 0) usleep(5000);
    }
    if (kind == '>' || kind == '+')
      file = open(step + 2, O_WRONLY | O_CREAT | (kind == '+' ? O_APPEND : 0), 0644);
    if (kind == '*') {
      const int opened = open(step + 2, O_RDWR);
      mapped =
          static_cast<char*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, opened, 0));
      close(opened);
    }
    if (kind == '^') {
      char* words[] = {arguments[index] + 2, nullptr};
      MPI_Comm child = MPI_COMM_NULL;
      MPI_Comm_spawn(arguments[0], words, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &child,
                     MPI_ERRCODES_IGNORE);
      MPI_Barrier(child);
      MPI_Comm_disconnect(&child);
    }
    if (kind == '~') socket(AF_INET, SOCK_STREAM, 0);
    if (kind == '!' && mapped != nullptr) ++*mapped;
    if ((kind == ':' && std::system(step + 2) != 0) ||
        (kind == '=' && dprintf(file, "%s\n", step + 2) < 0)) {
      MPI_Abort(MPI_COMM_WORLD, 3);
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Comm parent = MPI_COMM_NULL;
  MPI_Comm_get_parent(&parent);
  if (parent != MPI_COMM_NULL) {
    MPI_Barrier(parent);
    MPI_Comm_disconnect(&parent);
  }
  return MPI_Finalize();
}
