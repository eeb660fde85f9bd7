#include "tools/status/job_choice.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <sstream>

#include "agent/limits.hpp"
#include "agent/network/abstract_socket.hpp"
#include "agent/status/authenticator.hpp"
#include "agent/status/discovery.hpp"
#include "base/build_id.hpp"
#include "launch/addresses.hpp"
#include "launch/files.hpp"
#include "launch/hosts.hpp"
#include "launch/slurm_controller.hpp"

namespace tocsin::tools::status {

std::vector<launch::Flag> with_flags_for(JobChoice& choice, std::vector<launch::Flag> flags) {
  // clang-format off
  flags.insert(flags.end(), {
    {{"--job"}, {"ID"}, "Which of your jobs: the first digits of its id, or Slurm's job id",
     launch::text_into(choice.job)},
    {{"--key-file"}, {"FILE"}, "The job's key, to ask over the network",
     launch::text_into(choice.key_path)},
    {{"--hosts", "--host", "-H"}, {"LIST"}, "Some or all of the job's machines (this one)",
     [&](launch::Words values) { choice.hosts = launch::parse_hosts(values[0]); }},
    {{"--hostfile", "-f"}, {"FILE"}, "The same, from a file",
     [&](launch::Words values) { choice.hosts = launch::read_host_file(values[0]); }},
    {{"--port"}, {"PORT"}, "The job's port (7470)", launch::number_into(choice.port, 1, 65535)},
    {{"--timeout"}, {"TIME"}, "How long a node has to answer (2s, or 10s for stacks)",
     launch::duration_into(choice.timeout)},
  });
  // clang-format on
  return flags;
}

namespace {

// Returns only if `program` cannot be run.
void execute(const std::string& program, std::vector<std::string> command) {
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  ::execvp(program.c_str(), arguments.data());
}

std::string build_of_program(const std::string& path) {
  return build_id_of_file(Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)).get());
}

// A job may run under another build, as after a hand-over or an upgrade, and speak only that one's
// protocol. If it is the only one that fits, this gives the command to the job's own program.
void repeat_in_build_of_job(const std::string& id, const std::string& name, launch::Words words) {
  const auto jobs = agent::status::find_discovery_sockets(id);
  if (jobs.size() != 1) return;
  std::vector<std::string> command{"tocsin", name};
  command.insert(command.end(), words.begin(), words.end());
  for (const std::string& socket : jobs.begin()->second) {
    const std::string program =
        fmt::format("/proc/{}/exe", agent::find_own_listener(socket).value_or(0));
    if (build_of_program(program) != build_of_program("/proc/self/exe")) execute(program, command);
  }
}

// Each host of a job is a step. Left to itself, srun prefers a node that has none.
std::optional<std::string> node_with_step(const std::string& slurm_job) {
  std::istringstream steps(
      launch::ask_slurm("squeue --all --steps --noheader --format='%N %j' --jobs=" + slurm_job, 1)
          .value_or(""));
  for (std::string node, name; steps >> node && std::getline(steps, name);) {
    if (name == " tocsin") return node;
  }
  return std::nullopt;
}

// The key of a job that Slurm has started is in no file, so only its own nodes can ask it. This
// repeats the command on one of those. It returns only if there is no srun.
void repeat_in_allocation(const std::string& slurm_job, const std::string& name,
                          launch::Words words) {
  std::vector<std::string> command{
      "srun", "--jobid=" + slurm_job, "--overlap",
      // On Slingshot, the hosts' steps may have taken all of the job's virtual networks.
      "--network=no_vni", "--nodes=1", "--ntasks=1", "--mem=0", "--gres=none", "--mpi=none",
      std::filesystem::read_symlink("/proc/self/exe"), name};
  if (const std::optional<std::string> node = node_with_step(slurm_job))
    command.insert(command.begin() + 1, "--nodelist=" + *node);
  command.insert(command.end(), words.begin(), words.end());
  command.insert(command.end(), {"--job", slurm_job});
  execute("srun", command);
}

bool is_number(const std::string& id) {
  return !id.empty() && id.find_first_not_of("0123456789") == id.npos;
}

// The number of this user's Slurm job that `id` names, as 12, 12_3 or 12+1 do. Empty if there is
// none.
std::string find_slurm_job(const std::string& id) {
  constexpr std::size_t own_id_size = 16;
  if (id.empty() || id.find_first_not_of("0123456789_+") != id.npos ||
      (is_number(id) && id.size() == own_id_size))
    return {};
  if (const char* own = std::getenv("SLURM_JOB_ID"); own != nullptr && id == own) return id;
  const std::optional<std::string> answer = launch::ask_slurm(
      fmt::format("squeue --all --noheader --format='%A %i' --user={} --jobs={}", ::geteuid(), id));
  if (!answer) {
    throw Error(
        fmt::format("Slurm does not say whether {} is one of its jobs\n"
                    "  On a node of the job, give all 16 digits of Tocsin's own id.",
                    id));
  }
  std::map<std::string, std::string> numbers;  // By the ids that squeue shows.
  std::istringstream lines(*answer);
  for (std::string number, shown; lines >> number >> shown;) numbers[shown] = number;
  if (numbers.size() > 1 && numbers.begin()->first.find('_') != id.npos)
    throw Error(fmt::format("Slurm's job {} is an array\n  Name one of its tasks, as in --job {}.",
                            id, numbers.begin()->first));
  return numbers.empty() ? "" : numbers.begin()->second;
}

// Jobs may share a key and a host. This leaves the hosts on which the wanted one has that port.
std::vector<agent::SocketAddress> choose_job(const std::vector<agent::SocketAddress>& hosts,
                                             const Bytes& key, const JobChoice& choice) {
  if (hosts.size() == 1) return hosts;
  const std::vector<Response> responses = poll_nodes(hosts, key, {}, choice.timeout);
  std::map<std::string, std::vector<agent::SocketAddress>> jobs;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (const std::optional<StatusReply>& reply = responses[index].reply;
        reply && in_hex(reply->snapshot.job).starts_with(choice.job))
      jobs[in_hex(reply->snapshot.job)].push_back(hosts[index]);
  }
  if (jobs.size() <= 1) return jobs.empty() ? hosts : jobs.begin()->second;
  std::string list;
  for (const auto& [id, nodes] : jobs)
    list += "\n  " + StatusClient(key, nodes, choice.timeout).summary();
  throw Error("several jobs with that key answer there; choose one with --job ID" + list);
}

// `slurm_job` is what Slurm has made of the id, if anything.
StatusClient reach(const JobChoice& choice, const std::string& slurm_job) {
  JobFilter wanted{.id = slurm_job.empty() ? choice.job : slurm_job,
                   .port = choice.port,
                   .is_id_slurms = !slurm_job.empty()};
  if (sodium_init() < 0) throw Error("cannot start libsodium");
  agent::raise_descriptor_limit();
  if (choice.key_path.empty()) {
    if (!choice.hosts.empty()) {
      throw Error("--hosts needs the job's --key-file\n  On one of its nodes, neither is needed.");
    }
    return find_job_here(wanted, choice.timeout);
  }
  const Bytes key = agent::status::status_key(launch::read_key_file(choice.key_path));
  std::vector<agent::SocketAddress> contact_nodes;
  std::vector<std::string> hosts = choice.hosts;
  if (hosts.empty()) {
    try {
      wanted.key = key;
      return find_job_here(wanted, choice.timeout);
    } catch (const NoJobHere&) {
      hosts = {"127.0.0.1"};  // The job may belong to another user, who has shared the key.
    }
  }
  for (const auto& node :
       launch::locate_nodes(hosts, 1, choice.port.value_or(launch::default_first_port))) {
    contact_nodes.push_back(node.address);
  }
  StatusClient client(key, choose_job(contact_nodes, key, choice), choice.timeout);
  if (client.job_id().starts_with(choice.job)) return client;
  throw Error(fmt::format(
      "the job that answers there is not {}, but\n  {}\n  Name the other's --hosts and --port.",
      choice.job, client.summary()));
}

}  // namespace

StatusClient find_job(const JobChoice& choice, const std::string& command, launch::Words words) {
  const std::string slurm_job = find_slurm_job(choice.job);
  try {
    return reach(choice, slurm_job);
  } catch (const NoJobHere&) {
    const std::string& id = slurm_job.empty() ? choice.job : slurm_job;
    repeat_in_build_of_job(id, command, words);
    // Only the launcher's machine can start another host.
    if (command != "join" && is_number(id) && std::getenv("SLURM_STEP_ID") == nullptr)
      repeat_in_allocation(id, command, words);
    throw;
  }
}

}  // namespace tocsin::tools::status
