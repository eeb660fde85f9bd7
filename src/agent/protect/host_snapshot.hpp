#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "agent/job/attempt.hpp"
#include "agent/protect/checkpoint_channels.hpp"
#include "agent/protect/file_rollback.hpp"
#include "agent/protect/image_store.hpp"
#include "agent/protect/obstacle.hpp"
#include "agent/protect/region_layout.hpp"
#include "base/lifetime.hpp"

namespace tocsin::agent {

// This host's part in one checkpoint: a buffer for each process, and the image that it writes
// there. The steps come in the order below. Each calls its handler once, perhaps before it returns.
class HostSnapshot {
 public:
  using Handler = std::function<void(const std::optional<Obstacle>&)>;

  HostSnapshot(const AgentContext& context, Attempt& attempt, ImageStore& store,
               FileRollback& files, const CheckpointChannels& channels);
  HostSnapshot(const HostSnapshot&) = delete;

  // Fresh memory is slow, so the buffers are made ready while the program still runs.
  void reserve(Handler done);
  // Parks the processes, and when all are parked, has them write their images and cuts the files.
  // A process waits up to `patience` for an obstacle to pass.
  void save(std::uint64_t stamp, Duration patience, Handler done);
  void resume();
  // Once every host has saved: hands the images to the store.
  void publish(const store::Version& version, Handler done);

  void on_report(ProcessId process, const board::CheckpointMessage& report);
  [[nodiscard]] board::RegionsPlaced place(ProcessId process, const board::PlaceRegions& request);

  // Whether a process has yet to answer an order, which it may do long after the others resumed.
  [[nodiscard]] bool awaits_reports() const;
  [[nodiscard]] std::uint64_t bytes() const;

 private:
  enum class Stage : std::uint8_t { running, parking, parked, saving, saved };
  struct Part {
    std::uint32_t rank = 0;
    Stage stage = Stage::running;
    ImageStore::Buffer buffer;
    std::uint64_t size = 0;
  };

  void on_all_parked();
  void on_parking_timeout();
  void count_down(const std::optional<Obstacle>& obstacle = {});
  [[nodiscard]] bool all_at(Stage stage) const;

  const AgentContext& context_;
  Attempt& attempt_;
  ImageStore& store_;
  FileRollback& files_;
  const CheckpointChannels& channels_;
  std::map<ProcessId, Part> parts_;
  std::map<NodeId, RegionLayout> layouts_;  // By logical node.
  std::uint64_t stamp_ = 0;
  bool has_resumed_ = false;

  Handler done_;                // Of the step that is under way.
  std::size_t unfinished_ = 0;  // How many things that step still waits for.
  Timer parking_timeout_;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
