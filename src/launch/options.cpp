#include "launch/options.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <iterator>
#include <numeric>
#include <utility>

#include "agent/code/pinned_files.hpp"
#include "base/error.hpp"
#include "launch/cores/allowance.hpp"
#include "launch/cores/topology.hpp"
#include "launch/files.hpp"
#include "launch/foreign_flags.hpp"
#include "launch/hosts.hpp"
#include "launch/programs.hpp"
#include "store/client.hpp"

namespace tocsin::launch {
namespace {

constexpr std::string_view help_text =
    R"(Usage: {0} [FLAGS] PROGRAM [ARGUMENTS] [: FLAGS PROGRAM [ARGUMENTS]]...

Runs an MPI program, and keeps it running when ranks or whole nodes die.

{1}
Examples:
  {0} -n 64 ./model
      64 ranks on this machine, however many cores it has.
  {0} -n 64 --local-nodes 8 --events run.jsonl ./model
      The same as eight nodes, any of which can be killed, with a log of what happened.
  {0} -n 4096 --hosts 'h[0-511]' --output-dir logs ./model
      On 512 machines, which are started through ssh.
  {0} -n 2 ./coupler : -n 62 ./ocean
      Two programs in one MPI_COMM_WORLD.
  {0} --spare-nodes 2 ./model
      Inside sbatch or salloc: on the nodes and with the counts that Slurm has given.
  {0} -n 4096 --hosts 'h[0-511]' --node-index $I --key-file ~/job.key ./model
      On each of 512 machines, in any order, with I from 0 to 511.
      Make the key with: (umask 077; head -c 32 /dev/urandom > ~/job.key)

SIGINT ends the job. So does SIGTERM, except with --node-index, where this machine alone leaves.
With --protect, a machine that leaves is drained first. With --checkpoint-dir too, a SIGTERM that
would end the job first saves it, and the exit status is 85.
The exit status is 0 if the job succeeded, {2} on a node that was fenced off, and otherwise that
of MPI_Abort or of the first failure.
)";

// The flags as given, before they are checked against each other.
struct Given {
  RunOptions options;
  LayoutRequest layout;
  ProgramFlags program;  // The one whose flags are being read.
  std::string programs_file;
  bool protect = false;
  agent::ProtectSettings protection;
  std::string needs_protect;  // A flag that was given, and means nothing without --protect.
  std::string needs_folder;   // Likewise, without --checkpoint-dir.
  bool has_compared_variables = false;
  bool shows_command = false;
  bool help = false;
  bool version = false;
};

std::optional<Duration> parse_idle_time(const std::string& text) {
  if (text == "never") return std::nullopt;
  const Duration delay = parse_duration(text);
  // A rank publishes a blocked call only after a delay (board/blocked_call.hpp).
  if (delay < 2s) throw Error(fmt::format("`{}` is less than 2s", text));
  return delay;
}

std::string initial_errhandler_setting(const std::string& name) {
  if (name != "mpi_errors_are_fatal" && name != "mpi_errors_abort" && name != "mpi_errors_return") {
    throw Error(fmt::format(
        "`{}` is none of mpi_errors_are_fatal, mpi_errors_abort and mpi_errors_return", name));
  }
  return "TOCSIN_INITIAL_ERRHANDLER=" + name;
}

void choose_transport(std::string_view transport, RunOptions& options) {
  if (transport != "tcp" && transport != "libfabric")
    throw Error(fmt::format("the transport is tcp or libfabric, not `{}`", transport));
  options.libfabric = transport == "libfabric";
  options.is_transport_given = true;
}

bool means_on(std::string_view setting) {
  if (setting == "on" || setting == "off") return setting == "on";
  throw Error(fmt::format("checksums are on or off, not `{}`", setting));
}

ComparedVariables parse_compared_variables(std::string_view word) {
  if (word == "all") return ComparedVariables::all;
  if (word == "old") return ComparedVariables::old;
  if (word == "none") return ComparedVariables::none;
  throw Error(fmt::format("`{}` is not one of all, old and none", word));
}

bool means_skip(std::string_view action) {
  if (action == "error" || action == "skip") return action == "skip";
  throw Error(fmt::format("`{}` is neither error nor skip", action));
}

std::vector<Flag> flags_for(Given& given) {
  RunOptions& options = given.options;
  agent::AgentSettings& job = options.job;
  // clang-format off
  return {
    {{"-n", "-np", "-c", "--ntasks"}, {"RANKS"}, "How many ranks to start (one for each slot, or else each node)",
     number_into(given.program.request.ranks, 1, rank_count_max)},
    {{"-ppn", "-N", "--npernode", "-perhost", "-grr", "--ntasks-per-node"}, {"RANKS"}, "How many to start on each node, in place of -n",
     number_into(given.program.request.ranks_per_node, 1, rank_count_max)},
    {{"--local-nodes"}, {"COUNT"}, "Run this many nodes on each machine (1)",
     number_into(given.layout.local_nodes, 1, node_count_max)},
    {{"--hosts", "--host", "-H", "-hostlist", "--nodelist"}, {"LIST"}, "The machines: names, addresses, ranges and slots, as in a:2,h[0-7]:8",
     [&](Words values) {
       std::ignore = parse_hosts(values[0]);  // To refuse a bad list under the flag's name.
       given.program.request.hosts.lists.push_back(values[0]);
     }},
    {{"--hostfile", "--machinefile", "-f", "-machine"}, {"FILE"}, "The same, from a file; a repeated line is another slot",
     [&](Words values) { given.program.request.hosts.files.push_back(values[0]); }},
    {{"--ssh"}, {"COMMAND"}, "How to log in to them, as in 'ssh -l me -p 2222' (ssh)",
     [&](Words values) { options.ssh = split_command(values[0]); }},
    {{"--interface", "-iface"}, {"NAME"}, "The network to run on, such as ib0 (that of the hosts' names)",
     text_into(options.interface)},
    // libfabric reaches InfiniBand, Slingshot and EFA. That gain was not measured: no such hardware
    // has been tried. It is off because over TCP it is slower (8 B in 16 us against 7.6) and needs
    // a library. Try it on such a fabric. See journal/libfabric.md.
    {{"--transport"}, {"NAME"}, "Between nodes: tcp or libfabric, with FI_PROVIDER ($TOCSIN_TRANSPORT, or tcp)",
     [&](Words values) { choose_transport(values[0], options); }},
    {{"--checksums"}, {"on|off"}, "Check messages between nodes from end to end (on)",
     [&](Words values) { job.checksums = means_on(values[0]); }},
    {{"--node-index"}, {"INDEX"}, "Which of the hosts this machine is, from 0",
     number_into(options.host_index, 0, node_count_max)},
    {{"--join"}, {}, "Ask the running job to let this machine in, as a new node", [&](auto) { options.joins = true; }},
    {{"--rack"}, {"NAME"}, "With --join or --node-index, this machine's rack, as by rack= in a host file",
     [&](Words values) { options.rack = checked_rack_name(values[0]); }},
    {{"--readmit"}, {}, "Under ssh or Slurm, bring each lost host back in once it answers again, and resume a run that lost too many", [&](auto) { options.readmits = true; }},
    {{"--requeue"}, {}, "With --checkpoint-dir: have Slurm run the batch job again after a time limit, or a fault of the machines",
     [&](Words) {
       given.needs_folder = "--requeue";
       options.requeues = true;
     }},
    {{"--step"}, {"FOLDER"}, "One step of a job script: --protect --checkpoint-dir FOLDER --requeue, skipped once it has finished",
     [&](Words values) {
       given.protect = options.requeues = options.is_step = true;
       given.protection.folder = store::resolve_folder(values[0]);
       if (options.output_folder.empty()) options.output_folder = values[0] + "/output";
       // A script that is submitted again may have the variables of further modules.
       if (!given.has_compared_variables && options.run_id.empty()) options.compared_variables = ComparedVariables::old;
     }},
    {{"--key-file"}, {"FILE"}, "A private file of 32 bytes or more, the same on every machine",
     text_into(options.key_path)},
    {{"--port"}, {"PORT"}, "The first UDP and TCP port; a machine uses one for each node (7470)",
     number_into(options.first_port, 1, 65535)},
    {{"--start-timeout"}, {"TIME"}, "How long to wait for the other machines (10m)",
     duration_into(options.start_timeout)},
    {{"--pause-tolerance"}, {"TIME"}, "Longest harmless pause; a silent node is evicted within 2s more (3s)",
     duration_into(job.pause_tolerance)},
    {{"--stall-timeout"}, {"TIME"}, "Longest wait for a frozen node or a stopped rank; `never` for debugging (30s)",
     [&](Words values) {
       job.stall_timeout = values[0] == "never" ? std::nullopt : std::optional(parse_duration(values[0]));
     }},
    {{"--outage-timeout"}, {"TIME"}, "How long to wait for a majority, or for a network-wide fault to end (5m)",
     duration_into(job.outage_timeout)},
    {{"--progress-warning"}, {"TIME"}, "After this long without progress, print what the ranks wait for; or `never` (5m)",
     [&](Words values) { job.progress_warning = parse_idle_time(values[0]); }},
    {{"--hang-timeout"}, {"TIME"}, "Roll back, restart or end a job that has begun no MPI operation for this long (never)",
     [&](Words values) { job.hang_timeout = parse_idle_time(values[0]); }},
    {{"--checkpoint-memory"}, {"SIZE"}, "What a node may spend on checkpoints, such as 8G; `auto` leaves the ranks room to grow (auto)",
     [&](Words values) { job.checkpoint_room.memory_max = values[0] == "auto" ? UINT64_MAX : parse_size(values[0]); }},
    {{"--checkpoint-spill"}, {"FOLDER"}, "On each node's own disk, for what does not fit; or `none` ($TMPDIR or /var/tmp)",
     [&](Words values) { job.checkpoint_room.spill_folder = values[0] == "none" ? "" : values[0]; }},
    // A spare takes a lost node's ranks, which otherwise crowd the others. The time that it saves
    // was not measured. It is off because a spare idles until then. Ask for some when a job is long
    // and fills its nodes. See journal/repair.md and journal/real-machines.md.
    {{"--spare-nodes"}, {"COUNT"}, "The last nodes start with no ranks (0)",
     number_into(given.layout.spare_nodes, 0, node_count_max)},
    // Starts a crashed job again without a new allocation: 128 small ranks on 16 nodes ran again
    // after 40 ms. It is off because nothing puts the program's files back. Turn it on for a
    // program that resumes safely from restart files of its own. See journal/job-end.md.
    {{"--max-restarts"}, {"COUNT"}, "After a fatal crash, start all ranks again on the live nodes (0)",
     number_into(job.max_restarts, 0, 65534)},
    // Takes an unchanged program through the loss of ranks and nodes: 8 ranks of 16 MiB rolled back
    // in 61 ms. It is off because it holds copies of their memory, pauses them for each checkpoint
    // (25 ms there), traces writes, and refuses revoke and agreement. Turn it on for a long run of
    // a program that cannot recover by itself. See journal/whole-job-checkpoints.md and
    // journal/cost-of-fixes.md.
    {{"--protect"}, {}, "Checkpoint the whole program, and roll it and its files back after a fault",
     [&](Words) { given.protect = true; }},
    {{"--checkpoint-every"}, {"TIME"}, "With --protect; `auto` spends 1.5% of the time, and more once faults make that pay (auto)",
     [&](Words values) {
       given.needs_protect = "--checkpoint-every";
       given.protection.interval = values[0] == "auto" ? std::nullopt : std::optional(parse_duration(values[0]));
     }},
    // Lets a job outlive a power cut or its allocation; the work that this saves was not measured.
    // It is off because it needs a folder, and syncs each undo record: replacing a file took 8.6 ms
    // against 3.6. Turn it on if a run may outlast its time limit, or is too dear to repeat. See
    // journal/watching-files.md.
    {{"--checkpoint-dir"}, {"FOLDER"}, "With --protect: keep checkpoints there too, and resume from there; SIGTERM saves the job",
     [&](Words values) {
       given.needs_protect = "--checkpoint-dir";
       given.protection.folder = store::resolve_folder(values[0]);
     }},
    {{"--run-id"}, {"NAME"}, "With --checkpoint-dir: name the run, so that a resume need not have the same variables",
     [&](Words values) {
       given.needs_folder = "--run-id";
       options.run_id = values[0];
       if (!given.has_compared_variables) options.compared_variables = ComparedVariables::none;
     }},
    {{"--compare-variables"}, {"WHICH"}, "A resume must have `all` variables as at the start, the `old` ones, or `none` (all; none with --run-id)",
     [&](Words values) {
       given.needs_folder = "--compare-variables";
       given.has_compared_variables = true;
      options.compared_variables = parse_compared_variables(values[0]);
     }},
    {{"--adopt-files"}, {}, "With --checkpoint-dir: the files belong to its checkpoint, though their undo records cannot show that",
     [&](Words) {
       given.needs_folder = "--adopt-files";
       given.protection.adopts_files = true;
     }},
    {{"--if-finished"}, {"error|skip"}, "With --checkpoint-dir: fail or succeed, if its run has already finished (error)",
     [&](Words values) {
       given.needs_folder = "--if-finished";
       options.skips_if_finished = means_skip(values[0]);
     }},
    // Spares the undo records of files that need not go back; the time saved was not measured. It
    // is off because such a file keeps what a lost attempt wrote. Use it for logs and caches that
    // no result depends on. See journal/undo-log.md.
    {{"--protect-ignore"}, {"PATH"}, "With --protect: do not roll back files at or under this path; may be repeated",
     [&](Words values) {
       given.needs_protect = "--protect-ignore";
       given.protection.ignored_paths.push_back(values[0]);
     }},
    // Lets a job go on with inputs that cannot be proved to be the ones that it has read, and spares
    // their checksums. It is off because a wrong claim changes the answer. Use it for an input that
    // is edited on purpose, or that each host has a copy of. See journal/same-files.md.
    {{"--same-files"}, {"PATH"}, "With --protect: take inputs at or under this path for the same after a restore; may be repeated",
     [&](Words values) {
       given.needs_protect = "--same-files";
       given.protection.same_paths.push_back(values[0]);
     }},
    // Spares the room and the time for reading and keeping what a rollback takes out of files: about
    // a second for each GiB. It is off because those bytes may be somebody else's. Use it when a
    // rollback has found no room for them. See journal/proving-whose-bytes.md.
    {{"--protect-discard"}, {}, "With --protect: a rollback may destroy bytes that it cannot prove are the job's",
     [&](Words) {
       given.needs_protect = "--protect-discard";
       given.protection.discards = true;
     }},
    {{"--replace-slow"}, {}, "With --protect: move ranks from a host that holds up the job to a spare",
     [&](Words) {
       given.needs_protect = "--replace-slow";
       given.protection.replaces_slow_hosts = true;
     }},
    {{"--bind-to"}, {"WHAT"}, "An equal `share` of the cores, a `core`, `numa`, `socket`, or `none` (share if NUMA)",
     [&](Words values) { apply_bind_to(values[0], options.binding); }},
    // Makes a small job forward notices as a large one does, and gains a user nothing. It is off
    // because a sparse overlay has fewer witnesses, and can miss a bad port. Set it only in tests.
    // See journal/overlay.md and journal/last-resort.md.
    {{"--overlay-degree"}, {"LINKS"}, "For tests: limit each node's overlay links, so that notices take many hops",
     number_into(job.overlay_degree, 2, node_count_max)},
    // Keeps the history that `tocsin report` draws. Neither its gain nor its cost was measured. It
    // is off because it writes a file that the user must name. Turn it on to learn afterwards what
    // a job survived, and why. See journal/status.md.
    {{"--events"}, {"FILE"}, "Log every suspicion, death, eviction and revoke as JSON lines",
     text_into(job.events_path)},
    // Keeps output that would be lost with the launcher or its connection. Neither its gain nor its
    // cost was measured. It is off because it writes all output a second time. Turn it on for a
    // long job on several machines whose output matters. See journal/launching.md.
    {{"--output-dir"}, {"FOLDER"}, "Also keep each node's output there, on the node's own machine",
     text_into(options.output_folder)},
    {{"-x"}, {"NAME=VALUE"}, "Set a variable for the ranks, which inherit all others",
     [&](Words values) {
       const bool has_value = values[0].find('=') != std::string::npos;
       // Before a later program, it is for that program alone.
       auto& environment = given.layout.programs.empty() ? job.environment : given.program.context.environment;
       (has_value ? environment : options.passed_variables).push_back(values[0]);
     }},
    // With mpi_errors_return, a death fails calls from MPI_Init on, and does not end the job. No
    // gain was measured. It is off because MPI prescribes the fatal handler, and most programs
    // check no result. Turn it on for one that handles every error. See journal/job-end.md.
    {{"--initial-errhandler"}, {"NAME"}, "The error handler that MPI_Init gives the world (mpi_errors_are_fatal)",
     [&](Words values) { job.environment.push_back(initial_errhandler_setting(values[0])); }},
    {{"--wdir", "-wd"}, {"FOLDER"}, "Run the program in this folder", text_into(given.program.context.folder)},
    {{"--app", "-configfile"}, {"FILE"}, "Read the programs from this file, each on a line after its flags",
     text_into(given.programs_file)},
    {{"--show-command"}, {}, "Only print the program, its arguments, -x, --wdir and --run-id, by which a script can name a run",
     [&](Words) { given.shows_command = true; }},
    {{"--help", "-h"}, {}, "Show this", [&](Words) { given.help = true; }},
    {{"--version", "-V"}, {}, "Show the version", [&](Words) { given.version = true; }},
  };
  // clang-format on
}

std::vector<Flag> all_flags_for(Given& given) {
  std::vector<Flag> flags = flags_for(given);
  std::ranges::move(foreign_flags({given.options, given.layout, given.program}),
                    std::back_inserter(flags));
  return flags;
}

// Whether the `words` after a colon, up to the next, are another program with its flags. If not,
// they are more arguments of the program before. `folder` is where the job's ranks start.
// Only a job that `has_slots` can have a program without a count.
bool is_another_program(Words words, const std::filesystem::path& folder, bool has_slots) {
  if (resemble_our_flags(words)) return true;
  Given scratch;
  const auto& [request, context] = scratch.program;
  try {
    const Words command = parse_flags(all_flags_for(scratch), words);
    if (command.empty()) return false;
    // `cut -d : -f 1` and `awk -F : -f script` have a -f of their own.
    const bool has_own_f = std::ranges::count(words.first(words.size() - command.size()), "-f") > 0;
    const bool is_placed = request.ranks || request.ranks_per_node || !context.folder.empty() ||
                           !context.environment.empty() || (request.hosts && !has_own_f);
    if (is_placed || words.front().starts_with("./")) return true;
    if (!has_slots && !request.hosts && agent::search_path(command.front())) return false;
    if (request.hosts) std::ignore = request.hosts.read(Repeats::are_slots);
    return can_run(command.front(), folder);
  } catch (const Error&) {
    return false;
  }
}

bool may_take_value(const std::string& argument) {
  return argument.starts_with('-') && argument.find('=') == argument.npos;
}

// Returns `given` with a `program_separator` in place of each colon that is no option's value.
std::vector<std::string> with_programs_separated(Words given, bool is_in_allocation) {
  std::vector<std::string> words(given.begin(), given.end());
  Given scratch;
  const std::vector<Flag> flags = all_flags_for(scratch);
  const auto first_argument = [&](auto start) {
    const Words command = parse_flags(flags, {start, words.end()});
    return command.empty() ? words.end() : words.end() - std::ssize(command) + 1;
  };
  auto colon = std::find(first_argument(words.begin()), words.end(), ":");
  while (words.end() - colon > 1) {
    auto next = std::find(colon + 1, words.end(), ":");
    if (!may_take_value(colon[-1]) ||
        is_another_program({colon + 1, next}, scratch.options.working_folder,
                           is_in_allocation || scratch.program.request.hosts)) {
      *colon = program_separator;
      next = std::find(first_argument(colon + 1), words.end(), ":");
    }
    colon = next;
  }
  return words;
}

// Returns `words` followed by the file's programs. A line that has only flags, as Intel MPI allows,
// is joined to the next.
std::vector<std::string> with_programs_from(const std::string& path, Words words) {
  std::vector<std::string> all(words.begin(), words.end());
  bool follows_program = false;
  for (const std::vector<std::string>& line : read_lines_of_words(path)) {
    if (follows_program) all.emplace_back(program_separator);
    all.insert(all.end(), line.begin(), line.end());
    Given scratch;
    follows_program = !parse_flags(all_flags_for(scratch), line).empty();
  }
  if (!follows_program) throw Error(fmt::format("{} does not end with a program", path));
  return all;
}

void check_hosts(const RunOptions& options) {
  if (options.joins && (options.hosts.empty() || options.key_path.empty())) {
    throw Error(
        "--join needs the job's own command, with its --hosts or --hostfile, and its --key-file");
  }
  if (!options.rack.empty() && !options.is_started_alone()) {
    throw Error(
        "--rack is for one machine, with --join or --node-index\n"
        "  Give each host's rack in the host file, as in `h[0-7] rack=a`.");
  }
  if (!options.host_index) return;
  if (options.hosts.empty()) throw Error("--node-index needs --hosts or --hostfile");
  if (!options.interface.empty()) {
    throw Error(
        "with --node-index, the nodes find each other by the host list alone\n"
        "  In place of --interface, list the names or addresses that they have on that network.");
  }
  if (*options.host_index >= options.hosts.size()) {
    throw Error(fmt::format("--node-index is {}, but the {} hosts are numbered from 0 to {}",
                            *options.host_index, options.hosts.size(), options.hosts.size() - 1));
  }
  if (options.key_path.empty()) {
    throw Error(
        "--node-index needs --key-file, which keeps outsiders out of the job\n"
        "  Make one with `(umask 077; head -c 32 /dev/urandom > job.key)`, and copy it to every "
        "machine.");
  }
}

std::optional<agent::ProtectSettings> protection_of(const Given& given) {
  if (!given.needs_folder.empty() && given.protection.folder.empty())
    throw Error(given.needs_folder + " needs --protect and --checkpoint-dir");
  if (given.protect) return given.protection;
  if (!given.needs_protect.empty()) throw Error(given.needs_protect + " needs --protect");
  return std::nullopt;
}

// Reads `FLAGS PROGRAM [: FLAGS PROGRAM]...`. The result has at least one program, whose command is
// empty if none was named.
std::vector<agent::AppContext> read_programs(std::span<const Flag> flags, Words words,
                                             Given& given) {
  std::vector<agent::AppContext> programs;
  do {
    const Binding binding = given.options.binding;
    words = parse_flags(flags, words);
    if (!programs.empty() && words.empty()) throw Error("no program was named after the last `:`");
    if (!programs.empty() && given.options.binding != binding)
      throw Error("all programs are bound alike, so --bind-to and --map-by go before the first");
    const Words command(words.begin(), std::ranges::find(words, program_separator));
    words = words.subspan(std::min(command.size() + 1, words.size()));
    ProgramFlags program = std::exchange(given.program, {});
    program.context.command.assign(command.begin(), command.end());
    programs.push_back(std::move(program.context));
    given.layout.programs.push_back(std::move(program.request));
  } while (!words.empty());
  return programs;
}

// With ppr:N:socket, this machine stands for all in its number of sockets. A host that has fewer
// refuses to start.
void count_ranks_per_node(const Binding& binding, RankRequest& request) {
  if (!binding.ranks_per_part || !binding.map_by || request.ranks_per_node) return;
  const std::optional<cpu_set_t> allowed = allowed_processors();
  const std::size_t parts = allowed ? find_topology(*allowed).at(*binding.map_by).size() : 0;
  if (parts == 0) throw Error("--map-by ppr needs hwloc (libhwloc15), except with `node`");
  request.ranks_per_node = static_cast<std::uint32_t>(
      std::min<std::size_t>(parts * *binding.ranks_per_part, rank_count_max));
}

Layout layout_for(Given& given, const std::optional<Allocation>& allocation) {
  given.layout.has_node_index = given.options.is_started_alone();
  count_ranks_per_node(given.options.binding, given.layout.programs.front());
  for (std::size_t host = 0; allocation && host < allocation->het_group_of_host.size(); ++host)
    given.options.het_groups[allocation->hosts[host]] = allocation->het_group_of_host[host];
  given.layout.is_saved_at_sigterm = !given.protection.folder.empty();
  return plan_layout(given.layout, allocation);
}

void take_programs(const std::vector<agent::AppContext>& programs, RunOptions& options) {
  const agent::AppContext& first = programs.front();
  options.job.command = first.command;
  if (programs.size() > 1) {
    options.job.app_contexts = programs;
  } else {
    std::ranges::copy(first.environment, std::back_inserter(options.job.environment));
    if (!first.folder.empty())
      options.working_folder = std::filesystem::path(options.working_folder) / first.folder;
  }
}

void take_layout(const Layout& layout, RunOptions& options) {
  agent::AgentSettings& job = options.job;
  options.hosts = layout.hosts;
  options.listed_hosts = layout.listed_hosts;
  options.through_slurm = layout.through_slurm;
  job.spare_nodes = layout.spare_nodes;
  job.block_sizes = layout.block_sizes;
  job.rank_count =
      std::accumulate(layout.ranks_of_program.begin(), layout.ranks_of_program.end(), 0U);
  for (std::size_t index = 0; index < job.app_contexts.size(); ++index)
    job.app_contexts[index].rank_count = layout.ranks_of_program.at(index);
}

}  // namespace

RunOptions parse_run_options(std::string_view command, Words words, const ParseContext& context) {
  Given given;
  if (const char* transport = std::getenv("TOCSIN_TRANSPORT")) {
    choose_transport(transport, given.options);
  }
  const std::vector<Flag> flags = all_flags_for(given);
  // The launcher has separated them for its hosts, which may have other files.
  const std::vector<std::string> separated =
      context.layout ? std::vector(words.begin(), words.end())
                     : with_programs_separated(words, context.allocation.has_value());
  const std::vector<agent::AppContext> programs = read_programs(flags, separated, given);
  if (given.version) return {.answer = version_line()};
  if (given.help && !context.help.empty()) return {.answer = std::string(context.help)};
  if (given.help) {
    return {.answer = fmt::format(help_text, command, describe_flags(flags), agent::fenced_status)};
  }
  if (!given.programs_file.empty() && !context.layout && !context.has_programs_of_file) {
    if (!programs.front().command.empty())
      throw Error(fmt::format("the programs are in {}, so name no other", given.programs_file));
    ParseContext again = context;
    again.has_programs_of_file = true;
    return parse_run_options(command, with_programs_from(given.programs_file, words), again);
  }
  given.options.words = separated;
  if (programs.front().command.empty() && context.needs_program) {
    throw Error(
        fmt::format("no program was named\n  Try `{0} -n 4 ./program`, or `{0} --help`.", command));
  }
  take_programs(programs, given.options);
  if (given.shows_command)
    return {.answer = show_command(given.options, words_of_programs(given.options.job))};
  given.options.local_nodes = given.layout.local_nodes.value_or(1);
  take_layout(context.layout ? *context.layout : layout_for(given, context.allocation),
              given.options);
  check_hosts(given.options);
  given.protection.launcher_resumes = given.options.readmits && !given.protection.folder.empty();
  given.options.job.protect = protection_of(given);
  // A stop that is no longer than a pause is harmless too.
  if (std::optional<Duration>& stall_timeout = given.options.job.stall_timeout)
    stall_timeout = std::max(*stall_timeout, given.options.job.pause_tolerance);
  return given.options;
}

Layout layout_of(const RunOptions& options) {
  const agent::AgentSettings& job = options.job;
  Layout layout{options.hosts, options.through_slurm, job.spare_nodes, job.block_sizes};
  for (const agent::AppContext& context : job.app_contexts)
    layout.ranks_of_program.push_back(context.rank_count);
  if (job.app_contexts.empty()) layout.ranks_of_program = {job.rank_count};
  layout.listed_hosts = options.listed_hosts;
  return layout;
}

std::string version_line() { return "Tocsin " TOCSIN_VERSION "\n"; }

}  // namespace tocsin::launch
