#pragma once

#include <functional>
#include <map>

#include "agent/protect/carried_shards.hpp"
#include "agent/protect/image_buffers.hpp"
#include "agent/protect/node_notes.hpp"
#include "agent/protect/obstacle.hpp"
#include "agent/protect/region_layout.hpp"
#include "agent/protect/roster.hpp"
#include "agent/protect/services.hpp"

namespace tocsin::agent {

// This host's part in one checkpoint: a buffer for each process, and the image that it writes
// there. The steps come in the order below. Each calls its handler once, perhaps before it returns.
class HostSnapshot {
 public:
  using Handler = std::function<void(const std::optional<Obstacle>&)>;

  // `label` is the number of the checkpoint.
  HostSnapshot(const ProtectServices& services, std::uint32_t label);
  HostSnapshot(const HostSnapshot&) = delete;

  // Fresh memory is slow, so the buffers are made ready while the program still runs.
  void reserve(Handler done);
  // After a refusal: goes on all the same, and plans again once the parked processes have
  // measured themselves.
  void doubt_sizes() { sizes_ = Sizes::to_be_measured; }
  // A process waits up to `patience` for an obstacle to pass.
  void park(Duration patience, Handler done);
  // Once every host has parked: has the processes write their images, and cuts the files. If an
  // image outgrows its room, the host plans again with the true sizes, and all of them save again.
  void save(snapshot::files::Cut cut, Handler done);
  // The processes stay parked, and the job will go on from this checkpoint with nothing repeated.
  void halt() { withhold_unfinished_lines(true); }
  void resume();
  // Once every host has saved: hands the images and the notes on files to the store. Rank 0's host
  // adds the roster.
  void publish(const store::Version& version, const Roster& roster, Handler done);

  // Returns the obstacle that it reports, if any, even if the step has ended at another.
  std::optional<Obstacle> on_report(ProcessId process, const board::CheckpointMessage& report);
  // The answers wait until every process has asked, since the shares depend on all of them.
  void on_place_regions(ProcessId process, const board::PlaceRegions& request);

  // Whether a process has yet to answer an order, which it may do long after the others resumed.
  [[nodiscard]] bool awaits_reports() const;
  // The logical ids of the spawned processes that it covers.
  [[nodiscard]] std::vector<ProcessId> spawned() const;
  // False if a process has been spawned, here or from here, since this object was made.
  [[nodiscard]] bool is_complete() const;
  // Once it has saved: whether the images are still in the processes' own memory. They must then
  // not resume until the store has confirmed the version (store/placement/lent_shards.hpp).
  [[nodiscard]] bool must_stay_parked() const { return must_stay_parked_; }
  // Once it has saved: the sums for all its processes.
  [[nodiscard]] ImageTally tally() const;
  [[nodiscard]] bool has_still_segments() const { return tally().still > 0; }
  [[nodiscard]] HostLoad predicted_load() const;
  // Once it has saved: an unlinked file that keeps the checkpoint from being of use, if any.
  [[nodiscard]] const std::optional<snapshot::files::SharedNamelessFile>& shared_nameless_file()
      const {
    return shared_nameless_file_;
  }

 private:
  enum class Stage : std::uint8_t { running, parking, parked, saving, saved };
  struct Part {
    Stage stage = Stage::running;
    std::optional<ImageBuffers> buffers;
    ImageSizes::Memory memory;
    ImageSizes::Record saved;
    std::optional<board::PlaceRegions> unplaced;  // A request that awaits its answer.
  };

  void follow_plan(const store::Response& response, const Handler& done);
  void measure(const Handler& done);
  void reserve_again_if_grown(Handler done);
  // Returns whether that lowers the prediction.
  [[nodiscard]] bool leave_out_new_workers();
  [[nodiscard]] HostLoad predict(ProcessId id, const Part& part) const;
  [[nodiscard]] std::uint64_t predicted_bytes() const { return predicted_load().stored; }
  void place_regions();
  void write_images(const Handler& done);
  void discard_images(const Handler& done);
  [[nodiscard]] bool will_save_again();
  void borrow(Part& part);
  void on_parking_timeout();
  void flush_output();
  void withhold_unfinished_lines(bool withholds);
  void publish_images(const store::Version& version, const Roster& roster);
  void publish_notes(const store::Version& version, const Roster& roster,
                     const snapshot::files::Answer& answer);
  void publish_bytes(const store::ShardKey& key, Bytes bytes);
  void begin_step(std::size_t unfinished, Handler done);
  void count_down(const std::optional<Obstacle>& obstacle = {});
  void count_down_or_fail(const std::string& error);
  [[nodiscard]] bool all_at(Stage stage) const;
  [[nodiscard]] const protocol::Placement& placement() const {
    return services_.attempt.placement();
  }

  ProtectServices services_;
  std::uint32_t label_;
  CarriedShards carried_{services_};
  std::uint64_t spawn_request_count_ = services_.attempt.spawner().request_count();
  std::map<ProcessId, Part> parts_;
  std::map<NodeId, RegionLayout> layouts_;  // By logical node.
  NodeNotes notes_;                         // What all logical nodes of this host have in common.
  std::optional<snapshot::files::SharedNamelessFile> shared_nameless_file_;
  store::NextVersion planned_for_;
  store::ShardPlan plan_;
  enum class Sizes : std::uint8_t { predicted, to_be_measured, measured } sizes_ = Sizes::predicted;
  bool counts_new_workers_ = true;
  bool is_cramped_ = false;  // Room was refused, perhaps for a still segment that is of little use.
  bool has_placed_regions_ = false;
  bool has_parked_ = false;
  bool has_resumed_ = false;
  bool must_stay_parked_ = false;
  std::uint64_t stamp_ = 0;
  std::uint64_t input_position_ = 0;  // Of rank 0.
  int save_count_ = 0;
  bool must_save_again_ = false;
  WaitRegistry::Registration output_wait_;  // Held until the flush is answered.
  std::function<void()> after_flush_;
  Timer flush_again_{services_.context.loop, [this] { flush_output(); }};

  Handler done_;                // Of the step that is under way.
  std::size_t unfinished_ = 0;  // How many things that step still waits for.
  Timer parking_timeout_;
  std::function<void()> plan_again_;
  Timer plan_timer_{services_.context.loop, [this] { std::exchange(plan_again_, nullptr)(); }};
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
