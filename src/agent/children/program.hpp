#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "agent/children/async_exec.hpp"
#include "agent/children/inherited_files.hpp"
#include "agent/children/refused_writes.hpp"
#include "agent/code/code_keeper.hpp"
#include "agent/code/code_registry.hpp"
#include "agent/code/pinned_files.hpp"
#include "agent/code/script_record.hpp"
#include "agent/code/wrapper_watch.hpp"
#include "agent/context.hpp"
#include "store/disk/disk_thread.hpp"

namespace tocsin::agent {

// The programs on the agent's own command line, which are the only ones that it runs for the job.
// No call here blocks: their files are touched only by a background thread.
class Program {
 public:
  Program(const AgentContext& context, std::shared_ptr<const InheritedFiles> inherited_files);
  Program(const Program&) = delete;
  ~Program();

  [[nodiscard]] CodeRegistry& code() { return code_; }
  [[nodiscard]] CodeKeeper& keeper() { return keeper_; }
  [[nodiscard]] ScriptRecord& scripts() { return scripts_; }
  [[nodiscard]] WrapperWatch& wrappers() { return wrappers_; }
  [[nodiscard]] RefusedWrites& refused_writes() { return refused_writes_; }
  // The command of the program with that MPI_APPNUM. Throws Error if there is no such program.
  [[nodiscard]] const std::vector<std::string>& command(std::uint32_t appnum) const;
  // How long the job took until its first MPI_Init, on any node. Empty until then.
  [[nodiscard]] std::optional<Duration> time_to_init() const { return time_to_init_; }

  // Compares the files with those that the job began with. `on_plan` is called on the loop.
  void plan_start(std::function<void(const StartPlan&)> on_plan);
  // These two call back on the loop too. See PinnedFiles.
  void find_foreign_file(std::function<void(const std::string& path)> on_result);
  void probe_files(std::function<void()> on_answer);
  // See InheritedFiles for these. The first two call back on the loop. The third is done before
  // the next `plan_start` is.
  void rewind_inherited_files(Generation generation, Undone undone,
                              std::function<void(const std::string& error)> on_done);
  void note_restored_offsets(std::function<void()> on_done);
  void renew_inherited_files(Generation generation);
  // Calls back on the loop with the first description that any agent of this machine has offered
  // under `name`, unless the generation is over.
  void share_description(SharedDescriptions::Name name, Descriptor offered,
                         std::function<void(int descriptor)> on_shared);
  // The caller adds the streams and the cores. `variables` are NAME=VALUE, and override the job's.
  [[nodiscard]] AsyncExec::Request make_request(const StartPlan& plan, std::uint32_t appnum,
                                                std::vector<std::string> command,
                                                std::span<const std::string> variables) const;
  // Turns an errno from `AsyncExec` into a message for the user.
  [[nodiscard]] std::string explain(std::uint32_t appnum, int error) const;

 private:
  using TaskContext = store::DiskThread::Context;

  void on_code_added(const board::CodeFile& file);
  // An Error of the task's is thrown on the loop.
  void submit(std::string purpose, store::DiskThread::Task task);

  Instant started_;
  std::optional<Duration> time_to_init_;
  std::vector<AppContext> contexts_;  // At least one.
  std::vector<std::string> environment_;
  std::vector<int> inherited_;  // What mpiexec was started with, beyond the standard streams.
  std::shared_ptr<const InheritedFiles> inherited_files_;  // Used only on `thread_`.
  std::vector<int> withheld_;  // Those of them for which processes get `placeholder_`.
  Descriptor placeholder_;
  std::shared_ptr<PinnedFiles> files_;  // Used only on `thread_`.
  store::DiskThread thread_;
  CodeKeeper keeper_;
  CodeRegistry code_;
  ScriptRecord scripts_;
  WrapperWatch wrappers_;
  RefusedWrites refused_writes_;
};

}  // namespace tocsin::agent
