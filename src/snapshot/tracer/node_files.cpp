#include "snapshot/tracer/node_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <ranges>
#include <sstream>

#include "snapshot/files/recording/bare_entries.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/files/undo/cached_paths.hpp"
#include "snapshot/files/undo/kept_folder.hpp"
#include "snapshot/files/undo/place.hpp"
#include "snapshot/files/undo/renewals.hpp"
#include "snapshot/image/memory_map.hpp"
#include "snapshot/image/proc.hpp"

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

// Code is left out, since it has a check of its own, and so are the system's own files.
std::set<std::string> data_mapped_by(pid_t process) {
  std::set<std::string> paths;
  std::set<std::string> code;
  image::LineReader lines(fmt::format("/proc/{}/maps", process).c_str());
  while (const auto line = lines.next()) {
    const image::MapsLine mapping = image::parse_maps_line(*line);
    ((mapping.region.protection & PROT_EXEC) != 0 ? code : paths).emplace(mapping.name);
  }
  std::erase_if(paths, [&](const std::string& path) {
    return code.contains(path) || image::is_system_file(path);
  });
  return paths;
}

// To open a named pipe would let a waiting writer go on.
Descriptor open_to_sample(const std::string& path) {
  const std::optional<Status> status = reachable_status_of(path);
  if (status && S_ISFIFO(status->attributes.mode)) return {};
  return Descriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

int flags_of(pid_t process, const std::string& descriptor) {
  const std::string fdinfo = "fdinfo" + descriptor.substr(descriptor.rfind('/'));
  return static_cast<int>(std::strtol(proc_field(process, fdinfo, "flags").c_str(), nullptr, 8));
}

bool is_agents(const std::string& path) {
  return std::ranges::any_of(descriptors_of(::getppid()),
                             [&](const std::string& link) { return read_link(link) == path; });
}

// The working folders, and the open or mapped files, that a restore would have to find. Standard
// input is the new agent's to give, unless the job has redirected it.
std::vector<HeldPath> paths_held_by(const auto& processes, InputDigests& digests) {
  std::set<std::string> paths;
  const auto add = [&](const std::string& path) {
    if (!path.starts_with('/') || is_kernel_interface(path)) return;
    const std::optional<Status> status = reachable_status_of(path);
    if (status && (status->is_regular() || status->is_folder() || status->is_pipe()))
      paths.insert(path);
  };
  for (const pid_t process : processes) {
    std::vector<std::string> links = descriptors_of(process);
    links.push_back(fmt::format("/proc/{}/cwd", process));
    for (const std::string& link : links) {
      const std::optional<std::string> path = read_link(link);
      if (path && !(link.ends_with("/fd/0") && is_agents(*path))) add(*path);
    }
    std::ranges::for_each(data_mapped_by(process), add);
  }
  std::vector<HeldPath> held;
  held.reserve(paths.size());
  for (const std::string& path : paths) {
    const Descriptor file = open_to_sample(path);
    image::LocalFileSample sample = image::LocalFileSample::of(file.get());
    if (sample.place != 0) sample.digest = digests.of(path_through(file.get()));
    held.push_back({path, sample});
  }
  return held;
}

}  // namespace

NodeFiles::NodeFiles(const Settings& settings, OffsetTable offsets,
                     const std::function<void(const Report&)>& report)
    : report_(report),
      job_(settings.job),
      has_other_hosts_(settings.host_count > 1),
      nameless_(offsets, settings.host),
      journals_(settings,
                [this, report](const NewJournal& made) {
                  outputs_.states().on_new_journal(made);
                  report(made);
                }),
      inputs_(journals_),
      digests_(journals_),
      outputs_(journals_, settings),
      scratch_files_(journals_, settings.job),
      recorder_(journals_,
                [this](const Journal& journal, const std::string& path) {
                  inputs_.on_changed_by_job(path);
                  digests_.on_changed_by_job(path);
                  tracer_.on_changed_by_job(path);
                  outputs_.on_change(journal, path);
                }),
      name_locks_(settings.job),
      tracer_(recorder_, name_locks_, settings, std::move(offsets),
              {.on_refusal = report,
               .on_job_control = report,
               .on_exit = report,
               .on_opened = [this](const std::string& path) { inputs_.on_opened(path); },
               .before_recording =
                   [this](const change::Change& change, pid_t thread) {
                     outputs_.before_recording(change);
                     if (has_other_hosts_)
                       scratch_files_.before(change, [&] { return origin_of(thread); });
                   },
               .after_recording =
                   [this](const change::Change& change, pid_t thread) {
                     outputs_.after_recording(change,
                                              [&] { return tracer_.families().first_of(thread); });
                   },
               .on_call_succeeded = [this] { outputs_.on_call_succeeded(); },
               .digest_of = std::bind_front(&InputDigests::of, &digests_),
               .handle_of_input = std::bind_front(&InputDigests::handle_of, &digests_),
               .may_be_undone =
                   [this](const std::string& path) {
                     return !forecast_ || forecast_->may_change(path);
                   }}) {
  journals_.home().on_commit(std::bind_front(&OutputStates::on_home_commit, &outputs_.states()));
}

// A family that is being restored opens its files before it has told where it is from.
std::string NodeFiles::origin_of(pid_t thread) const {
  return tracer_.families().first_host_of(thread, quiesced_version_ == 0);
}

bool NodeFiles::can_serve(const Request& request) const {
  return tracer_.is_idle() ||
         !(std::holds_alternative<Cut>(request) || std::holds_alternative<Quiesce>(request));
}

std::optional<HomeFailed> NodeFiles::probe_home() {
  try {
    journals_.home().probe();
    return std::nullopt;
  } catch (const Error& error) {
    return HomeFailed{error.what()};
  }
}

NodeFiles::Work NodeFiles::serve(const Request& request) {
  return std::visit([this](const auto& kind) { return on(kind); }, request);
}

NodeFiles::Work NodeFiles::on(const Cut& cut) {
  has_cut_ = true;
  const std::multimap<std::uint64_t, Contents::Mapped> mapped = contents().end_all();
  const std::set<FileId> locked = recorder_.end_version();
  unsynced_.merge(outputs_.take_unsynced());
  journals_.start_logs(cut.version);
  if (cut.precedes_departure) journals_.open_listed();
  inputs_.start_version(cut.version);
  digests_.start_version(cut.version);
  scratch_files_.start_version(cut.version);
  for (const pid_t process : tracer_.processes()) carry_over(process, mapped, locked);
  return {.answer = {.manifest = note_manifest(cut.version),
                     .outputs = save_outputs(cut),
                     .bare_entries = outputs_.bare_entries(journals_.home().writer()),
                     .shared_nameless_file =
                         has_other_hosts_
                             ? nameless_.find_shared(cut.version, tracer_.processes(), journals_)
                             : std::nullopt,
                     .held_paths = cut.is_leaving ? paths_held_by(tracer_.processes(), digests_)
                                                  : std::vector<HeldPath>()}};
}

Bytes NodeFiles::note_manifest(std::uint64_t version) {
  Bytes manifest = outputs_.manifest(journals_.home().writer());
  outputs_.note_version(version);
  manifests_.erase(manifests_.lower_bound(version), manifests_.end());
  if (manifests_.empty() || manifests_.rbegin()->second != manifest) manifests_[version] = manifest;
  return manifest;
}

NodeFiles::Work NodeFiles::on(const CheckDeparture& check) {
  if (!check.is_leaving) {
    journals_.open_listed();
  } else if (!check.version) {
    check_others_reach(outputs_.manifest(journals_.home().writer()), journals_, job_,
                       check.staying);
  } else if (const auto next = manifests_.upper_bound(*check.version); next != manifests_.begin()) {
    check_others_reach(std::prev(next)->second, journals_, job_, check.staying);
  }
  return {};
}

NodeFiles::Work NodeFiles::on(const CheckArrival& check) {
  for (const auto& [path, sample] : check.held_paths) {
    if (!reachable_status_of(path))
      throw Error(fmt::format("its ranks use {}, which another node lacks", path));
    if (!image::is_system_file(path) && !journals_.is_ignored(path) &&
        sample.is_namesake(open_to_sample(path).get()))
      throw Error(fmt::format("its ranks use {}, which is another file on another node", path));
  }
  for (const BareEntry& entry : check.bare_entries) {
    if (!Journal::is_signed_by(entry.journal, entry.writer) && is_something_else_at(entry))
      throw Error(fmt::format("its ranks have made {}, which is something else on another node",
                              entry.path));
  }
  return {};
}

Bytes NodeFiles::save_outputs(const Cut& cut) {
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
  return outputs_.states().save(open_files, cut.families);
}

// What a process has open, mapped or locked, it keeps in the new version with no call that is
// trapped.
void NodeFiles::carry_over(pid_t process,
                           const std::multimap<std::uint64_t, Contents::Mapped>& mapped,
                           const std::set<FileId>& locked) {
  for (const std::string& descriptor : descriptors_of(process)) {
    if (const std::optional<std::string> path = read_link(descriptor)) {
      inputs_.on_opened(*path);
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
  }
}

NodeFiles::Work NodeFiles::on(const Sync& sync) {
  if (sync.is_last) {
    contents().end_idle_bursts(Instant::max());
    contents().flush_open_bursts();
    unsynced_.merge(outputs_.take_unsynced());
  }
  return {.rest = [unsynced = std::exchange(unsynced_, {})] { unsynced.sync(); }};
}

NodeFiles::Work NodeFiles::on(const Quiesce& quiesce) {
  tracer_.on_ranks_gone();
  scratch_files_.on_rollback(quiesce.version);
  contents().end_all();
  recorder_.end_version();
  journals_.start_logs(quiesce.version);
  quiesced_version_ = quiesce.version;
  Work work;
  for (const std::string& path : inputs_.take_changed(quiesce.version)) {
    work.answer.warnings.push_back(
        fmt::format("somebody else has changed {} since the job opened it, and the job will now "
                    "read it as it is",
                    path));
  }
  // Another host may have come back with an empty disk.
  if (!std::exchange(has_quiesced_, true) && outputs_.is_durable() && !journals_.is_home_shared()) {
    work.answer.entries = journals_.listing().entries();
  }
  if (quiesce.version == 0) outputs_.states().on_run_begun();
  inputs_.start_version(quiesce.version);
  name_locks_.suspend(true);
  return work;
}

NodeFiles::Work NodeFiles::on(const Foresee& foresee) {
  const auto& [request, refresh] = foresee;
  if (refresh.has_outputs()) for_each_to_undo(request, rehearse_undo);
  Forecast::Hints hints{.of_outputs = OutputStates::journals_of(refresh)};
  if (refresh.has_outputs()) hints.later = OutputStates::journals_since(refresh.first_outputs());
  forecast_.emplace(journals_, request.saver, request.version, std::move(hints));
  outputs_.states().check_ahead(refresh, *forecast_);
  return {};
}

NodeFiles::Work NodeFiles::on(const Undo& request) {
  forecast_.reset();
  for_each_to_undo(request, [this](auto&&... given) {
    report_(Kept{.files = undo(given...), .is_at_end = false});
  });
  return {};
}

void NodeFiles::for_each_to_undo(const Undo& request,
                                 const std::function<decltype(rehearse_undo)>& action) {
  if (!request.outputs.empty()) {
    outputs_.states().check_no_lost_run(request.outputs, request.version);
    journals_.listing().add(OutputStates::journals_since(request.outputs));
  }
  for (const Bytes& manifest : request.manifests) take_over(manifest, journals_);
  journals_.open_for_undo(request.saver, request.version);
  for (Journal& journal : journals_.opened() | std::views::values) {
    action(journal, job_, request, std::bind_front(&Journals::is_ignored, &journals_),
           !request.outputs.empty() && journal.has_run_unknown_to(journals_.home()));
  }
}

NodeFiles::Work NodeFiles::on(const Refresh& refresh) {
  std::vector<image::Renewal> renewals;
  FolderOrders orders;
  for (const auto& [folder, journal] : journals_.opened()) {
    if (journal.is_networked())
      refresh_paths(journal, lists_seen_[folder], tracer_.missing_names());
    std::ranges::copy(read_renewals(journal, quiesced_version_), std::back_inserter(renewals));
    orders.add_those_of(journal);
  }
  recorder_.orders() = std::move(orders);
  tracer_.set_renewals(std::move(renewals));
  Work work{.answer = {.warnings = outputs_.restore(refresh, quiesced_version_, journals_),
                       .shows_old_change_times = tracer_.shows_old_change_times()}};
  note_manifest(quiesced_version_);
  name_locks_.suspend(false);
  return work;
}

NodeFiles::Work NodeFiles::on(const Learn& learn) {
  journals_.listing().add(learn.entries);
  return {};
}

NodeFiles::Work NodeFiles::on(const UseJournal& use) {
  journals_.on_known(use.folder);
  tracer_.retry_waiting();
  return {};
}

NodeFiles::Work NodeFiles::on(const Forget& forget) {
  inputs_.forget_before(forget.version);
  digests_.forget_before(forget.version);
  outputs_.forget_before(forget.version);
  while (manifests_.size() > 1 && std::next(manifests_.begin())->first <= forget.version)
    manifests_.erase(manifests_.begin());
  std::vector<std::pair<const Journal*, std::uint64_t>> journals;
  for (const Journal& journal : journals_.opened() | std::views::values) {
    journals.emplace_back(&journal, journal.time());
  }
  return {.answer = {.is_to_forget = true}, .rest = [journals, forget] {
            for (const auto& [journal, time] : journals) {
              journal->forget_before(forget.version, time);
              KeptFolder(*journal).on_checkpoint(forget.version);
            }
          }};
}

NodeFiles::Work NodeFiles::on(const Leave&) {
  journals_.leave();
  return {};
}

NodeFiles::Work NodeFiles::on(const ListKept& list) {
  for (const Journal& journal : journals_.opened() | std::views::values)
    KeptFolder(journal).on_end(list, has_cut_, report_);
  return {};
}

NodeFiles::Work NodeFiles::on(const Finish&) {
  if (outputs_.is_durable()) outputs_.states().run_register().remove_unnoted();
  journals_.remove_all();
  return {};
}

}  // namespace tocsin::snapshot::files
