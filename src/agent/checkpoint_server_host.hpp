#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "agent/context.hpp"
#include "agent/network/connection_manager.hpp"
#include "store/interfaces.hpp"

namespace tocsin::agent {

// Connects the checkpoint server to the agent. The server starts on first use, so a job without
// checkpoints pays nothing for it.
class CheckpointServerHost final : store::AgentInterface {
 public:
  // `leave` is called on the agent's thread if the server fails or its spill disk stalls for good,
  // and `stop_job` if another job holds its folder, or a flush may have cost the program output.
  CheckpointServerHost(const AgentContext& context, ConnectionManager& connections,
                       std::function<void(const Error&)> leave,
                       std::function<void(const std::string&)> stop_job)
      : context_(context),
        connections_(connections),
        leave_(std::move(leave)),
        stop_job_(std::move(stop_job)) {}
  CheckpointServerHost(const CheckpointServerHost&) = delete;
  CheckpointServerHost& operator=(const CheckpointServerHost&) = delete;
  ~CheckpointServerHost();

  // Starts the server on first use.
  store::ServerInterface& server();
  void on_eviction(NodeId node);
  void on_admission(NodeId node);
  // Some node has found another job's lock held in its checkpoint folder
  // (store/disk/lock_files.hpp).
  void on_held_lock(const protocol::Announcement& announcement);
  // Writes this node's part of the newest checkpoint, for a node that has lost its majority.
  void salvage();
  [[nodiscard]] bool is_salvaging() const { return is_salvaging_; }
  void hold_traffic(Instant until) { traffic_held_until_ = until; }
  [[nodiscard]] std::uint64_t take_bytes_moved() { return bytes_moved_.exchange(0); }
  [[nodiscard]] store::Confirmed confirmed() const {
    return server_ ? server_->confirmed() : store::Confirmed{};
  }
  // The label of the newest checkpoint that is confirmed in memory.
  [[nodiscard]] std::int64_t newest_label() const { return confirmed().in_memory.version.label; }
  [[nodiscard]] store::Inventory inventory() const {
    return server_ ? server_->inventory() : store::Inventory{};
  }
  // Returns what may have been committed, if they are frozen.
  [[nodiscard]] std::optional<store::PossibleCommits> set_commits_frozen(bool are_frozen);
  // From now on the job commits no version, unless this node is evicted.
  void stop_committing() {
    is_retired_ = true;
    std::ignore = server().freeze_commits();
  }
  [[nodiscard]] bool is_relied_on() const { return server_ && server_->is_relied_on(); }
  // A flush is under way that may yet turn out to have filled the disk, and so fail the job.
  [[nodiscard]] bool may_fill_disk() const { return is_writing_ && !context_.settings.protect; }
  // Stops the job, since the flush of that version may have cost it output.
  void on_disk_filled(const store::Version& version, const std::string& failure) override;
  // Empty unless a flush has done so. Then it is the explanation for the user.
  [[nodiscard]] const std::string& filled_disk() const { return filled_disk_; }

 private:
  void check_spill_disk();
  std::set<std::string> pool_held_locks(const std::set<std::string>& held);
  void dial_server(NodeId node, store::ChannelId channel) override;
  void on_link_stalled(NodeId node, Instant since) override;
  void on_bytes_moved(std::uint64_t bytes) override { bytes_moved_ += bytes; }
  [[nodiscard]] Instant traffic_held_until() const override { return traffic_held_until_; }
  void log(LogEvent event) override;
  void print(std::string text) override;
  WaitRegistry& waits() override { return context_.waits; }
  void on_writing(bool is_writing) override;
  void on_failure(const Error& error) override;

  const AgentContext& context_;
  ConnectionManager& connections_;
  std::function<void(const Error&)> leave_;
  std::function<void(const std::string&)> stop_job_;
  std::atomic<Instant> traffic_held_until_;
  std::atomic<std::uint64_t> bytes_moved_ = 0;
  struct MembershipChange {
    NodeId node{};
    bool is_admission = false;
  };
  std::vector<MembershipChange> changes_before_start_;  // In the order of the views.
  std::mutex held_locks_mutex_;
  std::set<std::string> held_locks_;
  bool are_commits_frozen_ = false;
  bool is_retired_ = false;
  std::string filled_disk_;
  bool is_writing_ = false;
  std::atomic<bool> posted_is_writing_ = false;  // The last value posted for `is_writing_`.
  bool is_salvaging_ = false;

  Timer spill_timer_{context_.loop, [this] { check_spill_disk(); }};
  std::atomic<bool> awaits_answer_ = false;
  Duration silence_{};  // Counted in checks, so that a pause of the whole node adds nothing.
  WaitRegistry::Registration spill_wait_;

  std::unique_ptr<store::ServerInterface> server_;
};

}  // namespace tocsin::agent
