// One program under three names: `mpiexec` and `mpirun` are `tocsin run`.
#include <fmt/format.h>

#include <array>
#include <climits>

#include "agent/output/unprinted_lines.hpp"
#include "base/error.hpp"
#include "launch/case_marks.hpp"
#include "launch/checkpoint_folder.hpp"
#include "launch/messages.hpp"
#include "launch/nested_job.hpp"
#include "launch/own_files.hpp"
#include "launch/remote/launch.hpp"
#include "launch/remote/launch_proxy.hpp"
#include "launch/requeue.hpp"
#include "launch/run.hpp"
#include "launch/steps/left_files.hpp"
#include "launch/steps/step.hpp"
#include "snapshot/family/restoring/restorer.hpp"
#include "snapshot/tracer/tracer_process.hpp"
#include "tools/await.hpp"
#include "tools/control.hpp"
#include "tools/doctor.hpp"
#include "tools/join.hpp"
#include "tools/own_stack.hpp"
#include "tools/report/command.hpp"
#include "tools/rewind.hpp"
#include "tools/stacks.hpp"
#include "tools/status/command.hpp"

namespace tocsin::tools {
namespace {

constexpr std::string_view help_text = R"(Usage: tocsin COMMAND [ARGUMENTS]

Tocsin runs MPI programs through crashes, pauses and partitions.

  run         Start a job; `mpiexec` and `mpirun` are the same. See `tocsin run --help`.
  doctor      Check ports, limits, the key and the hosts before a long run
  status      Show a running job: its nodes, its dead ranks, and what it is waiting for
  stacks      Show where the ranks of a running job are, merged by call stack
  checkpoint  Save a protected job now, and with --stop end it, to go on later
  await       Wait until a protected job has closed a file, and no rollback can change it
  drain       Move a protected job's ranks off a node, and let that node leave
  join        Bring a rebooted or a new host into a job that runs under ssh or Slurm
  rewind      Have a saved run go on from an older checkpoint, from before a hang
  report      Draw what happened to a job, from its event logs, as one HTML page
  --help      Show this
  --version   Show the version

Examples:
  tocsin run -n 64 --local-nodes 8 --events run.jsonl ./model
      Runs 64 ranks as eight nodes on this machine.
  tocsin status --watch
      Follows that job, from another terminal.
  tocsin report run.jsonl -o report.html
      Draws it afterwards.
)";

int show(std::string_view text) {
  fmt::print("{}", text);
  return EXIT_SUCCESS;
}

launch::Ending start_job(launch::RunOptions options) {
  const std::vector<std::string> words = options.words;
  if (options.job.protect) options.inherited.printed_to = launch::inodes_of_streams();
  if (options.job.protect) options.inherited.printed_paths = launch::paths_of_streams();
  if (has_checkpoint_folder(options.job) && options.is_first_host()) {
    if (const std::string text = launch::describe_allowed_variables(options); !text.empty())
      fmt::print(stderr, "{}", launch::as_message(text));
  }
  if (has_checkpoint_folder(options.job) && !options.is_started_alone())
    agent::keep_unprinted_lines_in(options.job.protect->folder);
  const launch::InputComparison input = options.input_comparison;
  const Duration patience = options.job.outage_timeout;
  const launch::Ending ending = launch::needs_other_hosts(options)
                                    ? launch::launch_job(std::move(options), words)
                                    : launch::Ending{launch::run_job(std::move(options))};
  if (ending.status != EXIT_SUCCESS) return ending;
  agent::check_no_unprinted_lines();
  if (input.differs_after_all(patience)) {
    throw Error(
        "the run has finished as it began, with an empty standard input, but this job was given "
        "another standard input\n"
        "  To run that case, name another --checkpoint-dir.");
  }
  return ending;
}

void confirm_finish(const launch::RunOptions& options) {
  launch::needs_other_hosts(options)
      ? launch::confirm_finish_with_hosts(options, options.words)
      : launch::put_back_temporary_files(options, options.host_index);
}

int run(std::string_view command, launch::Words given) {
  launch::RunOptions options =
      launch::parse_run_options(command, given, {.allocation = launch::find_allocation()});
  if (!options.answer.empty()) return show(options.answer);
  launch::check_not_in_protected_job();
  return launch::run_and_requeue(options, [&] {
    launch::prepare_launcher(options);
    if (!has_checkpoint_folder(options.job)) return start_job(options);
    launch::hand_over_to_runtime_of_run(options, given);
    return launch::go_on_with_run(options, {start_job, confirm_finish});
  });
}

int dispatch(launch::Words words) {
  const std::string_view name = program_invocation_short_name;
  if (name.starts_with("mpiexec") || name.starts_with("mpirun")) return run(name, words);

  const std::string command = words.empty() ? "--help" : words.front();
  if (command == "--help" || command == "-h" || command == "help") return show(help_text);
  if (command == "--version") return show(launch::version_line());
  if (command == "run") return run("tocsin run", words.subspan(1));
  if (command == "doctor") return run_doctor(words.subspan(1));
  if (command == "status") return status::command(words.subspan(1));
  if (command == "stacks") return run_stacks(words.subspan(1));
  if (command == "checkpoint") return run_checkpoint(words.subspan(1));
  if (command == "await") return run_await(words.subspan(1));
  if (command == "drain") return run_drain(words.subspan(1));
  if (command == "join") return run_join(words.subspan(1));
  if (command == "rewind") return run_rewind(words.subspan(1));
  if (command == "report") return report::command(words.subspan(1));
  // Internal: run by the launcher, through ssh or srun.
  if (command == "proxy" && words.size() >= 2)
    return launch::run_launch_proxy(words[1], words.subspan(2));
  // Internal: run by MPI_Init in a program that was started without a launcher.
  if (command == "adopt" && words.size() == 2) {
    return launch::adopt_singleton(static_cast<pid_t>(launch::parse_number(words[1], 1, INT_MAX)));
  }
  // Internal: run by an agent, under --protect.
  if (command == snapshot::files::tracer_command) return snapshot::files::run_tracer();
  constexpr auto commands = std::to_array<std::string_view>(
      {"run", "status", "stacks", "checkpoint", "await", "drain", "join", "rewind", "report",
       "doctor", "--help", "--version"});
  throw Error(
      fmt::format("there is no command `{}`.{}\n  `tocsin run` starts a program, and `tocsin "
                  "--help` lists the other commands.",
                  command, launch::suggestion(command, commands)));
}

int dispatch_and_flush(launch::Words words) {
  const int status = dispatch(words);
  if (std::fflush(stdout) != 0) throw_system_error("write to standard output");
  return status;
}

}  // namespace
}  // namespace tocsin::tools

int main(int count, char** arguments) {
  using namespace tocsin;
  const std::vector<std::string> words(arguments + 1, arguments + count);
  return launch::report_errors([&] {
    // Internal: run by an agent. It is to become a rank, and so keeps a rank's stack.
    if (words.size() == 1 && words.front() == snapshot::family::restorer_command)
      return snapshot::family::run_restorer();
    return tools::run_with_enough_stack(
        [&] { return launch::report_errors([&] { return tools::dispatch_and_flush(words); }); });
  });
}
