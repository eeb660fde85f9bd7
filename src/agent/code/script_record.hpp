#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "agent/code/pinned_files.hpp"
#include "agent/code/report_socket.hpp"
#include "agent/context.hpp"
#include "base/script_report.hpp"
#include "store/disk/disk_thread.hpp"

namespace tocsin::agent {

// Holds a job to the scripts and modules that its processes have read: a Python module, say, or a
// script that a wrapper calls. src/preload reports each, and the agent announces the checksum of
// the first edition that it hears of. PinnedFiles then refuses to start a process on any host where
// the file holds other bytes.
//
// A script that the job writes itself, such as a state.sh for the next attempt, may change.
class ScriptRecord {
 public:
  // `files` is used only on `thread`.
  ScriptRecord(const AgentContext& context, store::DiskThread& thread,
               std::shared_ptr<PinnedFiles> files);

  // NAME=VALUE, by which a process finds this agent.
  [[nodiscard]] const std::string& variable() const { return variable_; }
  void on_announced(const protocol::Announcement& announcement);

  // Call it once processes may be started in place of others. From then on `on_found` is told of a
  // script that shadows one which the job has read: it has that one's name and other bytes, and has
  // come to its path since the job began. Say, a new ./physics.py in front of lib/physics.py.
  void refuse_shadowing(std::function<void(const std::string& why)> on_found) {
    on_shadowing_ = std::move(on_found);
  }
  // Whether a script has been read that may yet turn out to shadow another.
  [[nodiscard]] bool is_judging() const { return unjudged_count_ > 0; }

 private:
  using Way = std::pair<std::string, std::string>;  // A folder, and a held file at or below it.

  void note_way_to(const std::string& path);
  void release_files_at(const std::filesystem::path& entry, const ScriptReport& report);
  void release_same_file(const ScriptReport& written);
  // Runs on `thread_`.
  void release(const std::string& path, PinnedFiles& files, const store::DiskThread::Context& task);
  void on_datagram(std::string_view datagram);
  void on_report(const ScriptReport& report, const std::string& path);
  [[nodiscard]] bool is_held(const std::string& path) const;
  void check_for_shadowing(const ScriptReport& report, const std::string& path);
  void add_and_announce(const board::CodeFile& script);
  // False if this is nothing new.
  bool add(const board::CodeFile& script);

  protocol::Node& node_;
  store::DiskThread& thread_;
  std::shared_ptr<PinnedFiles> files_;
  std::int64_t start_ns_ = wall_clock_ns();
  std::string variable_;
  std::optional<ReportSocket> socket_;
  std::set<std::string> read_here_;
  std::set<std::string> written_;  // On any host.
  std::set<board::CodeFile> known_;
  std::multimap<std::string, const board::CodeFile*> known_by_module_;
  std::map<std::string, std::set<Way>> ways_;  // By the name in the folder that leads to the file.
  std::multimap<std::uint64_t, std::string> read_by_inode_;  // Those of `read_here_`.
  std::function<void(const std::string&)> on_shadowing_;
  std::size_t unjudged_count_ = 0;
};

}  // namespace tocsin::agent
