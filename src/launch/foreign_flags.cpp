#include "launch/foreign_flags.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <sstream>

#include "base/error.hpp"
#include "launch/line_labels.hpp"

namespace tocsin::launch {
namespace {

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts;
  std::istringstream stream{std::string(text)};
  for (std::string part; std::getline(stream, part, separator);) parts.push_back(part);
  return parts;
}

// "ppr:2:Socket:PE=4,SPAN" is ppr, 2, socket, pe=4 and span. There is at least one field.
std::vector<std::string> fields_of(std::string_view policy) {
  std::string text(policy);
  for (char& letter : text)
    letter =
        letter == ',' ? ':' : static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  std::vector<std::string> fields = split(text, ':');
  if (fields.empty()) fields.emplace_back();
  return fields;
}

std::uint32_t parse_count(std::string_view text) { return parse_number(text, 1, rank_count_max); }

Level parse_part(std::string_view word) {
  const Level level = parse_level(word);
  if (level < Level::hwthread) throw Error(fmt::format("ranks cannot be mapped by `{}`", word));
  return level;
}

void put_ranks_on_each(std::string_view part, std::string_view count, FlagTargets to) {
  if (part == "node") {
    to.program.request.ranks_per_node = parse_count(count);
  } else {
    to.options.binding.map_by = parse_part(part);
    to.options.binding.ranks_per_part = parse_count(count);
  }
}

void apply_map_by(std::string_view value, FlagTargets to) {
  Binding& binding = to.options.binding;
  const std::vector<std::string> fields = fields_of(value);
  const std::string& policy = fields.front();
  const bool is_ppr = policy == "ppr";
  if (is_ppr) {
    if (fields.size() < 3) throw Error("ppr takes a count and a part, as in ppr:4:node");
    put_ranks_on_each(fields[2], fields[1], to);
  } else if (policy == "node") {
    to.layout.spreads = true;
  } else if (!policy.empty() && policy != "slot") {
    binding.map_by = parse_part(policy);
  }
  for (const std::string& modifier : std::span(fields).subspan(is_ppr ? 3 : 1)) {
    if (modifier.starts_with("pe=")) {
      binding.cores_per_rank = parse_count(modifier.substr(3));
    } else if (modifier == "hwtcpus" || modifier == "corecpus") {
      binding.counts_hwthreads = modifier == "hwtcpus";
    } else if (modifier == "span") {
      to.layout.spreads = true;
      to.layout.ranks_by_node = to.layout.ranks_by_node.value_or(false);
    } else if (modifier != "oversubscribe") {
      throw Error(
          fmt::format("`{}` is none of PE=N, SPAN, HWTCPUS, CORECPUS and OVERSUBSCRIBE", modifier));
    }
  }
}

void apply_rank_by(std::string_view value, FlagTargets to) {
  const std::string order = fields_of(value).front();
  if (order != "node" && order != "slot" && order != "core" && order != "fill")
    throw Error(fmt::format("`{}` is none of slot, core, fill and node", value));
  to.layout.ranks_by_node = order == "node";
  to.options.binding.ranks_in_core_order = order == "core" || order == "fill";
}

// Open MPI's parameters tune its own components, except for these, which repeat flags.
void apply_mca(std::string_view name, const std::string& value, FlagTargets to) {
  if (name == "hwloc_base_binding_policy" || name == "hwloc_default_binding_policy") {
    apply_bind_to(value, to.options.binding);
  } else if (name == "rmaps_base_mapping_policy" || name == "rmaps_default_mapping_policy") {
    apply_map_by(value, to);
  } else if (name == "rmaps_base_ranking_policy" || name == "rmaps_default_ranking_policy") {
    apply_rank_by(value, to);
  } else if (name == "plm_rsh_agent" || name == "plm_ssh_agent") {
    to.options.ssh = split_command(value);
  }
}

void label_lines(const std::string& output, const std::string& errors, RunOptions& options) {
  options.output_style.output_label = output;
  options.output_style.error_label = errors;
  std::ignore = fill_in_labels(options.output_style, 0, "");  // To refuse a bad pattern now.
}

void apply_launcher(std::string_view name) {
  if (name != "ssh" && name != "slurm" && name != "fork")
    throw Error(fmt::format("hosts are reached by ssh or Slurm, and not by `{}`; see --ssh", name));
}

Flag refused(std::vector<std::string_view> names, std::string_view advice) {
  return {
      .names = std::move(names),
      .apply =
          [advice](Words) { throw Error(fmt::format("this flag is not supported\n  {}", advice)); },
      .is_refused = true};
}

}  // namespace

void apply_bind_to(std::string_view value, Binding& binding) {
  const std::vector<std::string> fields = fields_of(value);
  binding.bind_to = parse_level(fields.front());
  for (const std::string& modifier : std::span(fields).subspan(1)) {
    if (modifier == "overload-allowed" || modifier == "if-supported") continue;
    if (binding.bind_to != Level::core && binding.bind_to != Level::hwthread)
      throw Error(fmt::format("`{}` is neither overload-allowed nor if-supported", modifier));
    binding.cores_per_rank = parse_count(modifier);
  }
}

std::vector<Flag> foreign_flags(FlagTargets to) {
  RunOptions& options = to.options;
  Binding& binding = options.binding;
  const auto pass_on = [&options](Words values) {
    for (const std::string& name : split(values[0], ',')) options.passed_variables.push_back(name);
  };
  // clang-format off
  return {
    {{"--map-by"}, {"POLICY"}, "As in Open MPI: socket, ppr:4:node, ppr:2:numa:PE=8 and so on",
     [to](Words values) { apply_map_by(values[0], to); }},
    {{"--rank-by"}, {"ORDER"}, "", [to](Words values) { apply_rank_by(values[0], to); }},
    {{"--pernode"}, {}, "", [to](Words) { put_ranks_on_each("node", "1", to); }},
    {{"--npersocket", "--ntasks-per-socket"}, {"RANKS"}, "",
     [to](Words values) { put_ranks_on_each("socket", values[0], to); }},
    {{"--bynode", "-rr"}, {}, "", [to](Words) { apply_map_by("node", to); }},
    {{"--bysocket"}, {}, "", [to](Words) { apply_map_by("socket", to); }},
    {{"--bycore"}, {}, "", [to](Words) { apply_map_by("core", to); }},
    {{"--bind-to-core"}, {}, "", [&binding](Words) { binding.bind_to = Level::core; }},
    {{"--bind-to-socket"}, {}, "", [&binding](Words) { binding.bind_to = Level::socket; }},
    {{"--cpus-per-proc", "--cpus-per-rank", "--cpus-per-task", "--depth", "-d"}, {"CORES"}, "",
     number_into(binding.cores_per_rank, 1, rank_count_max)},
    {{"--cpu-bind", "--cpu_bind"}, {"WHAT"}, "",
     [&binding](Words values) {
       // srun says `cores` and `threads`, and Cray's mpiexec `depth` for the cores of --depth.
       std::string level = values[0] == "depth" ? "core" : values[0];
       if (level.ends_with('s')) level.pop_back();
       binding.bind_to = parse_level(level == "thread" ? "hwthread" : level == "ldom" ? "numa" : level);
     }},
    {{"--cpu-set", "--cpu-list"}, {"CORES"}, "",
     [&binding](Words values) {
       for (const std::string& core : expand_numbers(values[0])) binding.cpu_set.push_back(parse_number(core, 0, CPU_SETSIZE));
     }},
    {{"--use-hwthread-cpus"}, {}, "", [&binding](Words) { binding.counts_hwthreads = true; }},
    {{"--report-bindings", "--display-map", "-print-rank-map"}, {}, "Print each rank's host and cores",
     [&options](Words) { options.reports_bindings = true; }},

    {{"--prepend-rank", "-l", "--label"}, {}, "Put the rank before each line of output",
     [&options](Words) { label_lines("[%r] ", "[%r] ", options); }},
    {{"--prepend-pattern"}, {"PATTERN"}, "",
     [&options](Words values) { label_lines(values[0], values[0], options); }},
    {{"--tag-output"}, {}, "",
     [&options](Words) { label_lines("[1,%r]<stdout>:", "[1,%r]<stderr>:", options); }},
    {{"--merge-stderr-to-stdout"}, {}, "", [&options](Words) { options.output_style.merges_errors = true; }},
    {{"--stdin", "-s"}, {"RANK"}, "",
     [&options](Words values) {
       if (values[0] != "0" && values[0] != "none") throw Error("only rank 0 can read standard input");
       options.ignores_input = values[0] == "none";
     }},
    {{"--timeout"}, {"TIME"}, "End the job after this long, as SIGINT does",
     [&options](Words values) { options.timeout = parse_duration(values[0]); }},

    {{"-genv"}, {"NAME", "VALUE"}, "",
     [&options](Words values) { options.job.environment.push_back(values[0] + "=" + values[1]); }},
    {{"-env"}, {"NAME", "VALUE"}, "",
     [to](Words values) { to.program.context.environment.push_back(values[0] + "=" + values[1]); }},
    {{"-genvlist", "-envlist"}, {"NAMES"}, "", pass_on},
    {{"--default-hostfile"}, {"FILE"}, "", text_into(to.program.request.hosts.default_file)},
    {{"-gwdir"}, {"FOLDER"}, "", text_into(options.working_folder)},

    {{"-launcher", "-bootstrap"}, {"NAME"}, "", [](Words values) { apply_launcher(values[0]); }},
    {{"-launcher-exec", "-bootstrap-exec"}, {"COMMAND"}, "",
     [&options](Words values) { options.ssh = split_command(values[0]); }},
    {{"--mca", "--gmca", "--prtemca", "--pmixmca", "--omca"}, {"NAME", "VALUE"}, "",
     [to](Words values) { apply_mca(values[0], values[1], to); }},

    // These ask for what Tocsin does anyway, or concern only another MPI's own workings.
    {{"--with-ft"}, {"KIND"}},
    {{"--prefix"}, {"FOLDER"}},
    {{"-rmk"}, {"SCHEDULER"}},
    {{"-disable-auto-cleanup", "--enable-recovery", "--oversubscribe", "--allow-run-as-root", "-genvall",
      "-envall", "--byslot", "--noprefix", "--enable-orterun-prefix-by-default", "-disable-x",
      "-ordered-output", "--quiet", "-q", "--verbose", "-v"}},

    refused({"--rankfile", "-rf"}, "Give each host its slots in a --hostfile, and bind with --map-by."),
    refused({"-binding"}, "Use --bind-to and --map-by."),
    refused({"--nolocal"}, "Leave this machine out of --hosts, or give it slots=0."),
    refused({"--nooversubscribe"}, "Give the hosts max_slots in a --hostfile."),
    refused({"--output-filename", "--output", "-outfile-pattern", "-errfile-pattern"},
            "--output-dir keeps each node's output, and --prepend-rank labels its lines."),
    refused({"--timestamp-output"}, "Pipe the output through a filter such as `ts`."),
    refused({"-genvnone", "-envnone"}, "Put `env -i` before the program."),
  };
  // clang-format on
}

}  // namespace tocsin::launch
