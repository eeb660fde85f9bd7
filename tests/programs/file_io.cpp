// MPI's file I/O. What the library writes is checked with POSIX calls, and the other way round.
#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <iterator>
#include <thread>

#include "scenario.hpp"

namespace {

using namespace scenario;

MPI_File open_file(const char* name, int amode = MPI_MODE_CREATE | MPI_MODE_RDWR,
                   MPI_Info info = MPI_INFO_NULL) {
  MPI_File file = MPI_FILE_NULL;
  CHECK_OK(MPI_File_open(MPI_COMM_WORLD, name, amode, info, &file));
  return file;
}

std::string contents_of(const char* name) {
  std::ifstream stream(name, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

int count_of(const MPI_Status& status, MPI_Datatype type) {
  int count = 0;
  CHECK_OK(MPI_Get_count(&status, type, &count));
  return count;
}

MPI_Datatype committed(MPI_Datatype type) {
  CHECK_OK(MPI_Type_commit(&type));
  return type;
}

// Each rank has every world_size-th block of `length` ints.
void set_cyclic_view(MPI_File file, int length, const char* representation = "native") {
  MPI_Datatype block = MPI_DATATYPE_NULL;
  MPI_Datatype spaced = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(length, MPI_INT, &block);
  MPI_Type_create_resized(block, 0, 4L * length * world_size, &spaced);
  CHECK_OK(MPI_File_set_view(file, 4L * length * world_rank, MPI_INT, committed(spaced),
                             representation, MPI_INFO_NULL));
  MPI_Type_free(&block);
  MPI_Type_free(&spaced);
}

// Pieces of random sizes belong to random ranks, or to none. Small windows make for many rounds.
void random_views() {
  std::mt19937 random = shared_random();
  for (int trial = 0; trial < 40; ++trial) {
    const int period = 1 + static_cast<int>(random() % 3000);
    const int repeats = 1 + static_cast<int>(random() % 4);
    const int displacement = static_cast<int>(random() % 100);
    const unsigned longest = 1U << random() % 10;
    std::vector<int> owners;
    while (std::ssize(owners) < period) {
      owners.insert(owners.end(), 1 + random() % longest,
                    static_cast<int>(random() % (world_size + 1)));
    }
    std::vector<int> places;
    for (int at = 0; at < period; ++at) {
      if (owners[at] == world_rank) places.push_back(at);
    }
    const auto byte_at = [&](int offset) {
      return static_cast<char>('a' + (offset * 7 + trial) % 26);
    };
    std::string expected(displacement + period * repeats, '.');
    std::string own;
    for (int offset = displacement; offset < std::ssize(expected); ++offset) {
      const int owner = owners[(offset - displacement) % period];
      if (owner < world_size) expected[offset] = byte_at(offset);
      if (owner == world_rank) own += byte_at(offset);
    }

    if (world_rank == 0) std::ofstream("data") << std::string(expected.size(), '.');
    MPI_Info info = MPI_INFO_NULL;
    MPI_Info_create(&info);
    MPI_Info_set(info, "cb_buffer_size", std::to_string(64 << random() % 8).c_str());
    MPI_Info_set(info, "cb_nodes", std::to_string(1 + random() % 3).c_str());
    MPI_File file = open_file("data", MPI_MODE_RDWR, info);
    MPI_Info_free(&info);
    MPI_Datatype pieces = MPI_DATATYPE_NULL;
    MPI_Datatype pattern = MPI_DATATYPE_NULL;
    MPI_Type_create_indexed_block(static_cast<int>(places.size()), 1, places.data(), MPI_CHAR,
                                  &pieces);
    MPI_Type_create_resized(pieces, 0, period, &pattern);
    CHECK_OK(MPI_File_set_view(file, displacement, MPI_CHAR, committed(pattern), "native",
                               MPI_INFO_NULL));
    MPI_Type_free(&pieces);
    MPI_Type_free(&pattern);

    const int size = static_cast<int>(own.size());
    const int first = size / 3;
    MPI_Status status;
    const auto write = random() % 4 != 0 ? MPI_File_write_all : MPI_File_write;
    CHECK_OK(write(file, own.data(), first, MPI_CHAR, &status));
    CHECK_OK(write(file, own.data() + first, size - first, MPI_CHAR, &status));
    CHECK_EQ(count_of(status, MPI_CHAR), size - first);
    CHECK_OK(MPI_File_sync(file));
    CHECK(contents_of("data") == expected);

    // It asks for more than the file holds.
    std::string found(size + 50, '?');
    const auto read = random() % 4 != 0 ? MPI_File_read_at_all : MPI_File_read_at;
    CHECK_OK(read(file, first, found.data(), size + 50, MPI_CHAR, &status));
    CHECK_EQ(count_of(status, MPI_CHAR), size - first);
    CHECK(found == own.substr(first) + std::string(first + 50, '?'));
    MPI_Offset end = -1;
    CHECK_OK(MPI_File_seek(file, 0, MPI_SEEK_END));
    CHECK_OK(MPI_File_get_position(file, &end));
    CHECK_EQ(end, size);
    CHECK_OK(MPI_File_close(&file));
  }
}

long peak_memory() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024;
}

// All ranks want the rows of the first window, and each has its own rows after those.
void ranks_share_a_region() {
  constexpr int shared_rows = 1024;
  constexpr int row = 4000;
  constexpr int pitch = 4096;
  std::vector<int> starts;
  std::string own;
  for (int index = 0; index < shared_rows + 3 * world_size; ++index) {
    if (index >= shared_rows && index % world_size != world_rank) continue;
    starts.push_back(index * pitch);
    own.append(row, static_cast<char>('a' + index % 26));
  }
  MPI_Datatype rows = MPI_DATATYPE_NULL;
  MPI_Type_create_indexed_block(static_cast<int>(starts.size()), row, starts.data(), MPI_CHAR,
                                &rows);
  MPI_File file = open_file("data");
  CHECK_OK(MPI_File_set_view(file, 0, MPI_CHAR, committed(rows), "native", MPI_INFO_NULL));
  MPI_Type_free(&rows);
  std::string found(own.size(), '?');
  const int size = static_cast<int>(own.size());

  const long before = peak_memory();
  CHECK_OK(MPI_File_write_at_all(file, 0, own.data(), size, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_sync(file));
  MPI_Status status;
  CHECK_OK(MPI_File_read_at_all(file, 0, found.data(), size, MPI_CHAR, &status));
  CHECK(found == own && count_of(status, MPI_CHAR) == size);
  CHECK(peak_memory() - before < long{size} * world_size / 2);
  CHECK_OK(MPI_File_close(&file));
}

void shared_pointer() {
  MPI_File file = open_file("log");
  const char letter = static_cast<char>('a' + world_rank);
  const std::string line(world_rank + 1, letter);
  CHECK_OK(MPI_File_write_ordered(file, line.data(), world_rank + 1, MPI_CHAR, MPI_STATUS_IGNORE));
  for (int count = 0; count < 50; ++count) {
    CHECK_OK(MPI_File_write_shared(file, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  }
  CHECK_OK(MPI_File_sync(file));
  const std::string written = contents_of("log");
  CHECK(written.substr(world_rank * (world_rank + 1) / 2, line.size()) == line);
  CHECK_EQ(std::ranges::count(written, letter), world_rank + 51);

  MPI_Offset position = 0;
  CHECK_OK(MPI_File_seek_shared(file, -3, MPI_SEEK_CUR));
  CHECK_OK(MPI_File_get_position_shared(file, &position));
  CHECK_EQ(position, std::ssize(written) - 3);
  CHECK_OK(MPI_File_seek_shared(file, 0, MPI_SEEK_SET));
  std::string found(line.size(), '?');
  MPI_Status status;
  CHECK_OK(MPI_File_read_ordered_begin(file, found.data(), world_rank + 1, MPI_CHAR));
  CHECK_OK(MPI_File_read_ordered_end(file, found.data(), &status));
  CHECK(found == line && count_of(status, MPI_CHAR) == world_rank + 1);
  CHECK_OK(MPI_File_close(&file));
}

// Rank 0 ends its part before the others have begun theirs.
void nonblocking_collectives_do_not_wait() {
  MPI_File file = open_file("data", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE);
  set_cyclic_view(file, 1);
  if (world_rank != 0) await_file("begun");
  const std::vector<int> own(100, world_rank);
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(MPI_File_iwrite_all(file, own.data(), 100, MPI_INT, &request));
  signal_file("begun");
  MPI_Status status;
  CHECK_OK(MPI_Wait(&request, &status));
  CHECK_EQ(count_of(status, MPI_INT), 100);
  std::vector<int> found(100);
  CHECK_OK(MPI_File_iread_at(file, 0, found.data(), 100, MPI_INT, &request));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK(found == own);
  CHECK_OK(MPI_File_close(&file));
  CHECK(file == MPI_FILE_NULL && access("data", F_OK) != 0);
}

void overwrite_and_read_atomically(MPI_File file) {
  MPI_Datatype spaced = MPI_DATATYPE_NULL;
  MPI_Type_create_resized(MPI_INT, 0, 8192, &spaced);
  CHECK_OK(MPI_File_set_view(file, 0, MPI_INT, committed(spaced), "native", MPI_INFO_NULL));
  CHECK_OK(MPI_File_set_atomicity(file, 1));
  for (int round = 0; round < 50; ++round) {
    std::vector<int> values(64, round * world_size + world_rank);
    CHECK_OK(MPI_File_write_at(file, 0, values.data(), 64, MPI_INT, MPI_STATUS_IGNORE));
    CHECK_OK(MPI_File_read_at(file, 0, values.data(), 64, MPI_INT, MPI_STATUS_IGNORE));
    CHECK_EQ(std::ranges::count(values, values.front()), 64);
  }
  MPI_Type_free(&spaced);
  CHECK_OK(MPI_File_close(&file));
}

void atomic_mode() { overwrite_and_read_atomically(open_file("data")); }

void atomic_mode_in_two_openings() {
  MPI_Comm half = split(MPI_COMM_WORLD, world_rank % 2);
  for (int round = 0; round < 10; ++round) {
    MPI_File file = MPI_FILE_NULL;
    CHECK_OK(MPI_File_open(half, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    synchronize();
    overwrite_and_read_atomically(file);
  }
  CHECK_OK(MPI_Comm_free(&half));
}

template <typename From, typename To, bool is_write>
int convert(void* memory, MPI_Datatype, int count, void* file, MPI_Offset position, void*) {
  auto* items = static_cast<From*>(memory) + position;
  if (is_write) std::copy_n(items, count, static_cast<To*>(file));
  if (!is_write) std::copy_n(static_cast<To*>(file), count, items);
  return MPI_SUCCESS;
}

void representations() {
  const auto one_byte = [](MPI_Datatype, MPI_Aint* extent, void*) { return *extent = 1, 0; };
  CHECK_OK(MPI_Register_datarep("narrow", convert<long, char, false>, convert<long, char, true>,
                                one_byte, nullptr));
  CHECK_EQ(MPI_Register_datarep("narrow", nullptr, nullptr, one_byte, nullptr),
           MPI_ERR_DUP_DATAREP);
  for (const auto& [name, width] : {std::pair("external32", 4), {"narrow", 1}}) {
    MPI_File file = open_file(name);
    MPI_Datatype pair = MPI_DATATYPE_NULL;
    MPI_Type_vector(2, 1, world_size, MPI_LONG, &pair);
    CHECK_OK(MPI_File_set_view(file, width * world_rank, MPI_LONG, committed(pair), name,
                               MPI_INFO_NULL));
    MPI_Aint extent = 0;
    CHECK_OK(MPI_File_get_type_extent(file, pair, &extent));
    CHECK_EQ(extent, width * (world_size + 1));
    const std::vector<long> own{world_rank + 1, -2};
    CHECK_OK(MPI_File_write_all(file, own.data(), 2, MPI_LONG, MPI_STATUS_IGNORE));
    CHECK_OK(MPI_File_sync(file));
    const std::string written = contents_of(name);
    CHECK_EQ(std::ssize(written), 2 * width * world_size);
    CHECK_EQ(written[width * (world_rank + 1) - 1], world_rank + 1);
    std::vector<long> found(2);
    CHECK_OK(MPI_File_read_at_all(file, 0, found.data(), 2, MPI_LONG, MPI_STATUS_IGNORE));
    CHECK(found == own);
    MPI_Type_free(&pair);
    CHECK_OK(MPI_File_close(&file));
  }
}

// A long is half as wide in the file. Displacements in items shrink with it, and those in bytes do
// not.
void external32_displacements() {
  MPI_File file = open_file("data");
  const auto expect = [&](MPI_Datatype& type, MPI_Datatype etype, MPI_Aint extent,
                          const std::vector<MPI_Offset>& offsets) {
    CHECK_OK(MPI_File_set_view(file, 0, etype, committed(type), "external32", MPI_INFO_NULL));
    MPI_Aint found_extent = 0;
    CHECK_OK(MPI_File_get_type_extent(file, type, &found_extent));
    CHECK_EQ(found_extent, extent);
    for (int index = 0; index < std::ssize(offsets); ++index) {
      MPI_Offset offset = -1;
      CHECK_OK(MPI_File_get_byte_offset(file, index, &offset));
      CHECK_EQ(offset, offsets[index]);
    }
    MPI_Type_free(&type);
  };
  const int lengths[] = {1, 2};
  const int items[] = {1, 3};
  const MPI_Aint bytes[] = {0, 10};
  const int four = 4;
  const int cyclic = MPI_DISTRIBUTE_CYCLIC;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_hvector(2, 1, 16, MPI_LONG, &type);
  expect(type, MPI_LONG, 20, {0, 16, 20, 36});
  MPI_Type_indexed(2, lengths, items, MPI_LONG, &type);
  expect(type, MPI_LONG, 16, {4, 12, 16, 20});
  MPI_Type_create_hindexed(2, lengths, bytes, MPI_LONG, &type);
  expect(type, MPI_LONG, 18, {0, 10, 14, 18});
  MPI_Type_create_subarray(1, &four, &lengths[1], &items[0], MPI_ORDER_C, MPI_LONG, &type);
  expect(type, MPI_LONG, 16, {4, 8, 20});
  MPI_Type_create_darray(2, 1, 1, &four, &cyclic, &lengths[0], &lengths[1], MPI_ORDER_C, MPI_LONG,
                         &type);
  expect(type, MPI_LONG, 16, {4, 12, 20});
  MPI_Datatype spaced = MPI_DATATYPE_NULL;
  MPI_Type_create_resized(MPI_LONG, 0, 6, &spaced);
  MPI_Type_vector(2, 1, 2, spaced, &type);
  MPI_Type_free(&spaced);
  expect(type, MPI_LONG, 18, {0, 12, 18});
  const MPI_Datatype members[] = {MPI_LONG, MPI_CHAR};
  MPI_Type_create_struct(2, lengths, bytes, members, &type);
  expect(type, MPI_BYTE, 12, {0, 1, 2, 3, 10, 11, 12});
  CHECK_OK(MPI_File_close(&file));
}

void file_ends_within_an_item() {
  const auto one_byte = [](MPI_Datatype, MPI_Aint* extent, void*) { return *extent = 1, 0; };
  CHECK_OK(MPI_Register_datarep("narrow", convert<long, char, false>, convert<long, char, true>,
                                one_byte, nullptr));
  const int lengths[] = {1, 2};
  const MPI_Aint places[] = {0, sizeof(long)};
  const MPI_Datatype members[] = {MPI_LONG, MPI_LONG};
  MPI_Datatype three = MPI_DATATYPE_NULL;
  MPI_Datatype six = MPI_DATATYPE_NULL;
  MPI_Type_create_struct(2, lengths, places, members, &three);
  MPI_Type_contiguous(2, three, &six);
  for (const char* name : {"native", "external32", "narrow"}) {
    MPI_File file = open_file(name);
    CHECK_OK(MPI_File_set_view(file, 0, MPI_LONG, MPI_LONG, name, MPI_INFO_NULL));
    std::vector<long> expected(12, -1);
    for (int count = 1; count <= 12; ++count) {
      expected[count - 1] = count;
      CHECK_OK(MPI_File_write(file, &expected[count - 1], 1, MPI_LONG, MPI_STATUS_IGNORE));
      std::vector<long> found(12, -1);
      MPI_Status status;
      CHECK_OK(MPI_File_read_at(file, 0, found.data(), 2, committed(six), &status));
      int elements = 0;
      CHECK_OK(MPI_Get_elements(&status, six, &elements));
      CHECK_EQ(elements, count);
      CHECK(found == expected);
    }
    CHECK_OK(MPI_File_close(&file));
  }
  MPI_Type_free(&three);
  MPI_Type_free(&six);
}

MPI_File handled_file = MPI_FILE_NULL;
int handled_code = 0;

void note_error(MPI_File* file, int* code, ...) {
  handled_file = *file;
  handled_code = *code;
}

void errors() {
  MPI_File file = MPI_FILE_NULL;
  const auto try_open = [&](const char* name, int amode) {
    return MPI_File_open(MPI_COMM_WORLD, name, amode, MPI_INFO_NULL, &file);
  };
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
  CHECK_EQ(try_open("missing", MPI_MODE_RDONLY), MPI_ERR_NO_SUCH_FILE);
  CHECK_EQ(try_open("data", MPI_MODE_RDONLY | MPI_MODE_CREATE), MPI_ERR_AMODE);
  CHECK_EQ(try_open("/dev/null", world_rank == 1 ? MPI_MODE_RDONLY : MPI_MODE_RDWR),
           MPI_ERR_NOT_SAME);
  CHECK_EQ(try_open("/dev/null", MPI_MODE_WRONLY | MPI_MODE_CREATE | MPI_MODE_EXCL),
           MPI_ERR_FILE_EXISTS);
  CHECK_EQ(MPI_File_delete("missing", MPI_INFO_NULL), MPI_ERR_NO_SUCH_FILE);
  CHECK_EQ(MPI_File_sync(file), MPI_ERR_FILE);

  // Only an aggregator meets this error, and every rank is told.
  file = open_file("/dev/full", MPI_MODE_WRONLY);
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  CHECK_OK(MPI_File_create_errhandler(note_error, &handler));
  CHECK_OK(MPI_File_set_errhandler(file, handler));
  MPI_Errhandler_free(&handler);
  set_cyclic_view(file, 1);
  std::vector<int> values(10);
  CHECK_EQ(MPI_File_write_all(file, values.data(), 10, MPI_INT, MPI_STATUS_IGNORE),
           MPI_ERR_NO_SPACE);
  CHECK(handled_file == file && handled_code == MPI_ERR_NO_SPACE);
  CHECK_EQ(MPI_File_read(file, values.data(), 10, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_ACCESS);
  CHECK_OK(MPI_File_close(&file));
}

// The numbers are a seed and the victim.
void death_while_writing() {
  constexpr int count = 3000;
  MPI_File file = open_file("data");
  set_cyclic_view(file, 10);
  synchronize();
  if (world_rank == numbers.at(1)) die_after(static_cast<long>(shared_random()() % 20000));
  int synced = 0;
  int error = MPI_SUCCESS;
  while (error == MPI_SUCCESS) {
    const std::vector<int> values(count, synced + 1);
    error = MPI_File_write_all(file, values.data(), count, MPI_INT, MPI_STATUS_IGNORE);
    if (error == MPI_SUCCESS) error = MPI_File_sync(file);
    if (error == MPI_SUCCESS) ++synced;
  }
  CHECK(is_fault(error));
  CHECK(is_fault(MPI_File_close(&file)) && file == MPI_FILE_NULL);
  const std::string written = contents_of("data");
  CHECK(std::ssize(written) >= 4L * synced * count * world_size);
  for (int index = 0; index < synced * count * world_size; ++index) {
    int value = 0;
    std::memcpy(&value, written.data() + 4L * index, 4);
    CHECK_EQ(value, index / (count * world_size) + 1);
  }
}

void appends_by_a_name_of_its_own() {
  MPI_File file = open_file(("member" + std::to_string(world_rank) + "/data").c_str());
  CHECK_OK(MPI_File_write_shared(file, &"abcd"[world_rank], 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_close(&file));
}

// Rank 1 first uses the pointer when rank 0 has closed the file.
void shared_write_after_a_failed_close() {
  MPI_File file = open_file("data");
  if (world_rank != 2) signal_file("opened" + std::to_string(world_rank));
  await_file("opened0");
  await_file("opened1");
  die_if(world_rank == 2);
  if (world_rank == 1) await_file("closed");
  CHECK_OK(MPI_File_write_shared(file, &"ab"[world_rank], 1, MPI_CHAR, MPI_STATUS_IGNORE));
  await_deaths(MPI_COMM_WORLD, 1);
  CHECK(is_fault(MPI_File_close(&file)));
  signal_file("closed");
}

void revoke_ends_a_collective() {
  MPI_File file = open_file("data");
  synchronize();
  if (world_rank == 1) CHECK_OK(MPIX_File_revoke(file));
  CHECK_EQ(MPI_File_write_all(file, &world_rank, 1, MPI_INT, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
  CHECK_EQ(MPI_File_write(file, &world_rank, 1, MPI_INT, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
  CHECK_EQ(MPI_File_close(&file), MPIX_ERR_REVOKED);
  check_works(MPI_COMM_WORLD);
}

// Rank 1 stays while it holds a lock: its write meets the limit on file sizes, and the handler
// of that signal runs before the library goes on. The first number picks the lock.
MPI_File open_and_stop_in_a_lock() {
  MPI_File file = open_file("data");
  CHECK_OK(MPI_File_set_atomicity(file, numbers.at(0) == 0));
  if (world_rank != 1 || access("stopped", F_OK) == 0) return file;
  const rlimit nothing{};
  CHECK(setrlimit(RLIMIT_FSIZE, &nothing) == 0);
  std::signal(SIGXFSZ, [](int) {
    close(creat("stopped", 0600));
    while (true) pause();
  });
  return file;
}

int write_under_a_lock(MPI_File file) {
  if (world_rank != 1) await_file("stopped");
  return numbers.at(0) == 0 ? MPI_File_write_at(file, 0, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE)
                            : MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
}

// The second number says whether the file is revoked.
void holder_of_a_lock_is_lost() {
  MPI_File file = open_and_stop_in_a_lock();
  if (world_rank == 0 && numbers.at(1) != 0) {
    await_file("stopped");
    usleep(100'000);
    CHECK_OK(MPIX_File_revoke(file));
  }
  CHECK_EQ(write_under_a_lock(file), numbers.at(1) != 0 ? MPIX_ERR_REVOKED : MPIX_ERR_PROC_FAILED);
  await_deaths(MPI_COMM_WORLD, 1);
  CHECK(is_fault(MPI_File_close(&file)));
}

void holder_of_a_lock_is_lost_before_a_shrink() {
  MPI_File file = open_and_stop_in_a_lock();
  CHECK_EQ(write_under_a_lock(file), MPIX_ERR_PROC_FAILED);
  CHECK(is_fault(MPI_File_close(&file)));
  MPI_Comm rest = shrunk(MPI_COMM_WORLD);
  CHECK_OK(MPI_File_open(rest, "data", MPI_MODE_RDWR, MPI_INFO_NULL, &file));
  CHECK_OK(MPI_File_set_atomicity(file, 1));
  CHECK_OK(write_under_a_lock(file));
  CHECK_OK(MPI_File_close(&file));
  CHECK_OK(MPI_Comm_free(&rest));
}

void holder_of_a_lock_is_lost_before_a_restart() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File file = open_and_stop_in_a_lock();
  write_under_a_lock(file);
  MPI_File_close(&file);
}

// Rank 1 dies when it has written one byte of two, as it meets the limit on file sizes.
void writer_dies_in_atomic_mode() {
  MPI_File file = open_file("data");
  CHECK_OK(MPI_File_set_atomicity(file, 1));
  if (world_rank == 1) {
    await_file("atomic0");
    await_file("atomic2");
    const rlimit one_byte{1, 1};
    CHECK(setrlimit(RLIMIT_FSIZE, &one_byte) == 0);
    std::signal(SIGXFSZ, [](int) { raise(SIGKILL); });
    MPI_File_write_at(file, 0, "bb", 2, MPI_CHAR, MPI_STATUS_IGNORE);
  }
  signal_file("atomic" + std::to_string(world_rank));
  std::string found = "aa";
  int error = MPI_SUCCESS;
  while (error == MPI_SUCCESS) {
    CHECK(found == "aa");
    error = MPI_File_read_at(file, 0, found.data(), 2, MPI_CHAR, MPI_STATUS_IGNORE);
    usleep(1000);
  }
  CHECK_EQ(error, MPIX_ERR_PROC_FAILED);
  CHECK(is_fault(MPI_File_close(&file)));
}

// The offset of the last block, times the etype's size, is over 2^63. The file is sparse.
void large_etype() {
  constexpr int block = 8 << 20;
  constexpr MPI_Aint apart = MPI_Aint{2} << 40;
  const MPI_Aint offset = world_rank * apart;
  MPI_Datatype placed = MPI_DATATYPE_NULL;
  MPI_Type_create_hindexed(1, &block, &offset, MPI_BYTE, &placed);
  MPI_File file = open_file("data", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE);
  CHECK_OK(MPI_File_set_view(file, 0, committed(placed), placed, "native", MPI_INFO_NULL));
  MPI_Offset found = -1;
  CHECK_OK(MPI_File_get_byte_offset(file, 0, &found));
  CHECK_EQ(found, offset);
  CHECK_OK(MPI_File_close(&file));
  MPI_Type_free(&placed);
}

// The first attempt waits to lose a node.
void writes_after_a_restart() {
  if (access("restarted", F_OK) != 0) {
    std::puts("waiting");
    std::fflush(stdout);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
    receive_nothing(MPI_COMM_WORLD, world_size - 1);
  }
  MPI_File file = open_file("data");
  set_cyclic_view(file, 1);
  const std::vector<int> values(100, world_rank);
  for (int step = 0; step < 30; ++step) {
    CHECK_OK(MPI_File_write_all(file, values.data(), 100, MPI_INT, MPI_STATUS_IGNORE));
  }
  CHECK_OK(MPI_File_close(&file));
}

// Each rank has its own mount, which caches pages and sizes.
void caching_mounts() {
  CHECK(chdir(("mount" + std::to_string(world_rank)).c_str()) == 0);
  MPI_File file = open_file("data", MPI_MODE_RDWR);
  constexpr int count = 1000;
  const auto write = [&](auto call, int value, MPI_Offset offset = 0) {
    CHECK_OK(
        call(file, offset, std::vector(count, value).data(), count, MPI_INT, MPI_STATUS_IGNORE));
  };
  const auto expect = [&](auto call, int value, MPI_Offset offset = 0) {
    std::vector found(count, -1);
    CHECK_OK(call(file, offset, found.data(), count, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(found == std::vector(count, value));
  };
  set_cyclic_view(file, 1);
  expect(MPI_File_read_at, 0);
  write(MPI_File_write_at_all, 1);
  expect(MPI_File_read_at, 1);
  write(MPI_File_write_at, 2);
  expect(MPI_File_read_at_all, 2);

  CHECK_OK(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL));
  for (const MPI_Offset offset : {0, 5 * count}) {
    if (world_rank == 0) write(MPI_File_write_at, 3, offset);
    CHECK_OK(MPI_File_sync(file));
    synchronize();
    CHECK_OK(MPI_File_sync(file));
    expect(MPI_File_read_at, 3, offset);
    synchronize();
  }

  for (int turn = 0; turn < 4; ++turn) {
    if (turn % world_size == world_rank) {
      CHECK_OK(MPI_File_write_shared(file, &turn, 1, MPI_INT, MPI_STATUS_IGNORE));
    }
    synchronize();
    MPI_Offset position = 0;
    CHECK_OK(MPI_File_get_position_shared(file, &position));
    CHECK_EQ(position, turn + 1);
    synchronize();
  }

  // Rank 0 has cached the old size each time.
  const auto grow = [&](MPI_Offset offset) {
    if (world_rank == 1) write(MPI_File_write_at, 4, offset);
    synchronize();
  };
  grow(6 * count);
  CHECK_OK(MPI_File_preallocate(file, 8 * count * sizeof(int)));
  expect(MPI_File_read_at, 4, 6 * count);
  synchronize();
  grow(8 * count);
  CHECK_OK(MPI_File_close(&file));
  file = open_file("data", MPI_MODE_RDONLY | MPI_MODE_APPEND);
  MPI_Offset end = 0;
  CHECK_OK(MPI_File_get_position(file, &end));
  CHECK_EQ(end, 9 * count * sizeof(int));
  expect(MPI_File_read_at, 4, 8 * count * sizeof(int));
  CHECK_OK(MPI_File_close(&file));
}

// The test cuts the power once the job has ended.
void closes_without_a_sync() {
  MPI_File file = open_file("data");
  const std::string own(5000, static_cast<char>('a' + world_rank));
  CHECK_OK(MPI_File_write_ordered(file, own.data(), 5000, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_close(&file));
}

// In these four each node has its own mount, which keeps its locks to itself, and believes a size
// until the file is opened again.
void preallocates_over_anothers_data() {
  MPI_File file = open_file("data");
  const std::string own(20'000, 'x');
  synchronize();
  if (world_rank == world_size - 1)
    CHECK_OK(MPI_File_write(file, own.data(), 20'000, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_File_preallocate(file, 30'000));
  CHECK_OK(MPI_File_close(&file));
  CHECK(contents_of("data") == own + std::string(10'000, '\0'));
}

void sees_the_file_grow_in_atomic_mode() {
  MPI_File file = open_file("data");
  CHECK_OK(MPI_File_set_atomicity(file, 1));
  const auto grow = [&](MPI_Offset offset) {
    synchronize();
    if (world_rank == 0)
      CHECK_OK(MPI_File_write_at(file, offset, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    synchronize();
  };
  grow(10'000);
  char found = 0;
  CHECK_OK(MPI_File_read_at(file, 10'000, &found, 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK_EQ(found, 'x');
  grow(20'000);
  MPI_Offset size = 0;
  CHECK_OK(MPI_File_get_size(file, &size));
  CHECK_EQ(size, 20'001);
  CHECK_OK(MPI_File_close(&file));
}

void threads_append_at_once() {
  MPI_File file = open_file("data");
  const char letter = static_cast<char>('a' + world_rank);
  const auto append = [&] {
    for (int count = 0; count < 25; ++count) {
      CHECK_OK(MPI_File_write_shared(file, &letter, 1, MPI_CHAR, MPI_STATUS_IGNORE));
    }
  };
  synchronize();
  std::thread other(append);
  append();
  other.join();
  CHECK_OK(MPI_File_close(&file));
  CHECK_EQ(std::ranges::count(contents_of("data"), letter), 50);
}

// Rank 0 is in MPI_File_set_atomicity all the while, and the others have yet to call it.
void appends_while_a_thread_changes_the_mode() {
  constexpr int appends = 3000;
  MPI_File file = open_file("data");
  const auto make_atomic = [&] { CHECK_OK(MPI_File_set_atomicity(file, 1)); };
  std::thread early([&] {
    if (world_rank == 0) make_atomic();
  });
  for (int is_atomic = 0; world_rank == 0 && is_atomic == 0; usleep(1000))
    CHECK_OK(MPI_File_get_atomicity(file, &is_atomic));
  synchronize();
  for (int count = 0; count < appends; ++count)
    CHECK_OK(MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  if (world_rank != 0) make_atomic();
  early.join();
  CHECK_OK(MPI_File_close(&file));
  CHECK_EQ(std::ssize(contents_of("data")), appends * world_size);
}

void appends_after_atomic_mode_and_a_death() {
  MPI_File file = open_file("data");
  CHECK_OK(MPI_File_set_atomicity(file, 1));
  CHECK_OK(MPI_File_set_atomicity(file, 0));
  if (world_rank != 0) signal_file("ready" + std::to_string(world_rank));
  await_file("ready1");
  await_file("ready2");
  die_if(world_rank == 0);
  await_deaths(MPI_COMM_WORLD, 1);
  CHECK_OK(MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  CHECK(is_fault(MPI_File_close(&file)));
}

void appends_while_rank_0_computes() {
  MPI_File file = open_file("data");
  if (world_rank == 0) await_file("../appended");
  CHECK_OK(MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE));
  if (world_rank == world_size - 1) signal_file("../appended");
  CHECK_OK(MPI_File_close(&file));
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(argc, argv,
                      {SCENARIO(random_views),
                       SCENARIO(shared_pointer),
                       SCENARIO(nonblocking_collectives_do_not_wait),
                       SCENARIO(atomic_mode),
                       SCENARIO(atomic_mode_in_two_openings),
                       SCENARIO(appends_while_a_thread_changes_the_mode),
                       SCENARIO(appends_after_atomic_mode_and_a_death),
                       SCENARIO(representations),
                       SCENARIO(errors),
                       SCENARIO(death_while_writing),
                       SCENARIO(shared_write_after_a_failed_close),
                       SCENARIO(appends_by_a_name_of_its_own),
                       SCENARIO(revoke_ends_a_collective),
                       SCENARIO(large_etype),
                       SCENARIO(writes_after_a_restart),
                       SCENARIO(caching_mounts),
                       SCENARIO(sees_the_file_grow_in_atomic_mode),
                       SCENARIO(closes_without_a_sync),
                       SCENARIO(preallocates_over_anothers_data),
                       SCENARIO(threads_append_at_once),
                       SCENARIO(appends_while_rank_0_computes),
                       SCENARIO(holder_of_a_lock_is_lost),
                       SCENARIO(holder_of_a_lock_is_lost_before_a_shrink),
                       SCENARIO(holder_of_a_lock_is_lost_before_a_restart),
                       SCENARIO(writer_dies_in_atomic_mode),
                       SCENARIO(ranks_share_a_region),
                       SCENARIO(external32_displacements),
                       SCENARIO(file_ends_within_an_item)});
}
