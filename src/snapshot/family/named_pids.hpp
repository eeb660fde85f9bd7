// After a rollback, processes look for each other in /proc by their known pids, as in `ps -p $!`.
// The tracer puts the real ones into those paths, and the known ones into what /proc shows.
#pragma once

#include <linux/filter.h>
#include <sys/user.h>

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "snapshot/family/id_view.hpp"

namespace tocsin::snapshot::family {

// Has the tracer see the calls, of this process and of all that it starts, that may name a process
// and that it does not see already.
void trap_named_pids();
// For a process that descends from no restored one, and yet has to be shown known ids.
[[nodiscard]] std::vector<sock_filter> filter_for_known_ids();

class NamedPids {
 public:
  // For a thread that is stopped at the start of a call. Changes `registers`, there and here, if
  // the call names a process. Only then is `get_view` called, which is slow.
  void translate(pid_t thread, user_regs_struct& registers,
                 const std::function<std::optional<IdView>()>& get_view);
  void on_gone(pid_t thread) { copies_.erase(thread); }

 private:
  enum class Use : std::uint8_t { reading, status, other };
  struct Copy {
    Descriptor file;
    std::string unopened;  // The original's path, if the copy has only been given to `stat`.
  };

  [[nodiscard]] static Use use_of(const user_regs_struct& registers);
  [[nodiscard]] std::string real_path(pid_t thread, std::string_view path, Use use,
                                      const IdView& view);
  // A path that leads to a file with this text. It is `original` if the text is empty, or the file
  // cannot be made.
  [[nodiscard]] std::string path_to_copy(pid_t thread, const std::string& original, Use use,
                                         const std::string& text);

  // A file of /proc that shows pids or the host's name is opened as a copy with the old ones. Each
  // thread's newest.
  std::map<pid_t, Copy> copies_;
};

// Of a descriptor that `thread` has.
[[nodiscard]] std::string path_of(pid_t thread, int descriptor);

}  // namespace tocsin::snapshot::family
