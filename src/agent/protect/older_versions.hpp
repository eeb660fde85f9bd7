#pragma once

#include "agent/protect/file_rollback.hpp"
#include "agent/protect/image_store.hpp"

namespace tocsin::agent {

// This host's part in keeping checkpoints that are older than the newest
// (protocol/checkpoints/aged_versions.hpp). It decides how far back the undo records reach.
class OlderVersions {
 public:
  OlderVersions(const AgentContext& context, ImageStore& store, FileRollback& files)
      : context_(context), store_(store), files_(files) {}

  // Whether a generation from the version `stamp` would give up all checkpoints.
  [[nodiscard]] bool is_beginning_again(store::Stamp stamp) const {
    return stamp == 0 && current_ != 0;
  }
  // A generation begins from the version `stamp`.
  void on_generation(store::Stamp stamp);
  void on_confirmed(store::Stamp stamp, bool is_only_copy);
  // Frees, for the rest of the job, all that is kept only for its age.
  void on_out_of_room();
  // For a job without a folder whose checkpoint is lost. Whether it is to go back to its start.
  [[nodiscard]] bool may_start_again();

 private:
  void forget_records();
  void give_up_start();

  const AgentContext& context_;
  ImageStore& store_;
  FileRollback& files_;
  store::Stamp current_ = 0;  // To which an ordinary rollback would go.
  store::Stamp previous_ = 0;
  store::Stamp aged_floor_ = 0;  // As this host has raised it.
  // A job's only copy does not outlive every kill (journal/limits.md). So without a folder, such a
  // job keeps the records from its start for as long as they are cheap.
  bool keeps_start_ = !has_checkpoint_folder(context_.settings);
  int starts_left_ = 3;  // The same kills may strike each time.
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
