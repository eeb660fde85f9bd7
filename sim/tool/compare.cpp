#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "sim/rivals/contender.hpp"
#include "sim/tool/cluster_options.hpp"
#include "sim/tool/commands.hpp"
#include "sim/tool/parallel.hpp"

namespace tocsin::sim {
namespace {

using enum Machine::State;

constexpr Duration observation = 90s;

struct Sides {
  Nodes struck;
  Nodes rest;
};

struct Trial {
  std::string name;
  double share = 0;  // Of the nodes that are struck, but at least one.
  bool struck_must_go = false;
  std::function<void(Contender&, const Sides&)> strike;
};

void set_states(Contender& job, const Nodes& nodes, Machine::State state) {
  for (const NodeId node : nodes) job.set_state(node, state);
}

void pause_thrice(Contender& job, const Sides& sides) {
  for (int round = 0; round < 3; ++round) {
    set_states(job, sides.struck, paused);
    job.run_for(3s);
    set_states(job, sides.struck, running);
    job.run_for(1s);
  }
}

void cut_thrice(Contender& job, const Sides& sides) {
  for (int round = 0; round < 3; ++round) {
    job.network().cut_off(sides.struck);
    job.run_for(3s);
    job.network().mend_all();
    job.run_for(1s);
  }
}

void black_out(Contender& job, const Sides&) {
  job.network().set_conditions({.loss = 1});
  job.run_for(20s);
  job.network().set_conditions({});
}

std::vector<Trial> trials() {
  const auto power_off = [](Contender& job, const Sides& sides) {
    set_states(job, sides.struck, powered_off);
  };
  return {
      {"nothing", 0, false, [](Contender&, const Sides&) {}},
      {"one silent", 0, true, power_off},
      {"a tenth silent", 0.1, true, power_off},
      {"one crashed", 0, true,
       [](Contender& job, const Sides& sides) { set_states(job, sides.struck, crashed); }},
      {"one paused", 0, false, pause_thrice},
      {"half paused", 0.5, false, pause_thrice},
      {"half cut", 0.5, false, cut_thrice},
      {"loss and jitter", 0, false,
       [](Contender& job, const Sides&) {
         job.network().set_conditions({.jitter = 200ms, .loss = 0.1});
       }},
      {"one deaf", 0, true,
       [](Contender& job, const Sides& sides) {
         job.network().cut_one_way(sides.rest, sides.struck);
       }},
      {"one lossy", 0, true,
       [](Contender& job, const Sides& sides) { job.network().cut_off(sides.struck, 0.8); }},
      {"60/40 split", 0.4, true,
       [](Contender& job, const Sides& sides) { job.network().cut_off(sides.struck); }},
      {"20 s outage", 0, false, black_out},
  };
}

struct Design {
  std::string name;
  Rival::Factory rival;  // Empty for ours.
};

struct Score {
  double seconds = 0;  // Infinite if some survivor never learnt of some victim.
  std::size_t healthy_declared = 0;
  double datagrams = 0;  // Per node and second.
};

Sides draw_sides(const Options& options, double share) {
  Random random(~options.seed);
  std::set<NodeId> struck;
  do {
    struck.insert(node_at(random.between(1, options.nodes - 1)));
  } while (static_cast<double>(struck.size() + 1) <= share * static_cast<double>(options.nodes));
  Sides sides;
  for (std::size_t index = 0; index < options.nodes; ++index) {
    (struck.contains(node_at(index)) ? sides.struck : sides.rest).push_back(node_at(index));
  }
  return sides;
}

Score run(const Options& options, const Design& design, const Trial& trial) {
  const Sides sides = draw_sides(options, trial.share);
  const auto is_victim = [&](NodeId node) {
    return trial.struck_must_go && std::ranges::binary_search(sides.struck, node);
  };
  std::unique_ptr<Contender> job;
  std::set<NodeId> wronged;
  std::size_t verdicts_missing = trial.struck_must_go ? sides.struck.size() * sides.rest.size() : 0;
  Instant last_verdict;
  const auto on_declared = [&](NodeId by, NodeId dead) {
    if (!is_victim(dead)) {
      wronged.insert(dead);
    } else if (!is_victim(by)) {
      --verdicts_missing;
      last_verdict = job->scheduler().now();
    }
  };
  job = design.rival ? start_rival(options, design.rival, on_declared)
                     : start_tocsin(options, on_declared);
  job->run_for(5s + Random(options.seed).up_to(1s));

  double datagrams = 0;
  job->network().intercept([&](NodeId, const protocol::Datagram&) {
    ++datagrams;
    return false;
  });
  const Instant start = job->scheduler().now();
  trial.strike(*job, sides);
  job->run_for(start + observation - job->scheduler().now());
  return {.seconds =
              verdicts_missing > 0 ? INFINITY : Milliseconds(last_verdict - start).count() / 1000,
          .healthy_declared = wronged.size(),
          .datagrams = datagrams / static_cast<double>(options.nodes * (observation / 1s))};
}

struct Comparison {
  Options options{.nodes = 512};
  std::uint64_t runs = 5;
  unsigned jobs = std::thread::hardware_concurrency();
};

void compare(const Comparison& comparison) {
  const std::vector<Design> designs{{"ring", ring(3800ms)},
                                    {"swim", swim_with_lifeguard(std::nullopt)},
                                    {"swim, 3 s", swim_with_lifeguard(3s)},
                                    {"tocsin", nullptr}};
  for (const Trial& trial : trials()) {
    for (const Design& design : designs) {
      std::vector<Score> scores(comparison.runs);
      for_each_in_parallel(comparison.runs, comparison.jobs, [&](std::uint64_t index) {
        Options options = comparison.options;
        options.seed += index;
        scores[index] = run(options, design, trial);
      });
      const auto at = [&](auto Score::*field, std::size_t place) {
        std::ranges::sort(scores, {}, field);
        return scores[place].*field;
      };
      const std::size_t median = scores.size() / 2;
      const std::size_t worst = scores.size() - 1;
      fmt::print("{:<16}{:<10} {:5.1f} datagrams/s, at most {:3} healthy declared dead", trial.name,
                 design.name, at(&Score::datagrams, median), at(&Score::healthy_declared, worst));
      if (trial.struck_must_go)
        fmt::print(", seconds: median {:.2f}, worst {:.2f}", at(&Score::seconds, median),
                   at(&Score::seconds, worst));
      fmt::print("\n");
    }
  }
}

}  // namespace

void add_compare_command(CLI::App& app) {
  const auto comparison = std::make_shared<Comparison>();
  CLI::App& command = *app.add_subcommand("compare", "Run three detectors on the same faults");
  add_cluster_options(command, comparison->options);
  command.add_option("--runs", comparison->runs, "Each has the next seed")
      ->check(CLI::PositiveNumber);
  command.add_option("--jobs", comparison->jobs, "How many threads")->check(CLI::PositiveNumber);
  command.callback([comparison] { compare(*comparison); });
}

}  // namespace tocsin::sim
