#include "tools/status/command.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "base/error.hpp"
#include "launch/files.hpp"
#include "tools/status/job_choice.hpp"
#include "tools/status/job_status.hpp"

namespace tocsin::tools::status {
namespace {

constexpr std::string_view help_text = R"(Usage: tocsin status [FLAGS]

Shows a running job: its nodes, its dead ranks, its last checkpoint, and what it is waiting for.

{}
Examples:
  tocsin status
      Your job on this machine, however it was started.
  tocsin status --job 31337
      The job in that Slurm allocation, from a login node.
  tocsin status --watch --hosts 'h[0-511]' --key-file ~/job.key
      From any machine, until the job ends. One live node among the hosts is enough.
  tocsin status --json | jq .dead_ranks
      The world ranks that have died.
  tocsin status --watch --prometheus --output /var/lib/prometheus/node-exporter/tocsin.prom
      Metrics, for the node exporter to serve.

The exit status is 0 if the job answered, whatever its state.
)";

struct StatusOptions {
  JobChoice job;
  std::string (*format)(const JobStatus&) = as_text;
  std::string output_path;
  bool watch = false;
  Duration interval = 2s;
  bool help = false;
};

std::vector<launch::Flag> flags_for(StatusOptions& options) {
  // clang-format off
  return with_flags_for(options.job, {
    {{"--watch", "-w"}, {}, "Keep showing it until the job ends", [&](launch::Words) { options.watch = true; }},
    {{"--interval"}, {"TIME"}, "Between updates, with --watch (2s)",
     launch::duration_into(options.interval)},
    {{"--json"}, {}, "Print one JSON object on one line", [&](launch::Words) { options.format = as_json; }},
    {{"--prometheus"}, {}, "Print Prometheus metrics", [&](launch::Words) { options.format = as_metrics; }},
    {{"--output", "-o"}, {"FILE"}, "Replace this file each time, in place of printing",
     launch::text_into(options.output_path)},
    {{"--help", "-h"}, {}, "Show this", [&](launch::Words) { options.help = true; }},
  });
  // clang-format on
}

void show(const StatusOptions& options, const JobPoll& poll) {
  const std::string text = options.format(make_job_status(poll, wall_clock_ns()));
  if (!options.output_path.empty()) return launch::replace_file(options.output_path, text);
  if (options.watch && options.format == as_text) {
    constexpr std::string_view clear_screen = "\x1b[H\x1b[2J";
    fmt::print("{}", ::isatty(STDOUT_FILENO) != 0 ? clear_screen : "\n");
  }
  fmt::print("{}", text);
  if (std::fflush(stdout) != 0) throw_system_error("write to standard output");
}

}  // namespace

int command(launch::Words words) {
  StatusOptions options;
  const std::vector<launch::Flag> flags = flags_for(options);
  if (const launch::Words rest = launch::parse_flags(flags, words); !rest.empty()) {
    throw Error(fmt::format("`{}` is not a flag\n  A job is chosen with --job.", rest.front()));
  }
  if (options.help) {
    fmt::print(help_text, launch::describe_flags(flags));
    return EXIT_SUCCESS;
  }
  StatusClient client = find_job(options.job, "status", words);
  // A watch outlasts a pause of the whole job.
  for (Reachability reachability = Reachability::answered;
       reachability == Reachability::answered || reachability == Reachability::frozen;
       reachability = client.renew()) {
    if (reachability == Reachability::answered) show(options, client.poll());
    if (!options.watch) return EXIT_SUCCESS;
    std::this_thread::sleep_for(options.interval);
  }
  fmt::print(stderr, "tocsin: the job has ended, or none of its nodes can be reached\n");
  return EXIT_SUCCESS;
}

}  // namespace tocsin::tools::status
