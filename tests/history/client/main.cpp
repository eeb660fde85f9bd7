#include <tocsin/recovery.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <random>

#include "build_ids.hpp"
#include "client.hpp"

namespace history {
namespace {

int from_environment(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? 0 : std::atoi(text);
}

// Grows with each repair, each restart and each run.
int era_number(const Options& options) {
  tocsin_status status;
  tocsin_get_status(&status);
  return (100 * options.run + from_environment("TOCSIN_ATTEMPT")) * 100'000 + status.recoveries;
}

void describe(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("records", options.records,
                 "Folder for the records. The job ends once a file named stop appears in it")
      ->required();
  app.add_option("--seed", options.seed, "Decides the traffic");
  app.add_option("--run", options.run, "One more for each job that resumes the same checkpoints")
      ->check(CLI::Range(0, 200));
  app.add_option("--round-ms", options.round_ms, "Begin a round at most this often");
  app.add_option("--largest", options.largest, "The largest message, in bytes");
  app.add_option("--checkpoint-every", options.checkpoint_every, "In rounds; 0 for never");
  app.add_option("--checkpoint-dir", options.checkpoint_folder, "Also keep checkpoints here");
  app.add_option("--blocks", options.blocks, "Blocks in a checkpoint: at least one for each rank")
      ->check(CLI::Range(1, 4096));
  app.add_option("--block-scale", options.block_scale, "Makes every block this many times larger");
  app.add_option("--bulk", options.bulk_collective,
                 "A collective that each round adds while a file named bulk is among the records")
      ->check(CLI::IsMember({"gather", "scatter", "alltoall"}));
  app.add_option("--bulk-bytes", options.bulk_bytes, "What it moves from one rank to another");
  app.add_option("--die-every", options.die_every,
                 "A rank kills itself in about one of this many rounds; 0 for never");
  app.add_flag("--shrink", options.shrink, "Go on without the dead, in place of replacing them");
  app.add_flag("--float-sums", options.float_sums, "Add sums whose bits depend on their order");
  app.add_flag("--default-revokes", options.default_revokes,
               "Let a death revoke all communicators, as it does by default");
}

// The client keeps using its groups after a death, and the checker needs a cause for every revoke.
void revoke_only_on_request(MPI_Comm comm) {
  MPI_Info info;
  MPI_Info_create(&info);
  MPI_Info_set(info, "mpi_error_range", "operation");
  MPI_Info_set(info, "tocsin_revoke_derived", "false");
  MPI_Comm_set_info(comm, info);
  MPI_Info_free(&info);
}

int run(const Options& options) {
  const int node = from_environment("TOCSIN_NODE");
  std::filesystem::create_directories(options.records);
  Client client(options, options.records + "/" + std::to_string(node) + "-" +
                             std::to_string(std::random_device{}()) + ".history");
  for (int slot = 0; slot < std::ssize(client.groups); ++slot) client.groups[slot].slot = slot;
  client.log.write("process", options.run, node, ::getpid());
  const BuildIds ids = loaded_build_ids();
  client.log.write("build_ids", ids.program, ids.libraries);

  MPI_Init(nullptr, nullptr);
  MPI_Comm comm;
  int code = tocsin_start(options.shrink ? TOCSIN_SHRINK : TOCSIN_REPAIR,
                          options.checkpoint_folder.c_str(), &comm);
  if (options.default_revokes) {
    client.log.write("default_revokes");
  } else if (code == MPI_SUCCESS) {
    revoke_only_on_request(comm);
  }
  while (code == MPI_SUCCESS) {
    code = run_era(client, comm, era_number(options));
    client.log.write("recover");
    code = tocsin_recover(&comm, code);
    if (code != TOCSIN_AGAIN) break;
    code = MPI_SUCCESS;
  }
  if (code != MPI_SUCCESS) std::fprintf(stderr, "history-client: %s\n", tocsin_error_text());
  client.log.write("finalize", code);
  MPI_Finalize();
  client.inspect_retired(0);
  client.log.write("end");
  return code != MPI_SUCCESS;
}

}  // namespace
}  // namespace history

int main(int argc, char** argv) {
  history::Options options;
  CLI::App app("Records its MPI calls for tests/history/check.py. See tests/history/README.md.");
  history::describe(app, options);
  CLI11_PARSE(app, argc, argv);
  return history::run(options);
}
