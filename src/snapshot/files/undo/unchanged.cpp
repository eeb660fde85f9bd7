#include "snapshot/files/undo/unchanged.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "snapshot/files/undo/history.hpp"

namespace tocsin::snapshot::files {

void require_no_change(const Journal& journal, std::uint64_t older, std::uint64_t newer) {
  if (journal.has_forgotten(older))
    throw Error(fmt::format("{} no longer has the records of that checkpoint", journal.folder()));
  std::vector<std::string> logs = list_logs(journal, older);
  const std::vector<std::string> later = journal.versions(newer);
  std::erase_if(logs, [&](const auto& log) { return std::ranges::count(later, parent_of(log)); });
  const History history = read_logs(journal, logs);
  if (history.steps.empty()) return;
  std::set<std::string> paths;
  for (const History::Step& step : history.steps) add_changed_paths(step, paths);
  throw Error(fmt::format("that would undo its changes to {}, and might cure nothing",
                          paths.empty() ? "its files" : journal.name_of(*paths.rbegin())));
}

}  // namespace tocsin::snapshot::files
