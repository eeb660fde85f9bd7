#include "snapshot/tracer/node_files.hpp"
#include "base/mark_file.hpp"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <ranges>

#include "base/logical_node.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/journal/moved_folders.hpp"
#include "snapshot/files/recording/shared_renames.hpp"
#include "snapshot/files/recording/step_files.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/files/undo/cached_paths.hpp"
#include "snapshot/files/undo/earlier_results.hpp"
#include "snapshot/files/undo/renewals.hpp"
#include "snapshot/files/undo/unchanged.hpp"
#include "snapshot/tracer/held_files.hpp"
#include "snapshot/tracer/process_variables.hpp"
#include "snapshot/tracer/stack_sampling.hpp"

namespace tocsin::snapshot::files {
namespace {

// The paths that have links in them on purpose stay as they are, and so do those of a host's own
// disks, which its ledger knows by the same.
void follow_moves(NodeRecord& record) {
  MovedFolders& moves = moved_folders();
  for (Input& input : record.inputs) moves.follow_file(input.path);
  for (InputListing& listing : record.listings) moves.follow(listing.folder);
  for (Alias& alias : record.aliases) moves.follow(alias.input);
  for (Absence& absence : record.absences) moves.follow_file(absence.real);
  for (MadeName& name : record.made_names) moves.follow_file(name.path);
}

}  // namespace

NodeFiles::NodeFiles(const Settings& settings, OffsetTable offsets,
                     const std::function<void(const Report&)>& report)
    : report_(report),
      job_(settings.job),
      host_(settings.host),
      checkpoint_folder_(settings.checkpoint_folder),
      unchanged_input_(settings.durable ? settings.input : ""),
      nameless_(offsets, settings.host),
      journals_(settings, report),
      marks_(journals_.home()),
      exemptions_(journals_, settings),
      residents_(journals_.home(), settings.job, settings.host),
      owned_(residents_, exemptions_, std::bind_front(&NodeFiles::held_files, this),
             list_earlier_files(journals_.checkpoint_folder())),
      views_(journals_, residents_, exemptions_, ledger_, owned_, staged_,
             {.has_read_in = std::bind_front(&Inputs::has_read_in, &inputs_), .on_kept = report}),
      read_log_(journals_.home(), settings),
      inputs_(journals_, exemptions_, residents_, owned_, staged_, read_log_,
              [this](Reread reread) {
                reread.host = host_;
                report_(reread);
              }),
      outputs_(journals_, settings, carried_),
      recorder_(journals_, std::bind_front(&NodeFiles::on_change, this)),
      name_locks_(settings.job),
      tracer_(
          recorder_, name_locks_, settings, std::move(offsets),
          {.on_refusal = report,
           .on_job_control = report,
           .on_exit = report,
           .of_changes = {.before_recording = std::bind_front(&NodeFiles::before_recording, this),
                          .after_recording =
                              [this](const change::Change& change, pid_t thread) {
                                releases_.on_change(change);
                                return outputs_.after_recording(
                                    change, [&] { return tracer_.families().first_of(thread); });
                              },
                          .on_removed = std::bind_front(&Outputs::on_removed, &outputs_),
                          .stands_in_for = std::bind_front(&NodeFiles::stands_in_for, this)},
           .may_be_undone =
               [this](const std::string& path) {
                 return !forecast_ || forecast_->may_change(path);
               },
           .place_of = [this](const std::string& path) { return held_inodes_.place_of(path); },
           .on_lookup = std::bind_front(&NodeFiles::on_lookup, this),
           .on_executed = std::bind_front(&NodeFiles::on_executed, this)}) {
  contents().leave_alone(settings.own);
  moved_folders().set_home(journals_.home());
  start_afresh({});
}

void NodeFiles::before_recording(const change::Change& change, pid_t thread) {
  const auto* open = std::get_if<change::Open>(&change);
  const bool only_reads = open != nullptr && (open->flags & O_ACCMODE) == O_RDONLY;
  if (!only_reads) read_log_.write_back();
  outputs_.before_recording(change);
  if (std::holds_alternative<change::Write>(change)) return;
  output_links_.before(change, version_);
  if (const auto* gone = std::get_if<change::Remove>(&change)) {
    journals_.make_way(gone->path, false);
    marks_.before_removal(gone->path);
  }
  if (const auto* move = std::get_if<change::Rename>(&change)) {
    journals_.make_way(move->path, true);
    marks_.before_removal(move->path);
  }
  if (const std::optional<NodeId> node = node_of(thread)) {
    reconciler_.before(change);
    parted_.before(change, *node);
    if (const auto* move = std::get_if<change::Rename>(&change)) adopt_contents(move->path, *node);
    links_.before(change, *node);
    owned_.before(change, *node);
    inputs_.before(change, *node);
    if (outputs_.is_durable()) waived_.before(change, *node);
    lost_work_.before(change, version_);
    if (notes_software_ && only_reads)
      software_.before_use(open->file, open->as_given, *node, version_);
    views_.before(change, *node);
    if (const auto* move = std::get_if<change::Rename>(&change)) {
      ledger_.before_rename(move->path, move->to, *node);
      if (move->exchanges) ledger_.before_rename(move->to, move->path, *node);
    }
  }
}

// No other host has the staged files of a folder under the name that the job gives it.
void NodeFiles::adopt_contents(const std::string& folder, NodeId node) {
  if (!residents_.disks().is_local(folder) || !status_of(folder).value_or(Status{}).is_folder() ||
      residents_.is_guest(node, folder) || ledger_.origin_of(folder) != Ledger::Origin::found)
    return;
  const Journal* journal = journals_.journal_for(folder);
  if (journal == nullptr || journal == &journals_.home() || !residents_.is_disk_per_host(folder))
    return;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator
           each(folder, std::filesystem::directory_options::skip_permission_denied, error),
       end;
       each != end; each.increment(error))
    on_change(*journal, each->path());
}

bool NodeFiles::stands_in_for(const change::Change& change, pid_t thread) {
  const std::optional<NodeId> node = node_of(thread);
  if (!node) return false;
  const StagedView::Perform perform = std::bind_front(&Turns::perform, &tracer_.turns(), thread);
  if (views_.stands_in_for(change, *node, thread, perform)) {
    if (const auto* removal = std::get_if<change::Remove>(&change))
      outputs_.states().on_cleaned_removed(removal->path);
    return true;
  }
  const auto* rename = std::get_if<change::Rename>(&change);
  return rename != nullptr && SharedRename(views_, residents_, *node,
                                           std::bind_front(&NodeFiles::held_files, this), perform)
                                  .stands_in_for(*rename);
}

Tracer::Views NodeFiles::views_for(std::span<const NodeRecord> records) {
  const bool has_views = views_.begin(records, !outputs_.states().cleaned().empty());
  // This is asked about each entry that a listing is about to show.
  Tracer::Views views{.is_unlisted = [this, has_views](const std::string& path, pid_t thread) {
    const std::optional<NodeId> node = node_of(thread);
    if (node && has_views && views_.is_unlisted(path, *node)) return true;
    const bool is_hidden = path[path.rfind('/') + 1] == '.';
    if (node && !is_hidden) read_log_.note_seen(*node, version_, path);
    return false;
  }};
  if (!has_views) return views;
  views.answer = [this](const Lookup& lookup, pid_t thread) {
    const std::optional<NodeId> node = node_of(thread);
    return node ? views_.answer(lookup, *node) : LookupAnswer{};
  };
  return views;
}

void NodeFiles::on_lookup(const Lookup& lookup, pid_t thread) {
  if (lookup.opens_file && lookup.path.find(".so") != std::string::npos)
    staged_.add_code(lookup.path);
  if (lookup.executes() && cached_status_of(lookup.path))
    drop_outdated_name(resolve_path(lookup.path));
  const std::optional<NodeId> node = node_of(thread);
  if (!node) return;
  if (lookup.kind == Lookup::Kind::enters) links_.before_following(lookup.path, *node);
  inputs_.note_links(lookup, *node);
  // Only a resume compares what was missing or listed.
  if (outputs_.is_durable())
    inputs_.note_outcome(lookup, *node, tracer_.families().first_of(thread));
}

// The `execve` need not have stopped, but the kernel tells the new program which path it was given.
void NodeFiles::on_executed(pid_t process) {
  const std::string program = read_link(fmt::format("/proc/{}/exe", process)).value_or("");
  staged_.add_code(program);
  const auto as_given = [&] {
    std::ifstream vector(fmt::format("/proc/{}/auxv", process));
    Elf64_auxv_t entry{};
    while (entry.a_type != AT_EXECFN && vector.read(reinterpret_cast<char*>(&entry), sizeof entry))
      continue;
    const std::string path = Tracee(process, {entry.a_un.a_val}).path_as_given(AT_FDCWD, 0);
    const std::string interpreter = is_kernel_interface(path) ? "" : interpreter_of(path);
    return interpreter.empty() ? path : interpreter;
  };
  if (const std::optional<NodeId> node = notes_software_ ? node_of(process) : std::nullopt)
    software_.before_use(program, as_given, *node, version_);
}

void NodeFiles::on_change(const Journal& journal, const std::string& path) {
  read_log_.complete();
  if (path == unchanged_input_ && leave_note(checkpoint_folder_, rewritten_input_prefix, path))
    unchanged_input_.clear();
  const pid_t caller = residents_.disks().is_local(path) ? tracer_.caller() : 0;
  if (const std::optional<NodeId> node = caller != 0 ? node_of(caller) : std::nullopt) {
    owned_.on_change(path, *node);
    ledger_.before_change(journal, path, *node);
  }
  contents().needed().before_change(journal, path);
  inputs_.on_changed_by_job(path);
  outputs_.on_change(journal, path);
  if (outputs_.is_durable() && !exemptions_.covers(path)) marks_.on_change(path);
}

std::optional<NodeId> NodeFiles::node_of(pid_t thread) {
  if (quiesced_version_ != 0) {
    const std::optional<NodeId> node = tracer_.families().node_of(thread);
    return node && residents_.first_disks().contains(*node) ? node : std::nullopt;
  }
  if (blocks_.size() == 1) return blocks_.front().node;
  // The loader's first open comes before the program can clear its variables. But after some
  // rollbacks the `execve` stops too, while the process still has its agent's.
  const pid_t first = tracer_.families().first_of(thread);
  std::optional<NodeId>& node = new_families_[first];
  if (!node) node = node_of_new_family(first);
  return node;
}

// A file whose node is unknown is not carried, and so keeps all of this host's ranks here.
std::optional<NodeId> NodeFiles::node_of_new_family(pid_t first) const {
  const std::optional<std::uint32_t> rank = number_in_variable(first, "TOCSIN_RANK");
  const std::optional<std::uint32_t> spawned_on = number_in_variable(first, logical_node_variable);
  std::optional<NodeId> node;
  for (const Quiesce::Block& block : blocks_) {
    if (rank ? block.first_rank <= *rank : index_of(block.node) == spawned_on) node = block.node;
  }
  return node;
}

// A restore then brings the nodes' records. A host that has no ranks stands for itself.
void NodeFiles::start_afresh(std::vector<Quiesce::Block> blocks) {
  blocks_ = blocks.empty() ? std::vector<Quiesce::Block>{{host_}} : std::move(blocks);
  new_families_.clear();
  take_up(first_records());
}

// Empty unless the job goes back to its start.
std::vector<NodeRecord> NodeFiles::first_records() const {
  std::vector<NodeRecord> records;
  if (quiesced_version_ == 0) {
    for (const Quiesce::Block& block : blocks_) {
      records.push_back(residents_.first_record_of(block.node));
      records.back().staged = staged_.surveyed_by(block.node);
    }
  }
  return records;
}

std::vector<HeldFile> NodeFiles::held_files() {
  std::vector<HeldFile> held;
  for (const pid_t process : tracer_.processes()) {
    if (const std::optional<NodeId> node = node_of(process))
      add_files_held_by(process, *node, held);
  }
  return held;
}

std::vector<HeldFile> NodeFiles::hold_needed_files() {
  std::vector<HeldFile> held;
  for (const pid_t process : tracer_.processes()) {
    const std::size_t first = held.size();
    if (const std::optional<NodeId> node = node_of(process))
      add_files_held_by(process, *node, held);
    for (const HeldFile& file : std::span(held).subspan(first)) {
      if (file.may_write ||
          (!file.is_mapped && cached_status_of(file.path).value_or(Status()).is_folder()))
        contents().needed().hold(file.path, process);
    }
  }
  return held;
}

void NodeFiles::take_up(std::span<const NodeRecord> records) {
  residents_.reset(records);
  owned_.restore(records);
  staged_.restore(records);
  links_.restore(records);
  version_ = quiesced_version_;
  inputs_.restore(version_, records);
  for (const NodeRecord& record : records) software_.restore(record);
}

bool NodeFiles::can_serve(const Request& request) {
  if (!std::holds_alternative<Cut>(request) && !std::holds_alternative<Quiesce>(request))
    return true;
  contents().grants().revoke();
  return tracer_.is_idle() && contents().grants().is_empty();
}

std::optional<HomeFailed> NodeFiles::probe_home() {
  try {
    journals_.home().probe();
    return std::nullopt;
  } catch (const Error& error) {
    return HomeFailed{fmt::format("its disk has failed: {}", error.what())};
  }
}

NodeFiles::Work NodeFiles::serve(const Request& request) {
  return std::visit([this](const auto& kind) { return this->on(kind); }, request);
}

NodeFiles::Work NodeFiles::on(const SampleStacks& wanted) {
  return {.answer = {.stacks = sample_tracees(wanted.pids,
                                              std::bind_front(&Tracer::may_interrupt, &tracer_))}};
}

NodeFiles::Work NodeFiles::on(const Expect& expect) {
  std::vector<NodeRecord> records = expect.records;
  outputs_.states().expect(expect.outputs, nodes(), expect.resumes);
  if (expect.resumes) {
    std::ranges::for_each(records, follow_moves);
    make_way_for_carried_files(journals_.checkpoint_folder(), records);
    for (NodeRecord& record : records) staged_.mark_cleaned(record);
    for (NodeRecord& record : records) reclaim_outputs(record);
  }
  if (outputs_.is_durable()) waived_.adopt(records);
  Work work{.answer = {.carried = reconciler_.expect(records)}};
  work.answer.has_other_disks = std::ranges::any_of(records, [this](const NodeRecord& record) {
    return record.present_disks.differ_anywhere(residents_.disks());
  });
  carried_.restore(records);
  if (expect.resumes) {
    inquiry_.emplace(outputs_.states(), ledger_, Conference(host_, expect.host_count),
                     std::move(records), read_since_rewound().value_or(std::set<std::string>()));
    return work;
  }
  checks_.emplace(journals_, exemptions_, residents_.disks(), std::move(records), false,
                  JobsEntries());
  // This only learns which of them the job has changed, while the journals still tell.
  Forecast forecast(journals_, job_, quiesced_version_, {});
  std::ignore = checks_->check_ahead(forecast);
  return work;
}

// A cut forgets who owns the files on a disk that all hosts have. That matters again if the run has
// been copied to another disk, or has hosts that do not share this one.
void NodeFiles::reclaim_outputs(NodeRecord& record) {
  const std::string& home = journals_.home().folder();
  if (journals_.is_home_shared() && !record.present_disks.differ_at(home, residents_.disks()))
    return;
  std::vector<OwnedPath>& owned = record.local.owned;
  outputs_.states().for_each([&](const OutputState& state) {
    if (state.use != OutputState::Use::removed && record.present_disks.is_local(state.path) &&
        state.journal.ends_with(home.substr(home.rfind('/'))) &&
        !exemptions_.may_be_cleaned(state.path) &&
        (state.nodes.empty() || std::ranges::count(state.nodes, record.node) > 0))
      owned.push_back({state.path});
  });
  std::ranges::stable_sort(owned, {}, &OwnedPath::path);
  owned.erase(std::ranges::unique(owned, {}, &OwnedPath::path).begin(), owned.end());
}

NodeFiles::Work NodeFiles::on(const Confer& round) {
  if (round.is_after_undo && !round.heard) drop_cached_paths();
  Inquiry& inquiry = inquiry_.value();
  if (std::optional<Bytes> speech = inquiry.take_part(round))
    return {.answer = {.speech = std::move(speech)}};
  reconciler_.learn(inquiry.of_other_nodes());
  if (round.is_after_undo) {
    checks_.value().learn(inquiry.jobs_entries(), inquiry.listed_elsewhere());
    inquiry_.reset();
  } else {
    checks_.emplace(journals_, exemptions_, residents_.disks(), inquiry.records(), true,
                    inquiry.jobs_entries());
  }
  return {};
}

NodeFiles::Work NodeFiles::on(const CheckInputs& check) {
  if (!checks_) return {};  // A host that gets no ranks has had no Expect.
  std::optional<InputChecks::Objection> objection =
      check.is_before_undo ? checks_->check_ahead(*forecast_) : checks_->check(tracer_.renewals());
  if (!objection && check.is_before_undo) {
    take_earlier_reads();
    if (const auto reason = lost_work_.before_undo(*forecast_, LostWork::Restore::resume))
      objection = {*reason};
  }
  if (objection)
    return {.answer = {.error = objection->reason, .is_host_unfit = objection->is_about_host}};
  if (check.is_before_undo) return {};
  held_inodes_.find_again(checks_->records(), quiesced_version_, residents_.disks());
  take_up(checks_->records());
  for (const OutputState& state : outputs_.states().cleaned()) {
    staged_.add_cleaned({state.path, state.attributes, state.stamp.size, state.stamp.modified_ns},
                        state.nodes);
  }
  staged_.catch_up_on_attributes();
  Work work{.answer = {.warnings = checks_->describe_additions()}};
  if (!checks_->additions().empty()) inputs_.watch(checks_->additions());
  checks_.reset();
  return work;
}

// The guests' views answer for other hosts' disks and for cleaned ones.
void NodeFiles::take_earlier_reads() {
  for (const NodeRecord& record : checks_->records()) {
    lost_work_.add(read_log_.read_earlier(record.node, quiesced_version_), record.node,
                   [&](NodeId, const std::string& path) {
                     return record.first_disks.differ_at(path, residents_.disks()) ||
                            record.present_disks.differ_at(path, residents_.disks()) ||
                            exemptions_.may_be_cleaned(path);
                   });
  }
}

LostWork::IsExcused NodeFiles::is_elsewhere() const {
  return [this, disks = std::map<NodeId, Disks>()](NodeId host, const std::string& path) mutable {
    if (!disks.contains(host)) disks[host] = residents_.first_record_of(host).first_disks;
    return disks[host].differ_at(path, residents_.disks());
  };
}

// For a rollback: takes up what the nodes that now run here have read since the checkpoint.
void NodeFiles::take_reads(const Quiesce& quiesce, std::span<const Quiesce::Block> blocks) {
  std::set<NodeId> nodes;
  for (const Quiesce::Block& block : blocks) nodes.insert(block.node);
  lost_work_.reset(quiesce.version, nodes);
  const auto remembered = [&](NodeId node) {
    return inputs_.notes_since(quiesce.version, node, host_, quiesce.needs_all_inputs);
  };
  // The new host of a node that leaves this one may not be able to read its notes.
  for (const Quiesce::Block& block : blocks_) {
    if (!nodes.contains(block.node))
      lost_work_.add(remembered(block.node), block.node, is_elsewhere());
  }
  for (const Quiesce::Block& block : blocks) {
    if (!may_have_run_) residents_.on_first_placed(block.node);
    std::vector<ReadLog::Note> notes = read_log_.take(block.node, quiesce.version);
    std::vector<ReadLog::Note> of_others;
    std::ranges::copy_if(notes, std::back_inserter(of_others),
                         [this](const ReadLog::Note& note) { return note.host != host_; });
    for (const Reread& reread : quiesce.rereads) {
      const auto* input = std::get_if<Input>(&reread.subject);
      if (input != nullptr && reread.node == block.node && reread.host != host_ &&
          reread.version >= quiesce.version)
        of_others.push_back({.host = reread.host, .subject = *input, .is_older = true});
    }
    inputs_.adopt(of_others, block.node);
    software_.adopt(of_others, block.node);
    std::ranges::move(remembered(block.node), std::back_inserter(notes));
    lost_work_.add(notes, block.node, is_elsewhere());
  }
}

NodeFiles::Work NodeFiles::on(const Quiesce& quiesce) {
  tracer_.on_ranks_gone();
  contents().end_all();
  contents().needed().leave_spares();
  recorder_.end_version();
  contents().needed().start_version(quiesce.version);
  journals_.start_logs(quiesce.version);
  quiesced_version_ = quiesce.version;
  if (quiesce.hosts.size() > 1) journals_.on_other_hosts();
  carried_.on_new_plan(quiesce);
  reconciler_.on_new_plan(quiesce);
  std::vector<Quiesce::Block> blocks = quiesce.blocks;
  std::erase_if(blocks, [this](const Quiesce::Block& block) { return block.host != host_; });
  held_list_ = {blocks.size(), quiesce.blocks.size()};
  runs_rank_zero_ = !blocks.empty() && blocks.front().first_rank == 0;
  checks_.reset();
  inquiry_.reset();
  read_log_.close();
  for (const Reread& reread : quiesce.rereads) {
    if (const auto* summary = std::get_if<SurveySummary>(&reread.subject))
      residents_.learn(reread.host, *summary);
  }
  take_reads(quiesce, blocks);
  Forecast forecast(journals_, job_, quiesce.version, {});
  // A job that finds no checkpoint learns only from its Undo whether it begins afresh.
  if (!objection_ && (may_have_run_ || quiesce.version != 0))
    objection_ = output_links_.check(quiesce.version, !may_have_run_, forecast);
  if (!objection_) objection_ = lost_work_.before_undo(forecast, LostWork::Restore::rollback);
  Work work{.answer = {.error = objection_.value_or("")}};
  work.answer.log_bytes = size_of_own_logs(journals_, quiesce.version);
  // Another host may have come back with an empty disk.
  if (!std::exchange(has_quiesced_, true) && outputs_.is_durable())
    work.answer.entries = journals_.gather_entries();
  unmarked_version_.reset();
  // If a further fault makes the agent drop this answer, the next has to fail too.
  if (work.answer.error.empty()) start_afresh(blocks);
  if (quiesce.version == 0 || blocks.empty()) outputs_.states().expect({}, nodes(), false);
  name_locks_.suspend(true);
  return work;
}

NodeFiles::Work NodeFiles::on(const Foresee& foresee) {
  const Undo& request = foresee.undo;
  if (checks_ && outputs_.is_durable()) for_each_to_undo(request, rehearse_undo);
  Forecast::Hints hints{.of_outputs = outputs_.states().journals_used()};
  hints.arriving = reconciler_.arriving();
  hints.drops_records = request.drops_records;
  forecast_.emplace(journals_, request.saver, request.version, std::move(hints));
  outputs_.states().check_ahead(*forecast_);
  if (const auto read = request.drops_records ? std::nullopt : read_since_rewound())
    outputs_.states().check_used_since(*read, *forecast_);
  return {};
}

std::optional<std::set<std::string>> NodeFiles::read_since_rewound() {
  if (!marks_.has_version_after(quiesced_version_)) return std::nullopt;
  std::set<std::string> read;
  for (const NodeId node : nodes()) {
    for (const ReadLog::Note& note : read_log_.read_earlier(node, quiesced_version_)) {
      if (const auto* input = std::get_if<Input>(&note.subject)) read.insert(input->path);
    }
  }
  return read;
}

std::vector<NodeId> NodeFiles::nodes() const {
  std::vector<NodeId> nodes;
  std::ranges::transform(blocks_, std::back_inserter(nodes), &Quiesce::Block::node);
  std::ranges::sort(nodes);
  return nodes;
}

NodeFiles::Work NodeFiles::on(const CheckFallback& check) {
  if (check.version == check.undo.version) {
    for_each_to_undo(check.undo, rehearse_undo);
    for (const Journal& journal : journals_.opened() | std::views::values)
      KeptFolder(journal).ask_to_hold();
    return {};
  }
  journals_.open_for_undo(check.undo.saver, check.undo.version);
  for (const Journal& journal : journals_.opened() | std::views::values)
    require_no_change(journal, check.version, check.undo.version);
  return {};
}

NodeFiles::Work NodeFiles::on(const ShareUndo& request) {
  if (outputs_.is_durable() && request.step == ShareUndo::Step::undo)
    marks_.forget_after(request.undo.version);
  return {.answer = {.sharing = sharing_.take_step(request, report_)}};
}

NodeFiles::Work NodeFiles::on(const Undo& request) {
  forecast_.reset();
  undo_round_ = request.round;
  if (request.version == 0 && !may_have_run_ && !request.only_checks) {
    if (request.drops_records) output_links_.forget();
    Forecast forecast(journals_, request.saver, 0, {});
    if (const auto objection = output_links_.check(0, true, forecast)) throw Error(*objection);
  }
  if (outputs_.is_durable() && !request.only_checks)
    request.drops_records ? marks_.forget_all() : marks_.forget_after(request.version);
  if (request.drops_records && !request.only_checks) reconciler_.keep_all();
  if (!request.only_checks)
    releases_.note_start(runs_rank_zero_ && request.drops_records && request.version == 0);
  for_each_to_undo(request, [this](auto&&... given) {
    report_(Kept{.files = undo(given...), .is_at_end = false});
  });
  return {};
}

void NodeFiles::for_each_to_undo(const Undo& request,
                                 const std::function<decltype(rehearse_undo)>& action) {
  if (request.adopts_files || request.drops_records) journals_.accept_losses();
  for (const Bytes& manifest : request.manifests) take_over(manifest, journals_);
  journals_.open_for_undo(request.saver, request.version);
  const std::set<std::string> replaced = reconciler_.before_undo(request.saver);
  const auto is_left_alone = [&](const std::string& path) {
    return journals_.is_ignored(path) || replaced.contains(path);
  };
  const auto may_be_cleaned = [&](const std::string& path) {
    return request.resumes && exemptions_.may_be_cleaned(path);
  };
  for (Journal& journal : journals_.opened() | std::views::values) {
    action(journal, job_, request, {is_left_alone, may_be_cleaned},
           request.resumes && journal.has_run_unknown_to(journals_.home()));
  }
}

// A job of one host may resume on another, or in a cleaned $TMPDIR. Hosts that share no home cannot
// compare their disks.
void NodeFiles::survey_disks() {
  const bool is_any_due = journals_.has_other_hosts()
                              ? !journals_.is_home_shared()
                              : outputs_.is_durable() && journals_.home().is_networked();
  const bool is_first = staged_.has_no_survey();
  staged_.survey([&](const std::string& top) {
    return is_any_due || exemptions_.may_be_cleaned(top) ||
           (journals_.has_other_hosts() && residents_.is_disk_per_host(top));
  });
  notes_software_ |=
      is_any_due || residents_.has_guests() ||
      (journals_.has_other_hosts() &&
       std::ranges::any_of(residents_.disks().local_points(),
                           std::bind_front(&Residents::is_disk_per_host, &residents_)));
  if (is_first && is_any_due && journals_.has_other_hosts())
    report_(Reread{.host = host_, .subject = staged_.summary()});
  may_have_run_ = true;
}

void NodeFiles::drop_cached_paths() {
  for (const auto& [folder, journal] : journals_.opened()) {
    if (journal.is_networked())
      refresh_paths(journal, lists_seen_[folder], tracer_.missing_names());
  }
}

NodeFiles::Work NodeFiles::on(const Refresh& refresh) {
  drop_cached_paths();
  std::vector<image::Renewal> renewals;
  FolderOrders orders;
  for (const auto& [folder, journal] : journals_.opened()) {
    std::ranges::copy(read_renewals(journal, quiesced_version_), std::back_inserter(renewals));
    orders.add_those_of(journal);
    left_folders().read_notes_of(journal);
  }
  sharing_.refresh(checks_ ? checks_->records() : std::span<const NodeRecord>(),
                   tracer_.missing_names());
  recorder_.orders() = std::move(orders);
  tracer_.set_renewals(std::move(renewals));
  std::vector<std::string> warnings;
  try {
    reconciler_.reconcile(warnings);
  } catch (const NoRoom&) {
    throw;
  } catch (const Error& error) {
    return {.answer = {.error = error.what(), .warnings = warnings, .is_host_unfit = true}};
  }
  std::ranges::move(lost_work_.after_undo(runs_rank_zero_), std::back_inserter(warnings));
  output_links_.accept(quiesced_version_);
  survey_disks();
  const std::vector<NodeRecord> first = first_records();
  if (!checks_) staged_.restore(first);
  const std::span<const NodeRecord> records =
      checks_ ? std::span<const NodeRecord>(checks_->records()) : first;
  // Nodes are parted only by a move.
  if (journals_.has_other_hosts() && (undo_round_ != 0 || checks_))
    parted_.restore(records, undo_round_);
  std::ranges::move(outputs_.restore(refresh, quiesced_version_, tracer_.renewals(), journals_),
                    std::back_inserter(warnings));
  for (const Ledger::Note& note :
       refresh.resumes ? ledger_.read_all() : std::vector<Ledger::Note>()) {
    if (note.origin == Ledger::Origin::removed) outputs_.states().on_taken_away(note.path);
  }
  tracer_.set_views(views_for(records));
  Work work{.answer = {.warnings = warnings,
                       .extra_traps = tracer_.extra_traps(),
                       .shares_home = journals_.settle_sharing()}};
  for (const image::Renewal& renewal : tracer_.renewals()) {
    if (!checks_ && renewal.has_new_inode())
      work.answer.made_inodes.push_back(renewal.after.number);
  }
  note_manifest(quiesced_version_);
  if (outputs_.is_durable()) {
    marks_.add_version(quiesced_version_);
    if (!std::exchange(has_refreshed_, true)) {
      for (const Journal& journal : journals_.opened() | std::views::values) journal.keep_young();
      // The run may have just been copied here, and the next checkpoint relies on all of it.
      if (refresh.resumes) {
        for (const std::string& folder : journals_.folders_of_run())
          unsynced_.add_file_system_of(folder);
      }
      journals_.copy_list();
      marks_.set_folder_renamed(false);
      if (refresh.spans_machines) marks_.set_shared(work.answer.shares_home);
    }
  }
  name_locks_.suspend(false);
  return work;
}

NodeFiles::Work NodeFiles::on(const Running&) {
  Work work;
  if (quiesced_version_ != 0) hold_needed_files();
  reconciler_.catch_up(work.answer.warnings);
  if (outputs_.is_durable() && (runs_rank_zero_ || !journals_.is_home_shared()))
    work.rest = [this] { marks_.forget_earlier_jobs(); };
  return work;
}

// With two homes, a file system would get two journals, whose records cannot be put in order.
NodeFiles::Work NodeFiles::on(const Join& join) {
  if (!journals_.adopt_sharing(join.shares_home)) {
    report_(HomeFailed{
        fmt::format("{} is not the working folder that the other nodes share\n"
                    "  Mount the job's working folder on this host, and join from there.",
                    resolve_path("."))});
    return {};
  }
  may_have_run_ = true;
  // Whatever ran on this host before has gone on elsewhere, without those disks.
  journals_.accept_emptied_disks();
  Work work;
  if (join.running) reconciler_.catch_up_with(*join.running, work.answer.warnings);
  return work;
}

NodeFiles::Work NodeFiles::on(const Learn& learn) {
  journals_.listing().add(learn.entries);
  return {};
}

NodeFiles::Work NodeFiles::on(const UseJournal& use) {
  journals_.on_known(use.folder);
  tracer_.turns().retry_waiting();
  return {};
}

NodeFiles::Work NodeFiles::on(const Leave&) {
  read_log_.close();
  contents().grants().end_version();
  journals_.leave();
  // The last node to leave has removed the journals, all but what they have kept.
  for (const Journal& journal : journals_.opened() | std::views::values) {
    if (journal.writers().empty()) KeptFolder(journal).on_end({.is_final = true}, true, report_);
  }
  return {};
}

NodeFiles::Work NodeFiles::on(const ListKept& list) {
  Work work;
  try {
    work.answer.warnings = lost_work_.review_for_all(is_elsewhere(), list.is_final);
  } catch (const Error&) {
    // Another node may be removing the journal. What has been kept must still be listed.
  }
  for (const Journal& journal : journals_.opened() | std::views::values)
    KeptFolder(journal).on_end(list, last_cut_.has_value(), report_);
  return work;
}

void NodeFiles::on_full_disk() try {
  for (const Journal& journal : journals_.opened() | std::views::values)
    EarlierResults(journal).drop();
} catch (const Error&) {
  // The job then waits for other room.
}

NodeFiles::Work NodeFiles::on(const Finish& finish) {
  if (finish.has_succeeded) releases_.note_success(finish.printed_to);
  note_end(".", finish.has_succeeded);
  contents().needed().forget_before(UINT64_MAX);
  read_log_.close();
  contents().grants().end_version();
  journals_.remove_all();
  return {};
}

}  // namespace tocsin::snapshot::files
