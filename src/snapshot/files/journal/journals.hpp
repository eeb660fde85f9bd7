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

  // Null if this host sees no journal of this user there.
  Journal* open(const std::string& folder);
  // Opens those in the home journal's list that this host can see.
  void open_listed();
  void start_logs(std::uint64_t version);
  // Fences this node. The last to leave removes the journals, unless they are durable.
  void leave();
  void remove_all();

 private:
  Journal& adopt(JournalFolder folder);
  // Null if something else has that name.
  Journal* make(const std::string& folder);
  Journal& make_in(const std::string& parent);
  Journal& open_home(const Settings& settings);
  Journal& choose_for(const std::string& folder, std::uint64_t device);
  [[nodiscard]] std::string list(const std::string& key, const std::string& folder);

  JobId job_;
  Bytes naming_key_;
  std::string writer_;
  bool durable_;
  std::vector<std::string> ignored_;
  std::uint64_t version_ = 0;
  std::map<std::string, Journal> by_folder_;
  std::map<std::uint64_t, Journal*> by_device_;
  Journal* home_;
};

}  // namespace tocsin::snapshot::files
