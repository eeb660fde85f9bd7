#include "snapshot/files/undo/kept_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <random>

#include "base/checksum.hpp"
#include "snapshot/files/journal/pieces.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/files/undo/aside.hpp"
#include "snapshot/files/undo/claim.hpp"
#include "snapshot/files/undo/lease.hpp"
#include "snapshot/files/undo/lists.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint32_t note_format = 2;
constexpr std::string_view claim_prefix = ".claim.";
constexpr std::string_view hold_name = ".hold";
constexpr std::string_view missed_name = ".missed";
constexpr std::string_view result_infix = ".earlier-";
constexpr std::string_view replaced_infix = ".replaced-";
constexpr std::string_view removed_folder = ".removed";
constexpr std::string_view path_suffix = ".path";
constexpr std::string_view offer_suffix = ".name";
constexpr std::string_view times_prefix = ".times.";
constexpr std::string_view list_name = "README";
// Of a larger file that is replaced, only what the job has written since the checkpoint is hashed.
constexpr std::uint64_t hashed_whole_max = 64 << 20;

// Leaves room for the suffixes, and does not hide the entry.
std::string stem_of(const std::string& path) {
  constexpr std::size_t size_max = 160;
  std::string stem = path.substr(path.rfind('/') + 1, size_max);
  return stem.starts_with('.') ? "_" + stem : stem;
}

// Empty unless it is a regular file that can be read.
Descriptor open_regular(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status || !status->is_regular()) return {};
  return Descriptor(open_undelegated(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
}

// False if the file system has no hard links. `name` is for the error.
bool link_if_possible(int file, const std::string& link, const std::string& name) {
  if (::linkat(AT_FDCWD, path_through(file).c_str(), AT_FDCWD, link.c_str(), AT_SYMLINK_FOLLOW) ==
          0 ||
      errno == EEXIST)
    return true;
  if (errno == EPERM || errno == EXDEV || errno == ENOTSUP || errno == ENOSYS) return false;
  throw_system_error("keep " + name);
}

// Takes out of `left` each block's part that `file` holds just as `kept` does.
void remove_equal(int kept, int file, Extents& left, const std::function<void()>& on_progress) {
  constexpr std::uint64_t read_size = 1 << 20;
  const auto size = [](int each) { return status_through(each, path_through(each)).stamp.size; };
  Extents data;
  for (const Extent run : left.within({0, std::min(size(kept), size(file))})) {
    left.remove(run);
    for (const int each : {kept, file}) {
      for (const Extent part : data_in(each, run).runs()) data.add(part);
    }
  }
  for (const Extent part : data.runs()) left.add(part);
  for (Extent part = data.first_from(0); part.begin < part.end; part = data.first_from(part.end)) {
    part.end = std::min(part.end, part.begin - part.begin % read_size + read_size);
    const Bytes old = read_at(kept, part.begin, part.end - part.begin, path_through(kept));
    const Bytes now = read_at(file, part.begin, old.size(), path_through(file));
    for (std::size_t begin = 0, end = 0; begin < old.size(); begin = end) {
      end = std::min(old.size(), begin + piece_size_max - (part.begin + begin) % piece_size_max);
      if (end <= now.size() && std::equal(&old[begin], old.data() + end, &now[begin]))
        left.remove({part.begin + begin, part.begin + end});
    }
    on_progress();
  }
}

}  // namespace

struct KeptFolder::Note {
  std::uint32_t format = note_format;
  Names names;
  std::vector<Extent> extents;  // Of kept bytes: those that are still needed.
  bool is_held = false;
  // Of a replaced file: its stamp then, and the hashes of its contents and of the late writes.
  std::optional<Stamp> replaced;
  std::vector<Written> known;
  // Only if `known` leaves out some of its contents: its ctime once the copy was in place, or zero.
  std::optional<std::int64_t> sealed_ns;

  static auto fields(auto& self) {
    return std::tie(self.format, self.names, self.extents, self.is_held, self.replaced, self.known,
                    self.sealed_ns);
  }
};

KeptFolder::KeptFolder(const Journal& journal) : journal_(journal), path_(journal.path("kept")) {}

void KeptFolder::make() const {
  if (::mkdir(path_.c_str(), S_IRWXU) == 0) return sync_path(journal_.path());
  if (errno != EEXIST) throw_system_error("make the folder " + shown(path_));
  std::ignore = status_of(path_);  // This node's cache may say that it is missing.
}

std::vector<std::string> KeptFolder::entries() const {
  std::vector<std::string> names = list_folder(path_);
  std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
  std::ranges::sort(names);
  return names;
}

std::string KeptFolder::note_path(const std::string& entry) const {
  return join(path_, fmt::format(".{}.note", entry));
}

// An entry whose note is damaged, or has another format, is never dropped.
std::optional<KeptFolder::Note> KeptFolder::read_note(const std::string& entry) const {
  const std::string path = note_path(entry);
  const std::optional<Status> status = status_of(path);
  if (!status) return std::nullopt;
  std::optional<Note> note =
      wire::decode<Note>(read_at(open_file(path, O_RDONLY).get(), 0, status->stamp.size, path));
  return note && note->format == note_format && !note->names.empty() ? note : std::nullopt;
}

void KeptFolder::write_note(const std::string& entry, const Note& note) const {
  const std::string draft = join(path_, ".draft." + journal_.writer());
  const Descriptor file = open_file(draft, O_WRONLY | O_CREAT | O_TRUNC);
  write_at(file.get(), 0, wire::encode(note), draft);
  if (is_synced_) sync_file(file.get(), draft);
  checked(::rename(draft.c_str(), note_path(entry).c_str()), "write " + shown(note_path(entry)));
}

// The note goes last, and comes first, so that a crash leaves no entry without one.
void KeptFolder::drop(const std::string& entry) const {
  if (::unlink(join(path_, entry).c_str()) == 0 || errno == ENOENT)
    ::unlink(note_path(entry).c_str());
}

// The copy is hidden until it is whole.
KeptFile KeptFolder::keep_bytes(int file, const Extents& extents, const Names& names,
                                Reason reason) {
  make();
  const std::string entry =
      fmt::format("{}{}{:08x}", stem_of(names.front()),
                  reason == Reason::result ? result_infix : ".", std::random_device()());
  const Note note{.names = names, .extents = extents.runs(), .is_held = reason == Reason::held};
  const std::string draft = join(path_, ".bytes." + journal_.writer());
  try {
    const Descriptor copy = open_file(draft, O_WRONLY | O_CREAT | O_TRUNC);
    for (const Extent extent : note.extents) copy_bytes(file, copy.get(), extent, draft);
    if (is_synced_) sync_file(copy.get(), draft);
    write_note(entry, note);
    checked(::rename(draft.c_str(), join(path_, entry).c_str()), "write " + shown(draft));
  } catch (const Error&) {
    ::unlink(draft.c_str());  // It may be what has filled the disk.
    throw;
  }
  if (is_synced_) sync_path(path_);
  return describe(entry, note);
}

// Another node may be moving the same entries.
void KeptFolder::take_over(const KeptFolder& other) const {
  const auto move = [this](const std::string& from, const std::string& to) {
    sync_path(from);
    with_room(to, [&] {
      make();
      if (::rename(from.c_str(), to.c_str()) != 0 && errno != ENOENT)
        throw_system_error("write " + shown(to));
    });
  };
  for (const std::string& entry : other.entries()) {
    move(other.note_path(entry), note_path(entry));
    move(join(other.path_, entry), join(path_, entry));
  }
  sync_path(path_);
}

std::optional<std::string> KeptFolder::keep_file(int file,
                                                 const std::vector<const Written*>& writes,
                                                 const Names& names) {
  make();
  const Status status = status_through(file, names.front());
  const std::string prefix = stem_of(names.front()) + std::string(replaced_infix);
  const std::string entry = prefix + std::to_string(status.id.inode);
  if (status_of(join(path_, entry))) return entry;  // An undo that was interrupted has kept it.
  // A file is replaced at each loss of one of its writers. One old copy is room enough.
  for (const std::string& earlier : entries()) {
    const std::optional<Note> note =
        earlier.starts_with(prefix) ? read_note(earlier) : std::nullopt;
    if (note && note->names.front() == names.front()) drop_if_unwritten(earlier, [] {});
  }

  Note note{.names = names, .replaced = status.stamp};
  Extents hashed;
  if (status.stamp.size <= hashed_whole_max) {
    hashed.add({0, status.stamp.size});
  } else {
    note.sealed_ns = 0;
    for (const Written* write : writes) hashed.add({write->offset, write->end()});
  }
  for (const Extent run : hashed.within({0, status.stamp.size})) {
    for (const auto [begin, end] : data_in(file, run).runs()) {
      std::ranges::move(hash_pieces({.time_ns = INT64_MAX, .offset = begin, .size = end - begin},
                                    bytes_of_file(file, begin)),
                        std::back_inserter(note.known));
      hashed.remove({begin, end});
    }
  }
  for (const auto [begin, end] : hashed.within({0, status.stamp.size}))  // These are holes.
    note.known.push_back({.time_ns = INT64_MAX, .offset = begin, .size = end - begin});
  for (const Written* write : PieceMatcher(file, writes).find_absent())
    note.known.push_back(*write);
  write_note(entry, note);
  try {
    if (link_if_possible(file, join(path_, entry), names.front())) {
      sync_path(path_);
      return entry;
    }
  } catch (const Error&) {
    drop(entry);
    throw;
  }
  drop(entry);
  return std::nullopt;
}

void KeptFolder::seal(const std::string& entry) const {
  const std::optional<Status> status = status_of(join(path_, entry));
  std::optional<Note> note =
      status && status->stamp.size > hashed_whole_max ? read_note(entry) : std::nullopt;
  if (!note || note->sealed_ns != 0 || note->replaced != status->stamp) return;
  note->sealed_ns = status->changed_ns;
  write_note(entry, *note);
}

// Nothing is synced, since the file is empty. Whoever writes to it and syncs commits the link too.
void KeptFolder::keep_emptied(int file, const std::string& name) {
  const std::string folder = join(path_, removed_folder);
  if (emptied_.empty()) {
    make();
    make_private_folder(folder);
    std::ignore = status_of(folder);         // Another node may have made it.
    std::ignore = status_of(folder + "/.");  // Or have taken an offer out of it.
  }
  emptied_.push_back(std::to_string(cached_status_of(file).value_or(Status()).id.inode));
  const std::string link = join(folder, emptied_.back());
  if (link_if_possible(file, link, name))
    std::ignore = ::symlink(name.c_str(), (link + std::string(path_suffix)).c_str());
}

std::string KeptFolder::offer_for(const std::string& path) const {
  return fmt::format("{}/{}/{:016x}{}", path_, removed_folder,
                     checksum(std::as_bytes(std::span(path))), offer_suffix);
}

// Of several files that the job has made at one path, it would remove all but the last again.
void KeptFolder::offer_last_emptied(const std::string& path) const {
  const std::string offer = offer_for(path);
  if (::symlink(emptied_.back().c_str(), offer.c_str()) == 0 || errno != EEXIST ||
      read_link(offer) == emptied_.back())
    return;
  ::unlink(offer.c_str());
  std::ignore = ::symlink("none", offer.c_str());
}

// Before the first rollback, the client's cache knows that this folder is missing.
bool KeptFolder::has_offer(const std::string& path) const {
  return cached_status_of(join(path_, removed_folder)) && status_of(offer_for(path));
}

void KeptFolder::take_offer(const std::string& path, const std::string& draft) const {
  const std::string offer = offer_for(path);
  const std::string link = join(parent_of(offer), read_link(offer).value_or("none"));
  const std::optional<Status> emptied = status_of(link);
  if (!emptied || emptied->stamp.size > 0 || emptied->links > 1 ||
      emptied->attributes != cached_status_of(draft).value_or(Status()).attributes ||
      ::utimensat(AT_FDCWD, link.c_str(), nullptr, 0) != 0 ||
      ::rename(link.c_str(), draft.c_str()) != 0)
    return;
  ::unlink((link + std::string(path_suffix)).c_str());
  ::unlink(offer.c_str());
}

void KeptFolder::keep_times(const std::vector<Time>& times) const {
  if (times.empty() || (::mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST)) return;
  const std::string list = join(path_, fmt::format("{}{}", times_prefix, journal_.writer()));
  edit_list<Time>(journal_, list, [&](std::vector<Time>& listed) {
    std::set<std::string_view> paths;
    for (const Time& time : times) paths.insert(time.path);
    std::erase_if(listed, [&](const Time& time) { return paths.contains(time.path); });
    std::ranges::copy(times, std::back_inserter(listed));
  });
}

void KeptFolder::give_times_back() const {
  for (const std::string& list : Journal::files_in(path_, times_prefix)) {
    for (const Time& time : read_list<Time>(list)) {
      std::optional<Status> status = status_of(time.path);
      if (!status || status->stamp != time.restored) continue;
      status->stamp.modified_ns = time.later_ns;
      reverse(OldTime{time.path, sighting_of(*status)});
    }
  }
}

// At the job's end, another node may have emptied the journal already.
bool KeptFolder::may_yet_be_written(const std::string& link, const std::string& old_path) const {
  if (!late_writers_) {
    std::vector<std::string> writers = journal_.writers();
    writers.push_back(journal_.writer());
    late_writers_.emplace(std::move(writers), !journal_.is_networked());
  }
  return late_writers_->have_open(link, old_path);
}

void KeptFolder::review_emptied(const std::vector<std::string>& inodes, bool is_final) const {
  const std::string folder = join(path_, removed_folder);
  for (const std::string& inode : inodes) {
    const std::string link = join(folder, inode);
    if (is_final && inode.ends_with(offer_suffix)) ::unlink(link.c_str());
    if (inode.ends_with(path_suffix) || inode.ends_with(offer_suffix)) continue;
    const std::string path_link = link + std::string(path_suffix);
    // In this order, since a writer may close the file at any time.
    const bool is_unused =
        is_final || (!journal_.is_networked() && try_to_lease(open_regular(link).get()));
    const Status status = look_up(link).value_or(Status());
    const auto old_path = [&] { return read_link(path_link).value_or("file"); };
    if ((status.stamp.size > 0 && status.links == 1) ||
        (is_final && may_yet_be_written(link, old_path()))) {
      const std::string name = old_path();
      const std::string entry = fmt::format("{}{}{}", stem_of(name), replaced_infix, inode);
      write_note(entry, {.names = {name}, .replaced = Stamp()});
      checked(::rename(link.c_str(), join(path_, entry).c_str()), "keep " + name);
    } else if (is_unused || status.links > 1) {
      ::unlink(link.c_str());
    } else {
      continue;
    }
    ::unlink(path_link.c_str());
  }
}

void KeptFolder::after_undo(bool is_share) const {
  if (journal_.is_networked()) return;
  const std::string folder = join(path_, removed_folder);
  review_emptied(is_share ? emptied_ : list_folder(folder), false);
  if (!is_share && ::rmdir(folder.c_str()) == 0) ::rmdir(path_.c_str());
}

void KeptFolder::ask_to_hold() const {
  with_room(path_, [this] { make(); });
  open_file(join(path_, hold_name), O_RDONLY | O_CREAT).reset();
}

void KeptFolder::ask_to_keep_results(const std::string& missed) const {
  const std::string link = join(path_, missed_name);
  with_room(link, [&] {
    make();
    // The restore that has left an older one may have been refused, and its file put back.
    if (status_of(link) && status_of(read_link(link).value_or(""))) ::unlink(link.c_str());
    if (::symlink(missed.c_str(), link.c_str()) != 0 && errno != EEXIST)
      throw_system_error("make " + shown(link));
  });
}

std::optional<KeptFolder::Reason> KeptFolder::reason_to_keep_all() const {
  if (!look_up(path_)) return std::nullopt;
  if (look_up(join(path_, missed_name))) return Reason::result;
  return look_up(join(path_, hold_name)) ? std::optional(Reason::held) : std::nullopt;
}

std::optional<std::string> KeptFolder::take_missed() const {
  const std::string link = join(path_, missed_name);
  const std::optional<std::string> missed = status_of(link) ? read_link(link) : std::nullopt;
  return missed && ::unlink(link.c_str()) == 0 ? missed : std::nullopt;
}

bool KeptFolder::claim(std::string_view occasion) const {
  const std::string job = journal_.writer().substr(0, journal_.writer().find('-'));
  const std::string path = join(path_, fmt::format("{}{}.{}", claim_prefix, job, occasion));
  try {
    if (!try_to_claim(journal_, path)) return false;
  } catch (const Error&) {
    return false;  // The disk is full, or the winner has moved the folder.
  }
  for (const std::string& other : Journal::files_in(path_, claim_prefix)) {
    if (other != path && !other.ends_with(job + ".end")) ::unlink(other.c_str());
  }
  return true;
}

void KeptFolder::drop_rewritten(bool drops_held, const std::function<void()>& on_progress) const {
  if (drops_held) ::unlink(join(path_, hold_name).c_str());
  for (const std::string& entry : entries()) {
    std::optional<Note> note =
        entry.find(replaced_infix) == std::string::npos ? read_note(entry) : std::nullopt;
    const Descriptor kept = note ? open_regular(join(path_, entry)) : Descriptor();
    if (!kept) continue;
    Extents left;
    if (!(note->is_held && drops_held)) {
      for (const Extent extent : note->extents) left.add(extent);
    }
    for (const std::string& name : note->names) {
      if (const Descriptor file = open_regular(name))
        remove_equal(kept.get(), file.get(), left, on_progress);
    }
    if (left.runs() == note->extents) continue;
    // An undo may have kept these bytes, and have yet to take them out of their file.
    if (!Journal::files_in(journal_.path(), "progress.").empty()) return;
    note->extents = left.runs();
    left.empty() ? drop(entry) : write_note(entry, *note);
  }
}

void KeptFolder::drop_if_unwritten(const std::string& entry,
                                   const std::function<void()>& on_progress) const {
  const std::optional<Note> note = read_note(entry);
  if (!note || !note->replaced || may_yet_be_written(join(path_, entry), note->names.front()))
    return;
  Descriptor file = open_regular(join(path_, entry));
  if (!file) return;
  Extents unproven;
  const Status status = status_through(file.get(), entry);
  const bool is_untouched = status.changed_ns != 0 && note->sealed_ns == status.changed_ns &&
                            note->replaced == status.stamp;
  if (status.links == 1 && !is_untouched) {  // With more links, no copy has taken its place.
    std::vector<const Written*> known;
    for (const Written& write : note->known) known.push_back(&write);
    PieceMatcher matcher(file.get(), known);
    matcher.match({0, UINT64_MAX}, [&](const MatchedBlock& block) {
      on_progress();
      for (const auto [begin, end] : block.runs(false)) {
        const ByteView bytes = block.bytes.subspan(begin - block.offset, end - begin);
        if (begin < note->replaced->size || !is_all_zeros(bytes)) unproven.add({begin, end});
      }
    });
    matcher.find_moved(unproven);
    // Nothing is lost with bytes that the copy still has.
    for (const std::string& name : note->sealed_ns ? note->names : Names()) {
      if (const Descriptor copy = open_regular(name))
        remove_equal(file.get(), copy.get(), unproven, on_progress);
    }
  }
  file.reset();  // NFS cannot remove a file that is open.
  if (unproven.empty()) drop(entry);
}

void KeptFolder::on_checkpoint(std::uint64_t version) const {
  if (!status_of(path_) || !claim(std::to_string(version))) return;
  journal_.check_fence();
  drop_rewritten(true, [] {});
}

// If the place beside the journal cannot be written, the folder stays where it is.
void KeptFolder::move_out(Descriptor folder) {
  const std::string job = journal_.writer().substr(0, journal_.writer().find('-'));
  std::string place = journal_.path(fmt::format("../tocsin-kept-{}", job));
  if (status_of(place)) place += fmt::format("-{:08x}", std::random_device()());
  if (::rename(path_.c_str(), place.c_str()) != 0) return;
  moved_ = std::move(folder);
  path_ = path_through(moved_.get());
  ::rmdir(shown(journal_.path()).c_str());  // Another node may have emptied it already.
}

void KeptFolder::on_end(const ListKept& end, bool has_had_checkpoint,
                        const std::function<void(const Kept&)>& report) {
  try {
    Aside::put_back_all(journal_, *this);
  } catch (const Error&) {
    // Another node may be doing the same, or be removing the journal.
  }
  if (!status_of(path_)) return;
  Descriptor folder(::open(path_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!folder || !claim("end")) return;
  if (!status_of(path_)) {  // Another node has won, moved the folder and removed its own claim.
    const std::string moved = path_through(folder.get());
    for (const std::string& claim : Journal::files_in(moved, claim_prefix)) ::unlink(claim.c_str());
    return void(::rmdir(shown(moved).c_str()));
  }
  if (end.is_final) move_out(std::move(folder));
  Instant reported = Clock::now();
  const auto on_progress = [&] {
    if (Clock::now() < reported + 1s) return;
    report({});
    reported = Clock::now();
  };
  try {
    const std::string emptied = join(path_, removed_folder);
    review_emptied(list_folder(emptied), end.is_final);
    ::rmdir(emptied.c_str());
    drop_rewritten(end.is_final || has_had_checkpoint, on_progress);
    for (const std::string& entry : end.is_final ? entries() : std::vector<std::string>())
      drop_if_unwritten(entry, on_progress);
    if (end.is_final) give_times_back();
  } catch (const Error&) {
    // What could not be looked at stays, and is listed.
  }

  Kept kept;
  for (const std::string& entry : entries()) {
    const std::optional<Note> note = read_note(entry);
    // A later run will look at its contents.
    if (!end.is_final && note &&
        note->replaced == status_of(join(path_, entry)).value_or(Status()).stamp) {
      continue;
    }
    kept.files.push_back(describe(entry, note));
  }
  if (end.is_final) tidy_up(kept);
  report(kept);
}

// Leaves the folder with only what the user needs, or removes it.
void KeptFolder::tidy_up(const Kept& kept) const {
  for (const std::string& hidden : Journal::files_in(path_, ".")) ::unlink(hidden.c_str());
  if (kept.files.empty()) return void(::rmdir(shown(path_).c_str()));
  std::string list;
  for (const KeptFile& file : kept.files) list += file.description + '\n';
  const Descriptor file(
      ::open(join(path_, list_name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  std::ignore = ::write(file.get(), list.data(), list.size());
}

KeptFile KeptFolder::describe(const std::string& entry, const std::optional<Note>& note) const {
  const std::string path = join(path_, entry);
  KeptFile kept{.path = note ? note->names.front() : "",
                .place = shown(path),
                .size = status_of(path).value_or(Status()).stamp.size};
  if (!note) {
    kept.description = fmt::format("{} has bytes that a rollback has kept", kept.place);
  } else if (note->replaced) {
    kept.description = fmt::format(
        "{} was {} after a rollback had {}. The old file is {}", kept.path,
        may_yet_be_written(path, kept.path) ? "still open for writing" : "written to",
        note->replaced == Stamp() ? "removed it" : "put a copy in its place", kept.place);
  } else {
    kept.size = size_of(note->extents);
    kept.description = fmt::format(
        "a rollback took {} bytes out of {}, {}. They are in {}, at their old offsets from {} on",
        kept.size, kept.path,
        note->is_held ? "which the last run wrote after its checkpoint"
        : entry.find(result_infix) != std::string::npos
            ? "which the job had written before a file went or changed"
            : "which may be somebody else's",
        kept.place, note->extents.empty() ? 0 : note->extents.front().begin);
  }
  return kept;
}

}  // namespace tocsin::snapshot::files
