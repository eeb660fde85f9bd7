// A notice belongs to one boot of a host, which is not brought into the run again until it has
// restarted. The launcher keeps the notices that it has heard of (host_table.hpp). But the signal
// that gives notice often closes the login too, so the host keeps a record until the launcher has.
#pragma once

#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tocsin::launch {

class Boot {
 public:
  // `run` is the id of the launcher's first job. Call it once the environment is the job's.
  Boot(const std::string& host_name, JobId run);

  // It is the same for every login until the host restarts, and for no other host.
  [[nodiscard]] const std::string& id() const { return id_; }
  // Removes the record, unless it tells of a notice that is not among the `known` boots.
  [[nodiscard]] bool has_notice(const std::vector<std::string>& known) const;
  void record_notice() const;
  void remove_record() const;

 private:
  std::string id_;
  std::string record_;  // The path of a symbolic link, whose text is the id.
};

}  // namespace tocsin::launch
