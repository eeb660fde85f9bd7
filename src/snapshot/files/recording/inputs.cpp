#include "snapshot/files/recording/inputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "base/build_id.hpp"
#include "base/overloaded.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/path_walk.hpp"
#include "snapshot/image/host_services.hpp"

namespace tocsin::snapshot::files {
namespace {

using image::FileEdition;
using Use = Input::Use;
using Verdict = FileEdition::Verdict;

// The program waits while a file that it opens is read for its checksum. A small file always is. Of
// larger ones, so many bytes are in each version, and the rest waits for the next checkpoint.
constexpr std::uint64_t small_size = 64 << 10;
constexpr std::uint64_t bytes_per_version = 64 << 20;

bool may_read(const change::Open& open) {
  return (open.flags & O_ACCMODE) != O_WRONLY && (open.flags & (O_TRUNC | O_EXCL)) == 0;
}

bool is_code(const std::string& path) { return is_elf_file(open_to_read(path).get()); }

std::uint64_t folder_inode_of(const std::string& path) {
  return cached_status_of(parent_of(path)).value_or(Status{}).id.inode;
}

// For an input that the job has touched. If it still has the bytes that were read, notes its new
// stamp.
bool renew_if_same(Input& input) {
  const FileEdition& old = input.edition;
  if (old.is_settled != 0 && input.folder_inode != 0 &&
      cached_status_of(input.path).value_or(Status{}).changed_ns == old.changed_ns)
    return true;
  std::optional<FileEdition> found = edition_at(input.path);
  if (!found || found->size != old.size) return false;
  if (old.checksum != 0 ? old.compare(open_to_read(input.path).get()) != Verdict::same
                        : found->handle != old.handle || found->modified_ns != old.modified_ns) {
    return false;
  }
  found->checksum = old.checksum;
  input.edition = *found;
  input.folder_inode = folder_inode_of(input.path);
  return true;
}

// The path of a file whose bytes the call keeps, so that they become the caller's. Otherwise empty.
std::string taken_over_by(const change::Change& change) {
  const auto find =
      Overloaded{[](const change::Open& open) {
                   return (open.flags & (O_TRUNC | O_EXCL)) == 0 ? open.file : "";
                 },
                 [](const change::Truncate& cut) { return cut.size > 0 ? cut.file : ""; },
                 [](const change::Create& link) { return link.source; },
                 [](const change::Rename& rename) { return rename.path; },
                 [](const change::SetAttributes& set) { return set.file; },
                 [](const change::SetTimes& set) { return set.file; },
                 [](const change::SetExtendedAttribute& set) { return set.file; },
                 [](const auto&) { return std::string(); }};
  return std::visit(find, change);
}

// Gives the hard links that the call moves their new names. The call may yet fail, so the old names
// stay too, but only a name that is there can move: each rename could otherwise double them.
void follow_rename(std::map<std::string, std::string>& link_sources, const change::Rename& rename) {
  std::map<std::string, std::string> moved;
  for (auto link = link_sources.lower_bound(rename.path);
       link != link_sources.end() && link->first.starts_with(rename.path); ++link) {
    if (is_at_or_under(link->first, rename.path) && status_of(link->first))
      moved[rename.to + link->first.substr(rename.path.size())] = link->second;
  }
  link_sources.erase(rename.path);
  for (const auto& [link, source] : moved) link_sources[link] = source;
}

}  // namespace

void Inputs::before(const change::Change& change, NodeId node) {
  const auto* open = std::get_if<change::Open>(&change);
  if (open == nullptr || may_read(*open)) {
    for (Addition& addition : additions_) addition.before_use(taken_over_by(change));
  }
  if (open != nullptr && may_read(*open)) {
    before_reading(open->file, node);
    if (entries_.contains({open->file, node})) note_alias({open->as_given(), open->file}, node);
    return;
  }
  if (residents_.has_guests()) check_guest(taken_over_by(change), node);
  note_relabelled(change, node);
  note_made_name(change);
}

// The job uses a file that it links, renames or gives a mode, and may read it under any name.
void Inputs::note_relabelled(const change::Change& change, NodeId node) {
  const std::string path = taken_over_by(change);
  if (path.empty() || std::holds_alternative<change::Open>(change) ||
      std::holds_alternative<change::Truncate>(change) || is_kernel_interface(path) ||
      (changed_.contains(path) && !relabelled_.contains(path)))
    return;
  const std::optional<Status> found = cached_status_of(path);
  if (!found || exemptions_.covers(path)) return;
  const bool names_it = std::holds_alternative<change::Create>(change) ||
                        std::holds_alternative<change::Rename>(change);
  if (const auto edition =
          note_seen(path, *found, node) && names_it ? edition_at(path) : std::nullopt)
    log_.append(node, version_, ReadLog::Relabelled{describe(path, *edition, -1)});
  relabelled_.insert(path);
  if (const auto* link = std::get_if<change::Create>(&change)) relabelled_.insert(link->path);
  if (const auto* rename = std::get_if<change::Rename>(&change)) relabelled_.insert(rename->to);
}

void Inputs::note_outcome(const Lookup& lookup, NodeId node, pid_t rank) {
  if (lookup.executes()) return;  // A miss is only a step of a search of PATH.
  if (lookup.kind == Lookup::Kind::lists) {
    if (!exemptions_.covers_folder(lookup.path)) listings_.on_listing(lookup, node, rank);
    return;
  }
  if (lookup.kind == Lookup::Kind::tests) listings_.on_test(lookup);
  if (lookup.kind == Lookup::Kind::discards) listings_.on_discard(lookup, node, rank);
  absences_.note_name(lookup.path);
  if (lookup.kind == Lookup::Kind::discards) return absences_.forget(lookup.path);
  if (const std::optional<Status> found = cached_status_of(lookup.path)) {
    absences_.forget(lookup.path);
    if ((!lookup.opens_file || !found->is_regular()) && !changed_.contains(lookup.path))
      note_seen(lookup.path, *found, node);
  } else if (is_absence(errno)) {
    exemptions_.covers(lookup.path) ? absences_.on_missing_exempt(lookup, rank)
                                    : absences_.on_missing(lookup, node, rank);
  }
}

// `realpath` reads a link in order to go there, and `ls -l` only to show it. So a resolved link
// counts once the node goes on from its target, by an absolute path or a folder's descriptor. One
// that leads to the job's working folder never does, since the job knows that way anyhow.
void Inputs::note_links(const Lookup& lookup, NodeId node) {
  if (!lookup.is_from_working_folder && !resolved_.empty()) {
    for (std::string place = lookup.path; place != "/"; place = parent_of(place)) {
      const auto resolved = resolved_.extract({place, node});
      if (!resolved) continue;
      for (const auto& [path, version] : resolved.mapped()) {
        // If the job has changed the link before the last cut, no record shows that any longer.
        if (version == version_ || resolve_path(path) == place) note_alias({path, place}, node);
      }
    }
  }
  const bool executes = lookup.executes();
  if (!executes && lookup.kind != Lookup::Kind::enters && lookup.kind != Lookup::Kind::resolves)
    return;
  const std::string real = resolve_path(lookup.path);
  if (real == lookup.path || !cached_status_of(real)) return;
  if (executes || lookup.kind == Lookup::Kind::enters) {
    note_alias({.path = lookup.path, .input = real, .is_entered = !executes}, node);
  } else if (!is_at_or_under(working_folder_, real)) {
    resolved_[{real, node}][lookup.path] = version_;
  }
}

// Each link on the way gets an alias of its own, since the job may own the ones before it.
void Inputs::note_alias(Alias alias, NodeId node) {
  const bool has_no_link = (std::filesystem::path(alias.path) / "").lexically_normal() ==
                           std::filesystem::path(alias.input) / "";
  if (!alias.path.starts_with('/') || is_kernel_interface(alias.path) || has_no_link) return;
  const auto known = aliases_.find({alias.path, node});
  if (known == aliases_.end() || known->second.opened_in != version_ ||
      known->second.alias.input != alias.input) {
    const std::vector<std::string> paths = paths_from_each_link(alias.path);
    for (const std::string& path : paths | std::views::drop(1))
      note_one_alias({.path = path, .input = alias.input, .is_entered = alias.is_entered}, node);
  }
  note_one_alias(std::move(alias), node);
}

void Inputs::note_one_alias(Alias alias, NodeId node) {
  AliasEntry& entry = aliases_.try_emplace({alias.path, node}, AliasEntry{alias}).first->second;
  alias.is_live = entry.alias.is_live || entry.alias.input != alias.input;
  alias.is_entered |= entry.alias.is_entered;
  if (entry.opened_in != version_ || entry.alias != alias) log_.append(node, version_, alias);
  entry = {std::move(alias), version_};
}

void Inputs::note_made_name(const change::Change& change) {
  if (const auto* create = std::get_if<change::Create>(&change)) {
    if (!create->source.empty()) {
      const auto earlier = link_sources_.find(create->source);
      link_sources_[create->path] =
          earlier != link_sources_.end() ? earlier->second : create->source;
    } else if (!create->folder_mode || !cached_status_of(create->path) ||
               left_folders().is_hidden(create->path)) {
      new_names_[create->path] |= !create->folder_mode;
    }
  } else if (const auto* remove = std::get_if<change::Remove>(&change)) {
    link_sources_.erase(remove->path);
    if (made_names_.contains(remove->path)) new_names_.try_emplace(remove->path);
  } else if (const auto* rename = std::get_if<change::Rename>(&change)) {
    before_rename(*rename);
  }
}

// Inputs follow their files. The call may yet fail, so both names stay until the next cut.
void Inputs::before_rename(const change::Rename& rename) {
  const std::optional<Status> status = status_of(rename.path);
  if (!status || rename.to.starts_with(rename.path + '/')) return;
  follow_rename(link_sources_, rename);
  std::vector<std::pair<NodeId, Entry>> moved;
  for (const std::string& name : {rename.path, rename.to}) {
    if (!status->is_regular()) new_names_[name] = true;
    for (auto found = entries_.lower_bound({name, NodeId{}});
         found != entries_.end() && found->first.first.starts_with(name); ++found) {
      if (!is_at_or_under(found->first.first, name)) continue;
      touch(found->second);
      if (name == rename.path && found->second.input.use != Use::updated)
        moved.emplace_back(found->first.second, found->second);
    }
  }
  for (auto& [node, entry] : moved) {
    const std::string& path = entry.input.path.replace(0, rename.path.size(), rename.to);
    if (!exemptions_.covers(path)) entries_[{path, node}] = entry;
  }
}

void Inputs::before_reading(const std::string& path, NodeId node) {
  // Python takes a module's bytecode in place of its source, at which it only looks.
  if (const std::string source = source_of_bytecode(path); !source.empty())
    return before_reading(source, node);
  if (exemptions_.covers(path)) return;
  check_guest(path, node);
  changed_.contains(path) ? note_read_back(path, node) : note_opened(path, node);
  // The user knows the file by its first name, and an editor may put a new one there.
  const auto link = link_sources_.find(path);
  if (link != link_sources_.end() && !exemptions_.covers(link->second))
    note_read_back(link->second, node);
}

// Most such files are the job's own, so they are spared a checksum until the cut has kept them.
void Inputs::note_read_back(const std::string& path, NodeId node) {
  if (const auto edition = relabelled_.erase(path) > 0 ? edition_at(path) : std::nullopt) {
    if (const Descriptor file = open_to_read(path); !is_elf_file(file.get()))
      log_opened(describe(path, *edition, file.get()), node);
  }
  if (entries_.contains({path, node})) return;
  if (const std::optional<FileEdition> edition = edition_at(path))
    entries_[{path, node}] = {.input = {.path = path, .edition = *edition, .is_touched = true},
                              .is_read_back = true};
}

bool Inputs::has_read_in(const std::string& path, NodeId node) const {
  for (auto entry = entries_.lower_bound({path, NodeId{}});
       entry != entries_.end() && entry->first.first.starts_with(path); ++entry) {
    const auto& [file, reader] = entry->first;
    if (is_at_or_under(file, path) && !residents_.are_apart(node, reader, file)) return true;
  }
  return false;
}

void Inputs::check_guest(const std::string& path, NodeId node) const {
  if (!residents_.is_guest(node, path) || owned_.belongs_to(path, node) || exemptions_.covers(path))
    return;
  const auto refuse = [&](std::string_view what) {
    throw Error(fmt::format(
        "{} here {}\n  If the hosts have the same file there, name it with --same-files.", path,
        what));
  };
  // Any node that began on the same disk may have read it there.
  bool was_read = false;
  for (auto entry = entries_.lower_bound({path, NodeId{}});
       entry != entries_.end() && entry->first.first == path; ++entry) {
    if (residents_.are_apart(node, entry->first.second, path) || changed_.contains(path)) continue;
    const Entry& known = entry->second;
    if (known.is_of_this_disk ||
        known.input.edition.compare(open_to_read(path).get()) == Verdict::same)
      return;
    was_read = true;
  }
  if (was_read)
    refuse("is another file than the one that it has read on its first host, or may be");
  if (edition_at(path) && !is_installed(path) && !is_code(path) && !staged_.is_copy(node, path))
    refuse("is on another disk than it was on the rank's first host, where the rank never read it");
}

void Inputs::note_opened(const std::string& path, NodeId node) {
  const std::optional<Status> status = cached_status_of(path);
  std::optional<FileEdition> edition =
      status && status->is_regular() ? edition_at(path) : std::nullopt;
  if (!edition) return;
  const auto [found, is_new] = entries_.try_emplace({path, node});
  Entry& entry = found->second;
  const bool is_logged = std::exchange(entry.opened_in, version_) == version_;
  entry.is_of_this_disk = true;
  const FileEdition old = entry.input.edition;
  if (!is_new && old.has_stamp_of(*edition) && (old.is_settled != 0 || old.checksum == 0)) {
    if (is_logged || entry.is_code) return;
    entry.is_older = log_opened(entry.input, node);
    note_reread(entry.input, node);
    return;
  }

  const Descriptor file = open_to_read(path);
  entry.is_code = is_elf_file(file.get());
  Input input = describe(path, *edition, entry.is_code ? -1 : file.get());
  edition = input.edition;
  const bool has_other_bytes =
      old.size != edition->size ||
      (old.checksum != 0 && edition->checksum != 0 && old.checksum != edition->checksum);
  input.is_live = entry.input.is_live || (!is_new && has_other_bytes);
  input.is_touched = entry.input.is_touched && !has_other_bytes;
  entry.input = std::move(input);
  entry.is_read_back = false;
  entry.progress = {};
  const bool is_news = !is_logged || has_other_bytes || !old.has_stamp_of(*edition);
  if (!is_news || entry.is_code) return;
  entry.is_older = log_opened(entry.input, node);
  if (!is_new) note_reread(entry.input, node);
}

Input Inputs::describe(const std::string& path, FileEdition edition, int file) {
  const bool is_small = edition.size <= small_size;
  if (file >= 0 && (is_small || edition.size <= budget_)) {
    edition.checksum = image::FileChecksum::of(file, edition.size);
    if (!is_small) budget_ -= edition.size;
  }
  return {.path = path, .edition = edition, .folder_inode = folder_inode_of(path)};
}

// Returns whether it was there at the last checkpoint.
bool Inputs::log_opened(const Input& input, NodeId node) {
  const bool is_older = is_before_version(input.edition.changed_ns, input.path) == true;
  log_.append(node, version_, input, owned_.belongs_to(input.path, node), is_older);
  // A new mode or link moves the ctime, and so does a move to this name. Either may have happened.
  if (!is_older) note_seen(input.path, cached_status_of(input.path).value_or(Status{}), node);
  return is_older;
}

// Returns whether it may have been there at the last checkpoint.
bool Inputs::note_seen(const std::string& path, const Status& found, NodeId node) {
  const std::int64_t since_ns = found.born_ns != 0 ? found.born_ns : found.stamp.modified_ns;
  if (is_before_version(since_ns, path) == false) return false;
  if (found.is_folder() && left_folders().is_hidden(path)) return false;  // The job gets ENOENT.
  log_.note_seen(node, version_, path);
  return true;
}

// A file server gives its files their times by its own clock, which only a write to it shows. A
// time that is older by far counts without that.
std::optional<bool> Inputs::is_before_version(std::int64_t time_ns, const std::string& path) {
  const std::int64_t age_ns = version_began_.time_since_epoch() / 1ns - time_ns;
  const std::optional<Status> status = age_ns > 1h / 1ns ? std::nullopt : cached_status_of(path);
  if (!status || caching_of(path, status->id.device) == Caching::none) return age_ns > 0;
  const Journal* journal = journals_.find_for(path);
  std::optional<std::int64_t>& lead_ns = clock_leads_[journal];
  if (!lead_ns && journal != nullptr) lead_ns = journal->clock_lead_ns();
  return lead_ns ? std::optional(age_ns + *lead_ns > 0) : std::nullopt;
}

// Each report is flooded, so they are limited to one in a version, for a few hundred files.
void Inputs::note_reread(const Input& input, NodeId node) {
  constexpr std::size_t paths_max = 256;
  if (version_ == 0 || !journals_.has_other_hosts() || journals_.is_home_shared() ||
      owned_.belongs_to(input.path, node))
    return;
  const bool is_due = input.is_live ? reread_.erase(input.path) > 0
                                    : reread_.contains(input.path) || reread_.size() < paths_max;
  if (!is_due) return;
  if (input.is_live || std::exchange(reread_[input.path], version_) != version_)
    on_reread_({.version = version_, .node = node, .subject = input});
}

void Inputs::on_changed_by_job(const std::string& path) {
  absences_.forget(path);
  if (!changed_.insert(path).second) return;
  absences_.forget_compressed(path);
  for (auto entry = entries_.lower_bound({path, NodeId{}});
       entry != entries_.end() && entry->first.first == path; ++entry)
    touch(entry->second);
}

void Inputs::touch(Entry& entry) {
  entry.input.is_touched = true;
  entry.input.edition.is_settled = 0;  // A store through a mapping need not move the ctime.
  entry.opened_in.reset();             // A rollback leaves it to the undo.
}

// A file that is still held for writing is compared once it is not.
void Inputs::drop_changed(const std::function<bool(const std::string&)>& may_have_written) {
  const auto stays = [&](Entry& entry) {
    Input& input = entry.input;
    if (auto before = std::exchange(entry.before_update, {})) input = std::move(*before);
    if (std::exchange(input.use, Use::closed) == Use::updated) return false;
    if (!input.is_touched || !entry.is_of_this_disk) return true;
    if (!may_have_written) return entry.opened_in.has_value();
    if (std::exchange(entry.is_read_back, false) && may_have_written(input.path)) return false;
    return changed_.contains(input.path) || renew_if_same(input);
  };
  for (auto entry = entries_.begin(); entry != entries_.end();)
    entry = stays(entry->second) ? std::next(entry) : entries_.erase(entry);
}

void Inputs::cut(std::uint64_t version, std::span<const HeldFile> held,
                 const std::function<bool(const std::string&)>& may_have_written) {
  version_ = version;
  version_began_ = std::chrono::system_clock::now();
  budget_ = bytes_per_version;
  relabelled_.clear();
  clock_leads_.clear();
  std::set<std::string> still_changing;
  for (const HeldFile& file : held) {
    if (file.may_write && changed_.contains(file.path)) still_changing.insert(file.path);
  }
  changed_ = std::move(still_changing);
  drop_changed(may_have_written);
  // Most processes map the same libraries, so each is looked at once.
  std::map<std::string, bool> is_library;
  for (const HeldFile& file : held) {
    if (file.is_executable && !is_library.contains(file.path))
      is_library[file.path] = is_code(file.path);
    if (!file.is_executable || !is_library[file.path]) note_held(file);
  }
  for (const auto& [name, diverts] : std::exchange(new_names_, {})) {
    if (status_of(name)) {
      made_names_[name] |= diverts;
    } else if (!made_names_[name]) {
      made_names_.erase(name);
    }
  }
  absences_.cut();
  listings_.cut();
  aliases_at_cut_ = aliases_;
  at_cut_ = entries_;
  std::erase_if(at_cut_, [this](const auto& entry) {
    return entry.second.input.use == Use::closed && changed_.contains(entry.first.first);
  });
}

// An image leaves out the pages of a mapped file, so even one of the system's has to be the same.
void Inputs::note_held(const HeldFile& held) {
  const std::string& path = held.path;
  const bool is_exempt =
      held.is_mapped && !held.may_write
          ? exemptions_.is_vouched_for(path) || image::is_cache_of_host_service(path)
          : exemptions_.covers(path);
  if (!held.may_read || is_exempt) return;
  const Use use = changed_.contains(path) ? Use::updated : held.is_mapped ? Use::mapped : Use::open;
  auto found = entries_.find({path, held.node});
  if (found != entries_.end() && found->second.input.use != Use::closed) {
    found->second.input.use = std::max(found->second.input.use, use);
    return;
  }
  const std::optional<FileEdition> edition = edition_at(path);
  if (!edition) return;
  if (use == Use::mapped && !held.may_write && image::is_table_of_c_library(path, edition->size))
    return void(entries_.erase({path, held.node}));  // The image compares it, as it does code.
  Entry& entry = entries_[{path, held.node}];
  const FileEdition& old = entry.input.edition;
  if (use == Use::updated && entry.input.is_touched) entry.before_update = entry.input;
  if (!old.has_stamp_of(*edition) || old.is_settled == 0) {
    entry.input.edition = *edition;
    entry.progress = {};
  }
  entry.input.path = path;
  entry.input.use = use;
  entry.input.may_be_ahead = false;
  entry.is_of_this_disk = true;
}

std::vector<InputReading> Inputs::unread() const {
  std::vector<InputReading> readings;
  for (const auto& [key, entry] : at_cut_) {
    const Input& input = entry.input;
    const bool is_saved = !entry.is_code || input.use != Use::closed;
    if (is_saved && entry.is_of_this_disk && input.use != Use::updated &&
        input.edition.checksum == 0)
      readings.push_back({key.second, input, entry.progress});
  }
  return readings;
}

void Inputs::on_read(std::span<const InputReading> readings) {
  for (const InputReading& reading : readings) {
    const Key key{reading.input.path, reading.node};
    Entry& saved = at_cut_.at(key);
    // The program has run meanwhile, and may have opened a newer edition.
    const auto present = entries_.find(key);
    if (present != entries_.end() && present->second.input.edition.checksum == 0 &&
        present->second.input.edition.has_stamp_of(saved.input.edition)) {
      present->second.input.edition = reading.input.edition;
      present->second.progress = reading.progress;
    }
    saved.input = reading.input;
  }
}

void Inputs::save(NodeRecord& record) const {
  for (const auto& [key, entry] : at_cut_) {
    if (key.second == record.node && (!entry.is_code || entry.input.use != Use::closed))
      record.inputs.push_back(entry.input);
  }
  for (const auto& [key, entry] : aliases_at_cut_) {
    if (key.second == record.node) record.aliases.push_back(entry.alias);
  }
  absences_.save(record);
  listings_.save(record);
  for (const auto& [path, diverts] : made_names_) record.made_names.push_back({path, diverts});
}

void Inputs::adopt(std::span<const ReadLog::Note> notes, NodeId node) {
  constexpr std::uint64_t after_any_checkpoint = UINT64_MAX;
  std::map<NodeId, Disks> disks_of_host;
  for (const ReadLog::Note& note : notes) {
    const auto* input = std::get_if<Input>(&note.subject);
    if (input == nullptr) continue;
    if (!disks_of_host.contains(note.host))
      disks_of_host[note.host] = residents_.first_record_of(note.host).first_disks;
    if (!disks_of_host[note.host].differ_at(input->path, residents_.disks())) {
      // This host may have run the node since, and have seen the file change.
      Entry& entry = entries_[{input->path, node}];
      if (!entry.input.is_live)
        entry = {.input = *input, .opened_in = after_any_checkpoint, .is_older = note.is_older};
    } else if (!note.is_own) {
      read_elsewhere_[{input->path, node}] = *input;
    }
  }
}

std::vector<ReadLog::Note> Inputs::notes_since(std::uint64_t version, NodeId node, NodeId host,
                                               bool is_thorough) const {
  std::vector<ReadLog::Note> notes;
  const auto add = [&](const Key& key, const Entry& entry) {
    if (key.second != node || entry.is_code) return;
    const bool is_older = entry.is_older || (is_thorough && !entry.input.is_live);
    notes.push_back(
        {.host = host, .subject = entry.input, .is_older = is_older, .version = UINT64_MAX});
  };
  for (const auto& [key, entry] : before_rollbacks_) {
    if (is_thorough) add(key, entry);
  }
  for (const auto& [key, entry] : entries_) {
    if (is_thorough || entry.opened_in >= version) add(key, entry);
  }
  return notes;
}

bool Inputs::has_cleared(const Addition& addition) const {
  using enum Addition::Kind;
  const auto& [kind, node, path, sought, folder_modified_ns, has_used_old, has_used_new] = addition;
  if (kind >= in_listed_folder && has_used_old && !has_used_new) return false;
  if (kind == in_others_folder || !residents_.first_disks().contains(node) || !status_of(path))
    return true;
  if (kind == empty_file) return !absences_.contains(sought, node);
  if (listings_.is_polled(sought, node)) return true;
  const auto written = changed_.lower_bound(sought + '/');
  return kind == in_listed_folder &&
         ((written != changed_.end() && is_at_or_under(*written, sought)) ||
          status_of(sought).value_or(Status{}).stamp.modified_ns != folder_modified_ns);
}

std::optional<std::string> Inputs::find_missed() const {
  const auto missed =
      std::ranges::find_if_not(additions_, std::bind_front(&Inputs::has_cleared, this));
  return missed != additions_.end() ? std::optional(missed->path) : std::nullopt;
}

void Inputs::restore(std::uint64_t version, std::span<const NodeRecord> records) {
  version_ = version;
  version_began_ = std::chrono::system_clock::now();
  budget_ = bytes_per_version;
  relabelled_.clear();
  clock_leads_.clear();
  entries_.merge(before_rollbacks_);
  before_rollbacks_ = std::exchange(entries_, {});
  if (version == 0) before_rollbacks_.clear();
  changed_.clear();
  aliases_.clear();
  resolved_.clear();
  made_names_.clear();
  new_names_.clear();
  absences_.restore(records);
  listings_.restore(records);
  link_sources_.clear();
  for (std::uint64_t& reported_in : reread_ | std::views::values) reported_in = 0;
  for (const NodeRecord& record : records) {
    for (const Alias& alias : record.aliases) aliases_[{alias.path, record.node}] = {alias};
    for (const MadeName& name : record.made_names) made_names_[name.path] |= name.diverts;
    for (const Input& input : record.inputs) {
      if (input.use == Use::updated) {
        changed_.insert(input.path);
      } else {
        entries_[{input.path, record.node}] = {
            .input = input,
            .is_of_this_disk =
                input.use != Use::closed || !residents_.is_guest(record.node, input.path)};
      }
    }
    for (const auto& [key, input] : read_elsewhere_) {
      if (key.second == record.node && residents_.is_guest(record.node, input.path))
        entries_.try_emplace(key, Entry{.input = input, .is_of_this_disk = false});
    }
  }
}

}  // namespace tocsin::snapshot::files
