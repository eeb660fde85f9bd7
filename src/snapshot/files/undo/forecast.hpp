#pragma once

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

// Which paths an undo that is still to come may change. When in doubt, any.
class Forecast {
 public:
  // `later` lists the journals that the job has begun to use since `saver` saved that version.
  Forecast(Journals& journals, JobId saver, std::uint64_t version, std::vector<ListEntry> later)
      : journals_(journals), saver_(saver), version_(version), later_(std::move(later)) {}

  // The journals are read only at the first call, which most jobs never make.
  [[nodiscard]] bool may_change(const std::string& path);

 private:
  Journals& journals_;
  JobId saver_;
  std::uint64_t version_;
  std::vector<ListEntry> later_;
  std::optional<std::vector<History>> histories_;
};

}  // namespace tocsin::snapshot::files
