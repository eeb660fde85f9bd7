#include "agent/output/unprinted_lines.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <thread>

#include "agent/children/input_end.hpp"
#include "agent/output/lines.hpp"
#include "agent/signals.hpp"
#include "base/error.hpp"
#include "base/mark_file.hpp"
#include "base/trusted_links.hpp"

namespace tocsin::agent {
namespace {

std::string folder;
std::array<ino_t, STDERR_FILENO + 1> stream_inodes{};

ino_t inode_of(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

std::string name_for(int stream) { return fmt::format(".tocsin-unprinted.{}", stream); }

// Returns zero or an errno.
int copy_all(const Descriptor& source, int target) {
  LineSink sink(target);
  std::array<char, 4096> block{};
  for (ssize_t size = 0; (size = ::read(source.get(), block.data(), block.size())) != 0;) {
    if (size < 0) return sink.error() != 0 || errno == EAGAIN ? sink.error() : errno;
    sink.write(0, {block.data(), static_cast<std::size_t>(size)});
  }
  return sink.error();
}

}  // namespace

void keep_unprinted_lines_in(const std::string& checkpoint_folder) {
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    const std::string path = checkpoint_folder + '/' + name_for(stream);
    if (const Descriptor left = open_file_by_trusted_links(path, O_RDONLY | O_CLOEXEC)) {
      errno = copy_all(left, stream);
      if (errno != 0 || !remove_mark(checkpoint_folder, name_for(stream)))
        throw_system_error("print the last job's lines in " + path);
    }
    stream_inodes[stream] = inode_of(stream);
  }
  folder = checkpoint_folder;
}

void forget_unprinted_lines(const std::string& checkpoint_folder, int stream) {
  std::ignore = remove_mark(checkpoint_folder, name_for(stream));
}

void check_no_unprinted_lines() {
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    const std::string path = folder + '/' + name_for(stream);
    if (!folder.empty() && ::access(path.c_str(), F_OK) == 0)
      throw Error("the job has finished, but its last lines had no reader, and are in " + path);
  }
}

bool divert_if_stopping(int descriptor) {
  if (folder.empty() || descriptor > STDERR_FILENO ||
      inode_of(descriptor) != stream_inodes[descriptor])
    return false;
  const Instant deadline = Clock::now() + InputEnd::signal_delay_max;
  for (; !has_had_sigterm(); std::this_thread::sleep_for(5ms)) {
    if (Clock::now() > deadline) return false;
  }
  const Descriptor file =
      open_file_by_trusted_links(folder + '/' + name_for(descriptor),
                                 O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR);
  // A pipe keeps what its reader had yet to take.
  const Descriptor unread(::open(fmt::format("/proc/self/fd/{}", descriptor).c_str(),
                                 O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return file && (!unread || copy_all(unread, file.get()) == 0) &&
         ::dup2(file.get(), descriptor) >= 0;
}

}  // namespace tocsin::agent
