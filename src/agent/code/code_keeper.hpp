#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "agent/context.hpp"
#include "board/code_file.hpp"
#include "store/disk/disk_thread.hpp"

namespace tocsin::agent {

// Copies the code that a checkpoint's processes have mapped into the checkpoint folder, while they
// run on (snapshot/image/kept_code.hpp). Of the nodes that share a folder, the first to make a
// file's draft copies that file. A job that stops waits for the copies, and any other does not.
class CodeKeeper {
 public:
  explicit CodeKeeper(const AgentContext& context);

  [[nodiscard]] bool is_on() const { return copier_ != nullptr; }
  // Some rank of the job has loaded this, and may come to this host, whose folder may be its own.
  void on_loaded(const board::CodeFile& file);
  // Takes the images of one checkpoint, and calls `on_read` on the loop once it has closed them.
  void keep_code_of(std::vector<Descriptor> shards, std::function<void()> on_read);

 private:
  class Copier;

  const AgentContext& context_;
  std::map<std::string, std::uint64_t> loaded_;  // Checksums, by path.
  std::shared_ptr<Copier> copier_;               // Used only on `copying_`.
  // Two threads, so that a long copy does not hold up the next checkpoint.
  std::optional<store::DiskThread> copying_;
  std::optional<store::DiskThread> reading_;
  store::DiskThread::TaskId last_copy_ = 0;
};

// Whether a checkpoint folder is to keep copies of Tocsin and of the job's code. They take 30 MB or
// more (journal/upgrades.md, journal/kept-code.md), so turn them off for thousands of small runs.
// Such a run can be resumed only while all its software stays in place.
[[nodiscard]] bool are_copies_wanted();
// NAME=VALUE, by which a restorer finds the copies.
[[nodiscard]] std::string kept_code_variable(const AgentSettings& settings);

}  // namespace tocsin::agent
