#include "snapshot/files/recording/absences.hpp"

namespace tocsin::snapshot::files {

void Absences::on_missing(const Lookup& lookup, NodeId node, pid_t rank) {
  Entry& entry = entries_[{lookup.path, node}];
  entry.spans_versions |= entry.is_from_earlier_version;
  if (entry.spans_versions || entry.is_repeated) return;
  entry.is_repeated = !entry.callers.emplace(rank, lookup.call).second;
}

void Absences::forget(const std::string& path) {
  auto entry = entries_.lower_bound({path, NodeId{}});
  while (entry != entries_.end() && entry->first.first == path) entry = entries_.erase(entry);
}

void Absences::cut() {
  at_cut_.clear();
  for (auto& [key, entry] : entries_) {
    at_cut_[key.second].push_back({key.first, entry.spans_versions || entry.is_repeated});
    entry = {.is_from_earlier_version = true, .spans_versions = entry.spans_versions};
  }
}

void Absences::save(NodeRecord& record) const {
  if (const auto found = at_cut_.find(record.node); found != at_cut_.end())
    record.absences = found->second;
}

void Absences::restore(std::span<const NodeRecord> records) {
  entries_.clear();
  for (const NodeRecord& record : records) {
    for (const Absence& absence : record.absences) {
      entries_[{absence.path, record.node}] = {.is_from_earlier_version = true,
                                               .spans_versions = absence.is_polled};
    }
  }
}

}  // namespace tocsin::snapshot::files
