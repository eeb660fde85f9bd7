// An ordinary MPI program, which knows nothing of faults. All that it sees follows from its seed
// and its layout, so a run without faults says what any other run must see and leave behind.

#include <CLI/CLI.hpp>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <limits>

#include "client/log.hpp"
#include "collectives.hpp"
#include "files.hpp"
#include "messages.hpp"
#include "threads.hpp"

namespace history {
namespace {

struct Options {
  std::string records;
  std::uint64_t seed = 1;
  int steps = std::numeric_limits<int>::max();
  int step_ms = 0;
  int largest = 1 << 18;
  int heap = 1 << 20;
};

void describe(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("records", options.records,
                 "Folder for the records, which must not be rolled back. The job ends once a file "
                 "named stop appears in it")
      ->required();
  app.add_option("--seed", options.seed, "Decides the traffic and the changes to files");
  app.add_option("--steps", options.steps, "End after this many");
  app.add_option("--step-ms", options.step_ms, "Sleep for up to this long in each");
  app.add_option("--largest", options.largest, "The largest message, in bytes");
  app.add_option("--heap", options.heap, "What a rank holds on average, in bytes");
}

// Whether the sleep was neither interrupted nor short, by a clock that must never go back.
bool sleeps_soundly(int milliseconds) {
  const double before = MPI_Wtime();
  return ::usleep(1000 * milliseconds) == 0 && MPI_Wtime() - before >= 0.999e-3 * milliseconds;
}

// No rank ends a step before all have done their part of it.
bool agree_to_stop(const Options& options) {
  int stops = std::filesystem::exists(options.records + "/stop");
  MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  return stops != 0;
}

void run(const Options& options) {
  int provided = 0, rank = 0, size = 0;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const Log log(options.records + "/" + std::to_string(rank) + ".steps");
  Messages messages(rank, size, options.largest);
  Collectives collectives(options.largest);
  Threads threads(options.heap);
  Files files(rank);

  int number = 0;
  for (bool stops = false; !stops && number < options.steps; ++number) {
    const auto began = std::chrono::system_clock::now().time_since_epoch();
    const Random plan = Random(options.seed).fork(number);
    const auto part = [&](int index) { return Step{number, rank, size, plan.fork(index)}; };
    threads.begin(part(0));
    const auto of_files = files.run(part(1));
    const auto of_messages = messages.run(part(2));
    const bool slept = sleeps_soundly(plan.fork(3).fork(rank).below(options.step_ms + 1));
    const auto of_collectives = collectives.run(part(4));
    const auto of_threads = threads.end(part(0));
    stops = agree_to_stop(options);
    log.write("step", number, std::chrono::nanoseconds(began).count(), of_messages, of_collectives,
              of_threads, of_files, slept);
  }

  const auto of_messages = messages.finish();
  const auto of_collectives = collectives.finish();
  threads.finish();
  files.finish();
  MPI_Finalize();
  std::ofstream("result." + std::to_string(rank))
      << number << ' ' << of_messages << ' ' << of_collectives << '\n';
}

}  // namespace
}  // namespace history

int main(int argc, char** argv) {
  history::Options options;
  CLI::App app("Records what it sees, for tests/history/run_protected.py.");
  history::describe(app, options);
  CLI11_PARSE(app, argc, argv);
  history::run(options);
}
