#pragma once

#include <functional>
#include <map>

#include "agent/job/rollback.hpp"
#include "agent/protect/carried_shards.hpp"
#include "agent/protect/roster.hpp"
#include "agent/protect/services.hpp"

namespace tocsin::agent {

// This host's part in restoring one checkpoint's processes. Each step calls its handler once.
class HostRestore {
 public:
  using Handler = std::function<void(PhaseResult)>;

  // `on_unavailable` is called in place of a step's handler, if the store cannot give an image.
  // `run` is this job's first stamp (stamps.hpp).
  HostRestore(const ProtectServices& services, store::Version version, std::uint64_t run,
              std::function<void(const std::string& reason)> on_unavailable)
      : services_(services),
        version_(version),
        run_(run),
        on_unavailable_(std::move(on_unavailable)) {}

  // Starts a restorer for each process, waits until all are held, and fetches their images
  // meanwhile. Each then checks and loads its image, which goes on while the files are undone.
  void prepare(Handler done);
  // Has each look for what would keep it from being restored after the undo.
  void inspect(Handler done);
  // Turns them into the saved processes, which stay parked.
  void restore(Handler done);
  void resume();

  void on_held();
  void on_report(ProcessId process, const board::CheckpointMessage& report, Descriptor file);

 private:
  struct Part {
    std::uint32_t shard_number = 0;
    std::optional<std::uint32_t> still_number;
    ImageStore::Shard image;
    ImageStore::Shard still;
    ImageTally tally;
    bool was_damaged = false;
  };

  void start(const Roster& roster);
  void fetch_notes_of(const Roster& roster);
  // With its still segment.
  void fetch_image(ProcessId process, std::function<void()> next);
  void fetch_shard(Part& part, std::uint32_t number, ImageStore::Shard& shard,
                   std::function<void()> next);
  // Returns false if too many descriptors are in flight.
  bool send_with_files(ProcessId process, board::CheckpointMessage order);
  // Whether an earlier job has written the version.
  [[nodiscard]] bool is_resuming() const;
  [[nodiscard]] std::string advice_to_rewind() const;
  void start_verifying(Handler done);
  void send_images(board::CheckpointMessage::Kind order, Handler done);
  void send_image(ProcessId process);
  void share_file(ProcessId process, const std::string& key, Descriptor offered);
  [[nodiscard]] std::size_t machine_of(NodeId host) const;
  [[nodiscard]] std::size_t first_machine_of(NodeId node) const;  // Of a logical node.
  void resend_images();
  void on_started(ProcessId id, pid_t pid);
  void rewind_input(std::uint64_t position);
  void send_to_all(board::CheckpointMessage::Kind order) const;
  void count_down();
  [[nodiscard]] Handler end_step();
  void fail(PhaseResult result);
  void give_up_version(const std::string& reason);
  [[nodiscard]] const protocol::Placement& placement() const {
    return services_.attempt.placement();
  }

  ProtectServices services_;
  CarriedShards carried_{services_};
  store::Version version_;
  std::uint64_t run_;
  std::uint64_t stored_ns_ =
      0;  // From an earlier job's checkpoint until this job. All hosts agree.
  std::function<void(const std::string&)> on_unavailable_;
  std::map<ProcessId, Part> parts_;
  std::map<NodeId, Descriptor> regions_;  // A file for the shared regions of each logical node.
  std::vector<ProcessId> unsent_;  // Their images wait for room among the descriptors in flight.
  Timer resend_timer_{services_.context.loop, [this] { resend_images(); }};
  WaitRegistry::Registration resend_wait_;

  board::CheckpointMessage::Kind order_{};  // That goes with the images.
  Handler done_;                            // Of the step that is under way.
  std::size_t unfinished_ = 0;              // How many things that step still waits for.
  WaitRegistry::Registration step_wait_;    // For the work that the restorers do by themselves.
  bool may_lack_files_ = false;  // Some ranks have come from a host with other local disks.
  std::size_t shared_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
