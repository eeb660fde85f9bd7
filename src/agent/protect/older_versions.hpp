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

  // A generation begins from the version `stamp`.
  void on_generation(store::Stamp stamp);
  void on_confirmed(store::Stamp stamp);
  // Frees, for the rest of the job, all that is kept only for its age.
  void on_out_of_room();

 private:
  void forget_records();

  const AgentContext& context_;
  ImageStore& store_;
  FileRollback& files_;
  store::Stamp current_ = 0;  // To which an ordinary rollback would go.
  store::Stamp previous_ = 0;
  store::Stamp aged_floor_ = 0;  // As this host has raised it.
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
