#include "options.hpp"

#include <stdexcept>

namespace bench {
namespace {

constexpr const char* usage = R"(
Usage: faults CASE [OPTIONS]

  crash    A rank is killed; the rest get an error, revoke, shrink and allreduce.
             --load none|even|uneven   --victim-mib 0   --computing-ms 0
             --blocked-in allreduce|receive   (with no load; only a revoke ends the receive)
  revoke   A group is revoked under its blocked members.                --by one|all
  grid     Every row and column of a square grid is revoked at once.    --by one|all
  shrink   A revoked group is shrunk.
  outage   Runs the load until it has met --samples faults from outside.
             --load even|uneven   --seconds 60
  floor    A bare UDP flood among the nodes.
             --host THIS_NODES_NAME   --port 0   --resend-ms 0

  --samples 20   --seed 1
  --one-clock          All nodes are on one machine, so estimate no offsets.
  --lead-ms 60         How far ahead an event is planned. It grows if that is too short.
  --settle-ms 20       How long a rank that is done keeps out of the way of the others.
  --period-ms 50       The load's time step.
  --halo-bytes 24576   What a rank sends in a step, on average.)";

[[noreturn]] void reject(const std::string& why) { throw std::invalid_argument(why + usage); }

void set(Options& options, const std::string& flag, const std::string& value) {
  const auto milliseconds = [&] { return std::stod(value) / 1000; };
  if (flag == "--samples") {
    options.samples = std::stoi(value);
  } else if (flag == "--seed") {
    options.seed = std::stoi(value);
  } else if (flag == "--lead-ms") {
    options.lead = milliseconds();
  } else if (flag == "--settle-ms") {
    options.settle = milliseconds();
  } else if (flag == "--load" && (value == "none" || value == "even" || value == "uneven")) {
    options.load = value;
  } else if (flag == "--period-ms") {
    options.period = milliseconds();
  } else if (flag == "--halo-bytes") {
    options.halo_bytes = std::stoi(value);
  } else if (flag == "--victim-mib") {
    options.victim_mebibytes = std::stoi(value);
  } else if (flag == "--computing-ms") {
    options.computing = milliseconds();
  } else if (flag == "--blocked-in" && (value == "allreduce" || value == "receive")) {
    options.blocked_in = value;
  } else if (flag == "--by" && (value == "one" || value == "all")) {
    options.by = value;
  } else if (flag == "--seconds") {
    options.duration = std::stod(value);
  } else if (flag == "--host") {
    options.host = value;
  } else if (flag == "--port") {
    options.port = std::stoi(value);
  } else if (flag == "--resend-ms") {
    options.resend = milliseconds();
  } else {
    reject("cannot use " + flag + " " + value);
  }
}

}  // namespace

Options parse_options(int count, char** arguments) {
  if (count < 2) reject("name a case");
  Options options{.name = arguments[1]};
  for (int index = 2; index < count; ++index) {
    const std::string flag = arguments[index];
    if (flag == "--one-clock") {
      options.one_clock = true;
    } else if (++index < count) {
      set(options, flag, arguments[index]);
    } else {
      reject(flag + " needs a value");
    }
  }
  return options;
}

}  // namespace bench
