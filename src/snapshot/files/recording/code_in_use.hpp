#pragma once

#include <functional>
#include <set>
#include <string>

#include "snapshot/files/file_system.hpp"
#include "snapshot/files/messages.hpp"

namespace tocsin::snapshot::files {

// Reports, once each, the programs and scripts that this node's processes run, however a wrapper
// has found them. The system's own are left out, and so are libraries that are not the user's: they
// name many variables, none of which makes a case (launch/named_variables.hpp). Of a small
// data file it reports the variables that this refers to, since any word may stand there by chance.
class CodeInUse {
 public:
  using Handler = std::function<void(const CodeUsed&)>;

  CodeInUse(const Settings& settings, Handler on_used)
      : is_wanted_(settings.durable), on_used_(std::move(on_used)) {}

  void on_executed(pid_t process);
  void on_opened(const std::string& path);

 private:
  [[nodiscard]] bool is_news(const std::string& path) const;
  void report(const std::string& path);
  void scan(const std::string& path, const Status& status);

  bool is_wanted_;  // Only if a later job may take over.
  Handler on_used_;
  std::set<std::string> reported_;
  std::size_t module_count_ = 0;  // Of those.
  std::set<std::string> scanned_;
  std::set<std::string> variables_;
};

}  // namespace tocsin::snapshot::files
