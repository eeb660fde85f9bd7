#pragma once

#include <map>
#include <set>

#include "base/checksum.hpp"
#include "base/time.hpp"
#include "snapshot/files/journal/journals.hpp"
#include "snapshot/image/local_file_sample.hpp"

namespace tocsin::snapshot::files {

// The checksums of the inputs that this node's processes have open on the host's own disks, by
// which another host tells a copy from a namesake. Each file is read once for all of them. The job
// is paused meanwhile, so a huge one takes several checkpoints.
//
// An output needs none: no rank leaves a host that has one on its own disk (outputs.hpp).
class InputDigests {
 public:
  explicit InputDigests(const Journals& journals) : journals_(journals) {}

  void on_changed_by_job(const std::string& path) { changed_now_.insert(path); }
  // Call it at each checkpoint, before `of`.
  void start_version(std::uint64_t version);
  // Frees the space of removed files that only earlier versions had open.
  void forget_before(std::uint64_t version);
  // `link` is a descriptor's path in /proc.
  [[nodiscard]] image::InputDigest of(const std::string& link);
  // A descriptor of an input that had not been read to its end at the last checkpoint, or -1.
  [[nodiscard]] int handle_of(FileId id) const;

 private:
  struct File {
    Stamp stamp;
    std::int64_t changed_ns = 0;
    std::uint64_t covered = 0;
    RunningChecksum sum;
    bool is_output = false;
    bool is_open = true;        // In this checkpoint.
    std::uint64_t version = 0;  // The last that had it open.
    Descriptor handle;          // It keeps the file, if a new edition takes its name.
  };

  void read_on(const std::string& link, File& file);
  void hold(const std::string& link, File& file);

  const Journals& journals_;
  std::set<std::string> changed_now_;
  std::set<std::string> changed_before_;  // In the version that this checkpoint ends.
  std::map<FileId, File> files_;
  std::uint64_t version_ = 0;
  Duration time_left_{};
};

}  // namespace tocsin::snapshot::files
