#pragma once

#include <map>

#include "snapshot/files/journal/journal.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::snapshot::files {

// The journals that this node uses, one for each file system. The *home* journal is the one in the
// settings. It lists the others, so that nodes agree on them and find those of a lost node. Members
// throw Error.
class Journals {
 public:
  explicit Journals(const Settings& settings);

  // The journal for the file at `path`, which need not exist. Null if that is not rolled back.
  [[nodiscard]] Journal* journal_for(const std::string& path);
  [[nodiscard]] bool is_ignored(const std::string& path) const;
  [[nodiscard]] Journal& home() { return *home_; }
  [[nodiscard]] std::map<std::string, Journal>& opened() { return by_folder_; }

  Journal& open(const std::string& folder);
  // Opens those in the home journal's list that this host can see.
  void open_listed();
  void start_logs(std::uint64_t version);
  // Fences this node. The last to leave removes the journals, unless they are durable.
  void leave();
  void remove_all();

 private:
  Journal& open_home(const Settings& settings);
  Journal& choose_for(const std::string& folder, std::uint64_t device);
  [[nodiscard]] std::string list(const std::string& key, const std::string& folder);

  std::string writer_;
  std::string hidden_name_;
  bool durable_;
  std::vector<std::string> ignored_;
  std::uint64_t version_ = 0;
  std::map<std::string, Journal> by_folder_;
  std::map<std::uint64_t, Journal*> by_device_;
  Journal* home_;
};

inline constexpr std::string_view journal_prefix = ".tocsin-undo-";
// The name of a job's journal, in whichever folder holds it.
[[nodiscard]] std::string journal_name(JobId job);

}  // namespace tocsin::snapshot::files
