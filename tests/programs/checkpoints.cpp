// Steps and checkpoints through tocsin/recovery.h, and aborts if a restore breaks a promise. Every
// word of every block is a function of its place and of the step, so a mix of versions cannot hide.
//
// Arguments are NAME=VALUE:
//   steps, every, blocks, words   How long to run, steps between checkpoints, and the state's size.
//   stop=FILE     End at the first checkpoint after this file appears.
//   last=STEP     Take no checkpoint after this one.
//   hold=STEP     Wait at this step until the file `go` appears.
//   policy=shrink
//   folder=PATH   A % in it stands for the node, which gives each a disk of its own.
//   older=1       If the newest checkpoint is lost, take an older one.
//   wait=1|2      Wait for each checkpoint to be confirmed in memory, or on disk.
//   bug=POINT:RANK:STEP         That rank raises SIGILL there every time.
//   sick=POINT:STEPS:NODE,...   On those nodes, any rank raises SIGILL there once it has made
//                               STEPS steps since it started.
//   signal=NUMBER               What `bug` and `sick` raise in place of SIGILL.
//   die=POINT:RANK[:STEP],...   Each entry kills once, and none does before the first has.
//                               The points are the calls of `reach`.
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <tocsin/recovery.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <sstream>
#include <string>
#include <vector>

namespace {

std::map<std::string, std::string> options{
    {"steps", "1000000000"}, {"last", "1000000000"},
    {"every", "10"},         {"signal", std::to_string(SIGILL)},
    {"blocks", "37"},        {"words", "1000"}};
int rank = 0;
int size = 0;
std::int64_t step = 0;
std::int64_t own_steps = 0;
thread_local bool is_saving = false;
std::map<std::int64_t, std::vector<std::uint64_t>> blocks;
tocsin_status confirmed{TOCSIN_NO_VERSION, TOCSIN_NO_VERSION};

std::int64_t number(const char* name) { return std::atoll(options[name].c_str()); }

void check(bool condition, const char* promise) {
  if (condition) return;
  std::fprintf(stderr, "broken at rank %d, step %ld: %s\n", rank, step, promise);
  MPI_Abort(MPI_COMM_WORLD, 99);
}

bool crashes_at(const std::string& point) {
  std::istringstream fields(options["sick"]);
  std::string field;
  if (!std::getline(fields, field, ':') || field != point) return false;
  if (!std::getline(fields, field, ':') || own_steps < std::stoi(field)) return false;
  while (std::getline(fields, field, ',')) {
    if (field == std::getenv("TOCSIN_NODE")) return true;
  }
  return false;
}

void reach(const std::string& point) {
  const std::string here = point + ":" + std::to_string(rank);
  if (options["bug"] == here + ":" + std::to_string(step) || crashes_at(point)) {
    const int signal = static_cast<int>(number("signal"));
    std::signal(signal, SIG_DFL);  // A sanitizer would catch the signal.
    std::raise(signal);
  }
  std::istringstream deaths(options["die"]);
  int index = 0;
  for (std::string death; std::getline(deaths, death, ','); ++index) {
    if (death != here && death != here + ":" + std::to_string(step)) continue;
    if (index > 0 && ::access("died.0", F_OK) != 0) return;
    const std::string marker = "died." + std::to_string(index);
    if (::open(marker.c_str(), O_CREAT | O_EXCL, 0600) >= 0) std::raise(SIGKILL);
  }
}

std::uint64_t word_at(std::int64_t id, std::size_t index) {
  return ((id * 1'000'003 + step) * 1'000'033 + index) * 0x9e3779b97f4a7c15;
}

// Blocks differ in size, and after a shrink each rank needs a few from every old rank.
void divide_work() {
  blocks.clear();
  tocsin_unprotect_all();
  for (std::int64_t id = rank; id < number("blocks"); id += size) {
    blocks[id].assign(number("words") * (id % 3), 0);
    tocsin_protect(id, blocks[id].data(), blocks[id].size() * sizeof(std::uint64_t));
  }
}

int restore(MPI_Comm comm) {
  reach("restore");
  int error = tocsin_restore(comm, &step);
  if (error == TOCSIN_ERR_LOST && number("older") != 0) {
    confirmed.in_memory = TOCSIN_NO_VERSION;
    error = tocsin_restore_older(comm, &step);
  }
  for (const auto& [id, words] : blocks) {
    for (std::size_t index = 0; index < words.size(); ++index) {
      check(words[index] == (step == TOCSIN_NO_VERSION ? 0 : word_at(id, index)),
            "a restore gives one whole version, or touches nothing");
    }
  }
  if (error != MPI_SUCCESS) return error;
  check(step >= confirmed.in_memory, "a confirmed checkpoint is kept");

  tocsin_status status{};
  tocsin_get_status(&status);
  check(status.in_memory <= step && status.on_disk <= step, "no abandoned version is named");
  std::printf("restored rank=%d size=%d node=%s version=%ld role=%d recoveries=%d pid=%d\n", rank,
              size, std::getenv("TOCSIN_NODE"), step, status.role, status.recoveries, ::getpid());
  if (step == TOCSIN_NO_VERSION) step = 0;
  return MPI_SUCCESS;
}

int save(MPI_Comm comm) {
  for (auto& [id, words] : blocks) {
    for (std::size_t index = 0; index < words.size(); ++index) words[index] = word_at(id, index);
  }
  reach("save");
  is_saving = true;
  int error = tocsin_checkpoint(comm, step);
  is_saving = false;
  if (error == MPI_SUCCESS) reach("saved");
  if (error == MPI_SUCCESS && number("wait") != 0) error = tocsin_wait(comm, number("wait"));
  if (error == TOCSIN_ERR_DISK) {
    if (rank == 0) std::printf("undrained version=%ld\n", step);
    error = MPI_SUCCESS;
  }

  const tocsin_status before = confirmed;
  tocsin_get_status(&confirmed);
  if (rank == 0 &&
      (confirmed.in_memory != before.in_memory || confirmed.on_disk != before.on_disk)) {
    std::printf("confirmed memory=%ld disk=%ld\n", confirmed.in_memory, confirmed.on_disk);
  }
  return error;
}

int run(MPI_Comm comm) {
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  divide_work();
  if (const int error = restore(comm)) return error;

  while (step < number("steps")) {
    while (options["hold"] == std::to_string(step) && ::access("go", F_OK) != 0) ::usleep(1000);
    reach("step");
    std::int64_t sums[2] = {step + rank, ::access(options["stop"].c_str(), F_OK) == 0};
    if (const int error = MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_INT64_T, MPI_SUM, comm)) {
      return error;
    }
    check(sums[0] == step * size + size * (size - 1) / 2, "each rank is there once, at one step");
    ++own_steps;
    if (++step % number("every") != 0) continue;
    if (const int error = step <= number("last") ? save(comm) : MPI_SUCCESS) return error;
    if (sums[1] != 0) break;
  }
  reach("end");
  return MPI_SUCCESS;
}

}  // namespace

// tocsin_checkpoint closes the buffer after its allreduce and its copy, and then publishes it.
extern "C" [[gnu::visibility("default")]] int close(int file) {
  std::error_code is_closed;
  if (is_saving && std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), is_closed)
                       .string()
                       .starts_with("/memfd:tocsin-checkpoint"))
    reach("publish");
  return reinterpret_cast<int (*)(int)>(::dlsym(RTLD_NEXT, "close"))(file);
}

int main(int argc, char** argv) {
  for (const std::string argument : std::vector<const char*>(argv + 1, argv + argc)) {
    options[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  }
  std::string& folder = options["folder"];
  if (const auto at = folder.find('%'); at != std::string::npos) {
    folder.replace(at, 1, std::getenv("TOCSIN_NODE"));
  }
  rank = std::atoi(std::getenv("TOCSIN_RANK"));
  reach("birth");

  MPI_Init(&argc, &argv);
  MPI_Comm comm = MPI_COMM_NULL;
  tocsin_start(options["policy"] == "shrink" ? TOCSIN_SHRINK : TOCSIN_REPAIR, folder.c_str(),
               &comm);
  int result = TOCSIN_AGAIN;
  while (result == TOCSIN_AGAIN) {
    const int error = run(comm);
    reach("recover");
    result = tocsin_recover(&comm, error);
  }

  tocsin_status status{};
  tocsin_get_status(&status);
  std::printf("done rank=%d size=%d result=%d step=%ld recoveries=%d\n", rank, size, result, step,
              status.recoveries);
  if (rank == 0 && result != MPI_SUCCESS) std::fprintf(stderr, "%s\n", tocsin_error_text());
  MPI_Finalize();
  return result == MPI_SUCCESS ? 0 : 3;
}
