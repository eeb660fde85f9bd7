// Holds several kinds of memory, whose contents, sizes and attributes a seed draws anew at each
// step.
//
//   every_memory SEED KIBIBYTES KINDS
//
// KINDS has a letter for each area of that size:
//
//   p private    r private, and mapped again at another size    s a scratch file
//   w MPI_Win_allocate    W MPI_Win_allocate_shared    k private, with a worker that keeps a copy
//   f followed by eight times as much that MADV_FREE has given up    d MAP_DROPPABLE
//   h spread thinly over huge pages    m a private mapping of a file in $PAGES    u the same,
//   unlinked
//
// A capital P is private memory that is rewritten with noise at each step. It takes step N once
// gates/step.N exists, and ends at gates/stop. Before each it checks every word and attribute.
// If $LOCKS_ALL is set, it calls mlockall.
#include <mpi.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <span>
#include <sstream>
#include <string>
#include <vector>

namespace {

constexpr std::size_t page = 4096;
constexpr std::size_t huge_page = 2 << 20;
constexpr std::size_t piece_size = 128 << 10;  // What an area of kind h keeps of each huge page.
constexpr int guard_install = 102;
constexpr int guard_remove = 103;
constexpr int map_droppable = 8;

std::uint64_t seed = 0;
std::size_t area_size = 0;
int rank = 0;
MPI_Comm node = MPI_COMM_NULL;

std::uint64_t mix(std::uint64_t value) {
  value = (value ^ value >> 31) * 0x9e3779b97f4a7c15U;
  value = (value ^ value >> 29) * 0xbf58476d1ce4e5b9U;
  return value ^ value >> 32;
}

std::uint64_t draw(std::uint64_t owner, std::uint64_t area, std::uint64_t step, int purpose) {
  return mix(mix(mix(mix(seed * 8 + purpose + 1) + owner) + area) + step);
}

void require(bool condition, char kind, const char* what) {
  if (condition) return;
  std::fprintf(stderr, "rank %d has wrong %s in an area of kind %c\n", rank, what, kind);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

std::byte* map(std::size_t size, int flags = MAP_PRIVATE) {
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0);
  return memory == MAP_FAILED ? nullptr : static_cast<std::byte*>(memory);
}

std::byte* align(void* address, std::size_t unit) {
  return reinterpret_cast<std::byte*>((reinterpret_cast<std::uintptr_t>(address) + unit - 1) /
                                      unit * unit);
}

// The rights and flags of the mapping at an address, and whether it can be read there.
std::string attributes_at(const std::byte* address) {
  std::string found = ::access(reinterpret_cast<const char*>(address), F_OK) && errno == EFAULT
                          ? "unreadable "
                          : "readable ";
  const auto wanted = reinterpret_cast<std::uintptr_t>(address);
  std::ifstream smaps("/proc/self/smaps");
  bool is_inside = false;
  for (std::string line, word; std::getline(smaps, line);) {
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
    if (std::sscanf(line.c_str(), "%lx-%lx ", &start, &end) == 2)
      is_inside = start <= wanted && wanted < end;
    if (!is_inside || !line.starts_with("VmFlags:")) continue;
    for (std::istringstream words(line); words >> word;) {
      if (std::string("rd wr sh lo dc dd dp").find(word) != std::string::npos) found += word + " ";
    }
  }
  return found;
}

class Area {
 public:
  Area(char kind, std::uint64_t number) : kind_(kind), number_(number) {
    if (kind == 'w' || kind == 'W') {
      void* base = nullptr;
      (kind == 'w' ? MPI_Win_allocate : MPI_Win_allocate_shared)(
          static_cast<MPI_Aint>(size_ + page), 1, MPI_INFO_NULL, node, &base, &window_);
      bytes_ = align(base, page);
    } else if (kind == 'h') {
      bytes_ = align(map(size_ / piece_size * huge_page + huge_page), huge_page);
    } else if (kind == 'm' || kind == 'u') {
      std::string path = std::string(std::getenv("PAGES")) + "/heap.XXXXXX";
      const int file = ::mkstemp(path.data());
      require(::ftruncate(file, static_cast<off_t>(size_)) == 0, kind, "room");
      bytes_ = static_cast<std::byte*>(
          ::mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0));
      kind == 'u' ? ::unlink(path.c_str()) : ::close(file);
    } else if (kind == 's') {
      file_ = std::tmpfile();
    } else {
      bytes_ = kind == 'd' ? map(size_, map_droppable) : nullptr;
      if (bytes_ == nullptr) bytes_ = map(kind == 'f' ? 9 * size_ : size_);
    }
    write(0);
    if (kind == 'h') ::madvise(bytes_, size_ / piece_size * huge_page, MADV_HUGEPAGE);
    if (kind == 'k') start_worker();
  }

  void write(std::uint64_t step) {
    if (kind_ == 'r') {
      ::munmap(bytes_, size_);
      size_ = (1 + draw(rank, number_, step, 1) % (area_size / piece_size)) * piece_size;
      bytes_ = map(size_);
    }
    std::vector<std::uint64_t> piece(piece_size / 8);
    for (std::size_t offset = 0; offset < size_; offset += piece_size) {
      const std::span words = file_ != nullptr ? piece : words_at(bytes_, offset);
      for (std::size_t index = 0; index < words.size(); ++index)
        words[index] = word(key_of(rank, step), offset / 8 + index);
      if (file_ != nullptr)
        require(::pwrite(::fileno(file_), piece.data(), piece_size, offset) > 0, kind_, "room");
    }
    if (kind_ != 'f') return;
    const std::span freed(reinterpret_cast<std::uint64_t*>(bytes_ + size_), size_);
    for (std::size_t index = 0; index < freed.size(); ++index) freed[index] = mix(step + index);
    ::madvise(freed.data(), freed.size_bytes(), MADV_FREE);
  }

  // Gives the first page of each quarter an attribute.
  void restrict(std::uint64_t step) {
    for (std::size_t quarter = 0; has_attributes() && quarter < attributes_.size(); ++quarter) {
      std::byte* const address = bytes_ + quarter * size_ / 4;
      const std::uint64_t choice = draw(rank, number_, step * 4 + quarter, 2) % 7;
      if (choice == 0) ::mprotect(address, page, PROT_NONE);
      if (choice == 1) ::mprotect(address, size_ / 4, PROT_READ);
      if (choice == 2) ::madvise(address, page, MADV_DONTDUMP);
      if (choice == 3) ::madvise(address, page, MADV_DONTFORK);
      if (choice == 4) ::mlock(address, page);
      if (choice == 5 && window_ != MPI_WIN_NULL) ::madvise(address, page, guard_install);
      attributes_[quarter] = attributes_at(address);
    }
  }

  void check(std::uint64_t step) {
    for (std::size_t quarter = 0; has_attributes() && quarter < attributes_.size(); ++quarter)
      require(attributes_at(bytes_ + quarter * size_ / 4) == attributes_[quarter], kind_, "flags");
    if (has_attributes()) {
      ::munlock(bytes_, size_);
      ::mprotect(bytes_, size_, PROT_READ | PROT_WRITE);
      for (const int advice : {MADV_DODUMP, MADV_DOFORK, guard_remove})
        ::madvise(bytes_, size_, advice);
    }
    require(holds(bytes_, rank, step), kind_, "words");
    if (kind_ == 'W') check_neighbour(step);
  }

  void close() {
    if (window_ != MPI_WIN_NULL) MPI_Win_free(&window_);
    if (kind_ != 'k') return;
    int status = 1;
    require(::write(orders_[1], "", 1) == 1 && ::waitpid(worker_, &status, 0) > 0 && status == 0,
            kind_, "words of its worker");
  }

 private:
  [[nodiscard]] bool has_attributes() const {
    return std::string("prwW").find(kind_) != std::string::npos;
  }

  // A step leaves zeros, noise, or what was there. The key of zeros is 0.
  [[nodiscard]] std::uint64_t key_of(int owner, std::uint64_t step) const {
    const std::uint64_t key = draw(owner, number_, step, 0);
    if (kind_ == 'P') return key;
    return key % 3 == 0 ? 0 : key % 3 == 1 || step == 0 ? key : key_of(owner, step - 1);
  }
  static std::uint64_t word(std::uint64_t key, std::size_t index) {
    return key == 0 ? 0 : mix(key + index);
  }

  [[nodiscard]] std::span<std::uint64_t> words_at(std::byte* bytes, std::size_t offset) const {
    if (kind_ == 'h') offset = offset / piece_size * huge_page;
    return {reinterpret_cast<std::uint64_t*>(bytes + offset), piece_size / 8};
  }

  [[nodiscard]] bool holds(std::byte* bytes, int owner, std::uint64_t step) const {
    std::vector<std::uint64_t> piece(piece_size / 8);
    const std::uint64_t key = key_of(owner, step);
    for (std::size_t offset = 0; offset < size_; offset += piece_size) {
      if (file_ != nullptr && ::pread(::fileno(file_), piece.data(), piece_size, offset) <= 0)
        return false;
      const std::span words = file_ != nullptr ? piece : words_at(bytes, offset);
      for (std::size_t index = 0; index < words.size(); ++index) {
        if (words[index] != word(key, offset / 8 + index) && (kind_ != 'd' || words[index] != 0))
          return false;
      }
    }
    return true;
  }

  void check_neighbour(std::uint64_t step) const {
    int own = 0;
    int count = 0;
    MPI_Comm_rank(node, &own);
    MPI_Comm_size(node, &count);
    const int next = (own + 1) % count;
    MPI_Aint size = 0;
    int unit = 0;
    void* base = nullptr;
    MPI_Win_shared_query(window_, next, &size, &unit, &base);
    require(holds(align(base, page), rank - own + next, step), kind_, "words of its neighbour");
  }

  void start_worker() {
    require(::pipe(orders_.data()) == 0, kind_, "pipes");
    worker_ = ::fork();
    char order = 0;
    if (worker_ == 0) ::_exit(::read(orders_[0], &order, 1) == 1 && holds(bytes_, rank, 0) ? 0 : 1);
  }

  char kind_;
  std::uint64_t number_;
  std::size_t size_ = area_size;
  std::byte* bytes_ = nullptr;
  std::FILE* file_ = nullptr;
  MPI_Win window_ = MPI_WIN_NULL;
  std::array<int, 2> orders_{};
  pid_t worker_ = 0;
  std::array<std::string, 4> attributes_;
};

enum Order : int { rest, take_step, stop };

Order await_order(std::uint64_t next) {
  const auto exists = [](const std::string& name) {
    return ::access(("gates/" + name).c_str(), F_OK) == 0;
  };
  for (;; ::usleep(20'000)) {
    int order = rest;
    if (rank == 0) order = exists("step." + std::to_string(next)) ? take_step : exists("stop") * 2;
    MPI_Allreduce(MPI_IN_PLACE, &order, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (order != rest) return static_cast<Order>(order);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  seed = std::stoul(argv[1]);
  area_size = std::stoul(argv[2]) << 10;
  if (std::getenv("LOCKS_ALL") != nullptr)
    require(::mlockall(MCL_CURRENT | MCL_FUTURE) == 0, '-', "locks");
  std::vector<Area> areas;
  for (const char kind : std::string(argv[3])) areas.emplace_back(kind, areas.size());

  for (std::uint64_t step = 0;; ++step) {
    for (Area& area : areas) area.restrict(step);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) std::printf("at step=%lu\n", step);
    const Order order = await_order(step + 1);
    for (Area& area : areas) area.check(step);
    if (order == stop) break;
    MPI_Barrier(MPI_COMM_WORLD);
    for (Area& area : areas) area.write(step + 1);
  }
  for (Area& area : areas) area.close();
  std::printf("passed rank=%d\n", rank);
  return MPI_Finalize();
}
