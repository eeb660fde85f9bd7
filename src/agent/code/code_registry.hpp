#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "agent/code/build_set.hpp"
#include "agent/code/known_folders.hpp"
#include "agent/code/rank_builds.hpp"
#include "agent/code/rank_programs.hpp"
#include "board/messages.hpp"

namespace tocsin::agent {

// Records which builds of which files the job's processes have loaded, and judges later processes.
// Each agent announces the builds that are new to it, so spare nodes know them too, and the record
// survives the loss of a node. It also knows what each of its own ranks has loaded. A rank from
// another host is taken to have had all of the job's code, but only its own executable, and its own
// build of a library that has several.
//
// A later process may load a build that is new to its rank, since it may get further than those
// before it did. But that build must not *displace* one that the rank had and this process lacks.
// It does so if
//   - both come from one path,
//   - both are the executable, or are linked to it, or
//   - something has changed by which the one could be found for the other: the old file is gone,
//     the new one or a link to it is newer than the job, the search paths are others, or the two
//     have one name, and nothing proves that the new one has not been moved to its path.
// The last depends on the process's Role, and spares the modules that the C library loads by
// itself. Code that the job has generated may be generated again, with any contents.
class CodeRegistry {
 public:
  enum class Role : std::uint8_t {
    new_worker,  // It is spawned before any fault, and stands in for nobody.
    // It is spawned after a rollback or a restart. It may repeat a task, or open what the job has
    // made for a new one. So it displaces only what is older than the job, and a file of another
    // name only if that is gone, or a link is new.
    repeated_worker,
    replacement,  // Of a rank, or perhaps of a process that has died.
  };

  // A program that compiles and loads code as it runs must not fill the agents' memory.
  static constexpr std::size_t generated_max = 4096;

  // `on_added` is called once for each build of each path, until one is generated there.
  CodeRegistry(const AgentContext& context, std::function<void(const board::CodeFile&)> on_added)
      : node_(context.node),
        on_added_(std::move(on_added)),
        programs_(context),
        libraries_(context) {}

  // This host starts that first rank.
  void expect(std::uint32_t rank) { programs_.expect(rank); }
  // The paths at which this host has found no file, just now.
  void set_removed(std::set<std::string> paths) { removed_ = std::move(paths); }
  void set_folder_changes(FolderChanges changes) { folder_changes_ = std::move(changes); }
  void on_announced(const protocol::Announcement& announcement);

  // Reported by a local process that has nothing to match: a first rank, or an image.
  void add_original(std::optional<std::uint32_t> rank, const board::CodeLoaded& loaded);
  // True if the rank's first host was lost before it could tell which program the rank had run.
  [[nodiscard]] bool is_program_unknown(std::uint32_t rank) const {
    return !of_ranks_.contains(rank) && programs_.of(rank) == RankPrograms::unknown;
  }
  // The same as `add_original` for a later process. Returns the first file that displaces another,
  // and then adds nothing. `of_process` collects what that process has reported.
  [[nodiscard]] const board::CodeFile* add_later(std::optional<std::uint32_t> rank, Role role,
                                                 const board::CodeLoaded& loaded,
                                                 BuildSet& of_process);

 private:
  // Some of `files_`.
  struct Record {
    std::set<const board::CodeFile*> files;
    BuildSet builds;
    std::set<std::string> generated_paths;

    void insert(const board::CodeFile& file);
  };

  // The file as the registry has it, and whether it is new there. Null if it is not to be kept.
  std::pair<const board::CodeFile*, bool> insert(board::CodeFile file);
  void add(std::optional<std::uint32_t> rank, const board::CodeLoaded& loaded,
           std::uint64_t search_paths);
  [[nodiscard]] Record assumed_record(std::uint32_t rank) const;
  [[nodiscard]] bool displaces_from_elsewhere(const board::CodeFile& file, const Record& record,
                                              const BuildSet& of_process, Role role,
                                              bool has_other_search_paths) const;
  [[nodiscard]] bool displaces_at_its_path(const board::CodeFile& file, const Record& record,
                                           const BuildSet& of_process) const;
  [[nodiscard]] bool may_be_generated_again(const board::CodeFile& file,
                                            const Record& record) const;

  protocol::Node& node_;
  std::function<void(const board::CodeFile&)> on_added_;
  std::set<board::CodeFile> files_;
  std::multimap<std::string, const board::CodeFile*> by_path_;  // The paths are in normal form.
  Record of_job_;
  std::map<std::uint32_t, Record> of_ranks_;  // Those that have reported on this host.
  std::set<const board::CodeFile*> recent_;   // Newer than the job when they were first loaded.
  BuildSet generated_;
  std::size_t generated_count_ = 0;
  std::set<std::uint64_t> search_paths_;  // Of the first ranks.
  std::set<std::string> removed_;
  FolderChanges folder_changes_;
  RankPrograms programs_;
  RankBuilds libraries_;
};

}  // namespace tocsin::agent
