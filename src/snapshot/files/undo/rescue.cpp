#include "snapshot/files/undo/rescue.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/lease.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

using Step = History::Step;

// How often a file is read again that somebody changes while it is being read.
constexpr int readings_max = 3;
constexpr int lease_tries_max = 10;

std::size_t count_kept_links(const Journal& journal, FileId id) {
  return std::ranges::count_if(journal.versions(0), [&](const std::string& folder) {
    return status_of(Journal::kept_path(folder, id.inode)).has_value();
  });
}

// Lustre's times are whole seconds, so an overwrite in the second of the last write would not move
// the stamp. A file is read only once that second is over.
void await_new_second(const Status& status) {
  constexpr std::int64_t second_ns = 1'000'000'000;
  const std::int64_t modified_ns = status.stamp.modified_ns;
  const std::int64_t now_ns = wall_clock_ns();
  if (modified_ns % second_ns != 0 || status.changed_ns % second_ns != 0 ||
      modified_ns > now_ns + second_ns || modified_ns < now_ns - 2 * second_ns)
    return;
  // The kernel's times lag by up to a tick.
  std::this_thread::sleep_for(std::chrono::nanoseconds(modified_ns - now_ns) + 1010ms);
}

void keep_or_explain(const std::string& path, const std::function<void()>& keep,
                     std::string_view what = "may have bytes that are not the job's") {
  try {
    with_room(path, keep);
  } catch (const Error& error) {
    throw Error(
        fmt::format("{} {}, and they cannot be kept: {}\n"
                    "  Make room, or give --protect-discard to let rollbacks destroy such bytes.",
                    shown(path), what, error.what()));
  }
}

}  // namespace

Rescue::Rescue(const Journal& journal, const Authorship& authorship, bool discards)
    : journal_(journal),
      authorship_(authorship),
      folder_(journal),
      discards_(discards),
      reason_to_keep_all_(folder_.reason_to_keep_all()) {
  if (!EarlierResults(journal).askers().empty()) earlier_.emplace(journal);
}

const Lineage::File& Rescue::file_of(const Step& step) const {
  const File* file = authorship_.file_of(step);
  return file != nullptr ? *file : unknown_file_;
}

// When the job does its work again, it may stop at any of them.
KeptFolder::Names Rescue::names_of(const File& file, const std::string& path) const {
  KeptFolder::Names names;
  const auto add = [&](const std::string& name) {
    if (!is_at_or_under(name, journal_.folder()) && std::ranges::count(names, name) == 0)
      names.push_back(name);
  };
  std::ranges::for_each(file.names, add);
  add(journal_.name_of(path));
  for (const Step* step : file.steps) add(path_of(step->entry));
  if (names.empty()) names.push_back(journal_.name_of(path));
  return names;
}

bool Rescue::is_rescued(const File& file, const Status& status) const {
  const auto found = rescued_.find({&file, status.id});
  return found != rescued_.end() && found->second == status.stamp;
}

void Rescue::keep_bytes(const File& file, int opened, const Extents& bytes,
                        const std::string& path) {
  keep_or_explain(
      path, [&] { kept_.push_back(folder_.keep_bytes(opened, bytes, names_of(file, path))); });
}

void Rescue::rescue(const File& file, int opened, const std::string& path, bool loses_all) {
  const Authorship::Verdict verdict = authorship_.examine(file, opened, loses_all);
  if (!verdict.unproven.empty()) keep_bytes(file, opened, verdict.unproven, path);
  if (!verdict.at_risk.empty()) keep_own(file, opened, verdict.at_risk, path);
}

// A file that the job has removed again is no result.
void Rescue::keep_own(const File& file, int opened, const Extents& bytes, const std::string& path) {
  using enum KeptFolder::Reason;
  if (!reason_to_keep_all_ && !earlier_) return;
  const KeptFolder::Names names = names_of(file, path);
  const bool is_result =
      &file == &unknown_file_ || !std::ranges::all_of(file.names, [this](const auto& name) {
        return is_at_or_under(name, journal_.folder());
      });
  if (is_result && reason_to_keep_all_ == result) {
    return keep_or_explain(
        path, [&] { kept_.push_back(folder_.keep_bytes(opened, bytes, names, result)); },
        "has results that the job may not make alike again");
  }
  if (is_result && earlier_) earlier_->hold(opened, bytes, names);
  try {
    if (reason_to_keep_all_ == held) folder_.keep_bytes(opened, bytes, names, held);
  } catch (const NoRoom&) {
    reason_to_keep_all_.reset();  // The job would write the same again, so it must not fail.
  }
}

// The last look at the file's stamp comes after the lease, so no write can follow that look.
void Rescue::rescue_and_lease(const File& file, int handle, const std::string& path,
                              bool loses_all) {
  for (int readings = 0; readings < readings_max; ++readings) {
    const Status status = status_through(handle, path);
    if (status.stamp.size > 0 && ((loses_all && file.is_old) || !is_rescued(file, status))) {
      ::fcntl(handle, F_SETLEASE, F_UNLCK);  // It would hold up this process's own `open` too.
      await_new_second(status);
      Descriptor opened;
      keep_or_explain(path, [&] { opened = open_to_undo(handle, path, O_RDONLY); });
      rescue(file, opened.get(), path, loses_all);
    }
    if (!journal_.is_networked()) lease(handle, status.id);
    if (status_through(handle, path).stamp != status.stamp) continue;
    rescued_[{&file, status.id}] = status.stamp;
    return;
  }
  throw_changed_by_others(path, "It keeps changing while the rollback reads it");
}

// A command such as `echo >> log` has the file open only for a moment, and is waited for.
void Rescue::lease(int handle, FileId id) {
  for (int tries = 0; !try_to_lease(handle) && errno == EAGAIN && !held_open_.contains(id);
       ++tries) {
    if (tries == lease_tries_max) held_open_.insert(id);
    std::this_thread::sleep_for(100us);
  }
}

void Rescue::before_undo(const File& file) {
  if (discards_) return;
  const auto open = [&] {
    if (file.names.empty()) return Descriptor();
    return Descriptor(
        open_undelegated(journal_.reach(*file.names.begin()), O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  };
  authorship_.find_overwritten(file, open, [&](int copy, const Extents& bytes) {
    keep_bytes(file, copy, bytes, path_of(file.bursts.back()->entry));
  });
}

void Rescue::keep_whole(int handle, const std::string& path) {
  Extents all;
  all.add({0, status_through(handle, path).stamp.size});
  if (!discards_ && !all.empty())
    keep_bytes(unknown_file_, open_to_undo(handle, path, O_RDONLY).get(), all, path);
}

void Rescue::keep_results() {
  const auto reason = std::exchange(reason_to_keep_all_, KeptFolder::Reason::result);
  for (const File& file : authorship_.files()) {
    if (discards_ || reason == reason_to_keep_all_ || file.names.empty() || !file.is_written())
      continue;
    const std::string path = journal_.reach(*file.names.begin());
    if (!reachable_status_of(path).value_or(Status()).is_regular()) continue;
    const Descriptor opened = open_to_undo(Place(path).handle().get(), path, O_RDONLY);
    const Extents bytes = authorship_.examine(file, opened.get(), false).at_risk;
    if (!bytes.empty()) keep_own(file, opened.get(), bytes, path);
  }
  reason_to_keep_all_ = reason;
}

bool Rescue::before_change(const Step& step, int handle, const std::string& path) {
  if (discards_) return true;
  rescue_and_lease(file_of(step), handle, path, false);
  return ::fcntl(handle, F_GETLEASE) == F_WRLCK;
}

void Rescue::after_change(const Step& step, int file) {
  if (const std::optional<Status> status = discards_ ? std::nullopt : status_of(file))
    rescued_[{&file_of(step), status->id}] = status->stamp;
}

void Rescue::before_removal(const Step& step, const std::string& path, bool offers_inode) {
  const File& file = file_of(step);
  const Place place(path);
  const std::optional<Status> status = discards_ ? std::nullopt : place.status();
  if (!status || !status->is_regular()) return;
  const Descriptor handle = place.handle();
  if (status->links > 1) {
    // The links that have kept a removed file for this undo go with its history.
    if (file.is_old && status->links == 1 + count_kept_links(journal_, status->id))
      rescue_and_lease(file, handle.get(), path, true);
    return;
  }
  const KeptFolder::Names names = names_of(file, path);
  // The undo of its writes has emptied it, unless the job had moved it in with its contents.
  if (status->stamp.size > 0) {
    const Descriptor writable(::open(path_through(handle.get()).c_str(), O_WRONLY | O_CLOEXEC));
    rescue_and_lease(file, writable ? writable.get() : handle.get(), path, true);
    journal_.check_fence();
    if (!writable) return;
    checked(::ftruncate(writable.get(), 0), "remove " + path);
  }
  keep_or_explain(path, [&] { folder_.keep_emptied(handle.get(), names.front()); });
  if (offers_inode) folder_.offer_last_emptied(path);
}

// The file is noted before its bytes are examined, so a write at any moment is found by one or the
// other.
void Rescue::around_replacement(const Step& step, int handle, const std::string& path,
                                const std::function<void()>& replace) {
  const File& file = file_of(step);
  const Status status = status_through(handle, path);
  if (discards_) return replace();
  std::optional<std::string> entry;
  try {
    Descriptor opened;
    keep_or_explain(path, [&] {
      opened = open_to_undo(handle, path, O_RDONLY);
      entry = folder_.keep_file(opened.get(), authorship_.writes_to(file), names_of(file, path));
    });
    if (!is_rescued(file, status_through(handle, path))) rescue(file, opened.get(), path, false);
    opened.reset();
    replace();
    if (entry) folder_.seal(*entry);
  } catch (const Error&) {
    const std::optional<Status> now = reachable_status_of(path);
    if (entry && now && now->id == status.id) folder_.drop(*entry);
    throw;
  }
}

}  // namespace tocsin::snapshot::files
