#pragma once

#include <functional>
#include <map>

#include "agent/job/attempt.hpp"
#include "agent/job/rollback.hpp"
#include "agent/protect/checkpoint_channels.hpp"
#include "agent/protect/image_store.hpp"
#include "base/lifetime.hpp"

namespace tocsin::agent {

// This host's part in restoring one checkpoint's processes. Each step calls its handler once.
//
// The job's command runs again, wrapper and all, since an agent runs nothing else. So the files can
// be undone only once every process is held at its entry, with its wrapper's work behind it.
class HostRestore {
 public:
  using Handler = std::function<void(PhaseResult)>;

  HostRestore(Attempt& attempt, ImageStore& store, const CheckpointChannels& channels,
              store::Version version)
      : attempt_(attempt), store_(store), channels_(channels), version_(version) {}

  // For processes that have just been started: waits until all are held, and fetches their images.
  void prepare(Handler done);
  // Turns them into the saved processes, which stay parked.
  void restore(Handler done);
  void resume();

  void on_held();
  void on_report(ProcessId process, const board::CheckpointMessage& report);

 private:
  struct Part {
    std::uint32_t rank = 0;
    ImageStore::Image image;
  };

  void rewind_input(std::uint64_t position);
  void send_to_all(board::CheckpointMessage::Kind order) const;
  void count_down();
  void fail(PhaseResult result);

  Attempt& attempt_;
  ImageStore& store_;
  const CheckpointChannels& channels_;
  store::Version version_;
  std::map<ProcessId, Part> parts_;

  Handler done_;                // Of the step that is under way.
  std::size_t unfinished_ = 0;  // How many things that step still waits for.
  std::size_t shared_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
