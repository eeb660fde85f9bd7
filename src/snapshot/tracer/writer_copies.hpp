// A process that a signal kills cannot be made to sync (writer_syncs.hpp), and neither can a
// mapping that another has replaced. So the tracer has a copy of each descriptor that is written or
// mapped, and can sync the very same open file.
//
// A copy would keep the file's `flock`, and keep it from being executed. So it is closed just
// before the process closes that descriptor, or, if that comes later, removes its mappings.
#pragma once

#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "snapshot/files/recording/grants.hpp"
#include "snapshot/image/range.hpp"

namespace tocsin::snapshot::files {

// Any member may sync, and asks for a rollback if writes have been lost. They throw Error.
class WriterCopies {
 public:
  explicit WriterCopies(Grants& grants) : grants_(grants) {}

  [[nodiscard]] bool is_empty() const { return copies_.empty(); }
  [[nodiscard]] bool has(pid_t process, int descriptor) const;
  // `copy` is empty if none could be had.
  void add(pid_t process, int descriptor, const std::string& file, Descriptor copy);
  void before_mapping(pid_t process, int descriptor);
  // Without `descriptor`, of all.
  void before_closing(pid_t thread, std::optional<int> descriptor = std::nullopt);
  // Closes the copies whose mappings have gone, or lie within `unmapped`.
  void review_mappings(pid_t thread, image::Range unmapped = {});
  void on_forked(pid_t thread, pid_t child);
  // For a thread at PTRACE_EVENT_EXIT, whose process is about to close all its files unasked.
  void before_death(pid_t thread);
  // Nobody can tell any more which files that process had open, so writes count as lost.
  void after_unseen_death() const;
  // Those of one process, or of all.
  void sync(std::optional<pid_t> process = std::nullopt) const;
  void close_all(pid_t process);

 private:
  struct Copy {
    Descriptor opened;
    FileId id;
    std::string path;
    int descriptor = -1;  // The process's, until it closes that.
    bool is_mapped = false;
    std::set<std::uint64_t> mappings;  // Their addresses, as of the last review.
  };

  [[nodiscard]] auto of(pid_t process) {
    const auto [first, last] = copies_.equal_range(process);
    return std::ranges::subrange(first, last) | std::views::values;
  }
  static void sync(const Copy& copy);
  void close_if(pid_t process, const std::function<bool(const Copy&)>& is_due);

  Grants& grants_;
  std::multimap<pid_t, Copy> copies_;  // By process.
  std::string last_path_;              // Of any copy so far.
};

}  // namespace tocsin::snapshot::files
