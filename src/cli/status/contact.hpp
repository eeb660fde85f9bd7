// Finding a job, and hearing from all of its nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "cli/status/canvass.hpp"

namespace tocsin::cli::status {

// What came of asking every node once.
struct Survey {
  Directory directory;
  Snapshot first;                   // That of the node which gave the directory.
  std::vector<Response> responses;  // By node. Those that `first` knows as evicted were not asked.
};

class Contact {
 public:
  // Throws Error unless one of `doors` answers.
  Contact(Bytes key, const std::vector<agent::Address>& doors, Duration timeout);

  [[nodiscard]] Survey survey() const;
  // Call this before each further survey. Returns the most telling of the nodes' responses.
  [[nodiscard]] Reach renew() { return ask_for_directory(addresses_of(nodes_not_evicted())); }

  [[nodiscard]] bool listens_on(std::uint16_t port) const;
  [[nodiscard]] std::string job_id() const;
  // One line that tells this job from others.
  [[nodiscard]] std::string summary() const;

 private:
  [[nodiscard]] Reach ask_for_directory(const std::vector<agent::Address>& doors);
  [[nodiscard]] std::vector<std::size_t> nodes_not_evicted() const;
  [[nodiscard]] std::vector<agent::Address> addresses_of(
      const std::vector<std::size_t>& nodes) const;

  Bytes key_;
  Duration timeout_;
  std::optional<Reply> first_;
  std::vector<agent::Address> addresses_;  // By node.
};

// Each part that is given narrows the search.
struct Wanted {
  std::string id;  // Its beginning.
  std::optional<std::uint16_t> port;
  std::optional<Bytes> key;
};

struct NoJobHere : Error {
  using Error::Error;
};

// This user's job on this machine: the only one, or the only one that was started in this folder.
// Throws Error if there are several.
[[nodiscard]] Contact find_job_here(const Wanted& wanted, Duration timeout);

[[nodiscard]] std::string in_hex(JobId job);

}  // namespace tocsin::cli::status
