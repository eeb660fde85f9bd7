// From a rank's death until the survivors are out of their calls, and until they work again.
//
// The kernel kills the victim at a time that all know beforehand, wherever it then is. Under load
// it is also the one that sleeps between steps, so every survivor is inside a call at that time.
#include <csignal>
#include <ctime>
#include <optional>

#include "load.hpp"
#include "session.hpp"

namespace bench {
namespace {

constexpr double computing_before_crash = 0.030;

void die_after(double seconds) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  timer_t timer{};
  const auto nanoseconds = static_cast<long>(seconds * 1e9) + 1;
  const itimerspec when{.it_value = {nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000}};
  require(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 &&
              timer_settime(timer, 0, &when, nullptr) == 0,
          "a timer can be set");
}

[[noreturn]] void be_victim(Session& session, std::optional<Load>& load, double crash) {
  const double left = crash - session.clock.now();
  if (left <= 0) throw Interrupted{};  // Too late: call this one off.
  die_after(left);
  for (double due = local_time();;) {
    due += session.options.period;
    nap(due - local_time());
    if (load) load->step(false);
  }
}

[[noreturn]] void be_survivor(Session& session, std::optional<Load>& load) {
  while (load) load->step(false);
  sum_of_names(session.crew, session.crew.comm());
  require(false, "an allreduce fails if a member never joins it");
  throw Interrupted{};
}

// Returns when this rank got its error, unless it was computing.
double meet_crash(Session& session, int victim, double crash) {
  const Options& options = session.options;
  const Crew& crew = session.crew;
  const bool computes = options.computing > 0 && crew.rank() % 4 != 0;
  std::optional<Load> load;
  if (options.load != "none") load.emplace(crew, options);
  try {
    // The victim must outlive the planning at every rank. A first step also opens the links.
    if (load) {
      load->step(false);
    } else {
      check(MPI_Barrier(crew.comm()));
    }
    if (crew.rank() == victim) be_victim(session, load, crash);
    if (computes) {
      session.clock.nap_until(crash - computing_before_crash);
      while (session.clock.now() < crash + options.computing) continue;
    }
    be_survivor(session, load);
  } catch (const Interrupted&) {
    const double out = local_time();
    MPIX_Comm_revoke(crew.comm());
    return computes ? never : out;
  }
}

}  // namespace

void run_crash(Session& session) {
  const Options& options = session.options;
  Crew& crew = session.crew;
  require(options.samples <= crew.size() - 2, "there are more ranks than crashes");
  while (session.report.count() < options.samples) {
    const int size_before = crew.size();
    const int victim = 1 + session.draw(size_before - 1);
    const std::size_t ballast_bytes = static_cast<std::size_t>(options.victim_mebibytes) << 20;
    const std::vector<char> ballast(crew.rank() == victim ? ballast_bytes : 0, 1);
    asm volatile("" : : "r"(ballast.data()) : "memory");  // Or the compiler would drop it.
    const double phase = options.load == "none" ? 0 : session.draw(1000) * options.period / 1000;
    const double crash = session.plan() + phase;

    const double out = meet_crash(session, victim, crash);
    crew.shrink();
    const double shrunk = local_time();
    const double sum = sum_of_names(crew, crew.comm());
    const double working = local_time();
    nap(options.settle);

    crew.take_stock();
    require(sum == crew.checksum(), "the first allreduce has every survivor's share");
    if (crew.size() == size_before) {
      session.lead *= 1.5;
      continue;
    }
    require(crew.size() == size_before - 1, "only the victim is lost");
    const std::vector<Spread> times = session.spreads({out, shrunk, working});
    session.report.add({{"first_out", milliseconds(crash, times[0].first)},
                        {"last_out", milliseconds(crash, times[0].last)},
                        {"shrunk", milliseconds(crash, times[1].last)},
                        {"allreduce", milliseconds(crash, times[2].last)}});
  }
}

}  // namespace bench
