// Counts where a protected run's time goes, through all the jobs that it takes.
//
// Every node sees the same checkpoints and rollbacks, and counts them by itself. A tracer or a slow
// host delays one node, and the others then wait for it. Delays that fall together cost the longest
// of them, and those that follow each other add up. So each node keeps the total as a Lamport
// clock: once a second it adds its own delay, and takes the largest total that a neighbour has
// told.
//
// With --checkpoint-dir, the nodes take turns to write the totals to their folders, and a resume
// takes the newest that any host has. See journal/accounts.md.
#pragma once

#include <optional>
#include <vector>

#include "agent/context.hpp"
#include "agent/status/time_lost.hpp"
#include "snapshot/files/messages.hpp"
#include "store/disk/disk_thread.hpp"

namespace tocsin::agent {

class Accounts {
 public:
  explicit Accounts(const AgentContext& context) : context_(context) {}

  // Orders what `encode` has returned in any of a run's jobs. Damaged bytes come first, and a
  // node that was evicted comes before those that rolled back without it, however late it woke.
  [[nodiscard]] static std::tuple<std::uint64_t, Generation, std::int64_t> place_of(
      ByteView stored);
  [[nodiscard]] Bytes encode() const;
  // Takes over the totals of the run's earlier jobs, or those of the job that this node has joined.
  void carry_on(ByteView stored, bool is_resume);

  void on_checkpoint(std::uint64_t stamp, Instant taken, Duration cost);
  void on_stopped() { stopped_at_ = stopped_at_.value_or(Clock::now()); }
  void on_plan(Generation generation) {
    record_.totals.rollbacks += generation - std::exchange(record_.generation, generation);
  }
  // The ranks run, from that checkpoint. Unless `repeats_work`, they had been parked ever since.
  void on_running(std::uint64_t run, std::uint64_t stamp, bool repeats_work);

  void on_watched(const snapshot::files::Watched& watched);
  // For that share of the last `period`, the others have waited for this host.
  void on_slowness(double share, Duration period);
  void on_heard(const status::TimeLost& theirs) { heard_.merge(theirs); }

  [[nodiscard]] status::TimeLost totals() const;
  // The job is over, at least for this node. One node `tells` the user.
  void close(bool tells);

 private:
  // How much useful time a checkpoint holds.
  struct Mark {
    std::uint64_t stamp = 0;
    std::int64_t useful = 0;
    static auto fields(auto& self) { return std::tie(self.stamp, self.useful); }
  };
  struct Record {
    std::uint64_t run = 0;  // Of the job that has written it (stamps.hpp).
    Generation generation = 0;
    status::TimeLost totals;
    std::vector<Mark> marks;  // Of the newest checkpoints, oldest first.
    static auto fields(auto& self) {
      return std::tie(self.run, self.generation, self.totals, self.marks);
    }
  };

  [[nodiscard]] static Record decode(ByteView stored);
  void tick();
  void save();

  const AgentContext& context_;
  Record record_;
  Instant began_ = context_.started;  // As if the run had had no gaps.
  std::optional<Instant> stopped_at_;
  bool has_run_ = false;  // In this job. One that is refused leaves the folder as it was.

  Timer timer_{context_.loop, [this] { tick(); }};
  status::TimeLost heard_;
  std::int64_t told_ = 0;  // The sum of the delays, when the neighbours were last told.
  Duration watched_{};     // Since the last `on_slowness`.
  double slow_share_ = 0;

  std::int64_t turn_ = 0;
  std::optional<store::DiskThread> writer_;
  store::DiskThread::TaskId write_ = 0;
};

}  // namespace tocsin::agent
