// Ranks of different hosts may each keep a file of one name on their host's own disk. If they come
// to share a host, they overwrite each other. Nothing here prevents that, but a rank does not get
// to open its file again and read another's.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/changes.hpp"

namespace tocsin::snapshot::files {

class ScratchFiles {
 public:
  // Gives the name of the host on which the caller began, or nothing if the call does not count.
  using FindOrigin = std::function<std::string()>;

  ScratchFiles(Journals& journals, JobId job) : journals_(journals), job_(job) {}

  // For a call that has yet to run. Throws Error if it must not.
  void before(const change::Change& change, const FindOrigin& find_origin);
  void start_version(std::uint64_t version) { version_ = version; }
  // Forgets the names that have been taken since `version`, which the undo gives back.
  void on_rollback(std::uint64_t version);

 private:
  // Empty if there is no such file.
  using Fingerprint = std::optional<std::pair<std::uint64_t, std::uint64_t>>;

  struct File {
    std::string author;                        // The origin of the last to open it for writing.
    std::map<std::string, Fingerprint> taken;  // As each other origin had left it.
    bool is_locked = false;                    // Then it is meant to be shared.
    std::uint64_t version = 0;                 // The last checkpoint before `author` opened it.
  };

  void before_open(const change::Open& open, const FindOrigin& find_origin);
  void before_removal(const std::string& path, const FindOrigin& find_origin);
  void take(const std::string& path, File& file, const std::string& origin);
  [[nodiscard]] bool is_own_disk(std::uint64_t device) const;
  [[nodiscard]] static Fingerprint fingerprint_of(const std::string& path);

  Journals& journals_;
  JobId job_;
  std::uint64_t version_ = 0;
  std::map<std::string, File> files_;
};

}  // namespace tocsin::snapshot::files
