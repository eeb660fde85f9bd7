// NodeFiles' answers to the requests of a checkpoint, and to those of a host that leaves at one.
#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <ranges>
#include <sstream>

#include "base/mark_file.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/step_files.hpp"
#include "snapshot/files/undo/earlier_results.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/image/exempt_paths.hpp"
#include "snapshot/tracer/node_files.hpp"

namespace tocsin::snapshot::files {
namespace {

// By inode, each with its path.
std::multimap<std::uint64_t, std::string> files_mapped_shared(pid_t process) {
  std::multimap<std::uint64_t, std::string> files;
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    std::string range, permissions, offset, device, path;
    std::uint64_t inode = 0;
    std::istringstream fields(line);
    std::getline(fields >> range >> permissions >> offset >> device >> inode >> std::ws, path);
    if (permissions.ends_with('s')) files.emplace(inode, path);
  }
  return files;
}

int flags_of(pid_t process, const std::string& descriptor) {
  const std::string fdinfo = "fdinfo" + descriptor.substr(descriptor.rfind('/'));
  return static_cast<int>(std::strtol(proc_field(process, fdinfo, "flags").c_str(), nullptr, 8));
}

// Those that another host must have too, if it is to take over the processes.
std::vector<std::string> paths_to_find(std::span<const HeldFile> held) {
  std::set<std::string> paths;
  for (const HeldFile& file : held) {
    if (file.is_executable || (file.is_mapped && image::is_system_file(file.path))) continue;
    const std::optional<Status> status = reachable_status_of(file.path);
    if (status && (status->is_regular() || status->is_folder() || status->is_pipe()))
      paths.insert(file.path);
  }
  return {paths.begin(), paths.end()};
}

}  // namespace

NodeFiles::Work NodeFiles::on(const Cut& cut) {
  views_.check();
  last_cut_ = version_ = cut.version;
  if (outputs_.is_durable()) outputs_.states().before_save(contents().changed_ranges());
  const std::multimap<std::uint64_t, Contents::Mapped> mapped = contents().end_all();
  // A burst that the last cut has carried over began before that cut had read its file.
  for (const Contents::Mapped& file : mapped | std::views::values) {
    if (file.is_writable) outputs_.states().on_stores(shown(path_through(file.handle.get())));
  }
  const std::set<FileId> locked = recorder_.end_version();
  unsynced_.merge(outputs_.take_unsynced());
  journals_.start_logs(cut.version);
  contents().needed().start_version(cut.version);
  if (outputs_.is_durable()) unmarked_version_ = cut.version;
  for (const Journal& journal : journals_.opened() | std::views::values) {
    if (!left_folders().is_empty()) left_folders().read_notes_of(journal);
  }
  if (cut.precedes_departure) journals_.open_listed();
  for (const pid_t process : tracer_.processes()) carry_over(process, mapped, locked);
  if (contents().has_unwatched_mappings()) {
    std::multimap<std::uint64_t, std::string> shared;
    for (const pid_t process : tracer_.processes()) shared.merge(files_mapped_shared(process));
    contents().review_unwatched_mappings(shared);
  }
  record_hidden_files(tracer_.processes(), journals_);
  const std::vector<HeldFile> held = hold_needed_files();
  recorder_.note_held(held);
  std::function<bool(const std::string&)> may_have_written;
  if (outputs_.is_durable())
    may_have_written = [this](const auto& path) {
      return outputs_.states().may_have_written(path);
    };
  inputs_.cut(cut.version, held, may_have_written);
  std::vector<std::string> warnings = lost_work_.review(cut.version);
  read_log_.close();
  adopt_empty_folders(held);
  owned_.prune();
  // All hosts of this job have the home journal's disk. See `reclaim_outputs` for a later job.
  if (!notes_software_) {
    owned_.forget_files([this](const std::string& path) {
      return !exemptions_.may_be_cleaned(path) && journals_.find_for(path) == &journals_.home();
    });
  }
  // A job of one host learns only from a newcomer which of its disks are its own.
  if (const std::size_t count = staged_.has_no_survey() ? residents_.read_lists() : 0;
      count > surveyed_host_count_) {
    surveyed_host_count_ = count;
    staged_.survey(std::bind_front(&Residents::is_disk_per_host, &residents_));
  }
  records_.clear();
  for (const auto& [node, disks] : residents_.first_disks())
    records_.push_back({node, disks, residents_.disks()});
  staged_.save(records_);
  if (outputs_.is_durable()) waived_.save(held, records_);
  for (NodeRecord& record : records_) {
    views_.adopt_staged_folders(record.node);
    owned_.save(record);
    links_.save(record);
    software_.save(record);
  }
  std::vector<CarriedSize> carried = carried_.pack(records_);
  ledger_.on_cut(cut.version, records_);
  for (NodeRecord& record : records_) held_inodes_.save(held, record);
  is_leaving_ = cut.is_leaving;
  held_list_.inodes = cut.printed_to;
  releases_.note_written(journals_.home().writer());
  pages_ = save_outputs(cut);
  return {
      .answer = {.warnings = std::move(warnings),
                 .manifest = note_manifest(cut.version),
                 .shared_nameless_file =
                     journals_.has_other_hosts()
                         ? nameless_.find_shared(cut.version, tracer_.processes(), journals_)
                         : std::nullopt,
                 .held_paths = cut.is_leaving ? paths_to_find(held) : std::vector<std::string>(),
                 .carried = std::move(carried),
                 .was_signalled = tracer_.take_was_signalled(),
                 .wanted_floor = note_held_if_awaited(cut.version)}};
}

std::uint64_t NodeFiles::note_held_if_awaited(std::uint64_t version) {
  const std::optional<std::uint64_t> wanted = releases_.wanted_floor();
  if (!wanted || held_list_.node_count == 0) return wanted.value_or(0);
  std::set<pid_t> processes = tracer_.processes();
  processes.insert(::getppid());  // The agent has the files of --output-dir.
  for (const pid_t process : processes) {
    for (const std::string& descriptor : descriptors_of(process)) {
      const Status status = cached_status_of(descriptor).value_or(Status{});
      if (status.is_regular() && status.links > 0) held_list_.inodes.push_back(status.id.inode);
    }
    for (const auto& [inode, path] : files_mapped_shared(process)) {
      if (!path.starts_with("/memfd:") && !is_kernel_interface(path))
        held_list_.inodes.push_back(inode);
    }
  }
  releases_.note_held(version, journals_.home().writer(), held_list_);
  return *wanted;
}

// A rank may work in a $TMPDIR that no other host has, and have written nothing there so far.
void NodeFiles::adopt_empty_folders(std::span<const HeldFile> held) {
  for (const HeldFile& each : held) {
    if (each.is_mapped || !residents_.disks().is_local(each.path) ||
        owned_.belongs_to(each.path, each.node))
      continue;
    const Status status = status_of(each.path).value_or(Status{});
    std::error_code unreadable;
    if (status.is_folder() && status.attributes.owner == ::geteuid() &&
        std::filesystem::is_empty(each.path, unreadable) && residents_.is_disk_per_host(each.path))
      owned_.share(each.path, each.node);
  }
}

NodeFiles::Work NodeFiles::on(const Carry& carry) {
  const int shard = carry.shard ? carry.shard->get() : -1;
  if (carry.action == Carry::Action::take) {
    reconciler_.take(carry.node, shard);
  } else if (carry.action == Carry::Action::fill) {
    for (NodeRecord& record : records_) {
      if (record.node == carry.node) fill_shard(record.local.carried, shard);
    }
  } else {
    carried_.cancel(records_);
    return {.answer = {.manifest = note_manifest(last_cut_.value_or(0))}};
  }
  return {};
}

Bytes NodeFiles::note_manifest(std::uint64_t version) {
  Bytes manifest = outputs_.manifest(journals_.home().writer());
  outputs_.note_version(version);
  return manifest;
}

NodeFiles::Work NodeFiles::on(const CheckParting& check) {
  if (const auto file = find_out_of_reach(outputs_.manifest(journals_.home().writer()), journals_,
                                          job_, check.heirs, check.leaver)) {
    throw Error(fmt::format(
        "its ranks would be parted from {}, which another node has written on their disk", *file));
  }
  return {};
}

NodeFiles::Work NodeFiles::on(const CheckArrival& check) {
  journals_.open_listed();
  for (const Bytes& manifest : check.manifests) {
    if (const std::optional<std::string> file = open_journals_of(manifest, journals_))
      throw Error(fmt::format("it holds the only copy of {}", *file));
  }
  std::vector<NodeRecord> records = check.records;
  const std::set<std::string> arriving = reconciler_.check_arrival(records, owned_);
  for (const std::string& path : check.held_paths) {
    if (!arriving.contains(path) && !reachable_status_of(path))
      throw Error(fmt::format("its ranks use {}, which another node lacks", path));
  }
  const InputChecks checks(journals_, exemptions_, residents_.disks(), records, false, {});
  if (const std::optional<std::string> path = checks.find_namesake())
    throw Error(fmt::format("its ranks use {}, which is another file on another node", *path));
  return {};
}

std::vector<OutputPages::Page> NodeFiles::save_outputs(const Cut& cut) {
  if (!outputs_.is_durable()) return {};
  std::map<std::string, int> open_files;
  for (const pid_t process : tracer_.processes()) {
    for (const std::string& descriptor : descriptors_of(process)) {
      const std::optional<std::string> path = read_link(descriptor);
      if (!path || !outputs_.states().knows(*path)) continue;
      outputs_.states().on_used(*path, tracer_.families().first_of(process));
      const int flags = flags_of(process, descriptor);
      // It counts as appended to only if it is through every descriptor that writes.
      const int use = (flags & O_ACCMODE) == O_RDONLY ? O_APPEND : flags;
      open_files.try_emplace(*path, use).first->second &= use;
    }
  }
  return outputs_.states().save(open_files, cut.families, cut.version);
}

// What a process has open, mapped or locked, it keeps in the new version with no call that is
// trapped.
void NodeFiles::carry_over(pid_t process,
                           const std::multimap<std::uint64_t, Contents::Mapped>& mapped,
                           const std::set<FileId>& locked) {
  for (const std::string& descriptor : descriptors_of(process)) {
    if (const std::optional<std::string> path = read_link(descriptor)) {
      if (outputs_.is_only_synced(*path) && (flags_of(process, descriptor) & O_ACCMODE) != O_RDONLY)
        outputs_.sync_if_ignored(*path);
    }
    const std::optional<Status> status =
        locked.empty() ? std::nullopt : cached_status_of(descriptor);
    if (!status || !locked.contains(status->id)) continue;
    const HeldLock held =
        status->is_pipe() ? HeldLock::exclusive : lock_held_by(process, descriptor);
    if (held != HeldLock::none) recorder_.record_lock({descriptor, held == HeldLock::shared});
  }
  if (mapped.empty() && !outputs_.is_durable()) return;
  const std::multimap<std::uint64_t, std::string> shared = files_mapped_shared(process);
  // A mapping that is read-only now may be made writable.
  for (const std::string& path : shared | std::views::values) outputs_.sync_if_ignored(path);
  for (const auto& [inode, file] : mapped) {
    if (!shared.contains(inode)) continue;
    contents().before_mapping({path_through(file.handle.get()), file.is_writable});
    const std::optional<Status> status =
        file.is_writable ? cached_status_of(file.handle.get()) : std::nullopt;
    if (status && marked_mappings_.insert(status->id).second) {
      if (const Journal* journal = journals_.find_on(status->id.device))
        std::ignore = leave_mark(journal->path(), mapping_mark(inode));
    }
  }
}

NodeFiles::Work NodeFiles::on(const Sync& sync) {
  Answer answer;
  TemporaryFiles temporary;
  if (sync.is_last) {
    views_.check();
    if (const std::optional<std::string> missed = inputs_.find_missed()) {
      return {.answer = {
                  .error = fmt::format(
                      "it has gone on without {}, which somebody added while it was stopped\n"
                      "  If that is no input, remove it or name it with --same-files, and run the "
                      "job again.",
                      *missed)}};
    }
    // The agent has the inherited files, and those of --output-dir.
    for (const std::string& descriptor : descriptors_of(::getppid()))
      releases_.on_written(read_link(descriptor).value_or(""));
    releases_.note_written(journals_.home().writer());
    contents().end_idle_bursts(Instant::max());
    contents().flush_open_bursts();
    answer.warnings = lost_work_.review(std::nullopt);
    read_log_.close();
    unsynced_.merge(outputs_.take_unsynced());
    owned_.prune();
    temporary = list_temporary_files(owned_, residents_, exemptions_);
  }
  return {.answer = answer,
          .rest = [this, temporary, unsynced = std::exchange(unsynced_, {}),
                   version = std::exchange(unmarked_version_, {})] {
            unsynced.sync();
            archive_for_step(journals_.checkpoint_folder(), temporary);
            if (!version) return;
            if (journals_.is_checkpoint_folder_renamed()) marks_.set_folder_renamed(true);
            marks_.add_version(*version);
          }};
}

// The checkpoint is confirmed only afterwards, so a large input is read over several. But a host
// that is leaving has no later one.
NodeFiles::Work NodeFiles::on(const ReadInputs&) {
  constexpr std::uint64_t bytes_per_checkpoint = 1 << 30;
  readings_ = inputs_.unread();
  staged_readings_ = staged_.unread();
  std::erase_if(staged_readings_, [this](const InputReading& reading) {
    return std::ranges::all_of(records_, [&](const NodeRecord& record) {
      return residents_.is_guest(record.node, reading.input.path) ||
             inputs_.has_read_in(reading.input.path, record.node);
    });
  });
  if (readings_.empty() && staged_readings_.empty()) return {};
  return {.rest = [this, budget = is_leaving_ ? UINT64_MAX : bytes_per_checkpoint] {
    read_inputs(readings_, budget);
    read_inputs(staged_readings_, bytes_per_checkpoint);
  }};
}

NodeFiles::Work NodeFiles::on(const TakeRecords&) {
  inputs_.on_read(std::exchange(readings_, {}));
  staged_.on_read(std::exchange(staged_readings_, {}), records_);
  for (NodeRecord& record : records_) inputs_.save(record);
  Work work{.answer = {.records = std::exchange(records_, {})}};
  for (const OutputPages::Page& page : std::exchange(pages_, {}))
    work.answer.outputs.push_back(*page);
  return work;
}

NodeFiles::Work NodeFiles::on(const Forget& forget) {
  contents().needed().forget_before(forget.needed);
  outputs_.forget_before(forget.version);
  ledger_.forget_before(forget.version);
  std::vector<std::pair<const Journal*, std::uint64_t>> journals;
  for (Journal& journal : journals_.opened() | std::views::values) {
    journal.on_synced(forget.version);
    journals.emplace_back(&journal, journal.time());
  }
  return {.answer = {.is_to_forget = true},
          .rest =
              [this, journals, forget, blocks = blocks_] {
                for (const Quiesce::Block& block : blocks)
                  read_log_.remove_before(block.node, forget.version);
                if (outputs_.is_durable()) marks_.forget_before(forget.version);
                for (const auto& [journal, time] : journals) {
                  journal->forget_before(forget.version, time);
                  journal->keep_young();
                  EarlierResults(*journal).drop_if_released();
                  KeptFolder(*journal).on_checkpoint(std::max(forget.version, forget.needed));
                }
              },
          .amend =
              [this, journals, forget, leads = runs_rank_zero_](Answer& answer) {
                if (leads && releases_.wanted_floor()) answer.released = releases_.take_released();
                const auto all = journals | std::views::keys;
                answer.affordable_from = record_budget_.affordable_from(
                    std::vector(all.begin(), all.end()), forget.version, forget.needed);
              }};
}

}  // namespace tocsin::snapshot::files
