#include "agent/protect/file_rollback.hpp"

#include <algorithm>
#include <filesystem>
#include <set>

#include "agent/protect/host_vote.hpp"
#include "agent/protect/kept_bytes.hpp"
#include "base/error.hpp"
#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/journal/releases.hpp"
#include "snapshot/files/undo/kept_folder.hpp"

namespace tocsin::agent {

namespace files = snapshot::files;

namespace {

std::string error_of(const files::Answer& answer) {
  return answer.error.empty() ? "" : "--protect cannot roll back the files: " + answer.error;
}

files::Quiesce describe_plan(const protocol::Plan& plan, std::uint64_t version) {
  files::Quiesce described{.version = version, .hosts = plan.hosts};
  for (const protocol::Placement::Block& block : plan.placement.blocks())
    described.blocks.push_back({block.node, block.first_rank, block.host});
  return described;
}

files::Settings files_settings(const AgentSettings& settings) {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::current_path(error);
  if (error) throw Error("cannot find the working folder: " + error.message());
  const std::string& kept = settings.protect->folder;
  const Bytes key = files::naming_key(settings.key);
  std::optional<std::int64_t> grace_ms;
  if (settings.stall_timeout) grace_ms = *settings.stall_timeout / 1ms;
  return {.job = settings.job,
          .host = settings.self,
          .founder_count = settings.founder_count(),
          .journal = kept.empty() ? files::journal_in(folder, settings.job, key)
                                  : settings.protect->journal,
          .checkpoint_folder = kept,
          .naming_key = key,
          .durable = !kept.empty(),
          .drops_sigterm = !kept.empty(),
          .ignored = settings.protect->ignored_paths,
          .same = settings.protect->same_paths,
          .grace_ms = grace_ms,
          .room_patience_ms = settings.outage_timeout / 1ms};
}

}  // namespace

std::unique_ptr<files::Watcher> make_watcher(EventLoop& loop, const AgentSettings& settings,
                                             const InheritedFiles& inherited,
                                             files::Watcher::Handlers handlers) {
  files::Settings for_tracer = files_settings(settings);
  for_tracer.inherited = inherited.descriptors();
  for_tracer.input = inherited.input().path();
  for_tracer.own = {settings.protect->own_paths, settings.protect->printed_to,
                    settings.protect->output_folder};
  return std::make_unique<files::Watcher>(loop, for_tracer, inherited.uses(), std::move(handlers));
}

void remove_journals(const AgentSettings& settings) {
  try {
    files::Journals journals(files_settings(settings), {});
    journals.open_listed();
    for (const auto& [folder, journal] : journals.opened())
      files::KeptFolder(journal).on_end({.is_final = true}, true, print_kept);
    files::note_end(".", false);
    journals.remove_all();
  } catch (const Error&) {
    // Then the job could make none either, or its folder has gone.
  }
}

// A host whose own disk has failed still counts as told, since its peers have the entries too.
FileRollback::FileRollback(const AgentContext& context)
    : context_(context),
      journals_(context, [this](JournalExchange::Entries entries, std::function<void()> done) {
        ask(files::Learn{std::move(entries)},
            [done = std::move(done)](const files::Answer&) { done(); });
      }) {}

void FileRollback::on_new_journal(const files::NewJournal& made) {
  journals_.spread(made.entries, [this, folder = made.folder] {
    ask(files::UseJournal{folder}, [](const files::Answer&) {});
  });
}

void FileRollback::cut(const files::Cut& cut, const Lifetime& caller,
                       std::function<void(const files::Answer&)> done) {
  ask(cut, [this, done = caller.guard(std::move(done))](const files::Answer& answer) {
    was_signalled_ |= answer.was_signalled;
    wanted_floor_ = answer.wanted_floor;
    done(answer);
  });
}

void FileRollback::carry(const files::Carry& carry, const Lifetime& caller,
                         std::function<void(const files::Answer&)> done) {
  ask(carry, caller.guard(std::move(done)));
}

void FileRollback::complete_cut(const Lifetime& caller,
                                std::function<void(const files::Answer&)> done) {
  const auto error = std::make_shared<std::string>();
  const auto keep_error = [error](const files::Answer& answer) {
    if (error->empty()) *error = error_of(answer);
  };
  ask(files::Sync{}, keep_error);
  ask(files::ReadInputs{}, keep_error);
  ask(files::TakeRecords{}, [error, done = caller.guard(std::move(done))](files::Answer answer) {
    answer.error = *error;
    done(answer);
  });
}

void FileRollback::sync(const Lifetime& caller, Handler done) {
  ask(files::Sync{}, caller, std::move(done));
}

void FileRollback::check_parting(const files::CheckParting& check, const Lifetime& caller,
                                 Handler done) {
  ask(check,
      [done = caller.guard(std::move(done))](const files::Answer& answer) { done(answer.error); });
}

void FileRollback::check_arrival(const std::vector<NodeNotes>& notes, const Lifetime& caller,
                                 Handler done) {
  files::CheckArrival check{.held_paths = notes.front().held_paths};
  for (const NodeNotes& each : notes) {
    check.records.push_back(each.record);
    if (each.job == context_.settings.job && !each.manifest.empty())
      check.manifests.push_back(each.manifest);
  }
  ask(check,
      [done = caller.guard(std::move(done))](const files::Answer& answer) { done(answer.error); });
}

void FileRollback::sync_last(const Lifetime& caller, Handler done) {
  ask(files::Sync{.is_last = true},
      [done = caller.guard(std::move(done))](const files::Answer& answer) { done(answer.error); });
}

// What cannot be removed now is removed with the journal.
void FileRollback::forget(const files::Forget& forget, const Lifetime& caller,
                          std::function<void(std::uint64_t)> done) {
  if (std::exchange(last_forget_, forget) == forget) return;
  ask(forget, [this, done = caller.guard(std::move(done))](const files::Answer& answer) {
    for (const std::string& path : answer.released)
      context_.log.record(
          {"released", "it is closed, and no rollback can change it", {{"path", path}}});
    done(answer.affordable_from);
  });
}

void FileRollback::quiesce(const protocol::Plan& plan, bool begins_again, const Lifetime& caller,
                           Handler done) {
  hosts_ = plan.hosts;
  hosts_with_ranks_ = hosts_;
  std::erase_if(hosts_with_ranks_, [&](NodeId host) { return !plan.placement.has_ranks(host); });
  next_round_ = {conference_group(plan.generation), AgreementSeries::library};
  refresh_ = {};
  was_signalled_ = false;
  shared_.reset();
  if (plan.generation > 0 && plan.hosts.size() > 1) shared_.emplace(context_, plan);
  files::Quiesce quiesce = describe_plan(plan, plan.version);
  quiesce.rereads = rereads_.take(plan.generation);
  quiesce.needs_all_inputs = begins_again || (plan.fallback && plan.fallback->takes_files_back);
  ask(quiesce, [this, done = caller.guard(std::move(done))](const files::Answer& answer) {
    if (shared_) shared_->vote_on_size(answer.log_bytes);
    if (answer.entries.empty()) return done(error_of(answer));
    journals_.spread(answer.entries, [done] { done(""); });
  });
}

void FileRollback::on_ranks_running() {
  is_starting_ = false;
  ask(files::Running{}, [](const files::Answer&) {});
  for (const files::LostHost& lost : lost_) {
    if (!hosts_.empty() && !std::ranges::binary_search(hosts_, lost.host))
      lost_and_undone_.insert(lost.host);
  }
}

void FileRollback::expect(const std::vector<NodeNotes>& notes, const Lifetime& caller,
                          std::function<void(const files::Answer&)> done) {
  refresh_.resumes = notes.front().job != context_.settings.job;
  files::Expect expect{.resumes = refresh_.resumes, .host_count = hosts_with_ranks_.size()};
  std::set<NodeId> hosts_seen;
  for (const NodeNotes& each : notes) {
    expect.records.push_back(each.record);
    if (!hosts_seen.insert(each.host).second) continue;
    if (!refresh_.resumes && !each.manifest.empty()) refresh_.manifests.push_back(each.manifest);
    std::ranges::copy(each.states, std::back_inserter(expect.outputs));
  }
  ask(expect, caller.guard([this, &caller, done = std::move(done)](const files::Answer& answer) {
    const Handler finish = [done, answer](const std::string& error) {
      files::Answer last = answer;
      last.error = error;
      done(last);
    };
    refresh_.resumes&& answer.error.empty() ? confer({}, caller, finish) : finish(error_of(answer));
  }));
}

void FileRollback::confer(const files::Confer& round, const Lifetime& caller, Handler done) {
  const auto on_spoken = [this, &caller, is_after_undo = round.is_after_undo,
                          done = std::move(done)](const files::Answer& answer) {
    if (!answer.speech) return done(error_of(answer));
    on_heard_ = caller.guard([=, this, &caller](const std::vector<Bytes>& speeches) {
      confer({is_after_undo, speeches}, caller, done);
    });
    vote_as_host(context_, hosts_with_ranks_, next_round_,
                 {.notes = std::vector<Bytes>(answer.speech->empty() ? 0 : 1, *answer.speech)});
  };
  ask(round, caller.guard(on_spoken));
}

void FileRollback::check_inputs(files::CheckInputs check, const Lifetime& caller,
                                std::function<void(const files::Answer&)> done) {
  ask(check, caller.guard(std::move(done)));
}

void FileRollback::undo(const protocol::Plan& plan, JobId saver, const Lifetime& caller,
                        Handler done) {
  files::ShareUndo request{.undo = describe_undo(plan, saver), .hosts = plan.hosts};
  const auto undo_rest = caller.guard(
      [this, undo = request.undo, &caller, done = std::move(done)](const SharedUndo::End& end) {
        if (end.has_lost_host || !end.failure.error.empty()) return done(error_of(end.failure));
        ask(undo, caller, done);
      });
  if (!shared_) return undo_rest(SharedUndo::End{});
  std::ranges::copy_if(lost_, std::back_inserter(request.adopted),
                       [&](const files::LostHost& lost) {
                         return !lost_and_undone_.contains(lost.host) &&
                                !std::ranges::binary_search(plan.hosts, lost.host) &&
                                SharedUndo::adopter_of(lost.host, plan) == context_.settings.self;
                       });
  const auto ask_tracer = [this, &caller](const files::ShareUndo& step, SharedUndo::Handler taken) {
    ask(step, caller.guard(std::move(taken)));
  };
  shared_->run(std::move(request), caller.guard(ask_tracer), undo_rest);
}

void FileRollback::foresee_undo(const protocol::Plan& plan, JobId saver, const Lifetime& caller,
                                Handler done) {
  ask(files::Foresee{describe_undo(plan, saver)}, caller, std::move(done));
}

void FileRollback::check_fallback(const protocol::Plan& plan, JobId saver, const Lifetime& caller,
                                  Handler done) {
  ask(files::CheckFallback{describe_undo(plan, saver), plan.version_of_processes()},
      [done = caller.guard(std::move(done))](const files::Answer& answer) { done(answer.error); });
}

void FileRollback::check_undo(const protocol::Plan& plan, JobId saver, const Lifetime& caller,
                              Handler done) {
  files::Undo undo = describe_undo(plan, saver);
  undo.only_checks = true;
  ask(undo, caller, std::move(done));
}

files::Undo FileRollback::describe_undo(const protocol::Plan& plan, JobId saver) {
  files::Undo undo{
      .version = plan.version, .round = plan.generation, .lost = lost_, .saver = saver};
  undo.discards = context_.settings.protect->discards;
  undo.resumes = refresh_.resumes && plan.version != 0;
  undo.adopts_files = is_starting_ && context_.settings.protect->adopts_files;
  undo.drops_records = is_starting_ && drops_records_;
  if (plan.version != 0) undo.manifests = refresh_.manifests;
  return undo;
}

void FileRollback::refresh(const Lifetime& caller, const std::function<void(PhaseResult)>& done) {
  refresh_.spans_machines = context_.settings.founder_count() > context_.settings.nodes_per_mpiexec;
  const auto on_refreshed = caller.guard([this, done](const files::Answer& answer) {
    using enum PhaseResult::Kind;
    shares_home_ |= answer.shares_home;
    made_inodes_ = answer.made_inodes;
    done(PhaseResult{answer.error.empty()   ? ok
                     : answer.is_host_unfit ? unfit_for_files
                                            : fatal,
                     error_of(answer)});
  });
  const Handler go_on = [=, this](const std::string& error) {
    error.empty() ? ask(refresh_, on_refreshed) : done({PhaseResult::Kind::fatal, error});
  };
  refresh_.resumes ? confer({.is_after_undo = true}, caller, go_on) : go_on("");
}

Undone FileRollback::undone() const {
  const ProtectSettings& settings = *context_.settings.protect;
  Undone undone{made_inodes_, is_starting_ && !settings.markers_at_launch.empty(),
                settings.same_paths};
  std::ranges::copy(settings.ignored_paths, std::back_inserter(undone.vouched_for));
  return undone;
}

void FileRollback::join(bool shares_home, const protocol::Plan* running,
                        std::uint64_t first_stamp) {
  shares_home_ = shares_home;
  on_ranks_running();
  files::Join join{shares_home};
  if (running != nullptr) join.running = describe_plan(*running, first_stamp);
  ask(join, [](const files::Answer&) {});
}

void FileRollback::on_eviction(const protocol::Eviction& eviction) {
  using enum protocol::EvictionCause;
  lost_.push_back({eviction.node, eviction.cause != left && eviction.cause != refused});
  journals_.advance();
  if (shared_) shared_->on_eviction(eviction.node);
}

void FileRollback::on_decided(const protocol::Decided& decided) {
  if (shared_ && shared_->owns(decided.key)) shared_->on_decided(decided);
  // The loss of a host with ranks ends the generation.
  if (decided.key != next_round_ || !decided.decision.dead.empty()) return;
  ++next_round_.sequence;
  on_heard_(decided.decision.notes);
}

void FileRollback::on_letter(NodeId from, const UndoLetter& letter) {
  if (shared_) shared_->on_letter(from, letter);
}

void FileRollback::on_receipt(NodeId from, const UndoReceipt& receipt) {
  if (shared_) shared_->on_receipt(from, receipt);
}

void FileRollback::ask(const files::Request& request, const Lifetime& caller, Handler done) {
  ask(request, [done = caller.guard(std::move(done))](const files::Answer& answer) {
    done(error_of(answer));
  });
}

void FileRollback::ask(const files::Request& request,
                       std::function<void(const files::Answer&)> done) {
  const auto wait = std::make_shared<WaitRegistry::Registration>(
      context_.waits.add(WaitKind::disk, "the file system that the program writes to"));
  context_.watcher->request(
      request, lifetime_.guard([this, wait, done = std::move(done)](const files::Answer& answer) {
        wait->reset();
        if (ignores_answers_) return;
        for (const std::string& warning : answer.warnings) context_.print(warning);
        done(answer);
      }));
}

}  // namespace tocsin::agent
