#include "mpi/protect/descriptor_reserve.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "snapshot/image/raw.hpp"

namespace tocsin::mpi {
namespace {

// A program may count on the lowest numbers, or move its own files there.
constexpr int lowest_number = 64;

image::Inode inode_of(int descriptor) {
  struct stat status {};
  image::raw::fstat(descriptor, &status);
  return {status.st_dev, status.st_ino};
}

}  // namespace

void DescriptorReserve::take() {
  std::array<int, 2> ends{-1, -1};
  image::raw::pipe2(ends.data(), O_CLOEXEC);
  const image::raw::File reading(ends[0]);
  const image::raw::File writing(ends[1]);
  inode_ = inode_of(reading.get());
  for (int& number : numbers_)
    number = image::raw::fcntl(reading.get(), F_DUPFD_CLOEXEC, lowest_number);
}

// The program may have put a file of its own under one of the numbers.
void DescriptorReserve::release() {
  for (const int number : numbers_) {
    if (number >= 0 && inode_of(number) == inode_) image::raw::call<SYS_close>(number);
  }
  numbers_.fill(-1);
}

}  // namespace tocsin::mpi
