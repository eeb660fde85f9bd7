// A node's part in keeping the temporary files of a --step (launch/steps/left_files.hpp). These
// functions throw Error.
#pragma once

#include "snapshot/files/recording/owned_paths.hpp"

namespace tocsin::snapshot::files {

// By logical node, what a scheduler may clean away before a script's later steps have used it.
using TemporaryFiles = std::map<NodeId, std::set<std::string>>;

[[nodiscard]] TemporaryFiles list_temporary_files(const OwnedPaths& owned,
                                                  const Residents& residents,
                                                  const Exemptions& exemptions);
// It does nothing unless the job is a step.
void archive_for_step(const std::string& checkpoint_folder, const TemporaryFiles& files);

// The paths of the temporary files that the steps before this one have copies of.
[[nodiscard]] std::set<std::string> list_earlier_files(const std::string& checkpoint_folder);

// The skip of an earlier step may have put back its own version of a file that the checkpoint
// carries, or that the job had removed by then. This removes that, so that the restore finds the
// place as it was cleaned.
void make_way_for_carried_files(const std::string& checkpoint_folder,
                                std::span<const NodeRecord> records);

}  // namespace tocsin::snapshot::files
