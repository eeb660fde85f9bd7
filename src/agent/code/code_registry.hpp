#pragma once

#include <cstddef>
#include <functional>
#include <set>
#include <span>
#include <string>

#include "board/code_file.hpp"
#include "protocol/node.hpp"

namespace tocsin::agent {

// Records which builds of which files the job's processes have loaded, on any node. Each agent
// announces the builds that are new to it, so spare nodes know them too, and the record survives
// the loss of a node.
class CodeRegistry {
 public:
  // A program that compiles and loads code as it runs must not fill the agents' memory.
  static constexpr std::size_t files_max = 4096;

  // `on_added` is called once for each build of each path, but only once for a generated file.
  CodeRegistry(protocol::Node& node, std::function<void(const board::CodeFile&)> on_added)
      : node_(node), on_added_(std::move(on_added)) {}

  // Loaded by a local process.
  void add(std::span<const board::CodeFile> files);
  void on_announced(const protocol::Announcement& announcement);

  // The first of a later process's `files` that displaces the job's code, or null. A build that the
  // job has never loaded displaces any of the same name that the job has and this process has not.
  // Unless the process `may_replace` a dead one, it has plugins of its own, known by their paths.
  [[nodiscard]] const board::CodeFile* find_mismatch(std::span<const board::CodeFile> files,
                                                     bool may_replace) const;

 private:
  struct Build {
    std::string name;
    std::string build_id;
    std::string path;
    auto operator<=>(const Build&) const = default;
  };

  bool insert(const board::CodeFile& file);

  protocol::Node& node_;
  std::function<void(const board::CodeFile&)> on_added_;
  std::set<Build> installed_;
  std::set<std::string> generated_paths_;  // Any build may be loaded from these.
};

}  // namespace tocsin::agent
