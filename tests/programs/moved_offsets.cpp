// One thread writes through a descriptor, while another keeps moving its offset or giving its
// number to another file. Takes `lseek`, `read` or `open`, and then the writer's call. It waits for
// the files a and b.
#include <fcntl.h>
#include <mpi.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

namespace {

void wait_for(const char* name) {
  dprintf(STDOUT_FILENO, "at %s\n", name);
  while (access(name, F_OK) != 0) usleep(5000);
}

bool put_byte(const std::string& call, int file, int source) {
  off_t from = 0;
  if (call == "sendfile") return sendfile(file, source, &from, 1) == 1;
  if (call == "copy_file_range") return copy_file_range(source, &from, file, nullptr, 1, 0) == 1;
  return write(file, "N", 1) == 1;
}

}  // namespace

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  const std::string call = arguments[1];
  const int file = open("data.0", O_RDWR);
  const int source = open("source", O_RDONLY);
  wait_for("a");
  std::atomic<bool> is_over = false;
  std::thread writer([&] {
    for (bool has_written = false; !is_over || (!has_written && call != "open");)
      has_written |= put_byte(arguments[2], file, source);
  });
  std::vector<char> block(8192);
  for (int turn = 299; turn > 1; --turn, usleep(300)) {
    if (call == "lseek")
      turn % 2 == 0 ? lseek(file, turn * block.size(), SEEK_SET) : lseek(file, 0, SEEK_END);
    if (call == "read") std::ignore = read(file, block.data(), block.size());
    if (call == "open") {  // By raw calls, since ThreadSanitizer would report this race.
      syscall(SYS_close, file);
      syscall(SYS_open, ("data." + std::to_string(turn)).c_str(), O_WRONLY | O_APPEND);
    }
  }
  is_over = true;
  writer.join();
  wait_for("b");
  return MPI_Finalize();
}
