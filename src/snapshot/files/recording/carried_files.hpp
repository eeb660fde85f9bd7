// What a logical node has made on a disk that only its host has, such as a scratch file in $TMPDIR,
// is *carried*: each checkpoint lists it, and holds its contents in a shard for that node. This
// decides what is carried, and reconciler.hpp makes it again. See journal/carried-files.md.
#pragma once

#include <set>
#include <span>

#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/residents.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class CarriedFiles {
 public:
  CarriedFiles(const Journals& journals, const Residents& residents, const Exemptions& exemptions)
      : journals_(journals), residents_(residents), exemptions_(exemptions) {}

  void on_new_plan(const Quiesce& plan);
  void restore(std::span<const NodeRecord> records);

  // At a cut, lists the owned entries in their nodes' records. If one regular file cannot be
  // carried, none is. Returns the shards that are needed, for `fill_shard`.
  std::vector<CarriedSize> pack(std::span<NodeRecord> records);
  // Takes the regular files out of the records again.
  void cancel(std::span<NodeRecord> records);

  // The regular files that the last cut, or the version that has been restored since, carries.
  [[nodiscard]] const std::set<std::string>& held() const { return held_; }
  // Whether `path` has something that would be lost with its disk.
  [[nodiscard]] bool leaves_behind(const std::string& path) const;

 private:
  enum class Sharing : std::uint8_t {
    by_any,   // All hosts may have that disk.
    by_some,  // It is a host's own, but several nodes use it, or began on one.
    by_none,
  };

  [[nodiscard]] Sharing find_sharing(const std::string& path, const NodeRecord& record) const;
  // False if a regular file on a disk that no other node uses cannot be carried.
  [[nodiscard]] bool list_entries(NodeRecord& record);

  const Journals& journals_;
  const Residents& residents_;
  const Exemptions& exemptions_;
  Quiesce plan_;
  // By node and device, and by whether the path may be cleaned.
  std::map<std::tuple<NodeId, std::uint64_t, bool>, Sharing> sharing_;
  std::set<std::string> held_;
};

}  // namespace tocsin::snapshot::files
