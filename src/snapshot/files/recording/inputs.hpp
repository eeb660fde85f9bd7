#pragma once

#include <map>

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

// The files that this node reads and does not change. After a rollback it reads them again, and
// should say so if they are no longer the same.
class Inputs {
 public:
  explicit Inputs(Journals& journals) : journals_(journals) {}

  void start_version(std::uint64_t version) { version_ = version; }
  void on_opened(const std::string& path);
  void on_changed_by_job(const std::string& path) { by_path_.erase(path); }
  void forget_before(std::uint64_t version);
  // Those used since `version` that somebody else has changed. Each is given once. Throws Error.
  [[nodiscard]] std::vector<std::string> take_changed(std::uint64_t version);

 private:
  struct Input {
    Stamp stamp;
    std::uint64_t version = 0;  // The last in which it was open.
  };

  Journals& journals_;
  std::uint64_t version_ = 0;
  std::map<std::string, Input> by_path_;
};

}  // namespace tocsin::snapshot::files
