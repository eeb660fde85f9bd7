#include "snapshot/files/undo/late_calls.hpp"

#include <fmt/format.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cstdio>

#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/other_writers.hpp"
#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

void put_back(const std::string& entry, const std::string& path) {
  const Place place(path);
  if (place.status() && look_up(entry))
    throw_changed_by_others(path, "Its name has been taken again");
  with_room(path, [&] {
    if (::rename(entry.c_str(), place.c_str()) != 0 && !is_absence(errno))
      throw_system_error("restore " + path);
  });
}

// The writer's own renames may land between two of these calls.
void close_passage(const std::string& passage, const std::vector<Transit>& calls) {
  constexpr int tries_max = 4;
  for (int tries = 0; look_up(passage); ++tries) {
    if (tries == tries_max) throw_call_under_way(shown(passage));
    for (const std::string& name : list_folder(passage)) {
      const std::string entry = join(passage, name);
      const auto call = std::ranges::find(calls, name, &Transit::path);
      call != calls.end() && !call->to.empty() ? put_back(entry, call->to)
                                               : void(::unlink(entry.c_str()));
    }
    ::rmdir(passage.c_str());
  }
}

bool try_to_end(const Journal& journal, const std::string& log) {
  const std::string writer = Journal::writer_of(log);
  return (journal.is_known_to_live(writer) && kill_writer_of(log)) ||
         journal.is_known_to_be_dead(writer);
}

[[noreturn]] void refuse(const Journal& journal, const std::string& log, const std::string& path) {
  const std::string mark = journal.awake_marks()[Journal::writer_of(log)];
  throw_call_under_way(path,
                       mark.empty() || !journal.is_durable()
                           ? ""
                           : fmt::format("\n  Resume with {} among the hosts. Or, once that is off "
                                         "or has reached the file server again, remove {}.",
                                         mark.substr(mark.rfind('.') + 1), shown(mark)));
}

// Whether the disk could take a copy of each file that those writers may yet change.
bool has_room_for_copies(const Journal& journal, const History& history,
                         const std::set<std::string>& may_wake) {
  std::map<std::uint64_t, std::uint64_t> size_by_inode;
  for (const History::Step& step : history.steps) {
    if (step.outcome == History::Outcome::unknown && may_wake.contains(history.writer_of(step)))
      size_by_inode[step.seen.inode] =
          std::max(size_by_inode[step.seen.inode], step.seen.stamp.size);
  }
  std::uint64_t needed = 0;
  for (const auto& [inode, size] : size_by_inode) needed = saturated_sum(needed, size);
  struct statvfs disk {};
  return needed == 0 || ::statvfs(journal.path().c_str(), &disk) != 0 ||
         needed <= disk.f_bavail * disk.f_frsize;
}

}  // namespace

void close_fenced_calls(const Journal& journal, const History& history) {
  std::map<std::string, std::vector<Transit>> by_writer;
  for (const History::Step& step : history.steps) {
    if (step.transit && step.outcome == History::Outcome::unknown)
      by_writer[history.writer_of(step)].push_back(*step.transit);
  }
  for (const auto& [writer, calls] : by_writer) {
    if (!journal.is_fenced(writer)) continue;
    close_passage(journal.passage_of(writer), calls);
    for (const Transit& call : calls) {
      const bool is_draft = call.path.starts_with('/') && may_be_left(call.path);
      if (is_draft && ::unlink(Place(call.path).c_str()) != 0 && !is_absence(errno))
        throw_system_error("remove " + call.path);
    }
  }
}

std::set<std::string> stop_late_calls(const Journal& journal, const History& history,
                                      std::set<std::string> may_wake) {
  // A host whose processes have been killed may still have had a call on its way to the server.
  std::set<std::string> cut_short;
  for (const History::Step& step : history.steps) {
    if (step.outcome == History::Outcome::unknown) cut_short.insert(history.writer_of(step));
  }
  const auto awake =
      cut_short.empty() ? std::map<std::string, std::string>() : journal.awake_marks();
  for (const std::string& writer : cut_short) {
    if (awake.contains(writer) && journal.is_fenced(writer)) may_wake.insert(writer);
  }
  const auto is_stopped = [&](const std::string& log) {
    const std::string writer = Journal::writer_of(log);
    if (may_wake.contains(writer) && try_to_end(journal, log)) may_wake.erase(writer);
    return !may_wake.contains(writer);
  };
  const bool lacks_room =
      !journal.is_networked() && !has_room_for_copies(journal, history, may_wake);
  for (const History::Step& step : history.steps) {
    if (step.outcome != History::Outcome::unknown || step.transit) continue;
    const auto* call = std::get_if<CallStart>(&step.entry);
    if (call != nullptr && !is_stopped(history.logs[step.log]))
      refuse(journal, history.logs[step.log], call->path);
    // Otherwise a copy needs room, and has to take each of the file's names, which may not be
    // found.
    if (lacks_room || step.seen.has_other_names) is_stopped(history.logs[step.log]);
  }
  for (const History::Interruption& undo : history.interruptions) {
    if (undo.path && !is_stopped(undo.log)) refuse(journal, undo.log, *undo.path);
  }
  return may_wake;
}

}  // namespace tocsin::snapshot::files
