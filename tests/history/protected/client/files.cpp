#include "files.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cinttypes>
#include <filesystem>
#include <fstream>

namespace history {
namespace {

namespace fs = std::filesystem;

constexpr int slab_words = 1500;  // Not whole pages, so that neighbouring ranks share one.
constexpr int mapped_words = 2048;

int open_file(const std::string& path, int flags) {
  return ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | flags, 0644);
}

std::uint64_t* map_file(const std::string& path) {
  const int file = open_file(path, O_EXCL);
  fs::resize_file(path, 8 * mapped_words);
  void* words = ::mmap(nullptr, 8 * mapped_words, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  ::close(file);
  return static_cast<std::uint64_t*>(words);
}

}  // namespace

Files::Files(int rank)
    : rank_(rank),
      log_(std::fopen(own("log").c_str(), "we")),
      scratch_(std::fopen(own("scratch").c_str(), "w+e")),
      common_lines_(open_file("lines.unordered", O_APPEND)),
      common_grid_(open_file("grid", 0)),
      tail_(open_file(own("tail"), O_APPEND | O_EXCL)),
      mapped_(map_file(own("mapped"))) {
  fs::remove(own("scratch"));
  digest_.add(::flock(tail_, LOCK_EX | LOCK_NB));
  MPI_File_open(MPI_COMM_WORLD, "collective", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                &collective_);
}

std::uint64_t Files::run(const Step& step) {
  Random plan = step.plan.fork(rank_);
  std::fprintf(log_, "%d %" PRIx64 "\n", step.number, digest_.value());
  if (plan.one_in(5)) std::fflush(log_);
  digest_.add(::dprintf(common_lines_, "%d %d\n", rank_, step.number));
  digest_.add(mapped_[plan.below(mapped_words)] += digest_.value());

  // The slabs change hands in each step, so undoing them needs the order between nodes.
  const off_t slab = (rank_ + step.number) % step.size;
  update_in_place(common_grid_, 8 * slab_words * slab, plan.up_to(slab_words));
  if (plan.one_in(3)) update_in_place(::fileno(scratch_), 8L * plan.below(slab_words), slab_words);
  if (plan.one_in(2)) append_or_truncate(plan);
  if (plan.one_in(6)) replace_restart_file(plan);
  if (plan.one_in(12)) rotate_folder();
  if (plan.one_in(40)) {
    const std::string command = "echo " + std::to_string(step.number) + " >>" + own("child");
    digest_.add(std::system(command.c_str()));
    read_back(own("child"));
  }
  if (Random(step.plan).one_in(8)) {
    const Words words = digest_.derive(16, 0);
    const MPI_Offset record = step.number % 64 * step.size + rank_;
    digest_.add(MPI_File_write_at_all(collective_, record * 8 * 16, words.data(), 16, MPI_UINT64_T,
                                      MPI_STATUS_IGNORE));
  }
  return digest_.value();
}

// The log stays open, so that its end is written by `exit`, after MPI_Finalize.
void Files::finish() {
  MPI_File_close(&collective_);
  std::fprintf(log_, "end %" PRIx64 "\n", digest_.value());
}

// A read past the end gives zeros, as does a hole, so the size of a common file does not matter.
void Files::update_in_place(int file, off_t offset, std::size_t count) {
  Words words(count);
  digest_.add(::pread(file, words.data(), 8 * count, offset) < 0);
  digest_.add(words);
  digest_.add(::pwrite(file, digest_.derive(count, 0).data(), 8 * count, offset));
}

void Files::replace_restart_file(Random& plan) {
  read_back(own("restart"));
  const Words words = digest_.derive(plan.up_to(16384), 0);
  const bool is_atomic = plan.one_in(2);
  const int file = is_atomic ? open_file(own("draft"), O_EXCL) : open_file(own("restart"), O_TRUNC);
  digest_.add(::write(file, words.data(), 8 * words.size()));
  ::close(file);
  if (is_atomic) fs::rename(own("draft"), own("restart"));
}

void Files::rotate_folder() {
  const auto folder = [this](int number) { return own("output") + "." + std::to_string(number); };
  const std::string path = folder(folder_count_);
  digest_.add(fs::create_directory(path));
  std::ofstream(path + "/field") << digest_.value();
  digest_.add(fs::remove(own("latest")));
  fs::create_symlink(path, own("latest"));
  read_back(folder(folder_count_ - 1) + "/field");
  digest_.add(fs::remove_all(folder(folder_count_ - 2)));
  ++folder_count_;
}

void Files::append_or_truncate(Random& plan) {
  const off_t size = ::lseek(tail_, 0, SEEK_END);
  digest_.add(size);
  if (plan.one_in(5)) {
    read_back(own("tail"));
    digest_.add(::ftruncate(tail_, size / 3));
  } else {
    const Words words = digest_.derive(plan.up_to(1024), 0);
    digest_.add(::write(tail_, words.data(), 8 * words.size()));
  }
}

void Files::read_back(const std::string& path) {
  std::ifstream file(path);
  digest_.add(file.is_open());
  for (char byte = 0; file.get(byte);) digest_.add(byte);
}

std::string Files::own(const char* name) const { return name + ("." + std::to_string(rank_)); }

}  // namespace history
