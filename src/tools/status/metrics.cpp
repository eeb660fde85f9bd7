// The status in Prometheus's text format. The number of series does not grow with the job.
#include <fmt/format.h>

#include <algorithm>

#include "base/wait_registry.hpp"
#include "tools/status/job_status.hpp"

namespace tocsin::tools::status {

std::string as_metrics(const JobStatus& status) {
  std::string text;
  std::string_view current;
  const auto family = [&](std::string_view name, std::string_view help) {
    current = name;
    text += fmt::format("# HELP tocsin_{0} {1}\n# TYPE tocsin_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  };
  // Prometheus itself uses the label `job`.
  const auto sample = [&](auto value, std::string_view labels = {}) {
    text += fmt::format("tocsin_{}{{job_id=\"{}\"{}}} {}\n", current, status.job, labels, value);
  };
  const auto single = [&](std::string_view name, std::string_view help, auto value) {
    family(name, help);
    sample(value);
  };

  single("status_timestamp_seconds", "When the nodes were asked.", status.time_ns / 1'000'000'000);
  single("running_seconds", "How long the job has run.", status.seconds_running);
  family("nodes", "Nodes in each state.");
  for (std::size_t health = 0; health < health_names.size(); ++health) {
    sample(status.count(static_cast<Health>(health)),
           fmt::format(",state=\"{}\"", health_names[health]));
  }
  single("live_processes", "Ranks and replacements that are alive.", status.live_processes);
  single("dead_ranks", "World ranks that have died, replaced or not.", status.dead.size());
  single("waiting_ranks", "Ranks that have been in one MPI call for long.",
         status.wait_for ? status.wait_for->waiting.size() : 0);
  family("waits", "Long waits of the runtime, on the nodes that answered.");
  for (const std::string_view kind : wait_kind_names) {
    sample(
        std::ranges::count(status.waits, kind, [](const NodeWait& each) { return each.wait.kind; }),
        fmt::format(",for=\"{}\"", kind));
  }
  single("longest_wait_seconds", "How long the oldest of those has lasted.",
         status.waits.empty() ? 0 : status.waits.front().wait.seconds);
  single("restarts_total", "Restarts or rollbacks of the whole job.", status.restarts);
  if (status.time_lost) {
    single("lost_seconds_total", "Time lost to rollbacks.",
           static_cast<std::int64_t>(status.seconds_lost_to_rollbacks()));
    single("checkpoint_seconds_total", "Time that checkpoints have cost.",
           status.time_lost->checkpoints / 1'000'000);
  }
  single("revokes_total", "Communicators revoked.", status.revokes);
  family("checkpoint_timestamp_seconds", "When the newest checkpoint was confirmed.");
  if (status.in_memory.version) sample(status.in_memory.heard / 1'000'000'000, ",level=\"memory\"");
  if (status.on_disk.version) sample(status.on_disk.heard / 1'000'000'000, ",level=\"disk\"");
  // These fall when a node stops answering, so they cannot be counters.
  single("datagrams_sent", "Control datagrams, by the nodes that answered.", status.datagrams_sent);
  single("datagrams_rejected", "Forged or malformed ones, likewise.", status.datagrams_rejected);
  single("resends", "Control messages that were sent again, likewise.", status.resends);
  return text;
}

}  // namespace tocsin::tools::status
